//! `trackmesh certificate` refuses what would give a node an unusable certificate.

use std::{fs, path::Path, process::Command};

fn write_config(directory: &Path, id: u16, key_file: &str) {
    let text = format!(
        "id = {id}\nkey_file = 'network.key'\ndata_directory = 'data'\nreplicas = [{id}]\n\
         position = [63, 4]\n[radio]\nsubnet = '127.77.0.0/16'\nrate_mbit_s = 10\n\
         [api]\ntls_certificate_file = '{id}.crt'\ntls_key_file = '{key_file}'"
    );
    fs::write(directory.join(format!("{id}.toml")), text).unwrap();
}

/// Returns the error output if the command fails.
fn issue_certificates(directory: &Path, arguments: &[&str]) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
    let output =
        command.current_dir(directory).arg("certificate").args(arguments).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[test]
fn two_certificates_cannot_share_a_key_file() {
    let directory = tempfile::tempdir().unwrap();
    write_config(directory.path(), 1, "node.key");
    write_config(directory.path(), 2, "./node.key");
    let error = issue_certificates(directory.path(), &["1.toml", "2.toml"]).unwrap_err();
    assert!(error.contains("share both or neither"), "{error}");
    assert!(!directory.path().join("node.key").exists());
}

#[test]
fn the_certificate_of_another_authority_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_config(path, 1, "node.key");
    fs::create_dir(path.join("other")).unwrap();
    let issue = |name| issue_certificates(path, &["1.toml", "--overwrite", "--ca-directory", name]);
    assert_eq!([".", ".", "other"].map(issue), [Ok(()), Ok(()), Ok(())]);
    fs::copy(path.join("other/ca.crt"), path.join("ca.crt")).unwrap();
    assert!(issue(".").unwrap_err().contains("another name or key"));
}

#[test]
fn two_paths_of_one_certificate_give_it_the_names_of_both_nodes() {
    let directory = tempfile::tempdir().unwrap();
    for id in [1, 2] {
        let path = directory.path().join(id.to_string());
        fs::create_dir(&path).unwrap();
        write_config(&path, id, "../shared.key");
        let path = path.join(format!("{id}.toml"));
        let text =
            fs::read_to_string(&path).unwrap().replace(&format!("{id}.crt"), "../shared.crt");
        fs::write(path, format!("{text}\nlisten = '127.0.1.{id}:7480'")).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
    command.current_dir(&directory).args(["certificate", "1/1.toml", "2/2.toml"]);
    let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(output.contains("127.0.1.1, 127.0.1.2"), "{output}");
}

#[test]
fn a_limited_authority_verifies_only_the_permitted_names() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_config(path, 1, "node.key");
    let limits = ["--permit", "coast.example"];
    let error =
        issue_certificates(path, &[&["1.toml", "--name", "bank.example"], &limits[..]].concat());
    assert!(error.unwrap_err().contains("--permit bank.example") && !path.join("ca.crt").exists());
    assert_eq!(issue_certificates(path, &[&["1.toml"], &limits[..]].concat()), Ok(()));
    let issue = |name| issue_certificates(path, &["1.toml", "--overwrite", "--name", name]);
    assert_eq!(issue("north.coast.example"), Ok(()));
    let certificate = fs::read(path.join("1.crt")).unwrap();
    for name in ["bank.example", "192.0.2.1"] {
        assert!(issue(name).unwrap_err().contains("does not permit"), "{name}");
    }
    assert_eq!(fs::read(path.join("1.crt")).unwrap(), certificate);
    let error = issue_certificates(path, &["1.toml", "--permit", "bank.example"]).unwrap_err();
    assert!(error.contains("only a new ca.crt"), "{error}");
}

#[test]
fn an_authority_is_limited_to_the_names_and_subnets_of_its_nodes_by_default() {
    let directory = tempfile::tempdir().unwrap();
    write_config(directory.path(), 1, "node.key");
    let issue = |name| {
        let arguments = ["1.toml", "--overwrite", "--name", "192.0.2.1", "--name", name];
        issue_certificates(directory.path(), &arguments)
    };
    assert_eq!(["coast.example", "192.0.2.7", "127.77.3.4"].map(issue), [Ok(()), Ok(()), Ok(())]);
    for name in ["bank.example", "192.0.3.1"] {
        assert!(issue(name).unwrap_err().contains("does not permit"), "{name}");
    }
}
