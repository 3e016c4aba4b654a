//! The interface through which the daemon polls its inputs.

use std::path::Path;

use trackmesh_ingest::unit::PlatformFix;
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use crate::socket::Descriptors;

/// A source of track lists or of transponder messages. No method blocks.
pub trait Feed {
    /// Reads the waiting input, and returns the lists that are due and the changes of the fault.
    ///
    /// The daemon calls this when a descriptor is readable or the deadline has come.
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>>;

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>);

    /// Returns when to poll although no input has arrived.
    fn next_deadline(&self) -> Instant;

    /// Takes the wall clock minus the Unix time of the network. Call it before each poll.
    fn set_clock_error(&mut self, _error_s: f64) {}

    /// Stores the sender of each radar ID in `data_directory`, and restores it. Call it before the first
    /// poll. With `has_alignment`, the ID of the node never passes to another sender.
    fn keep_senders(&mut self, _data_directory: &Path, _has_alignment: bool) {}

    /// Returns the position of the platform at the last list, unless that list itself states it.
    fn get_platform_fix(&self) -> Option<PlatformFix> {
        None
    }

    /// Returns the inputs of the last poll that are for the further radars of this node.
    fn take_further_inputs(&mut self) -> Vec<(NodeId, Input<'static>)> {
        Vec::new()
    }
}
