//! The records in a frame body. Its packets come first (`packet_record`), and the rest is postcard.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trackmesh_types::{Cycle, EpochId, FixedPoint, NodeId, Scope};

use super::link_report::{LinkReport, Micros};

/// Names one boot of a node.
pub type SessionId = u32;

/// The most relays that a packet remembers.
pub const MAX_PATH_LENGTH: usize = 5;
/// The tag of a [`Record::Section`], its receiver and its length.
pub const SECTION_OVERHEAD_BYTES: usize = 7;
/// The number of variants of [`Record`], and so the first tag that this build skips.
pub const RECORD_KIND_COUNT: u8 = 12;
pub const AIRTIME_RECORD_BYTES: usize = 5;
/// The `AirtimeReport::slot_index` of a node that sends at any time.
pub const NO_SLOT_INDEX: u8 = 3;
/// What a combined frame adds to its only packet.
pub const COMBINING_OVERHEAD_BYTES: usize = SECTION_OVERHEAD_BYTES + AIRTIME_RECORD_BYTES;

/// The layout of these variants is fixed. A later one, such as further fields of a hello, holds only
/// a protobuf message as a byte string, which lets earlier builds skip it.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    Ack(Ack),
    Hello(Hello<'a>),
    Advertisement(AdvertisementRecord),
    /// Asks the receiver for the advertisement of this origin.
    AdvertisementRequest(NodeId),
    /// In a broadcast: an acknowledgement of the frames of this node.
    AckFor(NodeId, Ack),
    /// Asks only for an acknowledgement, which shows that the link carries a frame with this padding.
    Probe(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// A part of a body that is too long for the link.
    Segment(SegmentHeader, #[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// Follows a hello on the backbone: the replicas that the sender reaches there.
    BackbonePeers(SmallVec<[NodeId; 8]>),
    /// A payload for the receivers of the frame, which do not acknowledge it.
    Datagram(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// In a broadcast: packets whose next hop is this node.
    Section(NodeId, #[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// Ends a broadcast with sections or acknowledgements, on a channel with collisions.
    Airtime(AirtimeReport),
    /// In a broadcast with an `Airtime` record: an encoded [`Custody`](super::Custody).
    Custody(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
}

/// Lets the neighbours of a sender measure the load of their channel, lost frames included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AirtimeReport {
    /// The wrapping totals of the sender's frames with such a report, this one included.
    pub frame_count: u8,
    pub sent_airtime: u8,
    /// The slot in which the sender sends, or [`NO_SLOT_INDEX`].
    pub slot_index: u8,
    /// The load that the sender hears, in its slot if it has one.
    pub load: u8,
}

/// Serde would write a slice byte by byte, to the same result.
fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn encode_into(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("writing to a vector does not fail");
}

pub fn get_encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting bytes does not fail")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHeader {
    /// The low bits of the stamp of the first segment.
    #[serde(with = "postcard::fixint::le")]
    pub body_id: u16,
    /// The segments that follow this one.
    pub remaining_count: u16,
    pub is_first: bool,
}

/// Names a packet in the whole network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PacketName {
    pub origin: NodeId,
    /// Counts up from a random value at each start of the origin.
    #[serde(with = "postcard::fixint::le")]
    pub sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(NodeId),
    /// A node on a reverse path, reached through `waypoint`, which knows the way from there.
    NodeVia {
        node: NodeId,
        waypoint: NodeId,
    },
    /// Any sink. Relays keep to `gateway` while it works.
    Sink {
        gateway: NodeId,
        retarget_count: u8,
        /// The previous gateway, which may look good to relays that do not know it has failed.
        abandoned: Option<NodeId>,
    },
}

/// The order in which queued messages leave, first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    Control,
    Tracks,
    /// May wait at each hop for other messages to share its frame.
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadKind {
    Message,
    Fragment,
    /// A fragment of a message that is so long that other background messages overtake it.
    BulkFragment,
    TransferStatus,
    TimeProbe,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PacketHeader {
    pub name: PacketName,
    pub target: Target,
    pub priority: Priority,
    pub kind: PayloadKind,
    /// The low bits of the cycle in which the origin sent the packet.
    pub cycle: u8,
    /// What is left of the lifetime.
    pub lifetime_ms: u16,
    pub hop_count: u8,
    /// The hops so far that did not lower the cost to the target.
    pub detour_count: u8,
    /// The last relays before the sender of the frame. The packet does not return to them.
    pub path: SmallVec<[NodeId; MAX_PATH_LENGTH]>,
}

/// Acknowledges frames by their stamps.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ack {
    /// The low bits of the stamp of the frame that arrived last.
    #[serde(with = "postcard::fixint::le")]
    pub last_stamp: u32,
    /// The time from the arrival of that frame to this acknowledgement.
    pub hold_us: u32,
    /// The stamps of other frames, each as `last_stamp` minus the stamp.
    pub differences: SmallVec<[i32; 8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HelloKind {
    /// The first frame of a broadcast. Gaps in `sequence` measure the loss of the link.
    Broadcast { sequence: u8 },
    /// Like `Broadcast`, but without links and routes. Those of the last hello still hold.
    Heartbeat { sequence: u8 },
    /// A unicast that the receiver answers at once.
    Request,
    /// A unicast answer, or a further frame of a long hello.
    Statement,
}

/// What a node tells its neighbours about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello<'a> {
    pub kind: HelloKind,
    /// Left out of the further frames of a long hello.
    #[serde(borrow)]
    pub state: Option<NodeState<'a>>,
    pub echoes: Vec<Echo>,
    /// Ascending by node.
    #[serde(with = "super::link_report")]
    pub links: Vec<LinkReport>,
    #[serde(with = "super::route_list")]
    pub routes: Vec<RouteRecord>,
}

impl Hello<'_> {
    /// Returns whether the sender offers a route to itself.
    pub fn is_from_hub(&self) -> bool {
        self.routes.iter().any(|route| route.hop_count == 0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeState<'a> {
    /// The network time minus the frame's stamp.
    pub time_offset: Micros,
    /// The network time minus the Unix time.
    pub cycle_offset_s: i64,
    pub is_time_confirmed: bool,
    /// The flags of `TimeEvidence`.
    pub time_evidence: u8,
    pub position: Option<FixedPoint>,
    /// How long frames usually queue for the sender's radio, in each slot of the cycle.
    pub queue_profile: SmallVec<[u8; 24]>,
    pub load: LoadReport,
    /// The airtime that tracks usually take on the sender's radio in a cycle.
    pub track_load_ms: u16,
    /// How long this hello may wait for the channel.
    pub hello_delay_ms: u16,
    /// The sum of that wait over the hops from the sink, the sender included.
    pub path_delay_ms: u16,
    /// The sum of `SENDS_HEARTBEATS` and `IS_SINK`, as far as they apply.
    pub flags: u8,
    pub candidacies: SmallVec<[CandidacyRecord; 2]>,
    /// The epoch of the global candidacy, and its rival. `None` stands for the first and no rival.
    pub epochs: Option<(EpochId, Option<RivalRecord>)>,
    pub payload: &'a [u8],
}

impl NodeState<'_> {
    pub const SENDS_HEARTBEATS: u8 = 1;
    pub const IS_SINK: u8 = 2;

    pub fn get_epoch(&self) -> EpochId {
        self.epochs.unwrap_or_default().0
    }
}

/// The load of one radio in the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The time for which the radio was occupied, in 255ths.
    pub busy_share: u8,
    /// The largest `busy_share` around this node and around each relay on its route to the sink.
    pub path_busy_share: u8,
    /// The longest wait of a packet in the mesh, plus that of a frame in the driver.
    pub queue_delay_ms: u16,
}

/// Another epoch that saves beside that of the sender.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RivalRecord {
    pub epoch: EpochId,
    /// As in [`RouteRecord::age_ms`].
    pub age_ms: u16,
}

/// Names a frame that the sender has received, which proves to `node` that the sender is live.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub node: NodeId,
    pub session: SessionId,
    pub stamp: Micros,
    /// The time from the arrival of that frame to this echo.
    pub hold_us: u32,
    /// The sender has not verified `session`, and needs an echo in return.
    pub is_challenge: bool,
}

