//! Keeps the network time, and on a replica the contact with the other replicas.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use trackmesh_types::{Cycle, NodeId, Now, Picture, Scope, UnixTime};

use super::{Mesh, replica_contact::ReplicaContact};
use crate::{
    Destination, Priority, SinkOffer,
    clock::{MAX_REWIND, PeerTime, STEP_HOLD_TIME, TimeEvidence},
    peer::Peer,
    peer_key::PeerKey,
    records::{HelloKind, PayloadKind, TimeProbe, encode_into},
    session::{MIN_STANDSTILL, OffsetBounds},
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND, to_duration},
    wall_votes::{ReplicaSample, do_offsets_agree, find_agreeing_median},
};

const BACKBONE_HELLO_INTERVAL: Micros = 100 * MILLISECOND;
const PROBE_INTERVAL: Micros = 500 * MILLISECOND;
/// Two probes without an answer, which is sooner than a cut-off replica serves a partition.
const REPLICA_SILENCE_TIME: Micros = 2 * PROBE_INTERVAL + 300 * MILLISECOND;

pub(super) fn get_peer_time(peer: &Peer) -> Option<PeerTime> {
    let bounds = peer.session.as_ref()?.offset.add_offset(peer.time_offset?);
    Some(PeerTime {
        bounds,
        cycle_offset: peer.cycle_offset,
        is_confirmed: peer.is_time_confirmed,
        evidence: TimeEvidence::decode_flags(peer.time_evidence),
    })
}

fn shows_time(wall: OffsetBounds, time: PeerTime) -> bool {
    do_offsets_agree(wall.get_middle(), time.get_unix_offset())
}

impl Mesh {
    /// Returns the Unix time that corresponds to `network_time`.
    pub fn to_unix_time(&self, network_time: UnixTime) -> UnixTime {
        UnixTime(network_time.0.saturating_sub(self.clock.cycle_offset))
    }

    pub fn get_cycle_offset_s(&self) -> i64 {
        self.clock.cycle_offset / SECOND
    }

    /// Returns what a radar passes to `restore_cycle` after a restart. It changes every few cycles.
    pub fn get_stored_cycle(&self) -> Cycle {
        let last_since = self.election.find_last_since(Cycle(self.get_cycle() as u64));
        self.clock.get_stored_cycle(self.now).max(last_since.unwrap_or_default())
    }

    /// Keeps the cycles after `cycle`, until another clock or the replicas confirm the time.
    pub fn restore_cycle(&mut self, cycle: Cycle) {
        self.clock.restore_cycle(self.now, cycle);
        self.election.restore_last_since(cycle);
    }

    /// Returns whether the time is that of the replicas, and no clock that could be right disputes it.
    pub fn is_time_confirmed(&self) -> bool {
        self.clock.is_undisputed(self.now, self.sink.offer == SinkOffer::Global)
    }

    /// On a replica: returns whether another one may be cut off, or a neighbour serves a partition, as
    /// a root does that is no member.
    pub fn may_have_partition(&self) -> bool {
        let serves_partition = |peer: &Peer| {
            peer.heard_at + REPLICA_SILENCE_TIME >= self.now
                && peer.served_candidacy.is_some_and(|it| it.to_scope() != Scope::Global)
        };
        self.peers.values().any(serves_partition)
            || self
                .replicas
                .values()
                .any(|contact| contact.answered_at + REPLICA_SILENCE_TIME < self.now)
    }

    /// Returns for how long in all the monotonic clock is known to have stood still.
    pub fn get_standstill_duration(&self) -> Duration {
        to_duration(self.clock.standstill_duration)
    }

    /// Returns the wall clock of this node minus the Unix time of the network.
    pub fn get_clock_error_ms(&self, now: Now) -> f64 {
        now.wall.seconds_since(self.to_unix_time(self.get_network_time(now))) * 1e3
    }

    /// On a replica: returns the cycles that the last forward step of the majority's wall clocks
    /// passed over. No time elapsed in them.
    pub fn get_skipped_cycles(&self) -> Range<Cycle> {
        self.clock.skipped_cycles.clone()
    }

    /// On a replica: returns whether the cycle offset comes from a backward correction that it has
    /// seen. The cycles went on through that, whereas the Unix time did not.
    pub fn has_corrected_cycle_offset(&self) -> bool {
        self.clock.corrected_cycle_offset == self.clock.cycle_offset
    }

    /// On a replica: keeps the network time and the cycle offset from falling behind `picture`.
    pub fn record_saved_picture(&mut self, now: Now, picture: &Picture) {
        let now = self.local_clock.to_local(now.monotonic);
        self.clock.record_saved_picture(now, picture.cycle.start_time().0, picture.time.0);
    }

