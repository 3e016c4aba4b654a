//! The two ends of a stream of reports, which remember the previous cycle's messages as the base.
//!
//! The sender assumes that every message arrived, since each hop is acknowledged. That needs no
//! end-to-end acknowledgement, and costs one round trip in the rare cycle after a loss.

use std::{collections::BTreeMap, marker::PhantomData, sync::Arc};

use trackmesh_types::{Cycle, NodeId, TrackKey};

use super::{
    base::{Base, BasePart},
    codec::{Preamble, Report},
    column::write_sorted,
    fields::{read_absences, read_predictions, write_absences},
    header::{Header, MessageId},
    kinematics::BaseRow,
    radar::RADAR_REPORT_TAG,
    row_count::MAX_ROW_COUNT,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A message with fewer confirmed tracks is no part of a base: it would save few bytes, and is one more to lose.
const MIN_BASE_ROW_COUNT: usize = 12;
/// After a request to resend, a receiver gets full tracks for this many more cycles. Under overload a
/// message with residuals is lost with any message of its base, and is then sent twice.
const BACKOFF_CYCLES: u64 = 1;
/// The receiver keeps this many cycles before the newest one of any sender.
const RETAINED_CYCLES: u64 = 3;
const MAX_LEAF_ROW_COUNT: usize = 8;

static ORACLE: std::sync::Mutex<BTreeMap<(u8, MessageId), Arc<BasePart>>> = std::sync::Mutex::new(BTreeMap::new());
static IS_ORACLE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("TM_ORACLE").is_ok());
static IS_ROWS: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("TM_ROWS").is_ok());

pub struct ReportDecoder<M> {
    parts: BTreeMap<MessageId, Arc<BasePart>>,
    message: PhantomData<M>,
}

impl<M> Default for ReportDecoder<M> {
    fn default() -> Self {
        Self { parts: BTreeMap::new(), message: PhantomData }
    }
}

impl<M: Report> ReportDecoder<M> {
    /// Fails with `DecodeError::MissingBase` if the sender must resend the message in full.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<M, DecodeError> {
        let body = bytes.strip_prefix(&[M::TAG]).ok_or(DecodeError::InvalidField("tag"))?;
        let reader = &mut BitReader::new(body);
        let Header { id, track_count, origin, base_sequences, .. } = Header::read(reader)?;
        let find_part = |sequence| {
            let id = MessageId { cycle: id.cycle - 1, sequence, ..id };
            self.parts.get(&id).cloned().or_else(|| ORACLE.lock().unwrap().get(&(M::TAG, id)).cloned())
        };
        let parts: Option<Vec<_>> = base_sequences.into_iter().map(find_part).collect();
        let base = Base::new(parts.ok_or(DecodeError::MissingBase)?, origin);
        let predictions = read_predictions(reader, &base)?;
        let absences = read_absences(reader)?;
        let message = M::read_body(reader, Preamble { id, origin, absences, predictions })?;
        if message.get_tracks().len() != track_count as usize {
            return Err(DecodeError::InvalidField("track count"));
        }
        let iterate_rows = || message.get_tracks().iter().filter_map(to_base_row::<M>);
        let mut rows = Vec::with_capacity(iterate_rows().count());
        rows.extend(iterate_rows());
        let is_confirmed = |track: &&M::Track| matches!(M::get_key(track), TrackKey::Labelled(_));
        if message.get_tracks().iter().filter(is_confirmed).count() >= MIN_BASE_ROW_COUNT {
            self.parts.insert(id, Arc::new(BasePart { origin, rows }));
            if *IS_ORACLE { ORACLE.lock().unwrap().insert((M::TAG, id), self.parts[&id].clone()); }
        }
        Ok(message)
    }

    /// Drops the messages that no report near `cycle` can refer to. Call it once a cycle.
    pub fn remove_old_messages(&mut self, cycle: Cycle) {
        self.parts.retain(|id, _| id.cycle.0.abs_diff(cycle.0) <= RETAINED_CYCLES);
    }
}

