//! Tracks whose radar has reused the numbers of their sources.

use trackmesh_types::{NodeId, Source, Track, TrackId};
use trackmesh_verify::ViolationKind::*;

use crate::ideal::*;

/// The ships vanish at 20 s, and the aircraft that appear at 90 s reuse some of their numbers.
#[test]
fn a_track_may_lack_sources_only_after_their_reuse_while_stale_and_for_a_resumption() {
    let scenario = "
        duration_s = 130
        targets = [
            { domain = 'surface', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0], end_s = 20 },
            { domain = 'air', count = 100, area_km = [2, 2, 8, 8], speed_mps = [0, 0], start_s = 90 },
        ]
        radars = [{ kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], track_break_rate = 0, false_track_rate = 0 }]";
    for (is_reused, is_stale, first_ghost_step) in
        [(true, true, 106), (true, false, 100), (false, true, 100)]
    {
        let mut run =
            Run::with_partition(scenario, &Partition { nodes: vec![NodeId(4)], steps: 15..130 });
        let aircraft = &run.partial_pictures[100].tracks;
        let mut ships = run.pictures[99].tracks.iter();
        let ship =
            ships.find(|ship| aircraft.iter().any(|it| it.sources == ship.sources) == is_reused);
        run.edit_track(ship.unwrap().id, 100..130, |track| {
            track.sources = [].into();
            track.age_cycles *= u32::from(is_stale);
        });
        let kinds = run.verify().promises.exactly_once.kinds;
        assert_eq!(kinds[&Ghost].by_step.keys().next(), Some(&first_ghost_step));
    }
}

/// The ships vanish at 20 s, and the aircraft that appear at 26 s reuse some of their numbers.
#[test]
fn a_track_without_sources_is_a_ghost_8_cycles_after_their_ends() {
    let mut run = Run::new(
        "duration_s = 40
        targets = [
            { domain = 'surface', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0], end_s = 20 },
            { domain = 'air', count = 100, area_km = [2, 2, 8, 8], speed_mps = [0, 0], start_s = 26 },
        ]
        radars = [{ kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], track_break_rate = 0, false_track_rate = 0, number_reuse_s = 1 }]",
    );
    let is_reused =
        |ship: &&Track| run.pictures[26].tracks.iter().any(|it| it.sources == ship.sources);
    let mut ship = run.pictures[23].tracks.iter().find(is_reused).unwrap().clone();
    for step in 24..40 {
        predict_track(&mut ship);
        ship.sources = if step < 26 { ship.sources } else { [].into() };
        run.pictures[step].tracks.retain(|track| track.id != ship.id);
        run.pictures[step].tracks.insert(0, ship.clone());
        run.pictures[step].tracks.sort_by_key(|track| track.id);
    }
    let kinds = run.verify().promises.exactly_once.kinds;
    assert_eq!(kinds[&Ghost].by_step.keys().next(), Some(&28));
}

/// Radar 5 is cut off from step 15. Its tracks of the ships break, and aircraft appear at 90 s.
#[test]
fn a_fresh_track_in_the_first_picture_means_the_earlier_use_only_for_its_own_target() {
    let scenario = "
        duration_s = 130
        targets = [
            { domain = 'surface', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0] },
            { domain = 'air', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0], start_s = 90 },
        ]
        radars = [
            { kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], track_break_rate = 0, false_track_rate = 0 },
            { kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], track_break_rate = 0.02, false_track_rate = 0 },
        ]";
    for is_own_target in [true, false] {
        let mut run =
            Run::with_partition(scenario, &Partition { nodes: vec![NodeId(5)], steps: 15..130 });
        let aircraft = run.partial_pictures[100].tracks.iter().filter(|it| it.altitude_m.is_some());
        let aircraft_sources = Vec::from_iter(aircraft.flat_map(|track| track.sources.to_vec()));
        let find_reused = |track: &Track| {
            Some((track.id, *track.sources.iter().find(|it| aircraft_sources.contains(it))?))
        };
        let reused: Vec<(TrackId, Source)> =
            run.pictures[14].tracks.iter().filter_map(find_reused).collect();
        let (id, source) = (reused[usize::from(!is_own_target)].0, reused[0].1);
        run.pictures.drain(..120);
        run.edit_track(id, 0..1, |track| track.sources = [track.sources[0], source].into());
        let kinds = run.verify().promises.true_picture.kinds;
        assert_eq!(kinds.contains_key(&MissingAltitude), !is_own_target);
    }
}
