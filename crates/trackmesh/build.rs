//! Refuses an optimized build with the LLVM pass that `.cargo/config.toml` disables. `cargo install
//! --git` ignores that file, and `RUSTFLAGS` replaces it.

use std::env;

const FLAG: &str = "llvm-args=-disable-vector-combine";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let has_flag = env::var("CARGO_ENCODED_RUSTFLAGS").is_ok_and(|flags| flags.contains(FLAG));
    if !has_flag && env::var("OPT_LEVEL").is_ok_and(|level| level != "0") {
        println!("cargo::error=add -C{FLAG} to RUSTFLAGS; that pass can compute wrong covariances");
    }
}
