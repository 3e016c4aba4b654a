//! How a root merge starts again after a panic in one of its jobs.

use std::sync::Arc;

use trackmesh_types::{Cycle, Picture};

/// From this many failures without a picture on, the saved root state is the likely cause.
const MIN_REPEATED_COUNT: u32 = 2;

/// The failed jobs since the last picture.
#[derive(Default)]
pub struct Failures {
    count: u32,
    last_cycle: Option<Cycle>,
}

impl Failures {
    pub fn record_failure(&mut self, cycle: Cycle) {
        (self.count, self.last_cycle) = (self.count.saturating_add(1), Some(cycle));
    }

    pub fn record_picture(&mut self) {
        self.count = 0;
    }

    /// Allows one attempt in each cycle.
    pub fn allows_start(&self, cycle: Cycle) -> bool {
        self.last_cycle != Some(cycle)
    }

    /// Returns the picture from which the next merge starts. Without a root state, it asks the radars
    /// for snapshots of their source logs.
    pub fn reduce_base(&self, mut saved: Arc<Picture>) -> Arc<Picture> {
        if self.count >= MIN_REPEATED_COUNT {
            Arc::make_mut(&mut saved).root_state = Default::default();
        }
        saved
    }
}
