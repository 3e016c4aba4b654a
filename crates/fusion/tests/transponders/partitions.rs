//! The ID of a transponder's track, into a partition and out of it.

use super::*;

impl Harbour {
    fn create_with_unseen_ship() -> Self {
        let mut harbour = Self::create_with_ship(0);
        harbour.set_visible(false);
        harbour
    }

    fn change_scope(&mut self, scope: Scope, base: Option<&Picture>) {
        self.sector.registry = Registry::new(scope, base, 600);
        self.picture = Picture::create_empty(self.sector.cycle, scope);
    }

    fn start_partition(&mut self, base: Option<&Picture>) {
        self.change_scope(Scope::Partial { root: NodeId(0), since: self.sector.cycle }, base);
    }
}

#[test]
fn a_partition_without_a_picture_keeps_the_id_also_from_a_paused_receiver() {
    for lost_index in 0..2 {
        let mut harbour = Harbour::create_with_unseen_ship();
        harbour.receivers.push(Some(create_outbox()));
        let expected_id = harbour.run_single_track(20).0;
        harbour.receivers[lost_index] = None;
        harbour.start_partition(None);
        assert_eq!(harbour.run_single_track(8).0, expected_id);
    }
}

#[test]
fn the_global_id_replaces_that_of_a_partition_and_stays_in_the_next() {
    let mut harbour = Harbour::create_with_unseen_ship();
    harbour.run_cycles(1);
    harbour.start_partition(None);
    let partial_id = harbour.run_single_track(20).0;
    let partial = harbour.picture.clone();
    harbour.change_scope(Scope::Global, None);
    let track = (0..8).find_map(|_| harbour.run_cycles(1).first().cloned()).unwrap();
    assert_eq!(track.origin, Some(TrackOrigin::Replaces(partial_id)));
    harbour.run_cycles(5);
    harbour.start_partition(Some(&partial));
    assert_eq!(harbour.run_single_track(8).0, track.id);
}

#[test]
fn two_addresses_with_one_label_get_different_ids() {
    let mut harbour = Harbour::create_with_unseen_ship();
    let expected_id = harbour.run_single_track(30).0;
    let mut report = harbour.reports.iter().rfind(|r| !r.fixes.is_empty()).unwrap().clone();
    report.fixes.push(report.fixes[0]);
    report.fixes[1].id = TransponderId::Mmsi(MMSI + 1);
    harbour.start_partition(None);
    harbour.sector.registry.handle_transponders(NodeId(5), &report);
    let ids: Vec<_> = harbour.run_cycles(4).iter().map(|track| track.id).collect();
    assert!(matches!(ids[..], [a, b] if a == expected_id && b.is_partial()), "{ids:?}");
}

#[test]
fn the_older_id_survives_when_its_receiver_joins_a_partition() {
    let mut harbour = Harbour::create_with_unseen_ship();
    let expected_id = harbour.run_single_track(20).0;
    let outbox = harbour.receivers[0].take();
    harbour.receivers.push(Some(create_outbox()));
    harbour.start_partition(None);
    assert!(harbour.run_single_track(15).0.is_partial());
    harbour.receivers[0] = outbox;
    assert_eq!(harbour.run_single_track(8).0, expected_id);
}

#[test]
fn a_ship_whose_radars_are_all_outside_the_partition_keeps_its_id() {
    let mut harbour = Harbour::create_with_ship(0);
    let expected_id = harbour.run_single_track(20).0;
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.start_partition(None);
    assert_eq!(harbour.run_single_track(8).0, expected_id, "the partition issued a new ID");
}

#[test]
fn a_partition_from_an_old_picture_revives_no_ended_id() {
    let mut harbour = Harbour::create_with_unseen_ship();
    harbour.run_single_track(20);
    let old_picture = harbour.picture.clone();
    harbour.transmitters[0].is_on = false;
    assert_eq!(harbour.run_cycles(STALE_LIMIT_CYCLES + 30), []);
    harbour.transmitters[0].is_on = true;
    let expected_id = harbour.run_single_track(25).0;
    harbour.start_partition(Some(&old_picture));
    assert_eq!(harbour.run_single_track(8).0, expected_id);
}

#[test]
fn a_partition_keeps_the_id_of_a_ship_whose_radar_track_has_just_ended() {
    let mut harbour = Harbour::create_with_ship(0);
    let expected_id = harbour.run_single_track(30).0;
    harbour.set_visible(false);
    harbour.run_cycles(5);
    harbour.start_partition(None);
    assert!(harbour.run_single_track(15).0 == expected_id, "the ship has a new ID");
}

