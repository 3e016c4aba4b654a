//! What one part of the mesh asks of another. `Mesh` dispatches these in order, after each call of a part.

use std::collections::VecDeque;

use trackmesh_types::{FrameKind, Interface, NodeId};
use trackmesh_wire::messages::frame::TimeProbe;

use crate::{peer_key::PeerKey, time::clock::PeerTime};

pub type PartEvents = VecDeque<PartEvent>;

pub enum PartEvent {
    /// Session to routing: a unicast shows that this many broadcasts of its sender were lost.
    BroadcastsLost(u8),
    /// Session to time: a frame of `peer` is earlier than the bounds on its clock allowed.
    Suspension { peer: PeerKey, before: PeerTime, after: PeerTime },
    /// Routing to transport.
    ControlFrame { interface: Interface, receiver: Option<NodeId>, kind: FrameKind, body: Vec<u8> },
    /// Transport to session: two nodes use this ID.
    DuplicateId(NodeId),
    /// Transport to time.
    ProbeReceived { origin: NodeId, probe: TimeProbe },
    /// Time or election to routing: news that must not wait for the next beacon.
    HelloNeeded,
    /// Time to routing: only a hello of this peer shows its clock.
    GreetingNeeded(PeerKey),
    /// Time to election: the unconfirmed network time has stepped.
    ClockStepped,
    /// Election to routing: the fresh or the active candidacy has changed.
    CandidaciesChanged,
    /// Election to routing and transport: this node follows another epoch.
    EpochChanged,
}
