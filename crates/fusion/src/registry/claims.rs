//! Binds the sources for which a radar has found the label itself, without any data of them.

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use trackmesh_types::{Cycle, LogTime, NodeId, Source, TrackNumber};

use super::{
    binding::{NewSources, PendingBinding},
    prefetch::{iterate_in_batches, prefetch_tracks},
    radar::{Binding, RadarState},
    store::Store,
    track::Handle,
    track_table::MIN_PARALLEL_COUNT,
};
use crate::sync::{LabelClaim, SyncRequest};

/// A track, and its new source with its birth.
type ListedSource = (Handle, (Source, LogTime));

/// Binds the claimed sources of `requests`, whose radars differ and whose log pages are up to date.
/// Returns the other claimed sources of each, sorted.
pub fn apply_claims(
    store: &mut Store,
    requests: &[(NodeId, &SyncRequest)],
) -> Vec<Vec<TrackNumber>> {
    let claim_count: usize = requests.iter().map(|(_, request)| request.claims.len()).sum();
    let is_parallel = claim_count >= MIN_PARALLEL_COUNT;
    let batch = requests.par_iter().with_min_len(if is_parallel { 1 } else { usize::MAX });
    let (bindings, sources): (Vec<_>, Vec<Vec<_>>) =
        batch.map(|&(radar, request)| prepare_bindings(store, radar, request)).unzip();
    let (sources, cycle) = (sources.iter().flatten().map(|(h, new)| (*h, new)), store.open_cycle);
    store.tracks.states.update_tracks(sources, cycle, |_, track, sources| {
        track.list_new_sources(&NewSources::from_iter(sources.copied()), cycle);
        None::<()>
    });
    let items =
        requests.iter().zip(bindings).map(|(&(radar, request), new)| (radar, (request, new)));
    store.map_radars(items.collect(), is_parallel, |_, radar, (request, bindings)| {
        radar.bindings.reserve(if is_parallel { bindings.len() } else { 0 });
        bindings.iter().for_each(|binding| binding.insert_into(radar));
        let rejected = request.claims.iter().filter(|claim| !accept_claim(radar, request, claim));
        let mut numbers: Vec<_> = rejected.map(|claim| claim.number).collect();
        numbers.sort_unstable();
        numbers
    })
}

/// Returns the new bindings of `request`, and the source that each adds to its track.
fn prepare_bindings(
    store: &Store,
    radar: NodeId,
    request: &SyncRequest,
) -> (Vec<PendingBinding>, Vec<ListedSource>) {
    let (mut numbers, mut tracks) = (FxHashSet::default(), FxHashSet::default());
    let prefetch = |batch: &[LabelClaim]| {
        prefetch_tracks(store, batch.iter().filter_map(|c| store.tracks.resolve_label(c.label)))
    };
    let prepare_binding = |&claim: &LabelClaim| {
        let source = Source { radar, boot: request.boot, number: claim.number };
        // The source is bound already if the reply to an earlier request was lost.
        let is_bound = store.find_binding(source).is_some() || numbers.contains(&claim.number);
        let (track, birth) = find_vacant_track(store, source, claim).filter(|_| !is_bound)?;
        tracks.insert(track).then(|| numbers.insert(claim.number))?;
        let source = (source, request.log_page.time.move_to(birth));
        let mut pending = store.prepare_binding(track, source, claim.is_doubtful);
        // The radar has this label already, so no update needs to repeat it.
        pending.binding.changed = Cycle(0);
        Some((pending, (track, source)))
    };
    iterate_in_batches(&request.claims, prefetch).filter_map(prepare_binding).unzip()
}

/// Returns the track of `claim` and the birth of `source`, if the track can take that source.
fn find_vacant_track(store: &Store, source: Source, claim: LabelClaim) -> Option<(Handle, u32)> {
    let state = store.radars.get(&source.radar).filter(|state| !state.alignment.is_suspended())?;
    let birth = state.log.find_source(source.number)?.birth;
    let handle = store.tracks.resolve_label(claim.label)?;
    let track = &store.tracks[handle];
    let is_vacant = track.id == Some(claim.label)
        && track.is_published
        && !track.has_ended
        && track.data.is_some()
        && track.find_live_source(source.radar).is_none();
    (is_vacant && !state.log.has_ended(source.number, birth)).then_some((handle, birth))
}

/// Returns whether the binding of `claim` has its label, and `radar` has claimed that.
fn accept_claim(radar: &mut RadarState, request: &SyncRequest, claim: &LabelClaim) -> bool {
    let accept = |binding: &mut Binding| {
        let is_accepted = binding.label == Some(claim.label) && binding.changed == Cycle(0);
        if is_accepted && binding.assigned_cycle == Cycle(0) {
            binding.is_redundant = request.sheds_spare_sources();
        }
        is_accepted
    };
    radar.bindings.update_binding(claim.number, accept) == Some(true)
}
