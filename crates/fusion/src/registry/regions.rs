//! Divides the plane into regions with equally many tracks, so that each is associated on one core.

use super::track::Handle;

/// A smaller region does not pay for a thread, and more regions put too many tracks on their edges.
const MIN_REGION_TRACK_COUNT: usize = 64;
const MAX_DEPTH: usize = 5;

/// A track to associate, and whether it may be a duplicate as a whole.
pub type Selection = (Handle, bool);

/// A rectangle that includes its lower edges.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Region {
    low_m: [f64; 2],
    high_m: [f64; 2],
}

impl Region {
    pub const PLANE: Self = Self { low_m: [f64::NEG_INFINITY; 2], high_m: [f64::INFINITY; 2] };

    pub fn contains(&self, position_m: [f64; 2], margin_m: f64) -> bool {
        (0..2).all(|axis| {
            (self.low_m[axis] + margin_m..self.high_m[axis] - margin_m).contains(&position_m[axis])
        })
    }
}

/// Returns disjoint regions, each with its `tracks`. They do not depend on the number of cores.
/// Each cut leaves `share` of the tracks on its lower side.
pub fn split_into_regions<T>(tracks: Vec<([f64; 2], T)>, share: f64) -> Vec<(Region, Vec<T>)> {
    let mut regions = Vec::new();
    add_regions(&mut regions, Region::PLANE, tracks, share, MAX_DEPTH);
    regions
}

fn add_regions<T>(
    regions: &mut Vec<(Region, Vec<T>)>,
    region: Region,
    tracks: Vec<([f64; 2], T)>,
    share: f64,
    depth: usize,
) {
    if depth == 0 || tracks.len() < 2 * MIN_REGION_TRACK_COUNT {
        return regions.push((region, tracks.into_iter().map(|(_, track)| track).collect()));
    }
    let step = tracks.len().div_ceil(512);
    let samples_m = [0, 1].map(|axis| {
        let mut values_m: Vec<f64> = tracks.iter().step_by(step).map(|t| t.0[axis]).collect();
        values_m.sort_unstable_by(f64::total_cmp);
        values_m
    });
    // The cut crosses the axis of the larger interquartile range, so that it passes few tracks.
    let [x_m, y_m] = samples_m.each_ref().map(|v| v[v.len() * 3 / 4] - v[v.len() / 4]);
    let axis = usize::from(y_m > x_m);
    let (values_m, middle) = (&samples_m[axis], (share * samples_m[axis].len() as f64) as usize);
    let cut_m = values_m[middle - 1].midpoint(values_m[middle]);
    let (mut lower, mut upper) = (region, region);
    (lower.high_m[axis], upper.low_m[axis]) = (cut_m, cut_m);
    let (lower_tracks, upper_tracks) = tracks.into_iter().partition(|t| t.0[axis] < cut_m);
    add_regions(regions, lower, lower_tracks, share, depth - 1);
    add_regions(regions, upper, upper_tracks, share, depth - 1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_track_lies_in_its_own_region_and_in_no_other() {
        let positions_m = (0..5000).map(|i| [f64::from(i % 71).powi(3), f64::from(i) * 7.0]);
        let regions = split_into_regions(positions_m.map(|p| (p, p)).collect(), 0.5);
        assert_eq!(regions.len(), 32);
        assert_eq!(regions.iter().map(|(_, tracks)| tracks.len()).sum::<usize>(), 5000);
        for (own_region, tracks) in &regions {
            assert!(tracks.len() < 2 * 5000 / 32);
            for (region, _) in &regions {
                assert!(tracks.iter().all(|&p| region.contains(p, 0.0) == (region == own_region)));
            }
        }
    }
}
