//! A late fix with a true time shows its true age, and makes no ghost, double or duplicate.

use super::*;

/// Runs `cycle_count` cycles, in which each fix of the first target arrives after `delay_s`. The
/// target turns by 90° every 80 s if it `turns`. `inspect` follows each cycle.
fn run_delayed_feed(
    harbour: &mut Harbour,
    (delay_s, turns): (usize, bool),
    cycle_count: usize,
    mut inspect: impl FnMut(&mut Harbour),
) {
    let mut reports = Vec::new();
    for cycle_index in 0..cycle_count {
        let turn_deg = if turns && cycle_index % 80 < 10 { 9.0 } else { 0.0 };
        harbour.sector.targets[0].turn_by(turn_deg);
        harbour.add_message(0, |report| {
            reports.push(report.clone());
            let index = cycle_index.checked_sub(delay_s).filter(|index| index % 10 == 0);
            match index {
                Some(index) => *report = reports[index].clone(),
                None => (report.fix, report.description) = Default::default(),
            }
        });
        harbour.run_cycles(1);
        inspect(harbour);
    }
}

fn create_harbour(seed: u64) -> Harbour {
    let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [8.0, 0.0])], 0);
    harbour.receivers[0].as_mut().unwrap().start_heartbeats();
    harbour.run_cycles(5);
    harbour
}

#[test]
fn late_fixes_name_the_radar_track_of_their_ship() {
    let feeds = [(15, true), (60, false), (60, true), (600, true)];
    let cases = SEEDS.flat_map(|seed| feeds.map(|feed| (seed, feed)));
    for (seed, feed) in cases.chain([(0, (3600, true))]) {
        let mut harbour = create_harbour(seed);
        run_delayed_feed(&mut harbour, feed, 2 * feed.0 + 100, |Harbour { picture, .. }| {
            assert_eq!(picture.tracks.len(), 1, "seed {seed}, feed {feed:?}");
            let transponder = picture.tracks[0].identity.as_ref().and_then(|i| i.transponder);
            assert!(transponder.is_none_or(|t| matches!(t.status, Probable | Confirmed)));
        });
        assert_eq!(harbour.run_single_track(0), (TrackId(1), Confirmed, 2), "seed {seed}");
    }
}

#[test]
fn late_fixes_beside_live_ones_change_nothing() {
    for (delay_s, live_receiver_index) in [(60, 0), (60, 1), (600, 0), (600, 1)] {
        let mut harbour = create_harbour(1);
        harbour.receivers.push(Some(create_outbox()));
        harbour.set_visible(false);
        harbour.run_cycles(10);
        harbour.add_message(live_receiver_index, |_| ());
        let (id, ..) = harbour.run_single_track(4);
        run_delayed_feed(&mut harbour, (delay_s, true), delay_s + 100, |harbour| {
            assert_eq!(harbour.run_single_track(0).0, id);
            let track = &harbour.picture.tracks[0];
            assert!(track.observation_age_s <= 6 && !get_transponder(track).is_duplicate);
            harbour.add_message(live_receiver_index, |_| ());
        });
    }
}

#[test]
fn a_track_that_only_late_fixes_support_is_stale_with_their_age_and_not_unseen() {
    let mut harbour = create_harbour(1);
    harbour.set_visible(false);
    harbour.run_cycles(10);
    run_delayed_feed(&mut harbour, (120, false), 300, |_| ());
    let track = &harbour.picture.tracks[0];
    assert_eq!((track.observation_age_s, get_transponder(track).status), (130, Unverified));
    assert!(track.is_stale() && harbour.picture.tracks.len() == 1);
}

#[test]
fn a_fix_that_is_an_hour_old_shows_its_age_until_the_stale_limit_after_its_arrival() {
    let mut harbour = create_harbour(1);
    harbour.set_visible(false);
    harbour.run_cycles(10);
    harbour.add_message(0, |report| report.time = report.time.add_seconds(-3600.0));
    let track = harbour.run_cycles(5)[0].clone();
    assert_eq!((track.observation_age_s, track.age_cycles), (3605, 3587));
    assert!(track.accuracy_m > 10_000, "{}", track.accuracy_m);
    harbour.restart_root_merge();
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES), (track.id, Silent, 0));
    assert_eq!(harbour.picture.tracks[0].observation_age_s, 3605 + STALE_LIMIT_CYCLES as u32);
    assert_eq!(harbour.run_cycles(20), []);
}

#[test]
fn a_late_fix_from_before_a_failover_makes_no_second_track() {
    for (seed, delay_s) in SEEDS.flat_map(|seed| [(seed, 120), (seed, 600)]) {
        let (mut harbour, mut cycle_count) = (create_harbour(seed), 0);
        run_delayed_feed(&mut harbour, (delay_s, true), 3 * delay_s + 100, |harbour| {
            cycle_count += 1;
            if cycle_count == delay_s - 10 {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.picture.tracks.len(), 1, "seed {seed}, cycle {cycle_count}");
        });
        assert_eq!(harbour.run_single_track(0), (TrackId(1), Confirmed, 2), "seed {seed}");
    }
}
