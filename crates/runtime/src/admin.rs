//! The Unix socket on which a root takes operator commands: one JSON line in, one JSON line out.

use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader, Read, Write},
    os::unix::{
        fs::PermissionsExt,
        net::{UnixListener, UnixStream},
    },
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::Context;
use trackmesh_replication::{AdminRequest, AdminResponse};

use crate::request::{Request, RequestSender};

const MAX_REQUEST_BYTES: u64 = 4096;
const TIMEOUT: Duration = Duration::from_secs(5);

pub fn get_admin_socket_path(data_directory: &Path) -> PathBuf {
    data_directory.join("admin.sock")
}

/// Sends `request` to the root that runs on `data_directory`.
pub fn send_admin_request(
    data_directory: &Path,
    request: &AdminRequest,
) -> anyhow::Result<AdminResponse> {
    let path = get_admin_socket_path(data_directory);
    let exchange = || {
        let stream = UnixStream::connect(&path)?;
        stream.set_read_timeout(Some(TIMEOUT * 2))?;
        writeln!(&stream, "{}", serde_json::to_string(request)?)?;
        anyhow::Ok(serde_json::from_reader(BufReader::new(stream))?)
    };
    exchange().with_context(|| format!("no running replica answers on {}", path.display()))
}

/// Removes the socket file when dropped. The thread ends with the process.
pub(crate) struct AdminServer {
    path: PathBuf,
}

impl AdminServer {
    /// Replaces the socket file of a killed process. The caller has bound the ports of this node,
    /// so no other process serves it.
    pub fn start(data_directory: &Path, sender: RequestSender) -> anyhow::Result<Self> {
        let path = get_admin_socket_path(data_directory);
        let _ = fs::remove_file(&path);
        let listener = UnixListener::bind(&path)
            .with_context(|| format!("cannot open the admin socket {}", path.display()))?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        thread::Builder::new().name("admin".into()).spawn(move || {
            loop {
                let connection = listener.accept().map_err(anyhow::Error::from);
                if let Err(error) = connection.and_then(|(stream, _)| serve_stream(stream, &sender))
                {
                    tracing::warn!("admin request failed: {error:#}");
                    // Keeps a lasting error of `accept`, such as EMFILE, from using a whole core.
                    thread::sleep(Duration::from_millis(100));
                }
            }
        })?;
        Ok(Self { path })
    }
}

impl Drop for AdminServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn serve_stream(stream: UnixStream, sender: &RequestSender) -> anyhow::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut line = String::new();
    if BufReader::new((&stream).take(MAX_REQUEST_BYTES)).read_line(&mut line)? == 0 {
        return Ok(());
    }
    let (reply_sender, reply_receiver) = mpsc::channel();
    sender.send_request(Request::Admin(serde_json::from_str(&line)?, reply_sender));
    let response = serde_json::to_string(&reply_receiver.recv_timeout(TIMEOUT)?)?;
    Ok(writeln!(&stream, "{response}")?)
}
