//! Random layouts, with and without a misaligned radar. No healthy radar may get a correction.
//!
//! `ALIGNMENT_SEED_COUNT` sets the layouts of each kind, and `--nocapture` prints the outcomes.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::{attribution::create_group, sector::Radar, *};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Corrected,
    AlarmOnly,
    NoAlarm,
    InaccurateCorrection,
    /// Beside any other outcome, over a tenth of the tracks are beyond 3 `accuracy_m`.
    FalseAccuracy,
    /// By over 100 m at a target, through its bias estimate.
    HealthyRadarDisplaced,
    HealthyRadarCorrected,
}

/// Returns a square grid around `centre_m`, with each coordinate displaced by up to `jitter_m`.
fn create_loose_grid(
    rng: &mut Pcg64,
    row_count: u32,
    centre_m: [f64; 2],
    jitter_m: f64,
) -> Vec<Target> {
    let corner_m = centre_m.map(|value| value - 400.0 * f64::from(row_count - 1));
    let mut targets = create_grid([row_count; 2], corner_m, [800.0, 0.0]);
    for value in targets.iter_mut().flat_map(|target| &mut target.position_m) {
        *value += rng.random_range(-jitter_m..jitter_m);
    }
    targets
}

/// The first radar sees only the first of `groups`, and the others only the second.
fn create_disjoint_sector(seed: u64, groups: [Vec<Target>; 2]) -> Sector {
    let mut sector = Sector::new(seed, 3, groups.concat());
    hide_targets(&mut sector, 1..3, 0..groups[0].len());
    hide_targets(&mut sector, 0..1, groups[0].len()..groups[0].len() + groups[1].len());
    sector
}

fn draw_error(rng: &mut Pcg64) -> Bias {
    let sign = if rng.random() { 1.0 } else { -1.0 };
    let heading_deg = sign * 5.0 * 36_f32.powf(rng.random());
    let (sin, cos) = rng.random_range(0.0..std::f32::consts::TAU).sin_cos();
    let offset_m = rng.random_range(1e3..5e3);
    let position_m = [offset_m * cos, offset_m * sin];
    let (heading_deg, position_m) =
        [(heading_deg, [0.0; 2]), (0.0, position_m), (heading_deg, position_m)]
            [rng.random_range(0..3)];
    Bias { heading_deg, position_m, clock_s: 0.0 }
}

/// Returns an error that leaves many tracks within their gates.
fn draw_moderate_error(rng: &mut Pcg64) -> Bias {
    let (sin, cos) = rng.random_range(0.0..std::f32::consts::TAU).sin_cos();
    let offset_m = rng.random_range(250.0..900.0);
    match rng.random() {
        true => Bias { heading_deg: rng.random_range(3.0..6.0), ..Bias::default() },
        false => Bias { position_m: [offset_m * cos, offset_m * sin], ..Bias::default() },
    }
}

fn run_layout(mut sector: Sector) -> Vec<Outcome> {
    for _ in 0..40 {
        sector.run_cycle();
        if sector.radars.iter().any(|r| r.true_bias == Bias::default() && r.alignment.is_some()) {
            return vec![Outcome::HealthyRadarCorrected];
        }
    }
    let picture = sector.run_cycle();
    let accurate_tracks = picture.tracks.iter().filter(|t| sector.compute_error_m(t) < 250.0);
    let is_accurate = 10 * accurate_tracks.count() >= 9 * picture.tracks.len();
    let status = &sector.registry.list_radar_statuses(sector.cycle)[0];
    let is_displaced = |radar: &Radar| {
        let (Bias { heading_deg, position_m, .. }, target) = (radar.bias.mean, sector.targets[0]);
        let turn_rad = f64::from(heading_deg).to_radians();
        let [x, y] = [0, 1].map(|i| turn_rad * (target.position_m[i] - radar.position_m[i]));
        radar.true_bias == Bias::default()
            && (f64::from(position_m[0]) + y).hypot(f64::from(position_m[1]) - x) > 100.0
    };
    let outcome = match status.misalignment {
        _ if sector.radars[1..].iter().any(is_displaced) => Outcome::HealthyRadarDisplaced,
        Some(_) if is_accurate => Outcome::Corrected,
        Some(_) => Outcome::InaccurateCorrection,
        None if status.contradicted => Outcome::AlarmOnly,
        None => Outcome::NoAlarm,
    };
    let is_false = compute_false_share(&sector, &picture) > 0.1;
    [outcome].into_iter().chain(is_false.then_some(Outcome::FalseAccuracy)).collect()
}

