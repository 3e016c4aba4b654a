use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_types::*;

use super::*;
use crate::RadarMessage;

fn generate_track(number: u16, rng: &mut Pcg64) -> ReportedTrack {
    let label = TrackId(number.into());
    let domain = [Domain::Surface, Domain::Air, Domain::Unknown][usize::from(number % 3)];
    ReportedTrack {
        key: match rng.random_range(0..10) {
            0 => TrackKey::Unlabelled(number),
            1 => TrackKey::Tentative(label, number),
            _ => TrackKey::Labelled(label),
        },
        domain,
        position_m: [0, 1].map(|_| f64::from(number) * 20.0 + rng.random_range(-99.0..99.0)),
        velocity_mps: [0, 1].map(|_| rng.random_range(-9.0..9.0)),
        altitude_m: (number.is_multiple_of(4) && rng.random_bool(0.9))
            .then(|| rng.random_range(100.0..900.0)),
        prediction_s: 0.0,
        acceleration_mps2: 0.0,
        is_steady: rng.random_bool(0.2),
        is_redundant: rng.random_bool(0.2),
        ages: SourceAges::default(),
        range_sigma_m: rng.random_range(5.0..20.0),
        cross_range_sigma_m: rng.random_range(5.0..50.0),
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 60.0,
    }
}

#[test]
fn the_bases_of_a_radar_equal_those_of_its_head_without_decoding() {
    let (radar, rng) = (NodeId(7), &mut Pcg64::seed_from_u64(1));
    let (mut encoder, mut decoder) =
        (ReportEncoder::<RadarMessage>::new(radar), ReportDecoder::<RadarMessage>::default());
    for index in 0..10 {
        let cycle = Cycle(1_800_000_000 + index);
        let generate_listed = |number| rng.random_bool(0.7).then(|| generate_track(number, rng));
        let report = RadarReport {
            cycle,
            reporter: Reporter { radar, boot: 1, label_version: cycle - 1 },
            origin: FixedPoint { lat_e5: 5_000_000 + 10 * index as i32, lon_e5: 0 },
            bias: BiasEstimate::default(),
            tracker_lag_s: 0.0,
            has_slant_velocities: false,
            is_realigned: false,
            tracks: (0..900).filter_map(generate_listed).collect(),
        };
        for bytes in encoder.encode(None, &report.into(), 1200) {
            decoder.decode(&bytes).unwrap();
        }
        encoder.cycles.values_mut().flatten().for_each(|sent| sent.bytes.clear());
        encoder.prepare_bases();
        assert!(decoder.parts.len() > 2 * index as usize);
        assert!(encoder.mirror.parts == decoder.parts, "the bases differ in cycle {index}");
    }
}
