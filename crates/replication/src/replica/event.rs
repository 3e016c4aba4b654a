//! The outputs of a replica.

use std::{sync::Arc, time::Duration};

use trackmesh_types::{NodeId, Picture};

#[derive(Debug)]
pub enum ReplicaEvent {
    /// The network may lose, delay and reorder the message, and should give up after `lifetime`.
    /// A bulk message should yield to all others.
    Send { to: NodeId, bytes: Vec<u8>, is_bulk: bool, lifetime: Duration },
    /// A majority has synced this picture. Cycles increase; a replica that catches up skips some.
    Saved(Arc<Picture>),
    /// The last `Saved` is no older than any picture that was saved when the read was requested.
    ReadReady { request_id: u64 },
}
