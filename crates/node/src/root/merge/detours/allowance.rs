//! The few detoured tracks that a replica combines at once, which saves them two trips through the mesh.

use trackmesh_types::NetworkTotals;

/// Of the local tracks of a cycle. It leaves most of the 1% that may bypass the heads to overdue tracks.
const MAX_SHARE: f64 = 0.004;
/// In a network of fewer heads, that share is less than a typical report.
const MIN_HEAD_COUNT: u32 = 20;

#[derive(Default)]
pub struct LocalAllowance {
    max_count: u32,
    used_count: u32,
}

impl LocalAllowance {
    pub fn set_totals(&mut self, totals: NetworkTotals) {
        let share = if totals.head_count >= MIN_HEAD_COUNT { MAX_SHARE } else { 0.0 };
        self.max_count = (share * f64::from(totals.track_count)) as u32;
    }

    pub fn is_network_large(&self) -> bool {
        self.max_count > 0
    }

    pub fn begin_cycle(&mut self) {
        self.used_count = 0;
    }

    /// Returns whether `track_count` more tracks fit into this cycle, and if so counts them.
    pub fn reserve_tracks(&mut self, track_count: u32) -> bool {
        let count = self.used_count.saturating_add(track_count);
        let fits = count < self.max_count;
        if fits {
            self.used_count = count;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_network_has_an_allowance_and_each_cycle_renews_it() {
        let mut allowance = LocalAllowance::default();
        allowance.set_totals(NetworkTotals { radar_count: 60, track_count: 50_000, head_count: 5 });
        assert!(!allowance.reserve_tracks(1));
        allowance.set_totals(NetworkTotals {
            radar_count: 600,
            track_count: 50_000,
            head_count: 50,
        });
        assert_eq!(
            [150, 150, 40].map(|count| allowance.reserve_tracks(count)),
            [true, false, true]
        );
        allowance.begin_cycle();
        assert!(allowance.reserve_tracks(150));
    }
}
