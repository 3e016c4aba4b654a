//! The unit of association: one source, or all confirmed sources of one track.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, TrackId, TransponderId};

use super::constraint::Constraint;
use crate::{
    estimate::Measurement,
    model::{motion::predict_straight, score::MAX_MANOEUVRE_GAP_S},
};

/// Two elements that the root has compared in more cycles than this have had their chance to merge.
const MAX_OVERLAP_CYCLES: u64 = 3;

/// The density per m² of clutter that is like an element. It is 0 for one of several sources.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClutterPrior {
    /// With its velocity, and at least the age of its source.
    pub density: f64,
    /// With its velocity and the age of its track, for comparison with all targets.
    pub track_density: f64,
    /// Of its source.
    pub first_cycle: Cycle,
}

/// A source of a track that has ended lately.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    pub radar: NodeId,
    pub first_cycle: Cycle,
    pub end_cycle: Cycle,
    /// Equals `end_cycle`, unless that is only an upper bound. No later cycle counts as an overlap.
    pub earliest_end_cycle: Cycle,
    /// A reboot has ended it. `end_cycle` is then an estimate, and no later source has overlapped it.
    pub is_reboot: bool,
}

impl Vacancy {
    /// Returns whether one radar held both sources at once. An overlap of one cycle does not count,
    /// since a tracker may list both numbers when it renumbers a track.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.radar == other.radar
            && self.first_cycle.max(other.first_cycle) + 1
                < self.earliest_end_cycle.min(other.earliest_end_cycle)
    }
}

/// The data of a track on one side of a gap.
#[derive(Clone, Debug)]
pub struct BoundaryData {
    pub cycle: Cycle,
    pub measurement: Measurement,
}

#[derive(Clone, Debug)]
pub struct Element {
    /// Predicted to the cycle of the association.
    pub measurement: Measurement,
    /// The last data of its track if it is coasting, and otherwise the first, unless that is current.
    pub boundary_data: Option<Arc<BoundaryData>>,
    /// The radars of its sources.
    pub radars: SmallVec<[NodeId; 8]>,
    /// The radar and the first cycle of each live source. Empty for several sources of an old track.
    pub source_starts: SmallVec<[(NodeId, Cycle); 2]>,
    /// From `compute_radar_mask`.
    pub radar_mask: u128,
    /// The sum of the [detection weights](crate::sensor::DetectionModel) of those radars.
    pub support: f64,
    /// The part of `support` from radars that the root has heard only lately.
    pub recent_support: f64,
    pub clutter: ClutterPrior,
    /// The first cycle of its oldest source.
    pub first_cycle: Cycle,
    /// The root had none of its data before this cycle, which is 0 if unknown.
    pub known_since: Cycle,
    /// The root has had no data of it between these two cycles, and has had since the second.
    pub absent_since: Cycle,
    pub fresh_since: Cycle,
    /// The cycle of its newest data.
    pub data_cycle: Cycle,
    /// Its data has stopped, so `measurement` is a prediction.
    pub is_coasting: bool,
    /// It is coasting, and has an ID that only `resume_tracks` passes on.
    pub is_predecessor: bool,
    /// It is coasting, and no watching radar covers its prediction.
    pub is_outside_coverage: bool,
    /// It has a long gap, and watching radars cover wherever its target is likely to be.
    pub is_inside_coverage: bool,
    /// Its radars have ended its sources.
    pub has_ended: bool,
    /// Its domain is unknown, or its radars track no aircraft and report a low one as a ship.
    pub is_domain_uncertain: bool,
    /// It has all sources of a track that has an ID.
    pub is_whole_track: bool,
    /// The transponder that confirms its track, if `is_whole_track`.
    pub transponder: Option<TransponderId>,
    /// The ID of its track, and what the officers' corrections forbid that track.
    pub track_id: Option<TrackId>,
    pub constraint: Option<Arc<Constraint>>,
    /// Those of its track, if `is_whole_track`.
    pub vacancies: SmallVec<[Vacancy; 1]>,
}

/// Whether two elements can be one target, whatever their states are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Compatibility {
    Compatible,
    /// One radar holds both, so one of its two sources would have to move.
    SameRadar,
    Distinct,
}

/// Returns a set of bits. Two lists of radars with disjoint masks are disjoint.
pub fn compute_radar_mask(radars: &[NodeId]) -> u128 {
    radars.iter().fold(0, |mask, radar| mask | 1 << (radar.0 % 128))
}

