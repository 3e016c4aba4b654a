//! The periodic work of a replica.

use std::time::Duration;

use raft::StateRole;
use trackmesh_types::{Instant, NodeId, SlowLink};
use trackmesh_wire::messages::{replicas::StatusExtension, slow_links::encode_slow_links};

use super::Replica;
use crate::{
    HistoryProgress, Incarnation, Membership, Payload,
    consensus::MAX_ROUND_TRIP_TICKS,
    disk::Task,
    membership::{get_membership, plan_membership},
    message::Body,
    peers::{DiskSpeed, MIN_RADIO_TICK, Peer, Status},
    recovery::{Standing, can_elect_leader},
    relation::Relation,
};

const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// A replica without a leader sends its status to this many of the members that its peers name.
const MAX_PEER_MEMBER_COUNT: usize = 32;
/// Disks that are not stalled save a picture within this time.
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(2);
const HANDOVER_INTERVAL: Duration = Duration::from_secs(30);
/// On a backbone, an entry is overdue if no majority has it this long after the timeout of its transfer.
const DELIVERY_MARGIN: Duration = Duration::from_millis(500);
/// With the grace period of `has_majority`, a picture that is overdue for longer is too old to serve.
const MAX_OVERDUE_TIME: Duration = Duration::from_millis(600);
/// On a backbone, a follower counts as active for this long after its status has arrived.
const MAX_ACTIVE_AGE: Duration = Duration::from_millis(280);

/// Returns whether `deadline` has come, and if so clears it.
fn take_deadline(deadline: &mut Instant, now: Instant) -> bool {
    let is_due = *deadline <= now;
    if is_due {
        *deadline = Instant::NEVER;
    }
    is_due
}

fn is_unsuspected_voter(status: &Status) -> bool {
    !status.has_degraded_link && status.standing.is_voter && status.standing.can_write
}

impl Replica {
    pub fn next_deadline(&self) -> Instant {
        let super::Deadlines { tick, status, checkpoint, copy, write_retry } = self.deadlines;
        tick.min(status).min(checkpoint).min(copy).min(write_retry).min(self.refill.get_deadline())
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        take_deadline(&mut self.deadlines.write_retry, now);
        // Missed ticks are not made up, so a replica that was paused reads its input first.
        if self.deadlines.tick <= now {
            self.run_tick(now);
            self.deadlines.tick = now + self.peers.tick;
        }
        if self.deadlines.status <= now {
            self.broadcast_status(now);
            self.deadlines.status = now + self.peers.get_retry_interval().min(MAX_STATUS_INTERVAL);
        }
        // After a failure, the next call of `process_output` schedules another attempt.
        if take_deadline(&mut self.deadlines.checkpoint, now) && self.is_checkpoint_due() {
            self.disk.push_task(Task::SaveCheckpoint);
        }
        if take_deadline(&mut self.deadlines.copy, now) {
            self.consensus.prepare_base_copy();
        }
        if self.refill.get_deadline() <= now {
            self.refill.wait_for_disk();
            self.borrow_retention().request_maintenance();
        }
    }

    fn run_tick(&mut self, now: Instant) {
        self.peers.refresh(now);
        self.foreign_peers.refresh(now);
        self.update_absences(now);
        self.write_timer.update_speed(now);
        if self.write_timer.is_probe_due(now) {
            self.consensus.writes.push_probe();
        }
        // A follower leaves the decision to its leader, which knows the voters first.
        let needs_recovery = (self.consensus.node.raft.state == StateRole::Leader
            || self.get_leader().is_none())
            && self.is_blocked_by_slow_voters(now);
        self.update_delivery_timer(now);
        if needs_recovery || self.is_yielding(now) || self.transfers.delivery_timer.is_yielding(now)
        {
            if self.consensus.node.raft.state != StateRole::Follower {
                self.consensus.step_down();
            }
        } else if self.is_running() {
            let round_trip_ticks = self.peers.round_trip.div_duration_f32(self.peers.tick).ceil();
            let round_trip_ticks = (round_trip_ticks as usize).clamp(1, MAX_ROUND_TRIP_TICKS);
            self.record_active_followers(now);
            self.consensus.tick_timers(round_trip_ticks);
            self.borrow_sender().repeat_vote_requests(now, round_trip_ticks);
            self.transfers.expire_transfers(now, &mut self.consensus.node);
            self.process_output(now);
        }
        if let Some((leader, term, index)) = self.consensus.take_receipt() {
            self.borrow_sender().send_body(leader.get_node(), Body::Receipt { term, index });
        }
        self.update_majority(now);
        if let Some(membership) = self.plan_next_membership(now)
            && !self.is_saving_slowly(now)
        {
            self.consensus.propose_payload(Payload::Membership(membership));
        }
        self.record_superseded_epoch(now);
        self.borrow_recovery().update_recovery(now);
        self.request_log_copy(now);
        if needs_recovery
            && !self.recovery.is_coordinating()
            && let Ok(round) = self.borrow_recovery().plan_round(now)
        {
            self.borrow_recovery().start_round(now, round);
        }
        self.hand_over_leadership(now);
        self.process_output(now);
    }

