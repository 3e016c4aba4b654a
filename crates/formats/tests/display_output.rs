//! The state that the CAT062 and Cursor on Target encoders keep between pictures.
//!
//! `tools/check_formats.py` checks the encodings themselves with independent decoders.

use std::collections::BTreeSet;

use trackmesh_formats::{
    asterix::{AltitudeKind, DataSource, PictureEncoder, Record, SystemTrack, decode_datagram},
    cot::EventEncoder,
    plotter::{PlotterEncoder, PlotterFormat},
};
use trackmesh_types::*;

const PARTIAL: Scope = Scope::Partial { root: NodeId(4), since: Cycle(1) };

fn build_picture(scope: Scope, ids: impl IntoIterator<Item = u64>) -> Picture {
    let build_track = |id| Track {
        id: TrackId(id),
        domain: Domain::Surface,
        position: FixedPoint { lat_e5: 6_371_000, lon_e5: -752_001 },
        velocity_dm_s: [-30, 40],
        velocity_remainder: [0; 2],
        altitude_m: None,
        accuracy_m: 11,
        age_cycles: 0,
        observation_age_s: 0,
        sources: [Source { radar: NodeId(4), boot: 1, number: 2 }].into(),
        origin: None,
        possibly: Box::default(),
        identity: None,
    };
    Picture {
        tracks: ids.into_iter().map(build_track).collect(),
        next_track_id: TrackId(u64::MAX),
        ..Picture::create_empty(Cycle(1_800_000_042), scope)
    }
}

/// In cycle 0, the tracks are sent in the order of their IDs.
fn build_unrotated_picture(ids: impl IntoIterator<Item = u64>) -> Picture {
    Picture { cycle: Cycle(0), ..build_picture(Scope::Global, ids) }
}

fn create_encoder() -> PictureEncoder {
    PictureEncoder::new(DataSource { sac: 0, sic: 1 }, DataSource { sac: 0, sic: 2 })
}

fn decode_records(datagrams: &[Vec<u8>]) -> impl Iterator<Item = Record> {
    datagrams.iter().flat_map(|datagram| decode_datagram(datagram).unwrap())
}

fn decode_tracks(datagrams: &[Vec<u8>]) -> Vec<SystemTrack> {
    let get_track = |record| if let Record::Track(track) = record { Some(*track) } else { None };
    decode_records(datagrams).filter_map(get_track).collect()
}

/// Describes each record of the batch as `SIC/number`, with `+` if first and `-` if last.
fn describe_batch(encoder: &mut PictureEncoder, picture: &Picture) -> Vec<String> {
    let datagrams = encoder.encode_picture(picture);
    assert!(datagrams.iter().all(|datagram| datagram.len() <= 1400));
    decode_tracks(&datagrams)
        .into_iter()
        .map(|record| {
            let first = if record.status.is_first { "+" } else { "" };
            let last = if record.status.is_last { "-" } else { "" };
            format!("{}/{}{first}{last}", record.source.sic, record.number)
        })
        .collect()
}

#[test]
fn a_track_keeps_its_number_under_the_id_of_another_scope() {
    let build = |scope, tracks: &[(u64, u16)]| {
        let mut picture = build_picture(scope, tracks.iter().map(|&(id, _)| id));
        for (track, &(_, number)) in picture.tracks.iter_mut().zip(tracks) {
            track.sources = [Source { number, ..track.sources[0] }].into();
        }
        picture
    };
    let mut encoder = create_encoder();
    describe_batch(&mut encoder, &build(PARTIAL, &[(900, 5), (901, 6), (902, 8)]));
    let batch = describe_batch(&mut encoder, &build(Scope::Global, &[(10, 7), (11, 5)]));
    assert_eq!(batch, ["2/1-", "2/2-", "2/3-", "1/4+", "1/1+"]);
    // The root may list a track only some cycles after the healing. Much later, its source is reused.
    for (delay_s, tracks, expected) in [(2, [(12, 6)], "1/2+"), (60, [(13, 8)], "1/5+")] {
        let mut picture = build(Scope::Global, &tracks);
        picture.time = (picture.cycle + delay_s).start_time();
        assert_eq!(describe_batch(&mut encoder, &picture).last().unwrap(), expected);
    }
}

