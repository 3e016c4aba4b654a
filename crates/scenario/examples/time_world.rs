//! Times the generation of ground truth: `time_world SCENARIO`.

use std::time::Instant;

use rayon::prelude::*;
use trackmesh_scenario::{Scenario, ScenarioError, Sensor, World};
use trackmesh_types::UnixTime;

const STEP_COUNT: u32 = 20;

fn main() -> Result<(), ScenarioError> {
    let scenario = Scenario::load(std::env::args().nth(1).unwrap_or("reference".to_owned()))?;
    let mut world = World::new(&scenario);
    let [mut advance_s, mut lists_s] = [0.0; 2];
    let mut track_count = 0;
    for _ in 0..STEP_COUNT {
        let start = Instant::now();
        world.advance();
        advance_s += start.elapsed().as_secs_f64();
        let start = Instant::now();
        let count_tracks = |sensor: &Sensor| sensor.build_track_list(1, UnixTime(0)).tracks.len();
        track_count = world.get_sensors().par_iter().map(count_tracks).sum();
        lists_s += start.elapsed().as_secs_f64();
    }
    let [advance_ms, lists_ms] = [advance_s, lists_s].map(|s| s * 1e3 / f64::from(STEP_COUNT));
    println!("{track_count} local tracks: advance {advance_ms:.1} ms, lists {lists_ms:.1} ms");
    Ok(())
}