    /// Lets the status of a follower count for the leader's quorum check. After a sudden rise of the
    /// delay, answers to heartbeats pause for a round trip, and statuses for only half of that.
    fn record_active_followers(&mut self, now: Instant) {
        let raft = &mut self.consensus.node.raft;
        if raft.state != StateRole::Leader || !self.has_backbone {
            return;
        }
        let is_recent = |peer: &&Peer| {
            let Standing { is_voter, can_write, .. } = peer.status.standing;
            is_voter && can_write && now - peer.received_at < MAX_ACTIVE_AGE
        };
        for peer in self.peers.iterate_reachable(now).filter(is_recent) {
            if let Some(progress) = raft.mut_prs().get_mut(peer.status.standing.incarnation.0) {
                progress.recent_active = true;
            }
        }
    }

    /// Lists the followers that cannot keep up, as the leader measures them. Another fault of a
    /// follower explains its lag better.
    pub(super) fn list_slow_links(&self, now: Instant) -> Vec<SlowLink> {
        if !self.is_leader() {
            return self.transfers.throughput.list_reported_links(now);
        }
        let mut links = self.transfers.throughput.list_slow_links(now);
        links.retain(|link| {
            self.peers.list_standings(now).iter().any(|standing| {
                standing.get_node() == link.id && standing.is_voter && standing.can_write
            })
        });
        links
    }

    /// Returns whether each commit needs a slow disk, although a majority of the members has faster
    /// ones. Some of those have restarted, and the entry that makes them voters would wait for the
    /// slow disk too. A recovery does not, but it needs every member, and no leader.
    fn is_blocked_by_slow_voters(&self, now: Instant) -> bool {
        let iterate_statuses = || self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let is_fast = |status: &Status| status.disk_speed == DiskSpeed::Fast;
        if self.write_timer.speed == DiskSpeed::Fast && iterate_statuses().all(is_fast) {
            return false;
        }
        let own = self.create_status(now, self.consensus.get_incarnation().get_node());
        let members = self.consensus.list_members();
        let is_member = |status: &&Status| members.contains(&status.standing.get_node());
        let (statuses, nonmember_statuses): (Vec<&Status>, Vec<&Status>) =
            iterate_statuses().chain([&own]).partition(is_member);
        let is_same_history = |status: &Status| {
            status.standing == own.standing || self.compute_relation(status).is_same_history()
        };
        // A recovery gives them no vote.
        let excluded = self.consensus.get_exclusions().newest;
        let is_blocked_at = |slow_speed: DiskSpeed| {
            // A replica that has synced its term has measured its disk.
            let mut faster_standings: Vec<Standing> = (statuses.iter())
                .filter(|status| status.disk_speed < slow_speed && status.is_term_synced)
                .filter(|status| status.standing.can_write && is_same_history(status))
                .filter(|status| !excluded.contains(&status.standing.get_node()))
                .map(|status| Standing { is_voter: true, ..status.standing })
                .collect();
            let has_faster_majority = faster_standings.len() > members.len() / 2;
            // A joint membership has a voter that is no member. A recovery would undo the
            // replacement, so it is left to finish unless the disk of that voter is stalled.
            faster_standings.extend(
                (nonmember_statuses.iter())
                    .filter(|status| status.disk_speed != DiskSpeed::Stalled)
                    .map(|status| Standing { is_voter: true, ..status.standing }),
            );
            statuses.iter().any(|status| status.disk_speed >= slow_speed)
                && has_faster_majority
                && !can_elect_leader(&get_membership(&self.consensus.node.raft), &faster_standings)
        };
        statuses.len() == members.len()
            && (is_blocked_at(DiskSpeed::Slow) || is_blocked_at(DiskSpeed::Stalled))
    }

