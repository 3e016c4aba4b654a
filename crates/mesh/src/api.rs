//! The types through which a node uses the mesh.

use std::time::Duration;

use trackmesh_types::{GeoPoint, KeyRing, LinkConfig, NodeId, Scope};

/// The longest payload of [`Mesh::send`](crate::Mesh::send).
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The longest payload of a beacon.
pub const MAX_BEACON_PAYLOAD_BYTES: usize = 64;
/// The longest payload of an advertisement. A small MTU lowers it; see
/// [`Mesh::max_advertisement_bytes`](crate::Mesh::max_advertisement_bytes).
pub const MAX_ADVERTISEMENT_BYTES: usize = 1000;
/// The most discs in the scope of an advertisement.
pub const MAX_SCOPE_DISCS: usize = 8;

#[derive(Clone, Debug)]
pub struct MeshConfig {
    pub id: NodeId,
    /// Seeds all randomness, including the nonces. Must differ at each start.
    pub seed: [u8; 32],
    pub keys: KeyRing,
    pub radio: LinkConfig,
    /// Set on a root replica that has a landline.
    pub backbone: Option<LinkConfig>,
    pub is_replica: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Destination {
    /// The nearest node that runs a root merge for this node; see [`Sink`].
    Sink,
    /// A neighbour, a replica, an advertiser in scope, or the origin of a recent message.
    Node(NodeId),
}

/// What carries the messages of a node to the node that runs the root merge.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SinkPath {
    /// The node runs it.
    Local,
    Backbone {
        rate_bit_s: f64,
    },
    Radio,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MeshEvent {
    /// A message for this node. Each node delivers a message at most once, but a message for
    /// [`Destination::Sink`] can be delivered on two replicas.
    Delivered { origin: NodeId, payload: Vec<u8> },
    /// This node, as origin or relay, found no working route for a message. A copy of the message
    /// may have arrived all the same.
    Undeliverable { destination: Destination, payload: Vec<u8> },
}

/// The part that a node offers to play as a sink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SinkOffer {
    /// A replica that is in a root majority now.
    Global,
    /// May be elected partition root. Replicas outrank radars, then the highest `rank` wins.
    Candidate { rank: u32 },
}

/// Where messages for [`Destination::Sink`] go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sink {
    pub scope: Scope,
    /// This node is a sink.
    pub is_local: bool,
    pub hop_count: u8,
    pub next_hop: Option<NodeId>,
}

/// A node that this node hears directly on the radio.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbour<'a> {
    pub id: NodeId,
    pub position: Option<GeoPoint>,
    /// The estimated probability that a frame and its acknowledgement both arrive. Smoothed over
    /// about 20 s, so an outage of a few seconds hardly changes it.
    pub quality: f32,
    /// The time since the neighbour was last heard, less the time that its beacons wait for a
    /// congested channel. It sends two beacons a second.
    pub age: Duration,
    /// Like `age`, for broadcasts alone. Other frames are repeated until they arrive.
    pub broadcast_age: Duration,
    /// What the neighbour passed to [`Mesh::set_beacon_payload`](crate::Mesh::set_beacon_payload).
    pub payload: &'a [u8],
}

/// A radio neighbour that has a route to a gateway. One good hop costs about 1.5.
#[derive(Clone, Copy, Debug)]
pub struct UpstreamNeighbour {
    pub id: NodeId,
    pub link_cost: f32,
    /// From the neighbour to its nearest gateway.
    pub route_cost: f32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Disc {
    pub centre: GeoPoint,
    pub radius_m: f64,
}

/// The nodes that learn an advertisement, and a route to its origin.
///
/// These are the nodes within `hop_limit` hops of the origin, and the nodes inside a disc. So that
/// the second set is reached, the nodes between the origin and each disc relay it too.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AdvertisementScope {
    pub hop_limit: u8,
    /// At most [`MAX_SCOPE_DISCS`]. Positions and radii are rounded to about 1 km.
    pub discs: Vec<Disc>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Advertisement {
    /// At most [`MAX_ADVERTISEMENT_BYTES`]. Each change is flooded through the scope at once,
    /// while an unchanged advertisement costs a few bytes in each beacon.
    pub payload: Vec<u8>,
    pub scope: AdvertisementScope,
}

/// The advertisement of another node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KnownAdvertisement<'a> {
    pub origin: NodeId,
    pub payload: &'a [u8],
    /// The expected number of transmissions on the best route.
    pub cost: f32,
    pub hop_count: u8,
    /// The time since the last new sign that the origin runs, as of the last call that passed a time.
    pub age: Duration,
    /// Cleared about 2 s after the origin has died. The entry is removed a few seconds later.
    pub is_reachable: bool,
}
