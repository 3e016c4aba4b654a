//! The clients of `[[radar_clients]]`, with the views that they received.

use trackmesh_types::{Area, MAX_SKIPPED_CYCLES, NodeId};

use super::{index::Step, timeline::Interval};
use crate::recording::ViewRecord;

pub struct View {
    pub time_s: f64,
    /// The `time` of the picture.
    pub start_s: f64,
    pub record: ViewRecord,
}

impl View {
    /// Returns whether `next` must be a reset, which need not list the ends since this view.
    pub fn needs_reset(&self, next: &Self) -> bool {
        self.record.scope != next.record.scope
            || next.start_s - self.start_s > MAX_SKIPPED_CYCLES as f64
    }
}

#[derive(Default)]
pub struct RadarClient {
    /// `None` if the recording lacks the subscription.
    pub radar: Option<NodeId>,
    pub lifetime: Interval,
    /// Each box with the time from which the client asked for it. Sorted by time.
    pub boxes: Vec<(f64, Area)>,
    /// Sorted by time.
    pub views: Vec<View>,
}

impl RadarClient {
    /// Returns the box at the start of `step`, or `None` before the subscription.
    pub fn find_box(&self, step: Step) -> Option<Area> {
        let count = self.boxes.partition_point(|&(time_s, _)| time_s <= f64::from(step));
        Some(self.boxes[..count].last()?.1)
    }
}
