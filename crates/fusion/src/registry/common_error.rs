//! The part of the biases that shared tracks cannot show.
//!
//! The bias solver makes the radars of a group agree. A translation or a rotation of the whole group
//! changes no residual, so the mean of their biases stays in every track.

use petgraph::unionfind::UnionFind;
use trackmesh_types::{Bias, NodeId};

use super::store::Store;
use crate::{
    BiasSolver,
    estimate::{add_scaled, dot, subtract},
    get_bias_prior,
};

/// The degrees of freedom of the prior sigma of a bias, against those of a group's estimates.
const PRIOR_DEGREE_COUNT: f64 = 2.0;
/// A bias of more prior sigmas is a fault of one radar, and says nothing about the others.
const MAX_SIGMA_COUNT: f32 = 3.0;

/// The uncertainty of the rigid motion of a group of radars.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommonError {
    centre_m: [f64; 2],
    /// The sum over both axes, in m².
    translation_variance: f64,
    /// About `centre_m`, in rad².
    rotation_variance: f64,
}

struct Member {
    id: NodeId,
    position_m: [f64; 2],
    bias: Option<Bias>,
}

/// Sets `common_error` for each radar that shares a track. Any other radar still applies the estimate
/// from its last group, or has the prior sigmas in its covariances.
pub fn update_common_errors(store: &mut Store, solver: &BiasSolver) {
    let id_count = store.radars.keys().max().map_or(0, |id| usize::from(id.0) + 1);
    let mut groups = UnionFind::<u16>::new(id_count);
    for track in store.tracks.states.values() {
        for pair in track.get_live_sources().windows(2) {
            let _ = groups.try_union(pair[0].radar.0, pair[1].radar.0);
        }
    }
    let members = store.radars.iter().filter_map(|(&id, radar)| {
        let bias = solver.get_estimate(id).map(|estimate| estimate.mean);
        Some(Member { id, position_m: radar.position_m?, bias })
    });
    let (mut members, labels) = (Vec::from_iter(members), groups.into_labeling());
    let get_group = |member: &Member| labels[usize::from(member.id.0)];
    members.sort_unstable_by_key(|member| (get_group(member), member.id));
    for group in members.chunk_by(|a, b| get_group(a) == get_group(b)).filter(|g| g.len() > 1) {
        let error = CommonError::estimate_group(group);
        for member in group {
            store.radars.entry(member.id).and_modify(|radar| radar.common_error = error);
        }
    }
}

impl CommonError {
    /// Returns the mean square error that a track at `position_m` has from it, in m².
    pub fn compute_variance(&self, position_m: [f64; 2]) -> f64 {
        let offset_m = subtract(position_m, self.centre_m);
        self.translation_variance + self.rotation_variance * dot(offset_m, offset_m)
    }

    /// The scatter of the estimates shows how large the biases of these radars are.
    fn estimate_group(members: &[Member]) -> Self {
        let (count, prior) = (members.len() as f64, get_bias_prior().sigma);
        let biases = members.iter().filter_map(|member| member.bias);
        let headings_deg = biases.clone().map(|bias| bias.heading_deg);
        let heading_variance =
            estimate_sigma(headings_deg, prior.heading_deg, 1).to_radians().powi(2);
        let position_variance =
            estimate_sigma(biases.flat_map(|bias| bias.position_m), prior.position_m[0], 2).powi(2);
        let centre_m = (members.iter())
            .fold([0.0; 2], |sum, member| add_scaled(sum, 1.0 / count, member.position_m));
        let offsets_m = members.iter().map(|member| subtract(member.position_m, centre_m));
        // A rotation also displaces the radars, so their stated positions limit it.
        let moment_m2: f64 = offsets_m.map(|offset_m| dot(offset_m, offset_m)).sum();
        Self {
            centre_m,
            translation_variance: 2.0 * position_variance / count,
            rotation_variance: 1.0 / (count / heading_variance + moment_m2 / position_variance),
        }
    }
}

/// Returns the sigma of the population of `values`, from which `mean_count` means have been removed.
fn estimate_sigma(values: impl Iterator<Item = f32>, prior_sigma: f32, mean_count: usize) -> f64 {
    let (mut square_sum, mut count) = (PRIOR_DEGREE_COUNT, 0_usize);
    for value in values {
        square_sum += f64::from((value / prior_sigma).abs().min(MAX_SIGMA_COUNT)).powi(2);
        count += 1;
    }
    let degree_count = PRIOR_DEGREE_COUNT + count.saturating_sub(mean_count) as f64;
    f64::from(prior_sigma) * (square_sum / degree_count).sqrt()
}
