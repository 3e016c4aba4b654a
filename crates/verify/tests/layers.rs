//! Holds the crates of the workspace to the layers of `docs/architecture.md`.

use std::{collections::BTreeMap, fs, path::Path};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Layer {
    Vocabulary,
    Logic,
    Roles,
    Edges,
    TestBed,
    Program,
}

/// Libraries for I/O, threads or clocks, which the layers up to `Roles` must not use.
/// Their ordered `rayon` maps give the same result on any number of threads.
const IMPURE_LIBRARIES: [&str; 7] =
    ["axum", "crossbeam", "getrandom", "libc", "mio", "socket2", "tokio"];

fn get_layer(name: &str) -> Layer {
    match name {
        "types" | "wire" => Layer::Vocabulary,
        "fusion" | "mesh" | "cluster" | "replication" | "fleet" => Layer::Logic,
        "node" => Layer::Roles,
        "archive" | "index" | "spool" | "formats" | "ingest" | "api" | "client" | "procedures"
        | "runtime" => Layer::Edges,
        "scenario" | "sim" | "harness" | "verify" | "tier-tests" | "fuzz" => Layer::TestBed,
        "trackmesh" => Layer::Program,
        _ => panic!("the crate {name} has no layer; add it to get_layer"),
    }
}

/// Returns the packages that each crate lists in the manifest tables named in `table_names`.
fn read_dependencies(table_names: &[&str]) -> BTreeMap<String, Vec<String>> {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut dependencies = BTreeMap::new();
    for entry in fs::read_dir(crates_directory).unwrap().map(Result::unwrap) {
        let text = fs::read_to_string(entry.path().join("Cargo.toml")).unwrap();
        let manifest: toml::Value = toml::from_str(&text).unwrap();
        let targets = manifest.get("target").and_then(toml::Value::as_table);
        let sections = targets.into_iter().flat_map(toml::Table::values).chain([&manifest]);
        let packages = sections
            .flat_map(|section| table_names.iter().filter_map(|name| section.get(name)?.as_table()))
            .flatten()
            .map(|(key, value)| value.get("package").and_then(toml::Value::as_str).unwrap_or(key));
        let name = entry.file_name().into_string().unwrap();
        dependencies.insert(name, packages.map(str::to_owned).collect());
    }
    dependencies
}

/// Returns the workspace crates that each crate uses directly, in its tests too.
fn read_workspace_dependencies() -> BTreeMap<String, Vec<String>> {
    let mut crates = read_dependencies(&["dependencies", "dev-dependencies", "build-dependencies"]);
    for packages in crates.values_mut() {
        let names = packages.iter().filter_map(|package| package.strip_prefix("trackmesh-"));
        *packages = names.map(str::to_owned).collect();
    }
    crates
}

#[test]
fn no_crate_uses_a_later_layer_and_logic_crates_do_not_use_each_other() {
    for (name, dependencies) in read_workspace_dependencies() {
        let layer = get_layer(&name);
        for dependency in dependencies {
            let used_layer = get_layer(&dependency);
            let is_allowed = used_layer < layer || (used_layer == layer && layer != Layer::Logic);
            assert!(is_allowed, "{name} ({layer:?}) uses {dependency} ({used_layer:?})");
        }
    }
}

#[test]
fn the_checker_uses_no_node_logic_even_indirectly() {
    let crates = read_workspace_dependencies();
    let mut pending = vec!["verify"];
    while let Some(name) = pending.pop() {
        assert!(!matches!(get_layer(name), Layer::Logic | Layer::Roles), "verify uses {name}");
        pending.extend(crates[name].iter().map(String::as_str));
    }
}

#[test]
fn the_layers_without_io_use_no_library_for_io_or_threads() {
    for (name, packages) in read_dependencies(&["dependencies"]) {
        let impure = packages.iter().find(|package| IMPURE_LIBRARIES.contains(&package.as_str()));
        assert!(get_layer(&name) > Layer::Roles || impure.is_none(), "{name} uses {impure:?}");
    }
}
