//! Keeps the network time: which clock this node follows.

use std::{cmp::Reverse, collections::BTreeMap};

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::TimeProbe;

use super::{
    clock::{MAX_REWIND, PeerTime, STEP_HOLD_TIME},
    state::{TimeState, get_peer_time},
    wall_votes::{ReplicaSample, do_offsets_agree, find_agreeing_median},
};
use crate::{
    SinkOffer,
    election::state::ElectionState,
    event::{PartEvent, PartEvents},
    peer::Peer,
    peer_key::PeerKey,
    routing::{routes::Peers, state::RoutingState},
    session::peer_session::{MIN_SUSPENSION, OffsetBounds},
    time::{LONG_AGO, Micros, NEVER, SECOND},
    transport::{medium::Medium, state::TransportState},
    view::MeshView,
};

fn shows_time(wall: OffsetBounds, time: PeerTime) -> bool {
    do_offsets_agree(wall.get_middle(), time.get_unix_offset())
}

/// The time part. It changes only the state of the time.
pub struct Timekeeper<'a> {
    pub id: NodeId,
    pub is_replica: bool,
    pub now: Micros,
    pub time: &'a mut TimeState,
    pub events: &'a mut PartEvents,
    pub peers: &'a Peers,
    pub radio: &'a Medium,
    pub backbone: &'a Option<Medium>,
    pub routing: &'a RoutingState,
    pub transport: &'a TransportState,
    pub election: &'a ElectionState,
}