    /// On a replica: raises the cycle offset until the cycles have reached `min_cycle`. It has no
    /// effect before the time is confirmed, so call it until then.
    pub fn raise_min_cycle(&mut self, now: Now, min_cycle: Cycle) {
        let (now, old_offset) = (self.local_clock.to_local(now.monotonic), self.clock.cycle_offset);
        self.clock.raise_min_cycle(now, min_cycle);
        if self.clock.cycle_offset != old_offset {
            self.trigger_hello();
        }
    }

    /// Returns the last time at which a majority of the replicas was joined to this one.
    pub(super) fn get_majority_contact_time(&self) -> Micros {
        let get_contact_time = |(&id, contact): (&NodeId, &ReplicaContact)| match self
            .peers
            .get(&PeerKey::on_backbone(id))
        {
            Some(peer) if contact.answered_at < peer.heard_at => {
                peer.heard_at.min(peer.reached_at) + 2 * BACKBONE_HELLO_INTERVAL
            }
            _ => contact.answered_at + PROBE_INTERVAL + 300 * MILLISECOND,
        };
        let mut times: Vec<_> = self.replicas.iter().map(get_contact_time).chain([NEVER]).collect();
        times.sort_unstable();
        times[(times.len() - 1) / 2]
    }

    /// Returns whether the global picture would start on the time of a peer, which the own wall clock
    /// does not show, before the clocks of a majority can be compared with it, or while they dispute it.
    pub(super) fn awaits_replica_clocks(&self) -> bool {
        let is_unchecked = !self.clock.has_unix_offset(self.clock.wall_offset)
            && 2 * self.wall_votes.count_samples() < self.replicas.len();
        self.sink.offer == SinkOffer::Global
            && !self.clock.has_heard_majority()
            && (is_unchecked || self.wall_votes.disputed_since.is_some())
    }

    pub(super) fn get_probe_deadline(&self) -> Micros {
        self.replicas.values().map(|contact| contact.greet_at).min().unwrap_or(NEVER)
    }

    /// Sends the backbone hellos and the time probes that are due.
    pub(super) fn probe_replicas(&mut self) {
        let now = self.now;
        let is_due =
            |(&id, contact): (&NodeId, &ReplicaContact)| (now >= contact.greet_at).then_some(id);
        for id in self.replicas.iter().filter_map(is_due).collect::<Vec<_>>() {
            if self.backbone.is_some() {
                self.update_sink();
                self.greet_peer(PeerKey::on_backbone(id), HelloKind::Request);
            }
            let is_reachable = self.borrow_router().has_route(id);
            let Some(contact) = self.replicas.get_mut(&id) else { continue };
            let is_starting = contact.answered_at == LONG_AGO && is_reachable;
            contact.greet_at = now + BACKBONE_HELLO_INTERVAL;
            if is_reachable && (now >= contact.probe_at || is_starting) {
                contact.probe_at = now + PROBE_INTERVAL;
                self.send_probe(id, TimeProbe::Request { sent_at: now });
            }
        }
    }

    fn send_probe(&mut self, replica: NodeId, probe: TimeProbe) {
        let mut payload = Vec::new();
        encode_into(&mut payload, &probe);
        let destination = Destination::Node(replica);
        self.originate_packet(
            destination,
            Priority::Control,
            PayloadKind::TimeProbe,
            self.now + SECOND,
            payload.into(),
        );
    }

