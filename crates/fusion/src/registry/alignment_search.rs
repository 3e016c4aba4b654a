//! Searches for the errors of the radars that others contradict, and corrects or suspects them.

use std::cmp::Reverse;

use rayon::prelude::*;
use trackmesh_types::{Bias, Cycle, NodeId};

use super::{
    alignment_state::{ALARM_DELAY_CYCLES, AlignmentState, is_gross},
    corrections::{command_correction, to_alignment, undoes_correction},
    radar::RadarState,
    range_bias::detect_range_bias,
    store::Store,
    survey::Survey,
    witnesses::{Comparison, has_independent_pair},
};
use crate::{BiasSolver, bias::rigid::RigidTransform};

const MAX_SEARCHES_PER_CYCLE: usize = 4;

/// The result of a search that has found a gross transform.
struct Finding {
    radar: NodeId,
    transform: RigidTransform,
    references: Vec<NodeId>,
}

pub fn search_transforms(
    (store, survey): (&mut Store, &Survey),
    solver: &mut BiasSolver,
    mut suspects: Vec<NodeId>,
    cycle: Cycle,
) {
    suspects.sort_by_key(|id| {
        let AlignmentState { agreement, doubt_cycles, searched_doubt_cycles, .. } =
            store.radars[id].alignment;
        // The waiting time keeps radars with a lasting contradiction from taking every search.
        let weight = agreement.disputed_count * (doubt_cycles - searched_doubt_cycles) as usize;
        let priority = weight as f64 / (agreement.shared_count + agreement.disputed_count) as f64;
        (!agreement.is_contradiction(), Reverse(priority.to_bits()), *id)
    });
    suspects.truncate(MAX_SEARCHES_PER_CYCLE);
    for radar in store.radars.iter_mut().filter(|(id, _)| suspects.contains(id)).map(|r| r.1) {
        radar.alignment.searched_doubt_cycles = radar.alignment.doubt_cycles;
    }
    suspects.retain(|&id| !detect_range_bias(store, survey, id, cycle));
    // A misaligned radar makes its witnesses suspects too.
    loop {
        let register = |&id: &NodeId| register_radar(store, survey, id, cycle);
        let findings: Vec<_> = suspects.par_iter().filter_map(register).collect();
        let is_removal = |finding: &&Finding| {
            undoes_correction(store, finding.radar, &finding.transform, Bias::default())
        };
        let has_references =
            |finding: &&Finding| may_correct(store, finding.radar, &finding.references);
        let decided = findings.iter().find(is_removal).or(findings.iter().find(has_references));
        let Some(&Finding { radar: id, transform, .. }) = decided else {
            findings.iter().for_each(|finding| suspect_radars(store, finding, cycle));
            return suspects.iter().for_each(|&id| measure_disagreement(store, survey, id, cycle));
        };
        store.radars.entry(id).and_modify(|radar| radar.alignment.is_corroborated = false);
        command_correction(store, solver, id, &transform);
        // A corrected radar is suspended, and so is no witness in the next round.
        suspects = findings.iter().map(|finding| finding.radar).filter(|&r| r != id).collect();
    }
}

pub fn may_correct(store: &Store, id: NodeId, references: &[NodeId]) -> bool {
    store.radars[&id].alignment.declared.is_none() && has_independent_pair(store, references)
}

/// The inverse error of the references of one platform explains `finding` as well as an error of its radar.
fn suspect_radars(store: &mut Store, finding: &Finding, cycle: Cycle) {
    let is_minority = !has_independent_pair(store, &finding.references);
    let inverses = finding
        .references
        .iter()
        .filter(|_| is_minority)
        .map(|&id| (id, finding.transform.invert()));
    for (id, transform) in inverses.chain([(finding.radar, finding.transform)]) {
        let error = to_alignment(store, id, &transform);
        store.radars.entry(id).and_modify(|RadarState { alignment, .. }| {
            (alignment.suspected_error, alignment.finding_cycle) = (error, cycle);
        });
    }
}

/// Widens the errors of the radar `id` if its contradiction has an alarm and no suspected error.
fn measure_disagreement(store: &mut Store, survey: &Survey, id: NodeId, cycle: Cycle) {
    let RadarState { alignment, position_m, .. } = &store.radars[&id];
    if alignment.contradiction_cycles >= ALARM_DELAY_CYCLES {
        let distance_m = (position_m.filter(|_| alignment.suspected_error.is_none()))
            .and_then(|position_m| Comparison::new((store, survey), id, position_m, cycle))
            .and_then(|comparison| comparison.measure_disagreement_m())
            .unwrap_or(0.0);
        store.radars.entry(id).and_modify(|radar| radar.alignment.disagreement_m = distance_m);
    }
}

/// Searches for a gross transform that makes the single-sensor tracks of `id` duplicates of others.
fn register_radar(store: &Store, survey: &Survey, id: NodeId, cycle: Cycle) -> Option<Finding> {
    let position_m = store.radars[&id].position_m?;
    let comparison = Comparison::new((store, survey), id, position_m, cycle)?;
    let hypothesis = comparison.find_transform().filter(|h| is_gross(&h.transform, position_m))?;
    let references = comparison.list_references(&hypothesis);
    Some(Finding { radar: id, transform: hypothesis.transform, references })
}