/// Returns the share of the layouts that have the outcome `expected`.
#[expect(clippy::disallowed_methods, reason = "the variable only sets the size of a test")]
fn run_sweep(
    seed_count: u64,
    expected: Outcome,
    create_sector: impl Fn(u64, &mut Pcg64) -> Sector + Sync,
) -> f64 {
    let seed_count =
        std::env::var("ALIGNMENT_SEED_COUNT").map_or(seed_count, |s| s.parse().unwrap());
    let run_seed = |seed| run_layout(create_sector(seed, &mut Pcg64::seed_from_u64(!seed)));
    let outcomes: Vec<_> = (0..seed_count).into_par_iter().map(run_seed).collect();
    let mut seeds = BTreeMap::<_, Vec<_>>::new();
    for (keys, seed) in outcomes.iter().zip(0..) {
        keys.iter().for_each(|&key| seeds.entry(key).or_default().push(seed));
    }
    let counts: BTreeMap<_, _> = seeds.iter().map(|(key, seeds)| (key, seeds.len())).collect();
    println!("{counts:?}");
    assert_eq!(seeds.get(&Outcome::HealthyRadarCorrected), None, "seeds with a false correction");
    seeds.get(&expected).map_or(0, Vec::len) as f64 / seed_count as f64
}

#[test]
fn distinct_loose_grids_give_no_correction() {
    run_sweep(6, Outcome::AlarmOnly, |seed, rng| {
        let (row_count, jitter_m) = (rng.random_range(3..28), rng.random_range(20.0..350.0));
        let centres_m = [-12e3, 12e3].map(|east_m| [east_m, rng.random_range(-5e3..5e3)]);
        create_disjoint_sector(
            seed,
            centres_m.map(|c| create_loose_grid(rng, row_count, c, jitter_m)),
        )
    });
}

/// A rotation of 180° about the first radar maps its grid onto the other, except for the jitter.
#[test]
fn loose_grids_on_opposite_sides_of_a_radar_give_no_correction() {
    run_sweep(6, Outcome::AlarmOnly, |seed, rng| {
        let (row_count, jitter_m) = (rng.random_range(2..16), rng.random_range(20.0..350.0));
        let centres_m = [-7e3, 7e3].map(|east_m| [east_m, 6e3 + rng.random_range(-200.0..200.0)]);
        create_disjoint_sector(
            seed,
            centres_m.map(|c| create_loose_grid(rng, row_count, c, jitter_m)),
        )
    });
}

#[test]
fn small_grids_at_equal_ranges_give_no_correction() {
    run_sweep(20, Outcome::AlarmOnly, |seed, rng| {
        let (row_count, jitter_m) = (rng.random_range(2..6), rng.random_range(1.0..300.0));
        let east_m = rng.random_range(2e3..6e3);
        let centres_m = [[-east_m, -12e3], [east_m, -12e3]];
        create_disjoint_sector(
            seed,
            centres_m.map(|c| create_loose_grid(rng, row_count, c, jitter_m)),
        )
    });
}

/// Like a wind farm, of which each radar holds a part.
fn create_split_grid(seed: u64, rng: &mut Pcg64) -> Sector {
    let (shape, step_m) = ([(); 2].map(|()| rng.random_range(3..9)), rng.random_range(500.0..5e3));
    let corner_m = match rng.random() {
        // The first radar is on the grid.
        true => [-step_m, 6e3 - step_m],
        false => [(); 2].map(|()| rng.random_range(-15e3..0.0)),
    };
    let (mut targets, speed_mps) =
        (create_grid(shape, corner_m, [step_m, 0.0]), rng.random_range(0..2));
    targets.iter_mut().for_each(|target| target.velocity_mps = [5.0 * f64::from(speed_mps), 0.0]);
    targets.retain(|target| target.position_m[0].hypot(target.position_m[1] - 6e3) > 100.0);
    let (sin, cos) =
        (f64::from(rng.random_range(0..8)) * std::f64::consts::FRAC_PI_4 + 0.01).sin_cos();
    targets.sort_by_key(|t| (t.position_m[0] * cos + t.position_m[1] * sin) as i64);
    let second = targets.split_off(rng.random_range(4..targets.len() - 3));
    create_disjoint_sector(seed, [targets, second])
}