    /// Returns whether this replica is jammed, and a majority of the voters is not.
    fn is_yielding(&self, now: Instant) -> bool {
        let is_able = |peer: &&Peer| is_unsuspected_voter(&peer.status);
        self.is_jammed
            && 2 * self.peers.iterate_reachable(now).filter(is_able).count()
                > self.consensus.list_members().len()
    }

    /// Has a leader with an overdue entry step down, if the others can elect a leader without it. Not on
    /// a radio, where entries share the airtime with reports, and are late under any leader.
    fn update_delivery_timer(&mut self, now: Instant) {
        if !self.has_backbone {
            return;
        }
        if self.consensus.get_leader().is_some() {
            self.transfers.delivery_timer.record_leader();
        }
        let raft = &self.consensus.node.raft;
        if raft.state == StateRole::Leader {
            let (delivered, last) = (self.find_delivered_index(), raft.raft_log.last_index());
            self.transfers.delivery_timer.record_progress(now, raft.term, delivered, last);
        }
        let is_overdue = !self.compute_overdue_time(now).is_zero();
        let is_saving = self.last_saved_at.is_some_and(|at| now - at < MAX_SAVE_INTERVAL);
        if !is_saving {
            self.send_link_probes(now);
        }
        let timer = &mut self.transfers.delivery_timer;
        timer.record_health(now, is_saving && !is_overdue);
        if !is_overdue {
            return;
        }
        let is_due = !timer.is_link_suspect() || timer.is_stalled(now);
        let membership = get_membership(&self.consensus.node.raft);
        let statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let statuses = Vec::from_iter(statuses.filter(|it| it.disk_speed != DiskSpeed::Stalled));
        let is_successor = |candidate: &&Status| {
            let standings = statuses.iter().map(|status| status.standing);
            let voters = standings.filter(|voter| voter.position <= candidate.standing.position);
            (is_due || is_unsuspected_voter(candidate))
                && can_elect_leader(&membership, &Vec::from_iter(voters))
        };
        if statuses.iter().any(is_successor) {
            tracing::warn!("stepping down: the backbone does not deliver entries to a majority");
            let election_timeout = self.compute_election_timeout();
            self.transfers.delivery_timer.record_step_down(now, election_timeout);
            self.link_probe.byte_count = self.count_unapplied_bytes();
        }
    }

    /// The leader has stepped down. A replica whose link is suspect lets the others campaign first.
    pub(super) fn yield_to_unsuspected_voters(&mut self, now: Instant) {
        if self.transfers.delivery_timer.is_link_suspect()
            && self.peers.iterate_reachable(now).any(|peer| is_unsuspected_voter(&peer.status))
        {
            let election_timeout = self.compute_election_timeout();
            self.transfers.delivery_timer.start_yielding(now, election_timeout);
        }
    }

    /// Returns the time that the other replicas get to elect a leader after a step-down.
    fn compute_election_timeout(&self) -> Duration {
        DELIVERY_MARGIN + self.peers.get_retry_interval() * 5
    }

    /// On a leader: returns the last entry that a majority has received, whether synced or not.
    fn find_delivered_index(&self) -> u64 {
        let raft = &self.consensus.node.raft;
        let get_index = |voter: &Incarnation| match raft.prs().get(voter.0) {
            _ if voter.0 == raft.id => raft.raft_log.last_index(),
            Some(progress) => self.transfers.get_received_index(voter.0, progress),
            None => 0,
        };
        let find_index = |voters: &Vec<Incarnation>| {
            let mut indexes: Vec<u64> = voters.iter().map(get_index).collect();
            indexes.sort_unstable();
            indexes.into_iter().nth_back(voters.len() / 2)
        };
        let membership = get_membership(raft);
        let voter_lists = [&membership.voters, &membership.outgoing_voters];
        let index = voter_lists.into_iter().filter_map(find_index).min();
        index.unwrap_or(0).max(raft.raft_log.committed)
    }

