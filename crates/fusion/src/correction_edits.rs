//! Checks an officer's correction against the picture, and records it for the root merge.

use std::sync::Arc;

use trackmesh_types::{
    CorrectionPart, CorrectionRequest, CorrectionState, EditError, GeoPoint, Picture, Source,
    Track, TrackCorrection, TrackId, TransponderId,
};

const MAX_CORRECTION_COUNT: usize = 500;
/// Current tracks that are farther apart are two targets, so their merge has named a wrong ID.
const MAX_MERGE_DISTANCE_M: f64 = 5000.0;
/// A track whose report is only late still has the position of its radars.
const MAX_CURRENT_AGE_CYCLES: u32 = 2;

/// The error is the cause of a conflict.
type Check<T = ()> = Result<T, String>;

pub fn add_correction(
    picture: &mut Picture,
    id: u64,
    request: &CorrectionRequest,
) -> Result<(), EditError> {
    if let Some(known) = picture.annotations.corrections.find_record(id) {
        let is_repetition = known.request == *request && known.state != CorrectionState::Undoing;
        let create_error = || EditError::Conflict(format!("correction ID {id} is in use"));
        return is_repetition.then_some(()).ok_or_else(create_error);
    }
    let correction = create_correction(picture, id, request).map_err(EditError::Conflict)?;
    check_other_corrections(picture, &correction).map_err(EditError::Conflict)?;
    picture.annotations.corrections.insert_record(correction.into());
    picture.annotations.advance_revision(picture.cycle);
    Ok(())
}

/// A correction that is not listed has been undone or has lapsed, so that succeeds unchanged.
pub fn undo_correction(picture: &mut Picture, id: u64) -> Result<(), EditError> {
    let corrections = &mut picture.annotations.corrections;
    let Some(known) = corrections.find_record(id).cloned() else { return Ok(()) };
    match known.state {
        CorrectionState::Undoing => return Ok(()),
        CorrectionState::Active if !matches!(known.request, CorrectionRequest::Drop { .. }) => {
            let is_later = |other: &&Arc<TrackCorrection>| {
                other.cycle > known.cycle
                    && moves_sources(&known.request)
                    && moves_sources(&other.request)
                    && other.state != CorrectionState::Undoing
                    && other.parts.iter().any(|part| known.has_track(part.track))
            };
            if let Some(later) = corrections.iter().find(is_later) {
                return Err(EditError::Conflict(format!(
                    "undo {} first",
                    describe_correction(later)
                )));
            }
            let state = CorrectionState::Undoing;
            corrections.insert_record(Arc::new(TrackCorrection { state, ..(*known).clone() }));
        }
        _ => _ = corrections.remove_record(id),
    }
    picture.annotations.advance_revision(picture.cycle);
    Ok(())
}

fn moves_sources(request: &CorrectionRequest) -> bool {
    !matches!(request, CorrectionRequest::Drop { .. } | CorrectionRequest::Reject { .. })
}

fn describe_correction(correction: &TrackCorrection) -> String {
    let (action, (track, _)) =
        (correction.request.get_action_name(), correction.request.get_tracks());
    format!("correction {} ({action} of track {track})", correction.id)
}

