//! The state that all hosts share.

use std::{collections::BTreeMap, sync::atomic::AtomicU64, time::Duration};

use trackmesh_scenario::{LinkFaults, Network, Scenario, World};
use trackmesh_types::{NodeId, TrackList};

use crate::Options;

/// What all hosts can read. It changes only between the windows of the scheduler.
pub(crate) struct Environment {
    pub scenario: Scenario,
    pub options: Options,
    pub network: Network,
    pub link_faults: LinkFaults,
    pub world: World,
    /// By radar and step. Each replaces the list of the sensor in `world`.
    pub replayed_lists: BTreeMap<(NodeId, u32), TrackList>,
    /// The reservations of a shared channel. Hosts write to it within a window.
    pub channel_table: Option<Box<[AtomicU64]>>,
    /// No frame arrives sooner than this after it was sent.
    pub lookahead: Duration,
}
