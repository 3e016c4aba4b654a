//! Decodes the pictures of a segment into legs.

use rustc_hash::FxHashMap;
use trackmesh_types::{FixedPoint, Picture, SavedMoment, TrackId};
use trackmesh_wire::{DecodeError, decode_picture, decode_picture_in_place};

use crate::leg::{Label, Leg};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentIndex {
    /// One for each picture.
    pub moments: Vec<SavedMoment>,
    pub legs: Vec<Leg>,
}

/// Calls `visit` with each picture of a keyframe and its deltas.
pub fn visit_pictures<'a>(
    encodings: impl IntoIterator<Item = &'a [u8]>,
    mut visit: impl FnMut(&Picture),
) -> Result<(), DecodeError> {
    let mut base = None;
    for bytes in encodings {
        let picture = match base.take() {
            Some(base) => decode_picture_in_place(bytes, base)?,
            None => decode_picture(bytes, None)?,
        };
        visit(base.insert(picture));
    }
    Ok(())
}

pub fn build_index<'a>(
    encodings: impl IntoIterator<Item = &'a [u8]>,
) -> Result<SegmentIndex, DecodeError> {
    let mut index = SegmentIndex::default();
    let mut open_legs = FxHashMap::<TrackId, (Leg, Vec<FixedPoint>)>::default();
    visit_pictures(encodings, |picture| {
        let first_index = index.moments.len() as u32;
        index.moments.push(SavedMoment { cycle: picture.cycle, time: picture.time.to_seconds() });
        for track in &picture.tracks {
            let label = Label::from_track(track);
            let start_leg = || {
                let (track, ends) = (track.id, [track.position; 2]);
                let leg = Leg {
                    track,
                    label,
                    status_bits: 0,
                    first_index,
                    step_count: 0,
                    ends,
                    error_m: 0,
                };
                (leg, Vec::new())
            };
            let open = open_legs.entry(track.id).or_insert_with(start_leg);
            if open.0.label != label || open.0.first_index + open.1.len() as u32 != first_index {
                let (leg, positions) = std::mem::replace(open, start_leg());
                leg.append_parts(&positions, &mut index.legs);
            }
            let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
            open.0.status_bits |= transponder.map_or(0, |it| 1 << it.status as u8);
            open.1.push(track.position);
        }
    })?;
    for (leg, positions) in open_legs.into_values() {
        leg.append_parts(&positions, &mut index.legs);
    }
    index.legs.sort_unstable_by_key(|leg| (leg.track, leg.first_index));
    Ok(index)
}