fn create_correction(
    picture: &Picture,
    id: u64,
    request: &CorrectionRequest,
) -> Check<TrackCorrection> {
    let (track_id, other_id) = request.get_tracks();
    let track = find_track(picture, track_id)?;
    let other = other_id.map(|id| find_track(picture, id)).transpose()?.unwrap_or(track);
    let mut distance_m = 0;
    let parts = match request {
        CorrectionRequest::Merge { .. } | CorrectionRequest::Accept { .. } => {
            let has_hint = track.possibly.contains(&other.id) || other.possibly.contains(&track.id);
            if !has_hint && matches!(request, CorrectionRequest::Accept { .. }) {
                return Err(format!(
                    "neither of tracks {track_id} and {} is possibly the other",
                    other.id
                ));
            }
            distance_m = check_merge(picture, [track, other])?;
            let mut tracks = [track, other];
            tracks.sort_by_key(|track| track.id.get_issue_order());
            tracks.map(|track| create_merged_part(picture, track)).into()
        }
        CorrectionRequest::Split { sources, .. } => create_split_parts(picture, track, sources)?,
        CorrectionRequest::Reject { .. } => [track, other].map(CorrectionPart::from_track).into(),
        CorrectionRequest::Drop { .. } => {
            check_no_distress(track)?;
            vec![CorrectionPart {
                stale_row: Some(track.into()),
                ..CorrectionPart::from_track(track)
            }]
        }
        CorrectionRequest::Rebind { address, .. } => {
            [track, find_rebound_track(picture, track, *address)?]
                .map(CorrectionPart::from_track)
                .into()
        }
    };
    Ok(TrackCorrection {
        id,
        request: request.clone(),
        state: if moves_sources(request) {
            CorrectionState::Pending
        } else {
            CorrectionState::Active
        },
        cycle: picture.cycle,
        edit_time: picture.time.to_seconds(),
        parts,
        distance_m,
    })
}

/// A track that has merged has other sources than the officer has seen, so its survivor is no substitute.
fn find_track(picture: &Picture, id: TrackId) -> Check<&Track> {
    picture.find_track(id).ok_or_else(|| match picture.control_state.merges.find_record(id.0) {
        Some(merge) => format!("track {id} has merged into track {}", merge.value),
        None => format!("track {id} is not in the picture"),
    })
}

fn has_ended(picture: &Picture, track: &Track) -> bool {
    picture.ending.binary_search_by_key(&track.id, |&(id, _)| id).is_ok()
}

fn get_live_sources<'a>(picture: &Picture, track: &'a Track) -> &'a [Source] {
    if has_ended(picture, track) { &[] } else { &track.sources }
}

fn is_current(picture: &Picture, track: &Track) -> bool {
    track.age_cycles <= MAX_CURRENT_AGE_CYCLES && !has_ended(picture, track)
}

fn check_no_distress(track: &Track) -> Check {
    let is_beacon =
        CorrectionPart::from_track(track).address.is_some_and(|a| a.is_distress_beacon());
    match is_beacon || track.identity.as_ref().is_some_and(|i| i.find_distress_signal().is_some()) {
        true => Err(format!("track {} sends a distress signal", track.id)),
        false => Ok(()),
    }
}

/// Returns the distance between `tracks`. That to a dead reckoning counts up to `MAX_MERGE_DISTANCE_M`.
fn check_merge(picture: &Picture, tracks: [&Track; 2]) -> Check<u32> {
    let names = format!("tracks {} and {}", tracks[0].id, tracks[1].id);
    match tracks.map(|track| CorrectionPart::from_track(track).address) {
        [Some(first), Some(second)] if first.get_kind_name() == second.get_kind_name() => {
            let kind = first.get_kind_name();
            return Err(format!(
                "{names} have two addresses of one kind, {kind} {first} and {second}"
            ));
        }
        [Some(_), Some(_)] => {
            return Err(format!(
                "{names} both have a transponder; AIS and ADS-B join only once their fixes agree"
            ));
        }
        [Some(address), None] | [None, Some(address)] if address.is_distress_beacon() => {
            return Err(format!("the distress beacon {address} keeps its own track"));
        }
        _ => {}
    }
    let [first, second] = tracks.map(|track| get_live_sources(picture, track));
    if let Some(source) = first.iter().find(|a| second.iter().any(|b| a.radar == b.radar)) {
        let radar = source.radar;
        return Err(format!(
            "radar {radar} holds both {names}, so they are two targets unless one is a false echo; \
             reject any hint, and drop a track only if it is certainly false"
        ));
    }
    let [first, second] = tracks.map(|track| GeoPoint::from(track.position).to_ecef());
    let distance_m = first.distance_m(second);
    match tracks.iter().all(|track| is_current(picture, track)) {
        true if distance_m > MAX_MERGE_DISTANCE_M => Err(format!(
            "{names} are {distance_m:.0} m apart; the limit is {MAX_MERGE_DISTANCE_M} m"
        )),
        _ => Ok(distance_m.min(MAX_MERGE_DISTANCE_M) as u32),
    }
}

