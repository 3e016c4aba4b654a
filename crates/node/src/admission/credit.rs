//! The flow control of one radar's secondary sources: a window, whose credit returns with the labels.
//!
//! A slow root merge and a slow radio both delay the labels, so neither has to be measured.

use trackmesh_fusion::knob;

/// A label returns in the second cycle after its source, so the window holds that many cycles' credit.
const WINDOW_CYCLES: f64 = 2.5;
/// So few sources fit in the frames that a radar sends anyway.
pub const MIN_CREDIT: usize = 16;

/// The secondary sources of one list.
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
    /// The channel has been congested since the first grant.
    pub has_backed_off: bool,
}

impl Credit {
    /// Returns how many sources the radar may send in this cycle. The backlog of the network takes
    /// `period` cycles.
    pub fn grant_sources(&mut self, demand: Demand, period: u64, is_congested: bool) -> usize {
        let fair_rate = demand.waiting_count.div_ceil(period as usize);
        // The rate does not follow the shrinking backlog, because `period` is two cycles old.
        let rate = match (self.rate, is_congested) {
            (None, false) => fair_rate,
            (Some(rate), false) => fair_rate.clamp(rate, (knob!("TM_GROW", 2) * rate as f64) as usize),
            (rate, true) => rate.unwrap_or(0) / 2,
        };
        let rate = *self.rate.insert(rate.max(knob!("TM_MINC", MIN_CREDIT) as usize));
        self.has_backed_off |= is_congested;
        rate.min(((knob!("TM_WINDOW", WINDOW_CYCLES) * rate as f64) as usize).saturating_sub(demand.in_flight_count))
    }
}
