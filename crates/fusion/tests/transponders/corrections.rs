//! An officer's corrections: their effect, their hold on the associator, a failover, and their reversal.

#[path = "corrections/faults.rs"]
mod faults;

use CorrectionRequest::*;

use super::*;

const CORRECTION_ID: u64 = 7;
const VELOCITY_MPS: [f64; 2] = [10.0, 0.0];
/// The associator keeps two sources at this distance apart.
const DISTANCE_M: f64 = 700.0;

impl Harbour {
    /// Radar 0 holds target 0, and radar 1 holds target 1, which is `distance_m` east of it.
    fn create_with_pair(seed: u64, distance_m: f64, transmitter_count: u32) -> Self {
        let pair = [0.0, distance_m].map(|east_m| Target::new([east_m, 500.0], VELOCITY_MPS));
        let buoys =
            (1..30).map(|index| Target::new([400.0 * f64::from(index) - 6e3, -3e3], [0.0; 2]));
        let mut harbour =
            Self::new(seed, &Vec::from_iter(pair.into_iter().chain(buoys)), transmitter_count);
        for (index, radar) in harbour.sector.radars.iter_mut().enumerate() {
            radar.hidden_targets = [1 - index].into();
        }
        harbour.run_cycles(35);
        harbour
    }

    /// Saves the change in one picture, and runs the next. Odd seeds have a failover between them.
    #[track_caller]
    fn save_change(&mut self, seed: u64, request: Option<CorrectionRequest>) {
        self.sector.correction_edit = Some((CORRECTION_ID, request));
        self.run_cycles(1);
        assert_eq!(self.sector.correction_result, Ok(()), "seed {seed}");
        if seed % 2 == 1 {
            self.restart_root_merge();
        }
        self.run_cycles(1);
    }

    #[track_caller]
    fn expect_refusal(&mut self, request: CorrectionRequest, cause: &str) {
        let mut picture = self.picture.clone();
        let error = trackmesh_fusion::add_correction(&mut picture, CORRECTION_ID + 1, &request);
        assert!(error.as_ref().is_err_and(|error| error.to_string().contains(cause)), "{error:?}");
        assert_eq!(picture, self.picture);
    }

    /// Returns the track with the newest data of `target`.
    #[track_caller]
    fn get_radar_track(&self, target: usize) -> &Track {
        let tracks = self.picture.tracks.iter();
        let own = tracks.filter(|track| self.sector.list_targets(track).contains(&target));
        own.min_by_key(|track| track.age_cycles).expect("a track of the target")
    }

    #[track_caller]
    fn get_pair_ids(&self) -> [TrackId; 2] {
        [0, 1].map(|target| self.get_radar_track(target).id)
    }

    fn find_address(&self, target: usize) -> Option<TransponderId> {
        Some(self.get_radar_track(target).identity.as_ref()?.transponder?.id)
    }

    /// Asserts `check` in each of 60 pictures, with a failover among them.
    #[track_caller]
    fn assert_lasts(&mut self, seed: u64, check: impl Fn(&Self) -> bool) {
        for cycle_index in 0..60 {
            assert!(
                check(self),
                "seed {seed}, {cycle_index}: {:?}",
                &self.picture.tracks.iter().filter(|t| t.position.lat_e5 > 0).collect::<Vec<_>>()
            );
            if cycle_index == 20 {
                self.restart_root_merge();
            }
            self.run_cycles(1);
        }
    }

    fn count_corrections(&self) -> usize {
        self.picture.annotations.corrections.len()
    }
}

fn find_older_id(ids: [TrackId; 2]) -> TrackId {
    ids[0].min(ids[1])
}

#[test]
fn merged_tracks_stay_one_with_a_true_accuracy_and_an_undo_issues_a_new_id() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let ids @ [track, other] = harbour.get_pair_ids();
        assert_ne!(track, other);
        harbour.save_change(seed, Some(Merge { track, other }));
        let (older, newer) = (find_older_id(ids), track.max(other));
        assert_eq!(harbour.picture.find_end(newer), Some(EndReason::Merged { into: older }));
        harbour.run_cycles(2);
        harbour.assert_lasts(seed, |harbour| {
            let track = harbour.get_radar_track(0);
            harbour.get_pair_ids() == [older; 2] && track.accuracy_m > 120 && !track.is_stale()
        });

        harbour.save_change(seed, None);
        let split_ids = harbour.get_pair_ids();
        let moved_index = usize::from(other == newer);
        let moved = harbour.get_radar_track(moved_index);
        assert!(
            moved.id > newer && moved.origin == Some(TrackOrigin::SplitFrom(older)),
            "{moved:?}"
        );
        assert_eq!((split_ids[1 - moved_index], harbour.count_corrections()), (older, 0));
        harbour.assert_lasts(seed, |harbour| harbour.get_pair_ids() == split_ids);
    }
}

