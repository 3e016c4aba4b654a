//! The flow control of one radar's secondary sources: a window, whose credit returns with the labels.
//!
//! A slow root merge and a slow radio both delay the labels, so neither has to be measured.

/// A label returns in the second cycle after its source, so the window holds that many cycles' credit.
const WINDOW_CYCLES: f64 = 2.5;
/// So few sources fit in the frames that a radar sends anyway.
pub const MIN_RATE: usize = 16;

/// The secondary sources of one list that lack a label.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// Those that have not been sent, or are to be sent again.
    pub waiting_count: usize,
    /// Those whose label is under way.
    pub in_flight_count: usize,
}

#[derive(Default)]
pub struct Credit {
    /// In sources a cycle. `None` until the first grant.
    rate: Option<usize>,
}

impl Credit {
    /// Returns how many sources the radar may send in this cycle. The backlog of the network takes
    /// `period` cycles.
    pub fn grant_sources(&mut self, demand: Demand, period: u64, is_congested: bool) -> usize {
        let fair_rate = demand.waiting_count.div_ceil(period as usize);
        let rate = match (self.rate, is_congested) {
            (None, false) => fair_rate,
            // The rate does not fall with the backlog, because `period` is two cycles old.
            (Some(rate), false) => fair_rate.clamp(rate, 2 * rate),
            (rate, true) => rate.unwrap_or(0) / 2,
        };
        let rate = *self.rate.insert(rate.max(MIN_RATE));
        rate.min(((WINDOW_CYCLES * rate as f64) as usize).saturating_sub(demand.in_flight_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_closes_while_labels_are_overdue() {
        let mut credit = Credit::default();
        let grants = [0, 100, 200, 250, 100].map(|in_flight_count| {
            credit.grant_sources(Demand { waiting_count: 400, in_flight_count }, 4, false)
        });
        assert_eq!(grants, [100, 100, 50, 0, 100]);
    }

    #[test]
    fn congestion_halves_the_rate_and_its_end_doubles_it() {
        let (mut credit, demand) =
            (Credit::default(), Demand { waiting_count: 400, in_flight_count: 0 });
        let grants = [false, true, true, true, false, false]
            .map(|is_congested| credit.grant_sources(demand, 4, is_congested));
        assert_eq!(grants, [100, 50, 25, MIN_RATE, 32, 64]);
    }
}
