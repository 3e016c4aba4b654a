//! Finds by how much the heading of a radar without a current bias estimate has changed in a restart.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId};

use super::{store::Store, track::Handle};
use crate::association::common_heading::{HeadingError, PolarOffset, estimate_heading_step_deg};

/// It bounds the time of an estimate.
const MAX_SAMPLE_COUNT: usize = 256;

/// Returns the radar and its heading error, if it alone holds `handle` and that error is unsolved.
pub fn find_unaligned_radar(store: &Store, handle: Handle) -> Option<(NodeId, HeadingError)> {
    let [source] = store.tracks[handle].sources[..] else { return None };
    let radar = store.radars.get(&source.radar)?;
    let sigma_deg = radar.alignment.unsolved_heading_sigma_deg?.into();
    Some((source.radar, HeadingError { radar_m: radar.position_m?, sigma_deg }))
}

/// Returns the offset of the second of `handles` from the first, if one unaligned radar holds both alone.
pub fn measure_polar_offset(
    store: &Store,
    handles: [Handle; 2],
    cycle: Cycle,
) -> Option<PolarOffset> {
    let (radar, error) = find_unaligned_radar(store, handles[0])?;
    find_unaligned_radar(store, handles[1]).filter(|other| other.0 == radar)?;
    let [first, second] = handles.map(|handle| store.tracks[handle].data);
    PolarOffset::new([first?, second?].map(|data| data.predict_to(cycle)), error)
}

/// Returns the step in degrees of each radar whose `claimants` agree on one. Each claimant comes with
/// its possible predecessors.
pub fn estimate_heading_steps(
    store: &Store,
    claimants: &[(Handle, SmallVec<[Handle; 8]>)],
    cycle: Cycle,
) -> BTreeMap<NodeId, f64> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    // A track that has resumed lacks its predecessor.
    let is_new = |(handle, _): &&(Handle, _)| store.tracks[*handle].vacancies.is_empty();
    for (claimant, predecessors) in claimants.iter().filter(is_new) {
        let Some((radar, _)) = find_unaligned_radar(store, *claimant) else { continue };
        let sample = samples.entry(radar).or_default();
        if sample.len() < MAX_SAMPLE_COUNT {
            let measure_offset = |&other| measure_polar_offset(store, [*claimant, other], cycle);
            let offsets = SmallVec::from_iter(predecessors.iter().filter_map(measure_offset));
            sample.extend((!offsets.is_empty()).then_some(offsets));
        }
    }
    let estimate_step = |(id, sample): (_, Vec<_>)| Some((id, estimate_heading_step_deg(&sample)?));
    samples.into_iter().filter_map(estimate_step).collect()
}
