//! Sends a head's reports to the sink: first the rows that the picture waits for, then the others.

use std::{collections::BTreeMap, time::Duration};

use rustc_hash::FxHashMap;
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

    pub fn send_report(
        &mut self,
        context: &mut Context,
        ClusterMessage { mut report, mut absences, is_deferred }: ClusterMessage,
        is_rate_limited: bool,
    ) {
        let state = self.cycles.entry(report.cycle).or_default();
        let now = context.now.monotonic;
        let delay = (now - context.get_cycle_start(report.cycle)).min(MAX_DEFERRAL);
        if !is_deferred {
            state.defer_tentative_rows(&mut report, now + delay);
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
    fn defer_tentative_rows(&mut self, report: &mut ClusterReport, deadline: Instant) {
        let is_tentative = |track: &ClusterTrack| track.members.iter().any(|m| m.number.is_some());
        let get_content = |track: &ClusterTrack| {
            track.estimate.altitude_m.map_or(Content::Position, |_| Content::Altitude)
        };
        for track in &report.tracks {
            let Some(label) = track.label else { continue };
            let content = if is_tentative(track) { Content::Tentative } else { get_content(track) };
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

    fn create_row(
        label: u64,
        number: Option<TrackNumber>,
        altitude_m: Option<f64>,
    ) -> ClusterTrack {
        let reporter = Reporter { radar: NodeId(1), boot: 1, label_version: Cycle(0) };
        ClusterTrack {
            label: Some(TrackId(label)),
            estimate: Estimate { altitude_m, ..Estimate::default() },
            members: vec![Member { reporter, number, ages: SourceAges::default() }],
        }
    }

    #[test]
    fn a_tentative_row_waits_only_if_its_track_has_all_that_it_measures() {
        let mut expected: Vec<_> = (0..20).map(|label| create_row(label, None, None)).collect();
        expected.extend([create_row(0, Some(90), Some(900.0)), create_row(50, Some(91), None)]);
        let tentative: Vec<_> =
            (0..20).map(|label| create_row(label, Some(label as u16), None)).collect();
        let tracks = [&tentative[..], &expected[..]].concat();
        let mut report = ClusterReport { cycle: Cycle(1), origin: FixedPoint::default(), tracks };
        let mut state = CycleState::default();
        state.defer_tentative_rows(&mut report, Instant(5));
        assert_eq!(report.tracks, expected);
        assert_eq!(state.deferred.map(|(_, report)| report.tracks), Some(tentative));
    }
}
