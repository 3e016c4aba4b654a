//! Infers the scope of the picture that `after` names, for a request without `after_scope`.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    ops::RangeInclusive,
};

use trackmesh_types::{
    Changes, Cycle, MAX_SKIPPED_CYCLES, Picture, REJOIN_CYCLE_COUNT, Scope, TrackOrigin,
};

use crate::encodings::Format;

/// Requests carry no identity, so the clients of one address and format count as one.
pub type ClientKey = (IpAddr, Format);

#[derive(Default)]
pub struct ScopeHistory {
    /// The scope and the cycles of each recent sequence of pictures, the newest first.
    served_scopes: VecDeque<(Scope, RangeInclusive<Cycle>)>,
    /// The newest cycle that each recent client got from this node.
    delivered_cycles: HashMap<ClientKey, Cycle>,
    /// The newest global picture with a silent radar, which may have been serving a partition.
    last_silent_cycle: Option<Cycle>,
}

impl ScopeHistory {
    pub fn record_picture(&mut self, picture: &Picture) {
        let current = self.served_scopes.pop_front_if(|(scope, _)| *scope == picture.scope);
        let first_cycle = current.map_or(picture.cycle, |(_, cycles)| *cycles.start());
        self.served_scopes.push_front((picture.scope, first_cycle..=picture.cycle));
        self.served_scopes.truncate(MAX_SKIPPED_CYCLES as usize);
        self.delivered_cycles
            .retain(|_, cycle| picture.cycle.cycles_since(*cycle) <= MAX_SKIPPED_CYCLES);
        if picture.scope == Scope::Global && picture.has_silent_radar() {
            self.last_silent_cycle = Some(picture.cycle);
        }
    }

    pub fn record_delivery(&mut self, client: ClientKey, cycle: Cycle) {
        let newest = self.delivered_cycles.entry(client).or_insert(cycle);
        *newest = cycle.max(*newest);
    }

    /// Returns whether this node served another scope than `scope` in `cycle`.
    pub fn has_served_other_scope(&self, scope: Scope, cycle: Cycle) -> bool {
        self.served_scopes.iter().any(|(other, cycles)| *other != scope && cycles.contains(&cycle))
    }

    /// Returns whether `client` got cycle `after` from another node, which may have served another
    /// scope than `scope`. `changes` are those of `scope` since `after`.
    pub fn may_come_from_other_scope(
        &self,
        client: ClientKey,
        after: Cycle,
        scope: Scope,
        changes: &Changes,
    ) -> bool {
        let may_have_partition = scope != Scope::Global
            || changes.has_silent_radar
            || self.last_silent_cycle.is_some_and(|cycle| cycle + REJOIN_CYCLE_COUNT >= after)
            || changes.origins.iter().any(|(_, origin)| matches!(origin, TrackOrigin::Replaces(_)));
        may_have_partition && self.delivered_cycles.get(&client) < Some(&after)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Duty, NodeId, RadarCoverage};

    use super::*;

    #[test]
    fn a_silent_radar_may_serve_a_partition_also_while_it_is_off_duty() {
        for (age_cycles, expected) in [(0, false), (5, true)] {
            let watching = RadarCoverage::create_watching(NodeId(7), Default::default(), 1000);
            let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
            picture.radars.push(RadarCoverage { age_cycles, duty: Duty::OffDuty, ..watching });
            let mut history = ScopeHistory::default();
            history.record_picture(&picture);
            let (client, changes) = (([127, 0, 0, 1].into(), Format::Json), Changes::default());
            let actual =
                history.may_come_from_other_scope(client, Cycle(99), Scope::Global, &changes);
            assert_eq!(actual, expected);
        }
    }
}
