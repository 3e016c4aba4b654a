//! The configuration, inputs and outputs through which a driver runs a node.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use trackmesh_fleet::Sealing;
use trackmesh_replication::{FinishedJob, ReplicaJob};
use trackmesh_types::{
    Alignment, Boot, BoundingBox, ChangeLog, ClusteringPolicy, Cycle, Edit, EditResult, FeedFault,
    GeoPoint, Instant, Interface, KeyRing, LinkConfig, NodeId, Picture, Publication, SelfReport,
    SettingsReport, SpoolContact, SpoolPacket, TrackDescription, TrackList, TrackNumber,
};

use crate::{Evaluation, GroupingJob, Job};

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    pub boot: Boot,
    /// Seeds all randomness of the node, including its nonces. Must differ at each start.
    pub seed: [u8; 32],
    pub keys: KeyRing,
    pub radio: LinkConfig,
    /// Set on a root replica that has a landline.
    pub backbone: Option<LinkConfig>,
    /// The position of a root. A radar takes its position from its feed.
    pub position: Option<GeoPoint>,
    pub clustering: ClusteringPolicy,
    /// A track that is stale for longer than this ends as expired.
    pub stale_limit: Duration,
    /// On a root: the radars that the roster lists before they are heard.
    pub declared_radars: Vec<NodeId>,
    /// On a radar: the operator's correction of its sensor.
    pub alignment: Option<Alignment>,
}

#[derive(Debug)]
pub enum Input<'a> {
    /// A datagram from an interface. Any bytes are safe.
    Frame {
        interface: Interface,
        bytes: &'a [u8],
    },
    /// Its times are true ones on the wall clock, as `trackmesh_ingest` gives them.
    TrackList(TrackList),
    /// In place of a list, until the position of the sensor is known: the numbers that it holds.
    UnlocatedTracks(Vec<TrackNumber>),
    /// Why the input of the feed is unusable from now on, or `None` once it is usable again.
    FeedFault(Option<FeedFault>),
    /// The feed collects its first scan. The radar stays silent `until` then, because the news of its
    /// boot would end the tracks that the scan has yet to reach.
    FeedWarmup {
        until: Instant,
    },
    /// What the radar states of its local tracks. It replaces the last such input.
    TrackDescriptions(Vec<TrackDescription>),
    /// Messages of transponders. Any node takes them. `input_id` tells its inputs apart.
    SelfReports {
        input_id: u32,
        reports: Vec<SelfReport>,
    },
    /// The number of such messages that an input has dropped at one of its limits.
    SelfReportsDropped(u64),
    /// The beacon with this MMSI is in distress, and has stated no position.
    UnlocatedDistress(u32),
    /// The time that `Node::next_deadline` named has come.
    Timeout,
    /// Clients of this node want pictures of `area` (`None`: all). Holds for 3 s, so repeat it.
    Subscribe {
        area: Option<BoundingBox>,
        /// The oldest cycle since which one of them needs the ends and origins.
        after: Option<Cycle>,
    },
    /// A client wants the newest picture of `area`. The node answers with `Output::ReadReady`.
    Read {
        request_id: u64,
        area: Option<BoundingBox>,
    },
    /// An operator changes the saved picture. `request_id` must be unique across restarts. The node
    /// answers with `Output::EditFinished` within `EDIT_TIMEOUT`.
    Edit {
        request_id: u64,
        author: trackmesh_types::Author,
        /// The leader checks it against the users of the picture that saves `edit`.
        authorization: Option<trackmesh_types::Authorization>,
        edit: Edit,
    },
    /// Answers `Output::ReadArchivedChanges` with what the archive has.
    ArchivedChanges {
        after: Cycle,
        log: ChangeLog,
    },
    /// What the spool of the driver sends.
    SpoolPackets(Vec<SpoolPacket>),
    /// The oldest pending changes in the outbox of a radar. They replace the last such input.
    CrewChanges(Vec<trackmesh_types::CrewChange>),
    SetKeys(KeyRing),
    /// For a node without a fleet agent: the `Output::Sealing` of the node in whose process it runs.
    SetSealing(Sealing),
    /// What has become of the settings in the fleet state.
    SettingsReport(SettingsReport),
    /// A further radar has started in the process of this node.
    HostedRadar(NodeId),
    /// A job of `Output::Job` has run.
    JobFinished(Job),
    /// A job of `Output::GroupingJob` has run.
    GroupingFinished(GroupingJob),
    /// A job of `Output::ReplicaJob` has run.
    ReplicaJobFinished(FinishedJob),
}

