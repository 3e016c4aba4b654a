use super::{
    super::{find_late_alarms, raise_late_alarms},
    distress::build_transmitter,
    *,
};

const FIRST_CYCLE: u64 = 1010;
const BEACON_MMSI: u32 = 972_010_808;

/// Returns one partial picture for each entry of `track_lists`, from `FIRST_CYCLE` on.
fn build_partition(track_lists: Vec<Vec<Track>>) -> Vec<Arc<Picture>> {
    let scope = Scope::Partial { root: NodeId(4), since: Cycle(FIRST_CYCLE) };
    let build_picture =
        |(cycle, tracks)| Picture { tracks, ..Picture::create_empty(Cycle(cycle), scope) }.into();
    (FIRST_CYCLE..).zip(track_lists).map(build_picture).collect()
}

fn replay_segment(
    saved: &Picture,
    pictures: &[Arc<Picture>],
    first_index: usize,
) -> Vec<LateAlarm> {
    let (earlier, own) = pictures.split_at(first_index);
    find_late_alarms(
        Some(saved),
        Some(saved),
        |_| None,
        earlier.iter().cloned(),
        own.iter().cloned(),
    )
}

/// Returns the cause, the track and the time of each alarm.
fn describe_alarms(log: &Log) -> Vec<(&'static str, u64, i64)> {
    let alarms = log.picture.annotations.alarms.iter();
    alarms.map(|alarm| (alarm.cause.get_name(), alarm.track.0, alarm.time)).collect()
}

#[test]
fn a_signal_that_only_a_partition_heard_is_saved_once_with_its_time() {
    let mut log = Log::new(Vec::new());
    let beacon = vec![build_transmitter(7, BEACON_MMSI, None)];
    let pictures = build_partition(vec![vec![], beacon.clone(), beacon, vec![]]);
    let late_alarms = replay_segment(&log.picture, &pictures, 0);
    assert_eq!(replay_segment(&log.picture, &pictures, 2), [], "it began in the earlier segment");
    log.picture.cycle = Cycle(2000);
    for _ in 0..2 {
        raise_late_alarms(&mut log.picture, &late_alarms);
        log.append_tracks(Vec::new());
    }
    assert_eq!(describe_alarms(&log), [("distress", 7, FIRST_CYCLE as i64 + 1)]);
    assert_eq!(log.picture.annotations.alarms[0].acknowledgement_time, None);
}

#[test]
fn a_signal_that_the_global_picture_has_before_or_after_the_partition_raises_no_second_alarm() {
    for is_known_before in [false, true] {
        let (mut log, beacon) = (Log::new(Vec::new()), build_transmitter(1, BEACON_MMSI, None));
        log.append_tracks(Vec::from_iter(is_known_before.then(|| beacon.clone())));
        let id = if is_known_before { 1 } else { 7 };
        let pictures =
            build_partition(vec![vec![], vec![build_transmitter(id, BEACON_MMSI, None)]]);
        let late_alarms = replay_segment(&log.picture, &pictures, 0);
        assert_eq!(late_alarms.len(), usize::from(!is_known_before));
        log.picture.cycle = Cycle(2000);
        log.append_tracks(vec![beacon]);
        raise_late_alarms(&mut log.picture, &late_alarms);
        assert_eq!(describe_alarms(&log).len(), 1);
    }
}

#[test]
fn a_crossing_in_a_partition_raises_an_entry_and_a_moored_ship_raises_none() {
    let moored = build_track(1, 0.0);
    let zone = build_zone(100.0, ZoneFilter::default());
    let mut log = Log::create_with_zone(vec![moored.clone()], zone);
    log.append_tracks(vec![moored.clone()]);
    let pictures = build_partition(vec![
        vec![build_track(2, -500.0)],
        vec![moored.clone(), build_track(2, -300.0)],
        vec![moored, build_track(2, 300.0)],
        vec![build_track(1, 500.0), build_track(2, 500.0)],
    ]);
    let late_alarms = replay_segment(&log.picture, &pictures, 0);
    log.append_tracks(Vec::new());
    raise_late_alarms(&mut log.picture, &late_alarms);
    assert_eq!(describe_alarms(&log), [("entry", 2, FIRST_CYCLE as i64 + 2)]);
}

#[test]
fn a_partition_that_starts_from_an_old_picture_repeats_no_alarm() {
    let (mut log, beacon) = (Log::new(Vec::new()), build_transmitter(1, BEACON_MMSI, None));
    log.append_tracks(vec![beacon.clone()]);
    log.append_tracks(Vec::new());
    let tracks = vec![Track { age_cycles: 20, observation_age_s: 20, ..beacon }];
    let pictures = build_partition([vec![Vec::new(); 12], vec![tracks]].concat());
    let late_alarms = replay_segment(&log.picture, &pictures, 0);
    raise_late_alarms(&mut log.picture, &late_alarms);
    assert_eq!(describe_alarms(&log).len(), 1);
}

/// Replays `track_lists` between the global pictures `saved` and that of `log`, and returns the tracks
/// of the alarms that `log` then has.
fn save_late_alarms(saved: &Picture, log: &mut Log, track_lists: Vec<Vec<Track>>) -> Vec<u64> {
    let pictures = build_partition(track_lists).into_iter();
    let late_alarms =
        find_late_alarms(Some(saved), Some(&log.picture), |_| None, [].into_iter(), pictures);
    raise_late_alarms(&mut log.picture, &late_alarms);
    describe_alarms(log).iter().map(|alarm| alarm.1).collect()
}

