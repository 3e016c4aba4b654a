//! When a relay next broadcasts its status.

use std::time::Duration;

use trackmesh_types::Instant;
use trackmesh_wire::messages::pictures::RelayStatus;

/// A change waits this long for further ones.
const CHANGE_DELAY: Duration = Duration::from_millis(40);

pub struct StatusSchedule {
    /// The last one that was sent.
    pub status: RelayStatus,
    /// When to look for a change.
    pub check_time: Instant,
    pub repeat_time: Instant,
    /// A child waits for a sign that its link works.
    pub owes_answer: bool,
}

impl Default for StatusSchedule {
    fn default() -> Self {
        let (status, never) = (RelayStatus::default(), Instant::NEVER);
        Self { status, check_time: never, repeat_time: never, owes_answer: false }
    }
}

impl StatusSchedule {
    pub fn schedule_check(&mut self, now: Instant) {
        self.check_time = self.check_time.min(now + CHANGE_DELAY);
    }
}
