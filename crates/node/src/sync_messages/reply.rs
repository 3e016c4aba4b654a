//! The reply of the root merge to a radar's request, and its wire message.

use std::{collections::BTreeSet, time::Duration};

use trackmesh_fusion::{Assignment, KnownErrors, LabelUpdate, PageReceipt, SinkLoad, TileCredit};
use trackmesh_types::{BiasEstimate, Cycle, NetworkTotals};
use trackmesh_wire::{
    DecodeError, decode_label_changes, decode_track_numbers, encode_label_changes,
    encode_track_numbers,
    messages::{
        WireMessage, narrow_integer,
        source_log::{decode_log_receipt, encode_log_receipt},
        sync::*,
    },
};

use super::{
    known_errors::{decode_known_errors, encode_known_errors},
    request::{decode_cursor, encode_cursor},
};

const BULK_LABEL_BYTES: usize = 40;
const ARRIVAL_TIME_STEP: Duration = Duration::from_millis(10);
const MIN_BATCH_RADAR_COUNT: u32 = 50;

/// Its lists stay packed until the radar needs them, since a gateway only passes it on.
#[derive(Debug)]
pub struct SyncReply {
    /// Without its totals.
    message: ReplyMessage,
    /// `None` until the root merge has heard the network.
    pub totals: Option<(NetworkTotals, SinkLoad)>,
}

impl SyncReply {
    /// The merge adds the totals.
    pub fn new(labels: LabelUpdate, bias: Option<BiasEstimate>) -> Self {
        let version = labels.version;
        let redundant = labels.assignment.iter().flat_map(|it| &it.redundant_numbers);
        let mut redundant_numbers = BTreeSet::from_iter(redundant.copied());
        let (redundant_changes, changes): (Vec<_>, Vec<_>) =
            labels.changes.iter().partition(|(number, _)| redundant_numbers.remove(number));
        let message = ReplyMessage {
            sequence: labels.sequence,
            version: version.0,
            partition: encode_scope(labels.scope),
            log_receipt: encode_log_receipt(labels.log_receipt),
            changed_labels: encode_label_changes(&changes),
            redundant_labels: encode_label_changes(&redundant_changes),
            tentative_numbers: encode_track_numbers(&labels.tentative_numbers),
            assignment: labels.assignment.map(|assignment| AssignmentMessage {
                lag: encode_lag(version, assignment.cycle),
                is_complete: assignment.is_complete,
                redundant_numbers: encode_track_numbers(&Vec::from_iter(redundant_numbers)),
                recalled_numbers: encode_track_numbers(&assignment.recalled_numbers),
                urgent_numbers: encode_track_numbers(&assignment.urgent_numbers),
            }),
            digest: labels.digest,
            bias_codes: bias.as_ref().map(encode_bias_estimate).unwrap_or_default(),
            totals: None,
            forbids_direct_tracks: labels.direct_numbers.is_none(),
            direct_numbers: labels.direct_numbers.into_iter().flatten().map(u32::from).collect(),
            rejected_numbers: labels.rejected_numbers.as_deref().map(encode_track_numbers),
            are_claims_redundant: labels.are_claims_redundant,
            is_page_receipt: labels.page_receipt.is_some(),
            last_uploaded_number: (labels.page_receipt)
                .and_then(|receipt| receipt.last_uploaded_number.map(u32::from)),
            continuation: labels.continuation.map(|cursor| encode_cursor(version, cursor)),
            needs_all_labels: labels.needs_all_labels,
            is_uncorroborated: labels.is_uncorroborated,
            is_sample_confirmed: labels.is_sample_confirmed,
            alignment: labels.alignment.map(encode_alignment),
            range_sigma_m: labels.range_sigma_m.into(),
            known_errors: None,
        };
        Self { message, totals: None }
    }

    pub fn with_known_errors(mut self, errors: &KnownErrors) -> Self {
        self.message.known_errors = errors.has_error().then(|| encode_known_errors(errors).into());
        self
    }

    pub fn unpack_known_errors(&self) -> Result<KnownErrors, DecodeError> {
        self.message.known_errors.as_deref().map_or(Ok(KnownErrors::default()), decode_known_errors)
    }

    /// Returns whether it goes ahead of tracks: it holds many labels, or a further page waits for it.
    pub fn is_bulk(&self) -> bool {
        self.message.changed_labels.len() + self.message.redundant_labels.len() > BULK_LABEL_BYTES
            || self.message.is_page_receipt
            || self.message.needs_all_labels
    }

    /// Returns whether it can wait for others: its radar needs no further request and few labels,
    /// and the network is large enough for replies to share paths.
    pub fn is_batchable(&self) -> bool {
        !self.is_bulk()
            && self.totals.is_some_and(|(totals, _)| totals.radar_count >= MIN_BATCH_RADAR_COUNT)
    }