impl Timekeeper<'_> {
    fn borrow_view(&self) -> MeshView<'_> {
        let Self { peers, radio, backbone, routing, transport, time, election, .. } = self;
        MeshView {
            id: self.id,
            now: self.now,
            peers,
            radio,
            backbone,
            routing,
            transport,
            time,
            election,
        }
    }

    pub fn make_probe_response(&self, request_sent_at: Micros) -> TimeProbe {
        let unix_time = self.time.clock.to_network_time(self.now) - self.time.clock.cycle_offset;
        TimeProbe::Response {
            request_sent_at,
            wall: self.now.saturating_add(self.time.clock.wall_offset),
            confirmed_time: self.time.clock.has_heard_majority().then_some(unix_time),
            radar_support: self.count_radar_support(),
        }
    }

    /// Returns whether `probe` is the response of a replica to a recent request.
    pub fn record_probe_response(&mut self, origin: NodeId, probe: TimeProbe) -> bool {
        let TimeProbe::Response { request_sent_at, wall, confirmed_time, radar_support } = probe
        else {
            return false;
        };
        let now = self.now;
        let is_recent = (now - 3 * SECOND..=now).contains(&request_sent_at);
        let Some(contact) = self.time.replicas.get_mut(&origin).filter(|_| is_recent) else {
            return false;
        };
        contact.answered_at = contact.answered_at.max(request_sent_at);
        let round_trip = OffsetBounds { lower: -now, upper: -request_sent_at };
        let to_bounds = |time: Micros| round_trip.add_offset(time.clamp(LONG_AGO, NEVER));
        let sample = ReplicaSample {
            taken_at: now,
            wall: to_bounds(wall),
            confirmed_time: confirmed_time.map(to_bounds),
            radar_support,
        };
        self.time.wall_votes.add_sample(origin, sample);
        true
    }

    pub fn has_cycles_of(&self, key: PeerKey) -> bool {
        let peer_time = self.peers.get(&key).and_then(get_peer_time);
        peer_time.is_some_and(|time| self.time.clock.has_cycles_of(time))
    }

    /// Reacts to a frame of the peer `key` that is earlier than the bounds on its clock allowed.
    pub fn handle_suspension(&mut self, key: PeerKey, before: PeerTime, after: PeerTime) {
        let is_source =
            !self.is_replica && self.borrow_view().borrow_locator().get_parent() == Some(key);
        self.time.clock.skip_suspension(before, after, if is_source { NEVER } else { LONG_AGO });
        if after.bounds.lower > self.time.clock.offset + MIN_SUSPENSION && self.has_clock_jump(key)
        {
            self.verify_suspension(before, after);
        }
    }

    /// Follows a suspension, which makes the samples of the replicas' clocks invalid.
    pub fn restart_sampling(&mut self) {
        self.time.wall_votes.discard_samples(self.now);
        for contact in self.time.replicas.values_mut() {
            (contact.greet_at, contact.probe_at) = (self.now, self.now);
        }
    }

    fn has_clock_jump(&self, key: PeerKey) -> bool {
        self.peers.get(&key).is_some_and(|peer| peer.has_recent_clock_jump(self.now))
    }

    /// A suspension of the local clock shows as a jump of every neighbour's clock. Skips as much as
    /// half of the neighbours show, and at least two if there are two. Until then, greets the others.
    fn verify_suspension(&mut self, before: PeerTime, after: PeerTime) {
        // A replica can be a peer on two interfaces.
        let mut offsets = BTreeMap::new();
        let mut pending_keys = Vec::new();
        for (&key, peer) in self.peers.iter() {
            if let Some(time) = get_peer_time(peer).filter(|_| self.has_clock_jump(key)) {
                offsets.insert(key.id, Some(time.bounds.lower));
            } else if peer.is_usable(self.now) {
                offsets.entry(key.id).or_insert(None);
                pending_keys.push(key);
            }
        }
        let mut offsets = Vec::from_iter(offsets.into_values());
        offsets.sort_unstable();
        let quorum = offsets.len().div_ceil(2).max(2);
        if let Some(&Some(offset)) = offsets.get(offsets.len().saturating_sub(quorum)) {
            self.time.clock.skip_suspension(before, after, offset);
            self.events.push_back(PartEvent::HelloNeeded);
        } else {
            for key in pending_keys {
                self.events.push_back(PartEvent::GreetingNeeded(key));
            }
        }
    }

    /// Returns whether this replica has yet to learn if its clock stood still or that of a peer gained.
    pub fn is_resampling(&self) -> bool {
        self.time.wall_votes.is_resampling(self.now, self.time.replicas.len().div_ceil(2))
    }

    /// Reacts at once to a hello of the peer `key`, whose time is confirmed.
    pub fn learn_peer_time(&mut self, key: PeerKey) {
        if self.is_resampling() || (self.time.clock.is_confirmed && self.has_clock_jump(key)) {
            return;
        }
        let peer_time = self.peers.get(&key).and_then(get_peer_time);
        if let Some(time) = peer_time
            && self.time.clock.has_heard_majority()
            && time.bounds.lower > self.time.clock.offset + MAX_REWIND
        {
            // The peer follows a step of the majority, of which this replica hears only a part.
            let walls = self.time.wall_votes.list_walls(self.now, self.time.clock.wall_offset);
            if walls.iter().any(|wall| shows_time(*wall, time)) {
                self.time.clock.record_majority_step(self.now);
            }
        }
        let has_news =
            peer_time.is_some_and(|time| self.time.clock.merge_peer_time(self.now, time));
        if has_news {
            self.events.push_back(PartEvent::HelloNeeded);
        }
        if has_news || !self.time.clock.is_confirmed {
            self.update_clock();
        }
    }

    /// Follows the best source of time: the majority of the replicas, else the next hop to the
    /// sink, else the neighbours.
    pub fn update_clock(&mut self) {
        let (old_cycle_offset, old_skipped) =
            (self.time.clock.cycle_offset, self.time.clock.skipped_cycles.clone());
        let (old_offset, was_confirmed) = (self.time.clock.offset, self.time.clock.is_confirmed);
        self.time.clock.is_shown_by_majority = None;
        if !(self.is_replica && self.follow_replicas()) {
            self.follow_peers();
            self.time.clock.pass_saved_time(self.now);
            // The time of a peer may predate a correction, which must come before the first picture.
            if self.is_replica && self.time.clock.is_confirmed && !was_confirmed {
                self.follow_replicas();
            }
        }
        if !was_confirmed && (self.time.clock.offset - old_offset).abs() > MAX_REWIND {
            self.events.push_back(PartEvent::ClockStepped);
            self.events.push_back(PartEvent::HelloNeeded);
        }
        if (old_cycle_offset, old_skipped)
            != (self.time.clock.cycle_offset, self.time.clock.skipped_cycles.clone())
        {
            let cycle_offset_s = self.time.clock.cycle_offset / SECOND;
            tracing::warn!(
                cycle = self.borrow_view().get_cycle(),
                cycle_offset_s,
                "the network time was corrected"
            );
            self.events.push_back(PartEvent::HelloNeeded);
        }
    }

    /// Returns whether the wall clocks of a majority of the replicas agree.
    fn follow_replicas(&mut self) -> bool {
        let (now, replica_count) = (self.now, self.time.replicas.len() + 1);
        let majority_count = replica_count / 2 + 1;
        let walls = self.time.wall_votes.list_walls(now, self.time.clock.wall_offset);
        let disputed_since = self.time.wall_votes.disputed_since.take().unwrap_or(now);
        let replica_time = self.time.wall_votes.find_confirmed_time();
        if let Some(time) = replica_time.filter(|_| !self.time.clock.is_confirmed) {
            self.time.clock.confirm_wall_clock(now, time);
        }
        let median = find_agreeing_median(&walls, majority_count);
        let needs_selection = median.is_none()
            && walls.len() >= majority_count
            && !self.time.clock.is_confirmed
            && self.election.sink.offer == SinkOffer::Global;
        if self.time.wall_votes.poll_selection_timeout(now, needs_selection) {
            self.select_wall_clock(walls);
        }
        let Some(wall) = median else { return false };
        // Running radars can tell whether these clocks have just stepped, and whether the saved
        // cycles were ahead or these clocks are behind.
        let awaits_radars = !self.time.clock.is_confirmed
            && !self.time.wall_votes.is_agreement_overdue(now)
            && (!self.time.clock.is_plausible(now, wall) || self.count_radars_with_time(wall) == 0);
        // Only a working majority shows that `replicas` are the members. A new station lists itself.
        let is_member = self.election.sink.offer == SinkOffer::Global
            || self.election.sink.global_at > LONG_AGO;
        if awaits_radars || !is_member {
            return false;
        }
        // A new replica cannot know how long the clocks have differed from the confirmed time. If no
        // other was running, it takes a backward step for the end of an error. A confirmed time that
        // is behind, and that no running replica or wall clock shows, has only stood still.
        if self.time.clock.is_confirmed
            && !self.time.clock.has_heard_majority()
            && !self.time.clock.has_unix_offset(wall.get_middle())
        {
            let is_backward = self.time.clock.is_backward_step(wall);
            if let Some(time) = replica_time {
                if is_backward || !do_offsets_agree(time.get_middle(), wall.get_middle()) {
                    self.time.clock.record_majority_step(now);
                }
            } else if self.time.clock.is_forward_step(wall)
                && self.is_time_corroborated()
                && now - disputed_since < STEP_HOLD_TIME
            {
                // Either the radars are behind or these clocks are briefly ahead, so neither is saved.
                self.time.wall_votes.disputed_since = Some(disputed_since);
                return false;
            }
        }
        let support =
            self.time.wall_votes.sum_radar_support() + i32::from(self.count_radar_support());
        self.time.clock.follow_majority(now, wall, support, self.time.wall_votes.is_adopted(wall));
        true
    }

    /// Confirms one of `walls`, on which no majority agrees.
    fn select_wall_clock(&mut self, walls: Vec<OffsetBounds>) {
        let now = self.now;
        // Of equal clocks the earliest is the safest, because a later one would skip cycles for good.
        let rank = |wall: &OffsetBounds| {
            // A radar that has adopted this time against its own wall clock is a vote against it.
            let times = self.list_radar_times().filter(|&time| shows_time(*wall, time));
            let vote_sum: i32 = times
                .map(|time| {
                    i32::from(time.evidence.is_corroborated)
                        - i32::from(time.evidence.is_contradicted)
                })
                .sum();
            let is_near = |other: &&OffsetBounds| {
                other.get_middle().abs_diff(wall.get_middle()) < MAX_REWIND as u64
            };
            let support = (vote_sum.max(0), walls.iter().filter(is_near).count());
            (!self.time.clock.is_plausible(now, *wall), Reverse(support), wall.get_middle())
        };
        if let Some(wall) = walls.iter().copied().min_by_key(rank) {
            self.time.clock.confirm_wall_clock(now, wall);
        }
    }

    /// Returns whether the wall clock of a radar shows the time of this replica or of another.
    fn is_time_corroborated(&self) -> bool {
        self.time.wall_votes.sum_radar_support() > 0
            || self
                .list_radar_times()
                .any(|time| time.evidence.is_corroborated && self.time.clock.has_time_of(time))
    }

    fn count_radars_with_time(&self, wall: OffsetBounds) -> usize {
        self.list_radar_times().filter(|&time| shows_time(wall, time)).count()
    }

    fn list_radar_times(&self) -> impl Iterator<Item = PeerTime> {
        self.list_peer_times()
            .filter(|(id, _)| !self.time.replicas.contains_key(id))
            .map(|(_, time)| time)
    }

    fn list_peer_times(&self) -> impl Iterator<Item = (NodeId, PeerTime)> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.is_usable(self.now));
        peers.filter_map(|(key, peer)| Some((key.id, get_peer_time(peer)?)))
    }

    /// Returns the neighbouring radars whose wall clocks show the time of this node, less the others.
    fn count_radar_support(&self) -> i16 {
        let radars = self.peers.iter().filter(|(key, peer)| {
            !self.time.replicas.contains_key(&key.id)
                && peer.is_time_confirmed
                && peer.is_usable(self.now)
        });
        let votes = radars.map(|(_, peer)| {
            let is_support =
                |time: PeerTime| time.evidence.is_corroborated && self.time.clock.has_time_of(time);
            if get_peer_time(peer).is_some_and(is_support) { 1 } else { -1 }
        });
        votes.fold(0, i16::saturating_add)
    }

    fn follow_peers(&mut self) {
        let parent =
            self.borrow_view().borrow_locator().get_parent().and_then(|key| self.peers.get(&key));
        let is_source = |peer: &&Peer| peer.is_time_confirmed && peer.is_usable(self.now);
        let source = match parent {
            Some(parent) if parent.is_time_confirmed => Some(parent),
            _ if self.time.clock.is_confirmed => None,
            _ => self.peers.values().find(is_source),
        };
        if let Some(source) = source.and_then(get_peer_time) {
            self.time.clock.follow_peer(source);
        } else if self.time.clock.is_confirmed {
            self.time.clock.hold_offset();
        } else {
            // A replica can be a peer on two interfaces.
            let neighbours =
                Vec::from_iter(BTreeMap::from_iter(self.list_peer_times()).into_values());
            self.time.clock.follow_neighbours(
                self.now,
                &neighbours,
                parent.and_then(get_peer_time),
                self.is_replica,
            );
        }
    }
}
