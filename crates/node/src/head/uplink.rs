//! Sends a head's reports to the sink: first the rows that the picture waits for, then the others.

use std::{collections::BTreeMap, time::Duration};

use rustc_hash::FxHashMap;
use trackmesh_fusion::Combiner;
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Absence, ClusterReport, ClusterTrack, Cycle, Instant, NodeId, TrackId};
use trackmesh_wire::{ClusterMessage, ReportEncoder, messages::report_receipt::ReportReceipt};

use crate::{
    context::{Context, REPORT_LIFETIME},
    message::FORWARDING_OVERHEAD_BYTES,
    radar::dispatch::rotate_for_cycle,
};

/// Fewer rows cost less in the report than the headers of a message of their own.
const MIN_DEFERRED_ROW_COUNT: usize = 12;
/// Deferred rows wait as long again as their report took, and at most this long.
const MAX_DEFERRAL: Duration = Duration::from_millis(150);
/// The next report does not replace new sources, since a rate-limited radar repeats them only later.
const NEW_SOURCE_LIFETIME: Duration = Duration::from_millis(2300);

/// What the sink has been sent of one label, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    Tentative,
    Position,
    Altitude,
}

#[derive(Default)]
struct CycleState {
    contents: FxHashMap<TrackId, Content>,
    /// The deferred rows, and when they leave.
    deferred: Option<(Instant, ClusterReport)>,
}

pub struct Uplink {
    encoder: ReportEncoder<ClusterMessage>,
    cycles: BTreeMap<Cycle, CycleState>,
}

impl Uplink {
    pub fn new(id: NodeId) -> Self {
        Self { encoder: ReportEncoder::new(id), cycles: BTreeMap::new() }
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = self.cycles.values().filter_map(|state| Some(state.deferred.as_ref()?.0));
        deadlines.min().unwrap_or(Instant::NEVER)
    }

    /// The rows of the message are from `combiner`.
    pub fn send_report(
        &mut self,
        context: &mut Context,
        combiner: &Combiner,
        ClusterMessage { mut report, mut absences, is_deferred }: ClusterMessage,
        is_rate_limited: bool,
    ) {
        let state = self.cycles.entry(report.cycle).or_default();
        let now = context.now.monotonic;
        let delay = (now - context.get_cycle_start(report.cycle)).min(MAX_DEFERRAL);
        if !is_deferred {
            state.defer_tentative_rows(&mut report, combiner, now + delay);
        }
        absences.retain(|a| !matches!(a, Absence::Coasting(id) if state.contents.contains_key(id)));
        absences.sort_unstable();
        absences.dedup();
        let is_irreplaceable = is_rate_limited && report.tracks.iter().any(|t| t.label.is_none());
        let lifetime = if is_irreplaceable { NEW_SOURCE_LIFETIME } else { REPORT_LIFETIME };
        self.send_message(context, &ClusterMessage { report, absences, is_deferred }, lifetime);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let take_due =
            |state: &mut CycleState| state.deferred.take_if(|(time, _)| context.is_due(*time));
        for (_, report) in self.cycles.values_mut().filter_map(take_due).collect::<Vec<_>>() {
            let message = ClusterMessage { is_deferred: true, ..report.into() };
            self.send_message(context, &message, REPORT_LIFETIME);
        }
    }

    /// Call it in the idle half of `cycle`.
    pub fn finish_cycles_before(&mut self, cycle: Cycle) {
        self.cycles.retain(|&other, _| other >= cycle);
        self.encoder.prepare_bases();
    }

    /// Continues from the bases that the sink holds, and resends the tracks that it asks for.
    pub fn handle_receipt(&mut self, context: &mut Context, receipt: &ReportReceipt) {
        self.encoder.apply_receipt(None, receipt);
        if let Some(sequence) = receipt.resend_sequence
            && let Some((_, message)) = self.encoder.take_for_resend(receipt.cycle, sequence)
        {
            self.send_message(context, &message, REPORT_LIFETIME);
        }
    }

    /// Makes the next report independent of those so far, which the sink may lack.
    pub fn reset_sink(&mut self) {
        self.encoder.discard_bases(None);
    }

