//! The elements that form one target, and what the score needs of them.

use std::ops::Range;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain};

use super::element::{ClutterPrior, Compatibility, Element, Vacancy};
use crate::{
    estimate::Measurement,
    model::fuse::{Measurements, fuse_measurements},
};

/// A radar is expected to restart a broken track within this many cycles.
pub const MAX_BREAK_CYCLES: u64 = 10;
/// A source that began at most this long before another may be clutter in a break of that one.
pub const MIN_SENIORITY_CYCLES: u64 = 3;
/// The evidence against a source that began while its radar had an older one of the target. An
/// overlap of one cycle is free, since a tracker may list both numbers when it renumbers a track.
const OVERLAP_COST: f64 = 25.0;
/// Once that source is no longer young, it costs this much and `OVERLAP_CYCLE_COST` for each further cycle.
const RENUMBERING_COST: f64 = 7.0;
/// The evidence against two tracks being one, for each cycle in which both had data and stayed two.
pub const OVERLAP_CYCLE_COST: f64 = 2.5;
/// The log odds that a radar begins to detect a target that it has missed, in place of its
/// detection odds.
const ACQUISITION_ODDS: f64 = 0.0;

/// Most duplicates are merged within these cycles. Each further cycle in which two tracks have stayed
/// two is evidence for two targets, up to a limit.
const MERGE_CYCLES: u64 = 5;
const COEXISTENCE_CYCLE_COST: f64 = 0.2;
const MAX_COEXISTENCE_COST: f64 = 8.0;

/// The track that a group was at the start. `K` names it.
pub struct Lineage<K> {
    pub key: K,
    /// Since when it has had data without a gap.
    pub fresh_since: Cycle,
    /// From its first data to the start of its last gap. Empty without a gap.
    pub before_gap: Range<Cycle>,
    pub vacancies: SmallVec<[Vacancy; 1]>,
}

impl<K> Lineage<K> {
    /// Keeps those of `vacancies` that a restart can still fill in `cycle`.
    pub fn new(key: K, fresh_since: Cycle, vacancies: &[Vacancy], cycle: Cycle) -> Self {
        let vacancies = vacancies.iter().filter(|v| v.end_cycle + MAX_BREAK_CYCLES > cycle);
        Self {
            key,
            fresh_since,
            before_gap: Range::default(),
            vacancies: vacancies.copied().collect(),
        }
    }

    /// Returns whether the only radar of `element` has held this track until lately.
    pub fn has_vacancy(&self, element: &Element) -> bool {
        self.vacancies.iter().any(|vacancy| element.radars[..] == [vacancy.radar])
    }

    /// Returns whether the only radar of `element` began it before it lost this track.
    pub fn has_overlapped(&self, element: &Element) -> bool {
        self.vacancies.iter().any(|vacancy| {
            element.radars[..] == [vacancy.radar]
                && element.first_cycle < vacancy.earliest_end_cycle
                && !vacancy.is_reboot
        })
    }

    /// Returns whether a radar held both this track and that of `element` until it rebooted.
    pub fn was_distinct_before_reboot(&self, element: &Element) -> bool {
        let mut reboots = self.vacancies.iter().filter(|vacancy| vacancy.is_reboot);
        reboots
            .any(|own| element.vacancies.iter().any(|other| other.is_reboot && own.overlaps(other)))
    }

    /// Returns the evidence against `element` being a duplicate of this track, if it is a whole track.
    pub fn compute_coexistence_cost(&self, element: &Element, cycle: Cycle) -> f64 {
        if !element.is_whole_track {
            return 0.0;
        }
        let periods = [element.known_since..element.absent_since, element.fresh_since..cycle];
        let count_overlap = |own: &Range<Cycle>| -> u64 {
            periods.iter().map(|it| it.end.min(own.end).cycles_since(it.start.max(own.start))).sum()
        };
        let cycle_count =
            count_overlap(&self.before_gap) + count_overlap(&(self.fresh_since..cycle));
        (COEXISTENCE_CYCLE_COST * cycle_count.saturating_sub(MERGE_CYCLES) as f64)
            .min(MAX_COEXISTENCE_COST)
    }