impl Element {
    /// Returns whether its target can have manoeuvred unseen for so long that it is like a newcomer.
    pub fn has_long_gap(&self) -> bool {
        self.measurement.estimate.observation_age_s > MAX_MANOEUVRE_GAP_S
    }

    /// Returns whether an officer's correction keeps the two in different groups.
    pub fn is_separated_from(&self, other: &Self) -> bool {
        [(self, other), (other, self)].iter().any(|(own, other)| {
            (own.constraint.as_ref()).is_some_and(|constraint| {
                constraint.excludes_sources(other.track_id, &other.radars)
            })
        })
    }

    pub fn shares_radar(&self, other: &Self) -> bool {
        self.radar_mask & other.radar_mask != 0
            && self.radars.iter().any(|radar| other.radars.contains(radar))
    }

    /// If one of the two is coasting, returns in how many of its last cycles the other had data too.
    pub fn count_overlap_cycles(&self, other: &Self) -> u64 {
        let (earlier, later) = self.order_by_data(other);
        let since_resumption =
            (earlier.data_cycle + 1).cycles_since(later.fresh_since.max(earlier.fresh_since));
        let before_absence = if later.absent_since == Cycle(0) || later.is_known_only_after(earlier)
        {
            0
        } else {
            (later.absent_since.min(earlier.data_cycle) + 1).cycles_since(earlier.fresh_since)
        };
        if earlier.is_coasting { since_resumption.max(before_absence) } else { 0 }
    }

    /// Returns whether the root got all of its data after the newest data of `earlier`.
    fn is_known_only_after(&self, earlier: &Self) -> bool {
        self.known_since > earlier.data_cycle
    }

