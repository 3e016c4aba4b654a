//! Announces the labels of the targets that a radar has introduced, and matches its waiting tracks to
//! those that its neighbours announce.
//!
//! Radars that share a target are as a rule neighbours, so one broadcast serves all of them. A track
//! whose announcements are lost goes to its head later.

use rustc_hash::FxHashSet;
use trackmesh_fusion::{LabelTable, correlate_tracks};
use trackmesh_types::{Cycle, FrameKind, RadarReport, ReportedTrack, TrackKey, TrackNumber};
use trackmesh_wire::{RadarMessage, ReportDecoder, ReportEncoder};

use crate::context::Context;

/// Bounds the memory of the announcements of one cycle.
const MAX_HEARD_COUNT: usize = 100_000;

/// An announcement leaves last, so on a saturated channel it can arrive in a later cycle.
const MAX_DELAY_CYCLES: u64 = 2;

#[derive(Default)]
pub struct Correlator {
    /// Every track of the last list, with its number as the key. `None` unless new tracks are paced.
    report: Option<RadarReport>,
    /// The sources whose labels are to be announced.
    introduced_numbers: FxHashSet<TrackNumber>,
    /// Of the cycle of `report`, and their number of tracks.
    announcements: Vec<RadarReport>,
    heard_count: usize,
}

impl Correlator {
    /// Takes the tracks of a list, of which it is to announce `introduced_numbers`.
    pub fn record_list(
        &mut self,
        report: Option<RadarReport>,
        introduced_numbers: Vec<TrackNumber>,
    ) {
        let held =
            report.iter().flat_map(|report| &report.tracks).filter_map(|t| t.key.get_number());
        let mut numbers: FxHashSet<_> =
            held.filter(|n| self.introduced_numbers.contains(n)).collect();
        numbers.extend(introduced_numbers);
        *self = Self { report, introduced_numbers: numbers, ..Self::default() };
    }

    /// Returns how many tracks were announced in the cycle of the last list.
    pub fn count_heard_tracks(&self) -> usize {
        self.heard_count
    }

    pub fn has_introduced_tracks(&self) -> bool {
        !self.introduced_numbers.is_empty()
    }

    /// Broadcasts the introduced tracks whose labels have arrived.
    pub fn announce_labels(&mut self, context: &mut Context, labels: &LabelTable) {
        let Some(report) = self.report.as_ref().filter(|_| !self.introduced_numbers.is_empty())
        else {
            return;
        };
        let to_row = |track: &ReportedTrack| {
            let number = track.key.get_number()?;
            let label =
                labels.get_label(number).filter(|_| self.introduced_numbers.remove(&number))?;
            Some(ReportedTrack { key: TrackKey::Labelled(label), ..*track })
        };
        let tracks = report.tracks.iter().filter_map(to_row).collect();
        let message = RadarMessage::from(RadarReport { tracks, ..*report });
        let max_bytes = context.mesh.get_max_datagram_bytes();
        for bytes in ReportEncoder::new(context.id).encode(None, &message, max_bytes) {
            context.mesh.send_datagram(None, FrameKind::Announcement, bytes);
        }
    }

    pub fn handle_announcement(&mut self, bytes: &[u8]) {
        if let Some(own_report) = &self.report
            && self.heard_count < MAX_HEARD_COUNT
            && let Ok(RadarMessage { mut report, .. }) = ReportDecoder::default().decode(bytes)
            && (own_report.cycle - MAX_DELAY_CYCLES..=own_report.cycle).contains(&report.cycle)
        {
            predict_report(&mut report, own_report.cycle);
            self.heard_count += report.tracks.len();
            self.announcements.push(report);
        }
    }

    /// Gives `labels` the claims that follow from the announcements so far.
    pub fn add_claims(&mut self, labels: &mut LabelTable) {
        if let Some(mut report) = self.report.clone().filter(|_| !self.announcements.is_empty()) {
            labels.add_keys(&mut report);
            labels.add_claims(correlate_tracks(report, std::mem::take(&mut self.announcements)));
        }
    }
}

fn predict_report(report: &mut RadarReport, cycle: Cycle) {
    let seconds = cycle.cycles_since(std::mem::replace(&mut report.cycle, cycle)) as f64;
    for ReportedTrack { position_m, velocity_mps, prediction_s, .. } in &mut report.tracks {
        *position_m = [0, 1].map(|axis| position_m[axis] + velocity_mps[axis] * seconds);
        *prediction_s += seconds;
    }
}
