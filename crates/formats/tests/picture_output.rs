//! Pins the JSON, GeoJSON and CSV forms of a picture.

use serde_json::{Value, json};
use trackmesh_formats::{geojson, json, track_table::TableWriter};
use trackmesh_types::*;

fn build_picture() -> Picture {
    let source = |radar, boot, number| Source { radar: NodeId(radar), boot, number };
    let track = Track {
        id: TrackId(48_211),
        domain: Domain::Air,
        position: FixedPoint { lat_e5: 6_371_000, lon_e5: -752_001 },
        velocity_dm_s: [-300, 400],
        velocity_remainder: [0; 2],
        altitude_m: Some(900),
        accuracy_m: 11,
        age_cycles: 2,
        observation_age_s: 3,
        sources: [source(17, 1, 4012), source(230, 2, 77)].into(),
        origin: Some(TrackOrigin::SplitFrom(TrackId(5))),
        possibly: Box::default(),
        identity: None,
    };
    let reason = EndReason::Merged { into: TrackId(47_002) };
    let position = FixedPoint { lat_e5: 6_369_000, lon_e5: 741_000 };
    Picture {
        time: UnixTime(1_800_000_040_000_000),
        epoch: EpochId(0xAB),
        tracks: vec![track],
        ended: vec![EndedTrack { id: TrackId(48_190), reason }],
        radars: vec![
            RadarCoverage {
                domains: DomainSet { surface: false, air: true },
                feed_ok: false,
                feed_fault: Some(FeedFault::TrackerNogo),
                ..RadarCoverage::create_watching(NodeId(17), position, 12_000)
            },
            RadarCoverage { duty: Duty::OffDuty, ..RadarCoverage::create_unheard(NodeId(18)) },
        ],
        next_track_id: TrackId(48_212),
        ..Picture::create_empty(Cycle(1_800_000_042), Scope::Global)
    }
}

#[test]
fn json_has_the_documented_members() {
    let (picture, mut bytes) = (build_picture(), Vec::new());
    json::write_picture(&mut bytes, &picture, &Changes::from_picture(&picture)).unwrap();
    let expected = json!({
        "cycle": 1_800_000_042, "time": 1_800_000_040, "scope": "global", "reset": false,
        "cursor": "00000000000000ab.global.1800000042.1800000042",
        "epoch": "00000000000000ab", "time_confirmed": true,
        "tracks": [{
            "id": "48211", "domain": "air", "lat": 63.71, "lon": -7.52001, "alt_m": 900,
            "speed_mps": 50.0, "course_deg": 323.1, "accuracy_m": 11, "stale": true,
            "age_cycles": 2, "observation_age_s": 3,
            "sources": [[17, 1, 4012], [230, 2, 77]], "split_from": "5",
        }],
        "ended": [{"id": "48190", "reason": "merged", "into": "47002"}],
        "radars": [{
            "id": 17, "lat": 63.69, "lon": 7.41, "range_km": 12.0, "domains": ["air"],
            "age_cycles": 0, "feed_ok": false, "feed_fault": "tracker_nogo", "duty": "on_duty",
        }],
        "unlocated_radars": [{
            "id": 18, "domains": ["air", "surface"], "age_cycles": u32::MAX, "never_heard": true,
            "feed_ok": false, "duty": "off_duty",
        }],
    });
    assert_eq!(serde_json::from_slice::<Value>(&bytes).unwrap(), expected);
}

#[test]
fn json_and_csv_state_doubt_and_unknown_values() {
    let mut picture = build_picture();
    (picture.is_time_confirmed, picture.has_epoch_conflict) = (false, true);
    let track = &mut picture.tracks[0];
    (track.domain, track.observation_age_s) = (Domain::Unknown, Track::UNKNOWN_AGE_S);
    track.possibly = [TrackId(7), TrackId(3)].into();
    let transponder = Some(Transponder {
        is_on_ground: true,
        distress: Some(Distress::Test),
        other_address: Some(TransponderId::Mmsi(111_257_001)),
        ..Transponder::new(TransponderId::Icao(0xA2D6), TransponderStatus::Probable)
    });
    track.identity = Some(Identity { transponder, ..Default::default() }.into());
    let [mut json, mut table] = [Vec::new(), Vec::new()];
    json::write_picture(&mut json, &picture, &Changes::default()).unwrap();
    let document: Value = serde_json::from_slice(&json).unwrap();
    assert_eq!([&document["time_confirmed"], &document["epoch_conflict"]], [false, true]);
    let identity = json!({
        "mmsi": "111257001", "icao": "00A2D6", "transponder": "probable", "distress": "test",
        "on_ground": true,
    });
    assert_eq!(
        ["domain", "observation_age_s", "possibly", "identity"]
            .map(|key| &document["tracks"][0][key]),
        [&json!("unknown"), &Value::Null, &json!(["7", "3"]), &identity]
    );
    let mut writer = TableWriter::new(&mut table).unwrap();
    writer.write_picture(&picture).unwrap();
    writer.finish().unwrap();
    let row = csv::Reader::from_reader(&table[..]).records().next().unwrap().unwrap();
    let fields = [4, 16, 24, 28, 29, 30].map(|column| &row[column]);
    assert_eq!(fields, ["unknown", "", "probable", "7 3", "test", "true"]);
}

