//! `export` from a replica that has lost the start of its history.

mod common;

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

use common::run_command;

#[test]
fn an_export_fails_if_its_range_reaches_into_a_lost_start() {
    let (directory, server) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = server.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut connection in server.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&connection).lines().map(Result::unwrap);
            let request: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
            let timeline = r#"{"spans": [{"first_cycle": 5, "last_cycle": 9, "first_time": 5}]}"#;
            let (status, body) = match &request[0] {
                line if line.contains("/v1/timeline") => ("200 OK", timeline),
                line if line.contains("/v1/pictures/4") => ("503 Service Unavailable", ""),
                _ => ("200 OK", ""),
            };
            write!(connection, "HTTP/1.0 {status}\r\n\r\n{body}").unwrap();
        }
    });
    let export =
        |options| run_command(directory.path(), &format!("export http://{address}{options}"));
    for options in ["", " --from 2", " --from 1970-01-01T00:00:04"] {
        let (code, message) = export(options).unwrap_err();
        assert!(code == Some(2) && message.contains("cycles before 5"), "{message}");
    }
    export(" --from 5").unwrap();
}
