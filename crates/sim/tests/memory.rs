//! Measures the heap of a root. This file has one test, because the allocator counts all threads.

use std::{alloc::System, path::Path};

use cap::Cap;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

/// Fast radars pass over a crowd, so that tracks and bindings keep beginning and ending.
const NETWORK: &str = "clients = 1\n[radio]\nrange_km = 80\n[[roots]]\nposition_km = [40, 40]\n\
    [[radars]]\nkind = 'drone'\ncount = 12\narea_km = [0, 0, 80, 80]\nspeed_mps = [100, 150]\n\
    [[radars]]\nkind = 'boat'\ncount = 1\narea_km = [40, 40, 41, 41]\nspeed_mps = [1, 1]\n\
    [[targets]]\ndomain = 'air'\ncount = 200\narea_km = [0, 0, 80, 80]\nspeed_mps = [100, 280]\n\
    [[targets]]\ndomain = 'surface'\ncount = 500\narea_km = [36, 36, 44, 44]\nspeed_mps = [1, 9]\n";

/// Returns the bytes that are freed when the root dies after `uptime_s`.
fn measure_root_heap(uptime_s: usize) -> usize {
    let fault = format!("[[faults]]\nat_s = {uptime_s}.5\naction = 'kill'\nselect = 'root'");
    let text = format!("duration_s = {}\n{NETWORK}{fault}", uptime_s + 1);
    let scenario = Scenario::parse(&text, Path::new("turnover.toml")).unwrap();
    let (directory, mut live_bytes) = (tempfile::tempdir().unwrap(), [0; 2]);
    let record_heap = |_| live_bytes = [live_bytes[1], ALLOCATOR.allocated()];
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let run = || simulate(&scenario, Options::default(), directory.path(), record_heap);
    pool.install(run).unwrap();
    live_bytes[0] - live_bytes[1]
}

#[test]
fn the_heap_of_a_root_stops_growing_after_the_longest_retention_time() {
    let [early_bytes, late_bytes] = [650, 1800].map(measure_root_heap);
    assert!(late_bytes < early_bytes * 11 / 10, "{early_bytes} bytes grew to {late_bytes}");
}