fn create_merged_part(picture: &Picture, track: &Track) -> CorrectionPart {
    let is_stale = !track.sources.is_empty() && !is_current(picture, track);
    CorrectionPart {
        stale_row: is_stale.then(|| track.into()),
        ..CorrectionPart::from_track(track)
    }
}

fn create_split_parts(
    picture: &Picture,
    track: &Track,
    sources: &[Source],
) -> Check<Vec<CorrectionPart>> {
    let live_sources = get_live_sources(picture, track);
    if let Some(Source { radar, boot, number }) = sources.iter().find(|s| !live_sources.contains(s))
    {
        return Err(format!("[{radar}, {boot}, {number}] is no live source of track {}", track.id));
    }
    let whole = CorrectionPart::from_track(track);
    let (moved, remaining) = live_sources.iter().partition::<Vec<_>, _>(|s| sources.contains(s));
    if remaining.is_empty() && whole.address.is_none() {
        return Err(format!(
            "sources lists every source of track {}, so nothing remains",
            track.id
        ));
    }
    let moved = CorrectionPart { sources: moved, address: None, ..whole.clone() };
    Ok(vec![CorrectionPart { sources: remaining, ..whole }, moved])
}

/// Returns the track that shows `address`, which is to move to `track`.
fn find_rebound_track<'a>(
    picture: &'a Picture,
    track: &Track,
    address: TransponderId,
) -> Check<&'a Track> {
    let has_address = |track: &&Track| {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        transponder.is_some_and(|transponder| transponder.has_address(address))
    };
    let name = format!("{} {address}", address.get_kind_name());
    match picture.tracks.iter().filter(has_address).collect::<Vec<_>>()[..] {
        _ if address.is_distress_beacon() => {
            Err(format!("the distress beacon {address} keeps its own track"))
        }
        _ if get_live_sources(picture, track).is_empty() => {
            Err(format!("track {} has no live radar source", track.id))
        }
        [] => Err(format!("no track has {name}")),
        [holder] if holder.id == track.id => Err(format!("track {} already has {name}", track.id)),
        [holder] => Ok(holder),
        _ => Err(format!("several tracks have {name}; merge the right one")),
    }
}

/// A correction never overrules another one, so that undoing either has one meaning.
fn check_other_corrections(picture: &Picture, new: &TrackCorrection) -> Check {
    let corrections = &picture.annotations.corrections;
    for old in
        corrections.iter().filter(|old| old.parts.iter().any(|part| new.has_track(part.track)))
    {
        if old.state != CorrectionState::Active {
            return Err(format!("{} is in progress; repeat the request", describe_correction(old)));
        }
        if is_contradiction(old, new) {
            return Err(format!("undo {} first", describe_correction(old)));
        }
    }
    if corrections.len() >= MAX_CORRECTION_COUNT {
        return Err(format!(
            "the limit of {MAX_CORRECTION_COUNT} corrections is reached; undo one"
        ));
    }
    Ok(())
}

/// `old` and `new` share a track.
fn is_contradiction(old: &TrackCorrection, new: &TrackCorrection) -> bool {
    use CorrectionRequest::*;
    let binds_transponder = matches!(old.request, Rebind { .. })
        || (old.request.is_merge() && old.parts.iter().any(|part| part.address.is_some()));
    match (&old.request, &new.request) {
        (Drop { .. }, _) => true,
        (_, Drop { .. }) => false,
        (Split { .. } | Reject { .. }, _) => old.parts.iter().all(|part| new.has_track(part.track)),
        (_, Rebind { .. }) => binds_transponder,
        (_, Split { .. }) => {
            let has_merged_source = |side: &CorrectionPart| {
                let mut sources = old.parts.iter().flat_map(|part| &part.sources);
                sources.any(|source| side.sources.contains(source))
            };
            (binds_transponder && new.parts.iter().any(|side| side.sources.is_empty()))
                || (old.request.is_merge() && new.parts.iter().all(has_merged_source))
        }
        _ => false,
    }
}
