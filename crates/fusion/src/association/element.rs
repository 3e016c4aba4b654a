//! The unit of association: one source, or all confirmed sources of one track.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId};

use crate::estimate::Measurement;

/// Two elements that the root has compared in more cycles than this have had their chance to merge.
const MAX_OVERLAP_CYCLES: u64 = 3;

#[derive(Clone, Debug)]
pub struct Element {
    /// Predicted to the cycle of the association.
    pub measurement: Measurement,
    /// The radars of its sources.
    pub radars: SmallVec<[NodeId; 8]>,
    /// The sum of the [detection weights](crate::sensor::DetectionModel) of those radars.
    pub support: f64,
    /// The first cycle of its oldest source.
    pub first_cycle: Cycle,
    /// The root has had no data of it between these two cycles, and has had since the second.
    pub absent_since: Cycle,
    pub fresh_since: Cycle,
    /// The cycle of its newest data.
    pub data_cycle: Cycle,
    /// Its data has stopped, so `measurement` is a prediction.
    pub is_coasting: bool,
    /// Its radars have ended its sources.
    pub has_ended: bool,
    /// Its radars track no aircraft, and report a low one as a ship.
    pub is_domain_uncertain: bool,
}

/// Whether two elements can be one target, whatever their states are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Compatibility {
    Compatible,
    /// One radar holds both, so one of its two sources would have to move.
    SameRadar,
    Distinct,
}

impl Element {
    pub fn shares_radar(&self, other: &Self) -> bool {
        self.radars.iter().any(|radar| other.radars.contains(radar))
    }

    pub fn find_compatibility(&self, other: &Self) -> Compatibility {
        let is_earlier =
            (self.data_cycle, other.is_coasting) < (other.data_cycle, self.is_coasting);
        let (earlier, later) = if is_earlier { (self, other) } else { (other, self) };
        let has_overlapped = later.fresh_since + MAX_OVERLAP_CYCLES < earlier.data_cycle
            || earlier.fresh_since + MAX_OVERLAP_CYCLES < later.absent_since;
        if (earlier.is_coasting && has_overlapped) || later.has_ended {
            return Compatibility::Distinct;
        }
        match (self.shares_radar(other), earlier.has_ended) {
            (false, _) => Compatibility::Compatible,
            (true, true) if later.first_cycle > earlier.data_cycle => Compatibility::Compatible,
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
            support: 3.0,
            first_cycle: Cycle(1),
            absent_since: Cycle(0),
            fresh_since: Cycle(1),
            data_cycle: Cycle(100),
            is_coasting: false,
            has_ended: false,
            is_domain_uncertain: false,
        }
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