#[test]
fn a_merge_lapses_when_its_parts_diverge() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let [track, other] = harbour.get_pair_ids();
        harbour.save_change(seed, Some(Merge { track, other }));
        harbour.sector.targets[1].velocity_mps[0] += 10.0;
        harbour.run_cycles(25);
        assert_eq!(harbour.count_corrections(), 1);
        harbour.run_cycles(45);
        let [first, second] = harbour.get_pair_ids();
        assert!(first != second && harbour.count_corrections() == 0, "seed {seed}");
    }
}

#[test]
fn split_tracks_stay_two_through_a_restart_of_a_source_until_the_split_is_undone() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 20.0, 0);
        let [track, other] = harbour.get_pair_ids();
        assert_eq!(track, other, "seed {seed}");
        let sources = harbour.get_radar_track(1).sources[1..].to_vec();
        harbour.save_change(seed, Some(Split { track, sources }));
        let ids = harbour.get_pair_ids();
        assert_eq!(ids[0], track);
        assert_eq!(harbour.get_radar_track(1).origin, Some(TrackOrigin::SplitFrom(track)));
        let is_split = |harbour: &Harbour| {
            let has_no_hint = |target| harbour.get_radar_track(target).possibly.is_empty();
            harbour.get_pair_ids() == ids && has_no_hint(0) && has_no_hint(1)
        };
        harbour.assert_lasts(seed, is_split);
        harbour.expect_refusal(Merge { track, other: ids[1] }, "undo correction 7 (split");

        harbour.sector.radars[1].hidden_targets.insert(1);
        harbour.run_cycles(1);
        harbour.sector.radars[1].hidden_targets.remove(&1);
        harbour.run_cycles(6);
        harbour.assert_lasts(seed, is_split);

        harbour.save_change(seed, None);
        assert_eq!(harbour.picture.find_end(ids[1]), Some(EndReason::Merged { into: track }));
        harbour.assert_lasts(seed, |harbour| harbour.get_pair_ids() == [track; 2]);
    }
}

#[test]
fn a_partition_keeps_a_split_and_applies_no_pending_correction() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 20.0, 0);
        let (track, sources) =
            (harbour.get_pair_ids()[0], harbour.get_radar_track(1).sources[1..].to_vec());
        harbour.save_change(seed, Some(Split { track, sources }));
        harbour.run_cycles(3);
        let ids = harbour.get_pair_ids();
        let buoy = harbour.get_radar_track(2);
        let (buoy_id, sources) = (buoy.id, buoy.sources[1..].to_vec());
        trackmesh_fusion::add_correction(
            &mut harbour.picture,
            8,
            &Split { track: buoy_id, sources },
        )
        .unwrap();
        let scope = Scope::Partial { root: NodeId(1), since: harbour.sector.cycle + 1 };
        harbour.sector.registry = Registry::new(scope, Some(&harbour.picture), 600);
        harbour.picture = harbour.sector.run_cycles(40);
        assert_eq!((harbour.get_pair_ids(), harbour.get_radar_track(2).sources.len()), (ids, 2));
    }
}

#[test]
fn a_dropped_track_keeps_its_sources_and_is_shown_again_once_it_transmits() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let (track, sources) =
            (harbour.get_pair_ids()[0], harbour.get_radar_track(0).sources.clone());
        let is_suppressed =
            |harbour: &Harbour| harbour.picture.annotations.list_suppressed_ids() == [track].into();
        harbour.save_change(seed, Some(Drop { track }));
        harbour.save_change(seed, None);
        assert!(!is_suppressed(&harbour));
        harbour.save_change(seed, Some(Drop { track }));
        harbour
            .assert_lasts(seed, |it| is_suppressed(it) && it.get_radar_track(0).sources == sources);
        harbour.transmitters.push(Transmitter { mmsi: MMSI, offset_m: [0.0; 2], is_on: true });
        harbour.run_cycles(25);
        assert!(!is_suppressed(&harbour) && harbour.find_address(0).is_some(), "seed {seed}");
    }
}

