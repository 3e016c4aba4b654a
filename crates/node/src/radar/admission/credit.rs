//! The congestion control of one class of a radar's new sources. They take the airtime that other
//! traffic leaves, within a window whose credit returns with the labels.

/// A label returns in the second cycle after its source, so the window holds that many cycles' credit.
const WINDOW_CYCLES: f64 = 2.5;
/// The first rate is this share of the estimate, plus the share of the channel that is free.
const INITIAL_SHARE: f64 = 0.4;
/// The gain is low, because the label of a source and its first labelled row load the channel up to
/// three cycles later.
const GAIN: f64 = 0.3;
/// Below this busy share the estimate is that of a shared channel, which this is not, so the rate doubles.
const IDLE_SHARE: f64 = 0.35;
/// Above this busy share the measurement saturates, and the rate is multiplied by `BACKOFF_FACTOR`.
const MAX_BUSY_SHARE: f64 = 0.97;
const BACKOFF_FACTOR: f64 = 0.6;
/// So few sources fit in the frames that a radar sends anyway.
const MIN_RATE: f64 = 4.0;

/// The sources of one class that lack a label.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// Those that have not been sent, or are to be sent again.
    pub waiting_count: usize,
    /// Those whose label is under way.
    pub in_flight_count: usize,
}

/// What the network offers to one class.
#[derive(Clone, Copy)]
pub struct Supply {
    /// Estimates of the cycles that the waiting sources of all radars need on the air, and in the root merge.
    pub channel_cycles: f64,
    pub merge_cycles: f64,
    /// Of the busiest channel between the radar and the sink, and the share that the class may raise it to.
    pub busy_share: f64,
    pub goal_share: f64,
    /// What the class may send on a saturated channel.
    pub min_rate: f64,
}

/// All rates are in sources a cycle.
#[derive(Default)]
pub struct Credit {
    /// `None` until the first grant.
    rate: Option<f64>,
    /// This radar's part of what the channel and the root merge are estimated to carry.
    channel_rate: f64,
    merge_rate: f64,
}

impl Credit {
    /// Returns how many sources the radar may send in this cycle.
    pub fn grant_sources(&mut self, demand: Demand, supply: Supply) -> usize {
        let compute_rate = |cycle_count: f64| demand.waiting_count as f64 / cycle_count.max(1.0);
        // The estimates do not fall with the backlog, because `supply` is two cycles old.
        self.merge_rate = self.merge_rate.max(compute_rate(supply.merge_cycles));
        self.channel_rate = self.channel_rate.max(compute_rate(supply.channel_cycles));
        let headroom = supply.goal_share - supply.busy_share;
        let rate = match self.rate {
            None => self.channel_rate * (INITIAL_SHARE + headroom),
            Some(rate) if supply.busy_share > MAX_BUSY_SHARE => rate * BACKOFF_FACTOR,
            Some(rate) if supply.busy_share < IDLE_SHARE => 2.0 * rate,
            Some(rate) => rate + GAIN * headroom * rate.max(self.channel_rate),
        };
        let rate = *self.rate.insert(rate.min(self.merge_rate).max(supply.min_rate).max(MIN_RATE));
        rate.min(WINDOW_CYCLES * rate - demand.in_flight_count as f64).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUPPLY: Supply = Supply {
        channel_cycles: 4.0,
        merge_cycles: 1.0,
        busy_share: 0.25,
        goal_share: 0.85,
        min_rate: 30.0,
    };

    #[test]
    fn the_window_closes_while_labels_are_overdue() {
        let (mut credit, supply) =
            (Credit::default(), Supply { merge_cycles: 4.0, busy_share: 0.0, ..SUPPLY });
        let grants = [0, 100, 200, 250, 100].map(|in_flight_count| {
            credit.grant_sources(Demand { waiting_count: 400, in_flight_count }, supply)
        });
        assert_eq!(grants, [100, 100, 50, 0, 100]);
    }

    #[test]
    fn the_rate_falls_to_its_minimum_on_a_saturated_channel_and_grows_on_an_idle_one() {
        let (mut credit, demand) =
            (Credit::default(), Demand { waiting_count: 400, in_flight_count: 0 });
        let grants = [0.25, 1.0, 1.0, 1.0, 0.85, 0.45, 0.25]
            .map(|busy_share| credit.grant_sources(demand, Supply { busy_share, ..SUPPLY }));
        assert_eq!(grants, [100, 60, 36, 30, 30, 42, 84]);
    }
}
