//! The reply of the root merge to a radar's request, with its lists packed for the radio.

use serde::{Deserialize, Serialize};
use trackmesh_fusion::{LabelUpdate, SinkLoad};
use trackmesh_types::{BiasEstimate, NetworkTotals};
use trackmesh_wire::{
    DecodeError, decode_label_changes, decode_track_numbers, encode_label_changes,
    encode_track_numbers,
    messages::source_log::{decode_log_receipt, encode_log_receipt},
};

const BULK_LABEL_BYTES: usize = 40;
const MIN_BATCH_RADAR_COUNT: u32 = 50;

#[derive(Debug, Serialize, Deserialize)]
pub struct SyncReply {
    /// Without its lists.
    labels: LabelUpdate,
    log_receipt: Vec<u8>,
    /// The label changes of responsible sources, and those of redundant ones.
    packed_changes: [Vec<u8>; 2],
    /// The tentative sources, the other redundant ones, and the recalled ones.
    packed_numbers: [Vec<u8>; 3],
    /// `None` if the radar is to keep its estimate.
    pub bias: Option<BiasEstimate>,
    /// `None` until the root merge has heard the network.
    pub totals: Option<(NetworkTotals, SinkLoad)>,
}

impl SyncReply {
    /// The merge adds the totals.
    pub fn new(labels: LabelUpdate, bias: Option<BiasEstimate>) -> Self {
        let assignment = labels.assignment.clone().unwrap_or_default();
        let (redundant_changes, changes): (Vec<_>, Vec<_>) = (labels.changes.iter())
            .partition(|(number, _)| assignment.redundant_numbers.binary_search(number).is_ok());
        let mut redundant_numbers =
            std::collections::BTreeSet::from_iter(assignment.redundant_numbers);
        redundant_changes.iter().for_each(|(number, _)| _ = redundant_numbers.remove(number));
        let numbers = [
            &labels.tentative_numbers,
            &Vec::from_iter(redundant_numbers),
            &assignment.recalled_numbers,
        ];
        Self {
            log_receipt: encode_log_receipt(labels.log_receipt),
            packed_changes: [changes, redundant_changes].map(|list| encode_label_changes(&list)),
            packed_numbers: numbers.map(|list| encode_track_numbers(list)),
            labels,
            bias,
            totals: None,
        }
    }

    /// Returns whether it goes ahead of tracks: it holds many labels, or a further page waits for it.
    pub fn is_bulk(&self) -> bool {
        self.packed_changes.iter().map(Vec::len).sum::<usize>() > BULK_LABEL_BYTES
            || self.labels.page_receipt.is_some()
    }

    /// Returns whether it can wait for others: its radar needs no further request and few labels,
    /// and the network is large enough for replies to share paths.
    pub fn is_batchable(&self) -> bool {
        !self.is_bulk()
            && !self.labels.needs_all_labels
            && self.totals.is_some_and(|(totals, _)| totals.radar_count >= MIN_BATCH_RADAR_COUNT)
    }

    pub fn unpack_labels(&self) -> Result<LabelUpdate, DecodeError> {
        let [changes, redundant_changes] =
            self.packed_changes.each_ref().map(|b| decode_label_changes(b));
        let [tentative, redundant, recalled] =
            self.packed_numbers.each_ref().map(|b| decode_track_numbers(b));
        let (redundant_changes, mut labels) = (redundant_changes?, self.labels.clone());
        if let Some(update) = &mut labels.assignment {
            (update.redundant_numbers, update.recalled_numbers) = (redundant?, recalled?);
            update.redundant_numbers.extend(redundant_changes.iter().map(|&(number, _)| number));
            update.redundant_numbers.sort_unstable();
        }
        labels.changes = [changes?, redundant_changes].concat();
        labels.log_receipt = decode_log_receipt(&self.log_receipt)?;
        labels.tentative_numbers = tentative?;
        Ok(labels)
    }
}