#[test]
fn a_track_without_sources_keeps_its_number_by_its_transponder() {
    let mut encoder = create_encoder();
    let mut describe = |scope, id| {
        let mut picture = build_picture(scope, [id]);
        let transponder =
            Some(Transponder::new(TransponderId::Mmsi(2_570_001), TransponderStatus::Unverified));
        picture.tracks[0].sources = [].into();
        picture.tracks[0].identity =
            Some(Identity { transponder, description: Description::default() }.into());
        describe_batch(&mut encoder, &picture)
    };
    describe(PARTIAL, 900);
    assert_eq!(describe(Scope::Global, 10), ["2/1-", "1/1+"]);
}

/// `tracks` has the ID and the source number of each track.
fn build_picture_at(time_s: u64, scope: Scope, tracks: &[(u64, u16)]) -> Picture {
    let mut picture = build_picture(scope, tracks.iter().map(|&(id, _)| id));
    picture.time = (picture.cycle + time_s).start_time();
    for (track, &(_, number)) in picture.tracks.iter_mut().zip(tracks) {
        track.sources = [Source { number, ..track.sources[0] }].into();
    }
    picture
}

#[test]
fn a_global_track_that_partial_pictures_omit_returns_under_its_number() {
    for duration_s in [5, 600] {
        let mut encoder = create_encoder();
        let mut describe = |time_s, scope, tracks: &[_]| {
            describe_batch(&mut encoder, &build_picture_at(time_s, scope, tracks))
        };
        describe(0, Scope::Global, &[(10, 1), (11, 2), (12, 3), (13, 4)]);
        describe(1, PARTIAL, &[(12, 3)]);
        assert_eq!(describe(duration_s, PARTIAL, &[(900, 9)]), ["2/3-", "2/5+"]);
        // Tracks 10 and 11 have exchanged their sources, and 14 has reused that of 13.
        let tracks = [(10, 2), (11, 1), (12, 7), (14, 4), (15, 9)];
        let expected = ["2/5-", "1/1+", "1/2+", "1/3+", "1/6+", "1/5+"];
        assert_eq!(describe(duration_s + 1, Scope::Global, &tracks), expected);
    }
}

/// Returns a fresh track of `radar` alone, `north_m` north of 63° N, with an accuracy of 20 m.
fn build_radar_track(id: u64, radar: u16, north_m: f64) -> Track {
    let track = build_picture(Scope::Global, [id]).tracks[0].clone();
    Track {
        position: GeoPoint { lat_deg: 63.0 + north_m / 111_460.0, lon_deg: 4.0 }.into(),
        velocity_dm_s: [0, 2000],
        altitude_m: Some(3000),
        accuracy_m: 20,
        sources: [Source { radar: NodeId(radar), number: id as u16, ..track.sources[0] }].into(),
        ..track
    }
}

/// Returns the records of `global_tracks`, whose picture follows that of `partial_tracks` by 1 s.
fn describe_healing(partial_tracks: &[Track], global_tracks: &[Track]) -> Vec<String> {
    let mut encoder = create_encoder();
    let partial = Picture { tracks: partial_tracks.into(), ..build_picture_at(0, PARTIAL, &[]) };
    let global =
        Picture { tracks: global_tracks.into(), ..build_picture_at(1, Scope::Global, &[]) };
    encoder.encode_picture(&partial);
    describe_batch(&mut encoder, &global).split_off(partial_tracks.len())
}

#[test]
fn a_target_of_both_sides_keeps_its_number_before_the_root_binds_its_source() {
    let batch =
        describe_healing(&[build_radar_track(900, 12, 0.0)], &[build_radar_track(10, 11, 230.0)]);
    assert_eq!(batch, ["1/1+"]);
}

