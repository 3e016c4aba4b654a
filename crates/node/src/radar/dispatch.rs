//! Takes a radar's tracks to their heads, and finds another way for those that do not arrive.
//!
//! Only the radar reassigns its tracks, and each message once. Any other node that is left with a
//! message notifies the radar. So the copies that the mesh makes of a message never reach two heads.

use std::collections::BTreeMap;

use trackmesh_cluster::UndeliverableReport;
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Absence, Cycle, Ecef, LocalPlane, NodeId, RadarReport, Scope};
use trackmesh_wire::{
    RADAR_REPORT_TAG, RadarMessage, ReportEncoder, messages::report_receipt::ReportReceipt,
    read_message_id,
};

use crate::{
    clustering::Clustering,
    context::{Context, REPORT_LIFETIME},
    message::{
        Attempt, FORWARDING_OVERHEAD_BYTES, Message, Redirection, ResendRequest, wrap_detoured,
    },
};

/// The part of a report that goes to one head.
#[derive(Default)]
struct Share {
    track_indexes: Vec<usize>,
    absences: Vec<Absence>,
}

/// An earlier transmission of the same tracks.
#[derive(Clone, Copy)]
struct Transmission {
    head: NodeId,
    attempt: Attempt,
    /// `None` if the tracks were in no message of this cycle.
    sequence: Option<u32>,
}

pub struct Dispatcher {
    encoder: ReportEncoder<RadarMessage>,
    /// The last cycle in which a message went to a head other than the partition root, without a detour.
    direct_cycle: Cycle,
    /// The redundant sources of the last list, and their heads.
    deferred: Option<(RadarReport, Vec<Option<NodeId>>)>,
}

impl Dispatcher {
    pub fn new(id: NodeId) -> Self {
        Self { encoder: ReportEncoder::new(id), direct_cycle: Cycle::default(), deferred: None }
    }

    /// Call it in the idle half of each cycle.
    pub fn prepare_bases(&mut self) {
        self.encoder.prepare_bases();
    }

    /// Sends the deferred tracks of the last report.
    pub fn send_deferred_report(&mut self, context: &mut Context, clustering: &Clustering) {
        let deferred = self.deferred.take().filter(|it| it.0.cycle == context.get_cycle());
        if let Some((report, heads)) = deferred {
            let cycle = report.cycle;
            let has_route = |&head: &NodeId| !clustering.needs_detour(cycle, head);
            let heads = heads.into_iter().map(|head| head.filter(has_route));
            let message = RadarMessage { is_deferred: true, ..report.into() };
            self.send_shares(context, clustering, message, heads, None);
        }
    }

    /// Sends the report of a cycle, and keeps the deferred one. Tracks without a head go to `fallback_head`, or nowhere.
    pub fn send_report(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        [report, deferred_report]: [RadarReport; 2],
        absent_tracks: &[(Absence, Ecef)],
        fallback_head: Option<NodeId>,
    ) {
        let mut positions = compute_positions(&report);
        positions.extend(absent_tracks.iter().map(|&(_, position)| position));
        let (radar, row_count) = (report.origin.into(), positions.len());
        positions.extend(compute_positions(&deferred_report));
        let mut heads =
            clustering.assign_heads(context.now, context.mesh, report.cycle, radar, &positions);
        self.deferred = Some((deferred_report, heads.split_off(row_count)));
        let heads = heads.into_iter().map(|head| head.or(fallback_head));
        let absences = absent_tracks.iter().map(|&(absence, _)| absence).collect();
        let message = RadarMessage { absences, ..report.into() };
        self.send_shares(context, clustering, message, heads, None);
    }

    /// Lets the root merge choose a head for tracks that it has been missing. Returns them instead
    /// if `is_last_attempt` and that is faster, or if this radar is a head.
    pub fn send_overdue_tracks(
        &mut self,
        context: &mut Context,
        clustering: &Clustering,
        report: RadarReport,
        is_last_attempt: bool,
    ) -> Option<RadarReport> {
        // A partition root that gets all other tracks of this radar is as a rule the fallback head,
        // so bypassing the heads would save no hop.
        let is_in_partition =
            context.mesh.get_sink().is_some_and(|sink| sink.scope != Scope::Global);
        let saves_time = !is_in_partition || self.direct_cycle == report.cycle;
        let is_last_attempt = is_last_attempt && !clustering.was_recently_absent(report.cycle);
        if (is_last_attempt && saves_time) || clustering.is_head(report.cycle) {
            return Some(report);
        }
        let message = RadarMessage::from(report);
        let heads = std::iter::repeat(Some(context.id));
        let last = Transmission { head: context.id, attempt: Attempt::Unconfirmed, sequence: None };
        self.send_shares(context, clustering, message, heads, Some(last));
        None
    }

