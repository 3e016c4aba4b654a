//! Prints binary stream frames beside their JSON form, for the test of the console's decoder.

use std::error::Error;

use serde_json::{Value, json};
use trackmesh_formats::annotations_json::AnnotationsJson;
use trackmesh_types::*;
use trackmesh_wire::{
    encode_picture, generate_sample_annotations, generate_sample_picture,
    stream::{StreamFrame, StreamHeader},
};

/// Consecutive cycles, gaps, and steps back as in a replay.
const CYCLE_STEPS: [u64; 14] = [0, 1, 2, 3, 4, 5, 25, 26, 3000, 7, 8, 9, 900_000, 900_001];
const FIRST_CYCLE: u64 = 1_800_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let (mut sample, mut base, mut records) = (None, None, Vec::new());
    for (index, step) in CYCLE_STEPS.into_iter().enumerate() {
        let cycle = Cycle(FIRST_CYCLE + step);
        let plain = generate_sample_picture(sample.as_ref(), cycle, 2000, 1);
        let mut picture = add_rare_values(plain.clone(), index);
        if let Some(Picture { annotations, .. }) = base.as_ref().filter(|_| index != 9) {
            picture.annotations = generate_sample_annotations(annotations, cycle);
            let alarm = *picture.annotations.alarms.last().ok_or("the sample has no alarm")?;
            let cause = AlarmCause::Distress { signal: DistressSignal::Epirb, is_ongoing: true };
            let track = picture.tracks[0].id;
            picture.annotations.alarms.insert_record(Alarm { id: 1 << 40, cause, track, ..alarm });
            let beacon = UnlocatedBeacon { mmsi: 972_000_001, receiver: NodeId(300) };
            let cause = AlarmCause::UnlocatedDistress { beacon, is_ongoing: true };
            picture.annotations.alarms.insert_record(Alarm { id: (1 << 40) + 1, cause, ..alarm });
            let kind = AlertKind::ALL[cycle.0 as usize % AlertKind::ALL.len()];
            let other = Some(track).filter(|_| cycle.0.is_multiple_of(2));
            let cause = AlarmCause::Alert { zone: 1 << 41, kind, other };
            picture.annotations.alarms.insert_record(Alarm { id: (1 << 40) + 2, cause, ..alarm });
            let cause = AlarmCause::create_overload(1 << 41, kind);
            picture.annotations.alarms.insert_record(Alarm { id: (1 << 40) + 3, cause, ..alarm });
            let addresses = [TransponderId::Mmsi(2_570_001), TransponderId::Icao(0xA2D6)];
            let addresses =
                addresses.into_iter().filter(|_| kind == AlertKind::WatchList).collect();
            let mut zone =
                Zone::clone(picture.annotations.zones.first().ok_or("the sample has no zone")?);
            (zone.id, zone.fields.kind) =
                (1 << 41, ZoneKind::Alert(AlertRule { addresses, ..AlertRule::new(kind) }));
            picture.annotations.zones.insert_record(zone.into());
        }
        let cursor = Some(Cursor::from_first_picture(PictureId::from_picture(&picture)));
        let changes = Changes { cursor, ..Changes::from_picture(&picture) };
        let mut text = Vec::new();
        trackmesh_formats::json::write_picture(&mut text, &picture, &changes)?;
        let header =
            StreamHeader::Picture { base: base.as_ref().map(|b: &Picture| b.cycle), changes };
        records.push(json!({
            "frame": StreamFrame { header, body: &encode_picture(&picture, base.as_ref()) }.encode(),
            "annotations": AnnotationsJson::new(&picture),
            "scope_name": picture.scope.to_string(),
            "picture": serde_json::from_slice::<Value>(&text)?,
        }));
        (sample, base) = (Some(plain), Some(picture));
    }
    println!("{}", Value::from(records));
    Ok(())
}

