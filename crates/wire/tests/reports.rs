//! Round trips, sizes and robustness of the report encodings.

use std::collections::BTreeSet;

use proptest::{prelude::*, test_runner::RngSeed};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64;
use trackmesh_types::*;
use trackmesh_wire::{
    ClusterMessage, DecodeError, MAX_BASE_AGE_CYCLES, RadarMessage, Report, ReportDecoder,
    ReportEncoder, read_message_id, read_track_count,
};

const CYCLE: Cycle = Cycle(1_800_000_000);
const ORIGIN: FixedPoint = FixedPoint { lat_e5: -6_300_000, lon_e5: 17_999_999 };
const SENDER: NodeId = NodeId(599);
const MAX_BYTES: usize = 1150;

/// Returns a report of the default sensor model, with a quarter of air tracks and 1% new tracks.
fn generate_radar_report(track_count: u16) -> RadarReport {
    let mut rng = Pcg64::seed_from_u64(1);
    let tracks = (0..track_count).map(|index| {
        let is_air = rng.random_bool(0.25);
        let max_speed = if is_air { 200.0 } else { 15.0 };
        let position_m: [f64; 2] = [(); 2].map(|()| rng.random_range(-8e3..8e3));
        ReportedTrack {
            key: match index % 100 {
                0 => TrackKey::Unlabelled(index),
                1 => TrackKey::Tentative(TrackId(u64::from(index) * 20), index),
                _ => TrackKey::Labelled(TrackId(u64::from(index) * 20 + rng.random_range(0..20))),
            },
            domain: if is_air { Domain::Air } else { Domain::Surface },
            position_m,
            velocity_mps: [(); 2].map(|()| rng.random_range(-max_speed..max_speed)),
            altitude_m: is_air.then(|| rng.random_range(100.0..1e4)),
            prediction_s: 0.0,
            acceleration_mps2: 0.0,
            is_steady: false,
            is_redundant: false,
            ages: SourceAges::default(),
            range_sigma_m: 15.0,
            cross_range_sigma_m: (position_m[0].hypot(position_m[1]) * 0.0035).max(10.0),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        }
    });
    let reporter = Reporter { radar: SENDER, boot: 3, label_version: CYCLE - 1 };
    RadarReport {
        cycle: CYCLE,
        reporter,
        origin: ORIGIN,
        bias: BiasEstimate::default(),
        tracker_lag_s: 0.0,
        has_slant_velocities: false,
        is_realigned: false,
        tracks: tracks.collect(),
    }
}

fn generate_cluster_report(track_count: u16) -> ClusterReport {
    let RadarReport { reporter, tracks, .. } = generate_radar_report(track_count);
    let tracks = tracks.iter().map(|track| ClusterTrack {
        label: track.key.get_label(),
        estimate: Estimate {
            domain: track.domain,
            position_m: track.position_m,
            velocity_mps: track.velocity_mps,
            altitude_m: track.altitude_m,
            position_covariance: Covariance {
                xx: 100.0,
                xy: -30.0,
                yy: 10.0 * track.cross_range_sigma_m,
            },
            velocity_variance: 0.25,
            altitude_variance: 900.0,
            ..Estimate::default()
        },
        members: (track.position_m[0] > 7e3 || track.key.get_number().is_some())
            .then_some(Member { reporter, number: track.key.get_number(), ages: track.ages })
            .into_iter()
            .collect(),
    });
    ClusterReport { cycle: CYCLE, origin: ORIGIN, tracks: tracks.collect() }
}

/// Moves the radar and its tracks on by one cycle, with the noise of the default sensor model.
fn advance_report(report: &mut RadarReport, rng: &mut Pcg64) {
    report.cycle = report.cycle + 1;
    report.origin.lat_e5 += 10;
    for track in &mut report.tracks {
        track.position_m[1] -= 11.1;
        for axis in 0..2 {
            track.position_m[axis] += track.velocity_mps[axis] + rng.random_range(-22.0..22.0);
            track.velocity_mps[axis] += rng.random_range(-1.0..1.0);
        }
    }
}

fn to_message(report: &RadarReport) -> RadarMessage {
    RadarMessage::from(report.clone())
}

