//! Finds the new sources that can only be of one target, so that a head need not send each alone.

use smallvec::{SmallVec, smallvec};

use crate::{
    association::gater::{Gate, Gater},
    estimate::{Measurement, compute_distance_squared},
    model::slant::SlantPlot,
};

/// Two sources of one target exceed this chi-square with a probability of about 10⁻⁵.
const NEIGHBOUR_GATE: f64 = 30.0;

/// Returns the indexes in `sources` of each connected component that has no radar twice. Each source
/// is the index of its radar, and its measurement.
pub fn find_isolated_groups(sources: &[(usize, Measurement)]) -> Vec<SmallVec<[usize; 12]>> {
    let mut gater = Gater::default();
    // Each group, and whether a radar has a second source near it.
    let mut groups: Vec<(SmallVec<[usize; 12]>, bool)> = Vec::new();
    for (index, (radar, measurement)) in sources.iter().enumerate() {
        if SlantPlot::find(measurement).is_some() {
            continue;
        }
        let gate = Gate::new(measurement, 0.0);
        let mut near: SmallVec<[usize; 8]> = SmallVec::new();
        gater.visit_candidates(&gate, |group: usize| {
            let first = &sources[groups[group].0[0]].1.estimate;
            let distance = compute_distance_squared(first, &measurement.estimate);
            near.extend((distance < NEIGHBOUR_GATE).then_some(group));
        });
        match near[..] {
            [] => {
                gater.insert_gate(gate, groups.len());
                groups.push((smallvec![index], false));
            }
            [group]
                if !groups[group].1 && groups[group].0.iter().all(|&i| sources[i].0 != *radar) =>
            {
                groups[group].0.push(index);
            }
            _ => near.iter().for_each(|&group| groups[group].1 = true),
        }
    }
    groups.into_iter().filter(|(_, is_contested)| !is_contested).map(|(group, _)| group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    #[test]
    fn only_sources_without_a_rival_form_a_group() {
        let sources = [(0, 0.0), (0, 5000.0), (0, 5060.0), (1, 20.0), (1, 5010.0), (2, -15.0)]
            .map(|(radar, east_m)| (radar, create_estimate([east_m, 0.0], [5.0, 0.0]).into()));
        let groups = find_isolated_groups(&sources);
        assert_eq!(groups.iter().map(|group| &group[..]).collect::<Vec<_>>(), [[0, 3, 5]]);
    }
}
