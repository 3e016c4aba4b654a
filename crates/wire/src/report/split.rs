//! Finds the base row of each track of a report, and splits the report into messages of one frame.

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use trackmesh_types::TrackId;

use super::{
    base::{Base, BasePart, RowLocation},
    codec::{Report, to_base_row},
    fields::{write_absences, write_origin},
    header::Header,
    kinematics::BaseRow,
    radar::RADAR_REPORT_TAG,
    row_count::MAX_ROW_COUNT,
};
use crate::bits::BitWriter;

/// A message with fewer rows is no base of a report of over four times as many: it would save few
/// bytes, and is one more to lose.
const MIN_BASE_ROW_COUNT: usize = 12;
const MAX_LEAF_ROW_COUNT: usize = 8;
/// Few rows take more, so the buffer of a message rarely grows.
const MAX_ROW_BYTES: usize = 16;

/// The messages that a report can refer to.
#[derive(Default)]
pub struct SenderBase<'a> {
    pub base: Base,
    /// The labels of the rows of each part. Searching them touches a twelfth of the memory.
    pub labels: Vec<&'a [TrackId]>,
}

pub struct EncodedMessage {
    pub bytes: Vec<u8>,
    /// What a decoder keeps of the message, if that is known without decoding it.
    pub part: Option<BasePart>,
}

/// Compact `RowLocation`s.
type LabelRows = SmallVec<[[u32; 2]; 2]>;

/// Returns the rows in `base` of each distinct label of `message`, from the newest cycle that has any,
/// and for each labelled track the index of its label among those.
fn locate_labels<M: Report>(
    message: &M,
    SenderBase { base, labels }: &SenderBase,
) -> (Vec<LabelRows>, Vec<u32>) {
    let tracks = message.get_tracks();
    let mut indexes = FxHashMap::with_capacity_and_hasher(tracks.len(), FxBuildHasher);
    let mut track_indexes = Vec::with_capacity(tracks.len());
    for label in tracks.iter().filter_map(|track| M::get_key(track).get_label()) {
        let next_index = indexes.len() as u32;
        track_indexes.push(*indexes.entry(label).or_insert(next_index));
    }
    let mut locations = vec![LabelRows::new(); indexes.len()];
    let min_row_count = MIN_BASE_ROW_COUNT.min(locations.len() / 4);
    let mut age_cycles = 1;
    for (part_index, ((reference, _), labels)) in base.parts.iter().zip(labels).enumerate() {
        if std::mem::replace(&mut age_cycles, reference.age_cycles) != age_cycles {
            // Few labels are left for the older cycles, so their lookups nearly all fail at once.
            let missing =
                indexes.iter().filter(|&(_, &index)| locations[index as usize].is_empty());
            let mut missing_indexes =
                FxHashMap::with_capacity_and_hasher(4 * missing.clone().count(), FxBuildHasher);
            missing_indexes.extend(missing);
            indexes = missing_indexes;
        }
        if indexes.is_empty() {
            break;
        }
        if labels.len() < min_row_count {
            continue;
        }
        for (row_index, label) in labels.iter().enumerate() {
            if let Some(&index) = indexes.get(label) {
                locations[index as usize].push([part_index as u32, row_index as u32]);
            }
        }
    }
    (locations, track_indexes)
}

