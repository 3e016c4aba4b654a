//! Records what the clients receive.

use std::{
    hint::black_box,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use trackmesh_types::{Changes, NodeId, Picture, Track, UnixTime};

use super::{ClientId, Entry, EventLog, PictureDigest, picture_log::PictureLog};

/// How long `BackgroundRecorder` leaves the processors to the other clients of the same picture.
const RECORDING_DELAY: Duration = Duration::from_millis(150);
const QUEUE_CAPACITY: usize = 1024;
/// Comparing and freeing a picture of 100,000 tracks takes several milliseconds, and a client that
/// gets its next picture before that has to copy the last one.
const WORKER_COUNT: usize = 8;
const TRACKS_PER_PREFETCH: usize = 128;

type DigestedPicture = (Arc<Picture>, PictureDigest);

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
    last_picture: Option<DigestedPicture>,
}

impl PictureRecorder {
    pub fn create(run_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            events: EventLog::create(run_directory, "clients")?,
            pictures: PictureLog::create(run_directory, "clients")?,
            last_picture: None,
        })
    }

    pub fn record(&mut self, mut receipt: Receipt) -> io::Result<()> {
        restore_sequence(&mut receipt);
        let digest = find_digest(&receipt.picture, self.last_picture.as_ref());
        self.write_receipt(&receipt, digest)
    }

    fn write_receipt(&mut self, receipt: &Receipt, digest: PictureDigest) -> io::Result<()> {
        let Receipt { client, time, server, ref picture, ref changes } = *receipt;
        self.pictures.store(picture, digest)?;
        if self.last_picture.as_ref().is_none_or(|(_, last_digest)| *last_digest != digest) {
            self.last_picture = Some((picture.clone(), digest));
        }
        if picture.time != picture.cycle.start_time() {
            self.events.append(time, Entry::PictureTime { digest, time: picture.time })?;
        }
        let (cycle, scope) = (picture.cycle, picture.scope);
        let (reset, ended) = (changes.reset, changes.ended.clone());
        let entry = Entry::Received { client, server, cycle, scope, digest, reset, ended };
        self.events.append(time, entry)?;
        if let Some(cursor) = changes.cursor.filter(|cursor| cursor.cycle != cycle) {
            self.events.append(time, Entry::Renumbered { client, cycle: cursor.cycle })?;
        }
        self.events.flush()
    }
}

/// Gives a renumbered picture the cycle that it has in its scope, from which its ages count.
fn restore_sequence(Receipt { picture, changes, .. }: &mut Receipt) {
    if let Some(cursor) = changes.cursor.filter(|cursor| cursor.sequence != picture.cycle) {
        Arc::make_mut(picture).cycle = cursor.sequence;
    }
}

/// Most pictures equal the last one, and a comparison is cheaper than a digest.
fn find_digest(picture: &Arc<Picture>, last_picture: Option<&DigestedPicture>) -> PictureDigest {
    match last_picture {
        Some((last, digest)) if are_equal(last, picture) => *digest,
        _ => PictureDigest::compute(picture),
    }
}

/// Equals `first == second`. It loads the source lists of many tracks ahead of comparing them, so
/// that their cache misses overlap.
fn are_equal(first: &Picture, second: &Picture) -> bool {
    let prefetch_sources = |track: &Track| {
        let radars =
            [track.sources.first(), track.sources.last()].map(|s| s.map_or(0, |s| s.radar.0));
        radars[0] | radars[1]
    };
    let Picture {
        cycle,
        time,
        is_time_confirmed,
        scope,
        network_id,
        epoch,
        has_epoch_conflict,
        previous_cycle,
        tracks,
        ended,
        ending,
        radars,
        roster,
        unlocated_beacons,
        annotations,
        control_state,
        root_state: _,
        next_track_id,
    } = first;
    let mut chunks =
        tracks.chunks(TRACKS_PER_PREFETCH).zip(second.tracks.chunks(TRACKS_PER_PREFETCH));
    (*network_id, *epoch, *has_epoch_conflict, *is_time_confirmed)
        == (second.network_id, second.epoch, second.has_epoch_conflict, second.is_time_confirmed)
        && (*cycle, *time, *scope, *previous_cycle, *next_track_id, tracks.len())
            == (
                second.cycle,
                second.time,
                second.scope,
                second.previous_cycle,
                second.next_track_id,
                second.tracks.len(),
            )
        && *unlocated_beacons == second.unlocated_beacons
        && (ended, ending, radars, roster)
            == (&second.ended, &second.ending, &second.radars, &second.roster)
        && (annotations, control_state) == (&second.annotations, &second.control_state)
        && chunks.all(|(own, other)| {
            black_box(
                own.iter().chain(other).fold(0, |bits, track| bits | prefetch_sources(track)),
            );
            own == other
        })
}

/// Runs a `PictureRecorder` on its own threads, after the burst in which the clients decode.
///
/// Share it between clients with an `Arc`.
pub struct BackgroundRecorder {
    sender: mpsc::SyncSender<(Instant, Receipt)>,
    workers: Vec<thread::JoinHandle<io::Result<()>>>,
}

impl BackgroundRecorder {
    pub fn spawn(run_directory: &Path) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
        let recorder = PictureRecorder::create(run_directory)?;
        let shared = Arc::new((Mutex::new(receiver), Mutex::new(recorder)));
        let spawn_worker = |_| {
            let shared = Arc::clone(&shared);
            thread::Builder::new()
                .name("recorder".into())
                .spawn(move || run_worker(&shared.0, &shared.1))
        };
        let workers = (0..WORKER_COUNT).map(spawn_worker).collect::<io::Result<_>>()?;
        Ok(Self { sender, workers })
    }

    /// Blocks only while `QUEUE_CAPACITY` receipts are waiting. `finish` reports any error.
    pub fn record(&self, receipt: Receipt) {
        let _ = self.sender.send((Instant::now() + RECORDING_DELAY, receipt));
    }

    /// Writes the waiting receipts, and returns the first error of the recorder.
    pub fn finish(self) -> io::Result<()> {
        drop(self.sender);
        self.workers.into_iter().try_for_each(|worker| {
            worker.join().map_err(|_| io::Error::other("a recorder thread panicked"))?
        })
    }
}

/// `finish` reports the panic that poisoned `mutex`.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn run_worker(
    receiver: &Mutex<mpsc::Receiver<(Instant, Receipt)>>,
    recorder: &Mutex<PictureRecorder>,
) -> io::Result<()> {
    loop {
        let Ok((deadline, mut receipt)) = lock_mutex(receiver).recv() else { return Ok(()) };
        thread::sleep(deadline.saturating_duration_since(Instant::now()));
        restore_sequence(&mut receipt);
        let mut locked_recorder = lock_mutex(recorder);
        let is_newer = |(last, _): &DigestedPicture| receipt.picture.cycle > last.cycle;
        let last_picture = locked_recorder.last_picture.clone();
        // The other workers wait for the digest of a new cycle, and then only compare.
        if last_picture.as_ref().is_none_or(is_newer) {
            locked_recorder.write_receipt(&receipt, PictureDigest::compute(&receipt.picture))?;
            continue;
        }
        drop(locked_recorder);
        let digest = find_digest(&receipt.picture, last_picture.as_ref());
        lock_mutex(recorder).write_receipt(&receipt, digest)?;
    }
}
