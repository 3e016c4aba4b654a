//! What a node knows of one other node on one interface.

use smallvec::SmallVec;
use trackmesh_types::{EpochId, GeoPoint, Interface, NodeId};
use trackmesh_wire::messages::frame::{
    AirtimeReport, Candidacy, Cost, Echo, LinkReport, LoadReport, SessionId,
};

use crate::{
    routing::{jamming::MIN_LOST_COUNT, link_length::LinkLength, offers::Offers},
    session::{peer_session::Session, seal::Header},
    time::{LONG_AGO, MILLISECOND, Micros, SECOND},
    transport::link::Link,
};

pub const BEACON_INTERVAL: Micros = 500 * MILLISECOND;
/// The cost of one hop without loss.
pub const HOP_COST: Cost = 16;
/// The cost of a link of `GOOD_QUALITY` or better.
pub const GOOD_LINK_COST: Cost = (HOP_COST as f32 / (GOOD_QUALITY * GOOD_QUALITY)) as Cost;
/// A link carries no packets once either end has not heard the other for this long.
const LINK_TIMEOUT: Micros = 3 * SECOND;
/// A longer run of lost beacons is an outage, which says nothing about the loss of the link.
const MAX_COUNTED_LOSS_RUN: u8 = 3;
/// On a lossy link such runs are normal, and a gap counts up to this multiple of the mean gap.
const MAX_COUNTED_GAP_RATIO: f32 = 2.5;
/// The reception estimate forgets with this time constant, in beacons.
const RECEPTION_MEMORY: f32 = 40.0;
/// The weight of a combined frame, where that of a beacon is 1. A lost one counts less, since
/// routes of only the shortest links would take more airtime than their retries save.
const FRAME_WEIGHT: f32 = 0.25;
const LOST_FRAME_WEIGHT: f32 = 0.14;
const MAX_LOST_FRAME_RUN: u8 = 12;
/// `get_proven_share` counts this many beacons as lost for a whole obsolete history, up to a limit.
const DOUBT_WEIGHT: f32 = 25.0;
const MAX_DOUBT_WEIGHT: f32 = 7.0;
const MAX_STEADY_OBSOLETE_SHARE: f32 = 0.15;
/// Better links all cost the same. Their estimates differ by noise, which would lengthen routes.
const GOOD_QUALITY: f32 = 0.72;
/// Losses on a link with a lower share of arriving frames are no sign of jamming.
const GOOD_SHARE: f32 = 0.6;
/// A beacon can leave this much later than one interval after the last.
const MAX_BEACON_SHIFT: Micros = 150 * MILLISECOND;
const MAX_RETIRED_SESSIONS: usize = 4;
/// A clock that is being slewed gains less than one part in this many.
const SLEW_DIVISOR: Micros = 8;

/// A frame that this node can echo.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub session: SessionId,
    pub stamp: Micros,
    pub received_at: Micros,
}

/// Estimates the share of a peer's broadcasts that arrive.
#[derive(Default)]
struct ReceptionEstimate {
    last_sequence: Option<u8>,
    received_weight: f32,
    sent_weight: f32,
}

impl ReceptionEstimate {
    fn record_broadcast(&mut self, sequence: u8) {
        let gap = self.last_sequence.map_or(1, |last| sequence.wrapping_sub(last));
        if gap == 0 || gap > u8::MAX - 4 {
            // The broadcast was overtaken, and has been counted as lost.
            self.received_weight = (self.received_weight + 1.0).min(self.sent_weight);
            return;
        }
        self.last_sequence = Some(sequence);
        let max_gap = (MAX_COUNTED_GAP_RATIO / self.get_share()).min(RECEPTION_MEMORY / 2.0) as u8;
        let sent_count = f32::from(gap.min(max_gap.max(MAX_COUNTED_LOSS_RUN + 1)));
        let decay = 1.0 - sent_count / RECEPTION_MEMORY;
        self.received_weight = self.received_weight * decay + 1.0;
        self.sent_weight = self.sent_weight * decay + sent_count;
    }

