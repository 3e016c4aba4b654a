//! Finds the pairs of vessels that come close to each other, on a grid.

use trackmesh_types::{AlertRule, GeoPoint, LocalPlane, Track, TrackId};

/// Bounds the time of one search. The most crowded cells are searched last.
const MAX_TEST_COUNT: usize = 10_000_000;
/// A pair within the distance takes as long as this many tests.
const TESTS_PER_APPROACH: usize = 20;
/// Bounds the state and the alarms of one zone.
const MAX_PAIR_COUNT: usize = 10_000;
/// A cell is as wide as the path of a vessel at this speed.
const TYPICAL_SPEED_MPS: f64 = 10.0;

struct Path {
    position_m: [f64; 2],
    velocity_mps: [f64; 2],
    /// The lowest of the cells that its bounding box covers.
    first_cell: [i32; 2],
}

/// The closest point of approach of two tracks at constant velocities.
pub struct Approach<'a> {
    pub tracks: [&'a Track; 2],
    /// From now, and at most the duration of the search.
    pub time_s: f64,
    /// From now until they are within the distance of the search.
    pub entry_time_s: f64,
    pub relative_speed_mps: f64,
}

#[derive(Default)]
pub struct Search<'a> {
    pub approaches: Vec<Approach<'a>>,
    /// The track at which a limit has ended the search.
    pub omitted_track: Option<TrackId>,
}

/// Returns the pairs of `tracks` that are within `distance_m` at any time of the next `duration_s`.
pub fn find_approaches<'a>(
    mut tracks: Vec<&'a Track>,
    distance_m: f64,
    duration_s: f64,
    is_relevant: impl Fn(&Approach<'_>) -> bool,
) -> Search<'a> {
    tracks.retain(|track| track.speed_mps() <= AlertRule::MAX_VESSEL_SPEED_MPS);
    let Some(origin) = tracks.first() else { return Search::default() };
    let plane = LocalPlane::new(origin.position.into());
    let cell_m = 2.0 * distance_m + TYPICAL_SPEED_MPS * duration_s;
    let (mut paths, mut entries) = (Vec::with_capacity(tracks.len()), Vec::new());
    for (index, track) in tracks.iter().enumerate() {
        let point = GeoPoint::from(track.position).to_ecef();
        let position_m = plane.project(point);
        let velocity_mps = plane.map_axes_at(point).apply(track.velocity_mps());
        let [xs, ys] = [0, 1].map(|axis| {
            let ends_m = [position_m[axis], position_m[axis] + velocity_mps[axis] * duration_s];
            let to_cell = |value_m: f64| (value_m / cell_m).floor() as i32;
            to_cell(ends_m[0].min(ends_m[1]) - distance_m / 2.0)
                ..=to_cell(ends_m[0].max(ends_m[1]) + distance_m / 2.0)
        });
        paths.push(Path { position_m, velocity_mps, first_cell: [*xs.start(), *ys.start()] });
        entries.extend(xs.flat_map(|x| ys.clone().map(move |y| ([x, y], index))));
    }
    entries.sort_unstable();
    let mut cells = Vec::from_iter(entries.chunk_by(|left, right| left.0 == right.0));
    cells.sort_by_key(|cell| cell.len());
    let (mut approaches, mut test_count) = (Vec::new(), 0);
    for cell in cells {
        for (offset, &(coordinates, first)) in cell.iter().enumerate() {
            for &(_, second) in &cell[offset + 1..] {
                test_count += 1;
                if test_count > MAX_TEST_COUNT || approaches.len() > MAX_PAIR_COUNT {
                    approaches.truncate(MAX_PAIR_COUNT);
                    return Search { approaches, omitted_track: Some(tracks[first].id) };
                }
                let (a, b) = (&paths[first], &paths[second]);
                // Only the lowest of the cells that two paths share tests them.
                if [0, 1].map(|axis| a.first_cell[axis].max(b.first_cell[axis])) != coordinates {
                    continue;
                }
                let [x, y] = [0, 1].map(|axis| b.position_m[axis] - a.position_m[axis]);
                let [vx, vy] = [0, 1].map(|axis| b.velocity_mps[axis] - a.velocity_mps[axis]);
                let squared_speed = vx * vx + vy * vy;
                let closest_time_s = -(x * vx + y * vy) / squared_speed.max(f64::MIN_POSITIVE);
                let compute_slack_m2 = |time_s: f64| {
                    distance_m * distance_m - (x + vx * time_s).powi(2) - (y + vy * time_s).powi(2)
                };
                let time_s = closest_time_s.clamp(0.0, duration_s);
                if compute_slack_m2(time_s) >= 0.0 {
                    test_count += TESTS_PER_APPROACH;
                    let relative_speed_mps = squared_speed.sqrt();
                    let half_time_s = compute_slack_m2(closest_time_s).sqrt() / relative_speed_mps;
                    let entry_time_s = (closest_time_s - half_time_s).max(0.0);
                    let tracks = [tracks[first], tracks[second]];
                    let approach = Approach { tracks, time_s, entry_time_s, relative_speed_mps };
                    approaches.extend(Some(approach).filter(&is_relevant));
                }
            }
        }
    }
    Search { approaches, omitted_track: None }
}
