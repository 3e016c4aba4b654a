//! Tests the scenario format, and each model against its stated statistics.

mod channel;
mod digests;
mod faults;
mod field_sensors;
mod files;
mod links;
mod radar_clients;
mod replay;
mod sensors;
mod targets;
mod transceiver;

use std::path::Path;

use trackmesh_scenario::{Scenario, ScenarioError};

const ONE_ROOT: &str = "[[roots]]\nposition_km = [0, 0]\n";

fn try_parse(text: &str) -> Result<Scenario, ScenarioError> {
    Scenario::parse(text, Path::new("test.toml"))
}

/// Parses `text` followed by one root at the origin.
fn parse_scenario(text: &str) -> Scenario {
    try_parse(&format!("{text}\n{ONE_ROOT}")).unwrap()
}

/// Returns a group of one radar that stands at `x_km` east of the origin.
fn format_fixed_radar(x_km: f64, extra_keys: &str) -> String {
    format!(
        "[[radars]]\nkind = 'truck'\ncount = 1\narea_km = [{x_km}, 0, {x_km}, 0]\n\
         speed_mps = [0, 0]\n{extra_keys}\n"
    )
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} is not {expected} ± {tolerance}");
}

fn compute_mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(s, n), value| (s + value, n + 1.0));
    sum / count
}

fn compute_rms(values: impl IntoIterator<Item = f64>) -> f64 {
    compute_mean(values.into_iter().map(|value| value * value)).sqrt()
}

fn compute_distance(a: [f64; 2], b: [f64; 2]) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}
