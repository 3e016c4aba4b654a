//! Commands whose standard output or standard error takes no write.

use std::{fs, process::Command};

#[test]
fn a_failed_write_to_stdout_exits_2() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = "id,role,lat,lon,data_directory\n1,root,63,4,data\n";
    fs::write(directory.path().join("fleet.csv"), fleet).unwrap();
    let run_command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
        command.args(arguments.split(' ')).current_dir(directory.path());
        command.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap()
    };
    run_command("keygen network.key");
    for arguments in [
        "fleet fleet.csv --subnet 127.0.0.0/24 --rate-mbit-s 10 --out .",
        "validate root-1.toml",
        "root init --config root-1.toml",
        "root backup --config root-1.toml --to backup",
    ] {
        let output = run_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{arguments}: {stderr}");
        assert!(stderr.contains("No space left on device"), "{arguments}: {stderr}");
    }
}

#[test]
fn a_failed_write_to_stderr_keeps_the_exit_code() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
    command.args(["validate", "absent.toml"]).stderr(fs::File::create("/dev/full").unwrap());
    assert_eq!(command.status().unwrap().code(), Some(2));
}
