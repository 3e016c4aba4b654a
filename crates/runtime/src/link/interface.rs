//! The interface through which the daemon sends and receives frames.

use trackmesh_types::{Frame, Instant, Interface, NodeId, SendQueue};

use crate::socket::Descriptors;

pub struct ReceivedFrame {
    pub interface: Interface,
    pub bytes: Vec<u8>,
    /// Set for a deferrable frame, which may be read later than it arrived.
    pub arrival: Option<Instant>,
}

/// The radio and the backbone of one node. No method blocks.
///
/// Wake-ups dominate the CPU time of a node, so a deferrable frame causes none: the daemon calls
/// [`Link::receive`] whenever it is awake, before it handles anything else.
pub trait Link {
    /// Appends the frames that have arrived until `now`, and sends rate-limited frames that are
    /// due.
    fn receive(&mut self, now: Instant, frames: &mut Vec<ReceivedFrame>);

    /// Call it first if only a descriptor of the link has ended a sleep. An emulated link gets its
    /// frames before their arrival times. It keeps them, and returns `true` if none is due at `now`.
    fn hold_early_frames(&mut self, _now: Instant) -> bool {
        false
    }

    /// Sends or queues `frame`, or drops it if the send queue is full.
    fn send(&mut self, now: Instant, frame: Frame);

    /// Call it after the last of a series of frames, which may otherwise wait for a further one.
    fn flush_frames(&mut self, now: Instant);

    fn get_radio_queue(&mut self, now: Instant) -> SendQueue;

    /// While `is_urgent` is set, deferrable frames end a sleep like all others.
    fn set_deferrable_urgent(&mut self, is_urgent: bool);

    /// Monitors the backbone ports of `nodes`, and returns those whose host has refused a frame.
    /// Call it regularly, also with no node. A link without such refusals returns none.
    fn list_closed_ports(&mut self, _nodes: &[NodeId]) -> Vec<NodeId> {
        Vec::new()
    }

    /// Returns when to call [`Link::receive`] even if no descriptor is readable.
    fn next_deadline(&self) -> Instant;

    /// Appends the descriptors that must end a sleep that otherwise lasts until `deadline`.
    fn list_descriptors<'a>(&'a self, deadline: Instant, descriptors: &mut Descriptors<'a>);
}