    fn add_weights(&mut self, received_weight: f32, sent_weight: f32) {
        let decay = 1.0 - sent_weight / RECEPTION_MEMORY;
        self.sent_weight = self.sent_weight * decay + sent_weight;
        self.received_weight =
            (self.received_weight * decay + received_weight).min(self.sent_weight);
    }

    /// Starts low, because a new neighbour is usually at the edge of the reach.
    fn get_share(&self) -> f32 {
        (self.received_weight + 1.0) / (self.sent_weight + 2.0)
    }
}

/// The backbone to a replica counts as broken after its round trip plus this long without an answer.
const BACKBONE_SILENCE: Micros = 350 * MILLISECOND;
const MIN_BACKBONE_TIMEOUT: Micros = 550 * MILLISECOND;
/// One cycle. A slower link cannot confirm a picture before the next, so it counts as cut.
const MAX_BACKBONE_ROUND_TRIP: Micros = 1000 * MILLISECOND;

pub struct Peer {
    pub session: Option<Session>,
    /// The newest frame of `session`.
    pub last_receipt: Option<Receipt>,
    /// The newest frame of a session that has yet to answer a challenge.
    pub unverified_receipt: Option<Receipt>,
    /// Earlier sessions, each with the last stamp that was received from it.
    retired_sessions: SmallVec<[(SessionId, Micros); 1]>,
    /// `session` has acknowledged a frame of this node, or has sent it a short header.
    pub has_verified_own_session: bool,
    /// The peer has challenged this node.
    pub needs_echo: bool,
    /// The send time of the newest frame from the peer.
    pub heard_at: Micros,
    /// The age of `heard_at` when that frame arrived: its delay, plus the least delay of the way back.
    pub heard_delay: Micros,
    /// The round trip of the newest echo.
    pub echo_round_trip: Micros,
    /// The send time of the newest frame that the peer is known to have received.
    pub reached_at: Micros,
    /// When the peer's clock last jumped ahead of the local clock without a loss of contact.
    pub clock_jumped_at: Micros,

    /// When this node last sent the peer a unicast hello.
    pub greeted_at: Micros,
    inbound: ReceptionEstimate,
    /// When the last broadcast arrived, unless those after it have been counted as lost.
    pub broadcast_at: Option<Micros>,
    outbound_share: f32,
    pub position: Option<GeoPoint>,
    length: LinkLength,
    /// On a channel with collisions, see [`LinkLength::compute_exposure`].
    pub exposure: f32,
    pub payload: Vec<u8>,
    /// The peer's network time minus its local time.
    pub time_offset: Option<Micros>,
    /// The peer's network time minus its Unix time.
    pub cycle_offset: Micros,
    pub is_time_confirmed: bool,
    /// The flags of `TimeEvidence`.
    pub time_evidence: u8,
    /// The candidacy that the peer is a sink of.
    pub served_candidacy: Option<Candidacy>,
    /// The epoch that the last hello of the peer states.
    pub epoch: Option<EpochId>,
    /// Set while the peer has the global candidacy of another epoch than this node has.
    pub foreign_interface: Option<Interface>,
    /// The nodes that the peer hears well.
    pub neighbour_ids: Vec<NodeId>,
    /// When the peer last offered a route to itself. Every neighbour keeps a link to such a node.
    pub hub_at: Micros,
    pub offers: Offers,
    pub load: LoadReport,
    /// When `load` arrived. Other frames of the peer can go on while its hellos are lost.
    pub load_time: Micros,
    /// The airtime that tracks usually take on the peer's radio in a cycle.
    pub track_load: Micros,
    /// The peer sends a heartbeat in place of every second beacon.
    pub sends_heartbeats: bool,
    /// How long hellos may wait for the channel, at both ends together.
    pub hello_delay: Micros,
    /// How long hellos may wait for the channel on their way from the sink to this node.
    pub path_delay: Micros,
    /// The newest one that arrived, with the stamp of its frame.
    pub airtime_report: Option<(Micros, AirtimeReport)>,
    pub link: Link,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            session: None,
            last_receipt: None,
            unverified_receipt: None,
            retired_sessions: SmallVec::new(),
            has_verified_own_session: false,
            needs_echo: false,
            heard_at: LONG_AGO,
            heard_delay: 0,
            echo_round_trip: 0,
            reached_at: LONG_AGO,
            clock_jumped_at: LONG_AGO,

