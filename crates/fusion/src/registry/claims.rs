//! Binds the sources for which a radar has found the label itself, without any data of them.

use trackmesh_types::{Cycle, NodeId, Source, TrackNumber};

use super::{
    prefetch::{BATCH_LENGTH, prefetch_tracks},
    store::Store,
};
use crate::sync::{LabelClaim, SyncRequest};

/// Binds the claimed sources of `request`, whose log page is up to date. Returns the others, sorted.
pub fn apply_claims(store: &mut Store, radar: NodeId, request: &SyncRequest) -> Vec<TrackNumber> {
    let mut numbers = Vec::new();
    for batch in request.claims.chunks(BATCH_LENGTH) {
        prefetch_tracks(store, batch.iter().filter_map(|c| store.tracks.resolve_label(c.label)));
        let is_rejected =
            |&&claim: &&LabelClaim| apply_claim(store, radar, request, claim).is_none();
        numbers.extend(batch.iter().filter(is_rejected).map(|claim| claim.number));
    }
    numbers.sort_unstable();
    numbers
}

fn apply_claim(
    store: &mut Store,
    radar: NodeId,
    request: &SyncRequest,
    claim: LabelClaim,
) -> Option<()> {
    let source = Source { radar, boot: request.boot, number: claim.number };
    // The source is bound already if the reply to an earlier request was lost.
    if store.find_binding(source).is_none() {
        bind_source(store, source, request, claim)?;
    }
    let binding = store.radars.get_mut(&radar)?.bindings.get_mut(&claim.number)?;
    let is_accepted = binding.label == Some(claim.label) && binding.changed == Cycle(0);
    if is_accepted && binding.assigned_cycle == Cycle(0) {
        binding.is_redundant = request.sheds_spare_sources();
    }
    is_accepted.then_some(())
}

fn bind_source(
    store: &mut Store,
    source: Source,
    request: &SyncRequest,
    claim: LabelClaim,
) -> Option<()> {
    let (radar, LabelClaim { number, label, is_doubtful }) = (source.radar, claim);
    let state = store.radars.get(&radar).filter(|state| !state.alignment.is_suspended())?;
    let birth = state.log.find_source(number)?.birth;
    let handle =
        store.tracks.resolve_label(label).filter(|_| !state.log.has_ended(number, birth))?;
    let track = &store.tracks[handle];
    let is_vacant = track.id == Some(label)
        && track.is_published
        && !track.has_ended
        && track.data.is_some()
        && track.find_live_source(radar).is_none();
    is_vacant.then_some(())?;
    store.bind_sources(handle, &[(source, request.log_page.time.move_to(birth))]);
    if is_doubtful {
        store.reopen_source(source);
    }
    let binding = store.radars.get_mut(&radar)?.bindings.get_mut(&number)?;
    // The radar has this label already, so no update needs to repeat it.
    binding.changed = Cycle(0);
    Some(())
}
