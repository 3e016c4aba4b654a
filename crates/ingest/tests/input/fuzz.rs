//! No input panics or gives an invalid track.

use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::json;

use crate::support::*;

fn mutate_bytes(mut bytes: Vec<u8>, edits: &[(usize, u8)]) -> Vec<u8> {
    for &(index, value) in edits {
        let length = bytes.len();
        bytes[index % length] = value;
    }
    bytes
}

fn assert_valid_list(sensor: &mut Sensor) {
    for track in sensor.take_list(MIDNIGHT).into_iter().flat_map(|list| list.tracks) {
        let covariance = track.position_covariance;
        assert!(track.position.is_valid(), "{track:?}");
        assert!(track.velocity_mps.iter().all(|speed| speed.is_finite()), "{track:?}");
        assert!(covariance.xy.powi(2) <= covariance.xx * covariance.yy * 1.000_001, "{track:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(62),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_datagram_panics_or_gives_an_invalid_track(
        noise in prop::collection::vec(any::<u8>(), 0..200),
        edits in prop::collection::vec(any::<(usize, u8)>(), 0..5),
    ) {
        let mut sensor = create_sensor(json!({"position": [63, 4], "clock": "arrival"}));
        let block = [&[62, 0, 3 + noise.len() as u8][..], &noise].concat();
        let mutated = mutate_bytes(build_datagram(1, 0.0, COASTING), &edits);
        for datagram in [noise, block, mutated] {
            let _ = sensor.add_asterix_datagram(MIDNIGHT, &datagram);
        }
        assert_valid_list(&mut sensor);
    }

    #[test]
    fn no_line_panics_or_gives_an_invalid_track(
        noise in prop::collection::vec(any::<u8>(), 0..100),
        edits in prop::collection::vec((any::<usize>(), "[0-9eRNS,.é-]|NaN|inf|9{30}"), 0..4),
    ) {
        let mut sensor = create_sensor(json!({}));
        let _ = add_bytes(&mut sensor, 0.0, "", &noise);
        for body in [FIX, "HCHDG,33.0,1.0,E,4.0,W", "RATTM,7,1.0,60.0,R,2.0,18.0,R,,,N,,T,,000001"] {
            let mut parts: Vec<_> = body.chars().map(String::from).collect();
            edits.iter().for_each(|(index, text)| parts[index % body.len()] = text.clone());
            let _ = add_sentences(&mut sensor, 0.0, &[body, &parts.concat()]);
        }
        assert_valid_list(&mut sensor);
    }
}