    /// Continues from the bases that `head` holds, and resends the tracks that it could not decode.
    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        clustering: &Clustering,
        head: NodeId,
        receipt: &ReportReceipt,
    ) {
        self.encoder.apply_receipt(Some(head), receipt);
        // The tracks of an earlier cycle are outdated.
        if let Some(sequence) = receipt.resend_sequence
            && receipt.cycle >= context.get_cycle()
            && let Some((Some(head), message)) =
                self.encoder.take_for_resend(receipt.cycle, sequence)
            && !message.is_deferred
        {
            let last = Transmission { head, attempt: Attempt::None, sequence: Some(sequence) };
            self.send_shares(
                context,
                clustering,
                message,
                std::iter::repeat(Some(head)),
                Some(last),
            );
        }
    }

    /// Finds another way for the tracks of a message, so that a dead head costs a cycle at most.
    pub fn redirect_report(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        request: ResendRequest,
        attempt: Attempt,
    ) {
        let Some((Some(head), message)) = self
            .encoder
            .take_for_resend(request.cycle, request.sequence)
            .filter(|it| !it.1.is_deferred)
        else {
            return;
        };
        let report = UndeliverableReport {
            cycle: request.cycle,
            head,
            may_have_arrived: attempt != Attempt::Refused,
            positions: &compute_positions(&message.report),
        };
        let heads = clustering.reassign_heads(context.now, context.mesh, report);
        tracing::debug!(%head, ?request, ?attempt, is_dropped = heads.is_none(), "redirecting a report");
        let Some(heads) = heads else { return };
        // The absences follow the last track.
        let last_head = heads.last().copied().unwrap_or(head);
        let heads = heads.into_iter().chain(std::iter::repeat(last_head)).map(Some);
        let last = Transmission { head, attempt, sequence: Some(request.sequence) };
        self.send_shares(context, clustering, message, heads, Some(last));
    }

    /// `heads` holds the head of each track of `message`, and then of each absence.
    fn send_shares(
        &mut self,
        context: &mut Context,
        clustering: &Clustering,
        message: RadarMessage,
        mut heads: impl Iterator<Item = Option<NodeId>>,
        last_transmission: Option<Transmission>,
    ) {
        let RadarMessage { mut report, absences, is_deferred } = message;
        let all_tracks = std::mem::take(&mut report.tracks);
        let mut shares = BTreeMap::<Option<NodeId>, Share>::new();
        for (index, head) in (0..all_tracks.len()).zip(heads.by_ref()) {
            shares.entry(head).or_default().track_indexes.push(index);
        }
        for (absence, head) in absences.into_iter().zip(heads) {
            shares.entry(head).or_default().absences.push(absence);
        }
        // The shares take turns in one buffer, which stays in the cache.
        let max_count = shares.values().map(|share| share.track_indexes.len()).max();
        let mut tracks = Vec::with_capacity(max_count.unwrap_or(0));
        let max_bytes = get_max_report_bytes(context);
        self.encoder.exclude_unacknowledged(report.cycle, context.mesh.list_unacknowledged());
        let mut packets = Vec::new();
        for (head, Share { track_indexes, absences }) in shares {
            let Some(head) = head else { continue };
            let needs_detour = clustering.needs_detour(report.cycle, head);
            if needs_detour {
                // The root may choose another head, which has no base.
                self.encoder.discard_bases(Some(head));
            } else if !is_partition_root(context, head) {
                self.direct_cycle = report.cycle;
            }
            tracks.clear();
            tracks.extend(track_indexes.into_iter().map(|index| all_tracks[index]));
            let message = RadarMessage {
                report: RadarReport { tracks, ..report.clone() },
                absences,
                is_deferred,
            };
            let last = last_transmission.filter(|last| last.head == head);
            let attempt = last.map_or(Attempt::None, |last| last.attempt);
            let sequence = last_transmission.and_then(|last| last.sequence);
            let parts = self.encoder.encode_replacement(Some(head), &message, max_bytes, sequence);
            tracks = message.report.tracks;
            if needs_detour {
                self.encoder.discard_bases(Some(head));
            }
            packets.extend(parts.into_iter().map(|bytes| match needs_detour {
                true => (Destination::Sink, wrap_detoured(head, attempt, &bytes)),
                false => (Destination::Node(head), bytes),
            }));
        }
        rotate_for_cycle(&mut packets, report.cycle);
        for (destination, bytes) in packets {
            match is_deferred {
                true => context.mesh.send(
                    context.now,
                    destination,
                    Priority::Background,
                    REPORT_LIFETIME,
                    bytes,
                ),
                false => context.send_report(destination, bytes),
            }
        }
    }
}

