//! What the drivers observe beneath the node logic.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    path::Path,
};

use serde::{Deserialize, Serialize};
use trackmesh_types::{Area, Bias, Boot, Cycle, EndedTrack, FrameKind, NodeId, Scope, UnixTime};

use super::{
    PictureDigest, ViewRecord,
    framing::{self, FrameReader},
};

pub(super) const DIRECTORY: &str = "events";
const BUFFER_LIMIT_BYTES: usize = 64 * 1024;

/// Unique over all hosts of a run.
pub type ClientId = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// On the clock of the harness or the simulator, never on a skewed clock.
    pub time: UnixTime,
    pub entry: Entry,
}

/// New variants go last, because the encoding numbers them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// `node` runs from now on.
    NodeStarted {
        node: NodeId,
        boot: Boot,
    },
    /// `node` was killed. If `is_crash`, its process ended by itself, which fails the run.
    NodeDied {
        node: NodeId,
        is_crash: bool,
    },
    NodePaused {
        node: NodeId,
    },
    NodeResumed {
        node: NodeId,
    },
    /// Names the nodes that one occurrence of a fault hits. A kill or a pause also needs the
    /// entries above. Several hosts may log one `fault`, and their `nodes` are united.
    FaultStarted {
        fault: FaultId,
        action: FaultAction,
        nodes: Vec<NodeId>,
    },
    FaultEnded {
        fault: FaultId,
    },
    /// The scenario is over or was interrupted. Faults heal from now on.
    RunEnded,

    /// A load that the head counted itself. Only in recordings without `ReportDelivered`.
    HeadLoad {
        node: NodeId,
        cycle: Cycle,
        load: u32,
    },
    HeadlessTracks {
        node: NodeId,
        cycle: Cycle,
        track_count: u32,
    },
    RootInput {
        node: NodeId,
        cycle: Cycle,
        is_global: bool,
        track_count: u32,
    },
    Stage {
        node: NodeId,
        cycle: Cycle,
        stage: Stage,
    },

    /// The log entry of `cycle` is durable on `node`. `entry_digest` is equal on two replicas if
    /// and only if they hold the same entry. Flush the log before the node continues.
    Synced {
        node: NodeId,
        cycle: Cycle,
        entry_digest: u64,
    },
    /// What the radio of `node` did in `cycle`. Entries for one node and cycle add up.
    RadioUsage {
        node: NodeId,
        cycle: Cycle,
        usage: RadioUsage,
    },
    /// `cpu_s` is the user and system time since the previous such entry of this process.
    ProcessUsage {
        node: NodeId,
        cpu_s: f32,
        peak_rss_bytes: u64,
    },
    /// The size of the archive of a replica, logged at least once, after the run has settled.
    ArchiveSize {
        node: NodeId,
        bytes: u64,
    },

    /// `node` is `None` for a client of the root replicas, and else the radar in a partition that
    /// the client asks.
    ClientStarted {
        client: ClientId,
        node: Option<NodeId>,
    },
    ClientStopped {
        client: ClientId,
    },
    /// Written by `PictureRecorder`.
    Received {
        client: ClientId,
        server: NodeId,
        cycle: Cycle,
        scope: Scope,
        digest: PictureDigest,
        reset: bool,
        ended: Vec<EndedTrack>,
    },
    /// The answer of a replica for a saved cycle after the run has settled. `None`: not found.
    ReadBack {
        node: NodeId,
        cycle: Cycle,
        digest: Option<PictureDigest>,
    },
    /// The final estimate of the root leader for `radar`.
    BiasEstimate {
        radar: NodeId,
        mean: Bias,
        sigma: Bias,
    },
    /// Flushed before any radar of the host gets its list for the cycle that begins. A host that
    /// loses power counts as dead from its newest record, which must not precede data that it sent.
    FeedStarted,
    /// The `time` of a picture whose `cycle` has an offset. Written by `PictureRecorder`.
    PictureTime {
        digest: PictureDigest,
        time: UnixTime,
    },
    /// `node` was a head in `cycle`, and states `load`. Its true load is the sum of `ReportDelivered`
    /// and `ReportOffered`.
    HeadDeclared {
        node: NodeId,
        cycle: Cycle,
        load: u32,
    },
    /// One radar report with `track_count` local tracks of `cycle` reached the head role of `node`.
    ReportDelivered {
        node: NodeId,
        cycle: Cycle,
        track_count: u32,
    },
    /// Divides the bytes of `RadioUsage` by purpose.
    RadioFrames {
        node: NodeId,
        cycle: Cycle,
        totals: BTreeMap<FrameKind, FrameTotals>,
    },
    /// Like `ReportDelivered`, for a report that `node` returns to its radar unless it is a head.
    ReportOffered {
        node: NodeId,
        cycle: Cycle,
        track_count: u32,
    },
    /// Follows the `Received` of a renumbered picture, with the cycle that `client` saw.
    Renumbered {
        client: ClientId,
        cycle: Cycle,
    },
    /// A client of `[[radar_clients]]` subscribes to `area`, or moves its box there.
    BoxRequested {
        client: ClientId,
        radar: NodeId,
        area: Area,
    },
    /// Ends the subscription of such a client.
    BoxCancelled {
        client: ClientId,
    },
    /// Written by `ViewRecorder`.
    ViewReceived {
        client: ClientId,
        view: Box<ViewRecord>,
    },
    /// A root merge has decoded a message of `head` for `cycle`.
    HeadReportArrived {
        cycle: Cycle,
        head: NodeId,
    },
    /// What a process did from the start of `cycle` until it finished `stage`.
    StageActivity {
        node: NodeId,
        cycle: Cycle,
        stage: Stage,
        activity: Activity,
    },
}

