//! Times one cycle of fusion on one core, with no labels and no history.
//!
//! Five radars see every target, spread over 300 × 300 km at up to 15 m/s, with errors of about
//! 15 × 50 m and 1 m/s. The time covers one head and the root merge, from radar reports to the picture.
//! `head_flush_s` is what a head takes after its last report once all these tracks have labels.
//!
//! Usage: `cargo run --release -p trackmesh-fusion --example benchmark -- [TARGETS] [SEED]
//! [WIDTH_KM] [HEIGHT_KM]`

// A benchmark reads the clock, which the logic of this crate must not.
#![allow(clippy::disallowed_types, clippy::disallowed_methods)]

use std::{error::Error, f64::consts::TAU, time::Instant};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_distr::StandardNormal;
use rand_pcg::Pcg64;
use trackmesh_fusion::{Combiner, Registry};
use trackmesh_types::{
    BiasEstimate, Cycle, Domain, FixedPoint, GeoPoint, LocalPlane, NodeId, Picture, RadarReport,
    ReportedTrack, Reporter, Scope, SourceAges, Track, TrackId, TrackKey,
};

/// The allocator of the `trackmesh` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RADAR_COUNT: u16 = 5;
const REPEAT_COUNT: usize = 9;
/// The radars stand outside the area, so that each has a similar line of sight to all targets.
const RADAR_DISTANCE_M: f64 = 300e3;
const CYCLE: Cycle = Cycle(1);

struct Target {
    position_m: [f64; 2],
    velocity_mps: [f64; 2],
}

fn draw_vector(rng: &mut Pcg64, length: f64) -> [f64; 2] {
    let (sin, cos) = rng.random_range(0.0..TAU).sin_cos();
    [length * cos, length * sin]
}

/// Returns a shuffled report in which each track number is the index of the true target.
fn observe_targets(
    rng: &mut Pcg64,
    world: &LocalPlane,
    radar: u16,
    targets: &[Target],
) -> RadarReport {
    let position = world.unproject(draw_vector(rng, RADAR_DISTANCE_M));
    let origin = FixedPoint::from(position.to_geo_point());
    let plane = LocalPlane::new(origin.into());
    let observe_target = |(index, target): (usize, &Target)| {
        let point = world.unproject(target.position_m);
        let [x, y] = plane.project(point);
        let [vx, vy] = plane.map_axes_at(point).apply(target.velocity_mps);
        let scale = rng.random_range(0.7..1.3);
        let [along, across, error_vx, error_vy] = [15.0, 50.0, 1.0, 1.0]
            .map(|sigma| sigma * scale * rng.sample::<f64, _>(StandardNormal));
        let [east, north] = [x, y].map(|value| value / x.hypot(y));
        ReportedTrack {
            key: TrackKey::Unlabelled(index as u16),
            domain: Domain::Surface,
            position_m: [x + along * east - across * north, y + along * north + across * east],
            velocity_mps: [vx + error_vx, vy + error_vy],
            altitude_m: None,
            prediction_s: 0.0,
            acceleration_mps2: 0.0,
            is_steady: false,
            is_redundant: false,
            ages: SourceAges::default(),
            range_sigma_m: 15.0 * scale,
            cross_range_sigma_m: 50.0 * scale,
            velocity_sigma_mps: scale,
            altitude_sigma_m: 0.0,
        }
    };
    let mut tracks: Vec<_> = targets.iter().enumerate().map(observe_target).collect();
    tracks.shuffle(rng);
    let reporter = Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) };
    RadarReport {
        cycle: CYCLE,
        reporter,
        origin,
        bias: BiasEstimate::default(),
        tracker_lag_s: 0.0,
        has_slant_velocities: false,
        is_realigned: false,
        tracks,
    }
}

/// Returns the share of targets whose tracks are all in one fused track, and their RMS error.
fn score_picture(picture: &Picture, world: &LocalPlane, targets: &[Target]) -> (f64, f64) {
    let compute_error_m = |track: &Track| {
        let truth = world.unproject(targets[usize::from(track.sources[0].number)].position_m);
        GeoPoint::from(track.position).to_ecef().distance_m(truth)
    };
    let errors_m: Vec<f64> = (picture.tracks.iter())
        .filter(|track| track.sources.len() == usize::from(RADAR_COUNT))
        .filter(|track| track.sources.iter().all(|s| s.number == track.sources[0].number))
        .map(compute_error_m)
        .collect();
    let mean_square =
        errors_m.iter().map(|error| error * error).sum::<f64>() / errors_m.len() as f64;
    (errors_m.len() as f64 / targets.len() as f64, mean_square.sqrt())
}

/// Returns the shortest time of a head's flush, with the index of its target as each track's label.
fn time_labelled_flush(reports: &[RadarReport]) -> f64 {
    let time_flush = |_| {
        let mut combiner = Combiner::default();
        for mut report in reports.iter().cloned() {
            for track in &mut report.tracks {
                let label = TrackId(track.key.get_number().map_or(0, u64::from));
                track.key = TrackKey::Labelled(label);
            }
            combiner.add_report(&mut report);
        }
        let start = Instant::now();
        std::hint::black_box(combiner.flush(CYCLE));
        start.elapsed().as_secs_f64()
    };
    (0..REPEAT_COUNT).map(time_flush).fold(f64::MAX, f64::min)
}

fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |index: usize, default: u16| {
        std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u16>())
    };
    let target_count = parse_argument(1, 20_000)?;
    let mut rng = Pcg64::seed_from_u64(parse_argument(2, 1)?.into());
    let extent_km = [parse_argument(3, 300)?, parse_argument(4, 300)?];
    let draw_target = |_| {
        let speed_mps = rng.random_range(0.0..15.0);
        Target {
            position_m: extent_km.map(|km| f64::from(km) * rng.random_range(-500.0..500.0)),
            velocity_mps: draw_vector(&mut rng, speed_mps),
        }
    };
    let targets: Vec<Target> = (0..target_count).map(draw_target).collect();
    let world = LocalPlane::new(GeoPoint { lat_deg: 0.0, lon_deg: 0.0 });
    let reports: Vec<RadarReport> =
        (0..RADAR_COUNT).map(|radar| observe_targets(&mut rng, &world, radar, &targets)).collect();

    let mut times_s = Vec::new();
    let mut result = None;
    for _ in 0..REPEAT_COUNT {
        let (mut inputs, mut combiner) = (reports.clone(), Combiner::default());
        let mut registry = Registry::new(Scope::Global, None, 600);
        let start = Instant::now();
        inputs.iter_mut().for_each(|report| combiner.add_report(report));
        registry.add_report(&combiner.flush(CYCLE).ok_or("TARGETS must be at least 1")?);
        result = Some(registry.build_picture(CYCLE));
        times_s.push(start.elapsed().as_secs_f64());
    }
    let picture = result.ok_or("REPEAT_COUNT must be at least 1")?;
    let (correct_share, error_m) = score_picture(&picture, &world, &targets);
    times_s.sort_by(f64::total_cmp);
    println!(
        r#"{{"targets": {target_count}, "median_s": {:.5}, "min_s": {:.5}, "max_s": {:.5}, "head_flush_s": {:.5}, "fused_tracks": {}, "correct_fraction": {correct_share:.4}, "position_rmse_m": {error_m:.1}}}"#,
        times_s[REPEAT_COUNT / 2],
        times_s[0],
        times_s[REPEAT_COUNT - 1],
        time_labelled_flush(&reports),
        picture.tracks.len(),
    );
    Ok(())
}
