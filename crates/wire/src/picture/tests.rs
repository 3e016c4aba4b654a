use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};
use trackmesh_types::*;

use super::{
    alignment::IdEdit,
    header::Outline,
    sections::{Sections, Version},
    *,
};
use crate::bits::BitReader;

fn generate_chain(picture_count: u64, track_count: usize) -> Vec<Picture> {
    let mut pictures: Vec<Picture> = Vec::new();
    for index in 0..picture_count {
        let cycle = Cycle(1_800_000_000 + index);
        pictures.push(generate_sample_picture(pictures.last(), cycle, track_count, 1));
    }
    pictures
}

/// Returns a keyframe of the first picture, and a delta for each later one.
fn encode_chain(pictures: &[Picture]) -> Vec<Vec<u8>> {
    let bases = [None].into_iter().chain(pictures.iter().map(Some));
    pictures.iter().zip(bases).map(|(picture, base)| encode_picture(picture, base)).collect()
}

/// Small IDs recur between pictures, and large ones test the limits.
fn any_id() -> impl Strategy<Value = TrackId> {
    prop_oneof![4 => 0..12u64, 1 => any::<u64>()].prop_map(TrackId)
}

fn any_position() -> impl Strategy<Value = FixedPoint> {
    any::<(i32, i32)>().prop_map(|(lat_e5, lon_e5)| FixedPoint { lat_e5, lon_e5 })
}

prop_compose! {
    fn any_transponder()(
        id in prop_oneof![any::<u32>().prop_map(TransponderId::Mmsi), Just(TransponderId::Icao(7))],
        status in prop::sample::select(TransponderStatus::ALL.to_vec()),
        (is_duplicate, offset_m) in any::<(bool, u32)>(),
        (is_on_ground, is_altitude_geometric) in any::<(bool, bool)>(),
        distress in option::of(prop_oneof![Just(Distress::Active), Just(Distress::Test)]),
        other_address in option::of(any::<u32>().prop_map(TransponderId::Icao)),
    ) -> Transponder {
        let has_radar_squawk = status == TransponderStatus::Silent && offset_m % 2 == 1;
        let offset_m = if has_radar_squawk { 0 } else { offset_m };
        Transponder { id, status, is_duplicate, offset_m, has_radar_squawk, is_on_ground, is_altitude_geometric, distress, other_address }
    }
}

prop_compose! {
    fn any_description()(
        (name, callsign) in any::<(String, String)>(),
        (squawk, ship_type, length_m) in any::<(Option<u16>, Option<u8>, Option<u16>)>(),
    ) -> Description {
        Description::from((name, callsign, squawk, ship_type, length_m))
    }
}

prop_compose! {
    fn any_identity()(
        transponder in option::of(any_transponder()),
        description in prop_oneof![Just(Description::default()), any_description()],
    ) -> std::sync::Arc<Identity> {
        Identity { transponder, description }.into()
    }
}

prop_compose! {
    fn any_track()(
        identity in option::of(any_identity()),
        id in any_id(),
        position in any_position(),
        (velocity_dm_s, velocity_remainder, altitude_m, accuracy_m, age_cycles) in any::<([i16; 2], [i8; 2], Option<i32>, u32, u32)>(),
        observation_age_s in any::<u32>(),
        domain in prop::sample::select(vec![Domain::Surface, Domain::Air, Domain::Unknown]),
        possibly in vec(any_id(), 0..=Track::MAX_POSSIBLY_COUNT),
        sources in vec(prop_oneof![(0..3u16, 0..2u32, 0..2u16), any::<(u16, u32, u16)>()], 0..5),
        origin in option::of(prop_oneof![
            any_id().prop_map(TrackOrigin::SplitFrom),
            any_id().prop_map(TrackOrigin::Replaces),
        ]),
    ) -> Track {
        let sources = sources
            .into_iter()
            .map(|(radar, boot, number)| Source { radar: NodeId(radar), boot, number })
            .collect();
        Track { id, domain, position, velocity_dm_s, velocity_remainder, altitude_m, accuracy_m, age_cycles, observation_age_s, sources, origin, possibly: possibly.into(), identity }
    }
}