#[derive(Debug)]
pub enum Output {
    /// A picture for clients. A global one is saved. Within one scope, cycles increase.
    Picture(Publication),
    /// The last `Picture` is partial, or no older than any global picture that a client had when
    /// the read began. A read that cannot be confirmed gets no answer.
    ReadReady {
        request_id: u64,
    },
    /// A radar needs the changes from cycle `after` to the global `picture`, and this replica lacks
    /// some in memory. Repeated until the driver answers with `Input::ArchivedChanges`.
    ReadArchivedChanges {
        after: Cycle,
        picture: Arc<Picture>,
    },
    EditFinished {
        request_id: u64,
        result: EditResult,
    },
    /// Outcomes of `Input::CrewChanges`. They repeat until the driver has replaced those changes.
    CrewAnswer(trackmesh_types::CrewAnswer),
    /// The driver may call `Evaluation::run_guarded` on another thread, which spares the next picture that.
    Evaluation(Arc<Evaluation>),
    Spool(SpoolInput),
    Sealing(Sealing),
    /// For `AgentConfig::stored_state` at the next start. It holds the group key.
    StoreFleetState(Vec<u8>),
    Event(Event),
    /// The driver calls `Job::run` on another thread. Only after `Node::delegate_jobs`.
    Job(Job),
    /// Like `Job`, on a thread of its own.
    GroupingJob(GroupingJob),
    /// The driver calls `ReplicaJob::run`, on one further thread for each kind of job.
    ReplicaJob(ReplicaJob),
}

/// For the spool of partial pictures. A driver without one ignores it.
#[derive(Debug)]
pub enum SpoolInput {
    /// This node has built it as the root of a partition.
    Picture(Arc<Picture>),
    Packet {
        origin: NodeId,
        bytes: Vec<u8>,
    },
    /// Once a cycle, after the picture.
    Contact(SpoolContact),
}

/// A measurement for the event log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// This node was a head in `cycle` and took in `load` local tracks. Emitted in the next cycle.
    HeadLoad { cycle: Cycle, load: u32 },
    /// The mesh has delivered `payload`, which holds a radar's report, and no role has seen it yet.
    /// The driver counts the head load from these.
    ReportDelivered { origin: NodeId, payload: Vec<u8> },
    /// This radar combined `track_count` overdue tracks of its own, which were in no message.
    OwnTracksCombined { cycle: Cycle, track_count: u32 },
    /// This node passed `track_count` local tracks of `cycle` to the root without being a head.
    HeadlessTracks { cycle: Cycle, track_count: u32 },
    /// The root merge on this node took in `track_count` tracks of any kind for `cycle`. The events
    /// of one cycle add up.
    RootInput { cycle: Cycle, is_global: bool, track_count: u32 },
    /// The root merge on this node has decoded a message of `head` for `cycle`.
    HeadReportArrived { cycle: Cycle, head: NodeId },
    /// This node finished `stage` of `cycle`. The driver adds the time.
    Stage { cycle: Cycle, stage: Stage },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// A radar has queued its reports.
    RadarReported,
    /// A head has queued its first report.
    HeadReported,
    /// The root merge has stopped waiting for reports.
    RootClosed,
    /// The root merge has built the picture.
    RootFused,
    /// A replica has learned that the picture is saved.
    Saved,
}