fn decode_all<M: Report>(decoder: &mut ReportDecoder<M>, messages: &[Vec<u8>]) -> Vec<M> {
    assert!(messages.iter().all(|message| message.len() <= MAX_BYTES));
    messages.iter().map(|message| decoder.decode(message).unwrap()).collect()
}

fn assert_within_quarter_sigma(decoded: &[RadarMessage], expected: &RadarReport) {
    let mut tracks: Vec<_> = decoded.iter().flat_map(|part| &part.report.tracks).collect();
    let mut expected_tracks: Vec<_> = expected.tracks.iter().collect();
    tracks.sort_by_key(|track| track.key);
    expected_tracks.sort_by_key(|track| track.key);
    assert_eq!(tracks.len(), expected_tracks.len());
    for (actual, expected) in tracks.into_iter().zip(expected_tracks) {
        assert_eq!((actual.key, actual.domain), (expected.key, expected.domain));
        assert_eq!(actual.is_redundant, expected.is_redundant);
        assert!((actual.position_m[1] - expected.position_m[1]).abs() <= 10.0 / 4.0);
        assert!((actual.velocity_mps[0] - expected.velocity_mps[0]).abs() <= 1.0 / 4.0);
        assert!(
            (actual.altitude_m.unwrap_or(0.0) - expected.altitude_m.unwrap_or(0.0)).abs()
                <= 60.0 / 4.0
        );
        assert!((actual.cross_range_sigma_m / expected.cross_range_sigma_m - 1.0).abs() < 0.07);
    }
}

#[test]
fn the_tracker_lag_and_the_realignment_flag_round_trip() {
    for (tracker_lag_s, is_realigned) in [(0.0, false), (0.0, true), (2.0, false), (2.0, true)] {
        let report = RadarReport { tracker_lag_s, is_realigned, ..generate_radar_report(3) };
        let messages = ReportEncoder::new(SENDER).encode(None, &to_message(&report), MAX_BYTES);
        let decoded: Vec<RadarMessage> = decode_all(&mut ReportDecoder::default(), &messages);
        assert_eq!(decoded[0].report.is_realigned, is_realigned);
        assert!((decoded[0].report.tracker_lag_s - tracker_lag_s).abs() < 0.2);
    }
}

#[test]
fn both_kinds_of_report_state_whether_they_are_deferred() {
    fn round_trip<M: Report>(message: M) -> M {
        let messages = ReportEncoder::new(SENDER).encode(None, &message, MAX_BYTES);
        ReportDecoder::default().decode(&messages[0]).unwrap()
    }
    for is_deferred in [false, true] {
        let radar = round_trip(RadarMessage { is_deferred, ..generate_radar_report(3).into() });
        let head = round_trip(ClusterMessage { is_deferred, ..generate_cluster_report(3).into() });
        assert_eq!([radar.is_deferred, head.is_deferred], [is_deferred; 2]);
    }
}

#[test]
fn a_row_that_repeats_its_tentative_source_costs_no_more_than_a_fused_one() {
    let count_bytes = |has_sources: bool| {
        let mut report = generate_cluster_report(200);
        report.tracks.retain(|track| track.label.is_some());
        for (index, track) in (0..).zip(&mut report.tracks) {
            let boot = 30_000_000 + 9973 * u32::from(index % 10u16);
            let reporter = Reporter { radar: NodeId(index % 10), boot, label_version: CYCLE };
            let member = Member { reporter, number: Some(index * 41), ages: SourceAges::default() };
            track.members = Vec::from_iter(has_sources.then_some(member));
        }
        let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
        let [_, byte_count] = [CYCLE, CYCLE + 1].map(|cycle| {
            let message = ClusterMessage::from(ClusterReport { cycle, ..report.clone() });
            let messages = encoder.encode(None, &message, MAX_BYTES);
            let decoded: Vec<ClusterMessage> = decode_all(&mut decoder, &messages);
            let tracks = decoded.iter().flat_map(|part| &part.report.tracks);
            assert!(
                tracks.map(|track| &track.members).eq(report.tracks.iter().map(|t| &t.members))
            );
            messages.iter().map(Vec::len).sum::<usize>()
        });
        byte_count
    };
    assert!(count_bytes(true) <= count_bytes(false) + 4);
}