/// Gives picture `index` the values that a plain sample lacks, on other tracks in each picture.
fn add_rare_values(mut picture: Picture, index: usize) -> Picture {
    let partial_id = TrackId::first_partial(NodeId(65_000), Cycle(FIRST_CYCLE));
    // Dead reckoning depends on the latitude.
    for track in &mut picture.tracks {
        track.position.lat_e5 -= (track.id.0 % 16) as i32 * 1_015_000;
        track.position.lon_e5 -= (track.id.0 % 2) as i32 * 18_000_000;
    }
    let tracks = &mut picture.tracks[index / 2 * 8..];
    (tracks[0].domain, tracks[0].altitude_m) = (Domain::Air, Some(-20));
    (tracks[1].domain, tracks[1].altitude_m) = (Domain::Surface, None);
    (tracks[2].age_cycles, tracks[2].observation_age_s) = (40, 47);
    (tracks[3].velocity_dm_s, tracks[3].accuracy_m) = ([i16::MIN, i16::MAX], u32::MAX);
    tracks[4].origin = Some(TrackOrigin::Replaces(partial_id));
    tracks[5].origin = Some(TrackOrigin::SplitFrom(TrackId(3)));
    tracks[6].sources = [Source { radar: NodeId(65_000), boot: u32::MAX, number: 65_535 }].into();
    (tracks[7].velocity_dm_s, tracks[7].velocity_remainder) = ([3, -1], [-9, 7]);
    (tracks[8].domain, tracks[8].observation_age_s) = (Domain::Unknown, Track::UNKNOWN_AGE_S);
    tracks[9].possibly = [TrackId(3), partial_id][..1 + index % 2].into();
    add_identities(tracks, index);
    let radars = &mut picture.radars[index / 2..];
    radars[0] = RadarCoverage::create_unheard(radars[0].id);
    (radars[1].feed_ok, radars[1].feed_fault) = (false, Some(FeedFault::TrackerNogo));
    (radars[2].duty, radars[2].age_cycles) = (Duty::OffDuty, 90);
    (radars[3].domains.air, radars[4].domains.surface) = (false, false);
    picture.ended.push(EndedTrack { id: TrackId(1 << 40), reason: EndReason::Expired });
    picture.time = (picture.cycle - index as u64 * 1000).start_time();
    picture.epoch = EpochId(if index < 4 { 0 } else { u64::MAX - 7 });
    (picture.has_epoch_conflict, picture.is_time_confirmed) = (index == 5, index != 6);
    if index >= 10 {
        picture.scope = Scope::Partial { root: NodeId(65_000), since: Cycle(FIRST_CYCLE) };
        picture.tracks.iter_mut().for_each(|track| track.id.0 += partial_id.0);
    }
    picture
}

/// From one picture to the next, identities begin, end, and change only their status.
fn add_identities(tracks: &mut [Track], index: usize) {
    let ship = Description {
        name: "<B>\"NORD\" & CO".to_owned(),
        callsign: "LA1B".to_owned(),
        ship_type: Some(70),
        length_m: Some(183),
        ..Description::default()
    };
    let aircraft = Description {
        squawk: Some(0o23),
        has_military_emergency: (3..7).contains(&index),
        ..Description::default()
    };
    let status = TransponderStatus::ALL[index % TransponderStatus::ALL.len()];
    let create_transponder = |id| {
        let has_radar_squawk = status == TransponderStatus::Silent;
        let offset_m = if has_radar_squawk { 0 } else { 100 * index as u32 };
        Some(Transponder {
            is_duplicate: index > 6,
            offset_m,
            has_radar_squawk,
            is_on_ground: index == 3,
            is_altitude_geometric: index == 4,
            distress: [None, Some(Distress::Active), Some(Distress::Test)][index % 3],
            other_address: (id == TransponderId::Icao(0xA2D6) && index > 4)
                .then_some(TransponderId::Mmsi(111_257_001)),
            ..Transponder::new(id, status)
        })
    };
    let identities = [
        (create_transponder(TransponderId::Mmsi(2_570_001)), ship),
        (create_transponder(TransponderId::Icao(0xA2D6)), aircraft.clone()),
        (None, aircraft),
    ];
    for (track, (transponder, description)) in tracks.iter_mut().zip(identities) {
        track.identity = Some(Identity { transponder, description }.into());
    }
}
