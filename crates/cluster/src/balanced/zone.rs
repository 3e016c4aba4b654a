//! What one node knows of one zone.

use std::time::Duration;

use trackmesh_types::{Cycle, Ecef, Instant, LocalPlane, NodeId};

use super::{
    limits::{ENTRY_DELAY_CYCLES, LEAD_CYCLES},
    messages::{Phase, ZoneRecord},
};
use crate::region::RangeTable;

/// The cost of a hop that loses a fifth of its frames, and the excess that marks a weak link.
const HOP_COST: f32 = 2.1;
const WEAK_LINK_COST: f32 = 1.0;
/// Several links between fast radars reach a smaller excess by the noise of their estimates.
const FADING_LINK_COST: f32 = 2.5;
/// A side of a zone with less than this share of the load of the other joins it unannounced.
const MIN_SIDE_SHARE: f64 = 0.25;
/// The estimate of a fading link is noisy, so its route can seem good again for this many cycles.
const FADING_CYCLES: u64 = 3;
/// An older sign of the coordinator shows that its radio route may have failed.
const MAX_ROUTE_AGE: Duration = Duration::from_millis(1200);
const MAX_SCHEDULE_LENGTH: usize = 5;

pub(super) struct Zone {
    /// The newest record. Its table may not apply yet.
    pub record: ZoneRecord,
    pub plane: LocalPlane,
    pub site_ecef: Ecef,
    pub hop_count: u8,
    /// The cost of the route to the coordinator.
    pub route_cost: f32,
    /// The route to the coordinator has a link that loses most frames.
    pub is_route_weak: bool,
    /// The route has been good at some time.
    has_had_good_route: bool,
    /// The first and the last cycle in which it has lately been weak after that.
    fading_cycles: Option<[Cycle; 2]>,
    /// Since when no running node has advertised the zone.
    pub silent_since: Option<Instant>,
    /// The last sign of the coordinator by radio is older than `MAX_ROUTE_AGE`.
    is_route_old: bool,
    pub rival: Option<Rival>,
    /// The first cycle in which the zone may take area from the zones that were known before it.
    /// `None` while the two share no border.
    pub entry_cycle: Option<Cycle>,
    /// The first cycle in which this node no longer uses the zone, if it is leaving.
    pub exit_cycle: Option<Cycle>,
    /// The newest record of each effective cycle, ascending. Never empty.
    schedule: Vec<ZoneRecord>,
}

/// The other side of a zone, whose table will replace that of this side.
#[derive(Clone, Copy)]
pub(super) struct Rival {
    pub coordinator: NodeId,
    /// The first cycle in which this node uses it.
    pub entry_cycle: Cycle,
    load: u32,
}

impl Zone {
    pub fn new(record: &ZoneRecord, entry_cycle: Option<Cycle>) -> Self {
        Self {
            record: record.clone(),
            plane: record.site.to_plane(),
            site_ecef: record.site.to_geo_point().to_ecef(),
            hop_count: 0,
            route_cost: 0.0,
            is_route_weak: false,
            has_had_good_route: false,
            fading_cycles: None,
            silent_since: None,
            is_route_old: false,
            rival: None,
            entry_cycle,
            exit_cycle: None,
            schedule: vec![record.clone()],
        }
    }

    /// Returns the record that applies in `cycle`, or the earliest known if none does yet.
    pub fn get_record(&self, cycle: Cycle) -> &ZoneRecord {
        let count = self.schedule.partition_point(|record| record.effective_cycle <= cycle);
        &self.schedule[count.saturating_sub(1)]
    }

    /// Returns the advertised load of the side that this node uses in `cycle`.
    pub fn get_load(&self, cycle: Cycle) -> u32 {
        self.find_rival(cycle).map_or(self.get_record(cycle).load, |rival| rival.load)
    }

    /// Returns the other side of the zone, if this node uses that in `cycle`.
    pub fn find_rival(&self, cycle: Cycle) -> Option<Rival> {
        self.rival.filter(|rival| rival.entry_cycle <= cycle)
    }

    /// Returns the coordinator of the side that this node uses in `cycle`.
    pub fn get_coordinator(&self, cycle: Cycle) -> NodeId {
        self.find_rival(cycle).map_or(self.record.coordinator, |rival| rival.coordinator)
    }

    pub fn get_table(&self, cycle: Cycle) -> &RangeTable {
        &self.get_record(cycle).table
    }

    /// Returns the table that applies now, and those that follow.
    pub fn get_tables(&self) -> impl Iterator<Item = &RangeTable> {
        self.schedule.iter().map(|record| &record.table)
    }

    pub fn has_entered(&self, cycle: Cycle) -> bool {
        self.entry_cycle.is_some_and(|entry_cycle| entry_cycle <= cycle)
            && self.exit_cycle.is_none_or(|exit_cycle| cycle < exit_cycle)
    }

    /// Returns whether a route that was good has lately been weak.
    pub fn is_fading(&self) -> bool {
        self.fading_cycles.is_some()
    }

    /// Returns whether a radar that is losing its other zones can turn to this one.
    pub fn is_refuge(&self) -> bool {
        self.record.is_detached && self.is_live() && !self.is_route_weak && !self.is_fading()
    }

    pub fn count_fading_cycles(&self, cycle: Cycle) -> u64 {
        self.fading_cycles.map_or(0, |[first, _]| cycle.0.saturating_sub(first.0))
    }