#[test]
fn a_large_value_is_decoded_or_refused_but_never_clamped() {
    let decode_position = |east_m: f64| {
        let mut report = generate_radar_report(1);
        report.tracks[0].position_m[0] = east_m;
        let messages = ReportEncoder::new(SENDER).encode(None, &to_message(&report), MAX_BYTES);
        let decoded = ReportDecoder::<RadarMessage>::default().decode(&messages[0]);
        decoded.map(|message| (message.report.tracks[0].position_m[0] / 100.0).round() * 100.0)
    };
    assert_eq!(decode_position(5.6e6), Ok(5.6e6));
    assert!(matches!(decode_position(5e7), Err(DecodeError::InvalidField(_))));
}

#[test]
fn a_radar_track_takes_under_7_bytes_at_first_and_under_2_5_later() {
    let mut report = generate_radar_report(3000);
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    let mut rng = Pcg64::seed_from_u64(2);
    for max_bytes_per_track in [7.0, 2.5, 2.5, 2.5, 2.5, 2.5] {
        let absences = vec![
            Absence::Ended { radar: SENDER, boot: 3, end: SourceEnd { number: 7, sequence: 900 } },
            Absence::Coasting(TrackId::first_partial(NodeId(3), CYCLE)),
            Absence::Request(SENDER),
            Absence::Waiting([-300, 12]),
            Absence::Waiting([7, -190]),
        ];
        let message = RadarMessage { report: report.clone(), absences, is_deferred: false };
        let messages = encoder.encode(None, &message, MAX_BYTES);
        let bytes_per_track = messages.iter().map(Vec::len).sum::<usize>() as f64 / 3000.0;
        assert!(bytes_per_track < max_bytes_per_track, "{bytes_per_track} bytes");
        let decoded: Vec<RadarMessage> = decode_all(&mut decoder, &messages);
        assert!(
            decoded.iter().all(|part| (part.report.reporter, part.report.origin)
                == (report.reporter, report.origin))
        );
        assert!(decoded.iter().flat_map(|part| &part.absences).eq(&message.absences));
        assert_within_quarter_sigma(&decoded, &report);
        advance_report(&mut report, &mut rng);
    }
}

#[test]
fn constants_travel_only_when_they_change() {
    let (mut report, mut rng) = (generate_radar_report(12), Pcg64::seed_from_u64(2));
    report.tracks.drain(..2);
    report.reporter.boot = 32_774_400;
    report.bias.mean = Bias { heading_deg: 0.25, position_m: [12.0, -7.5], clock_s: 0.125 };
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    for index in 0..6 {
        advance_report(&mut report, &mut rng);
        if index == 3 {
            (report.bias.mean.position_m[0], report.tracker_lag_s) = (-40.0, 2.0);
            report.tracks.iter_mut().for_each(|track| track.range_sigma_m = 30.0);
        }
        let bytes = encoder.encode(None, &to_message(&report), MAX_BYTES).remove(0);
        assert!([0, 3].contains(&index) || bytes.len() <= 36 + 2 * 10, "{} bytes", bytes.len());
        let RadarMessage { report: decoded, .. } = decoder.decode(&bytes).unwrap();
        let list_constants = |it: &RadarReport| {
            (it.reporter, it.origin, it.bias.mean, it.tracker_lag_s, it.tracks[0].range_sigma_m)
        };
        assert_eq!(list_constants(&decoded), list_constants(&report));
    }
}

#[test]
fn a_message_whose_base_was_lost_is_resent_in_full_once() {
    let mut report = generate_radar_report(100);
    let (mut encoder, mut decoder) =
        (ReportEncoder::new(SENDER), ReportDecoder::<RadarMessage>::default());
    encoder.encode(None, &to_message(&report), MAX_BYTES);
    advance_report(&mut report, &mut Pcg64::seed_from_u64(2));
    let messages = encoder.encode(None, &to_message(&report), MAX_BYTES);
    assert_eq!(decoder.decode(&messages[0]), Err(DecodeError::MissingBase));

    encoder
        .apply_receipt(None, &decoder.create_receipt(read_message_id(&messages[0]).unwrap(), true));
    let (receiver, message) = encoder.take_for_resend(report.cycle, 0).unwrap();
    let decoded = decode_all(&mut decoder, &encoder.encode(receiver, &message, MAX_BYTES));
    assert_within_quarter_sigma(&decoded, &message.report);
    assert!(encoder.take_for_resend(report.cycle, 0).is_none());
}