/// The expected delay of a route, in sixteenths of a hop without loss.
pub type Cost = u16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteRecord {
    pub origin: NodeId,
    /// The time since the origin was known to run and to be joined to the sender both ways.
    pub age_ms: u16,
    pub cost: Cost,
    pub hop_count: u8,
    pub role: RouteRole,
}

/// The reason why a node is the origin of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteRole {
    /// It has an advertisement, which has this version.
    Advertiser {
        #[serde(with = "postcard::fixint::le")]
        version: u16,
    },
    /// It is a replica that takes no messages for the sink now.
    Replica,
    /// It takes messages for the global sink, which keep its radio busy for `load_ms` a cycle.
    /// Most of their tracks arrive by `arrival_ms` into the cycle.
    GlobalGateway { load_ms: u16, arrival_ms: u16, has_backbone: bool },
    /// It takes messages for the partition root `root`.
    PartialGateway { root: NodeId, is_replica: bool, load_ms: u16, arrival_ms: u16 },
}

/// A candidacy to be the sink. The greatest candidacy wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Candidacy {
    Partial { is_replica: bool, rank: u32, root: NodeId, since: Cycle },
    Global,
}

impl Candidacy {
    pub fn to_scope(self) -> Scope {
        match self {
            Self::Partial { root, since, .. } => Scope::Partial { root, since },
            Self::Global => Scope::Global,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CandidacyRecord {
    pub candidacy: Candidacy,
    /// As in [`RouteRecord::age_ms`].
    pub age_ms: u16,
    /// The election that chose this candidacy is over.
    pub is_established: bool,
    /// The sender needs no newer confirmation yet.
    pub is_fresh: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvertisementRecord {
    pub route: RouteRecord,
    /// `None` withdraws the advertisement.
    pub content: Option<AdvertisementContent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvertisementContent {
    pub hop_limit: u8,
    /// The position of the origin when this version was made, if there are discs.
    pub origin_position: Option<CoarsePoint>,
    /// Centres, with radii in kilometres.
    pub discs: Vec<(CoarsePoint, u16)>,
    pub payload: Vec<u8>,
}

/// Latitude and longitude in hundredths of a degree.
pub type CoarsePoint = [i16; 2];

/// Precedes the data in a packet of kind `Fragment` or `BulkFragment`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FragmentHeader {
    pub transfer: u32,
    pub index: u32,
    pub count: u32,
    /// What is left of the lifetime of the whole message.
    pub lifetime_ms: u32,
    pub requests_status: bool,
}

impl FragmentHeader {
    pub const MAX_BYTES: usize = 16;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TransferStatus {
    pub transfer: u32,
    /// The index of the first fragment that has not arrived.
    pub first_missing: u32,
    /// Bit `n` is set if fragment `first_missing + n` has arrived.
    pub received_mask: u64,
}

/// Compares the clocks of two replicas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TimeProbe {
    Request {
        sent_at: Micros,
    },
    Response {
        request_sent_at: Micros,
        wall: Micros,
        confirmed_time: Option<Micros>,
        radar_support: i16,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_records_of_protocol_1_keep_their_bytes() {
        for bytes in crate::list_protocol_fixtures("record") {
            let record: Record = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&record).unwrap(), bytes, "{record:?}");
        }
    }

    #[test]
    fn the_size_of_a_fragment_header_is_the_worst_case() {
        let (index, count, lifetime_ms) = (1 << 20, 1 << 20, 1 << 27);
        let fragment =
            FragmentHeader { transfer: u32::MAX, index, count, lifetime_ms, requests_status: true };
        assert_eq!(get_encoded_size(&fragment), FragmentHeader::MAX_BYTES);
    }
}
