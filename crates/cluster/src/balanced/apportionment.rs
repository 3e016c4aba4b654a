//! How many heads each zone gets. Every coordinator computes this from the same list of zones.
//!
//! The promise bounds the largest load over the mean, so a light zone need not end: the others can
//! divide their loads more finely (`journal/clustering-apportionment.md`).

/// Above this ratio of the largest head load to the mean, the cost rises by `EXCESS_WEIGHT` more.
const TOLERATED_RATIO: f64 = 1.2;
/// The same for the present head counts, so that noise in the loads does not change them.
const TOLERATED_PRESENT_RATIO: f64 = 1.3;
/// So it does below this share of the nominal head count.
const MIN_COUNT_SHARE: f64 = 0.8;
const EXCESS_WEIGHT: f64 = 10.0;
/// The cost of missing the nominal head count by a factor of e.
const COUNT_WEIGHT: f64 = 0.8;
/// The hysteresis: the cost of any change, and that of changing every head.
const CHANGE_COST: f64 = 0.1;
const CHANGED_SHARE_WEIGHT: f64 = 0.2;
/// The search adds at most this many heads for each zone to the nominal count.
const MAX_EXTRA_HEADS_PER_ZONE: usize = 6;

#[derive(Clone, Copy, Debug)]
pub(super) struct ZoneDemand {
    pub load: f64,
    /// The highest load of the last cycles.
    pub peak_load: f64,
    /// At least 1.
    pub head_count: usize,
    pub max_head_count: usize,
}

/// Returns the head count of each of `zones`: the present ones, unless others are clearly better.
pub(super) fn apportion_heads(zones: &[ZoneDemand], nominal_count: f64) -> Vec<usize> {
    let present: Vec<_> =
        zones.iter().map(|zone| zone.head_count.min(zone.max_head_count).max(1)).collect();
    let max_total = nominal_count as usize + MAX_EXTRA_HEADS_PER_ZONE * zones.len();
    let mut best_cost = compute_cost(zones, &present, nominal_count, TOLERATED_PRESENT_RATIO);
    let mut best = present.clone();
    // The second start gives the lowest largest load for each total (Adams's divisor method), and
    // the first changes the fewest zones.
    for mut counts in [present.clone(), vec![1; zones.len()]] {
        loop {
            let total: usize = counts.iter().sum();
            let changed: usize = counts.iter().zip(&present).map(|(a, &b)| a.abs_diff(b)).sum();
            let cost = compute_cost(zones, &counts, nominal_count, TOLERATED_RATIO)
                + CHANGE_COST
                + CHANGED_SHARE_WEIGHT * changed as f64 / total.max(present.iter().sum()) as f64;
            if cost < best_cost {
                (best, best_cost) = (counts.clone(), cost);
            }
            let get_head_load = |index: usize| zones[index].load / counts[index] as f64;
            let busiest = (0..zones.len())
                .filter(|&index| counts[index] < zones[index].max_head_count)
                .max_by(|&a, &b| get_head_load(a).total_cmp(&get_head_load(b)));
            match busiest.filter(|_| total < max_total) {
                Some(index) => counts[index] += 1,
                None => break,
            }
        }
    }
    best
}

fn compute_ratio(zones: &[ZoneDemand], counts: &[usize]) -> f64 {
    let head_loads = zones.iter().zip(counts).map(|(zone, &count)| zone.load / count as f64);
    let load: f64 = zones.iter().map(|zone| zone.load).sum();
    (head_loads.fold(0.0, f64::max) * counts.iter().sum::<usize>() as f64 / load).max(1.0)
}

fn compute_cost(
    zones: &[ZoneDemand],
    counts: &[usize],
    nominal_count: f64,
    tolerated_ratio: f64,
) -> f64 {
    let ratio = compute_ratio(zones, counts);
    let count_share = counts.iter().sum::<usize>() as f64 / nominal_count.max(1.0);
    let excess =
        (ratio - tolerated_ratio).max(0.0) + (MIN_COUNT_SHARE / count_share - 1.0).max(0.0);
    ratio + COUNT_WEIGHT * libm::log(count_share).abs() + EXCESS_WEIGHT * excess
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_zones(loads: &[f64], counts: &[usize]) -> Vec<ZoneDemand> {
        let create_zone = |(&load, &head_count)| ZoneDemand {
            load,
            peak_load: load,
            head_count,
            max_head_count: 200,
        };
        loads.iter().zip(counts).map(create_zone).collect()
    }

    #[test]
    fn a_load_that_oscillates_by_3_percent_changes_the_head_count_at_most_once() {
        for zone_load in (10..400).map(|tenths| f64::from(tenths) / 10.0) {
            let mut counts = vec![apportion_heads(&create_zones(&[zone_load], &[1]), zone_load)];
            for cycle in 0..200 {
                let load = zone_load * if cycle / 10 % 2 == 0 { 0.97 } else { 1.03 };
                counts.push(apportion_heads(&create_zones(&[load], &counts[cycle]), load));
            }
            counts.dedup();
            assert!(counts.len() <= 2, "zone_load {zone_load}: {counts:?}");
        }
    }

    #[test]
    fn one_step_gives_an_overloaded_zone_its_nominal_head_count() {
        for (load, head_count, expected) in [(1.4, 1, 2), (25.0, 1, 25), (30.0, 22, 30)] {
            assert_eq!(apportion_heads(&create_zones(&[load], &[head_count]), load), [expected]);
        }
    }

    #[test]
    fn a_heavy_zone_divides_its_load_as_finely_as_the_light_ones() {
        let zones = create_zones(&[400.0, 160.0, 160.0, 160.0, 160.0], &[1; 5]);
        assert_eq!(apportion_heads(&zones, 2.0), [2, 1, 1, 1, 1]);
    }

    proptest! {
        #[test]
        fn any_loads_are_balanced_in_one_step_and_then_keep_their_heads(
            zones in prop::collection::vec((1.0..3000.0, 1..20usize), 1..12),
            nominal_load in 300.0..3000.0,
        ) {
            let (loads, counts): (Vec<f64>, Vec<_>) = zones.into_iter().unzip();
            let nominal_count = loads.iter().sum::<f64>() / nominal_load;
            let counts = apportion_heads(&create_zones(&loads, &counts), nominal_count);
            let zones = create_zones(&loads, &counts);
            prop_assert!(compute_ratio(&zones, &counts) < 1.35, "{zones:?}");
            prop_assert!(counts.iter().sum::<usize>() as f64 > 0.75 * nominal_count);
            prop_assert_eq!(apportion_heads(&zones, nominal_count), counts);
        }
    }
}