/// A sender restarts within a cycle, and the receiver discards its second message 0 as a duplicate.
#[test]
fn a_message_is_not_decoded_against_another_message_with_the_id_of_its_base() {
    for track_count in [100, 99, 40] {
        let (mut report, mut rng) = (generate_radar_report(100), Pcg64::seed_from_u64(2));
        let mut decoder = ReportDecoder::<RadarMessage>::default();
        let mut first_report = report.clone();
        first_report.tracks.iter_mut().for_each(|track| track.position_m[0] += 5000.0);
        let first_messages =
            ReportEncoder::new(SENDER).encode(None, &to_message(&first_report), MAX_BYTES);
        decode_all(&mut decoder, &first_messages);

        let mut encoder = ReportEncoder::new(SENDER);
        report.tracks.truncate(track_count);
        encoder.encode(None, &to_message(&report), MAX_BYTES);
        advance_report(&mut report, &mut rng);
        let bytes = encoder.encode(None, &to_message(&report), MAX_BYTES).remove(0);
        assert_eq!(decoder.decode(&bytes).err(), Some(DecodeError::MissingBase));

        let receipt = decoder.create_receipt(read_message_id(&bytes).unwrap(), true);
        encoder.apply_receipt(None, &receipt);
        let (_, resent) = encoder.take_for_resend(report.cycle, 0).unwrap();
        advance_report(&mut report, &mut rng);
        for expected in [resent.report, report] {
            let messages = encoder.encode(None, &to_message(&expected), MAX_BYTES);
            assert_within_quarter_sigma(&decode_all(&mut decoder, &messages), &expected);
        }
    }
}

#[test]
fn with_restarts_and_lost_delayed_and_repeated_messages_every_decoded_track_is_right() {
    let (mut report, mut rng) = (generate_radar_report(300), Pcg64::seed_from_u64(5));
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    report.tracks.iter_mut().for_each(|track| track.range_sigma_m = 10.0);
    let (mut in_flight, mut decoded_count) = (Vec::new(), 0);
    for _ in 0..200 {
        advance_report(&mut report, &mut rng);
        decoder.remove_old_messages(report.cycle);
        for has_restarted in [false, true].into_iter().take(1 + usize::from(rng.random_bool(0.2))) {
            if has_restarted {
                encoder = ReportEncoder::new(SENDER);
            }
            let mut sent = report.clone();
            sent.tracks.retain(|_| rng.random_bool(0.8));
            for bytes in encoder.encode(None, &to_message(&sent), 600) {
                let copy_count = [0, 1, 1, 1, 1, 1, 1, 1, 2, 2][rng.random_range(0..10)];
                in_flight.extend(std::iter::repeat_n((bytes, sent.clone()), copy_count));
            }
        }
        let mut arrivals: Vec<_> = in_flight.extract_if(.., |_| rng.random_bool(0.9)).collect();
        arrivals.shuffle(&mut rng);
        for (bytes, mut expected) in arrivals {
            match decoder.decode(&bytes) {
                Ok::<RadarMessage, _>(message) => {
                    let keys = BTreeSet::from_iter(message.report.tracks.iter().map(|t| t.key));
                    expected.tracks.retain(|track| keys.contains(&track.key));
                    assert_within_quarter_sigma(&[message], &expected);
                    decoded_count += keys.len();
                }
                Err(error) => {
                    assert_eq!(error, DecodeError::MissingBase);
                    let receipt = decoder.create_receipt(read_message_id(&bytes).unwrap(), false);
                    encoder.apply_receipt(None, &receipt);
                }
            }
        }
    }
    assert!(decoded_count > 200 * 240 / 2, "{decoded_count} tracks");
}