/// One occurrence of a fault of the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FaultId {
    /// The index in `[[faults]]`.
    pub index: u32,
    pub repetition: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Partition { one_way: bool },
    Jam { loss: f64 },
    ClockSkew { offset_ms: f64 },
    DiskFull,
    Misalign { heading_deg: f64, offset_m: [f64; 2] },
    SlowDisk { delay_ms: f64 },
}

/// Mirrors the stages of the node logic, on which the checker must not depend.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    RadarReported,
    HeadReported,
    RootClosed,
    RootFused,
    Saved,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RadioUsage {
    pub beacon_bytes: u32,
    pub control_bytes: u32,
    pub data_bytes: u32,
    /// The time that the radio spent sending and receiving.
    pub airtime_s: f32,
}

/// Seconds that a node spent in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// Any thread of the node logic was computing, or ready to.
    pub computing_s: f64,
    /// The processor time of all threads.
    pub cpu_s: f64,
    /// The node waited for its disk, and did not compute.
    pub disk_s: f64,
    /// The radio sent or received. This and `backbone_s` can overlap the other times.
    pub radio_s: f64,
    pub backbone_s: f64,
}

impl std::ops::Sub for Activity {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            computing_s: self.computing_s - earlier.computing_s,
            cpu_s: self.cpu_s - earlier.cpu_s,
            disk_s: self.disk_s - earlier.disk_s,
            radio_s: self.radio_s - earlier.radio_s,
            backbone_s: self.backbone_s - earlier.backbone_s,
        }
    }
}

/// Writes one file of records. What has been flushed survives SIGKILL of the process.
pub struct EventLog {
    file: File,
    buffer: Vec<u8>,
}

impl EventLog {
    /// Creates a new file in `run_directory`. `name` may repeat, as after a restart.
    pub fn create(run_directory: &Path, name: &str) -> io::Result<Self> {
        let file = framing::create_file(&run_directory.join(DIRECTORY), name)?;
        Ok(Self { file, buffer: Vec::new() })
    }

    /// Buffers one record, and flushes if the buffer is full.
    pub fn append(&mut self, time: UnixTime, entry: Entry) -> io::Result<()> {
        let payload = postcard::to_stdvec(&Record { time, entry }).map_err(io::Error::other)?;
        framing::append_frame(&mut self.buffer, &payload);
        if self.buffer.len() >= BUFFER_LIMIT_BYTES { self.flush() } else { Ok(()) }
    }

    /// Hands the buffered records to the operating system, in one `write` call if there are any.
    pub fn flush(&mut self) -> io::Result<()> {
        let result = self.file.write_all(&self.buffer);
        self.buffer.clear();
        result
    }
}

impl Drop for EventLog {
    fn drop(&mut self) {
        // A caller that needs the error calls `flush` first.
        let _ = self.flush();
    }
}

/// Passes every record of `run_directory` to `visit`, file by file.
pub fn read_records(run_directory: &Path, mut visit: impl FnMut(Record)) -> io::Result<()> {
    for path in framing::list_files(&run_directory.join(DIRECTORY))? {
        let mut reader = FrameReader::open(&path)?;
        while let Some(payload) = reader.read_frame()? {
            visit(postcard::from_bytes(payload).map_err(|error| {
                framing::make_invalid_data_error(format!("{}: {error}", path.display()))
            })?);
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FrameTotals {
    pub frame_count: u64,
    /// Includes the overhead of each frame.
    pub bytes: u64,
}
