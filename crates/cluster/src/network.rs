//! What clustering needs from the mesh under it.

use std::time::Duration;

use trackmesh_types::{GeoPoint, NodeId};

/// Beacons to neighbours, advertisements to an area, and messages to single nodes.
pub trait Network {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>>;
    /// Returns the advertisements of other nodes.
    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>>;
    fn get_max_advertisement_bytes(&self) -> usize;
    /// Returns the number of hops to the root merge, if this node reaches one.
    fn get_sink_hop_count(&self) -> Option<u8>;
    /// Returns the node of the root merge, if this node is in a partition.
    fn get_partition_root(&self) -> Option<NodeId> {
        None
    }
    /// Returns whether this radio has been losing most frames of all its neighbours.
    fn is_jammed(&self) -> bool {
        false
    }
    /// Returns whether this node has lost its sink, or is the sink, and no link works both ways.
    fn is_out_of_contact(&self) -> bool {
        false
    }
    /// Returns whether a link has lately worked both ways.
    fn has_two_way_link(&self) -> bool {
        true
    }
    /// Returns whether the radios around this node are so busy that routes cost more for it.
    fn is_congested(&self) -> bool {
        false
    }
    fn set_beacon_payload(&mut self, payload: Vec<u8>);
    fn set_advertisement(&mut self, advertisement: Option<Advertisement>);
    /// Sends to a neighbour or an advertiser. The message may be lost.
    fn send(&mut self, destination: NodeId, payload: Vec<u8>);
    /// Sends to the [`ZoneRelay`](crate::ZoneRelay) at the sink. The message may be lost.
    fn send_to_sink(&mut self, payload: Vec<u8>);
}

/// A node that this node hears directly.
#[derive(Clone, Copy, Debug)]
pub struct Neighbour<'a> {
    pub id: NodeId,
    pub position: Option<GeoPoint>,
    /// The smoothed probability that a frame and its acknowledgement both arrive.
    pub quality: f32,
    /// The time since the neighbour was last heard.
    pub age: Duration,
    /// Like `age`, for broadcasts alone.
    pub broadcast_age: Duration,
    pub payload: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Disc {
    pub centre: GeoPoint,
    pub radius_m: f64,
}

/// A payload, and a route to its origin, for the nodes within `hop_limit` hops or inside `disc`.
#[derive(Clone, Debug, PartialEq)]
pub struct Advertisement {
    pub payload: Vec<u8>,
    pub hop_limit: u8,
    pub disc: Option<Disc>,
}

#[derive(Clone, Copy, Debug)]
pub struct KnownAdvertisement<'a> {
    pub origin: NodeId,
    pub payload: &'a [u8],
    pub hop_count: u8,
    /// The expected delay of the route, in hops without loss.
    pub cost: f32,
    /// The time since the last sign that the origin runs.
    pub age: Duration,
    pub is_reachable: bool,
}