    /// Returns the log odds that the radar of `element` has held this track since `element` began,
    /// if its odds of holding any target are `detection_odds`.
    pub fn compute_holding_odds(
        &self,
        element: &Element,
        cycle: Cycle,
        detection_odds: f64,
    ) -> f64 {
        let [radar] = element.radars[..] else { return detection_odds };
        let first_cycle = element.first_cycle;
        match self.vacancies.iter().find(|vacancy| vacancy.radar == radar) {
            Some(vacancy)
                if !vacancy.is_reboot
                    && first_cycle + 1 < vacancy.earliest_end_cycle
                    && first_cycle > vacancy.first_cycle + MIN_SENIORITY_CYCLES =>
            {
                // A young source may be clutter, and the restart may still come.
                let is_young = cycle <= first_cycle + MIN_SENIORITY_CYCLES;
                let cycle_count = vacancy.earliest_end_cycle.cycles_since(first_cycle + 1);
                let cost = RENUMBERING_COST + OVERLAP_CYCLE_COST * cycle_count as f64;
                detection_odds - if is_young { OVERLAP_COST } else { cost.min(OVERLAP_COST) }
            }
            // Either source may have been the wrong one, but each cycle was a chance to exchange them.
            Some(vacancy) if !vacancy.is_reboot => {
                let compared_since = element.fresh_since.max(self.fresh_since);
                let overlap_since = compared_since.max(first_cycle).max(vacancy.first_cycle);
                let cycle_count = vacancy.earliest_end_cycle.cycles_since(overlap_since + 1);
                detection_odds - (OVERLAP_CYCLE_COST * cycle_count as f64).min(OVERLAP_COST)
            }
            None if first_cycle > self.fresh_since + MIN_SENIORITY_CYCLES
                && first_cycle + MAX_BREAK_CYCLES > cycle =>
            {
                detection_odds.min(ACQUISITION_ODDS)
            }
            _ => detection_odds,
        }
    }
}

pub struct Group<K> {
    pub track: Option<Lineage<K>>,
    pub elements: SmallVec<[usize; 4]>,
    /// `None` without elements.
    pub(super) summary: Option<Summary>,
}

/// The elements of a group that have current data, or else the newest prediction.
#[derive(Clone, Copy)]
pub struct Summary {
    pub fused: Measurement,
    pub is_coasting: bool,
    pub is_outside_coverage: bool,
    pub support: f64,
    pub source_count: usize,
    /// Without a density unless it is one source.
    pub clutter: ClutterPrior,
    has_coasting_member: bool,
    pub(super) radar_mask: u128,
}

impl Summary {
    pub fn compute<'a>(members: impl Iterator<Item = &'a Element> + Clone) -> Option<Self> {
        let current = members.clone().filter(|element| !element.is_coasting);
        let first =
            current.clone().next().or_else(|| members.clone().max_by_key(|e| e.data_cycle))?;
        let mut summary = Self {
            fused: first.measurement,
            is_coasting: first.is_coasting,
            is_outside_coverage: first.is_outside_coverage,
            support: first.support,
            source_count: first.radars.len(),
            clutter: first.clutter,
            has_coasting_member: members.clone().any(|element| element.is_coasting),
            radar_mask: members.fold(0, |mask, element| mask | element.radar_mask),
        };
        if current.clone().nth(1).is_some() {
            // The score allows for a hull, so the fusion need not search for its centre.
            let to_measurement = |&Element { measurement, .. }| match measurement.estimate.domain {
                Domain::Surface => measurement.estimate.into(),
                Domain::Air | Domain::Unknown => measurement,
            };
            let measurements: Measurements = current.clone().map(to_measurement).collect();
            summary.fused = fuse_measurements(&measurements).fused;
            summary.support = current.clone().map(|element| element.support).sum();
            summary.source_count = current.map(|element| element.radars.len()).sum();
            summary.clutter = ClutterPrior::default();
        }
        Some(summary)
    }

    /// Returns the least compatibility of `element` with one of the `members` of this group.
    pub fn find_compatibility<'a>(
        &self,
        element: &Element,
        mut members: impl Iterator<Item = &'a Element>,
    ) -> Compatibility {
        if element.is_coasting || self.has_coasting_member {
            let compatibilities = members.map(|other| element.find_compatibility(other));
            compatibilities.max().unwrap_or(Compatibility::Compatible)
        } else if element.radar_mask & self.radar_mask != 0
            && members.any(|other| element.shares_radar(other))
        {
            Compatibility::SameRadar
        } else {
            Compatibility::Compatible
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::NodeId;

    use super::*;
    use crate::association::element::tests::create_element;

    #[test]
    fn tracks_that_have_long_stayed_two_are_less_likely_one() {
        let track = Lineage::new((), Cycle(1), &[], Cycle(100));
        let costs = [(1, true), (97, true), (1, false)].map(|(cycle, is_whole_track)| {
            let element =
                Element { fresh_since: Cycle(cycle), is_whole_track, ..create_element(1, 0.0) };
            track.compute_coexistence_cost(&element, Cycle(100))
        });
        assert_eq!(costs, [MAX_COEXISTENCE_COST, 0.0, 0.0]);
    }

    #[test]
    fn a_restart_is_likelier_than_an_acquisition_and_an_overlap_is_unlikely() {
        let vacancy = Vacancy {
            radar: NodeId(1),
            first_cycle: Cycle(1),
            end_cycle: Cycle(97),
            earliest_end_cycle: Cycle(97),
            is_reboot: false,
        };
        let track = Lineage::new((), Cycle(1), &[vacancy], Cycle(100));
        let [restart, acquisition, overlap] = [(1, 99), (2, 99), (1, 95)].map(|(radar, cycle)| {
            let element = Element { first_cycle: Cycle(cycle), ..create_element(radar, 0.0) };
            track.compute_holding_odds(&element, Cycle(100), 4.0)
        });
        assert!(restart == 4.0 && acquisition < restart && overlap < acquisition - 5.0);
    }
}
