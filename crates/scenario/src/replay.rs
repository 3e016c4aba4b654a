//! Recorded trajectories: cleaning and interpolation.

use std::path::Path;

use trackmesh_types::{Domain, GeoPoint};

use crate::{
    Projection, ReplayColumns, ScenarioError,
    projection::{add_scaled, compute_length, interpolate_cubic},
    replay_csv::{Row, read_rows},
};

/// A target is absent between two rows that are further apart than this.
const MAX_GAP_S: f64 = 600.0;

/// The trajectories of one CSV file, in the projection of one scenario.
#[derive(Debug, PartialEq)]
pub struct Replay {
    pub(crate) text: String,
    /// One path for each ID, sorted by time.
    pub(crate) paths: Vec<Vec<Fix>>,
    pub repeated_row_count: usize,
    pub impossible_row_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Fix {
    /// Seconds since the earliest row of the file.
    time_s: f64,
    position_m: [f64; 2],
    altitude_m: Option<f64>,
}

pub(crate) struct ReplayedState {
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub climb_mps: f64,
    /// The largest acceleration between the two nearest rows.
    pub max_acceleration_mps2: f64,
}

impl Replay {
    pub(crate) fn parse(
        text: String,
        path: &Path,
        columns: &ReplayColumns,
        domain: Domain,
        origin: GeoPoint,
    ) -> Result<Self, ScenarioError> {
        let create_error =
            |(line, message)| ScenarioError::InvalidLine { path: path.to_owned(), line, message };
        let mut rows = read_rows(&text, columns).map_err(create_error)?;
        let earliest_us = rows.iter().map(|row| row.time_us).min().unwrap_or(0);
        let row_count = rows.len();
        rows.retain(|row| row.point.is_valid());
        if rows.is_empty() {
            let message =
                format!("none of the {row_count} rows has a valid latitude and longitude");
            return Err(create_error((1, message)));
        }
        // The position is part of the order, so that the order of the rows has no effect.
        rows.sort_by(|a, b| {
            let [a, b] =
                [a, b].map(|row| (&row.id, row.time_us, row.point.lat_deg, row.point.lon_deg));
            a.partial_cmp(&b).expect("valid coordinates are not NaN")
        });
        let valid_row_count = rows.len();
        rows.dedup_by(|a, b| a.id == b.id && a.time_us == b.time_us);
        let repeated_row_count = valid_row_count - rows.len();

        let projection = Projection::new(origin);
        let to_fix = |row: &Row| Fix {
            time_s: (row.time_us - earliest_us) as f64 / 1e6,
            position_m: projection.project(row.point),
            altitude_m: row.altitude_m,
        };
        let paths: Vec<_> = (rows.chunk_by(|a, b| a.id == b.id))
            .map(|rows| remove_outliers(&rows.iter().map(to_fix).collect::<Vec<_>>(), domain))
            .collect();
        let kept_row_count: usize = paths.iter().map(Vec::len).sum();
        let impossible_row_count = row_count - repeated_row_count - kept_row_count;
        Ok(Self { text, paths, repeated_row_count, impossible_row_count })
    }

    pub(crate) fn interpolate(&self, path_index: usize, time_s: f64) -> Option<ReplayedState> {
        let path = &self.paths[path_index];
        let index = path.partition_point(|fix| fix.time_s <= time_s).checked_sub(1)?;
        // A time that is exactly that of the last row before a gap belongs to the interval before.
        let index = match compute_slope(path, index) {
            None if path[index].time_s == time_s => index.checked_sub(1)?,
            _ => index,
        };
        compute_slope(path, index)?;
        let (start, end) = (path[index], path[index + 1]);
        let (duration_s, elapsed_s) = (end.time_s - start.time_s, time_s - start.time_s);
        let states = [index, index + 1].map(|i| (path[i].position_m, compute_tangent(path, i)));
        let [position_m, velocity_mps, _] = interpolate_cubic(states, duration_s, elapsed_s);
        let [first_mps2, last_mps2] = [0.0, duration_s]
            .map(|at_s| compute_length(interpolate_cubic(states, duration_s, at_s)[2]));
        let altitude_m = match (start.altitude_m, end.altitude_m) {
            (Some(from), Some(to)) => Some(from + (to - from) * elapsed_s / duration_s),
            (from, to) => from.or(to),
        };
        let altitudes_m = start.altitude_m.zip(end.altitude_m);
        let climb_mps = altitudes_m.map_or(0.0, |(from, to)| (to - from) / duration_s);
        let max_acceleration_mps2 = first_mps2.max(last_mps2);
        Some(ReplayedState {
            position_m,
            velocity_mps,
            altitude_m,
            climb_mps,
            max_acceleration_mps2,
        })
    }
}

fn compute_mean_velocity(from: &Fix, to: &Fix) -> [f64; 2] {
    add_scaled(to.position_m, -1.0, from.position_m).map(|m| m / (to.time_s - from.time_s))
}

/// Returns the mean velocity from fix `index` to the next, or `None` if a gap or nothing follows.
fn compute_slope(path: &[Fix], index: usize) -> Option<[f64; 2]> {
    let (from, to) = (path.get(index)?, path.get(index + 1)?);
    (to.time_s - from.time_s <= MAX_GAP_S).then(|| compute_mean_velocity(from, to))
}

/// Returns the Catmull-Rom tangent, limited so that the path does not overshoot a stop.
fn compute_tangent(path: &[Fix], index: usize) -> [f64; 2] {
    let before = index.checked_sub(1).and_then(|previous| compute_slope(path, previous));
    let after = compute_slope(path, index);
    let (Some(before), Some(after)) = (before, after) else {
        return before.or(after).unwrap_or_default();
    };
    let tangent = compute_mean_velocity(&path[index - 1], &path[index + 1]);
    let limit_mps = 3.0 * compute_length(before).min(compute_length(after));
    // `min` also replaces the NaN of a stationary target.
    let scale = (limit_mps / compute_length(tangent)).min(1.0);
    tangent.map(|component| component * scale)
}

fn remove_outliers(fixes: &[Fix], domain: Domain) -> Vec<Fix> {
    let max_speed_mps = match domain {
        Domain::Surface => 75.0,
        Domain::Air | Domain::Unknown => 1_000.0,
    };
    let is_possible = |from, to| compute_length(compute_mean_velocity(from, to)) <= max_speed_mps;
    let mut kept: Vec<Fix> = Vec::new();
    for (index, fix) in fixes.iter().enumerate() {
        let previous = kept.last().filter(|last| fix.time_s - last.time_s <= MAX_GAP_S);
        let is_outlier = match (previous, &fixes[index + 1..]) {
            (Some(last), _) => compute_length(compute_mean_velocity(last, fix)) > max_speed_mps,
            // The first row after a gap is judged by the two rows that follow it.
            (None, [next, after_next, ..]) => {
                !is_possible(fix, next) && !is_possible(fix, after_next)
            }
            (None, _) => false,
        };
        if !is_outlier {
            kept.push(*fix);
        }
    }
    kept
}