/// Returns the tracks that have a base row, by its location, followed by the rest by key, and
/// those locations.
fn order_tracks<'a, M: Report>(
    message: &'a M,
    sender_base: &SenderBase,
) -> (Vec<&'a M::Track>, Vec<RowLocation>) {
    let (label_locations, label_indexes) = locate_labels(message, sender_base);
    let (base, mut label_indexes) = (&sender_base.base, label_indexes.into_iter());
    let mut find_location = |track: &M::Track| {
        let get_row = |&(part_index, index): &RowLocation| &base.parts[part_index].1.rows[index];
        let (kinematics, source) = (M::get_kinematics(track), M::get_source(track));
        let label_index = M::get_key(track).get_label().and_then(|_| label_indexes.next())?;
        let locations = (label_locations[label_index as usize].iter())
            .map(|&[part_index, row_index]| (part_index as usize, row_index as usize));
        (locations.filter(|location| get_row(location).kinematics.has_same_kind(&kinematics)))
            .min_by_key(|location| get_row(location).source.radar != source.radar)
    };
    let (mut predicted, mut others) = (Vec::with_capacity(message.get_tracks().len()), Vec::new());
    for track in message.get_tracks() {
        match find_location(track) {
            Some(location) => predicted.push((location, track)),
            None => others.push(track),
        }
    }
    predicted.sort_unstable_by(|(location, track), (other_location, other)| {
        location.cmp(other_location).then_with(|| M::get_key(track).cmp(&M::get_key(other)))
    });
    others.sort_by_key(|track| {
        let key = M::get_key(track);
        (key.get_label().is_none(), key.get_label(), key)
    });
    let tracks = predicted.iter().map(|&(_, track)| track).chain(others).collect();
    (tracks, predicted.into_iter().map(|(location, _)| location).collect())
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
    sender_base: &SenderBase,
    max_bytes: usize,
) -> Vec<EncodedMessage> {
    let (mut tracks, locations) = order_tracks(message, sender_base);
    let (base, origin) = (&sender_base.base, message.get_origin());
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
    let mut row_limit = if locations.is_empty() { max_bytes / 7 } else { max_bytes / 2 };
    let (mut messages, mut start) = (Vec::new(), 0);
    // Those of the rows from `start` on, as far as an attempt has needed them.
    let mut predictions = Vec::new();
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
        let predicted = clip(0, locations.len());
        let unpredicted = locations[predicted.clone()].get(predictions.len()..).unwrap_or_default();
        base.predict_rows(unpredicted, origin, &mut predictions);
        // A message names only the parts that it needs, so it outlives the loss of the others.
        let (own_base, own_locations) = base.select_parts(&locations[predicted.clone()]);
        header.references = own_base.parts.iter().map(|&(reference, _)| reference).collect();
        header.track_count = clip(0, tracks.len()).len() as u32;
        let mut prefix = Vec::with_capacity(max_bytes.min(MAX_ROW_BYTES * (end - start + 1)));
        prefix.push(M::TAG);
        let mut writer = BitWriter::new(prefix);
        header.write(&mut writer);
        let mut constants = own_base.get_constants();
        write_origin(&mut writer, &mut constants, origin);
        own_base.write_locations(&mut writer, &own_locations);
        write_absences(&mut writer, &absences[clip(tracks.len(), absences.len())]);
        let own_tracks = &tracks[clip(0, tracks.len())];
        let own_predictions = &predictions[..predicted.len()];
        let kinematics =
            message.write_body(&mut writer, &mut constants, own_tracks, own_predictions);
        own_base.write_checksum(&mut writer);
        let bytes = writer.finish();
        // The margin of 2% makes it likely that the next attempt fits.
        row_limit = (end - start) * max_bytes * 49 / (bytes.len() * 50);
        if bytes.len() <= max_bytes || end - start == 1 {
            let part = kinematics.map(|kinematics| {
                let mut rows = Vec::with_capacity(clip(0, labelled_count).len());
                rows.extend(own_tracks.iter().zip(kinematics).filter_map(|(track, kinematics)| {
                    Some(BaseRow { kinematics, ..to_base_row::<M>(track)? })
                }));
                let (constant_values, checksum) =
                    (constants.into_values(), crc32fast::hash(&bytes));
                BasePart { origin, rows, constant_values, checksum }
            });
            predictions.drain(..predicted.len());
            messages.push(EncodedMessage { bytes, part });
            header.id.sequence += 1;
            start = end;
        }
    }
    messages
}
