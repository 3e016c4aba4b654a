//! Keeps the rows of sources that have left a track out of its data.
//!
//! A radar uses the old label until it has learned of the change, and a fused row names no sources.

use trackmesh_types::Cycle;

use super::track::{Input, TrackData, TrackState};
use crate::model::{fuse::REASSOCIATION_GATE, score::compute_rough_distance};

/// A radar on a busy link can use the old label of a source for this many cycles after its last data.
const MAX_RELABELLING_CYCLES: u64 = 5;

impl TrackState {
    /// Records the newest `data` of sources that have moved to another track.
    pub fn record_departure(&mut self, data: TrackData) {
        if self.is_published {
            self.departures.push(data);
        }
    }

    /// Removes the departures whose radars have had the time to relabel by `cycle`.
    pub fn prune_departures(&mut self, cycle: Cycle) {
        self.departures.retain(|data| is_pending(data, cycle));
    }

    /// Returns whether `input` of `cycle` names no source, does not fit the track, and lies nearer to
    /// sources that have left it.
    pub fn is_from_departed_sources(&self, cycle: Cycle, input: &Input) -> bool {
        if self.departures.is_empty() || input.source.is_some() {
            return false;
        }
        let compute_distance =
            |data: &TrackData| compute_rough_distance(&data.predict_to(cycle), &input.measurement);
        let mut departures = self.departures.iter().filter(|data| is_pending(data, cycle));
        self.data.as_ref().map(compute_distance).is_some_and(|own_distance| {
            own_distance > REASSOCIATION_GATE
                && departures.any(|data| compute_distance(data) < own_distance)
        })
    }
}

fn is_pending(departure: &TrackData, cycle: Cycle) -> bool {
    cycle <= departure.cycle + MAX_RELABELLING_CYCLES
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;
    use crate::{Registry, estimate::tests::create_estimate, registry::decisions::move_sources};

    fn add_row(
        registry: &mut Registry,
        cycle: Cycle,
        label: Option<TrackId>,
        members: &[Member],
        east_m: f64,
    ) {
        let estimate = create_estimate([east_m, 0.0], [0.0; 2]);
        let tracks = vec![ClusterTrack { label, estimate, members: members.into() }];
        registry.begin_cycle(cycle);
        registry.add_report(&ClusterReport { cycle, origin: FixedPoint::default(), tracks });
    }

    #[test]
    fn a_fused_row_of_sources_that_have_left_does_not_move_their_old_track() {
        let (mut registry, cycle) = (Registry::new(Scope::Global, None, 600), Cycle(100));
        let members = [1, 2, 3].map(|radar| Member {
            reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
            number: Some(1),
            ages: SourceAges::default(),
        });
        add_row(&mut registry, cycle, None, &members, 0.0);
        let id = registry.build_picture(cycle).tracks[0].id;
        let store = &mut registry.store;
        let handle = store.tracks.resolve_label(id).unwrap();
        let source = Source { radar: NodeId(3), boot: 1, number: 1 };
        let measurement = create_estimate([600.0, 0.0], [0.0; 2]).into();
        store.add_input(handle, cycle, Input { source: Some(source), measurement });
        let destination = store.tracks.create_track(cycle, None);
        move_sources(store, handle, &[source], destination);
        store.fuse_changed_tracks();

        // After `MAX_RELABELLING_CYCLES` the same row is of the remaining sources.
        for (delay_cycles, row_m, expected_m) in
            [(1, 600.0, 0.0), (2, 10.0, 10.0), (6, 600.0, 600.0)]
        {
            registry.store.radars.values_mut().for_each(|it| it.heard_cycle = cycle + delay_cycles);
            add_row(&mut registry, cycle + delay_cycles, Some(id), &[], row_m);
            let [east_m, _] = registry.store.tracks[handle].data.unwrap().fused.estimate.position_m;
            assert!((east_m - expected_m).abs() < 1.0, "{east_m} m after {delay_cycles} cycles");
        }
    }
}