    /// Returns `None` if the radar is to keep its estimate.
    pub fn unpack_bias(&self) -> Option<BiasEstimate> {
        decode_bias_estimate(&self.message.bias_codes)
    }

    pub fn unpack_labels(&self) -> Result<LabelUpdate, DecodeError> {
        let (message, version) = (&self.message, Cycle(self.message.version));
        let redundant_changes = decode_label_changes(&message.redundant_labels)?;
        let decode_assignment = |assignment: &AssignmentMessage| {
            let mut redundant_numbers = decode_track_numbers(&assignment.redundant_numbers)?;
            redundant_numbers.extend(redundant_changes.iter().map(|&(number, _)| number));
            redundant_numbers.sort_unstable();
            Ok(Assignment {
                cycle: decode_lag(version, assignment.lag),
                is_complete: assignment.is_complete,
                redundant_numbers,
                recalled_numbers: decode_track_numbers(&assignment.recalled_numbers)?,
                urgent_numbers: decode_track_numbers(&assignment.urgent_numbers)?,
            })
        };
        let parse_number = |number: u32| narrow_integer(number, "track number");
        let last_uploaded_number = message.last_uploaded_number.map(parse_number).transpose()?;
        let direct_numbers = message.direct_numbers.iter().copied().map(parse_number);
        Ok(LabelUpdate {
            sequence: message.sequence,
            scope: decode_scope(message.partition.as_ref())?,
            version,
            log_receipt: decode_log_receipt(&message.log_receipt)?,
            assignment: message.assignment.as_ref().map(decode_assignment).transpose()?,
            changes: [decode_label_changes(&message.changed_labels)?, redundant_changes].concat(),
            tentative_numbers: decode_track_numbers(&message.tentative_numbers)?,
            is_uncorroborated: message.is_uncorroborated,
            is_sample_confirmed: message.is_sample_confirmed,
            page_receipt: message.is_page_receipt.then_some(PageReceipt { last_uploaded_number }),
            continuation: (message.continuation.as_ref())
                .map(|cursor| decode_cursor(version, cursor))
                .transpose()?,
            digest: message.digest,
            needs_all_labels: message.needs_all_labels,
            direct_numbers: Some(direct_numbers.collect::<Result<_, _>>()?)
                .filter(|_| !message.forbids_direct_tracks),
            rejected_numbers: (message.rejected_numbers.as_deref())
                .map(decode_track_numbers)
                .transpose()?,
            are_claims_redundant: message.are_claims_redundant,
            alignment: message.alignment.as_ref().map(decode_alignment).transpose()?,
            range_sigma_m: narrow_integer(message.range_sigma_m, "range sigma")?,
        })
    }
}

impl WireMessage for Box<SyncReply> {
    fn to_bytes(&self) -> Vec<u8> {
        let totals = self.totals.map(|(totals, load)| TotalsMessage {
            radar_count: totals.radar_count,
            track_count: totals.track_count,
            head_count: totals.head_count,
            backlog_cycles: load.backlog_cycles.into(),
            merge_cycles: load.merge_cycles.into(),
            tile_credit: (load.tile_credit).map(
                |TileCredit { cycle, position, step, postpones_claims }| TileCreditMessage {
                    cycle: cycle.0,
                    position,
                    step,
                    postpones_claims,
                },
            ),
            arrival_time: (load.arrival_time)
                .map(|time| time.div_duration_f64(ARRIVAL_TIME_STEP).ceil() as u32),
        });
        ReplyMessage { totals, ..self.message.clone() }.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut message = ReplyMessage::from_bytes(bytes)?;
        let totals = message.totals.take().map(|totals| {
            let TotalsMessage { radar_count, track_count, head_count, .. } = totals;
            let [backlog_cycles, merge_cycles] = [totals.backlog_cycles, totals.merge_cycles]
                .map(|cycle_count| cycle_count.try_into().unwrap_or(u8::MAX));
            let arrival_time = totals.arrival_time.map(|step_count| ARRIVAL_TIME_STEP * step_count);
            let tile_credit = (totals.tile_credit).map(
                |TileCreditMessage { cycle, position, step, postpones_claims }| TileCredit {
                    cycle: Cycle(cycle),
                    position,
                    step,
                    postpones_claims,
                },
            );
            let totals = NetworkTotals { radar_count, track_count, head_count };
            (totals, SinkLoad { backlog_cycles, merge_cycles, tile_credit, arrival_time })
        });
        Ok(Box::new(SyncReply { message, totals }))
    }
}