#[test]
fn a_dropped_track_takes_no_source_of_a_visible_one() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let ids = harbour.get_pair_ids();
        harbour.save_change(seed, Some(Drop { track: ids[0] }));
        harbour.sector.targets[1].velocity_mps[0] -= 10.0;
        harbour.run_cycles(70);
        harbour.sector.targets[1].velocity_mps = VELOCITY_MPS;
        harbour.assert_lasts(seed, |it| it.get_pair_ids() == ids && it.count_corrections() == 1);
    }
}

#[test]
fn a_drop_lapses_when_its_track_leaves_its_rest_or_moves_on_with_a_new_source() {
    const BUOY: usize = 16;
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        harbour.save_change(seed, Some(Drop { track: harbour.get_radar_track(BUOY).id }));
        harbour.assert_lasts(seed, |it| it.count_corrections() == 1);
        for _ in 0..60 {
            harbour.sector.targets[BUOY].velocity_mps[1] += 0.15;
            harbour.run_cycles(1);
        }
        assert_eq!(harbour.count_corrections(), 0, "seed {seed}");

        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let track = harbour.get_radar_track(0).id;
        harbour.save_change(seed, Some(Drop { track }));
        harbour.assert_lasts(seed, |it| it.count_corrections() == 1);
        harbour.sector.radars[1].hidden_targets.clear();
        harbour.run_cycles(15);
        let found = harbour.get_radar_track(0);
        assert_eq!(
            (found.id, found.sources.len(), harbour.count_corrections()),
            (track, 2, 0),
            "seed {seed}"
        );
    }
}

/// Radar 0 is cut off, and after a turn radar 1 finds its ship. Returns the stale and the new ID.
fn create_hint(seed: u64) -> (Harbour, [TrackId; 2]) {
    let mut harbour = Harbour::create_with_pair(seed, 5000.0, 0);
    let stale_id = harbour.get_radar_track(0).id;
    harbour.sector.radars[0].is_silent = true;
    harbour.sector.targets[0].turn_by(80.0);
    harbour.run_cycles(60);
    harbour.sector.radars[1].hidden_targets.clear();
    harbour.run_cycles(15);
    let found = harbour.get_radar_track(0);
    assert_eq!(found.possibly[..], [stale_id], "seed {seed}");
    let ids = [stale_id, found.id];
    (harbour, ids)
}

#[test]
fn an_accepted_hint_resumes_the_stale_track_and_an_undo_restores_its_age_and_position() {
    for seed in SEEDS {
        let (mut harbour, [other, track]) = create_hint(seed);
        let (stale, cycle) =
            (harbour.picture.find_track(other).unwrap().clone(), harbour.picture.cycle);
        harbour.expect_refusal(Accept { track, other: harbour.get_pair_ids()[1] }, "is possibly");
        harbour.save_change(seed, Some(Accept { track, other }));
        harbour.assert_lasts(seed, |it| {
            it.get_radar_track(0).id == other && !it.get_radar_track(0).is_stale()
        });

        harbour.save_change(seed, None);
        assert_eq!(harbour.get_radar_track(0).origin, Some(TrackOrigin::SplitFrom(other)));
        let elapsed_s = harbour.picture.cycle.cycles_since(cycle) as u32;
        let restored = harbour.picture.find_track(other).unwrap();
        assert_eq!(
            (&restored.sources, restored.age_cycles),
            (&stale.sources, stale.age_cycles + elapsed_s)
        );
        let [before, after] =
            [&stale, restored].map(|track| GeoPoint::from(track.position).to_ecef());
        assert!((before.distance_m(after) - stale.speed_mps() * f64::from(elapsed_s)).abs() < 10.0);
    }
}

#[test]
fn a_rejected_hint_disappears_and_binds_the_associator_until_it_is_undone() {
    for seed in SEEDS {
        let (mut harbour, [other, track]) = create_hint(seed);
        harbour.save_change(seed, Some(Reject { track, other }));
        assert!(harbour.get_radar_track(0).possibly.is_empty());
        harbour.sector.radars[0].is_silent = false;
        harbour.assert_lasts(seed, |harbour| {
            [track, other]
                .iter()
                .all(|&id| harbour.picture.find_track(id).is_some_and(|t| t.possibly.is_empty()))
        });
        harbour.save_change(seed, None);
        harbour.run_cycles(60);
        assert_eq!(harbour.picture.find_track(track), None, "seed {seed}");
    }
}

