//! Runs the target that `FUZZ_TARGET` names. If `FUZZ_CORPUS` is set, writes its seeds there first.

#![no_main]

use std::{env, fs, path::Path, sync::LazyLock};

use trackmesh_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        let names = Vec::from_iter(TARGETS.iter().map(|target| target.name));
        panic!("FUZZ_TARGET is {name:?}; expected one of {names:?}")
    })
});

fn write_seeds(directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    for (index, seed) in (TARGET.list_seeds)().iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(
    init: env::var_os("FUZZ_CORPUS").into_iter().for_each(|path| write_seeds(path.as_ref())),
    |input| {
        (TARGET.run)(input);
    }
);
