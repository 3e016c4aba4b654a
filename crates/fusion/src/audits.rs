//! When a radar reports its redundant sources. See journal/fast-path.md.

use trackmesh_types::{Cycle, LoadLevel, NodeId, RadarReport, TrackId};

use crate::sync::compute_dither;

/// A radar with at most this many tracks reports all of them in one cycle of each period, in the
/// messages that it sends anyway. A larger batch would overload a head, and delay the picture.
const MAX_BATCH_LENGTH: usize = 500;
/// While the channel has room, all sources of a target report together at this period, which lets
/// their head measure their errors. It is odd, like `LoadLevel::get_audit_period`.
const JOINT_PERIOD_CYCLES: u64 = 5;
/// Otherwise the sources of one such square report together, which takes the fewest messages.
const TILE_SIZE_M: f64 = 500.0;
/// Coprime to each period, so that the turns of adjacent rows of tiles differ.
const TILE_ROW_STRIDE: i64 = 23;

pub struct AuditSchedule {
    radar: NodeId,
    cycle: Cycle,
    level: LoadLevel,
    track_count: usize,
    is_deferred: bool,
}

impl AuditSchedule {
    pub fn new(report: &RadarReport, level: LoadLevel, is_deferred: bool) -> Self {
        let (radar, cycle) = (report.reporter.radar, report.cycle);
        Self { radar, cycle, level, track_count: report.tracks.len(), is_deferred }
    }

    /// Returns whether the redundant source of `label` at `position_m` reports in this cycle.
    pub fn is_due(&self, label: TrackId, position_m: [f64; 2]) -> bool {
        let (radar, period) = (u64::from(self.radar.0), self.level.get_audit_period());
        let (phase, period) = if self.track_count <= MAX_BATCH_LENGTH {
            (radar, period)
        } else if self.is_deferred && compute_dither(label) < self.level.get_joint_audit_share() {
            (label.0, JOINT_PERIOD_CYCLES)
        } else {
            let [column, row] = position_m.map(|metres| (metres / TILE_SIZE_M).floor() as i64);
            (radar + (column + TILE_ROW_STRIDE * row).rem_euclid(period as i64) as u64, period)
        };
        phase.wrapping_add(self.cycle.0).is_multiple_of(period)
    }
}
