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
    find_late_alarms(Some(saved), earlier.iter().cloned(), own.iter().cloned())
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