fn to_base_row<M: Report>(track: &M::Track) -> Option<BaseRow> {
    Some(BaseRow {
        label: M::get_key(track).get_label()?,
        kinematics: M::get_kinematics(track),
        variance_codes: M::get_variance_codes(track),
    })
}

struct SentMessage {
    /// `None` is the sink.
    receiver: Option<NodeId>,
    bytes: Vec<u8>,
    is_decoded: bool,
    /// The receiver has not taken the message in, and its tracks have been sent again.
    is_replaced: bool,
}

pub struct ReportEncoder<M> {
    sender: NodeId,
    /// The messages of each recent cycle, by sequence number.
    cycles: BTreeMap<Cycle, Vec<SentMessage>>,
    /// Decodes the sent messages, so that the base is exactly that of the receivers.
    mirror: ReportDecoder<M>,
    backoff_until: BTreeMap<Option<NodeId>, Cycle>,
}

impl<M: Report> ReportEncoder<M> {
    pub fn new(sender: NodeId) -> Self {
        Self {
            sender,
            cycles: BTreeMap::new(),
            mirror: ReportDecoder::default(),
            backoff_until: BTreeMap::new(),
        }
    }

    /// Returns messages of at most `max_bytes` that together hold `message`, for `receiver` or,
    /// if that is `None`, the sink. A single track that exceeds `max_bytes` goes alone.
    pub fn encode(
        &mut self,
        receiver: Option<NodeId>,
        message: &M,
        max_bytes: usize,
    ) -> Vec<Vec<u8>> {
        self.encode_replacement(receiver, message, max_bytes, None)
    }

    /// Like `encode`, and each message names `replaced_sequence` as the message that it retransmits.
    pub fn encode_replacement(
        &mut self,
        receiver: Option<NodeId>,
        message: &M,
        max_bytes: usize,
        replaced_sequence: Option<u32>,
    ) -> Vec<Vec<u8>> {
        let cycle = message.get_cycle();
        if !self.cycles.contains_key(&cycle) {
            self.prepare_bases();
            self.cycles.retain(|other, _| other.0.abs_diff(cycle.0) <= RETAINED_CYCLES);
            self.mirror.remove_old_messages(cycle);
            self.backoff_until.retain(|_, until| *until >= cycle);
        }
        let (base_sequences, parts): (Vec<u32>, Vec<_>) =
            self.find_base_parts(receiver, cycle).unzip();
        let base = Base::new(parts, message.get_origin());
        let sent = self.cycles.entry(cycle).or_default();
        let id = MessageId { cycle, sender: self.sender, sequence: sent.len() as u32 };
        let header = Header {
            id,
            replaced_sequence,
            track_count: 0,
            origin: message.get_origin(),
            base_sequences,
        };
        let messages = split_into_messages(header, message, &base, max_bytes);
        sent.extend(messages.iter().map(|bytes| SentMessage {
            receiver,
            bytes: bytes.clone(),
            is_decoded: false,
            is_replaced: false,
        }));
        messages
    }

    /// Does the work that the next cycle's first `encode` would otherwise begin with.
    pub fn prepare_bases(&mut self) {
        for sent in self.cycles.values_mut().flatten().filter(|sent| !sent.is_decoded) {
            // Only a message whose base is over `RETAINED_CYCLES` old fails, and then is no base.
            let _ = self.mirror.decode(&sent.bytes);
            sent.is_decoded = true;
        }
    }

    /// Sends `receiver` full tracks up to and including `cycle`, as it may lack the base.
    pub fn suspend_bases(&mut self, receiver: Option<NodeId>, cycle: Cycle) {
        let until = self.backoff_until.entry(receiver).or_insert(cycle);
        *until = cycle.max(*until);
    }

    /// Returns the content of a message that its receiver has not taken in, once, and that receiver.
    /// Encoding it again then gives full tracks.
    pub fn take_for_resend(&mut self, cycle: Cycle, sequence: u32) -> Option<(Option<NodeId>, M)> {
        let sent = self.cycles.get_mut(&cycle)?.get_mut(sequence as usize)?;
        if std::mem::replace(&mut sent.is_replaced, true) {
            return None;
        }
        let (receiver, message) = (sent.receiver, self.mirror.decode(&sent.bytes).ok()?);
        self.suspend_bases(receiver, cycle + BACKOFF_CYCLES);
        Some((receiver, message))
    }