/// Returns the size of `messages` for each of their tracks.
fn compute_row_bytes(messages: &[Vec<u8>]) -> f64 {
    let row_count: u32 = messages.iter().map(|bytes| read_track_count(bytes).unwrap()).sum();
    messages.iter().map(Vec::len).sum::<usize>() as f64 / f64::from(row_count)
}

#[test]
fn redundant_rows_keep_their_flag() {
    let mut report = generate_radar_report(2000);
    report.tracks.iter_mut().step_by(700).for_each(|track| track.is_redundant = true);
    let messages = ReportEncoder::new(SENDER).encode(None, &to_message(&report), MAX_BYTES);
    assert_within_quarter_sigma(&decode_all(&mut ReportDecoder::default(), &messages), &report);
}

#[test]
fn a_track_that_is_sent_in_turns_is_a_residual_up_to_the_maximum_age() {
    for period in [2, 3, MAX_BASE_AGE_CYCLES, MAX_BASE_AGE_CYCLES + 1] {
        let (mut report, mut rng) = (generate_radar_report(2000), Pcg64::seed_from_u64(2));
        let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
        for index in 0..3 * period {
            let has_turn = |(row, track): &(u64, &ReportedTrack)| {
                (track.domain == Domain::Air && row % 8 == 0) || row % period == index % period
            };
            let tracks = (0..).zip(&report.tracks).filter(has_turn).map(|row| *row.1).collect();
            let expected = RadarReport { tracks, ..report.clone() };
            let messages = encoder.encode(None, &to_message(&expected), MAX_BYTES);
            decoder.remove_old_messages(report.cycle + 2);
            assert_within_quarter_sigma(&decode_all(&mut decoder, &messages), &expected);
            let row_bytes = compute_row_bytes(&messages);
            let has_base = index >= period && period <= MAX_BASE_AGE_CYCLES;
            assert_eq!(row_bytes < 3.5, has_base, "period {period}: {row_bytes} bytes");
            advance_report(&mut report, &mut rng);
        }
    }
}

#[test]
fn after_a_loss_the_resend_and_later_reports_are_residuals_against_an_older_base() {
    let (mut report, mut rng) = (generate_radar_report(150), Pcg64::seed_from_u64(2));
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    let [first, _lost, late, _undecodable] = [(); 4].map(|()| {
        advance_report(&mut report, &mut rng);
        encoder.encode(None, &to_message(&report), MAX_BYTES)
    });
    decode_all::<RadarMessage>(&mut decoder, &first);
    assert_eq!(decoder.decode(&late[0]), Err(DecodeError::MissingBase));
    let id = read_message_id(&late[0]).unwrap();
    encoder.apply_receipt(None, &decoder.create_receipt(id, true));

    let (_, resent) = encoder.take_for_resend(id.cycle, id.sequence).unwrap();
    advance_report(&mut report, &mut rng);
    for expected in [resent.report, report] {
        let messages = encoder.encode(None, &to_message(&expected), MAX_BYTES);
        assert!(compute_row_bytes(&messages) < 3.0, "{} bytes", compute_row_bytes(&messages));
        assert_within_quarter_sigma(&decode_all(&mut decoder, &messages), &expected);
    }
}

#[test]
fn a_message_that_is_still_queued_is_no_base_of_the_one_that_overtakes_it() {
    let (mut report, mut rng) = (generate_radar_report(150), Pcg64::seed_from_u64(2));
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    let [first, queued] = [(); 2].map(|()| {
        advance_report(&mut report, &mut rng);
        encoder.encode(None, &to_message(&report), MAX_BYTES)
    });
    advance_report(&mut report, &mut rng);
    encoder.exclude_unacknowledged(report.cycle, queued.iter().map(Vec::as_slice));
    let messages = encoder.encode(None, &to_message(&report), MAX_BYTES);
    decode_all::<RadarMessage>(&mut decoder, &first);
    assert_within_quarter_sigma(&decode_all(&mut decoder, &messages), &report);
    assert!(compute_row_bytes(&messages) < 3.0);
}