    pub(super) fn handle_probe(&mut self, origin: NodeId, probe: TimeProbe) {
        let now = self.now;
        match probe {
            TimeProbe::Request { sent_at } => {
                let wall = now.saturating_add(self.clock.wall_offset);
                let unix_time = self.clock.to_network_time(now) - self.clock.cycle_offset;
                let confirmed_time = self.clock.has_heard_majority().then_some(unix_time);
                self.send_probe(
                    origin,
                    TimeProbe::Response {
                        request_sent_at: sent_at,
                        wall,
                        confirmed_time,
                        radar_support: self.count_radar_support(),
                    },
                );
            }
            TimeProbe::Response { request_sent_at, wall, confirmed_time, radar_support } => {
                let is_recent = (now - 3 * SECOND..=now).contains(&request_sent_at);
                let Some(contact) = self.replicas.get_mut(&origin).filter(|_| is_recent) else {
                    return;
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
                let was_resampling = self.is_resampling();
                self.wall_votes.add_sample(origin, sample);
                if was_resampling && !self.is_resampling() {
                    self.update_clock();
                    let peers = self.peers.iter().filter(|(_, peer)| peer.is_usable(now));
                    for key in Vec::from_iter(peers.map(|(&key, _)| key)) {
                        self.learn_peer_time(key);
                    }
                }
                if !self.clock.has_heard_majority() {
                    self.update_clock();
                    self.update_sink();
                }
            }
        }
    }

    pub(super) fn has_cycles_of(&self, key: PeerKey) -> bool {
        let peer_time = self.peers.get(&key).and_then(get_peer_time);
        peer_time.is_some_and(|time| self.clock.has_cycles_of(time))
    }

    /// Reacts to a frame of the peer `key` that is earlier than the bounds on its clock allowed.
    pub(super) fn handle_standstill(&mut self, key: PeerKey, before: PeerTime, after: PeerTime) {
        let is_source = !self.is_replica && self.borrow_locator().get_parent() == Some(key);
        self.clock.skip_standstill(before, after, if is_source { NEVER } else { LONG_AGO });
        if after.bounds.lower > self.clock.offset + MIN_STANDSTILL && self.has_clock_jump(key) {
            self.verify_standstill(before, after);
        }
        self.wall_votes.discard_samples(self.now);
        for contact in self.replicas.values_mut() {
            (contact.greet_at, contact.probe_at) = (self.now, self.now);
        }
    }

    fn has_clock_jump(&self, key: PeerKey) -> bool {
        self.peers.get(&key).is_some_and(|peer| peer.has_recent_clock_jump(self.now))
    }

    /// A standstill of the local clock shows as a jump of every neighbour's clock. Skips as much as
    /// half of the neighbours show, and at least two if there are two. Until then, greets the others.
    fn verify_standstill(&mut self, before: PeerTime, after: PeerTime) {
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
            self.clock.skip_standstill(before, after, offset);
            self.trigger_hello();
        } else {
            for key in pending_keys {
                self.offer_greeting(key, HelloKind::Request);
            }
        }
    }

    /// Returns whether this replica has yet to learn if its clock stood still or that of a peer gained.
    fn is_resampling(&self) -> bool {
        self.wall_votes.is_resampling(self.now, self.replicas.len().div_ceil(2))
    }

    /// Reacts at once to a hello of the peer `key`, whose time is confirmed.
    pub(super) fn learn_peer_time(&mut self, key: PeerKey) {
        if self.is_resampling() || (self.clock.is_confirmed && self.has_clock_jump(key)) {
            return;
        }
        let peer_time = self.peers.get(&key).and_then(get_peer_time);
        if let Some(time) = peer_time
            && self.clock.has_heard_majority()
            && time.bounds.lower > self.clock.offset + MAX_REWIND
        {
            // The peer follows a step of the majority, of which this replica hears only a part.
            let walls = self.wall_votes.list_walls(self.now, self.clock.wall_offset);
            if walls.iter().any(|wall| shows_time(*wall, time)) {
                self.clock.record_majority_step(self.now);
            }
        }
        let has_news = peer_time.is_some_and(|time| self.clock.merge_peer_time(self.now, time));
        if has_news {
            self.trigger_hello();
        }
        if has_news || !self.clock.is_confirmed {
            self.update_clock();
        }
    }

    /// Follows the best source of time: the majority of the replicas, else the next hop to the
    /// sink, else the neighbours.
    pub(super) fn update_clock(&mut self) {
        let (old_cycle_offset, old_skipped) = (self.clock.cycle_offset, self.get_skipped_cycles());
        let (old_offset, was_confirmed) = (self.clock.offset, self.clock.is_confirmed);
        self.clock.is_shown_by_majority = None;
        if !(self.is_replica && self.follow_replicas()) {
            self.follow_peers();
            self.clock.pass_saved_time(self.now);
            // The time of a peer may predate a correction, which must come before the first picture.
            if self.is_replica && self.clock.is_confirmed && !was_confirmed {
                self.follow_replicas();
            }
        }
        if !was_confirmed && (self.clock.offset - old_offset).abs() > MAX_REWIND {
            // The cycles of one scope must increase, and must measure the ages of its tracks.
            self.election.withdraw_own_candidacy();
            self.trigger_hello();
        }
        if (old_cycle_offset, old_skipped) != (self.clock.cycle_offset, self.get_skipped_cycles()) {
            let cycle_offset_s = self.get_cycle_offset_s();
            tracing::warn!(
                cycle = self.get_cycle(),
                cycle_offset_s,
                "the network time was corrected"
            );
            self.trigger_hello();
        }
    }

