//! Configures, starts and observes roots.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    sync::Arc,
};

use trackmesh_archive::{DiskFileSystem, StoredEpochs};
use trackmesh_replication::{AdminRequest, AdminResponse, GroupStatus};
use trackmesh_runtime::{admin::send_admin_request, config::Config};
use trackmesh_types::{Cycle, Picture};

use crate::common::{Program, run_command, wait_until};

/// Returns the first three bytes of a loopback subnet. The process ID and `test_index` keep
/// concurrent tests apart.
pub fn get_subnet_prefix(test_index: u8) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{}.{low}", high & 0x1f | test_index << 5 | 0x80)
}

/// Writes `ID.toml`, with backbone addresses up to the highest of `replicas`.
pub fn write_config(directory: &Path, prefix: &str, id: u16, replicas: &[u16], radio_port: u16) {
    let addresses: String =
        (1..=replicas[replicas.len() - 1]).map(|id| format_address(prefix, id)).collect();
    let config = format!(
        "id = {id}\nkey_file = 'key'\ndata_directory = 'data{id}'\nposition = [63, 4]\n\
         replicas = {replicas:?}\napi.listen = '{prefix}.{id}:7501'\n\
         [radio]\nsubnet = '{prefix}.0/24'\nport = {radio_port}\nrate_mbit_s = 10\n\
         [backbone]\nrate_mbit_s = 1000\n[backbone.addresses]\n{addresses}"
    );
    fs::write(directory.join(format!("{id}.toml")), config).unwrap();
}

pub fn format_address(prefix: &str, id: u16) -> String {
    format!("{id} = '{prefix}.{id}:7500'\n")
}

/// Appends `line` to `[backbone.addresses]` in `ID.toml`.
pub fn append_config_line(directory: &Path, id: u16, line: &str) {
    let path = directory.join(format!("{id}.toml"));
    fs::write(&path, fs::read_to_string(&path).unwrap() + line).unwrap();
}

/// Writes `1.toml` to `4.toml`. Station 4 is configured to replace station 3.
pub fn write_configs(directory: &Path) {
    let prefix = get_subnet_prefix(0);
    for id in 1..=3 {
        write_config(directory, &prefix, id, &[1, 2, 3], 7400);
        append_config_line(directory, id, &format_address(&prefix, 4));
    }
    write_config(directory, &prefix, 4, &[1, 2, 4], 7400);
}

#[track_caller]
pub fn expect_exit_code(directory: &Path, arguments: &str, code: i32) {
    assert_eq!(
        Program::start(directory, arguments).wait_for_exit_code(),
        Some(code),
        "{arguments}"
    );
}

pub fn start_root(directory: &Path, id: u16) -> Program {
    Program::start(directory, &format!("root --config {id}.toml --log-level warn"))
}

pub fn wait_for_status(
    directory: &Path,
    id: u16,
    is_expected: impl Fn(&GroupStatus) -> bool,
) -> GroupStatus {
    let data_directory = directory.join(format!("data{id}"));
    wait_until(&format!("replica {id} has the expected status"), || {
        match send_admin_request(&data_directory, &AdminRequest::GetStatus) {
            Ok(AdminResponse::Accepted(status)) if is_expected(&status) => Some(status),
            _ => None,
        }
    })
}

/// Returns a cycle after `cycle` that replica `id` has saved, with all history before it.
pub fn wait_for_cycle_after(directory: &Path, id: u16, cycle: Cycle) -> Cycle {
    let is_expected = |GroupStatus { replica, .. }: &GroupStatus| {
        replica.history_complete && replica.newest_saved_cycle > Some(cycle)
    };
    wait_for_status(directory, id, is_expected).replica.newest_saved_cycle.unwrap()
}

/// A replica reports `cycle` as saved before it has written the commit record that a reader needs.
pub fn read_picture(directory: &Path, id: u16, cycle: Cycle) -> Arc<Picture> {
    let file_system = Arc::new(DiskFileSystem::new(directory.join(format!("data{id}/archive"))));
    wait_until(&format!("the archive of replica {id} has cycle {cycle}"), || {
        let config = Config::load_any_role(&directory.join(format!("{id}.toml"))).unwrap();
        let epoch = config.read_pin().unwrap().unwrap_or_default().epoch;
        StoredEpochs::new(file_system.clone())
            .open_epoch(epoch)
            .unwrap()?
            .read_picture(cycle)
            .unwrap()
    })
}

/// Waits until `trackmesh status` on `url` exits with 1 and prints `alarm`.
pub fn wait_for_alarm(directory: &Path, url: &str, alarm: &str) {
    wait_until(&format!("status prints {alarm:?}"), || {
        let (code, output) = run_command(directory, &format!("status {url}")).err()?;
        (code == Some(1) && output.contains(alarm)).then_some(())
    });
}

/// Returns the body of a 200, or else the whole answer.
pub fn fetch_json(url: &str, path: &str) -> Result<serde_json::Value, String> {
    let (address, mut answer) = (url.trim_start_matches("http://"), String::new());
    let exchange = |mut stream: TcpStream| {
        write!(stream, "GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n")?;
        stream.read_to_string(&mut answer)
    };
    TcpStream::connect(address).and_then(exchange).map_err(|error| error.to_string())?;
    match answer.split_once("\r\n\r\n") {
        Some((head, body)) if head.contains(" 200 ") => Ok(serde_json::from_str(body).unwrap()),
        _ => Err(answer),
    }
}
