use proptest::prelude::*;
use trackmesh_scenario::{Network, SHIPPED_SCENARIOS, Scenario, World};

use crate::{ONE_ROOT, format_fixed_radar, parse_scenario, try_parse};

#[test]
fn shipped_scenarios_load_by_name_and_survive_saving() {
    let directory = tempfile::tempdir().unwrap();
    for (name, _) in SHIPPED_SCENARIOS {
        let scenario = Scenario { seed: u64::MAX, ..Scenario::load(name).unwrap() };
        scenario.save(directory.path()).unwrap();
        assert_eq!(Scenario::load_saved(directory.path()).unwrap(), scenario);
    }
    assert_eq!(Scenario::load("reference").unwrap().list_nodes().len(), 605);
    assert!(Scenario::load("smal").unwrap_err().to_string().contains("small, reference"));
}

#[test]
fn a_byte_order_mark_crlf_and_letter_case_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let (path, (name, text)) = (directory.path().join("windows.toml"), SHIPPED_SCENARIOS[0]);
    std::fs::write(
        &path,
        format!("\u{feff}{}", text.replace('\n', "\r\n").replace("truck", "Truck")),
    )
    .unwrap();
    assert_eq!(Scenario::load(path).unwrap(), Scenario::load(name).unwrap());
}

