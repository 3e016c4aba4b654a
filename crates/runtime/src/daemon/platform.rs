//! What a daemon needs from its host: the links, the clocks, and a receiver of events.

use trackmesh_node::{Event, Node};
use trackmesh_types::Now;

use crate::{clock, link::Link};

/// The surroundings of a node. A test bed overrides these methods to skew and to observe it.
pub trait Platform: Link {
    fn read_clocks(&mut self) -> Now {
        clock::read_clocks()
    }

    fn record_event(&mut self, _event: Event) {}

    /// Called before each sleep. An error stops the daemon.
    fn inspect_node(&mut self, _now: Now, _node: &Node) -> anyhow::Result<()> {
        Ok(())
    }
}