            greeted_at: LONG_AGO,
            inbound: ReceptionEstimate::default(),
            broadcast_at: None,
            outbound_share: 0.5,
            position: None,
            length: LinkLength::default(),
            exposure: 0.0,
            payload: Vec::new(),
            time_offset: None,
            cycle_offset: 0,
            is_time_confirmed: false,
            time_evidence: 0,
            served_candidacy: None,
            epoch: None,
            foreign_interface: None,
            neighbour_ids: Vec::new(),
            hub_at: LONG_AGO,
            offers: Offers::default(),
            load: LoadReport::default(),
            load_time: LONG_AGO,
            track_load: 0,
            sends_heartbeats: false,
            hello_delay: 0,
            path_delay: 0,
            airtime_report: None,
            link: Link::default(),
        }
    }
}

impl Peer {
    pub fn has_session(&self, id: SessionId) -> bool {
        self.session.as_ref().is_some_and(|session| session.id == id)
    }

    /// After a timeout the peer may have restarted, and then needs a whole header to answer.
    pub fn accepts_short_headers(&self) -> bool {
        self.has_verified_own_session && self.link.get_failure_count() == 0
    }

    pub fn is_from_retired_session(&self, header: &Header) -> bool {
        self.retired_sessions
            .iter()
            .any(|&(id, stamp)| id == header.session && header.stamp <= stamp)
    }

    /// Replaces the session. Returns whether it had been replaced before, which a restart cannot
    /// cause: two running nodes share the ID.
    pub fn start_session(&mut self, now: Micros, header: &Header) -> bool {
        let has_returned = self.retired_sessions.iter().any(|&(id, _)| id == header.session);
        if let Some(receipt) = self.last_receipt.take() {
            self.retired_sessions.truncate(MAX_RETIRED_SESSIONS - 1);
            self.retired_sessions.insert(0, (receipt.session, receipt.stamp));
            self.inbound.last_sequence = None;
        }
        self.session = Some(Session::new(now, header));
        self.unverified_receipt = None;
        self.has_verified_own_session = false;
        self.time_offset = None;
        self.airtime_report = None;
        self.link.clear_acks();
        has_returned
    }

    /// Records that the peer's clock has gained `gain` on the local clock since `last_receipt`. That
    /// is no jump if a slew, or a miscounted suspend of the peer, fits into that interval.
    pub fn record_clock_gain(&mut self, now: Micros, gain: Micros) {
        let interval = now - self.last_receipt.map_or(LONG_AGO, |last| last.received_at);
        if gain > (interval - BEACON_INTERVAL).max(interval / SLEW_DIVISOR) {
            self.clock_jumped_at = now;
        }
    }

    pub fn has_recent_clock_jump(&self, now: Micros) -> bool {
        now - self.clock_jumped_at < 2 * BEACON_INTERVAL
    }

    /// Discounts the broadcasts so far, as far as the length of the link has changed.
    pub fn record_length(&mut self, now: Micros, ends: [GeoPoint; 2], reach_m: &mut f64) {
        if let Some(obsolete_share) = self.length.add_sample(now, ends, reach_m) {
            self.inbound.received_weight *= 1.0 - obsolete_share;
            self.inbound.sent_weight *= 1.0 - obsolete_share;
        }
    }

    pub fn update_exposure(&mut self, reach_m: f64) {
        self.exposure = self.length.compute_exposure(reach_m);
    }

    /// Returns how many broadcasts were lost since the last one, unless the link explains the loss.
    pub fn record_broadcast(&mut self, now: Micros, sequence: u8) -> Option<u8> {
        let is_counted = self.broadcast_at.replace(now).is_none();
        let (last_sequence, share) = (self.inbound.last_sequence, self.inbound.get_share());
        self.inbound.record_broadcast(sequence);
        let lost_count = self.inbound.last_sequence?.wrapping_sub(last_sequence?).checked_sub(1)?;
        (lost_count == 0 || (share >= GOOD_SHARE && !is_counted)).then_some(lost_count)
    }