#[test]
fn the_parts_of_an_exact_grid_give_no_correction() {
    run_sweep(40, Outcome::AlarmOnly, create_split_grid);
}

/// In these of 1,000 seeds, one part of the grid fits the other in only one way.
#[test]
fn the_congruent_parts_of_a_small_grid_give_no_correction() {
    for seed in [321, 561, 605] {
        run_without_correction(&mut create_split_grid(seed, &mut Pcg64::seed_from_u64(!seed)), 40);
    }
}

#[test]
fn distinct_random_groups_give_no_correction() {
    run_sweep(6, Outcome::AlarmOnly, |seed, rng| {
        let count = (4.0 * 50_f64.powf(rng.random())) as usize;
        let half_width_m = rng.random_range(500.0..8e3);
        let groups = [-9e3, 9e3].map(|x| create_group(rng.random(), count, x, half_width_m));
        create_disjoint_sector(seed, groups)
    });
}

#[test]
fn a_random_error_is_corrected_in_random_traffic() {
    let corrected_share = run_sweep(10, Outcome::Corrected, |seed, rng| {
        let count = (4.0 * 75_f64.powf(rng.random())) as usize;
        let ships = create_group(seed, count, 0.0, rng.random_range(2e3..10e3));
        let mut sector = Sector::new(seed, 3, ships);
        sector.radars[0].true_bias = draw_error(rng);
        sector
    });
    assert!(corrected_share >= 0.8, "corrected_share={corrected_share}");
}

#[test]
fn a_random_error_is_corrected_on_a_shared_loose_grid() {
    let corrected_share = run_sweep(6, Outcome::Corrected, |seed, rng| {
        let (row_count, jitter_m) = (rng.random_range(3..20), rng.random_range(100.0..350.0));
        let mut sector =
            Sector::new(seed, 3, create_loose_grid(rng, row_count, [0.0; 2], jitter_m));
        sector.radars[0].true_bias = draw_error(rng);
        sector
    });
    assert!(corrected_share >= 0.5, "corrected_share={corrected_share}");
}

fn create_compact_pair(seed: u64, rng: &mut Pcg64) -> Sector {
    let (count, east_m) = (rng.random_range(5..12), rng.random_range(-5e3..5e3));
    let ships = create_group(seed, count, east_m, rng.random_range(500.0..1500.0));
    let mut sector = Sector::new(seed, 2, ships);
    (sector.radars[0].position_m, sector.radars[1].position_m) = ([-8e3, 0.0], [8e3, 0.0]);
    sector
}

#[test]
fn a_random_position_error_of_one_of_two_radars_never_rotates_the_other() {
    run_sweep(20, Outcome::AlarmOnly, |seed, rng| {
        let mut sector = create_compact_pair(seed, rng);
        sector.radars[0].true_bias.position_m = [0.0, rng.random_range(800.0..2500.0)];
        sector
    });
}

fn create_pair_with_heading_error(seed: u64, rng: &mut Pcg64) -> Sector {
    let mut sector = create_compact_pair(seed, rng);
    sector.radars[0].true_bias.heading_deg = rng.random_range(3.0..15.0);
    sector
}

#[test]
fn a_random_heading_error_of_one_of_two_radars_widens_the_errors() {
    // The rest are the chance bindings of `chance_bindings_displace_no_healthy_radar`.
    let false_share = run_sweep(20, Outcome::FalseAccuracy, create_pair_with_heading_error);
    assert!(false_share <= 0.15, "false_share={false_share}");
}

