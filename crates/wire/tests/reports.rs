//! Round trips, sizes and robustness of the report encodings.

use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_types::*;
use trackmesh_wire::{
    decode_cluster_message, decode_radar_message, encode_cluster_report, encode_radar_report,
};

const CYCLE: Cycle = Cycle(1_800_000_000);
const ORIGIN: FixedPoint = FixedPoint { lat_e5: -6_300_000, lon_e5: 17_999_999 };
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
                _ => TrackKey::Labelled(TrackId(u64::from(index) * 20 + rng.random_range(0..20))),
            },
            domain: if is_air { Domain::Air } else { Domain::Surface },
            position_m,
            velocity_mps: [(); 2].map(|()| rng.random_range(-max_speed..max_speed)),
            altitude_m: is_air.then(|| rng.random_range(100.0..1e4)),
            prediction_s: 0.0,
            range_sigma_m: 15.0,
            cross_range_sigma_m: (position_m[0].hypot(position_m[1]) * 0.0035).max(10.0),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        }
    });
    let reporter = Reporter { radar: NodeId(599), boot: 3, label_version: CYCLE - 1 };
    RadarReport {
        cycle: CYCLE,
        reporter,
        origin: ORIGIN,
        bias: BiasEstimate::default(),
        tracks: tracks.collect(),
    }
}

fn generate_cluster_report(track_count: u16) -> ClusterReport {
    let RadarReport { reporter, tracks, .. } = generate_radar_report(track_count);
    let tracks = tracks.iter().map(|track| ClusterTrack {
        label: match track.key {
            TrackKey::Labelled(label) => Some(label),
            TrackKey::Unlabelled(_) => None,
        },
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
        },
        claims: (track.position_m[0] > 7e3)
            .then_some(Claim { reporter, key: track.key })
            .into_iter()
            .collect(),
    });
    ClusterReport { cycle: CYCLE, origin: ORIGIN, tracks: tracks.collect() }
}

#[test]
fn radar_report_round_trips_within_a_quarter_sigma_in_under_7_bytes_per_track() {
    let mut expected = generate_radar_report(3000);
    let ended_labels = [TrackId(7), TrackId::first_partial(NodeId(3), CYCLE)];
    let messages = encode_radar_report(expected.clone(), &ended_labels, MAX_BYTES);
    assert!(messages.iter().all(|message| message.len() <= MAX_BYTES));
    assert!(messages.iter().map(Vec::len).sum::<usize>() < 7 * 3000);
    let decoded: Vec<_> =
        messages.iter().map(|message| decode_radar_message(message).unwrap()).collect();
    assert!(
        decoded
            .iter()
            .all(|part| (part.report.reporter, part.report.origin) == (expected.reporter, ORIGIN))
    );
    assert!(decoded.iter().flat_map(|part| &part.ended_labels).eq(&ended_labels));
    let tracks: Vec<_> = decoded.iter().flat_map(|part| &part.report.tracks).collect();
    expected.tracks.sort_by_key(|track| track.key);
    assert_eq!(tracks.len(), expected.tracks.len());
    for (actual, expected) in tracks.into_iter().zip(&expected.tracks) {
        assert_eq!((actual.key, actual.domain), (expected.key, expected.domain));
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
fn cluster_report_keeps_labels_and_claims() {
    let mut expected = generate_cluster_report(1000);
    let messages = encode_cluster_report(expected.clone(), &[], 4, MAX_BYTES);
    let decoded: Vec<_> =
        messages.iter().map(|message| decode_cluster_message(message).unwrap()).collect();
    assert!(decoded.iter().map(|part| part.sequence).eq(4..4 + messages.len() as u32));
    let tracks: Vec<_> = decoded.iter().flat_map(|part| &part.report.tracks).collect();
    expected.tracks.sort_by_key(|track| track.label);
    assert_eq!(tracks.len(), expected.tracks.len());
    for (actual, expected) in tracks.into_iter().zip(&expected.tracks) {
        assert_eq!((actual.label, &actual.claims), (expected.label, &expected.claims));
        assert!((actual.estimate.position_m[0] - expected.estimate.position_m[0]).abs() <= 2.5);
        let [actual, expected] = [actual, expected].map(|track| track.estimate.position_covariance);
        assert!(((actual.xx + actual.yy) / (expected.xx + expected.yy) - 1.0).abs() < 0.13);
    }
}

proptest! {
    #[test]
    fn mutated_messages_decode_to_finite_values_or_fail(
        mutations in prop::collection::vec((1..400usize, any::<u8>()), 1..30),
    ) {
        let mut radar = encode_radar_report(generate_radar_report(80), &[], MAX_BYTES).remove(0);
        let mut cluster = encode_cluster_report(generate_cluster_report(80), &[], 0, MAX_BYTES).remove(0);
        for (index, byte) in mutations {
            (radar[index], cluster[index]) = (byte, byte);
        }
        for track in decode_radar_message(&radar).iter().flat_map(|message| &message.report.tracks) {
            prop_assert!(track.position_m[0].is_finite() && track.cross_range_sigma_m > 0.0);
        }
        for track in decode_cluster_message(&cluster).iter().flat_map(|message| &message.report.tracks) {
            let Covariance { xx, xy, yy } = track.estimate.position_covariance;
            prop_assert!(xx > 0.0 && xx * yy > xy * xy);
        }
    }
}