#[test]
fn a_distinguishable_neighbour_takes_no_number_on_healing() {
    let partial_tracks = [build_radar_track(900, 12, 0.0)];
    let neighbour = build_radar_track(10, 11, 200.0);
    for track in [
        build_radar_track(10, 11, 300.0),
        build_radar_track(10, 12, 200.0),
        Track { velocity_dm_s: [2000, 0], ..neighbour.clone() },
        Track { altitude_m: Some(3300), ..neighbour.clone() },
        Track { age_cycles: 5, ..neighbour.clone() },
    ] {
        assert_eq!(describe_healing(&partial_tracks, &[track]), ["1/2+"]);
    }
    let owner =
        Track { sources: partial_tracks[0].sources.clone(), ..build_radar_track(11, 12, 240.0) };
    assert_eq!(describe_healing(&partial_tracks, &[neighbour.clone(), owner]), ["1/2+", "1/1+"]);
    let pair = [neighbour.clone(), build_radar_track(11, 11, 240.0)];
    assert_eq!(describe_healing(&partial_tracks, &pair), ["1/2+", "1/3+"]);
    let pair = [build_radar_track(900, 12, 0.0), build_radar_track(901, 12, 40.0)];
    assert_eq!(describe_healing(&pair, &[neighbour]), ["1/3+"]);
}

#[test]
#[should_panic(expected = "the number has passed")]
fn a_companion_on_the_other_side_takes_no_number_on_healing() {
    let batch =
        describe_healing(&[build_radar_track(900, 12, 0.0)], &[build_radar_track(10, 11, 220.0)]);
    assert_eq!(batch, ["1/2+"], "the number has passed");
}

#[test]
#[should_panic(expected = "the pair is renumbered")]
fn a_close_pair_of_both_sides_keeps_its_numbers_on_healing() {
    let batch = describe_healing(
        &[build_radar_track(900, 12, 0.0), build_radar_track(901, 12, 40.0)],
        &[build_radar_track(10, 11, 200.0), build_radar_track(11, 11, 240.0)],
    );
    assert_eq!(batch, ["1/1+", "1/2+"], "the pair is renumbered");
}

#[test]
fn a_reservation_survives_a_second_change_of_scope() {
    let mut encoder = create_encoder();
    let second_scope = Scope::Partial { root: NodeId(5), since: Cycle(2) };
    describe_batch(&mut encoder, &build_picture_at(0, PARTIAL, &[(900, 1)]));
    describe_batch(&mut encoder, &build_picture_at(1, second_scope, &[]));
    let picture = build_picture_at(2, Scope::Global, &[(10, 1)]);
    assert_eq!(describe_batch(&mut encoder, &picture), ["1/1+"]);
}

#[test]
fn reserved_numbers_are_released_when_no_number_is_free() {
    let mut encoder = create_encoder();
    encoder.encode_picture(&build_picture(Scope::Global, 1..=65_535));
    let build_partial = |time_s| build_picture_at(time_s, PARTIAL, &[(90_000, 9)]);
    for time_s in [1, 12] {
        encoder.encode_picture(&build_partial(time_s));
    }
    assert_eq!(describe_batch(&mut encoder, &build_partial(13)).len(), 1);
}

#[test]
fn numbers_are_stable_and_the_longest_free_one_is_reused_first() {
    let mut encoder = create_encoder();
    let mut describe = |ids: Vec<u64>| describe_batch(&mut encoder, &build_unrotated_picture(ids));
    assert_eq!(describe(vec![100, 200, 300]), ["1/1+", "1/2+", "1/3+"]);
    assert_eq!(describe(vec![100, 200, 400]), ["1/3-", "1/1", "1/2", "1/4+"]);
    assert_eq!(describe(vec![200, 400]), ["1/1-", "1/2", "1/4"]);
    let batch = describe([200, 400].into_iter().chain(1000..1000 + 65_533).collect());
    assert_eq!(batch[batch.len() - 3..], ["1/65535+", "1/3+", "1/1+"]);
}