    /// Like `record_broadcast`, for a unicast frame that was sent at `sent_at`. It shows a run of
    /// lost beacons before the next one arrives. Each run is returned once.
    pub fn take_lost_beacon_count(&mut self, sent_at: Micros) -> Option<u8> {
        let is_good = self.inbound.get_share() >= GOOD_SHARE;
        let count_lost = |time: Micros| (sent_at - time - MAX_BEACON_SHIFT) / BEACON_INTERVAL;
        let time = self
            .broadcast_at
            .take_if(|time| is_good && count_lost(*time) >= MIN_LOST_COUNT.into())?;
        Some(count_lost(time).min(u8::MAX.into()) as u8)
    }

    /// Records a combined frame that follows `lost_count` lost ones. Unlike beacons, these frames
    /// meet the collisions of a burst, which spare short links.
    pub fn record_combined_frame(&mut self, lost_count: u8) {
        let lost_weight = LOST_FRAME_WEIGHT * f32::from(lost_count.min(MAX_LOST_FRAME_RUN));
        self.inbound.add_weights(FRAME_WEIGHT, FRAME_WEIGHT + lost_weight);
    }

    /// Records a combined frame that `record_combined_frame` has counted as lost.
    pub fn record_overtaken_frame(&mut self) {
        self.inbound.add_weights(FRAME_WEIGHT, FRAME_WEIGHT - LOST_FRAME_WEIGHT);
    }

    pub fn record_link_report(&mut self, sent_at: Micros, report: &LinkReport) {
        self.outbound_share = report.get_reception();
        self.record_reached(sent_at - report.get_age());
    }

    pub fn record_reached(&mut self, sent_at: Micros) {
        self.reached_at = self.reached_at.max(sent_at);
        self.link.record_success(sent_at);
    }

    pub fn make_link_report(&self, now: Micros, node: NodeId) -> Option<LinkReport> {
        LinkReport::new(node, self.inbound.get_share(), now - self.heard_at)
    }

    /// Returns a challenge for an unverified session, and the echo that the peer has asked for.
    pub fn take_echoes(&mut self, now: Micros, node: NodeId) -> impl Iterator<Item = Echo> + use<> {
        let challenge =
            self.unverified_receipt.filter(|receipt| now - receipt.received_at < SECOND);
        let answer = self.last_receipt.filter(|_| std::mem::take(&mut self.needs_echo));
        [(challenge, true), (answer, false)].into_iter().filter_map(
            move |(receipt, is_challenge)| {
                let Receipt { session, stamp, received_at } = receipt?;
                let hold_us = u32::try_from(now - received_at).ok()?;
                Some(Echo { node, session, stamp, hold_us, is_challenge })
            },
        )
    }

    /// Returns the last time at which any frame of the peer arrived.
    pub fn get_last_activity(&self) -> Micros {
        self.unverified_receipt.map_or(LONG_AGO, |receipt| receipt.received_at).max(self.heard_at)
    }

    /// Returns the last time at which the link is known to have worked in both directions.
    pub fn get_two_way_time(&self) -> Micros {
        self.heard_at.min(self.reached_at + BEACON_INTERVAL)
    }

    /// Returns whether the last beacons, or later frames, have arrived in both directions.
    pub fn is_two_way(&self, now: Micros) -> bool {
        now - self.heard_at.min(self.reached_at)
            <= BEACON_INTERVAL + 32 * MILLISECOND + self.hello_delay
    }

    /// For a peer on the backbone: returns whether frames pass in both directions, and in time.
    pub fn has_working_backbone(&self, now: Micros) -> bool {
        let round_trip = self.heard_delay.max(self.echo_round_trip);
        let timeout = (round_trip + BACKBONE_SILENCE).max(MIN_BACKBONE_TIMEOUT);
        round_trip <= MAX_BACKBONE_ROUND_TRIP && now - self.heard_at.min(self.reached_at) < timeout
    }