#[test]
fn the_undo_of_an_answer_to_a_hint_brings_the_hint_back() {
    for (seed, is_accepted) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut harbour, [other, track]) = create_hint(seed);
        let answer = if is_accepted { Accept { track, other } } else { Reject { track, other } };
        harbour.save_change(seed, Some(answer));
        harbour.run_cycles(10);
        assert!(harbour.get_radar_track(0).possibly.is_empty());
        harbour.save_change(seed, None);
        for _ in 0..10 {
            assert_eq!(
                harbour.get_radar_track(0).possibly[..],
                [other],
                "seed {seed}, {is_accepted}"
            );
            harbour.run_cycles(1);
        }
    }
}

#[test]
fn a_rebound_identity_stays_on_its_new_echo_and_an_undo_restores_both_bonds() {
    let addresses = [MMSI, MMSI + 1].map(TransponderId::Mmsi);
    for (seed, transmitter_count) in SEEDS.flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, transmitter_count);
        let (ids, before) =
            (harbour.get_pair_ids(), [0, 1].map(|target| harbour.find_address(target)));
        assert_eq!(before, [Some(addresses[0]), (transmitter_count == 2).then_some(addresses[1])]);
        if transmitter_count == 2 {
            harbour.expect_refusal(
                Merge { track: ids[0], other: ids[1] },
                "two addresses of one kind",
            );
        }
        harbour.save_change(seed, Some(Rebind { track: ids[1], address: addresses[0] }));
        harbour.assert_lasts(seed, |it| {
            it.find_address(1) == Some(addresses[0]) && it.find_address(0) != before[0]
        });
        assert_eq!(get_transponder(harbour.get_radar_track(1)).status, Disagrees);

        harbour.save_change(seed, None);
        harbour.assert_lasts(seed, |it| [0, 1].map(|target| it.find_address(target)) == before);
        // Only a track without a transponder loses its ID, and only to an older one.
        let older_index = usize::from(ids[1] < ids[0]);
        let after = harbour.get_pair_ids();
        assert!(after[older_index] == ids[older_index] && (transmitter_count == 1 || after == ids));
        assert_eq!(harbour.picture.tracks.len(), harbour.sector.targets.len());
    }
}

#[test]
fn a_transponder_that_is_split_from_its_echo_keeps_the_id_and_does_not_return() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 1);
        let (track, sources) =
            (harbour.get_pair_ids()[0], harbour.get_radar_track(0).sources.to_vec());
        harbour.save_change(seed, Some(Split { track, sources }));
        harbour.assert_lasts(seed, |harbour| {
            let own = harbour.picture.find_track(track);
            harbour.find_address(0).is_none()
                && own.is_some_and(|own| own.sources.is_empty() && own.possibly.is_empty())
        });
        harbour.save_change(seed, None);
        harbour
            .assert_lasts(seed, |it| it.get_pair_ids()[0] == track && it.find_address(0).is_some());
    }
}

#[test]
fn a_transponder_with_a_false_position_stays_merged_with_its_echo_until_that_is_undone() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 5000.0, 0);
        harbour.transmitters.push(Transmitter { mmsi: MMSI, offset_m: [1500.0, 0.0], is_on: true });
        harbour.run_cycles(25);
        let (track, other) = (harbour.get_pair_ids()[0], harbour.picture.tracks.last().unwrap().id);
        harbour.save_change(seed, Some(Merge { track, other }));
        harbour
            .assert_lasts(seed, |it| it.get_pair_ids()[0] == track && it.find_address(0).is_some());
        harbour.save_change(seed, None);
        let own = harbour.picture.tracks.last().unwrap();
        assert!(
            own.id > other
                && own.origin == Some(TrackOrigin::SplitFrom(track))
                && own.sources.is_empty()
        );
        harbour
            .assert_lasts(seed, |it| it.get_pair_ids()[0] == track && it.find_address(0).is_none());
    }
}

#[test]
fn a_correction_that_the_picture_rules_out_is_refused_with_its_cause() {
    let mut harbour = Harbour::create_with_pair(0, 6000.0, 0);
    let ([track, other], buoy) = (harbour.get_pair_ids(), harbour.get_radar_track(2).clone());
    harbour.expect_refusal(Merge { track, other }, "the limit is 5000 m");
    harbour.expect_refusal(Merge { track, other: buoy.id }, "radar 0 holds both");
    harbour.expect_refusal(Drop { track: TrackId(999) }, "not in the picture");
    harbour.expect_refusal(Split { track, sources: buoy.sources.to_vec() }, "is no live source");
    harbour.expect_refusal(
        Split { track: buoy.id, sources: buoy.sources.to_vec() },
        "nothing remains",
    );
    harbour
        .expect_refusal(Rebind { track, address: TransponderId::Mmsi(MMSI) }, "no track has MMSI");
    harbour.transmitters.push(Transmitter { mmsi: 970_000_001, offset_m: [0.0; 2], is_on: true });
    harbour.run_cycles(12);
    let beacon = harbour.picture.tracks.last().unwrap().id;
    harbour.expect_refusal(Drop { track: beacon }, "distress signal");
    harbour.expect_refusal(Merge { track, other: beacon }, "keeps its own track");
}