#[test]
fn tracks_beyond_the_last_number_wait_and_are_flagged_as_overload() {
    let mut encoder = create_encoder();
    let datagrams = encoder.encode_picture(&build_picture(Scope::Global, 1..=65_536));
    let status_byte = datagrams.last().unwrap()[11];
    assert_eq!(status_byte, 0x22);
    let picture = build_unrotated_picture(2..=65_536);
    let batch = describe_batch(&mut encoder, &picture);
    assert_eq!((batch.len(), batch[0].as_str()), (65_535, "1/1-"));
    assert_eq!(describe_batch(&mut encoder, &picture).last().unwrap(), "1/1+");
}

#[test]
fn a_change_of_scope_moves_each_track_to_the_other_source_under_its_number() {
    let mut encoder = create_encoder();
    describe_batch(&mut encoder, &build_picture(Scope::Global, [10, 20]));
    let batch = describe_batch(&mut encoder, &build_picture(PARTIAL, [20]));
    assert_eq!(batch, ["1/1-", "1/2-", "2/2+"]);
}

#[test]
fn sttn_changes_before_the_first_record_and_never_again() {
    let mut encoder = create_encoder();
    let picture = build_picture(Scope::Global, [10]);
    let datagrams = [encoder.encode_picture(&picture), encoder.encode_picture(&picture)].concat();
    let describe = |record| match record {
        Record::Track(_) => Some("track"),
        Record::Service(status) if status.source.sic == 2 => None,
        Record::Service(status) => status.renumbering_bit.map(|bit| if bit { "1" } else { "0" }),
    };
    let sequence: Vec<_> = decode_records(&datagrams).filter_map(describe).collect();
    assert_eq!(sequence, ["0", "1", "track", "1", "track", "1"]);
}

#[test]
fn trk_is_the_age_of_the_track_and_psr_that_of_its_observation() {
    let mut encoder = create_encoder();
    // Returns TRK in quarters of a second, for a picture with one surface track.
    let mut encode_track_age = |seconds: u32, id| {
        let mut picture = build_picture(Scope::Global, [id]);
        picture.time = picture.time.add_seconds(seconds.into());
        (picture.next_track_id, picture.tracks[0].observation_age_s) = (TrackId(id + 1), 3);
        let datagrams = encoder.encode_picture(&picture);
        let record = decode_tracks(&datagrams).pop().unwrap();
        assert_eq!(record.observation_age_s, Some(3.0));
        assert_eq!(record.time_of_day_s, Some(f64::from(8 * 3600 + 42 + seconds)));
        // I062/290 is followed only by the five bytes of I062/500.
        let datagram = &datagrams[datagrams.len() - 2];
        match datagram[..datagram.len() - 5] {
            [.., 0xc0, track_age, 12] => Some(track_age),
            _ => None,
        }
    };
    let ages =
        [(0, 10), (1, 10), (64, 10), (65, 11), (70, 11)].map(|(s, id)| encode_track_age(s, id));
    assert_eq!(ages, [None, None, Some(255), Some(0), Some(20)]);
}