fn create_occupied_log(tracks: Vec<Track>, filter: ZoneFilter) -> Log {
    let mut log = Log::create_with_zone(tracks.clone(), build_zone(1000.0, filter));
    log.append_tracks(tracks);
    log
}

fn build_radar_track(id: u64, east_m: f64, boot: Boot, number: TrackNumber) -> Track {
    Track { sources: [Source { radar: NodeId(4), boot, number }].into(), ..build_track(id, east_m) }
}

#[test]
fn a_ship_that_only_the_global_picture_hears_is_no_dark_ship() {
    let filter = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
    let mut log = create_occupied_log(vec![build_transmitter(1, 257_000_001, None)], filter);
    log.picture.cycle = Cycle(FIRST_CYCLE);
    log.picture.time = Cycle(FIRST_CYCLE).start_time();
    let tracks = vec![build_track(1, 0.0), build_track(2, 500.0)];
    assert_eq!(save_late_alarms(&log.picture.clone(), &mut log, vec![tracks]), [2]);
}

/// Replays an occupant that leaves its zone, and has `number` in the second boot of its node.
fn list_alarms_after_restart(east_m: f64, number: TrackNumber) -> Vec<u64> {
    let mut log = create_occupied_log(vec![build_radar_track(1, 0.0, 1, 5)], ZoneFilter::default());
    let track_lists = [east_m, 2000.0].map(|it| vec![build_radar_track(7, it, 2, number)]);
    save_late_alarms(&log.picture.clone(), &mut log, track_lists.into())
}

#[test]
fn a_restart_in_a_partition_raises_an_entry_only_for_another_target() {
    assert_eq!(list_alarms_after_restart(20.0, 5), [0u64; 0]);
    assert_eq!(list_alarms_after_restart(900.0, 5), [7]);
}

#[test]
#[should_panic(expected = "false entry")]
fn a_sensor_that_renumbers_its_tracks_in_a_partition_raises_no_entry() {
    assert!(list_alarms_after_restart(20.0, 6).is_empty(), "false entry");
}

#[test]
fn an_occupant_that_leaves_and_returns_in_a_partition_raises_an_entry() {
    let mut log = create_occupied_log(vec![build_track(1, 0.0)], ZoneFilter::default());
    let track_lists = [0.0, 2000.0, 0.0].map(|east_m| vec![build_track(1, east_m)]);
    assert_eq!(save_late_alarms(&log.picture.clone(), &mut log, track_lists.into()), [1]);
}

#[test]
fn a_zone_that_is_drawn_during_a_segment_applies_from_its_cycle() {
    let mut log = Log::new(Vec::new());
    let saved = log.picture.clone();
    log.picture.cycle = Cycle(FIRST_CYCLE + 2);
    log.put_zone(1, Some(build_zone(1000.0, ZoneFilter::default())), None).unwrap();
    let track_lists = [[2000.0, 2000.0], [0.0, 2000.0], [0.0, 2000.0], [0.0, 0.0]]
        .map(|[first_m, second_m]| vec![build_track(1, first_m), build_track(2, second_m)]);
    assert_eq!(save_late_alarms(&saved, &mut log, track_lists.into()), [2]);
}

#[test]
fn a_dropped_track_that_departs_in_a_partition_raises_its_entry() {
    let resting = Track { velocity_dm_s: [0; 2], ..build_track(1, 2000.0) };
    let mut log = create_occupied_log(vec![resting], ZoneFilter::default());
    let request = CorrectionRequest::Drop { track: TrackId(1) };
    log.apply_edit(AnnotationEdit::Correct { id: 7, request }).unwrap();
    let track_lists = [1500.0, 0.0, -1500.0].map(|east_m| vec![build_track(1, east_m)]);
    assert_eq!(save_late_alarms(&log.picture.clone(), &mut log, track_lists.into()), [1]);
}

#[test]
fn a_ship_that_transmits_again_after_a_dark_crossing_in_a_partition_raises_an_entry() {
    let filter = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
    let saved =
        Log::create_with_zone(vec![build_track(1, 5000.0)], build_zone(100.0, filter)).picture;
    let last_saved = Picture {
        time: Cycle(FIRST_CYCLE + 50).start_time(),
        tracks: vec![build_transmitter(1, 257_000_001, None)],
        ..saved.clone()
    };
    for (concurrent, expected_count) in [(&saved, 1), (&last_saved, 0)] {
        let pictures = build_partition(vec![vec![build_track(1, 0.0)]]).into_iter();
        let read_saved = |_| Some(Arc::new(concurrent.clone()));
        let alarms =
            find_late_alarms(Some(&saved), Some(&last_saved), read_saved, [].into_iter(), pictures);
        assert_eq!(alarms.len(), expected_count);
    }
}

#[test]
fn a_duplicate_of_an_occupant_raises_no_entry_unless_it_came_from_outside() {
    for (first_east_m, expected_count) in [(20.0, 0), (2000.0, 1)] {
        let saved = create_occupied_log(vec![build_track(1, 0.0)], ZoneFilter::default()).picture;
        let duplicated = |east_m| vec![build_track(1, 0.0), build_track(7, east_m)];
        let mut pictures = build_partition(vec![
            duplicated(first_east_m),
            duplicated(20.0),
            vec![build_track(1, 0.0)],
        ]);
        let reason = EndReason::Merged { into: TrackId(1) };
        Arc::make_mut(&mut pictures[2]).ended.push(EndedTrack { id: TrackId(7), reason });
        assert_eq!(replay_segment(&saved, &pictures, 0).len(), expected_count);
    }
}