/// `Harbour::run_cycles` and the registry assert their invariants in each cycle.
#[test]
fn random_corrections_lose_no_source_and_repeat_no_id() {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    let (mut accepted_count, mut undone_count) = (0, 0);
    for seed in 0..40 {
        let rng = &mut rand_pcg::Pcg64::seed_from_u64(seed);
        let targets =
            (0..6).map(|index| Target::new([120.0 * f64::from(index), 500.0], VELOCITY_MPS));
        let mut harbour = Harbour::new(seed, &Vec::from_iter(targets), 3);
        let mut ended_ids = std::collections::BTreeSet::new();
        harbour.run_cycles(15);
        for id in 0..250 {
            let Picture { tracks, annotations, .. } = &harbour.picture;
            let [first, second] = [(); 2].map(|()| tracks.choose(rng).unwrap());
            let (track, other) = (first.id, second.id);
            let sources = first.sources.iter().copied().filter(|_| rng.random()).collect();
            let address = TransponderId::Mmsi(MMSI + rng.random_range(0..3));
            let requests = [
                Merge { track, other },
                Split { track, sources },
                Drop { track },
                Rebind { track, address },
                Reject { track, other },
            ];
            let request =
                requests.choose(rng).cloned().filter(|request| request.validate().is_ok());
            let undone = annotations.corrections.choose(rng).filter(|_| rng.random_bool(0.3));
            let is_undo = undone.is_some();
            harbour.sector.correction_edit =
                undone.map(|it| (it.id, None)).or(request.map(|it| (id, Some(it))));
            let hidden_targets = &mut harbour.sector.radars[rng.random_range(0..2)].hidden_targets;
            let target = rng.random_range(0..30);
            if !hidden_targets.remove(&(target % 6)) {
                hidden_targets.extend((target < 6).then_some(target));
            }
            if rng.random_bool(0.05) {
                harbour.restart_root_merge();
            }
            harbour.run_cycles(1);
            if harbour.sector.correction_result.is_ok() {
                *(if is_undo { &mut undone_count } else { &mut accepted_count }) += 1;
            }
            assert!(harbour.picture.tracks.iter().all(|track| !ended_ids.contains(&track.id)));
            ended_ids.extend(harbour.picture.ended.iter().map(|ended| ended.id));
        }
        harbour.sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
        harbour.run_cycles(25);
        let fresh = harbour.picture.tracks.iter().filter(|track| !track.is_stale());
        assert_eq!(fresh.map(|track| track.sources.len()).sum::<usize>(), 12, "seed {seed}");
        let addresses = harbour.picture.tracks.iter().filter(|track| track.is_transmitting());
        assert_eq!(addresses.count(), 3, "seed {seed}");
    }
    assert!(accepted_count > 2000 && undone_count > 1000, "{accepted_count}, {undone_count}");
}

#[test]
fn a_merged_track_stays_between_its_parts_on_an_overloaded_channel() {
    for seed in [0, 2, 4] {
        let mut harbour = Harbour::create_with_pair(seed, DISTANCE_M, 0);
        let level = LoadLevel::BACKLOG;
        harbour.sector.reporting =
            Some(trackmesh_fusion::ReportingState { level, ..Default::default() });
        // No airtime is left for the tests of tentative sources.
        harbour.sector.registry.set_radio_rate(0.0);
        let [track, other] = harbour.get_pair_ids();
        harbour.save_change(seed, Some(Merge { track, other }));
        for cycle_index in 0..30 {
            harbour.run_cycles(1);
            let point = GeoPoint::from(harbour.get_radar_track(0).position).to_ecef();
            let offset_m =
                harbour.sector.plane.project(point)[0] - harbour.sector.targets[0].position_m[0];
            let range_m = 100.0..DISTANCE_M - 100.0;
            assert!(range_m.contains(&offset_m), "seed {seed}, cycle {cycle_index}: {offset_m} m");
        }
    }
}
