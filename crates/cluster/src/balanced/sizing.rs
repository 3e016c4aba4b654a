//! How many heads a zone needs. Every load here is a multiple of the mean head load.

/// A zone whose heads carry more gains a head.
const HIGH_LOAD: f64 = 1.18;
/// A zone whose heads carry less for `LOW_CYCLES` loses a head, if the rest stay below `FULL_LOAD`.
const LOW_LOAD: f64 = 0.82;
const LOW_CYCLES: u32 = 3;
/// A change of the head count leaves at most this load on each head.
const FULL_LOAD: f64 = 1.1;
/// Heads retire until the rest carry this load.
const RETIREMENT_LOAD: f64 = 0.88;
/// Outside these loads the zone has met a sudden change, and is sized from scratch.
const TOLERATED_LOADS: std::ops::Range<f64> = 0.6..1.5;
/// A zone's load is doubted for one cycle if it has changed by a factor outside this range. Lost
/// reports lower it for one cycle, and late ones then raise it, but never by `CERTAIN_RISE`.
const STEADY_RATIOS: std::ops::Range<f64> = 0.87..1.15;
const CERTAIN_RISE: f64 = 1.6;

#[derive(Default)]
pub(super) struct Sizing {
    low_cycles: u32,
}

pub(super) fn needs_urgent_resize(zone_load: f64, head_count: usize) -> bool {
    !TOLERATED_LOADS.contains(&(zone_load / head_count as f64))
        && compute_ideal_count(zone_load) != head_count
}

fn compute_min_count(zone_load: f64) -> usize {
    ((zone_load / FULL_LOAD).ceil() as usize).max(1)
}

pub(super) fn compute_ideal_count(zone_load: f64) -> usize {
    compute_min_count(zone_load).max(zone_load.round() as usize)
}

impl Sizing {
    /// Lets the next `adjust_count` retire heads at once, because a fall of the load is confirmed.
    pub fn skip_delay(&mut self) {
        self.low_cycles = LOW_CYCLES;
    }

    /// Returns the head count nearest to `head_count` that keeps the load of each within the band.
    pub fn adjust_count(&mut self, zone_load: f64, head_count: usize) -> usize {
        let head_load = zone_load / head_count as f64;
        self.low_cycles = if head_load < LOW_LOAD { self.low_cycles.saturating_add(1) } else { 0 };
        if head_load > HIGH_LOAD {
            compute_min_count(zone_load)
        } else if self.low_cycles >= LOW_CYCLES {
            compute_min_count(zone_load).max((zone_load / RETIREMENT_LOAD) as usize)
        } else {
            head_count
        }
    }
}

/// Keeps a zone from being cut for a disturbance that is over when the table applies.
#[derive(Default)]
pub(super) struct JumpFilter {
    accepted_load: Option<f64>,
    /// Whether the load of the last cycle had risen, if it was doubted.
    doubted_rise: Option<bool>,
}

impl JumpFilter {
    /// Returns whether the last load was a fall that `is_doubtful` has doubted.
    pub fn has_doubted_fall(&self) -> bool {
        self.doubted_rise == Some(false)
    }

    /// Takes the load of each cycle, in any unit.
    pub fn is_doubtful(&mut self, load: f64, expects_jump: bool) -> bool {
        let ratio = self.accepted_load.map_or(1.0, |accepted| (load + 1.0) / (accepted + 1.0));
        let is_jump = !STEADY_RATIOS.contains(&ratio) && ratio < CERTAIN_RISE;
        let is_doubtful = is_jump && !expects_jump && self.doubted_rise != Some(ratio > 1.0);
        self.doubted_rise = is_doubtful.then_some(ratio > 1.0);
        if !is_doubtful {
            self.accepted_load = Some(load);
        }
        is_doubtful
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_oscillates_by_3_percent_changes_the_head_count_at_most_once() {
        for zone_load in (10..400).map(|tenths| f64::from(tenths) / 10.0) {
            let mut sizing = Sizing::default();
            let mut counts = vec![compute_ideal_count(zone_load)];
            for cycle in 0..200 {
                let factor = if cycle / 10 % 2 == 0 { 0.97 } else { 1.03 };
                counts.push(sizing.adjust_count(zone_load * factor, counts[cycle]));
            }
            counts.dedup();
            assert!(counts.len() <= 2, "zone_load {zone_load}: {counts:?}");
        }
    }

    #[test]
    fn a_jump_of_the_load_counts_only_if_it_lasts_or_is_a_large_rise() {
        let mut filter = JumpFilter::default();
        let loads = [900.0, 650.0, 1130.0, 900.0, 500.0, 500.0, 2000.0];
        let expected = [false, true, true, false, true, false, false];
        assert_eq!(loads.map(|load| filter.is_doubtful(load, false)), expected);
        assert!(!filter.is_doubtful(2600.0, true));
    }

    #[test]
    fn one_step_brings_an_overloaded_zone_into_the_band() {
        for (zone_load, head_count) in [(1.2, 1), (25.0, 1), (30.0, 24)] {
            let count = Sizing::default().adjust_count(zone_load, head_count);
            assert!(zone_load / count as f64 <= FULL_LOAD);
        }
    }
}