#[test]
fn a_partition_keeps_the_id_of_a_ship_after_one_wild_position() {
    let mut harbour = Harbour::create_with_unseen_ship();
    let expected_id = harbour.run_single_track(30).0;
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().position.lat_e5 += 50_000);
    harbour.run_cycles(5);
    harbour.start_partition(None);
    assert!(harbour.run_single_track(15).0 == expected_id, "the ship has a new ID");
}

#[test]
fn a_partition_from_a_picture_keeps_the_id_of_a_ship_that_its_own_radar_finds_later() {
    for radar_index in 0..2 {
        let mut harbour = Harbour::create_with_ship(0);
        harbour.sector.radars[1].hidden_targets.insert(0);
        let expected_id = harbour.run_single_track(20).0;
        harbour.sector.radars[0].is_silent = true;
        harbour.start_partition(Some(&harbour.picture.clone()));
        assert_eq!(harbour.run_single_track(20).0, expected_id);
        let radar = &mut harbour.sector.radars[radar_index];
        (radar.is_silent, radar.hidden_targets) = Default::default();
        assert_eq!(harbour.run_single_track(15), (expected_id, Confirmed, 1));
    }
}

#[test]
fn a_position_that_becomes_false_as_a_partition_starts_does_not_take_the_id() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_ship(seed);
        let expected_id = harbour.run_single_track(35).0;
        harbour.transmitters[0].offset_m = [0.0, 350.0];
        harbour.run_cycles(5);
        harbour.start_partition(None);
        assert_eq!(harbour.run_single_track(50), (expected_id, Disagrees, 2), "seed {seed}");
    }
}

#[test]
fn a_returning_radar_is_not_watching_while_self_reported_tracks_omit_its_sources() {
    let ships = [0.0, 1e3, 2e3, 3e3].map(|east_m| Target::new([east_m, 2e3], [6.0, 2.0]));
    let mut harbour = Harbour::new(0, &ships, 4);
    harbour.sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = (0..4).collect());
    harbour.run_cycles(20);
    let saved = harbour.picture.clone();
    harbour.start_partition(Some(&saved));
    harbour.set_visible(true);
    harbour.run_cycles(20);
    harbour.change_scope(Scope::Global, Some(&saved));
    // The requests of the radars have arrived, and no report of the next cycle has.
    harbour.run_cycles(1);
    let picture = harbour.sector.registry.build_picture(harbour.sector.cycle + 1);
    assert!(picture.tracks.iter().all(|track| track.sources.is_empty()));
    assert_eq!(Vec::from_iter(picture.radars.iter().map(|radar| radar.age_cycles)), [1, 1]);
}

#[test]
fn the_sources_of_an_outside_radar_do_not_revive_an_ended_id() {
    let mut harbour = Harbour::create_with_ship(0);
    let old_id = harbour.run_single_track(20).0;
    let old_picture = harbour.picture.clone();
    harbour.transmitters[0].is_on = false;
    harbour.set_visible(false);
    assert_eq!(harbour.run_cycles(STALE_LIMIT_CYCLES + 30), []);
    harbour.transmitters[0].is_on = true;
    let expected_id = harbour.run_single_track(25).0;
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.start_partition(Some(&old_picture));
    assert!(harbour.run_single_track(15).0 == expected_id && expected_id != old_id);
}

#[test]
fn a_ship_that_was_first_heard_in_a_partition_joins_its_radar_track_before_its_next_fix() {
    let mut harbour = Harbour::new(0, &[Target::new([1000.0, 2000.0], [0.0; 2])], 0);
    let expected_id = harbour.run_cycles(30)[0].id;
    let saved = harbour.picture.clone();
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.start_partition(None);
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().interval_s = 180);
    assert!(harbour.run_single_track(8).0.is_partial());
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = false);
    harbour.change_scope(Scope::Global, Some(&saved));
    harbour.picture = saved;
    assert_eq!(harbour.run_single_track(10), (expected_id, Probable, 2));
}

fn stop_feeds(harbour: &mut Harbour) {
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_feed_ok = false);
}

#[test]
fn a_partition_shows_a_ship_whose_radar_has_lost_its_feed() {
    let mut harbour = Harbour::create_with_ship(0);
    let expected_id = harbour.run_single_track(30).0;
    stop_feeds(&mut harbour);
    harbour.run_cycles(20);
    harbour.start_partition(None);
    assert_eq!(harbour.run_single_track(15).0, expected_id);
}

#[test]
fn a_ship_expires_although_a_radar_without_a_feed_still_has_its_label() {
    let mut harbour = Harbour::create_with_ship(0);
    harbour.run_single_track(30);
    stop_feeds(&mut harbour);
    harbour.run_cycles(STALE_LIMIT_CYCLES + 30);
    harbour.transmitters[0].is_on = false;
    assert_eq!(harbour.run_cycles(STALE_LIMIT_CYCLES + 30), []);
}
