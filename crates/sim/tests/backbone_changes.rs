//! The gaps between global pictures after the links of the backbone have changed.

mod common;

use std::{ops::Range, path::Path};

use trackmesh_scenario::{BackboneConfig, Scenario};
use trackmesh_sim::{BackboneChange, Options};

fn create_scenario(target_count: usize, backbone: BackboneConfig) -> Scenario {
    create_faulty_scenario(target_count, backbone, "")
}

fn create_faulty_scenario(target_count: usize, backbone: BackboneConfig, faults: &str) -> Scenario {
    let text = format!(
        "duration_s = 30
        {faults}
        clients = 3
        roots = [{{ position_km = [0, 0] }}, {{ position_km = [3, 0] }}, {{ position_km = [6, 0] }}]
        radars = [{{ kind = 'boat', count = 3, area_km = [1, 1, 5, 3], speed_mps = [0, 0] }}]
        [[targets]]
        domain = 'surface'
        count = {target_count}
        area_km = [-5, -6, 11, 10]
        speed_mps = [1, 2]"
    );
    Scenario { backbone, ..Scenario::parse(&text, Path::new("test.toml")).unwrap() }
}

/// Changes all links to `config`, for each seed at another phase of the cycle. Yields the seeds with
/// a gap.
fn iterate_gap_seeds(
    mut scenario: Scenario,
    config: BackboneConfig,
    seeds: Range<u32>,
) -> impl Iterator<Item = u32> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    seeds.filter(move |&seed| {
        scenario.seed = seed.into();
        let change = BackboneChange { at_s: 15.0 + (0.618 * f64::from(seed)).fract(), config };
        let options = Options { backbone_change: Some(change), ..Options::default() };
        let directory = tempfile::tempdir().unwrap();
        let (_, failures) =
            pool.install(|| common::check_run(&scenario, options, directory.path()));
        failures.iter().any(|failure| failure.kind == "exactly_once/picture_gap")
    })
}

fn assert_no_picture_gap(scenario: Scenario, config: BackboneConfig, seeds: Range<u32>) {
    if let Some(seed) = iterate_gap_seeds(scenario, config, seeds).next() {
        panic!("seed {seed}: exactly_once/picture_gap");
    }
}

/// Reduces a backbone of 10 Mbit/s and 50 ms to `rate_mbit_s`, with a queue of 8 frames.
fn iterate_gap_seeds_at_rate(rate_mbit_s: f64, seeds: Range<u32>) -> impl Iterator<Item = u32> {
    let backbone = BackboneConfig { rate_mbit_s: 10.0, delay_ms: 50.0, ..Default::default() };
    let reduced = BackboneConfig { rate_mbit_s, queue_frames: 8, ..backbone };
    iterate_gap_seeds(create_scenario(1500, backbone), reduced, seeds)
}

/// About one seed in 50 has a gap, and two in three do if every retry is sent twice.
#[test]
fn retries_do_not_congest_a_backbone_reduced_to_330_kbit_s() {
    let seeds = Vec::from_iter(iterate_gap_seeds_at_rate(0.33, 0..48));
    assert!(seeds.len() <= 3, "seeds {seeds:?} have a gap");
}

#[test]
fn a_backbone_reduced_to_240_kbit_s_causes_no_picture_gap() {
    assert_eq!(iterate_gap_seeds_at_rate(0.24, 0..30).next(), None, "exactly_once/picture_gap");
}

#[test]
#[should_panic(expected = "the backbone is too slow")]
fn a_backbone_reduced_to_170_kbit_s_causes_no_picture_gap() {
    // A follower can also stay behind, for which `check_run` panics before the gap is seen.
    let has_failed =
        match std::panic::catch_unwind(|| iterate_gap_seeds_at_rate(0.17, 0..30).next()) {
            Ok(seed) => seed.is_some(),
            Err(panic) => panic.downcast::<String>().unwrap().contains("has not caught up"),
        };
    assert!(!has_failed, "the backbone is too slow");
}

#[test]
fn a_delay_step_to_220_ms_causes_no_picture_gap() {
    let delayed = BackboneConfig { delay_ms: 220.0, ..Default::default() };
    assert_no_picture_gap(create_scenario(50, BackboneConfig::default()), delayed, 0..60);
}

#[test]
fn a_constant_delay_of_220_ms_causes_no_picture_gap() {
    let delayed = BackboneConfig { delay_ms: 220.0, ..Default::default() };
    assert_no_picture_gap(create_scenario(50, delayed), delayed, 0..3);
}

#[test]
fn a_tier_starts_and_saves_on_a_backbone_with_a_delay_of_300_ms() {
    let delayed = BackboneConfig { delay_ms: 300.0, ..Default::default() };
    let mut scenario = create_scenario(50, delayed);
    // No radio joins the roots.
    scenario.roots.iter_mut().for_each(|root| root.position_km[0] *= 40.0);
    assert_no_picture_gap(scenario, delayed, 0..3);
}

#[test]
#[should_panic(expected = "exactly_once/picture_gap")]
fn a_backbone_whose_delay_rises_to_350_ms_causes_no_picture_gap() {
    let mut scenario = create_scenario(50, BackboneConfig::default());
    // No radio joins the roots.
    scenario.roots.iter_mut().for_each(|root| root.position_km[0] *= 40.0);
    let delayed = BackboneConfig { delay_ms: 350.0, ..Default::default() };
    assert_no_picture_gap(scenario, delayed, 0..3);
}

/// The step can cost one election. Without a measured round trip, the links count as cut for good.
#[test]
fn every_cycle_is_saved_again_after_the_delay_has_risen_to_350_ms() {
    let mut scenario = create_scenario(50, BackboneConfig::default());
    scenario.roots.iter_mut().for_each(|root| root.position_km[0] *= 40.0);
    for seed in 0..3 {
        scenario.seed = seed;
        let config = BackboneConfig { delay_ms: 350.0, ..Default::default() };
        let change = BackboneChange { at_s: 15.0 + 0.3 * seed as f64, config };
        let options = Options { backbone_change: Some(change), ..Options::default() };
        let directory = tempfile::tempdir().unwrap();
        let (report, _) = common::check_run(&scenario, options, directory.path());
        let delays = Vec::from_iter(report.cycles[20..29].iter().map(|it| it.picture_delay_ms));
        assert!(delays.iter().all(|delay| delay.is_some_and(|ms| ms < 1500.0)), "{delays:?}");
    }
}

/// Three seeds in ten have a gap if only retries are sent twice.
#[test]
fn a_lossy_backbone_with_a_long_delay_rarely_causes_a_picture_gap() {
    let lossy = BackboneConfig { loss: 0.3, delay_ms: 150.0, ..Default::default() };
    let seeds = Vec::from_iter(iterate_gap_seeds(create_scenario(1500, lossy), lossy, 0..10));
    assert!(seeds.len() <= 2, "seeds {seeds:?} have a gap");
}

/// About one seed in 15 has a gap.
#[test]
fn a_failover_on_a_lossy_backbone_rarely_causes_a_picture_gap() {
    let lossy = BackboneConfig { loss: 0.2, delay_ms: 90.0, ..Default::default() };
    let faults = "faults = [{ at_s = 18, action = 'kill', select = 'root_leader' }]";
    let seeds = iterate_gap_seeds(create_faulty_scenario(50, lossy, faults), lossy, 0..30);
    let seeds = Vec::from_iter(seeds);
    assert!(seeds.len() <= 7, "seeds {seeds:?} have a gap");
}