    /// Returns whether the radio may not carry the messages for the coordinator.
    pub fn needs_relay(&self) -> bool {
        self.is_route_weak || self.is_route_old || self.silent_since.is_some()
    }

    /// Returns whether the radio may not bring the next record. Flooding gets past most weak routes.
    pub fn is_unheard(&self) -> bool {
        (self.is_route_weak && self.is_route_old) || self.silent_since.is_some()
    }

    /// Returns whether the zone is advertised and not about to end.
    pub fn is_live(&self) -> bool {
        self.silent_since.is_none() && !self.record.is_ending()
    }

    /// Returns the index of the candidacy to use in place of the first of `candidacies`, because a
    /// change of sides must be announced. Sets `rival` accordingly.
    pub fn find_kept_candidacy(
        &mut self,
        candidacies: &[Candidacy],
        cycle: Cycle,
    ) -> Option<usize> {
        let known = self.rival.take();
        let index =
            candidacies.iter().position(|candidacy| candidacy.origin == self.record.coordinator)?;
        let (own, other) = (&candidacies[index].record, &candidacies[0].record);
        let is_other_side = own.phase == Phase::Measured
            && !own.is_ending()
            && (known.is_some() || f64::from(own.load) >= MIN_SIDE_SHARE * f64::from(other.load))
            && own.table.get_heads().all(|head| !other.table.has_head(head));
        let entry_cycle = known.map_or(cycle + ENTRY_DELAY_CYCLES, |rival| rival.entry_cycle);
        let rival = match is_other_side {
            true => Rival { coordinator: other.coordinator, entry_cycle, load: other.load },
            false => known.filter(|_| entry_cycle <= cycle + LEAD_CYCLES)?,
        };
        if cycle >= entry_cycle {
            return candidacies.iter().position(|candidacy| candidacy.origin == rival.coordinator);
        }
        self.rival = Some(rival);
        Some(index)
    }

    pub fn adopt(&mut self, candidacy: Candidacy, cycle: Cycle) {
        self.route_cost = candidacy.cost;
        self.is_route_old = candidacy.age > MAX_ROUTE_AGE;
        self.is_route_weak = candidacy.is_route_weak();
        self.has_had_good_route |= !self.is_route_weak;
        self.fading_cycles =
            match candidacy.compute_excess_cost() > FADING_LINK_COST && self.has_had_good_route {
                true => Some([self.fading_cycles.map_or(cycle, |[first, _]| first), cycle]),
                false => self.fading_cycles.filter(|&[_, last]| cycle < last + FADING_CYCLES),
            };
        let Candidacy { record, hop_count, .. } = candidacy;
        self.schedule.retain(|other| other.effective_cycle < record.effective_cycle);
        self.schedule.push(record.clone());
        while self.schedule.len() > MAX_SCHEDULE_LENGTH
            || self.schedule.get(1).is_some_and(|next| next.effective_cycle <= cycle)
        {
            self.schedule.remove(0);
        }
        (self.record, self.hop_count, self.silent_since) = (record, hop_count, None);
    }
}

/// A record, with the node that advertises it.
pub(super) struct Candidacy {
    pub origin: NodeId,
    pub hop_count: u8,
    /// Infinite if the record has come only through the relay.
    pub cost: f32,
    pub age: Duration,
    pub record: ZoneRecord,
}

impl Candidacy {
    pub fn is_route_weak(&self) -> bool {
        self.compute_excess_cost() > WEAK_LINK_COST
    }

    fn compute_excess_cost(&self) -> f32 {
        self.cost - HOP_COST * f32::from(self.hop_count)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::GeoPoint;

    use super::*;
    use crate::region::{Grid, Site};

    /// Returns the candidacy of `head` as the coordinator and only head of its side.
    fn create_candidacy(head: u16, load: u32, effective_cycle: u64) -> Candidacy {
        let origin = NodeId(head);
        let record = ZoneRecord {
            site: Site::new(GeoPoint::default()),
            coordinator: origin,
            phase: Phase::Measured,
            load,
            is_detached: false,
            is_fast: false,
            start_cycle: Cycle(0),
            effective_cycle: Cycle(effective_cycle),
            settled_cycle: Cycle(0),
            hop_limit: 6,
            sensor_range_km: 10,
            table: RangeTable::new(Grid::fit([[0.0; 2], [1e4; 2]].into_iter()), &[origin], &[]),
        };
        Candidacy { origin, hop_count: 1, cost: 1.0, age: Duration::ZERO, record }
    }

    #[test]
    fn an_advertised_load_applies_from_the_effective_cycle_of_its_table() {
        let mut zone = Zone::new(&create_candidacy(1, 1500, 0).record, None);
        zone.adopt(create_candidacy(1, 200, 12), Cycle(10));
        assert_eq!([11, 12].map(|cycle| zone.get_record(Cycle(cycle)).load), [1500, 200]);
    }

    #[test]
    fn a_node_changes_to_the_heavier_side_after_the_entry_delay() {
        let mut zone = Zone::new(&create_candidacy(1, 600, 0).record, None);
        let steps = [(10, 1400, 11), (12, 1400, 11), (13, 2000, 14), (14, 2000, 14)];
        let kept_indices = steps.map(|(cycle, load, effective_cycle)| {
            let candidacies =
                [create_candidacy(2, load, effective_cycle), create_candidacy(1, 600, 0)];
            zone.find_kept_candidacy(&candidacies, Cycle(cycle))
        });
        assert_eq!(kept_indices, [Some(1), Some(1), Some(1), Some(0)]);
    }
}