    fn find_base_parts(
        &self,
        receiver: Option<NodeId>,
        cycle: Cycle,
    ) -> impl Iterator<Item = (u32, Arc<BasePart>)> {
        let is_allowed = !self.backoff_until.contains_key(&receiver);
        let previous = self.cycles.get(&(cycle - 1)).filter(|_| is_allowed).into_iter().flatten();
        (0..).zip(previous).filter(move |(_, sent)| sent.receiver == receiver).filter_map(
            move |(sequence, _)| {
                let part = self.mirror.parts.get(&MessageId {
                    cycle: cycle - 1,
                    sender: self.sender,
                    sequence,
                })?;
                Some((sequence, part.clone()))
            },
        )
    }
}

/// Returns the tracks with their base index and prediction first, by index, then the rest by key.
fn order_tracks<'a, M: Report>(
    message: &'a M,
    base: &Base,
) -> (Vec<&'a M::Track>, Vec<u64>, Vec<BaseRow>) {
    let indices = base.index_labels();
    let find_index = |key: TrackKey| indices.get(&key.get_label()?).copied();
    let mut order: Vec<_> = (message.get_tracks().iter())
        .map(|track| {
            (find_index(M::get_key(track)).unwrap_or(usize::MAX), M::get_key(track), track)
        })
        .collect();
    order.sort_unstable_by_key(|&(index, key, _)| (index, key));
    let mut tracks = Vec::with_capacity(order.len());
    let mut base_indices = Vec::with_capacity(order.len().min(indices.len()));
    let mut predictions = Vec::with_capacity(base_indices.capacity());
    let mut others = Vec::new();
    for (index, _, track) in order {
        match base
            .predict_row(index)
            .filter(|row| row.kinematics.has_same_kind(&M::get_kinematics(track)))
        {
            Some(row) => {
                tracks.push(track);
                base_indices.push(index as u64);
                predictions.push(row);
            }
            None => others.push(track),
        }
    }
    others.sort_by_key(|track| {
        let key = M::get_key(track);
        (key.get_label().is_none(), key.get_label(), key)
    });
    tracks.extend(others);
    (tracks, base_indices, predictions)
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

fn split_into_messages<M: Report>(
    mut header: Header,
    message: &M,
    base: &Base,
    max_bytes: usize,
) -> Vec<Vec<u8>> {
    let (mut tracks, base_indices, predictions) = order_tracks(message, base);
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
    let base_sequences = std::mem::take(&mut header.base_sequences);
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
        let indices = &base_indices[predicted.clone()];
        // A message names only the parts that it needs, so it outlives the loss of the others.
        let (parts, first_index) = base.find_parts(indices);
        header.base_sequences = base_sequences[parts].to_vec();
        header.track_count = clip(0, tracks.len()).len() as u32;
        let mut writer = BitWriter::new(vec![M::TAG]);
        header.write(&mut writer);
        write_sorted(&mut writer, indices.iter().map(|index| index - first_index));
        write_absences(&mut writer, &absences[clip(tracks.len(), absences.len())]);
        message.write_body(
            &mut writer,
            &tracks[clip(0, tracks.len())],
            &predictions[predicted.clone()],
        );
        let bytes = writer.finish();
        // The margin of 2% makes it likely that the next attempt fits.
        row_limit = (end - start) * max_bytes * 49 / (bytes.len() * 50);
        if bytes.len() <= max_bytes || end - start == 1 {
            if *IS_ROWS { eprintln!("MSG {} {} {} {} {} {} {}", M::TAG, header.id.cycle.0 % 1000, header.id.sender.0, bytes.len(), header.track_count, predicted.len(), clip(0, labelled_count).len()); }
            messages.push(bytes);
            header.id.sequence += 1;
            start = end;
        }
    }
    messages
}
