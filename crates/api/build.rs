//! Bundles the console in `web/` into `OUT_DIR`, and sets `cfg(console)` if that succeeds.
//!
//! Without Node.js the crate builds without the console, unless `TRACKMESH_REQUIRE_CONSOLE` is set.

use std::{
    env,
    fs::{self, File},
    io,
    path::Path,
    process::Command,
};

const WEB_DIRECTORY: &str = "../../web";
const REQUIRE_VARIABLE: &str = "TRACKMESH_REQUIRE_CONSOLE";

fn main() {
    println!("cargo::rustc-check-cfg=cfg(console)");
    println!("cargo::rerun-if-env-changed={REQUIRE_VARIABLE}");
    for input in ["src", "build.js", "build-land.js", "package-lock.json", "tsconfig.json"] {
        println!("cargo::rerun-if-changed={WEB_DIRECTORY}/{input}");
    }
    match build_console(Path::new(WEB_DIRECTORY)) {
        Ok(()) => println!("cargo::rustc-cfg=console"),
        Err(error) if env::var_os(REQUIRE_VARIABLE).is_some() => {
            println!("cargo::error=cannot build the console: {error}");
        }
        Err(error) => {
            println!("cargo::warning=building without the console, which needs Node.js: {error}");
        }
    }
}

fn build_console(web_directory: &Path) -> io::Result<()> {
    // Builds of different profiles share `node_modules`.
    let lock_file = File::open(web_directory.join("package-lock.json"))?;
    lock_file.lock()?;
    let installed_at = fs::metadata(web_directory.join("node_modules/.package-lock.json"))
        .and_then(|metadata| metadata.modified());
    if installed_at.ok() < Some(lock_file.metadata()?.modified()?) {
        // The linters and the test tools are installed again only for a developer who has them.
        let has_tools = web_directory.join("node_modules/typescript").exists();
        let selection = if has_tools { "--include=dev" } else { "--omit=dev" };
        let arguments = ["ci", selection, "--ignore-scripts", "--no-audit", "--no-fund"];
        run_program("npm", &arguments, web_directory)?;
    }
    let output_directory = env::var("OUT_DIR").map_err(io::Error::other)?;
    let asset_directory = format!("{output_directory}/console");
    run_program("node", &["build.js", &asset_directory], web_directory)?;
    let entries = list_assets(&asset_directory, "")?;
    fs::write(format!("{output_directory}/assets.rs"), format!("&[{entries}]"))
}

/// Returns the Rust source of a `(name, content)` pair for each file under `directory`.
fn list_assets(directory: &str, name_prefix: &str) -> io::Result<String> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(directory)? {
        let file_name = entry?.file_name().to_string_lossy().into_owned();
        let (path, name) =
            (format!("{directory}/{file_name}"), name_prefix.to_owned() + &file_name);
        entries.push(if Path::new(&path).is_dir() {
            list_assets(&path, &format!("{name}/"))?
        } else {
            format!("({name:?}, include_bytes!({path:?})),\n")
        });
    }
    entries.sort();
    Ok(entries.concat())
}

fn run_program(program: &str, arguments: &[&str], directory: &Path) -> io::Result<()> {
    let output = (Command::new(program).args(arguments).current_dir(directory).output())
        .map_err(|error| io::Error::other(format!("cannot run {program}: {error}")))?;
    if output.status.success() {
        return Ok(());
    }
    let message = String::from_utf8_lossy(&output.stderr);
    let first_lines: Vec<_> = message.lines().take(6).collect();
    Err(io::Error::other(format!("{program} failed: {}", first_lines.join(" "))))
}