/// If `payload` is a radar's report, tells that radar that this node is left with it.
pub fn notify_radar(context: &mut Context, payload: &[u8], attempt: Attempt) {
    if payload.first() == Some(&RADAR_REPORT_TAG)
        && let Ok(id) = read_message_id(payload)
    {
        let message = Message::RedirectRadarReport(Redirection(id.into(), attempt));
        context.send_message(Destination::Node(id.sender), &message);
    }
}

fn is_partition_root(context: &Context, node: NodeId) -> bool {
    let scope = context.mesh.get_sink_scope();
    matches!(scope, Some(Scope::Partial { root, .. }) if root == node)
}

pub fn get_max_report_bytes(context: &Context) -> usize {
    context.mesh.get_max_payload_bytes() - 2 * FORWARDING_OVERHEAD_BYTES
}

/// Returns the position of each track of `report`.
pub fn compute_positions(report: &RadarReport) -> Vec<Ecef> {
    let plane = LocalPlane::new(report.origin.into());
    report.tracks.iter().map(|track| plane.unproject(track.position_m)).collect()
}

/// Shows the clustering where the tracks of `report` are, and sends none of them.
pub fn withhold_report(context: &mut Context, clustering: &mut Clustering, report: &RadarReport) {
    let (radar, positions) = (report.origin.into(), compute_positions(report));
    clustering.assign_heads(context.now, context.mesh, report.cycle, radar, &positions);
}

/// Starts each cycle with another message, so that tracks take turns if the last ones expire.
pub fn rotate_for_cycle<T>(messages: &mut [T], cycle: Cycle) {
    // Multiples of the golden ratio spread evenly over any number of consecutive cycles.
    let fraction = cycle.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48;
    messages.rotate_left((fraction as usize * messages.len()) >> 16);
}

#[cfg(test)]
mod tests {
    use trackmesh_mesh::{Mesh, MeshConfig, MeshEvent};
    use trackmesh_types::*;

    use super::*;
    use crate::{head::role::Head, message::Payload};

    const NODE: NodeId = NodeId(1);

    fn encode_report(dispatcher: &mut Dispatcher, cycle: Cycle) -> Vec<u8> {
        let tracks = (0..20).map(|label| TrackKey::Labelled(TrackId(label)));
        let report = crate::radar::admission::tests::create_report(cycle, tracks);
        let message = RadarMessage::from(report);
        dispatcher.encoder.encode(Some(NODE), &message, 1200).remove(0)
    }

    #[test]
    fn reports_that_arrive_a_cycle_late_recover_from_a_lost_base() {
        let cycle = Cycle(1_800_000_000);
        let now = Now { monotonic: Instant(0), wall: cycle.start_time().add_seconds(0.2) };
        let radio = LinkConfig::new(1e6, 1200);
        let keys = KeyRing { primary: NetworkKey([1; 32]), secondary: None };
        let config =
            MeshConfig { id: NODE, seed: [0; 32], keys, radio, backbone: None, is_replica: false };
        let (mesh, outputs) = (&mut Mesh::new(config, now), &mut Default::default());
        let context = &mut Context { id: NODE, now, mesh, outputs };
        let (mut dispatcher, mut head) = (Dispatcher::new(NODE), Head::new(NODE, radio.rate_bit_s));
        let [_lost, late, _queued] =
            [2, 1, 0].map(|age| encode_report(&mut dispatcher, cycle - age));
        assert!(head.decode_report(context, &late).is_none());

        let request = std::iter::from_fn(|| context.mesh.poll_event()).find_map(|event| {
            let MeshEvent::Delivered { payload, .. } = event else { return None };
            let Payload::Message(Message::RadarReceipt(request)) = Payload::parse(&payload)? else {
                return None;
            };
            Some(request)
        });
        let clustering = Clustering::new(NODE, Default::default(), 0, false);
        dispatcher.handle_receipt(context, &clustering, NODE, &request.unwrap());
        assert!(head.decode_report(context, &encode_report(&mut dispatcher, cycle + 1)).is_some());
    }
}