#[test]
fn errors_name_the_file_the_line_and_the_key() {
    let radar = |extra_keys| format_fixed_radar(1.0, extra_keys);
    let fault = |keys| format!("[[faults]]\nat_s = 1\n{keys}");
    for (text, expected) in [
        ("[radio]\nlos = 0.1".to_owned(), "test.toml:4: key `radio.los`: unknown field"),
        (radar("error_scale = [0,5, 2]"), "error_scale`: invalid length 3"),
        ("[radio]\nloss = 1.5".to_owned(), "test.toml:4: key `radio.loss`: 1.5 is not between 0"),
        ("[radio]\nloss = nan".to_owned(), "test.toml:4: key `radio.loss`: NaN is not between 0"),
        ("[radio]\nloss = '1'".to_owned(), "test.toml:4: key `radio.loss`: invalid type"),
        ("[radio]\nloss = 0,1".to_owned(), "in `loss = 0,1`"),
        (ONE_ROOT.to_owned(), "key `roots`: expected 1, 3 or 5 [[roots]] entries, found 2"),
        (radar("") + &radar("start_s = -1"), "test.toml:14: key `radars[1].start_s`"),
        ("[[radars]]\nkind = 'boat'".to_owned(), "test.toml:3: key `radars[0]`: missing field"),
        ("[[targets]]\ndomain = 'air'".to_owned(), "test.toml:3: key `targets[0].count`"),
        (fault("action = 'jam'\nselect = 'radar'"), "key `faults[0].loss`: the key is required"),
        (fault("action = 'pause'\ndisk = 'old'"), "test.toml:6: key `faults[0].disk`"),
        (radar("domains = []"), "test.toml:8: key `radars[0].domains`: expected"),
        (radar("domains = ['land']"), "key `radars[0].domains[0]`: unknown variant `land`"),
        (radar("error_tail_dof = 2"), "key `radars[0].error_tail_dof`: 2 is not a finite number"),
        (radar("miss_probability = 1.1"), "key `radars[0].miss_probability`: 1.1 is not between"),
        (radar("latency_ms = [300, 50]"), "key `radars[0].latency_ms`: the minimum 300 exceeds"),
        (radar("false_track_rate = 900\nfalse_track_life_s = [2, 900]"), "810000 false tracks"),
        (fault("action = 'misalign'\nselect = 'radar'"), "set heading_deg or offset_m"),
        (fault("action = 'pause'\noffset_m = [1, 2]"), "applies only to action = \"misalign\""),
        (fault("action = 'pause'"), "set select or area_km"),
        (fault("action = 'kill'\narea_km = [2, 0, 1, 1]"), "the minimum 2 exceeds the maximum 1"),
    ] {
        let message = try_parse(&format!("{ONE_ROOT}{text}")).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn a_duration_may_be_a_whole_float() {
    assert_eq!(parse_scenario("duration_s = 30.0").duration_s, 30);
    assert!(try_parse(&format!("duration_s = 30.5\n{ONE_ROOT}")).is_err());
}

#[test]
fn excused_s_includes_both_bounds() {
    let scenario = parse_scenario("excused_s = [20, 30.0]");
    assert_eq!(
        [19.0, 20.0, 30.0, 31.0].map(|s| scenario.is_excused(s)),
        [false, true, true, false]
    );
    assert!(!parse_scenario("").is_excused(0.0));
    assert!(try_parse(&format!("excused_s = [30, 20]\n{ONE_ROOT}")).is_err());
}

/// Radar keys and target keys at their defaults, and at both limits.
const EXTREME_KEYS: [(&str, &str); 3] = [
    ("", ""),
    (
        "error_scale = [0, 0]\nerror_tail_dof = 2.000001\ntracker_lag_s = 1e-300\n\
         heading_wander_deg = 1\nheading_wander_s = 0\ntrack_break_rate = 0.5\n\
         track_break_s = [0, 0]\nfalse_track_life_s = [0, 0]\nlatency_ms = [0, 1e-9]",
        "acceleration_mps2 = 1e-300\nclimb_mps = 1e-300\nlength_m = [0, 1e-300]",
    ),
    (
        "error_scale = [100, 100]\nerror_tail_dof = 1e300\ntracker_lag_s = 600\n\
         heading_wander_deg = 180\nheading_wander_s = 1e9\nlatency_ms = [0, 60000]\n\
         measures_altitude = false\nmiss_probability = 0.5\ndetection_share = 0.5\n\
         track_break_s = [1e9, 1e9]\nfalse_track_life_s = [86400, 86400]\n\
         false_track_speed_mps = [3000, 3000]\nfalse_track_rate = 0.1",
        "acceleration_mps2 = 1000\nclimb_mps = 1000\nlength_m = [10000, 10000]",
    ),
];

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn mutated_files_never_panic(edits in prop::collection::vec((any::<usize>(), any::<u8>()), 1..4)) {
        let mut bytes = SHIPPED_SCENARIOS[10].1.as_bytes().to_vec();
        for (offset, byte) in edits {
            let index = offset % bytes.len();
            bytes[index] = byte;
        }
        if let Err(error) = try_parse(&String::from_utf8_lossy(&bytes)) {
            prop_assert!(error.to_string().starts_with("test.toml:"));
        }
    }

    #[test]
    fn degenerate_values_give_finite_tracks(
        size_km in prop::sample::select(vec![0.0, 0.001, 3.0]),
        speed_mps in prop::sample::select(vec![0.0, 1e-9, 3000.0]),
        motion in prop::sample::select(vec!["wander", "lane", "formation"]),
        turn_rate in prop::sample::select(vec![0.0, 1e-9, 360.0]),
        correlation_s in prop::sample::select(vec![0.0, 1e9]),
        scan_period_s in prop::sample::select(vec![0.5, 1.01, 60.0]),
        (radar_keys, target_keys) in prop::sample::select(EXTREME_KEYS.to_vec()),
        has_speed_range: bool,
    ) {
        let low_mps = if has_speed_range { 0.0 } else { speed_mps };
        let shared = format!(
            "count = 3\narea_km = [0, 0, {size_km}, 0]\nspeed_mps = [{low_mps:?}, {speed_mps:?}]"
        );
        let scenario = parse_scenario(&format!(
            "[[radars]]\nkind = 'boat'\n{shared}\ncorrelation_s = {correlation_s:?}\n\
             scan_period_s = {scan_period_s}\n{radar_keys}\n\
             [[targets]]\ndomain = 'air'\n{shared}\nmotion = '{motion}'\n\
             turn_rate_deg_s = {turn_rate:?}\n{target_keys}"
        ));
        let (mut world, mut network) = (World::new(&scenario), Network::new(&scenario));
        for step in 0..150 {
            world.advance();
            network.advance_to(step);
            for sensor in world.get_sensors() {
                prop_assert!(network.get_position(sensor.get_id()).is_valid());
                for track in sensor.build_track_list(1, Default::default()).tracks {
                    prop_assert!(track.position.is_valid() && track.velocity_mps[0].is_finite());
                }
            }
        }
    }
}