#[test]
fn a_geojson_collection_is_valid_for_any_number_of_pictures() {
    for picture_count in 0..3 {
        let mut bytes = Vec::new();
        let mut writer = geojson::CollectionWriter::new(&mut bytes).unwrap();
        (0..picture_count).for_each(|_| writer.write_picture(&build_picture()).unwrap());
        writer.finish().unwrap();
        let collection: Value = serde_json::from_slice(&bytes).unwrap();
        let features = collection["features"].as_array().unwrap();
        assert_eq!(features.len(), picture_count);
        for feature in features {
            assert_eq!(feature["type"], "Feature");
            assert_eq!(
                feature["geometry"],
                json!({"type": "Point", "coordinates": [-7.52001, 63.71]})
            );
            assert_eq!(feature["properties"]["scope"], "global");
            assert_eq!(feature["properties"]["stale"], true);
        }
    }
}

#[test]
fn csv_rows_match_the_header() {
    let mut bytes = Vec::new();
    let mut writer = TableWriter::new(&mut bytes).unwrap();
    writer.write_picture(&build_picture()).unwrap();
    writer.finish().unwrap();
    let expected = "cycle,time,scope,id,domain,lat,lon,alt_m,speed_mps,course_deg,accuracy_m,\
        stale,age_cycles,sources,split_from,replaces,observation_age_s,\
        mmsi,icao,name,callsign,squawk,ship_type,length_m,transponder,duplicate,offset_m,radar_squawk,\
        possibly,distress,on_ground,epoch,suppressed,mark_name,classification,note,watched,alarms\n\
        1800000042,2027-01-15T08:00:40Z,global,48211,air,63.71,-7.52001,900,50.0,323.1,11,\
        true,2,17/1/4012 230/2/77,5,,3,,,,,,,,,,,,,,,00000000000000ab,,,,,,\n";
    assert_eq!(String::from_utf8(bytes).unwrap(), expected);
}

#[test]
fn csv_shows_that_a_radar_states_the_squawk_of_a_silent_transponder() {
    let transponder = Some(Transponder {
        has_radar_squawk: true,
        ..Transponder::new(TransponderId::Mmsi(2_570_001), TransponderStatus::Silent)
    });
    let (mut picture, mut table) = (build_picture(), Vec::new());
    picture.tracks[0].identity =
        Some(Identity { transponder, description: Description::default() }.into());
    let mut writer = TableWriter::new(&mut table).unwrap();
    writer.write_picture(&picture).unwrap();
    writer.finish().unwrap();
    let row = csv::Reader::from_reader(&table[..]).records().next().unwrap().unwrap();
    assert_eq!(row.get(27), Some("true"));
}

#[test]
fn a_slow_steady_track_keeps_its_course_and_speed() {
    const MPS_PER_KNOT: f64 = 1852.0 / 3600.0;
    let mut track = build_picture().tracks[0].clone();
    for (speed_kn, course_deg) in
        [1.0, 2.6].into_iter().flat_map(|kn| (1..360).map(move |deg| (kn, f64::from(deg))))
    {
        let (sin, cos) = course_deg.to_radians().sin_cos();
        let velocity_mps = [sin, cos].map(|share| share * speed_kn * MPS_PER_KNOT);
        (track.velocity_dm_s, track.velocity_remainder) =
            Track::quantize_velocity(velocity_mps, true);
        assert!((track.course_deg() - course_deg).abs() < 0.5, "{speed_kn} kn, {course_deg}°");
        assert!((track.speed_mps() / MPS_PER_KNOT - speed_kn).abs() < 0.01);
        assert_eq!(Track::quantize_velocity(velocity_mps, false).1, [0; 2]);
    }
}

#[test]
fn the_text_of_a_transponder_stays_text_in_json_csv_and_cot() {
    let name = "=A1&\"<B>\",'C".to_owned();
    let id = TransponderId::Mmsi(2_570_001);
    let status = TransponderStatus::Disagrees;
    let identity = Identity {
        transponder: Some(Transponder { offset_m: 400, ..Transponder::new(id, status) }),
        description: Description { name: name.clone(), squawk: Some(0o23), ..Default::default() },
    };
    let mut picture = build_picture();
    picture.tracks[0].identity = Some(identity.into());
    let [mut json, mut table] = [Vec::new(), Vec::new()];
    trackmesh_formats::json::write_picture(&mut json, &picture, &Changes::default()).unwrap();
    let expected = serde_json::json!({
        "mmsi": "002570001", "transponder": "disagrees", "offset_m": 400, "name": name, "squawk": "0023",
    });
    let document: serde_json::Value = serde_json::from_slice(&json).unwrap();
    assert_eq!(document["tracks"][0]["identity"], expected);
    let mut writer = TableWriter::new(&mut table).unwrap();
    writer.write_picture(&picture).unwrap();
    writer.finish().unwrap();
    let row = csv::Reader::from_reader(&table[..]).records().next().unwrap().unwrap();
    assert_eq!([&row[17], &row[19], &row[24]], ["002570001", &format!("'{name}"), "disagrees"]);
    let event = trackmesh_formats::cot::EventEncoder::default().encode_picture(&picture).remove(0);
    let event = String::from_utf8(event).unwrap();
    assert!(
        event.contains("callsign=\"=A1&amp;&quot;&lt;B&gt;&quot;,&apos;C DISAGREES"),
        "{event}"
    );
    assert!(!event.contains("<B>"), "{event}");
}
