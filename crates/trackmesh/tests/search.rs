//! `trackmesh search --against`.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

const PROGRAM: &str = env!("CARGO_BIN_EXE_trackmesh");

/// Returns the exit code, and the columns of each line of standard output.
fn compare_builds(directory: &Path, arguments: &str) -> (Option<i32>, Vec<Vec<String>>) {
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).args(["search", "--threads", "2", "--out", "runs"]);
    let output = command.args(arguments.split_whitespace()).output().unwrap();
    let split_line = |line: &str| line.split_whitespace().map(str::to_owned).collect();
    (
        output.status.code(),
        String::from_utf8(output.stdout).unwrap().lines().map(split_line).collect(),
    )
}

#[test]
fn a_build_equals_itself_on_a_generated_scenario() {
    let directory = tempfile::tempdir().unwrap();
    let (code, rows) = compare_builds(directory.path(), &format!("--count 1 --against {PROGRAM}"));
    assert_eq!(code, Some(0));
    let row = rows.iter().find(|row| row[0] == "radio_bytes_per_cycle").unwrap();
    assert_eq!(row[1..], ["1", "1", &row[3], &row[3], "0", "0", "1.0e0", "-"]);
    assert_eq!(directory.path().join("runs").read_dir().unwrap().count(), 0);
}

#[test]
fn a_build_that_fails_on_more_seeds_is_worse() {
    let directory = tempfile::tempdir().unwrap();
    let text =
        "duration_s = 25\nradio = { rate_mbit_s = 0.005 }\nroots = [{ position_km = [0, 0] }]
        radars = [{ kind = 'boat', count = 3, area_km = [0, 0, 9, 9], speed_mps = [5, 5] }]
        targets = [{ domain = 'air', count = 20, area_km = [0, 0, 9, 9], speed_mps = [9, 9] }]";
    fs::write(directory.path().join("collapsed.toml"), text).unwrap();
    // The other build has working radios.
    let script = format!("#!/bin/sh\nsed -i /rate_mbit_s/d \"$2\"\nexec {PROGRAM} \"$@\"\n");
    let script_path = directory.path().join("other");
    fs::write(&script_path, script).unwrap();
    fs::set_permissions(script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let arguments = "--scenario collapsed.toml --count 14 --max-recordings 1 --against ./other";
    let (code, rows) = compare_builds(directory.path(), arguments);
    assert_eq!(code, Some(1));
    let row = rows.iter().find(|row| row[0] == "any_kind").unwrap();
    assert_eq!(row[5..], ["14", "0", "1.2e-4", "worse"]);
    assert_eq!(directory.path().join("runs").read_dir().unwrap().count(), 2);
    assert_eq!(compare_builds(directory.path(), "--count 1 --against ./absent").0, Some(2));
}