#[test]
fn under_random_loss_and_late_receipts_every_decoded_track_is_right() {
    let (mut report, mut rng) = (generate_radar_report(900), Pcg64::seed_from_u64(4));
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    report.tracks.iter_mut().for_each(|track| track.range_sigma_m = 10.0);
    let (mut receipts, mut decoded_count) = (Vec::new(), 0);
    for _ in 0..300 {
        advance_report(&mut report, &mut rng);
        for receipt in receipts.extract_if(.., |_| rng.random_bool(0.7)) {
            encoder.apply_receipt(None, &receipt);
        }
        let mut sent = report.clone();
        sent.tracks.retain(|_| rng.random_bool(0.6));
        decoder.remove_old_messages(report.cycle);
        for bytes in encoder.encode(None, &to_message(&sent), 400) {
            match rng.random_bool(0.95).then(|| decoder.decode(&bytes)) {
                Some(Ok::<RadarMessage, _>(message)) => {
                    let keys = BTreeSet::from_iter(message.report.tracks.iter().map(|t| t.key));
                    let mut expected = sent.clone();
                    expected.tracks.retain(|track| keys.contains(&track.key));
                    assert_within_quarter_sigma(&[message], &expected);
                    decoded_count += keys.len();
                }
                Some(Err(error)) => {
                    assert_eq!(error, DecodeError::MissingBase);
                    receipts.push(decoder.create_receipt(read_message_id(&bytes).unwrap(), false));
                }
                None => {}
            }
        }
    }
    assert!(decoded_count > 300 * 540 * 6 / 10, "{decoded_count} tracks");
}

#[test]
fn a_lost_message_voids_only_the_messages_with_its_tracks() {
    let mut report = generate_radar_report(3000);
    let (mut encoder, mut decoder) =
        (ReportEncoder::new(SENDER), ReportDecoder::<RadarMessage>::default());
    decode_all(&mut decoder, &encoder.encode(None, &to_message(&report), MAX_BYTES)[1..]);
    advance_report(&mut report, &mut Pcg64::seed_from_u64(2));
    let messages = encoder.encode(None, &to_message(&report), MAX_BYTES);
    assert_eq!(decoder.decode(&messages[0]), Err(DecodeError::MissingBase));
    assert!(decode_all(&mut decoder, &messages[1..]).len() >= 4);
}

#[test]
fn cluster_reports_keep_labels_and_proposals_with_and_without_a_base() {
    let mut expected = generate_cluster_report(1000);
    expected.tracks.sort_by_key(|track| (track.label, track.members.clone()));
    expected.tracks.dedup_by_key(|track| (track.label, track.members.clone()));
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    for _ in 0..3 {
        let message = ClusterMessage::from(expected.clone());
        let decoded: Vec<ClusterMessage> =
            decode_all(&mut decoder, &encoder.encode(None, &message, MAX_BYTES));
        let mut tracks: Vec<_> = decoded.iter().flat_map(|part| &part.report.tracks).collect();
        tracks.sort_by_key(|track| (track.label, track.members.clone()));
        assert_eq!(tracks.len(), expected.tracks.len());
        for (actual, expected) in tracks.into_iter().zip(&expected.tracks) {
            assert_eq!((actual.label, &actual.members), (expected.label, &expected.members));
            assert!((actual.estimate.position_m[0] - expected.estimate.position_m[0]).abs() <= 2.5);
            let [actual, expected] =
                [actual, expected].map(|track| track.estimate.position_covariance);
            assert!(((actual.xx + actual.yy) / (expected.xx + expected.yy) - 1.0).abs() < 0.13);
        }
        expected.cycle = expected.cycle + 1;
    }
}

/// Sends `estimates` in successive cycles as one track, and returns what the root decodes.
fn send_estimates<const N: usize>(estimates: [Estimate; N]) -> [Estimate; N] {
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    let mut cycle = CYCLE;
    estimates.map(|estimate| {
        cycle = cycle + 1;
        let tracks = vec![ClusterTrack { label: Some(TrackId(1)), estimate, members: Vec::new() }];
        let report = ClusterReport { cycle, origin: ORIGIN, tracks };
        let messages = encoder.encode(None, &ClusterMessage::from(report), MAX_BYTES);
        decode_all::<ClusterMessage>(&mut decoder, &messages)[0].report.tracks[0].estimate
    })
}