    /// Returns first the element whose newest data the root has had for longer.
    fn order_by_data<'a>(&'a self, other: &'a Self) -> (&'a Self, &'a Self) {
        let [own_cycle, other_cycle] = [self, other].map(|e| e.data_cycle.max(e.fresh_since));
        let is_earlier = (own_cycle, other.is_coasting) < (other_cycle, self.is_coasting);
        if is_earlier { (self, other) } else { (other, self) }
    }

    /// If one of the two is coasting, and the data of the other began in an earlier cycle, returns
    /// their measurements at the end of the gap between them.
    pub fn predict_to_gap_end(&self, other: &Self) -> Option<[Measurement; 2]> {
        (self.is_coasting != other.is_coasting).then_some(())?;
        let pair = [self.boundary_data.as_deref()?, other.boundary_data.as_deref()?];
        let end_cycle = pair[0].cycle.max(pair[1].cycle);
        Some(pair.map(|&BoundaryData { cycle, measurement }| {
            let seconds = end_cycle.cycles_since(cycle) as f64;
            let estimate = predict_straight(&measurement.estimate, seconds);
            Measurement { estimate, ..measurement }
        }))
    }

    /// Returns whether each common radar began its source of `self` after its source of `ended`.
    fn can_be_restart(&self, ended: &Self) -> bool {
        self.radars.iter().filter(|radar| ended.radars.contains(radar)).all(|&radar| {
            let start = self.source_starts.iter().find(|start| start.0 == radar);
            let first_cycle = start.map_or(self.first_cycle, |start| start.1);
            first_cycle > ended.data_cycle
                || ended.vacancies.iter().any(|v| v.radar == radar && v.end_cycle <= first_cycle)
        })
    }

    pub fn find_compatibility(&self, other: &Self) -> Compatibility {
        let (earlier, later) = self.order_by_data(other);
        let has_overlapped = later.fresh_since + MAX_OVERLAP_CYCLES < earlier.data_cycle
            || (earlier.fresh_since + MAX_OVERLAP_CYCLES < later.absent_since
                && !later.is_known_only_after(earlier));
        // The first list of a boot can hold sources that are already coasting.
        let was_compared = earlier.has_ended || earlier.first_cycle <= earlier.data_cycle;
        let has_overlapped = has_overlapped && was_compared;
        let were_held_together = earlier.has_ended
            && earlier.vacancies.iter().any(|a| later.vacancies.iter().any(|b| a.overlaps(b)));
        if (earlier.is_coasting && has_overlapped) || later.has_ended || were_held_together {
            return Compatibility::Distinct;
        }
        match (self.shares_radar(other), earlier.has_ended) {
            (false, _) => Compatibility::Compatible,
            (true, true) if later.can_be_restart(earlier) => Compatibility::Compatible,
            (true, true) => Compatibility::Distinct,
            (true, false) => Compatibility::SameRadar,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    /// Returns a source of `radar` that has had data from cycle 1 to cycle 100.
    pub fn create_element(radar: u16, east_m: f64) -> Element {
        Element {
            measurement: create_estimate([east_m, 0.0], [8.0, 0.0]).into(),
            radars: [NodeId(radar)].into_iter().collect(),
            boundary_data: None,
            source_starts: SmallVec::new(),
            is_outside_coverage: false,
            is_inside_coverage: false,
            radar_mask: compute_radar_mask(&[NodeId(radar)]),
            support: 3.0,
            recent_support: 0.0,
            clutter: ClutterPrior { density: 1e-9, track_density: 1e-9, first_cycle: Cycle(1) },
            first_cycle: Cycle(1),
            known_since: Cycle(1),
            absent_since: Cycle(0),
            fresh_since: Cycle(1),
            data_cycle: Cycle(100),
            is_coasting: false,
            is_predecessor: false,
            has_ended: false,
            is_domain_uncertain: false,
            is_whole_track: false,
            transponder: None,
            track_id: None,
            constraint: None,
            vacancies: SmallVec::new(),
        }
    }

    #[test]
    fn tracks_whose_ended_sources_one_radar_held_together_are_distinct() {
        let create_track = |first, end| Element {
            vacancies: [Vacancy {
                radar: NodeId(1),
                first_cycle: Cycle(first),
                end_cycle: Cycle(end),
                earliest_end_cycle: Cycle(end),
                is_reboot: false,
            }]
            .into(),
            ..create_element(1, 0.0)
        };
        let ended = Element {
            data_cycle: Cycle(97),
            is_coasting: true,
            has_ended: true,
            ..create_track(95, 98)
        };
        let [together, apart] = [98, 95].map(|end| {
            let resumed =
                Element { first_cycle: Cycle(99), fresh_since: Cycle(99), ..create_track(1, end) };
            ended.find_compatibility(&resumed)
        });
        assert_eq!([together, apart], [Compatibility::Distinct, Compatibility::Compatible]);
    }

    #[test]
    fn a_source_that_was_coasting_when_first_reported_can_join_an_older_track() {
        let create_coasting = |first_cycle| Element {
            first_cycle: Cycle(first_cycle),
            data_cycle: Cycle(94),
            is_coasting: true,
            ..create_element(1, 0.0)
        };
        let compatibilities =
            [1, 99].map(|cycle| create_coasting(cycle).find_compatibility(&create_element(2, 0.0)));
        assert_eq!(compatibilities, [Compatibility::Distinct, Compatibility::Compatible]);
    }

    #[test]
    fn a_restart_is_judged_by_the_start_and_the_end_at_the_common_radar() {
        let compatibilities = [(99, 98), (60, 58), (60, 98)].map(|(start, end)| {
            let (radar, end_cycle) = (NodeId(1), Cycle(end));
            let ended = Element {
                data_cycle: Cycle(97),
                is_coasting: true,
                has_ended: true,
                vacancies: [Vacancy {
                    radar,
                    first_cycle: Cycle(1),
                    end_cycle,
                    earliest_end_cycle: end_cycle,
                    is_reboot: false,
                }]
                .into(),
                ..create_element(1, 0.0)
            };
            ended.find_compatibility(&Element {
                radars: [radar, NodeId(2)].into_iter().collect(),
                source_starts: [(radar, Cycle(start)), (NodeId(2), Cycle(1))].into(),
                fresh_since: Cycle(100),
                ..create_element(1, 0.0)
            })
        });
        let (compatible, distinct) = (Compatibility::Compatible, Compatibility::Distinct);
        assert_eq!(compatibilities, [compatible, compatible, distinct]);
    }

    #[test]
    fn only_a_source_that_began_after_an_end_can_be_its_restart() {
        let live = create_element(1, 0.0);
        let ended =
            Element { data_cycle: Cycle(97), is_coasting: true, has_ended: true, ..live.clone() };
        let begin = |cycle| Element {
            first_cycle: Cycle(cycle),
            fresh_since: Cycle(cycle),
            ..live.clone()
        };
        assert_eq!(ended.find_compatibility(&begin(99)), Compatibility::Compatible);
        assert_eq!(begin(97).find_compatibility(&ended), Compatibility::Distinct);
        assert_eq!(live.find_compatibility(&begin(99)), Compatibility::SameRadar);
        assert_eq!(ended.find_compatibility(&create_element(2, 0.0)), Compatibility::Distinct);
    }
}