prop_compose! {
    fn any_radar()(
        has_unit_track in any::<bool>(),
        id in any_id(),
        position in option::of(any_position()),
        (range_m, age_cycles, feed_ok) in any::<(u32, u32, bool)>(),
        has_barometric_altitude in any::<bool>(),
        domains in any::<(bool, bool)>().prop_map(|(surface, air)| DomainSet { surface, air }),
        feed_fault in option::of(prop::sample::select(FeedFault::ALL.to_vec())),
        duty in prop_oneof![Just(Duty::OnDuty), Just(Duty::OffDuty)],
    ) -> RadarCoverage {
        let id = NodeId(id.0 as u16);
        RadarCoverage {
            id, position, range_m, domains, has_barometric_altitude, age_cycles, feed_ok, feed_fault,
            duty, has_unit_track,
        }
    }
}

prop_compose! {
    fn any_record()(
        id in any_id(),
        (version, key_id, clock_offset_ms, track_count) in any::<([u8; 3], u32, i32, u32)>(),
        (heading_bias_cdeg, position_bias_m, clock_bias_cs) in any::<(i32, [i32; 2], i32)>(),
        (residual_m, unconfirmed_percent) in any::<(u32, u8)>(),
    ) -> RadarRecord {
        RadarRecord {
            id: NodeId(id.0 as u16), version, key_id, clock_offset_ms, track_count,
            heading_bias_cdeg, position_bias_m, clock_bias_cs, residual_m, unconfirmed_percent,
        }
    }
}

prop_compose! {
    fn any_control_state()(events in vec((0..6u64, any::<(u64, i32)>()), 0..4)) -> ControlState {
        let mut state = ControlState::default();
        for (key, (value, lat_e5)) in events {
            let (track, cycle) = (TrackId(key), Cycle(value));
            let error = (lat_e5 < 0).then(|| EditError::Conflict(value.to_string()));
            let origin = NodeId(key as u16);
            let outcome = EditOutcome { sequence: key, cycle, origin, request_id: !value, error };
            state.outcomes.insert_record(outcome);
            state.skipped_cycle_counts[key as usize % 4] = value as u32;
            state.merges.insert_record(TrackEvent { track, cycle, value: TrackId(value / 2) });
            state.mark_removals.insert_record(TrackEvent { track, cycle, value: () });
            state.zone_crossings.insert_record(TrackEvent { track, cycle, value });
            (state.expired_outcome_cycle, state.changed_zone_bits) = (Some(Cycle(key)), value);
            state.corrections.insert_record(trackmesh_types::SavedCorrection { radar: origin, boot: value as u32, applied_since: (lat_e5 < 0).then_some(cycle), codes: Some([lat_e5, !lat_e5, 0]), bias_codes: (lat_e5 > 0).then_some([0, lat_e5, 1]), displaced_from: (lat_e5 % 2 == 0).then_some((Default::default(), cycle)) });
            if lat_e5 % 3 == 1 {
                state.last_observations.insert_record(TrackEvent { track, cycle, value: () });
            }
            if lat_e5 % 3 == 0 {
                state.transponders.insert_record(trackmesh_types::SavedTransponder { track, interval_s: value as u8, fix_cycle: (lat_e5 < 0).then_some(cycle) });
            }
            if value % 3 == 0 {
                let period = Some(trackmesh_types::StatementPeriod { first_cycle: cycle, duration_cycles: lat_e5 as u32, is_change: lat_e5 < 0 });
                state.statements.insert_record(trackmesh_types::SavedStatements { track, transponder_periods: [period, None], radar_periods: [None, period] });
            }
            let value = FixedPoint { lat_e5, lon_e5: !lat_e5 };
            state.fresh_positions.insert_record(TrackEvent { track, cycle, value });
        }
        state
    }
}