    /// Returns for how long the oldest entry of this leader that no majority has is overdue, or zero.
    fn compute_overdue_time(&self, now: Instant) -> Duration {
        let raft = &self.consensus.node.raft;
        let delay = self.transfers.delivery_timer.get_delay(now, raft.term);
        let Some(delay) = delay.filter(|_| raft.state == StateRole::Leader) else {
            return Duration::ZERO;
        };
        delay.saturating_sub(self.compute_delivery_timeout(self.count_unapplied_bytes()))
    }

    fn count_unapplied_bytes(&self) -> usize {
        self.consensus.node.store().iterate_unapplied().map(|entry| entry.data.len()).sum()
    }

    /// Returns the time after which entries of `byte_count` bytes are overdue.
    pub(super) fn compute_delivery_timeout(&self, byte_count: usize) -> Duration {
        self.transfers.compute_timeout(byte_count, self.peers.get_retry_interval())
            + DELIVERY_MARGIN
    }

    pub(super) fn update_majority(&mut self, now: Instant) {
        if self.is_leader() && self.compute_overdue_time(now) <= MAX_OVERDUE_TIME {
            let membership = get_membership(&self.consensus.node.raft);
            let own = (self.write_timer.speed != DiskSpeed::Stalled)
                .then_some(self.consensus.get_incarnation());
            self.majority_at =
                self.majority_at.max(self.peers.find_majority_time(now, own, &membership));
        }
    }

    /// Returns whether pictures are being saved, and each commit needs a slow disk. A change of voters
    /// then shares the sync of the next picture, which would be too old to serve after two syncs.
    pub(super) fn is_saving_slowly(&self, now: Instant) -> bool {
        let statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let (fast, slow): (Vec<_>, Vec<_>) = statuses
            .map(|status| (status.standing, status.disk_speed))
            .chain([(self.get_standing(), self.write_timer.speed)])
            .partition(|(_, speed)| *speed == DiskSpeed::Fast);
        let fast_standings: Vec<Standing> =
            fast.into_iter().map(|(standing, _)| Standing { is_voter: true, ..standing }).collect();
        !slow.is_empty()
            && self.last_saved_at.is_some_and(|saved_at| now - saved_at < MAX_SAVE_INTERVAL)
            && !can_elect_leader(&get_membership(&self.consensus.node.raft), &fast_standings)
    }

    pub(super) fn plan_next_membership(&mut self, now: Instant) -> Option<Membership> {
        let is_leader = self.is_leader();
        self.requested_members.take_if(|(_, expires_at)| *expires_at <= now || !is_leader);
        if !is_leader || self.consensus.node.raft.has_pending_conf() {
            return None;
        }
        let statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let can_join = |status: &&Status| self.compute_relation(status) != Relation::Conflicting;
        let running: Vec<Standing> = statuses.filter(can_join).map(|it| it.standing).collect();
        let members = self.consensus.list_members();
        let members = self.requested_members.as_ref().map_or(&members, |(members, _)| members);
        let absent = self.plan_exclusions(now);
        plan_membership(&mut self.consensus.node.raft, members, &absent, &running, &self.transfers)
    }

    /// A central leader halves the paths of reports and entries on a radio. And a new station
    /// need not have the address of the leader that it replaces.
    fn hand_over_leadership(&mut self, now: Instant) {
        if !self.is_leader() || now < self.next_handover_at {
            return;
        }
        let own = self.consensus.get_incarnation().get_node();
        let is_unreachable = |&node: &NodeId| {
            self.peers.iterate_reachable(now).all(|peer| peer.status.standing.get_node() != node)
        };
        let is_blocking_replacement = (self.requested_members.as_ref())
            .is_some_and(|(nodes, _)| !nodes.contains(&own) && nodes.iter().any(is_unreachable));
        let raft = &self.consensus.node.raft;
        let (voters, last_index) = (get_membership(raft).voters, raft.raft_log.last_index());
        let is_ready = |voter: &Incarnation| {
            !is_unreachable(&voter.get_node())
                && raft.prs().get(voter.0).is_some_and(|progress| progress.matched == last_index)
        };
        let successor = match is_blocking_replacement {
            true => voters.into_iter().find(is_ready),
            false => self.peers.create_topology(now, own).find_better_leader(own, &voters),
        };
        if let Some(successor) = successor.filter(is_ready) {
            self.consensus.node.raft.send_timeout_now(successor.0);
            self.next_handover_at = now + HANDOVER_INTERVAL;
        }
    }

