//! The receiving end of the reports of any number of senders.

use std::{collections::BTreeMap, marker::PhantomData, sync::Arc};

use trackmesh_types::Cycle;

use super::{
    base::{Base, BasePart, BaseReference, MAX_BASE_AGE_CYCLES},
    codec::{Preamble, Report, to_base_row},
    fields::{read_absences, read_origin},
    header::{Header, MessageId},
    row_count::MAX_ROW_COUNT,
};
use crate::{DecodeError, bits::BitReader, messages::report_receipt::ReportReceipt};

/// A message is decoded up to this many cycles after its own.
pub(super) const MAX_DELAY_CYCLES: u64 = 2;

pub struct ReportDecoder<M> {
    pub(super) parts: BTreeMap<MessageId, Arc<BasePart>>,
    message: PhantomData<M>,
}

impl<M> Default for ReportDecoder<M> {
    fn default() -> Self {
        Self { parts: BTreeMap::new(), message: PhantomData }
    }
}

impl<M: Report> ReportDecoder<M> {
    /// Fails with `DecodeError::MissingBase` if the sender needs the result of `create_receipt`.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<M, DecodeError> {
        let body = bytes.strip_prefix(&[M::TAG]).ok_or(DecodeError::InvalidField("tag"))?;
        let reader = &mut BitReader::new(body);
        let Header { id, track_count, references, .. } = Header::read(reader)?;
        let resolve_reference = |reference: BaseReference| MessageId {
            cycle: reference.get_cycle(id.cycle),
            sequence: reference.sequence,
            ..id
        };
        let find_part =
            |reference| Some((reference, self.parts.get(&resolve_reference(reference))?.clone()));
        let parts: Option<Vec<_>> = references.into_iter().map(find_part).collect();
        let base = Base { parts: parts.ok_or(DecodeError::MissingBase)? };
        match read_message(reader, id, track_count, &base, crc32fast::hash(bytes)) {
            Ok((message, part)) => {
                self.insert_part(id, part);
                Ok(message)
            }
            Err(error) if base.parts.is_empty() => Err(error),
            // The sender holds another message under one of these IDs, so no receipt may list them.
            Err(_) => {
                for &(reference, _) in &base.parts {
                    self.parts.remove(&resolve_reference(reference));
                }
                Err(DecodeError::MissingBase)
            }
        }
    }

    pub(super) fn insert_part(&mut self, id: MessageId, part: BasePart) {
        if !part.rows.is_empty() {
            self.parts.insert(id, Arc::new(part));
        }
    }

    /// Returns the receipt for the sender of the message `id`, whose base is missing.
    pub fn create_receipt(&self, id: MessageId, needs_resend: bool) -> ReportReceipt {
        let list_cycle = |age_cycles| {
            let first = MessageId { cycle: id.cycle + 1 - age_cycles, sequence: 0, ..id };
            (self.parts.range(first..=MessageId { sequence: u32::MAX, ..first })).map(
                move |(id, _)| BaseReference {
                    age_cycles: age_cycles as u8,
                    sequence: id.sequence,
                },
            )
        };
        let held = (1..=MAX_BASE_AGE_CYCLES).flat_map(list_cycle).take(MAX_ROW_COUNT).collect();
        ReportReceipt {
            cycle: id.cycle,
            resend_sequence: needs_resend.then_some(id.sequence),
            held,
        }
    }

    /// Drops the messages that no report near `cycle` can refer to. Call it once a cycle.
    pub fn remove_old_messages(&mut self, cycle: Cycle) {
        self.parts.retain(|id, _| is_retained(id.cycle, cycle));
    }
}

/// Returns whether a message that is decoded in `cycle` can refer to one of `other`.
pub(super) fn is_retained(other: Cycle, cycle: Cycle) -> bool {
    (cycle - (MAX_BASE_AGE_CYCLES + MAX_DELAY_CYCLES)..=cycle + MAX_DELAY_CYCLES + 1)
        .contains(&other)
}

/// Reads what follows the header. Also returns the message as a base, with `checksum`.
fn read_message<M: Report>(
    reader: &mut BitReader,
    id: MessageId,
    track_count: u32,
    base: &Base,
    checksum: u32,
) -> Result<(M, BasePart), DecodeError> {
    let mut constants = base.get_constants();
    let origin = read_origin(reader, &mut constants)?;
    let mut predictions = Vec::new();
    base.predict_rows(&base.read_locations(reader)?, origin, &mut predictions);
    let absences = read_absences(reader)?;
    let message =
        M::read_body(reader, &mut constants, Preamble { id, origin, absences, predictions })?;
    if message.get_tracks().len() != track_count as usize {
        return Err(DecodeError::InvalidField("track count"));
    }
    base.verify_checksum(reader)?;
    let tracks = message.get_tracks();
    let labelled_count = tracks.partition_point(|track| M::get_key(track).get_label().is_some());
    let mut rows = Vec::with_capacity(labelled_count);
    rows.extend(tracks.iter().filter_map(to_base_row::<M>));
    Ok((message, BasePart { origin, rows, constant_values: constants.into_values(), checksum }))
}