#[test]
#[should_panic(expected = "false_share")]
fn a_heading_error_of_one_of_two_radars_gives_no_false_accuracy() {
    let false_share = run_sweep(20, Outcome::FalseAccuracy, create_pair_with_heading_error);
    assert!(false_share == 0.0, "false_share={false_share}");
}

#[test]
fn a_moderate_error_is_corrected_in_random_traffic() {
    let corrected_share = run_sweep(20, Outcome::Corrected, |seed, rng| {
        let ships = create_group(seed, rng.random_range(5..40), 0.0, rng.random_range(1e3..10e3));
        let mut sector = Sector::new(seed, rng.random_range(3..6), ships);
        sector.radars[0].true_bias = draw_moderate_error(rng);
        sector
    });
    assert!(corrected_share >= 0.5, "corrected_share={corrected_share}");
}

fn create_pair_with_sudden_error(seed: u64, rng: &mut Pcg64) -> Sector {
    let ships = create_group(seed, rng.random_range(5..40), 0.0, rng.random_range(1e3..10e3));
    let mut sector = Sector::new(seed, 2, ships);
    sector.run_cycles(20);
    sector.radars[0].true_bias = draw_moderate_error(rng);
    sector
}

#[test]
#[should_panic(expected = "corrected_share")]
fn a_sudden_moderate_error_of_one_of_two_radars_is_corrected() {
    let corrected_share = run_sweep(20, Outcome::Corrected, create_pair_with_sudden_error);
    assert!(corrected_share >= 0.8, "corrected_share={corrected_share}");
}

/// In 8 of 1,000 seeds, the sources of the healthy radar jump.
#[test]
fn a_sudden_moderate_error_gives_the_other_radar_no_correction() {
    let sector = create_pair_with_sudden_error(405, &mut Pcg64::seed_from_u64(!405));
    assert!(!run_layout(sector).contains(&Outcome::HealthyRadarCorrected));
}

/// Each radar has an error below the limits of a misalignment. With an odd seed, the stated
/// position of the first then has a step that moves no track.
#[test]
fn ordinary_biases_of_all_radars_raise_no_alarm() {
    let share = run_sweep(20, Outcome::NoAlarm, |seed, rng| {
        let ships = create_group(seed, rng.random_range(5..40), 0.0, rng.random_range(500.0..10e3));
        let mut sector = Sector::new(seed, rng.random_range(2..5), ships);
        for radar in &mut sector.radars {
            radar.true_bias.heading_deg = rng.random_range(-2.0..2.0);
            radar.true_bias.position_m = [(); 2].map(|()| rng.random_range(-50.0..50.0));
        }
        if seed % 2 == 1 {
            sector.run_cycles(30);
            sector.radars[0].filter = Box::new(|list| list.sensor_position.lon_deg += 0.002);
        }
        sector
    });
    assert!(share == 1.0, "share without an alarm: {share}");
}

fn create_small_heading_error(seed: u64, rng: &mut Pcg64) -> Sector {
    let ships = create_group(seed, 6, 5e3, rng.random_range(300.0..600.0));
    let mut sector = Sector::new(seed, rng.random_range(2..4), ships);
    sector.radars[0].position_m = [-8e3, 0.0];
    sector.radars[0].true_bias.heading_deg = 3.0;
    sector
}

/// Sources that the error has moved onto other targets calibrate both radars.
#[test]
#[should_panic(expected = "displaced_share")]
fn chance_bindings_displace_no_healthy_radar() {
    let displaced_share = run_sweep(20, Outcome::HealthyRadarDisplaced, |seed, rng| {
        let mut sector = create_compact_pair(seed, rng);
        sector.radars[0].true_bias.position_m = [0.0, 900.0];
        sector
    });
    assert!(displaced_share == 0.0, "displaced_share={displaced_share}");
}

/// With about half of its sources bound by chance, the radar is not contradicted.
#[test]
#[should_panic(expected = "unnoticed_share")]
fn a_small_heading_error_over_a_compact_group_raises_an_alarm() {
    let unnoticed_share = run_sweep(20, Outcome::NoAlarm, create_small_heading_error);
    assert!(unnoticed_share == 0.0, "unnoticed_share={unnoticed_share}");
}