    /// Also repeats the proposal of an open recovery round.
    fn broadcast_status(&mut self, now: Instant) {
        let mut nodes = self.consensus.list_members();
        nodes.extend(self.consensus.applied.group.membership.list_nodes());
        nodes.extend(&self.recovery.history.configured);
        nodes.extend(self.peers.iterate_nodes().chain(self.foreign_peers.iterate_nodes()));
        if self.get_leader().is_none() {
            let peers = self.peers.iterate_reachable(now);
            nodes.extend(
                peers.flat_map(|peer| &peer.status.history.members).take(MAX_PEER_MEMBER_COUNT),
            );
        }
        nodes.extend(self.requested_members.iter().flat_map(|(members, _)| members));
        // On a disk from its time as an only member, such a station sends no status by itself.
        if self.is_leader() {
            nodes.extend(self.list_former_members());
        }
        nodes.sort_unstable();
        nodes.dedup();
        nodes.retain(|&node| node != self.consensus.get_incarnation().get_node());
        // A radio that cannot carry the entries has no airtime for the list.
        let slow_links = if self.is_leader() && self.has_backbone {
            self.list_slow_links(now)
        } else {
            Vec::new()
        };
        for node in nodes {
            self.send_status(now, node);
            if !slow_links.is_empty() {
                self.borrow_sender()
                    .send_body(node, Body::SlowLinks(encode_slow_links(&slow_links)));
            }
            if let Some((round, _)) = &self.recovery.round {
                let body = Body::Proposal(round.proposal.clone());
                self.borrow_sender().send_body(node, body);
            }
        }
    }

    pub(super) fn send_status(&mut self, now: Instant, to: NodeId) {
        let status = self.create_status(now, to);
        self.borrow_sender().send_body(to, Body::Status(status));
    }

    pub(super) fn create_status(&self, now: Instant, to: NodeId) -> Status {
        let standing = self.get_standing();
        Status {
            epoch: self.get_epoch(),
            sent_at: now,
            echo: self.select_peers(to).create_echo(now, to),
            standing,
            history: self.create_history_report(to).into(),
            measured_round_trip: self.peers.measured_round_trip,
            distances: self.peers.list_distances(now),
            majority_age: self.majority_at.filter(|_| self.is_leader()).map(|at| now - at),
            is_backlogged: self.is_backlogged(now),
            deletion_limit: self.retention.deletion_limit,
            has_degraded_link: self.is_jammed || self.transfers.delivery_timer.is_link_suspect(),
            promise: self.recovery.promise,
            is_term_synced: self.consensus.writes.synced_term == self.get_term(),
            disk_speed: self.write_timer.speed,
            settings: self.create_settings(now).map(Box::new),
            pending_limit: self.create_pending_limit(now),
            is_saving: self.has_majority(now),
            rival_epoch: self.find_rival_epoch(now).filter(|_| self.has_majority(now)),
            earlier_epochs: self.list_unrecorded_epochs(),
            extension: StatusExtension {
                supports_exclusion: standing.states_release(),
                is_excluded: self.consensus.get_exclusions().newest.contains(&standing.get_node()),
                absent_members: self.list_absent_members().iter().map(|id| id.0.into()).collect(),
                superseded_epochs: self.list_superseded_epochs(now, to),
                has_replaced_receiver: self.list_former_members().contains(&to)
                    && self.is_only_member(),
            },
        }
    }

    /// Asks near replicas first, and the leader last among equally near ones.
    pub(super) fn refill_history(&mut self, now: Instant, progress: HistoryProgress) {
        let can_refill =
            self.is_running() && (self.consensus.is_voter() || self.recovery.needs_history);
        let is_source =
            |peer: &&Peer| can_refill && self.compute_relation(&peer.status).is_same_history();
        let get_cost = |peer: &Peer| {
            let node = peer.status.standing.get_node();
            (
                peer.round_trip.as_millis() / MIN_RADIO_TICK.as_millis(),
                self.get_leader() == Some(node),
                node,
            )
        };
        let mut costs: Vec<_> =
            self.peers.iterate_reachable(now).filter(is_source).map(get_cost).collect();
        costs.sort_unstable();
        let peers: Vec<NodeId> = costs.into_iter().map(|(_, _, node)| node).collect();
        if let Some((peer, body)) = self.refill.finish_step(now, progress, &peers) {
            self.borrow_sender().send_body(peer, body);
        }
    }
}
