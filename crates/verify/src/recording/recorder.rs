//! Records what the clients receive.

use std::{
    io,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use trackmesh_types::{Changes, NodeId, Picture, UnixTime};

use super::{ClientId, Entry, EventLog, PictureDigest, picture_log::PictureLog};

/// How long `BackgroundRecorder` leaves the processors to the other clients of the same picture.
const RECORDING_DELAY: Duration = Duration::from_millis(300);
const QUEUE_CAPACITY: usize = 1024;

/// One picture that one client has fully decoded.
#[derive(Clone)]
pub struct Receipt {
    pub client: ClientId,
    /// When decoding was complete.
    pub time: UnixTime,
    /// The node that sent the picture.
    pub server: NodeId,
    pub picture: Arc<Picture>,
    pub changes: Changes,
}

/// Writes a digest for each receipt, and each distinct picture once.
pub struct PictureRecorder {
    events: EventLog,
    pictures: PictureLog,
    last_picture: Option<(Arc<Picture>, PictureDigest)>,
}

impl PictureRecorder {
    pub fn create(run_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            events: EventLog::create(run_directory, "clients")?,
            pictures: PictureLog::create(run_directory, "clients")?,
            last_picture: None,
        })
    }

    pub fn record(&mut self, receipt: Receipt) -> io::Result<()> {
        let Receipt { client, time, server, picture, changes: Changes { reset, ended, .. } } =
            receipt;
        let digest = match &self.last_picture {
            Some((last, digest)) if *last == picture => *digest,
            _ => PictureDigest::compute(&picture),
        };
        self.pictures.store(&picture, digest)?;
        let (cycle, scope) = (picture.cycle, picture.scope);
        let entry = Entry::Received { client, server, cycle, scope, digest, reset, ended };
        self.events.append(time, entry)?;
        self.last_picture = Some((picture, digest));
        self.events.flush()
    }
}

/// Runs a `PictureRecorder` on its own thread, after the burst in which the clients decode.
///
/// Share it between clients with an `Arc`.
pub struct BackgroundRecorder {
    sender: mpsc::SyncSender<(Instant, Receipt)>,
    worker: thread::JoinHandle<io::Result<()>>,
}

impl BackgroundRecorder {
    pub fn spawn(run_directory: &Path) -> io::Result<Self> {
        let mut recorder = PictureRecorder::create(run_directory)?;
        let (sender, receiver) = mpsc::sync_channel::<(Instant, Receipt)>(QUEUE_CAPACITY);
        let worker = thread::Builder::new().name("recorder".into()).spawn(move || {
            receiver.into_iter().try_for_each(|(deadline, receipt)| {
                thread::sleep(deadline.saturating_duration_since(Instant::now()));
                recorder.record(receipt)
            })
        })?;
        Ok(Self { sender, worker })
    }

    /// Blocks only while `QUEUE_CAPACITY` receipts are waiting. `finish` reports any error.
    pub fn record(&self, receipt: Receipt) {
        let _ = self.sender.send((Instant::now() + RECORDING_DELAY, receipt));
    }

    /// Writes the waiting receipts, and returns the first error of the recorder.
    pub fn finish(self) -> io::Result<()> {
        drop(self.sender);
        self.worker.join().map_err(|_| io::Error::other("the recorder thread panicked"))?
    }
}