/// Returns the estimate of a radar whose bias is unknown.
fn create_coarse_estimate() -> Estimate {
    let position_covariance = Covariance { xx: 4900.0, xy: 0.0, yy: 4900.0 };
    Estimate { position_covariance, velocity_variance: 1.0, ..Estimate::default() }
}

#[test]
fn a_large_sigma_does_not_round_a_new_observation_to_its_prediction() {
    let first = create_coarse_estimate();
    let [_, decoded] = send_estimates([first, Estimate { position_m: [9.0, 0.0], ..first }]);
    assert!((decoded.position_m[0] - 9.0).abs() <= 2.0, "{decoded:?}");
}

#[test]
fn a_large_sigma_does_not_coarsen_an_altitude() {
    let estimate =
        Estimate { domain: Domain::Air, altitude_variance: 22_500.0, ..create_coarse_estimate() };
    let altitudes_m = [40.0, 60.0, 170.0, 300.0];
    let decoded =
        send_estimates(altitudes_m.map(|value| Estimate { altitude_m: Some(value), ..estimate }));
    for (decoded, expected_m) in decoded.iter().zip(altitudes_m) {
        assert!((decoded.altitude_m.unwrap() - expected_m).abs() <= 6.0, "{decoded:?}");
    }
}

#[test]
fn a_steady_slow_track_keeps_its_velocity() {
    let velocity_mps = [0.48, 1.25];
    let [decoded] =
        send_estimates([Estimate { velocity_mps, is_steady: true, ..create_coarse_estimate() }]);
    assert!((0..2).all(|axis| (decoded.velocity_mps[axis] - velocity_mps[axis]).abs() < 0.01));
}

#[test]
fn a_slant_plot_keeps_the_kind_of_its_velocity() {
    let plot = Estimate { domain: Domain::Air, ..create_coarse_estimate() };
    let flags = [true, false, true];
    let decoded =
        send_estimates(flags.map(|has_slant_velocity| Estimate { has_slant_velocity, ..plot }));
    assert_eq!(decoded.map(|estimate| estimate.has_slant_velocity), flags);
}

#[test]
fn a_cluster_track_with_flickering_variances_takes_under_10_bits() {
    let mut report = generate_cluster_report(1000);
    report.tracks.retain(|track| track.members.is_empty() && track.label.is_some());
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    let mut rng = Pcg64::seed_from_u64(3);
    for index in 0..3 {
        for ClusterTrack { estimate, .. } in &mut report.tracks {
            let variance = rng.random_range(96.0..116.0);
            estimate.position_covariance = Covariance { xx: variance, xy: 0.0, yy: variance };
            estimate.velocity_variance = variance / 512.0;
            for axis in 0..2 {
                estimate.position_m[axis] +=
                    estimate.velocity_mps[axis] + rng.random_range(-9.0..9.0);
                estimate.velocity_mps[axis] += rng.random_range(-0.4..0.4);
            }
        }
        let message = ClusterMessage::from(report.clone());
        let messages = encoder.encode(None, &message, MAX_BYTES);
        let byte_count: usize = messages.iter().map(Vec::len).sum();
        assert!(index == 0 || 4 * byte_count < 5 * report.tracks.len(), "{byte_count} bytes");
        let decoded: Vec<ClusterMessage> = decode_all(&mut decoder, &messages);
        let mut tracks = decoded.iter().flat_map(|part| &part.report.tracks);
        assert!(tracks.all(|track| (90.0..120.0).contains(&track.estimate.position_covariance.xx)));
        report.cycle = report.cycle + 1;
    }
}

