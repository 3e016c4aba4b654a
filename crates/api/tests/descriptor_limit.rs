//! A program of its own, because the limit on descriptors applies to the whole process.

use std::{fs::File, io::Read, net::TcpStream, time::Duration};

use nix::sys::resource::{Resource::RLIMIT_NOFILE, setrlimit};
use trackmesh_api::{ApiConfig, ApiServer};

#[test]
fn connections_leave_descriptors_for_the_archive() {
    let server = ApiServer::start(ApiConfig::default(), None, drop).unwrap();
    reqwest::blocking::get(server.get_base_url()).unwrap();
    setrlimit(RLIMIT_NOFILE, 300, 300).unwrap();
    // Each takes one descriptor here, and one in the server.
    let connect = |_| TcpStream::connect(server.get_base_url().trim_start_matches("http://")).ok();
    let mut connections: Vec<_> = (0..200).map_while(connect).collect();
    let last = connections.last_mut().unwrap();
    last.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    assert_eq!(last.read(&mut [0]).ok(), Some(0), "the server closes the excess");
    File::open(env!("CARGO_MANIFEST_DIR")).unwrap();
}
