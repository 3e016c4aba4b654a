//! Binds new sources to published tracks while the last reports of a cycle are still under way.
//!
//! Most new sources are of targets that have entered the range of a further radar. An early pass
//! takes those whose neighbours all have their data, and leaves every other case to the close.

use rustc_hash::FxHashSet;
use trackmesh_types::Cycle;

use super::{problem::Problem, regions::Selection, store::Store, track::Handle, tracks::Progress};

/// A pass is due when the missing tracks are this many times fewer than at the last one.
const MISSING_COUNT_RATIO: usize = 3;
/// The close associates fewer new sources in a cycle within about a millisecond.
const MIN_NEW_SOURCE_COUNT: usize = 64;

#[derive(Debug, Default)]
pub struct EarlyPasses {
    /// The cycle of the last pass, and the tracks that were missing then.
    last_pass: Option<(Cycle, usize)>,
    /// The new tracks that a pass of that cycle has solved, and left to the close.
    solved: FxHashSet<Handle>,
}

impl EarlyPasses {
    pub fn has_run(&self, cycle: Cycle) -> bool {
        self.last_pass.is_some_and(|(last_cycle, _)| last_cycle == cycle)
    }

    pub fn is_due(&self, cycle: Cycle, progress: Progress, new_source_count: usize) -> bool {
        let last_pass = self.last_pass.filter(|_| self.has_run(cycle));
        let last_count = last_pass.map_or(progress.expected_count, |(_, count)| count);
        progress.is_predictable()
            && new_source_count >= MIN_NEW_SOURCE_COUNT
            && (1..=last_count / MISSING_COUNT_RATIO).contains(&progress.missing_count)
    }

    /// Returns the tracks of a pass, each of which consists of one new source.
    pub fn start_pass(&mut self, store: &Store, missing_count: usize) -> Vec<Selection> {
        if !self.has_run(store.open_cycle) {
            self.solved.clear();
        }
        self.last_pass = Some((store.open_cycle, missing_count));
        let is_new = |handle: &&Handle| {
            let track = store.tracks.states.get(**handle);
            track.is_some_and(|track| track.id.is_none() && track.sources.len() == 1)
                && !self.solved.contains(handle)
        };
        store.tracks.unpublished.iter().filter(is_new).map(|&handle| (handle, true)).collect()
    }

    pub fn record_solved(&mut self, handles: impl Iterator<Item = Handle>) {
        self.solved.extend(handles);
    }
}

/// Removes from a solved `problem` each row that a later report could well decide otherwise: one that
/// joins no published track with current data, or that has a better track once a source has ended.
pub fn remove_open_rows(store: &Store, problem: &mut Problem) {
    let Problem { associator, origins, .. } = problem;
    associator.rows.retain(|row| {
        let Some(group) = row.group.map(|index| &mut associator.groups[index]) else {
            return false;
        };
        let is_current = |&element: &usize| {
            store.tracks[origins[element].track].is_published
                && !associator.elements[element].is_coasting
        };
        let is_confirmed = group.elements.iter().any(is_current)
            && row.list_blocked_groups().into_iter().next().is_none();
        if !is_confirmed {
            group.elements.retain(|element| *element != row.element);
        }
        is_confirmed
    });
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;
    use crate::{Registry, estimate::tests::create_estimate};

    const TARGET_COUNT: u16 = 4000;

    /// Returns a row of `target`, which is labelled unless it is the new source of `radars`.
    fn create_row(target: u16, radars: &[u16], label: Option<TrackId>) -> ClusterTrack {
        let create_member = |&radar: &u16| Member {
            reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
            number: Some(target),
            ages: SourceAges::default(),
        };
        let position_m = [target % 64, target / 64].map(|index| 3000.0 * f64::from(index));
        let members = radars.iter().map(create_member).collect();
        ClusterTrack { label, estimate: create_estimate(position_m, [0.0; 2]), members }
    }

    fn add_rows(registry: &mut Registry, cycle: u64, rows: impl Iterator<Item = ClusterTrack>) {
        let (cycle, origin) = (Cycle(cycle), FixedPoint::default());
        registry.begin_cycle(cycle);
        registry.add_report(&ClusterReport { cycle, origin, tracks: rows.collect() });
    }

    #[test]
    fn a_new_source_is_bound_early_only_to_a_track_whose_data_has_arrived() {
        let mut registry = Registry::new(Scope::Global, None, 600);
        add_rows(&mut registry, 100, (0..TARGET_COUNT).map(|t| create_row(t, &[1, 2, 3], None)));
        let first_picture = registry.build_picture(Cycle(100));
        registry.reassociate(Cycle(100));
        let refresh = |track: &Track| create_row(track.sources[0].number, &[], Some(track.id));
        let (arrived, late) = first_picture.tracks.split_at(3000);
        add_rows(&mut registry, 101, arrived.iter().map(refresh));
        let joined = [&arrived[..MIN_NEW_SOURCE_COUNT], &late[..10]].concat();
        let targets = joined.iter().map(|track| track.sources[0].number).chain([TARGET_COUNT]);
        add_rows(&mut registry, 101, targets.map(|target| create_row(target, &[4], None)));

        registry.associate_early();
        let tracks = &registry.store.tracks;
        let count_sources =
            |track: &Track| tracks[tracks.resolve_label(track.id).unwrap()].sources.len();
        let (early_tracks, late_tracks) = joined.split_at(MIN_NEW_SOURCE_COUNT);
        assert!(early_tracks.iter().all(|track| count_sources(track) == 4));
        assert!(late_tracks.iter().all(|track| count_sources(track) == 3));

        add_rows(&mut registry, 101, late.iter().map(refresh));
        let picture = registry.build_picture(Cycle(101));
        assert!(
            joined.iter().all(|track| picture.find_track(track.id).unwrap().sources.len() == 4)
        );
        assert_eq!(registry.store.tracks.states.len(), usize::from(TARGET_COUNT) + 1);
    }
}