    /// Returns whether two beacons in a row, and all other frames, were lost in either direction.
    pub fn is_out_of_contact(&self, now: Micros) -> bool {
        now - self.heard_at.min(self.reached_at)
            > 2 * BEACON_INTERVAL + 20 * MILLISECOND + self.hello_delay
    }

    pub fn is_usable(&self, now: Micros) -> bool {
        now - self.get_two_way_time() < LINK_TIMEOUT + self.hello_delay
            && self.foreign_interface != Some(Interface::Radio)
    }

    /// Starts to load into the cache what decides whether the peer is a next hop. After a sleep,
    /// a search of all peers would otherwise wait for two misses of each in turn.
    pub fn prefetch_routes(&self) {
        for time in [&self.heard_at, &self.reached_at, &self.hello_delay] {
            branches::prefetch_read_data::<_, 0>(time);
        }
        branches::prefetch_read_data::<_, 0>(&self.foreign_interface);
        branches::prefetch_read_data::<_, 0>(&self.inbound);
        self.offers.prefetch_offers();
    }

    /// Returns the probability that a frame and its acknowledgement both arrive.
    pub fn get_quality(&self) -> f32 {
        self.inbound.get_share() * self.outbound_share
    }

    /// Returns the share of the frames that arrive, in the worse direction. It is lower while the
    /// length of the link changes, because the estimate then lags and is noisy.
    pub fn get_worse_share(&self) -> f32 {
        self.inbound.get_share().min(self.outbound_share)
            * (1.0 - self.length.obsolete_share.unwrap_or(0.0)).sqrt()
    }

    /// Returns whether the peer is in reach, and its link loses much of its history in each cycle.
    pub fn is_changing(&self, now: Micros) -> bool {
        now - self.heard_at < LINK_TIMEOUT
            && self.length.obsolete_share > Some(MAX_STEADY_OBSOLETE_SHARE)
    }

    /// Returns a share that the link has shown beyond luck, as far as its length is changing.
    pub fn get_proven_share(&self) -> f32 {
        let obsolete_share =
            self.length.obsolete_share.unwrap_or(self.position.map_or(0.0, |_| 1.0));
        let doubt = (DOUBT_WEIGHT * obsolete_share).min(MAX_DOUBT_WEIGHT);
        self.get_worse_share()
            .min(self.inbound.received_weight / (self.inbound.sent_weight + doubt))
    }

    /// Returns the expected delay of the link. A retransmission takes about as long as two hops,
    /// and the square also counts the airtime that it takes from other packets.
    pub fn get_cost(&self) -> Cost {
        let transmission_count = 1.0 / self.get_quality().clamp(0.05, GOOD_QUALITY);
        let measured_cost = (f32::from(HOP_COST) * transmission_count * transmission_count) as Cost;
        // The estimate of the quality averages over the idle part of the cycle too.
        measured_cost.max((f32::from(GOOD_LINK_COST) * (1.0 + self.exposure)) as Cost)
    }

    /// Returns the number of beacons that are overdue, in the direction that has the most.
    pub fn count_missed_beacons(&self, now: Micros) -> Cost {
        // A heartbeat says nothing of the outbound direction.
        let reached_at =
            self.reached_at + BEACON_INTERVAL * (1 + Micros::from(self.sends_heartbeats));
        let silence = now - self.heard_at.min(reached_at) - 60 * MILLISECOND - self.hello_delay;
        (silence / BEACON_INTERVAL).clamp(0, 10) as Cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_share(sequences: impl Iterator<Item = u8>) -> f32 {
        let mut estimate = ReceptionEstimate::default();
        sequences.for_each(|sequence| estimate.record_broadcast(sequence));
        estimate.get_share()
    }

    #[test]
    fn long_runs_of_losses_count_on_a_lossy_link_but_not_on_a_good_one() {
        assert!(estimate_share((0..250).step_by(8)) < 0.16);
        assert!(estimate_share((0..100).chain([120])) > 0.88);
    }
}