    /// Returns whether the wall clocks of a majority of the replicas agree.
    fn follow_replicas(&mut self) -> bool {
        let (now, replica_count) = (self.now, self.replicas.len() + 1);
        let majority_count = replica_count / 2 + 1;
        let walls = self.wall_votes.list_walls(now, self.clock.wall_offset);
        let disputed_since = self.wall_votes.disputed_since.take().unwrap_or(now);
        let replica_time = self.wall_votes.find_confirmed_time();
        if let Some(time) = replica_time.filter(|_| !self.clock.is_confirmed) {
            self.clock.confirm_wall_clock(now, time);
        }
        let median = find_agreeing_median(&walls, majority_count);
        let needs_selection = median.is_none()
            && walls.len() >= majority_count
            && !self.clock.is_confirmed
            && self.sink.offer == SinkOffer::Global;
        if self.wall_votes.poll_selection_timeout(now, needs_selection) {
            self.select_wall_clock(walls);
        }
        let Some(wall) = median else { return false };
        // Running radars can tell whether these clocks have just stepped, and whether the saved
        // cycles were ahead or these clocks are behind.
        let awaits_radars = !self.clock.is_confirmed
            && !self.wall_votes.is_agreement_overdue(now)
            && (!self.clock.is_plausible(now, wall) || self.count_radars_with_time(wall) == 0);
        // Only a working majority shows that `replicas` are the members. A new station lists itself.
        let is_member = self.sink.offer == SinkOffer::Global || self.sink.global_at > LONG_AGO;
        if awaits_radars || !is_member {
            return false;
        }
        // A new replica cannot know how long the clocks have differed from the confirmed time. If no
        // other was running, it takes a backward step for the end of an error. A confirmed time that
        // is behind, and that no running replica or wall clock shows, has only stood still.
        if self.clock.is_confirmed
            && !self.clock.has_heard_majority()
            && !self.clock.has_unix_offset(wall.get_middle())
        {
            let is_backward = self.clock.is_backward_step(wall);
            if let Some(time) = replica_time {
                if is_backward || !do_offsets_agree(time.get_middle(), wall.get_middle()) {
                    self.clock.record_majority_step(now);
                }
            } else if self.clock.is_forward_step(wall)
                && self.is_time_corroborated()
                && now - disputed_since < STEP_HOLD_TIME
            {
                // Either the radars are behind or these clocks are briefly ahead, so neither is saved.
                self.wall_votes.disputed_since = Some(disputed_since);
                return false;
            }
        }
        let support = self.wall_votes.sum_radar_support() + i32::from(self.count_radar_support());
        self.clock.follow_majority(now, wall, support, self.wall_votes.is_adopted(wall));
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
            (!self.clock.is_plausible(now, *wall), Reverse(support), wall.get_middle())
        };
        if let Some(wall) = walls.iter().copied().min_by_key(rank) {
            self.clock.confirm_wall_clock(now, wall);
        }
    }

    /// Returns whether the wall clock of a radar shows the time of this replica or of another.
    fn is_time_corroborated(&self) -> bool {
        self.wall_votes.sum_radar_support() > 0
            || self
                .list_radar_times()
                .any(|time| time.evidence.is_corroborated && self.clock.has_time_of(time))
    }

    fn count_radars_with_time(&self, wall: OffsetBounds) -> usize {
        self.list_radar_times().filter(|&time| shows_time(wall, time)).count()
    }

    fn list_radar_times(&self) -> impl Iterator<Item = PeerTime> {
        self.list_peer_times()
            .filter(|(id, _)| !self.replicas.contains_key(id))
            .map(|(_, time)| time)
    }

    fn list_peer_times(&self) -> impl Iterator<Item = (NodeId, PeerTime)> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.is_usable(self.now));
        peers.filter_map(|(key, peer)| Some((key.id, get_peer_time(peer)?)))
    }

    /// Returns the neighbouring radars whose wall clocks show the time of this node, less the others.
    fn count_radar_support(&self) -> i16 {
        let radars = self.peers.iter().filter(|(key, peer)| {
            !self.replicas.contains_key(&key.id)
                && peer.is_time_confirmed
                && peer.is_usable(self.now)
        });
        let votes = radars.map(|(_, peer)| {
            let is_support =
                |time: PeerTime| time.evidence.is_corroborated && self.clock.has_time_of(time);
            if get_peer_time(peer).is_some_and(is_support) { 1 } else { -1 }
        });
        votes.fold(0, i16::saturating_add)
    }

    fn follow_peers(&mut self) {
        let parent = self.borrow_locator().get_parent().and_then(|key| self.peers.get(&key));
        let is_source = |peer: &&Peer| peer.is_time_confirmed && peer.is_usable(self.now);
        let source = match parent {
            Some(parent) if parent.is_time_confirmed => Some(parent),
            _ if self.clock.is_confirmed => None,
            _ => self.peers.values().find(is_source),
        };
        if let Some(source) = source.and_then(get_peer_time) {
            self.clock.follow_peer(source);
        } else if self.clock.is_confirmed {
            self.clock.hold_offset();
        } else {
            // A replica can be a peer on two interfaces.
            let neighbours =
                Vec::from_iter(BTreeMap::from_iter(self.list_peer_times()).into_values());
            self.clock.follow_neighbours(
                self.now,
                &neighbours,
                parent.and_then(get_peer_time),
                self.is_replica,
            );
        }
    }
}
