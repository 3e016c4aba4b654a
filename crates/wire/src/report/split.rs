//! Finds the base row of each track of a report, and splits the report into messages of one frame.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::TrackId;

use super::{
    base::{Base, RowLocation},
    codec::Report,
    fields::{write_absences, write_origin},
    header::Header,
    radar::RADAR_REPORT_TAG,
    row_count::MAX_ROW_COUNT,
};
use crate::bits::BitWriter;

/// A message with fewer rows is no base of a report of over four times as many: it would save few
/// bytes, and is one more to lose.
const MIN_BASE_ROW_COUNT: usize = 12;
const MAX_LEAF_ROW_COUNT: usize = 8;

/// Returns the rows in `base` of each label of `message`, from the newest cycle that has any.
fn locate_labels<M: Report>(
    message: &M,
    base: &Base,
) -> FxHashMap<TrackId, SmallVec<[RowLocation; 1]>> {
    let labels = message.get_tracks().iter().filter_map(|track| M::get_key(track).get_label());
    let mut locations: FxHashMap<_, SmallVec<[RowLocation; 1]>> =
        labels.map(|label| (label, SmallVec::new())).collect();
    let mut missing_count = locations.len();
    let min_row_count = MIN_BASE_ROW_COUNT.min(locations.len() / 4);
    let mut age_cycles = 0;
    for (part_index, (reference, part)) in base.parts.iter().enumerate() {
        if missing_count == 0 && reference.age_cycles > age_cycles {
            break;
        }
        if part.rows.len() < min_row_count {
            continue;
        }
        age_cycles = reference.age_cycles;
        for (row_index, row) in part.rows.iter().enumerate() {
            if let Some(rows) = locations.get_mut(&row.label)
                && rows.first().is_none_or(|first| base.parts[first.0].0.age_cycles == age_cycles)
            {
                missing_count -= usize::from(rows.is_empty());
                rows.push((part_index, row_index));
            }
        }
    }
    locations
}

/// Returns the tracks that have a base row, by its location, followed by the rest by key, and
/// those locations.
fn order_tracks<'a, M: Report>(
    message: &'a M,
    base: &Base,
) -> (Vec<&'a M::Track>, Vec<RowLocation>) {
    let label_locations = locate_labels(message, base);
    let find_location = |track: &M::Track| {
        let get_row = |&(part_index, index): &RowLocation| &base.parts[part_index].1.rows[index];
        let (kinematics, source) = (M::get_kinematics(track), M::get_source(track));
        let locations = label_locations[&M::get_key(track).get_label()?].iter().copied();
        (locations.filter(|location| get_row(location).kinematics.has_same_kind(&kinematics)))
            .min_by_key(|location| get_row(location).source.radar != source.radar)
    };
    let (mut predicted, mut others) = (Vec::with_capacity(label_locations.len()), Vec::new());
    for track in message.get_tracks() {
        match find_location(track) {
            Some(location) => predicted.push((location, track)),
            None => others.push(track),
        }
    }
    predicted.sort_unstable_by_key(|&(location, track)| (location, M::get_key(track)));
    others.sort_by_key(|track| {
        let key = M::get_key(track);
        (key.get_label().is_none(), key.get_label(), key)
    });
    let (locations, mut tracks): (Vec<_>, Vec<_>) = predicted.into_iter().unzip();
    tracks.extend(others);
    (tracks, locations)
}

/// Orders `tracks` like the leaves of a k-d tree, so that each run of them covers a compact area.
fn sort_by_position<M: Report>(tracks: &mut [&M::Track]) {
    if tracks.len() <= MAX_LEAF_ROW_COUNT {
        return;
    }
    let get_coordinate = |track: &M::Track, axis: usize| M::get_kinematics(track).position_m[axis];
    let [width_m, height_m] = [0, 1].map(|axis| {
        let values = tracks.iter().map(|track| get_coordinate(track, axis));
        values.clone().fold(f64::MIN, f64::max) - values.fold(f64::MAX, f64::min)
    });
    let (axis, middle) = (usize::from(height_m > width_m), tracks.len() / 2);
    tracks.select_nth_unstable_by(middle, |a, b| {
        get_coordinate(a, axis).total_cmp(&get_coordinate(b, axis))
    });
    let (lower, upper) = tracks.split_at_mut(middle);
    sort_by_position::<M>(lower);
    sort_by_position::<M>(upper);
}

pub fn split_into_messages<M: Report>(
    mut header: Header,
    message: &M,
    base: &Base,
    max_bytes: usize,
) -> Vec<Vec<u8>> {
    let (mut tracks, locations) = order_tracks(message, base);
    let predictions = base.predict_rows(&locations, message.get_origin());
    let labelled_count = tracks.partition_point(|track| M::get_key(track).get_label().is_some());
    let mut located = tracks[labelled_count..].to_vec();
    // A new source that arrives without its neighbours can be bound to one of their targets.
    if M::TAG == RADAR_REPORT_TAG {
        sort_by_position::<M>(&mut located);
    }
    let mut absences = message.get_absences().to_vec();
    absences.sort_unstable();
    // The rows are the tracks, followed by the absences.
    let total_count = tracks.len() + absences.len();
    let mut row_limit = if predictions.is_empty() { max_bytes / 7 } else { max_bytes / 2 };
    let (mut messages, mut start) = (Vec::new(), 0);
    while start < total_count {
        let end = (start + row_limit.clamp(1, MAX_ROW_COUNT)).min(total_count);
        let clip = |offset: usize, length: usize| {
            start.saturating_sub(offset).min(length)..end.saturating_sub(offset).min(length)
        };
        let unlabelled = clip(labelled_count, located.len());
        let rows = &mut tracks[labelled_count..][unlabelled.clone()];
        rows.copy_from_slice(&located[unlabelled]);
        rows.sort_by_key(|track| M::get_key(track));
        let member_counts =
            tracks[clip(0, tracks.len())].iter().map(|track| M::count_members(track));
        if member_counts.sum::<usize>() > MAX_ROW_COUNT && end - start > 1 {
            row_limit = (end - start) / 2;
            continue;
        }
        let predicted = clip(0, predictions.len());
        // A message names only the parts that it needs, so it outlives the loss of the others.
        let (own_base, own_locations) = base.select_parts(&locations[predicted.clone()]);
        header.references = own_base.parts.iter().map(|&(reference, _)| reference).collect();
        header.track_count = clip(0, tracks.len()).len() as u32;
        let mut writer = BitWriter::new(vec![M::TAG]);
        header.write(&mut writer);
        let constants = &mut own_base.get_constants();
        write_origin(&mut writer, constants, message.get_origin());
        own_base.write_locations(&mut writer, &own_locations);
        write_absences(&mut writer, &absences[clip(tracks.len(), absences.len())]);
        message.write_body(
            &mut writer,
            constants,
            &tracks[clip(0, tracks.len())],
            &predictions[predicted.clone()],
        );
        own_base.write_checksum(&mut writer);
        let bytes = writer.finish();
        // The margin of 2% makes it likely that the next attempt fits.
        row_limit = (end - start) * max_bytes * 49 / (bytes.len() * 50);
        if bytes.len() <= max_bytes || end - start == 1 {
            messages.push(bytes);
            header.id.sequence += 1;
            start = end;
        }
    }
    messages
}