#[test]
fn a_barometric_altitude_is_not_sent_as_geometric() {
    for (has_barometric_altitude, kind, height) in [
        (false, AltitudeKind::Geometric, r#"hae="762""#),
        (true, AltitudeKind::Barometric, r#"hae="9999999""#),
    ] {
        let mut picture = build_picture(Scope::Global, [10]);
        picture.tracks[0].altitude_m = Some(762);
        picture.radars = vec![RadarCoverage {
            has_barometric_altitude,
            ..RadarCoverage::create_unheard(NodeId(4))
        }];
        let altitude =
            decode_tracks(&create_encoder().encode_picture(&picture))[0].altitude.unwrap();
        assert_eq!((altitude.kind, altitude.value_m.round()), (kind, 762.0));
        let event =
            String::from_utf8(EventEncoder::default().encode_picture(&picture).remove(0)).unwrap();
        assert!(event.contains(height), "{event}");
        assert_eq!(event.contains("barometric altitude 762 m"), has_barometric_altitude);
    }
}

#[test]
fn events_show_stale_and_partial_and_delete_a_missing_track_once() {
    let mut encoder = EventEncoder::default();
    let mut encode = |picture: &Picture| -> Vec<String> {
        let events = encoder.encode_picture(picture).into_iter();
        events.map(|bytes| String::from_utf8(bytes).unwrap()).collect()
    };
    assert!(encode(&build_picture(Scope::Global, [10, 20]))[1].contains(r#"callsign="20"/>"#));
    let mut picture = build_picture(PARTIAL, [20]);
    picture.tracks[0].age_cycles = 9;
    picture.tracks[0].observation_age_s = 12;
    picture.cycle = picture.cycle + 3600;
    let [deletion, update] = encode(&picture).try_into().unwrap();
    assert!(deletion.contains(r#"<link uid="trackmesh.10" "#), "{deletion}");
    for expected in [r#""20 STALE PARTIAL""#, "age 12 s", r#"stale="2027-01-15T08:00:47.000Z""#] {
        assert!(update.contains(expected), "expected {expected} in {update}");
    }
    assert_eq!(encode(&picture).len(), 1);
}

#[test]
fn a_display_that_may_have_missed_a_batch_is_reset_and_keeps_the_numbers() {
    let mut encoder = create_encoder();
    let first_batch = encoder.encode_picture(&build_picture(Scope::Global, [10, 20]));
    let picture = build_picture(Scope::Global, [20]);
    encoder.encode_picture(&picture);
    encoder.reset_display();
    assert_eq!(encoder.encode_picture(&picture)[..4], first_batch[..4], "both values of STTN");
    encoder.reset_display();
    assert_eq!(describe_batch(&mut encoder, &picture), ["1/2+"]);
    assert_eq!(describe_batch(&mut encoder, &picture), ["1/2"]);
}

#[test]
fn a_new_process_resets_both_sources() {
    for (scope, other_sic) in [(Scope::Global, 2), (PARTIAL, 1)] {
        let (mut encoder, picture) = (create_encoder(), build_picture(scope, [10]));
        let datagrams =
            [encoder.encode_picture(&picture), encoder.encode_picture(&picture)].concat();
        let get_bit = |record| match record {
            Record::Service(status) if status.source.sic == other_sic => status.renumbering_bit,
            _ => None,
        };
        assert_eq!(Vec::from_iter(decode_records(&datagrams).filter_map(get_bit)), [false, true]);
    }
}

fn encode_events(encoder: &mut EventEncoder, picture: &Picture) -> Vec<String> {
    encoder.encode_picture(picture).into_iter().map(|b| String::from_utf8(b).unwrap()).collect()
}

fn list_uids(encoder: &mut EventEncoder, picture: &Picture) -> Vec<String> {
    let find_uid = |event: &String| event.split("uid=").nth(1)?.split('"').nth(1).map(String::from);
    encode_events(encoder, picture).iter().filter_map(find_uid).collect()
}

#[test]
fn a_uid_names_its_network_and_survives_a_partition() {
    let in_network = |network_id, scope| Picture { network_id, ..build_picture(scope, [10]) };
    let encoder = &mut EventEncoder::default();
    assert_eq!(list_uids(encoder, &in_network(1, Scope::Global)), ["trackmesh.00000001.10"]);
    assert_eq!(list_uids(encoder, &in_network(0, PARTIAL)), ["trackmesh.00000001.10"]);
    assert_eq!(
        list_uids(encoder, &in_network(2, Scope::Global)),
        ["trackmesh.00000001.10.end", "trackmesh.00000002.10"]
    );
    let encoder = &mut EventEncoder::new(Some("north".parse().unwrap()));
    assert_eq!(list_uids(encoder, &in_network(1, Scope::Global)), ["north.10"]);
    assert!("a\"b".parse::<trackmesh_formats::cot::UidPrefix>().is_err());
}

#[test]
fn a_link_that_drops_half_of_each_batch_delivers_every_track_within_five_pictures() {
    let (mut event_encoder, mut record_encoder) = (EventEncoder::default(), create_encoder());
    let (mut uids, mut numbers) = (BTreeSet::new(), BTreeSet::new());
    let mut picture = build_picture(Scope::Global, 1..=300);
    for _ in 0..5 {
        picture.cycle = picture.cycle + 1;
        uids.extend(list_uids(&mut event_encoder, &picture).into_iter().take(150));
        let records = decode_tracks(&record_encoder.encode_picture(&picture));
        numbers.extend(records.iter().take(150).map(|record| record.number));
    }
    assert_eq!([uids.len(), numbers.len()], [300; 2]);
}

#[test]
fn displays_get_doubt_distress_and_an_unknown_age() {
    let mut picture = build_picture(Scope::Global, [10, 20]);
    let beacon = Transponder::new(TransponderId::Mmsi(970_010_808), TransponderStatus::Probable);
    let track = &mut picture.tracks[0];
    track.identity = Some(Identity { transponder: Some(beacon), ..Default::default() }.into());
    (track.possibly, track.observation_age_s) = ([TrackId(20)].into(), Track::UNKNOWN_AGE_S);
    let event = encode_events(&mut EventEncoder::default(), &picture).remove(1);
    for expected in
        ["970010808 DISTRESS PROBABLE POSSIBLY DUPLICATE", "age unknown", "possibly track 20"]
    {
        assert!(event.contains(expected), "expected {expected} in {event}");
    }
    let datagrams = create_encoder().encode_picture(&picture);
    assert_eq!(decode_tracks(&datagrams)[0].observation_age_s, None);
    let special_purpose =
        [&[13, 5][..], &970_010_808u32.to_be_bytes(), &[0, 0, 0, 0, 1, 0, 2]].concat();
    assert!(datagrams.concat().windows(13).any(|bytes| bytes == special_purpose));
}

fn add_mark(picture: &mut Picture, id: u64, name: &str, classification: Classification) {
    let fields = MarkFields {
        name: name.into(),
        classification,
        note: "a<b\n\u{ffff}".into(),
        watched: false,
    };
    let mark = Mark { track: TrackId(id), fields, edit_time: 0, has_stale_alarm: false, end: None };
    picture.annotations.marks.insert_record(mark.into());
}

fn set_mmsi(track: &mut Track, mmsi: u32) {
    let transponder = Transponder::new(TransponderId::Mmsi(mmsi), TransponderStatus::Confirmed);
    track.identity = Some(Identity { transponder: Some(transponder), ..Default::default() }.into());
}

#[test]
fn an_event_has_the_name_the_affiliation_and_the_note_of_its_mark_as_text() {
    use Classification::*;
    for (classification, letter) in
        [(Unknown, 'u'), (Friendly, 'f'), (Neutral, 'n'), (Suspect, 's'), (Hostile, 'h')]
    {
        let mut picture = build_picture(Scope::Global, [10]);
        add_mark(&mut picture, 10, "\"/><x>Måløy", classification);
        let event = encode_events(&mut EventEncoder::default(), &picture).remove(0);
        let event_type = format!(r#"type="a-{letter}-S""#);
        for expected in [
            &event_type,
            r#"callsign="&quot;/&gt;&lt;x&gt;Måløy""#,
            "track 10; note a&lt;b\n\u{fffd}<",
        ] {
            assert!(event.contains(expected), "expected {expected} in {event}");
        }
    }
}

#[test]
fn an_emergency_comes_first_and_is_cancelled_ten_times() {
    let (mut encoder, mut picture) = (EventEncoder::default(), build_unrotated_picture([10, 20]));
    set_mmsi(&mut picture.tracks[1], 970_010_808);
    let events = encode_events(&mut encoder, &picture);
    assert!(events[0].contains(r#"uid="trackmesh.20-9-1-1" type="b-a-o-tbl""#), "{events:?}");
    picture.tracks.pop();
    let is_cancelled = |_| {
        encode_events(&mut encoder, &picture)[0]
            .contains(r#"uid="trackmesh.20-9-1-1" type="b-a-o-can""#)
    };
    assert_eq!(Vec::from_iter((0..11).map(is_cancelled)), [&[true; 10][..], &[false]].concat());
}

fn encode_sentences(encoder: &mut PlotterEncoder, picture: &Picture) -> Vec<String> {
    let text = String::from_utf8(encoder.encode_picture(picture).concat()).unwrap();
    text.lines().inspect(|line| assert!(line.len() <= 80, "{line}")).map(String::from).collect()
}

#[test]
fn a_tll_target_has_its_warnings_and_its_number_is_reused_after_its_end_was_repeated() {
    let (encoder, mut picture) =
        (&mut PlotterEncoder::new(PlotterFormat::Tll), build_picture(PARTIAL, [10]));
    add_mark(&mut picture, 10, "a,b*$ø and a long name", Classification::Hostile);
    let sentence = encode_sentences(encoder, &picture).remove(0);
    let expected = "$RATLL,01,6342.6000,N,00731.2006,W,PART HOST A?B??? AND,080042.00,T,*";
    assert!(sentence.starts_with(expected), "{sentence}");
    let mut list_targets = |picture: &Picture| {
        let describe =
            |line: &String| [1, 8].map(|index| line.split(',').nth(index).unwrap()).concat();
        Vec::from_iter(encode_sentences(encoder, picture).iter().map(describe)).join(" ")
    };
    picture = build_picture(PARTIAL, [10, 20]);
    picture.tracks[0].age_cycles = 1;
    assert_eq!([(); 5].map(|()| list_targets(&picture)), ["01L 02T"; 5]);
    assert_eq!(list_targets(&build_picture(PARTIAL, [20, 30])), "02T 01T");
}

#[test]
fn ais_has_each_vessel_under_its_own_mmsi_or_a_substitute_and_repeats_its_name() {
    use trackmesh_formats::{nmea::Framer, transponder::AisDecoder};
    let (encoder, mut picture) =
        (&mut PlotterEncoder::new(PlotterFormat::Ais), build_picture(Scope::Global, [10, 20, 30]));
    set_mmsi(&mut picture.tracks[0], 257_000_001);
    picture.tracks[2].domain = Domain::Air;
    let mut decode_names = |picture: &Picture| {
        let lines = Framer::default().add_bytes(
            UnixTime(0),
            None,
            &encoder.encode_picture(picture).concat(),
        );
        let mut decoder = AisDecoder::default();
        let messages =
            Vec::from_iter(lines.iter().filter_map(|line| decoder.decode_line(line).unwrap()));
        let positions = Vec::from_iter(messages.iter().filter_map(|it| Some(it.fix?.position)));
        assert_eq!(positions, [picture.tracks[0].position; 2]);
        let names = messages.into_iter().filter(|it| it.fix.is_none());
        Vec::from_iter(names.map(|it| format!("{} {}", it.id, it.description.name)))
    };
    assert_eq!(decode_names(&picture), ["257000001 257000001", "199000020 20"]);
    add_mark(&mut picture, 20, "Trawler", Classification::Unknown);
    assert_eq!(decode_names(&picture), ["199000020 TRAWLER"]);
    assert_eq!((0..30).flat_map(|_| decode_names(&picture)).count(), 2);
}

fn build_distress_picture(scope: Scope, id: u64, distress: Option<Distress>) -> Picture {
    let mut picture = build_picture(scope, [id]);
    let address = TransponderId::Mmsi(257_000_001);
    let transponder =
        Transponder { distress, ..Transponder::new(address, TransponderStatus::Unverified) };
    picture.tracks[0].identity =
        Some(Identity { transponder: Some(transponder), ..Default::default() }.into());
    picture
}

/// Describes each alert as `ID!`, and each cancellation as `ID-`.
fn describe_emergencies(encoder: &mut EventEncoder, picture: &Picture) -> String {
    let describe = |event: &String| {
        let id = event.split_once(r#"uid="trackmesh."#)?.1.split_once("-9-1-1")?.0;
        Some(format!("{id}{}", if event.contains("b-a-o-can") { "-" } else { "!" }))
    };
    Vec::from_iter(encode_events(encoder, picture).iter().filter_map(describe)).join(" ")
}

#[test]
fn a_partial_picture_cancels_an_emergency_only_if_it_hears_the_transmitter_without_distress() {
    let (encoder, active) = (&mut EventEncoder::default(), Some(Distress::Active));
    for (picture, expected) in [
        (build_distress_picture(Scope::Global, 20, active), "20!"),
        (build_picture(PARTIAL, []), "20!"),
        (build_picture(PARTIAL, [20]), "20!"),
        (build_distress_picture(PARTIAL, 20, None), "20-"),
    ] {
        assert_eq!(describe_emergencies(encoder, &picture), expected);
    }
}

#[test]
fn the_emergency_of_a_partition_lasts_until_the_global_picture_has_its_transmitter() {
    let (encoder, active) = (&mut EventEncoder::default(), Some(Distress::Active));
    for (picture, expected) in [
        (build_distress_picture(PARTIAL, 30, active), "30!"),
        (build_picture(Scope::Global, []), "30!"),
        (build_distress_picture(Scope::Global, 20, active), "20! 30-"),
    ] {
        assert_eq!(describe_emergencies(encoder, &picture), expected);
    }
}

#[test]
fn a_new_encoder_cancels_a_ceased_emergency_and_sends_one_from_outside_its_area() {
    let (encoder, mut picture) = (&mut EventEncoder::default(), build_picture(Scope::Global, []));
    for (id, is_ongoing) in [(20, false), (30, true)] {
        picture.annotations.revision = id;
        picture.annotations.alarms.insert_record(Alarm {
            id,
            cause: AlarmCause::Distress { signal: DistressSignal::Sart, is_ongoing },
            track: TrackId(id),
            time: 0,
            sighting: Sighting::default(),
            overflow_count: 0,
            acknowledgement_time: None,
        });
    }
    let actual = Vec::from_iter((0..11).map(|_| describe_emergencies(encoder, &picture)));
    assert_eq!(actual, [&["30! 20-"; 10][..], &["30!"]].concat());
}

#[test]
fn a_substitute_mmsi_stays_with_its_track_and_passes_to_no_other() {
    use trackmesh_formats::{nmea::Framer, transponder::AisDecoder};
    let list_mmsis = |encoder: &mut PlotterEncoder, picture: &Picture| {
        let bytes = encoder.encode_picture(picture).concat();
        let (lines, mut decoder) =
            (Framer::default().add_bytes(UnixTime(0), None, &bytes), AisDecoder::default());
        let messages = lines.iter().filter_map(|line| decoder.decode_line(line).unwrap());
        Vec::from_iter(messages.filter(|it| it.fix.is_some()).map(|it| it.id))
    };
    let encoder = &mut PlotterEncoder::new(PlotterFormat::Ais);
    let [first, second, colliding] =
        [10, 20, 1_000_010].map(|id| build_picture(Scope::Global, [id]));
    let mut stale = first.clone();
    stale.tracks[0].age_cycles = 1;
    let expected = list_mmsis(encoder, &first);
    for other in [&stale, &second, &colliding] {
        assert!((0..60).all(|_| list_mmsis(encoder, other) != expected));
        assert_eq!(list_mmsis(encoder, &first), expected);
    }
    assert_eq!(
        list_mmsis(&mut PlotterEncoder::new(PlotterFormat::Ais), &second),
        list_mmsis(encoder, &second)
    );
}

#[test]
fn ais_omits_a_track_of_unknown_domain_that_is_too_fast_for_a_vessel() {
    let mut picture = build_picture(Scope::Global, [10]);
    picture.tracks[0].domain = Domain::Unknown;
    let message_counts = [100, 2000].map(|speed_dm_s| {
        picture.tracks[0].velocity_dm_s = [speed_dm_s, 0];
        PlotterEncoder::new(PlotterFormat::Ais).encode_picture(&picture).len()
    });
    assert_eq!(message_counts, [1, 0]);
}
