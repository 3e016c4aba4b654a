//! The Unix socket on which a root takes operator commands: one JSON line in, one JSON line out.

mod epoch_control;

use std::{
    fs::{self, Permissions},
    io::{self, BufRead, BufReader, Read, Write},
    os::{
        fd::AsFd,
        linux::net::SocketAddrExt,
        unix::{
            fs::{MetadataExt, PermissionsExt},
            net::{SocketAddr, UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use nix::{
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::socket::{getsockopt, sockopt::PeerCredentials},
    unistd::{User, getuid},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use trackmesh_api::{PendingEvent, SESSION_TOKEN_PREFIX, generate_personal_token};
use trackmesh_node::EDIT_TIMEOUT;
use trackmesh_replication::{AdminRequest, AdminResponse, EpochBranch};
use trackmesh_types::{Author, AuthorKind, Cycle, Edit, EditResult};

pub(crate) use self::epoch_control::{EpochControl, is_branched_epoch};
pub use self::epoch_control::{FileLocation, RootSetup};
pub use crate::roster_report::RosterReport;
use crate::{
    clock,
    request::{Request, RequestSender},
};

const MAX_REQUEST_BYTES: u64 = 16 << 10;
/// Each serves one command at a time, and an edit occupies it until a picture is saved.
const THREAD_COUNT: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(5);
const ANSWER_TIMEOUT: Duration = EDIT_TIMEOUT.saturating_add(Duration::from_secs(1));

#[derive(Serialize, Deserialize)]
enum Operation {
    GetRoster,
    Edit(Author, Edit),
    GetSetup,
    MarkResize,
    /// Without `saved_cycle` it is the request of c7adeaa, which sends it after the retirement.
    BeginEpoch {
        #[serde(flatten)]
        branch: EpochBranch,
        saved_cycle: Option<Cycle>,
    },
    Restart,
    #[serde(untagged)]
    Replica(AdminRequest),
}

pub fn get_admin_socket_path(data_directory: &Path) -> PathBuf {
    data_directory.join("admin.sock")
}

/// The address of a root whose disk is too full for the socket file, or read-only.
struct AbstractAddress {
    address: SocketAddr,
    /// The owner of the data directory.
    owner_uid: u32,
}

impl AbstractAddress {
    fn from_directory(data_directory: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(data_directory)?;
        let name = format!("trackmesh-admin-{}-{}", metadata.dev(), metadata.ino());
        Ok(Self { address: SocketAddr::from_abstract_name(name)?, owner_uid: metadata.uid() })
    }
}

/// Fails unless the peer runs as `owner_uid` or as the superuser. An abstract address has no file
/// mode, so both ends call it.
fn verify_peer(stream: &UnixStream, owner_uid: u32) -> io::Result<()> {
    let is_trusted = [0, owner_uid].contains(&getsockopt(stream, PeerCredentials)?.uid());
    is_trusted.then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// An error is that of the socket file.
fn connect_socket(data_directory: &Path) -> io::Result<UnixStream> {
    let connect_abstract = || {
        let AbstractAddress { address, owner_uid } =
            AbstractAddress::from_directory(data_directory)?;
        let stream = UnixStream::connect_addr(&address)?;
        verify_peer(&stream, owner_uid).map(|()| stream)
    };
    UnixStream::connect(get_admin_socket_path(data_directory))
        .or_else(|error| connect_abstract().or(Err(error)))
}

/// Returns false if a root runs on `data_directory`, or if this user cannot tell.
pub fn is_root_stopped(data_directory: &Path) -> bool {
    connect_socket(data_directory).is_err_and(|it| it.kind() != io::ErrorKind::PermissionDenied)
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

/// Returns the user of the operating system that runs this process, and who ran `sudo` for it.
pub fn identify_operator() -> Author {
    let uid = getuid();
    let name = User::from_uid(uid).ok().flatten().map_or(format!("uid {uid}"), |user| user.name);
    let name = match std::env::var("SUDO_USER") {
        Ok(sudo_user) => format!("{} as {name}", sudo_user.escape_debug()),
        Err(_) => name,
    };
    Author::new(AuthorKind::Operator, name)
}

/// Returns when a majority has saved `edit`, or it has failed.
pub fn send_edit(data_directory: &Path, edit: Edit) -> anyhow::Result<EditResult> {
    send_operation(data_directory, &Operation::Edit(identify_operator(), edit))
}

pub fn fetch_setup(data_directory: &Path) -> anyhow::Result<RootSetup> {
    send_operation(data_directory, &Operation::GetSetup)
        .context("the replica does not state its setup; if it runs an earlier release, restart it")
}

/// Has the root record that `root resize` on this station retires its epoch.
pub fn mark_resize(data_directory: &Path) -> anyhow::Result<()> {
    send_operation::<Result<(), String>>(data_directory, &Operation::MarkResize)?
        .map_err(|reason| anyhow::anyhow!("cannot write to the archive: {reason}"))
}

/// Has the root begin an epoch from its log. It continues in its present one until `restart_root`.
pub fn begin_epoch(
    data_directory: &Path,
    branch: &EpochBranch,
    saved_cycle: Option<Cycle>,
) -> anyhow::Result<()> {
    send_operation::<Result<(), String>>(
        data_directory,
        &Operation::BeginEpoch { branch: branch.clone(), saved_cycle },
    )?
    .map_err(|reason| anyhow::anyhow!("cannot begin epoch {}: {reason}", branch.id))
}

/// Has the root read its configuration and its pin again, in the same process.
pub fn restart_root(data_directory: &Path) -> anyhow::Result<()> {
    send_operation(data_directory, &Operation::Restart)
}

fn send_operation<T: DeserializeOwned>(
    data_directory: &Path,
    request: &Operation,
) -> anyhow::Result<T> {
    let path = get_admin_socket_path(data_directory);
    let exchange = || {
        let stream = connect_socket(data_directory)?;
        // A new epoch links every segment of the history.
        let is_unbounded = matches!(request, Operation::BeginEpoch { .. });
        stream.set_read_timeout((!is_unbounded).then_some(ANSWER_TIMEOUT * 2))?;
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
    pub fn start(
        data_directory: &Path,
        sender: RequestSender,
        control: Arc<EpochControl>,
    ) -> anyhow::Result<Self> {
        let path = get_admin_socket_path(data_directory);
        let _ = fs::remove_file(&path);
        let (listener, owner_uid) = match UnixListener::bind(&path) {
            Ok(listener) => {
                fs::set_permissions(&path, Permissions::from_mode(0o600))?;
                (listener, None)
            }
            Err(error) => AbstractAddress::from_directory(data_directory)
                .and_then(|it| Ok((UnixListener::bind_addr(&it.address)?, Some(it.owner_uid))))
                .or(Err(error))
                .with_context(|| format!("cannot open the admin socket {}", path.display()))?,
        };
        let listener = Arc::new(listener);
        for _ in 0..THREAD_COUNT {
            let (listener, sender, control) = (listener.clone(), sender.clone(), control.clone());
            let builder = thread::Builder::new().name("admin".into());
            builder.spawn(move || serve_connections(&listener, owner_uid, &sender, &control))?;
        }
        Ok(Self { path })
    }
}

impl Drop for AdminServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// `owner_uid` is set if `listener` has an abstract address.
fn serve_connections(
    listener: &UnixListener,
    owner_uid: Option<u32>,
    sender: &RequestSender,
    control: &EpochControl,
) {
    loop {
        let connection = listener.accept().map_err(anyhow::Error::from);
        if let (Ok((stream, _)), Some(owner_uid)) = (&connection, owner_uid)
            && verify_peer(stream, owner_uid).is_err()
        {
            continue;
        }
        if let Err(error) = connection.and_then(|(stream, _)| serve_stream(stream, sender, control))
        {
            tracing::warn!("admin request failed: {error:#}");
            // Keeps a lasting error of `accept`, such as EMFILE, from using a whole core.
            thread::sleep(Duration::from_secs(1));
        }
    }
}

fn serve_stream(
    stream: UnixStream,
    sender: &RequestSender,
    control: &EpochControl,
) -> anyhow::Result<()> {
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
        Operation::Edit(author, edit) => {
            ask_node(sender, |reply| Request::Edit(author, edit, reply))
        }
        Operation::GetSetup => Ok(serde_json::to_string(&control.describe_setup())?),
        Operation::MarkResize => Ok(serde_json::to_string(&control.mark_resize())?),
        Operation::BeginEpoch { branch, saved_cycle } => {
            Ok(serde_json::to_string(&control.begin_epoch(&branch, saved_cycle))?)
        }
        Operation::Restart => {
            // The client reads to the end of the stream, which must precede that of the process.
            writeln!(&stream, "null")?;
            drop(stream);
            control.request_restart();
            return Ok(());
        }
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
    use trackmesh_archive::{Archive, MemoryFileSystem};

    use super::*;
    use crate::request::RequestQueue;

    fn start_server(data_directory: &Path, queue: &RequestQueue) -> AdminServer {
        let archive = Archive::open(Arc::new(MemoryFileSystem::new())).unwrap();
        let control = EpochControl::new(&archive, PathBuf::new(), false, Arc::default());
        AdminServer::start(data_directory, queue.create_sender(), control.into()).unwrap()
    }

    #[test]
    fn a_root_that_cannot_create_its_socket_file_takes_commands() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), RequestQueue::new().unwrap());
        let path = directory.path().to_owned();
        // The listener outlives this test, so no other directory may get the inode of its address.
        std::mem::forget(fs::File::open(&path).unwrap());
        fs::create_dir(get_admin_socket_path(&path)).unwrap();
        assert!(is_root_stopped(&path));
        let _server = start_server(&path, &queue);
        assert!(!is_root_stopped(&path));
        thread::spawn(move || drop(fetch_roster(&path)));
        let mut descriptors = [PollFd::new(queue.get_descriptor(), PollFlags::POLLIN)];
        assert_eq!(poll(&mut descriptors, 30_000u16), Ok(1));
    }

    #[test]
    fn a_request_of_c7adeaa_for_an_epoch_is_read_and_needs_a_retired_log() {
        let branch = r#"{"id":"0000000000000007","min_cycle":5,"members":[1],"omitted":[]}"#;
        let operation = serde_json::from_str(&format!(r#"{{"BeginEpoch":{branch}}}"#)).unwrap();
        let Operation::BeginEpoch { branch, saved_cycle } = operation else { panic!("{branch}") };
        let archive = Archive::create(Arc::new(MemoryFileSystem::new())).unwrap();
        let control = EpochControl::new(&archive, PathBuf::new(), false, Arc::default());
        let error = control.begin_epoch(&branch, saved_cycle).unwrap_err();
        assert!(error.contains("is not retired"), "{error}");
        let branch = EpochBranch { id: branch.id.into_recovered(), ..branch };
        assert_eq!(control.begin_epoch(&branch, saved_cycle), Ok(()));
    }

    #[test]
    fn an_unanswered_command_delays_no_other() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), RequestQueue::new().unwrap());
        let _server = start_server(directory.path(), &queue);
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