    fn send_message(
        &mut self,
        context: &mut Context,
        message: &ClusterMessage,
        lifetime: Duration,
    ) {
        if message.report.tracks.is_empty() && message.absences.is_empty() {
            return;
        }
        let priority = if message.is_deferred { Priority::Background } else { Priority::Tracks };
        let max_bytes = context.mesh.get_max_payload_bytes() - FORWARDING_OVERHEAD_BYTES;
        self.encoder
            .exclude_unacknowledged(message.report.cycle, context.mesh.list_unacknowledged());
        let mut parts = self.encoder.encode(None, message, max_bytes);
        tracing::trace!(cycle = %message.report.cycle, track_count = message.report.tracks.len(), part_count = parts.len(), "sending a report");
        rotate_for_cycle(&mut parts, message.report.cycle);
        for bytes in parts {
            context.mesh.send(context.now, Destination::Sink, priority, lifetime, bytes);
        }
    }
}

impl CycleState {
    /// Takes those tentative sources out of `report` whose tracks have confirmed data of their kind.
    fn defer_tentative_rows(
        &mut self,
        report: &mut ClusterReport,
        combiner: &Combiner,
        deadline: Instant,
    ) {
        let is_tentative = |track: &ClusterTrack| track.members.iter().any(|m| m.number.is_some());
        let get_content = |track: &ClusterTrack| {
            track.estimate.altitude_m.map_or(Content::Position, |_| Content::Altitude)
        };
        for track in &report.tracks {
            let Some(label) = track.label else { continue };
            let content = if is_tentative(track) {
                Content::Tentative
            } else if track.members.is_empty() || combiner.is_label_refreshed(report.cycle, label) {
                get_content(track)
            } else {
                continue;
            };
            let sent = self.contents.entry(label).or_insert(content);
            *sent = content.max(*sent);
        }
        let is_deferrable = |track: &ClusterTrack| {
            is_tentative(track)
                && track.label.is_some_and(|id| self.contents[&id] >= get_content(track))
        };
        let row_count = report.tracks.iter().filter(|track| is_deferrable(track)).count();
        if row_count >= MIN_DEFERRED_ROW_COUNT || self.deferred.is_some() {
            let create_report = || (deadline, ClusterReport { tracks: Vec::new(), ..*report });
            let (_, deferred) = self.deferred.get_or_insert_with(create_report);
            deferred.tracks.extend(report.tracks.extract_if(.., |track| is_deferrable(track)));
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;
    use crate::radar::admission::tests::create_report;

    const LABEL_COUNT: u64 = 20;

    /// Returns the numbers of sent and of deferred rows, if each label has one confirmed source that
    /// `change_confirmed` has changed, and one tentative source at `tentative_altitude_m`.
    fn count_rows(
        change_confirmed: impl Fn(&mut ReportedTrack),
        tentative_altitude_m: Option<f64>,
    ) -> [usize; 2] {
        let labels = (0..LABEL_COUNT).map(TrackId);
        let mut confirmed = create_report(Cycle(1), labels.clone().map(TrackKey::Labelled));
        confirmed.tracks.iter_mut().for_each(change_confirmed);
        let keys = labels.map(|label| TrackKey::Tentative(label, label.0 as u16));
        let mut tentative = create_report(Cycle(1), keys);
        tentative.reporter.radar = NodeId(2);
        tentative.tracks.iter_mut().for_each(|track| track.altitude_m = tentative_altitude_m);
        let (mut combiner, mut state) = (Combiner::default(), CycleState::default());
        [confirmed, tentative].iter_mut().for_each(|report| combiner.add_report(report));
        let mut report = combiner.flush(Cycle(1)).unwrap();
        state.defer_tentative_rows(&mut report, &combiner, Instant(5));
        let deferred = state.deferred.map_or(Vec::new(), |(_, report)| report.tracks);
        assert!(deferred.iter().all(|track| track.members[0].number.is_some()));
        [report.tracks.len(), deferred.len()]
    }

    #[test]
    fn a_tentative_row_waits_only_if_its_track_has_all_that_it_measures() {
        assert_eq!(count_rows(|_| {}, None), [20, 20]);
        assert_eq!(count_rows(|_| {}, Some(900.0)), [40, 0]);
        assert_eq!(count_rows(|track| track.altitude_m = Some(900.0), Some(900.0)), [20, 20]);
    }

    #[test]
    fn a_single_redundant_source_defers_no_tentative_row() {
        assert_eq!(count_rows(|track| track.is_redundant = true, None), [40, 0]);
    }
}