prop_compose! {
    fn any_picture()(
        (cycle, previous_cycle, partition) in any::<(u64, Option<u64>, Option<(u16, u64)>)>(),
        (time, is_time_confirmed, epoch, has_epoch_conflict) in any::<(i64, bool, u64, bool)>(),
        tracks in vec(any_track(), 0..10),
        ended in vec((any_id(), prop_oneof![
            Just(EndReason::Lost),
            Just(EndReason::Expired),
            any_id().prop_map(|into| EndReason::Merged { into }),
        ]), 0..4),
        ending in vec((any_id(), any::<u64>().prop_map(Cycle)), 0..3),
        radars in vec(any_radar(), 0..5),
        (retired, records) in (vec(any_radar(), 0..3), vec(any_record(), 0..3)),
        next_track_id in any_id(),
        edit_cycles in vec((1..100u64).prop_map(Cycle), 0..6),
        control_state in any_control_state(),
    ) -> Picture {
        Picture {
            cycle: Cycle(cycle),
            time: UnixTime(time),
            is_time_confirmed,
            network_id: (epoch as u32).saturating_sub(1 << 31),
            epoch: EpochId(epoch),
            has_epoch_conflict,
            unlocated_beacons: Vec::from_iter((0..epoch % 3).map(|index| {
                trackmesh_types::UnlocatedBeacon { mmsi: (epoch >> index) as u32, receiver: NodeId(cycle as u16) }
            })),
            previous_cycle: previous_cycle.map(Cycle),
            scope: partition.map_or(Scope::Global, |(root, since)| {
                Scope::Partial { root: NodeId(root), since: Cycle(since) }
            }),
            tracks,
            ended: ended.into_iter().map(|(id, reason)| EndedTrack { id, reason }).collect(),
            ending,
            radars,
            roster: Roster { retired, records },
            annotations: edit_cycles.into_iter().fold(Default::default(), |previous, cycle| {
                generate_sample_annotations(&previous, cycle)
            }),
            control_state,
            root_state: Default::default(),
            next_track_id,
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_picture_round_trips_against_any_base(picture in any_picture(), base in option::of(any_picture())) {
        let bytes = encode_picture(&picture, base.as_ref());
        prop_assert_eq!(decode_picture(&bytes, base.as_ref()), Ok(picture.clone()));
        let unrelated_base = || picture.clone();
        let base = base.unwrap_or_else(unrelated_base);
        prop_assert_eq!(decode_picture_in_parallel(&bytes, base.clone()), Ok(picture.clone()));
        prop_assert_eq!(decode_picture_in_place(&bytes, base), Ok(picture));
    }

    #[test]
    fn mutated_bytes_never_panic(
        picture in any_picture(),
        base in any_picture(),
        mutations in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = encode_picture(&picture, Some(&base));
        for (index, value) in mutations {
            *index.get_mut(&mut bytes) = value;
        }
        if let Ok(decoded) = decode_picture(&bytes, Some(&base)) {
            prop_assert_eq!(read_picture_header(&bytes).map(|header| header.cycle), Ok(decoded.cycle));
        }
        prop_assert_eq!(decode_picture_in_place(&bytes, base.clone()), decode_picture(&bytes, Some(&base)));
        prop_assert_eq!(decode_picture_in_parallel(&bytes, base.clone()).ok(), decode_picture(&bytes, Some(&base)).ok());
        let mut cursor = TrackCursor::new(TrackId(3));
        prop_assert!(cursor.advance(&encode_picture(&base, None)).is_ok());
        let _ = cursor.advance(&bytes);
    }

    #[test]
    fn arbitrary_bytes_are_refused(tail in vec(any::<u8>(), 0..200)) {
        let bytes = [&[Version::CURRENT as u8, tail.len() as u8 / 2, 0, 0, 0], &tail[..]].concat();
        prop_assert!(decode_picture(&bytes, None).is_err());
    }
}

#[test]
fn every_truncation_is_refused() {
    let bytes = encode_picture(&generate_chain(1, 20)[0], None);
    assert!((0..bytes.len()).all(|length| decode_picture(&bytes[..length], None).is_err()));
}

#[test]
fn an_optional_section_with_an_unknown_tag_is_skipped() {
    let picture = generate_chain(1, 20).remove(0);
    let mut bytes = encode_picture(&picture, None);
    assert_eq!(bytes.pop(), Some(0), "the count of optional sections");
    bytes.extend([1, 200, 3, 0, 0, 0, 7, 7, 7]);
    assert_eq!(decode_picture(&bytes, None), Ok(picture));
}

#[test]
fn a_delta_is_refused_without_its_base() {
    let pictures = generate_chain(3, 10);
    let bytes = encode_picture(&pictures[2], Some(&pictures[1]));
    assert_eq!(read_picture_header(&bytes).unwrap().base_cycle, Some(pictures[1].cycle));
    for base in [None, Some(&pictures[0])] {
        assert_eq!(
            decode_picture(&bytes, base),
            Err(crate::DecodeError::InvalidField("base cycle"))
        );
    }
}

#[test]
fn a_minute_of_pictures_takes_under_five_bytes_per_track() {
    let pictures = generate_chain(60, 2000);
    let encoded = encode_chain(&pictures);
    for (pair, bytes) in pictures.windows(2).zip(&encoded[1..]) {
        assert_eq!(decode_picture(bytes, Some(&pair[0])).as_ref(), Ok(&pair[1]));
        assert_eq!(decode_picture_in_parallel(bytes, pair[0].clone()).as_ref(), Ok(&pair[1]));
        assert_eq!(decode_picture_in_place(bytes, pair[0].clone()).as_ref(), Ok(&pair[1]));
    }
    assert!(encoded.iter().map(Vec::len).sum::<usize>() < 5 * 60 * 2000);
}

#[test]
fn a_track_cursor_agrees_with_the_full_decoder() {
    let pictures = generate_chain(30, 700);
    let encoded = encode_chain(&pictures);
    for id in (1..pictures[29].next_track_id.0).step_by(3).map(TrackId) {
        let mut cursor = TrackCursor::new(id);
        for (picture, bytes) in pictures.iter().zip(&encoded) {
            let expected_end = picture.ended.iter().find(|end| end.id == id).map(|end| end.reason);
            assert_eq!(cursor.advance(bytes), Ok(expected_end));
            assert_eq!(cursor.get_track(), picture.find_track(id));
        }
    }
}

#[test]
fn a_picture_that_is_encoded_in_parallel_decodes_to_itself() {
    let pictures = generate_chain(2, MIN_PARALLEL_TRACK_COUNT + 1000);
    let bytes = encode_chain(&pictures);
    assert_eq!(decode_picture(&bytes[0], None).as_ref(), Ok(&pictures[0]));
    assert_eq!(decode_picture(&bytes[1], Some(&pictures[0])).as_ref(), Ok(&pictures[1]));
}

#[test]
fn lists_of_several_parts_round_trip_in_any_order_and_with_long_gaps() {
    let pictures = generate_chain(2, 6000);
    let edits: [fn(&mut Vec<Track>); 5] = [
        |_| {},
        |tracks| tracks.reverse(),
        |tracks| tracks.rotate_left(1500),
        |tracks| drop(tracks.drain(100..5500)),
        |tracks| tracks.clear(),
    ];
    for (edit_base, edit_picture) in edits.into_iter().flat_map(|a| edits.map(|b| (a, b))) {
        let [mut base, mut picture] = [0, 1].map(|index| pictures[index].clone());
        edit_base(&mut base.tracks);
        edit_picture(&mut picture.tracks);
        let bytes = encode_picture(&picture, Some(&base));
        assert!(decode_picture(&bytes, Some(&base)).as_ref() == Ok(&picture));
        assert!(decode_picture_in_parallel(&bytes, base.clone()).as_ref() == Ok(&picture));
        // An edit of sorted lists is minimal, wherever the parts begin.
        if [&base, &picture].iter().all(|it| it.tracks.is_sorted_by_key(|track| track.id)) {
            let mut sections = Sections::new(&bytes).unwrap();
            let reader = &mut BitReader::new(sections.take_section().unwrap());
            let actual = Outline::read(reader, Version::CURRENT).unwrap().track_edit;
            let expected = IdEdit::compute(&base.tracks, &picture.tracks, |track| track.id.0);
            assert_eq!(actual.inserted_ids, expected.inserted_ids);
        }
    }
}