#[test]
fn the_velocity_step_of_a_row_follows_its_own_sigma() {
    let sigmas_mps = [0.25, 0.5, 8.0];
    let create_track = |index: usize| {
        let velocity_mps = [index as f64 / 97.0, 0.0];
        let velocity_variance = sigmas_mps[index % 3] * sigmas_mps[index % 3];
        let estimate = Estimate { velocity_mps, velocity_variance, ..create_coarse_estimate() };
        ClusterTrack { label: Some(TrackId(index as u64)), estimate, members: Vec::new() }
    };
    let tracks: Vec<_> = (0..150).map(create_track).collect();
    let report = ClusterReport { cycle: CYCLE, origin: ORIGIN, tracks: tracks.clone() };
    let message = ClusterMessage::from(report);
    let messages = ReportEncoder::new(SENDER).encode(None, &message, MAX_BYTES);
    let decoded: Vec<ClusterMessage> = decode_all(&mut ReportDecoder::default(), &messages);
    let mut max_errors_mps = [0.0; 3];
    for (index, track) in decoded[0].report.tracks.iter().enumerate() {
        let error_mps = track.estimate.velocity_mps[0] - tracks[index].estimate.velocity_mps[0];
        max_errors_mps[index % 3] = error_mps.abs().max(max_errors_mps[index % 3]);
    }
    // Half a step each: a sigma, a sigma, and the limit of 2.5 times the smallest.
    for (actual, expected) in max_errors_mps.into_iter().zip([0.125, 0.25, 0.3125]) {
        assert!((0.8 * expected..=expected).contains(&actual), "{max_errors_mps:?}");
    }
}

#[test]
fn a_message_of_new_tracks_holds_their_neighbours() {
    let mut report = generate_radar_report(1000);
    for (number, track) in (0..).zip(&mut report.tracks) {
        track.key = TrackKey::Unlabelled(number);
    }
    let messages = ReportEncoder::new(SENDER).encode(None, &to_message(&report), MAX_BYTES);
    let decoded: Vec<RadarMessage> = decode_all(&mut ReportDecoder::default(), &messages);
    let rows: Vec<_> = (decoded.iter().enumerate())
        .flat_map(|(index, message)| message.report.tracks.iter().map(move |track| (index, track)))
        .collect();
    let numbers: BTreeSet<_> = rows.iter().map(|row| row.1.key).collect();
    assert_eq!((rows.len(), numbers.len()), (1000, 1000));
    let separated = rows.iter().filter(|(index, track)| {
        let nearest = rows.iter().filter(|row| row.1.key != track.key).min_by_key(|(_, other)| {
            let [east_m, north_m] = [0, 1].map(|i| other.position_m[i] - track.position_m[i]);
            east_m.hypot(north_m) as u32
        });
        nearest.unwrap().0 != *index
    });
    assert!(messages.len() > 5 && separated.count() < 100);
}

/// Decodes `first`, and then `second` with `mutations` applied to its encoding.
fn decode_mutated<M: Report>(first: &M, second: &M, mutations: &[(usize, u8)]) -> Option<M> {
    let (mut encoder, mut decoder) = (ReportEncoder::new(SENDER), ReportDecoder::default());
    decode_all(&mut decoder, &encoder.encode(None, first, MAX_BYTES));
    let mut bytes = encoder.encode(None, second, MAX_BYTES).remove(0);
    let length = bytes.len();
    mutations.iter().for_each(|&(index, byte)| bytes[index % length] = byte);
    decoder.decode(&bytes).ok()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn mutated_messages_decode_to_finite_values_or_fail(
        mutations in prop::collection::vec((1..1200usize, any::<u8>()), 1..12),
    ) {
        let [first, second] = [(60, CYCLE), (90, CYCLE + 1)]
            .map(|(track_count, cycle)| to_message(&RadarReport { cycle, ..generate_radar_report(track_count) }));
        for track in decode_mutated(&first, &second, &mutations).iter().flat_map(|message| &message.report.tracks) {
            prop_assert!(track.position_m[0].is_finite() && track.cross_range_sigma_m > 0.0);
        }
        let [first, second] = [(60, CYCLE), (90, CYCLE + 1)].map(|(track_count, cycle)| ClusterMessage {
            report: ClusterReport { cycle, ..generate_cluster_report(track_count) },
            absences: Vec::new(),
            is_deferred: false,
        });
        for track in decode_mutated(&first, &second, &mutations).iter().flat_map(|message| &message.report.tracks) {
            let Covariance { xx, xy, yy } = track.estimate.position_covariance;
            prop_assert!(xx > 0.0 && xx * yy > xy * xy);
        }
    }
}
