//! The states of one track in the saved cycles, through its merges.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Annotations, Cycle, EndReason, EndedTrack, EpochId, RadarCoverage, Track, TrackId,
    UNIT_TRACK_NUMBER, UnixTime,
};
use trackmesh_wire::{TrackCursor, decode_picture, read_picture_header, read_picture_radars};

use crate::{ArchiveError, catalog::Store, segment::Segment};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TrackHistory {
    /// After a merge, the points are those of the surviving track.
    pub points: Vec<(Cycle, Track)>,
    pub ends: Vec<(Cycle, EndedTrack)>,
    /// The time of each cycle in `points` and `ends`.
    pub times: BTreeMap<Cycle, UnixTime>,
    /// The epoch of each cycle in `times`.
    pub epochs: BTreeMap<Cycle, EpochId>,
    /// The radar whose platform the track is, in each cycle in which it is one.
    pub unit_radars: BTreeMap<Cycle, RadarCoverage>,
    /// `Annotations::select_track` of each cycle in `points` that has any.
    pub annotations: BTreeMap<Cycle, Annotations>,
}

/// Also follows the merges before `from`, but does not list them.
pub fn read_track_history(
    store: &Store,
    mut id: TrackId,
    from: Cycle,
    to: Cycle,
) -> Result<TrackHistory, ArchiveError> {
    let (mut history, mut followed_ids) = (TrackHistory::default(), BTreeSet::from([id]));
    let mut cycle = find_scan_start(store, id, from)?;
    while cycle <= to
        && let Some(segment) = store.load_segment_from(cycle, to)?
    {
        let last_cycle = segment.compute_span().last_cycle;
        if let Some((end_cycle, reason)) =
            follow_track(&segment, id, from.max(cycle), to, &mut history)?
        {
            history
                .ends
                .extend((end_cycle >= from).then_some((end_cycle, EndedTrack { id, reason })));
            match reason {
                EndReason::Merged { into } if followed_ids.insert(into) => id = into,
                _ => break,
            }
            cycle = if end_cycle < from {
                find_scan_start(store, id, from)?
            } else {
                end_cycle.max(cycle)
            };
        } else if last_cycle >= to || last_cycle < cycle {
            break;
        } else {
            cycle = from.max(last_cycle + 1);
        }
    }
    Ok(history)
}

/// Returns `from`, or a cycle of the segment in which track `id` ends, if that is earlier.
///
/// IDs are issued in order and never return, so a binary search over the keyframes finds it.
fn find_scan_start(store: &Store, id: TrackId, from: Cycle) -> Result<Cycle, ArchiveError> {
    store.list_all_shards()?;
    let catalog = store.lock_catalog();
    let spans: Vec<_> = (catalog.iterate_outer_segments().map(|(_, file)| file.span))
        .filter(|span| span.last_cycle > Cycle(0))
        .take_while(|span| span.first_cycle <= from)
        .collect();
    drop(catalog);
    // The track is absent from the keyframes from `end` on. Most queries need only the last one.
    let (mut start, mut end) = (0, spans.len());
    while start < end {
        let middle = if end == spans.len() { end - 1 } else { start.midpoint(end) };
        if has_ended(store, id, spans[middle].first_index)? {
            end = middle;
        } else {
            start = middle + 1;
        }
    }
    let Some(first_absent) = spans.get(end) else { return Ok(from) };
    let Some(last_present) = spans[..end].last() else { return Ok(Cycle(0)) };
    // The end can be in a gap between the two segments.
    let segment = store.load_segment_from(last_present.last_cycle, from)?.unwrap_or_default();
    let is_found = follow_track(&segment, id, from, from, &mut TrackHistory::default())?.is_some();
    Ok(first_absent.first_cycle.min(last_present.last_cycle + u64::from(!is_found)))
}

/// Returns whether track `id` has ended by the keyframe of the segment at `first_index`.
fn has_ended(store: &Store, id: TrackId, first_index: u64) -> Result<bool, ArchiveError> {
    let segment = store.load_segment(|catalog| catalog.segments.get(&first_index))?;
    let Some(keyframe) = segment.iter().flat_map(Segment::iterate_pictures).next() else {
        return Ok(false);
    };
    let picture = decode_picture(&keyframe.bytes, None)?;
    Ok(id < picture.next_track_id && picture.find_track(id).is_none())
}

/// Adds the states of track `id` in `segment` and `from..=to` to `history`. Returns its end.
fn follow_track(
    segment: &Segment,
    id: TrackId,
    from: Cycle,
    to: Cycle,
    history: &mut TrackHistory,
) -> Result<Option<(Cycle, EndReason)>, ArchiveError> {
    let mut cursor = TrackCursor::new(id);
    // Only the track of a unit needs the radars, so their decoding trails that of the track.
    let (mut radar_pictures, mut radars) = (segment.iterate_pictures().peekable(), Vec::new());
    for encoded in segment.iterate_pictures().take_while(|encoded| encoded.cycle <= to) {
        let header = read_picture_header(&encoded.bytes)?;
        history.times.insert(encoded.cycle, header.time);
        history.epochs.insert(encoded.cycle, header.epoch);
        if let Some(reason) = cursor.advance(&encoded.bytes)? {
            return Ok(Some((encoded.cycle, reason)));
        }
        if let Some(track) = cursor.get_track().filter(|_| encoded.cycle >= from) {
            history.points.push((encoded.cycle, track.clone()));
            if track.sources.iter().any(|source| source.number == UNIT_TRACK_NUMBER) {
                while let Some(next) = radar_pictures.next_if(|it| it.cycle <= encoded.cycle) {
                    radars = read_picture_radars(&next.bytes, &radars)?;
                }
                let radar = track.find_unit_radar(&radars).cloned();
                history.unit_radars.extend(radar.map(|radar| (encoded.cycle, radar)));
            }
            history
                .annotations
                .extend(cursor.annotations.select_track(id).map(|it| (encoded.cycle, it)));
        }
    }
    Ok(None)
}
