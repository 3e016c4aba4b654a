use super::{
    super::{AnnotationKeeper, distress::MAX_ONGOING_COUNT},
    *,
};

pub fn build_transmitter(id: u64, mmsi: u32, distress: Option<Distress>) -> Track {
    let transponder = Transponder::new(TransponderId::Mmsi(mmsi), TransponderStatus::Unverified);
    let transponder = Some(Transponder { distress, ..transponder });
    let identity = Some(Identity { transponder, ..Default::default() }.into());
    Track { identity, ..build_track(id, 0.0) }
}

fn build_aircraft(id: u64, squawk: u16) -> Track {
    let description = Description { squawk: Some(squawk), ..Default::default() };
    let identity = Some(Identity { transponder: None, description }.into());
    Track { identity, ..build_track(id, 0.0) }
}

fn list_signals(picture: &Picture) -> Vec<(u64, DistressSignal)> {
    let find_signal = |alarm: &Alarm| match alarm.cause {
        AlarmCause::Distress { signal, .. } => Some((alarm.track.0, signal)),
        _ => None,
    };
    picture.annotations.alarms.iter().filter_map(find_signal).collect()
}

fn acknowledge_all(log: &mut Log) {
    let alarms = log.picture.annotations.alarms.iter().map(|alarm| alarm.id).collect();
    log.apply_edit(AnnotationEdit::Acknowledge { alarms }).unwrap();
}

#[test]
fn each_signal_raises_one_alarm_and_a_test_raises_none() {
    use DistressSignal::*;
    let tracks = vec![
        build_transmitter(1, 970_010_808, Some(Distress::Active)),
        build_transmitter(2, 972_010_808, None),
        build_transmitter(3, 974_010_808, Some(Distress::Active)),
        build_transmitter(4, 970_010_809, Some(Distress::Test)),
        build_transmitter(5, 257_000_001, None),
        build_transmitter(6, 257_000_002, Some(Distress::Active)),
        build_aircraft(7, 0o7500),
        build_aircraft(8, 0o7600),
        build_aircraft(9, 0o7700),
        build_aircraft(10, 0o7000),
    ];
    let expected = [
        (1, Sart),
        (2, ManOverboard),
        (3, Epirb),
        (6, Emergency),
        (7, UnlawfulInterference),
        (8, RadioFailure),
        (9, Emergency),
    ];
    let mut log = Log::new(tracks.clone());
    log.append_ends(tracks.clone(), &[]);
    assert_eq!(list_signals(&log.picture), expected);
    acknowledge_all(&mut log);
    log.append_tracks(tracks);
    assert_eq!(list_signals(&log.picture), expected);
}

#[test]
fn a_signal_that_returns_raises_a_second_alarm_only_after_an_acknowledgement() {
    let mut log = Log::new(Vec::new());
    let interrupt_signal = |log: &mut Log| {
        for squawk in [0o7000, 0o7700] {
            log.append_tracks(vec![build_aircraft(1, squawk)]);
        }
        list_signals(&log.picture).len()
    };
    assert_eq!([interrupt_signal(&mut log), interrupt_signal(&mut log)], [1, 1]);
    acknowledge_all(&mut log);
    assert_eq!(interrupt_signal(&mut log), 2);
}

#[test]
fn a_merge_raises_no_second_alarm() {
    let mut log = Log::new(Vec::new());
    log.append_tracks(vec![build_aircraft(2, 0o7700)]);
    acknowledge_all(&mut log);
    let survivor = vec![build_aircraft(1, 0o7700)];
    log.append_ends(survivor.clone(), &[(2, EndReason::Merged { into: TrackId(1) })]);
    log.append_tracks(survivor);
    assert_eq!(list_signals(&log.picture), [(1, DistressSignal::Emergency)]);
}

#[test]
fn signals_beyond_the_limit_are_counted_and_repeat_no_alarm() {
    let ids = 1..=MAX_ONGOING_COUNT as u64 + 5;
    let tracks: Vec<_> = ids.map(|id| build_aircraft(id, 0o7700)).collect();
    let mut log = Log::new(Vec::new());
    log.append_tracks(tracks.clone());
    assert_eq!(log.picture.annotations.alarms.last().unwrap().overflow_count, 5);
    acknowledge_all(&mut log);
    let acknowledged = log.picture.annotations.clone();
    log.append_tracks(tracks);
    assert_eq!(log.picture.annotations, acknowledged);
    assert_eq!(acknowledged.alarms.len(), MAX_ONGOING_COUNT);
}

#[test]
fn a_partition_raises_an_alarm_that_is_neither_repeated_nor_taken_for_saved() {
    let mut keeper = AnnotationKeeper::default();
    let scope = Scope::Partial { root: NodeId(4), since: Cycle(1000) };
    let create_picture = |cycle, scope| Picture {
        tracks: vec![build_transmitter(1, 970_010_808, Some(Distress::Active))],
        ..Picture::create_empty(Cycle(cycle), scope)
    };
    let [first, second] = [1000, 1001].map(|cycle| {
        let mut picture = Arc::new(create_picture(cycle, scope));
        keeper.update_picture(&mut picture);
        picture
    });
    assert_eq!(list_signals(&first), [(1, DistressSignal::Sart)]);
    assert_eq!(first.annotations, second.annotations);
    let mut for_other_nodes = create_picture(1002, scope);
    keeper.complete_picture(&mut for_other_nodes, None);
    assert_eq!(for_other_nodes.annotations, Annotations::default());
    let evaluation = Evaluation::new(create_picture(1000, Scope::Global).into());
    assert_ne!(evaluation.run().alarms[0].id, first.annotations.alarms[0].id);
}

