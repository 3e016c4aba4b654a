//! What the list of all zones means for one of them: its head count, and whether it is dispensable.

use std::collections::VecDeque;

use trackmesh_wire::messages::zones::ZoneEntry;

use super::{
    apportionment::{ZoneDemand, apportion_heads},
    context::Context,
};

/// A coordinator uses its listed load, like all others, while its newest is within this factor.
const MAX_LISTED_RATIO: f64 = 1.1;
/// A zone is dispensable below this share of a nominal load, and of the mean of the other zones.
/// It is lower than `MIN_FOUNDING_SHARE`, so such a zone is not founded again.
const DISPENSABLE_SHARE: f64 = 0.33;
/// Outside these multiples of the mean load, the zone has met a sudden change.
const TOLERATED_LOADS: std::ops::Range<f64> = 0.6..1.5;
/// A zone's load is doubted for one cycle if it has changed by a factor outside this range. Lost
/// reports lower it for one cycle, and late ones then raise it, but never by `CERTAIN_RISE`.
const STEADY_RATIOS: std::ops::Range<f64> = 0.87..1.15;
const CERTAIN_RISE: f64 = 1.6;
/// A zone is dispensable only if it has been light for this many cycles.
const PEAK_CYCLES: usize = 3;

pub(super) struct Sizing {
    pub head_count: usize,
    /// The mean head load of the network, once all zones have their head counts.
    pub mean_load: f64,
    /// The same with the present head counts.
    present_mean_load: f64,
    /// The zone is too light for a head, and other zones can take its tracks through the sink.
    pub is_dispensable: bool,
}

impl Sizing {
    /// Without a list, the zone keeps its head count, unless it `is_unlisted` or overloaded.
    pub fn new(context: &Context, mut own: ZoneDemand, is_unlisted: bool) -> Self {
        let target = &context.local.target;
        let Some(list) = context.zone_list else {
            let count = apportion_heads(&[own], own.load / context.nominal_load)[0];
            let is_overloaded =
                own.load > TOLERATED_LOADS.end * context.nominal_load * own.head_count as f64;
            let head_count = if is_unlisted || is_overloaded { count } else { own.head_count };
            return Self::at_nominal_load(head_count, context.nominal_load);
        };
        let own_id = u32::from(context.local.id.0);
        let site_hash = context.zone.record.site.compute_hash();
        // The entry is that of the predecessor in the cycle after a handover.
        let same_site = (0..list.entries.len()).filter(|&i| list.entries[i].site_hash == site_hash);
        let listed_index = match Vec::from_iter(same_site)[..] {
            [index] => Some(index),
            _ => list.entries.iter().position(|entry| entry.coordinator == own_id),
        };
        let mut zones: Vec<_> = list.entries.iter().map(convert_entry).collect();
        let own_index = listed_index.unwrap_or(zones.len());
        zones.resize(zones.len().max(own_index + 1), own);
        let listed_load = zones[own_index].load;
        if own.load.max(listed_load) < MAX_LISTED_RATIO * own.load.min(listed_load) {
            own.load = listed_load;
        }
        zones[own_index] = own;

        let total_load: f64 = zones.iter().map(|zone| zone.load).sum();
        let nominal_load = target.compute_nominal_load(total_load).unwrap_or(context.nominal_load);
        let other_count = zones.len().max(2) - 1;
        let is_kept = |zone: &ZoneDemand| {
            let other_mean = (total_load - zone.load) / other_count as f64;
            zone.peak_load >= DISPENSABLE_SHARE * nominal_load.min(other_mean)
        };
        if !is_kept(&own) {
            return Self { is_dispensable: true, ..Self::at_nominal_load(1, nominal_load) };
        }
        let own_index = zones[..own_index].iter().filter(|zone| is_kept(zone)).count();
        zones.retain(is_kept);
        let nominal_count = (total_load / nominal_load).max(target.get_min_nominal_count());
        let counts = apportion_heads(&zones, nominal_count);
        let mean_load = total_load.max(1.0) / counts.iter().sum::<usize>() as f64;
        let present_count: usize = zones.iter().map(|zone| zone.head_count).sum();
        let present_mean_load = total_load.max(1.0) / present_count as f64;
        Self { head_count: counts[own_index], mean_load, present_mean_load, is_dispensable: false }
    }

    fn at_nominal_load(head_count: usize, mean_load: f64) -> Self {
        Self { head_count, mean_load, present_mean_load: mean_load, is_dispensable: false }
    }

    pub fn is_urgent(&self, zone: ZoneDemand) -> bool {
        let head_load = zone.load / zone.head_count as f64;
        !TOLERATED_LOADS.contains(&(head_load / self.present_mean_load))
            && self.head_count != zone.head_count
    }
}

fn convert_entry(entry: &ZoneEntry) -> ZoneDemand {
    let limit_count = |count: u32| (count as usize).clamp(1, super::limits::MAX_REPORT_COUNT);
    ZoneDemand {
        load: entry.load.into(),
        peak_load: f64::from(entry.load) + f64::from(entry.recent_fall),
        head_count: limit_count(entry.head_count),
        max_head_count: limit_count(entry.candidate_count),
    }
}

/// Keeps a zone from being cut for a disturbance that is over when the table applies.
#[derive(Default)]
pub(super) struct JumpFilter {
    /// The last `PEAK_CYCLES` accepted loads, newest first.
    accepted_loads: VecDeque<f64>,
    /// Whether the load of the last cycle had risen, if it was doubted.
    doubted_rise: Option<bool>,
}

impl JumpFilter {
    /// `advertised_load` is the last load that a previous coordinator has accepted.
    pub fn new(advertised_load: Option<f64>) -> Self {
        Self { accepted_loads: advertised_load.into_iter().collect(), doubted_rise: None }
    }

    pub fn get_accepted_load(&self) -> Option<f64> {
        self.accepted_loads.front().copied()
    }

    pub fn get_peak_load(&self) -> f64 {
        self.accepted_loads.iter().copied().fold(0.0, f64::max)
    }

    /// Takes the load of each cycle, in any unit.
    pub fn is_doubtful(&mut self, load: f64, expects_jump: bool) -> bool {
        let ratio =
            self.get_accepted_load().map_or(1.0, |accepted| (load + 1.0) / (accepted + 1.0));
        let is_jump = !STEADY_RATIOS.contains(&ratio) && ratio < CERTAIN_RISE;
        let is_doubtful = is_jump && !expects_jump && self.doubted_rise != Some(ratio > 1.0);
        self.doubted_rise = is_doubtful.then_some(ratio > 1.0);
        if !is_doubtful {
            self.accepted_loads.push_front(load);
            self.accepted_loads.truncate(PEAK_CYCLES);
        }
        is_doubtful
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_the_load_counts_only_if_it_lasts_or_is_a_large_rise() {
        let mut filter = JumpFilter::default();
        let loads = [900.0, 650.0, 1130.0, 900.0, 500.0, 500.0, 2000.0];
        let expected = [false, true, true, false, true, false, false];
        assert_eq!(loads.map(|load| filter.is_doubtful(load, false)), expected);
        assert!(!filter.is_doubtful(2600.0, true));
    }
}
