//! The Unix socket on which a root takes operator commands: one JSON line in, one JSON line out.

use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader, Read, Write},
    os::{
        fd::AsFd,
        unix::{
            fs::PermissionsExt,
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use trackmesh_node::EDIT_TIMEOUT;
use trackmesh_replication::{AdminRequest, AdminResponse};
use trackmesh_types::{Edit, EditResult};

pub use crate::roster_report::RosterReport;
use crate::{
    clock,
    request::{Request, RequestSender},
};

const MAX_REQUEST_BYTES: u64 = 4096;
/// Each serves one command at a time, and an edit occupies it until a picture is saved.
const THREAD_COUNT: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(5);
const ANSWER_TIMEOUT: Duration = EDIT_TIMEOUT.saturating_add(Duration::from_secs(1));

#[derive(Serialize, Deserialize)]
enum Operation {
    GetRoster,
    Edit(Edit),
    #[serde(untagged)]
    Replica(AdminRequest),
}

pub fn get_admin_socket_path(data_directory: &Path) -> PathBuf {
    data_directory.join("admin.sock")
}

/// Sends `request` to the root that runs on `data_directory`.
pub fn send_admin_request(
    data_directory: &Path,
    request: &AdminRequest,
) -> anyhow::Result<AdminResponse> {
    send_operation(data_directory, &Operation::Replica(request.clone()))
}

pub fn fetch_roster(data_directory: &Path) -> anyhow::Result<RosterReport> {
    send_operation(data_directory, &Operation::GetRoster)
}

/// Returns when a majority has saved `edit`, or it has failed.
pub fn send_edit(data_directory: &Path, edit: Edit) -> anyhow::Result<EditResult> {
    send_operation(data_directory, &Operation::Edit(edit))
}

fn send_operation<T: DeserializeOwned>(
    data_directory: &Path,
    request: &Operation,
) -> anyhow::Result<T> {
    let path = get_admin_socket_path(data_directory);
    let exchange = || {
        let stream = UnixStream::connect(&path)?;
        stream.set_read_timeout(Some(ANSWER_TIMEOUT * 2))?;
        writeln!(&stream, "{}", serde_json::to_string(request)?)?;
        anyhow::Ok(serde_json::from_reader(BufReader::new(stream))?)
    };
    let answer: serde_json::Value =
        exchange().with_context(|| format!("no running replica answers on {}", path.display()))?;
    serde_json::from_value(answer).with_context(|| {
        format!(
            "the replica on {} runs another release; use the program of that release",
            path.display()
        )
    })
}

/// Removes the socket file when dropped. The threads end with the process.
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
        let listener = Arc::new(listener);
        for _ in 0..THREAD_COUNT {
            let (listener, sender) = (listener.clone(), sender.clone());
            let builder = thread::Builder::new().name("admin".into());
            builder.spawn(move || serve_connections(&listener, &sender))?;
        }
        Ok(Self { path })
    }
}

impl Drop for AdminServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn serve_connections(listener: &UnixListener, sender: &RequestSender) {
    loop {
        let connection = listener.accept().map_err(anyhow::Error::from);
        if let Err(error) = connection.and_then(|(stream, _)| serve_stream(stream, sender)) {
            tracing::warn!("admin request failed: {error:#}");
            // Keeps a lasting error of `accept`, such as EMFILE, from using a whole core.
            thread::sleep(Duration::from_secs(1));
        }
    }
}

fn serve_stream(stream: UnixStream, sender: &RequestSender) -> anyhow::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut line = String::new();
    if BufReader::new((&stream).take(MAX_REQUEST_BYTES)).read_line(&mut line)? == 0 {
        return Ok(());
    }
    let deadline = clock::read_monotonic_clock() + ANSWER_TIMEOUT;
    // A command that gave up on a paused root has reported a failure, and must not undo a later one.
    let mut descriptors = [PollFd::new(stream.as_fd(), PollFlags::empty())];
    ensure!(poll(&mut descriptors, PollTimeout::ZERO)? == 0, "the client has disconnected");
    let response = match serde_json::from_str(&line)? {
        Operation::Replica(request) => {
            ask_node(sender, |reply| Request::Admin(request, deadline, reply))
        }
        Operation::GetRoster => ask_node(sender, Request::Roster),
        Operation::Edit(edit) => ask_node(sender, |reply| Request::Edit(edit, reply)),
    }?;
    Ok(writeln!(&stream, "{response}")?)
}

/// Returns the answer of the event loop as JSON.
fn ask_node<T: Serialize>(
    sender: &RequestSender,
    build_request: impl FnOnce(mpsc::Sender<T>) -> Request,
) -> anyhow::Result<String> {
    let (reply_sender, reply_receiver) = mpsc::channel();
    sender.send_request(build_request(reply_sender));
    Ok(serde_json::to_string(&reply_receiver.recv_timeout(ANSWER_TIMEOUT)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::RequestQueue;

    #[test]
    fn an_unanswered_command_delays_no_other() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), RequestQueue::new().unwrap());
        let _server = AdminServer::start(directory.path(), queue.create_sender()).unwrap();
        for _ in 0..8 {
            let path = directory.path().to_owned();
            thread::spawn(move || drop(fetch_roster(&path)));
        }
        let mut requests = Vec::new();
        while requests.len() < 8 {
            let mut descriptors = [PollFd::new(queue.get_descriptor(), PollFlags::POLLIN)];
            assert_eq!(poll(&mut descriptors, 7000u16), Ok(1), "{} requests", requests.len());
            requests.extend(queue.take_requests());
        }
    }
}