#[test]
fn a_beacon_without_a_position_raises_one_alarm_whichever_node_hears_it() {
    let beacons = [4, 9].map(|id| UnlocatedBeacon { mmsi: 970_010_808, receiver: NodeId(id) });
    for scope in [Scope::Global, Scope::Partial { root: NodeId(4), since: Cycle(1000) }] {
        let (mut keeper, mut annotations) = (AnnotationKeeper::default(), Annotations::default());
        for (cycle, beacon) in (1000..).zip(beacons) {
            let mut picture = Arc::new(Picture {
                unlocated_beacons: vec![beacon],
                ..Picture::create_empty(Cycle(cycle), scope)
            });
            annotations = if scope == Scope::Global {
                Arc::make_mut(&mut picture).annotations = annotations;
                Evaluation::new(picture).run().clone()
            } else {
                keeper.update_picture(&mut picture);
                picture.annotations.clone()
            };
        }
        let causes = Vec::from_iter(annotations.alarms.iter().map(|alarm| alarm.cause));
        assert_eq!(
            causes,
            [AlarmCause::UnlocatedDistress { beacon: beacons[0], is_ongoing: true }]
        );
    }
}

#[test]
fn a_beacon_that_returns_from_silence_raises_a_second_alarm() {
    let beacon = build_transmitter(1, 972_010_808, None);
    let transponder = Transponder::new(TransponderId::Mmsi(972_010_808), TransponderStatus::Silent);
    let identity = Some(Identity { transponder: Some(transponder), ..Default::default() }.into());
    let mut log = Log::new(Vec::new());
    log.append_tracks(vec![beacon.clone()]);
    acknowledge_all(&mut log);
    log.append_tracks(vec![Track { identity, ..beacon.clone() }]);
    assert_eq!(list_signals(&log.picture).len(), 1);
    log.append_tracks(vec![beacon]);
    assert_eq!(list_signals(&log.picture).len(), 2);
}

#[test]
fn a_node_that_fetches_no_tile_of_a_signal_has_its_alarm_even_if_it_skips_its_pictures() {
    let scope = Scope::Partial { root: NodeId(4), since: Cycle(1000) };
    for fetched_cycles in [1000..1004, 1003..1004] {
        let (mut root, mut subscriber) = (AnnotationKeeper::default(), AnnotationKeeper::default());
        for cycle in 1000..1004 {
            let tracks = Vec::from_iter((cycle < 1002).then(|| build_aircraft(1, 0o7700)));
            let mut picture =
                Arc::new(Picture { tracks, ..Picture::create_empty(Cycle(cycle), scope) });
            root.add_partition_alarms(&mut picture);
            if fetched_cycles.contains(&cycle) {
                let bytes = trackmesh_wire::encode_picture(&picture.filter_tracks(|_| false), None);
                let mut outline = Arc::new(trackmesh_wire::decode_picture(&bytes, None).unwrap());
                subscriber.update_picture(&mut outline);
                assert_eq!(list_signals(&outline), [(1, DistressSignal::Emergency)]);
                assert_eq!(outline.annotations.alarms[0].is_ongoing(), cycle < 1002);
                assert_eq!(subscriber.get_saved_revision_cycle(), Cycle(0));
            }
        }
    }
}

#[test]
fn an_acknowledged_signal_raises_no_alarm_in_a_partition_that_hears_it_late() {
    let beacon = build_transmitter(1, 972_010_808, None);
    let mut log = Log::new(Vec::new());
    log.append_tracks(vec![beacon.clone()]);
    log.append_tracks(vec![beacon.clone()]);
    acknowledge_all(&mut log);
    let mut keeper = AnnotationKeeper::default();
    keeper.record_annotations(&log.picture);
    let scope = Scope::Partial { root: NodeId(4), since: log.picture.cycle + 1 };
    for (index, tracks) in (1..).zip([Vec::new(), vec![beacon]]) {
        let empty = Picture::create_empty(log.picture.cycle + index, scope);
        let mut picture = Arc::new(Picture { tracks, ..empty });
        keeper.add_partition_alarms(&mut picture);
        keeper.update_picture(&mut picture);
        let alarms = picture.annotations.alarms.iter();
        assert_eq!(
            Vec::from_iter(alarms.map(|alarm| alarm.acknowledgement_time.is_some())),
            [true]
        );
    }
}

#[test]
fn a_node_that_fetches_no_tile_of_an_acknowledged_signal_has_an_alarm_for_its_return() {
    let mut log = Log::new(Vec::new());
    (0..2).for_each(|_| log.append_tracks(vec![build_aircraft(1, 0o7700)]));
    acknowledge_all(&mut log);
    let [mut root, mut subscriber] = [(); 2].map(|()| AnnotationKeeper::default());
    root.record_annotations(&log.picture);
    subscriber.record_annotations(&log.picture);
    let scope = Scope::Partial { root: NodeId(4), since: log.picture.cycle + 1 };
    for (index, squawk, expected_count) in [(1, 0o7700, 0), (2, 0o7000, 0), (3, 0o7700, 1)] {
        let empty = Picture::create_empty(log.picture.cycle + index, scope);
        let mut picture = Arc::new(Picture { tracks: vec![build_aircraft(1, squawk)], ..empty });
        root.add_partition_alarms(&mut picture);
        let mut outline = Arc::new(picture.filter_tracks(|_| false));
        subscriber.update_picture(&mut outline);
        let alarms = outline.annotations.alarms.iter();
        assert_eq!(alarms.filter(|it| it.acknowledgement_time.is_none()).count(), expected_count);
    }
}
