//! Passes the commands of an operator to the leader, and tells when they have taken effect.

use std::time::Duration;

use trackmesh_types::{Instant, NodeId};

use super::{Replica, submission::Submission};
use crate::{
    Command,
    admin::replace_member,
    message::Body,
    peers::{DiskSpeed, LeaderSettings, Peer, PendingLimit, Status},
};

/// A leader drops a change of members that is not repeated within this time.
const MEMBER_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A leader that is to be replaced hands over if it has not reached the new member in this time.
const NEW_MEMBER_CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
/// An equal command after this time is a new one, and no repetition.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// The log of an absent member exceeds the longest of a majority by at most this many entries: a
/// leader has at most 4 pictures in flight, and steps down without a majority.
const MAX_UNSEEN_ENTRY_COUNT: u64 = 16;

pub(super) struct LeaderView {
    leader: NodeId,
    term: u64,
    /// The time of `settings`, on the clock of the leader.
    status_sent_at: Instant,
    pub settings: LeaderSettings,
    /// `settings` include every change that was committed before this time.
    confirmed_at: Option<Instant>,
}

impl LeaderSettings {
    fn is_command_committed(&self, command: &Command) -> bool {
        match *command {
            Command::ReplaceMember { old, new } => {
                !self.is_membership_changing
                    && self.members.contains(&new)
                    && !self.inactive_members.contains(&new)
                    && !self.members.contains(&old)
            }
            Command::SetRetention(cycle_count) => {
                !self.is_retention_changing && self.retention_cycles == cycle_count
            }
            Command::Retire => self.is_retired,
        }
    }
}

impl Replica {
    /// Returns whether `command` has taken effect.
    pub(super) fn submit_command(
        &mut self,
        now: Instant,
        command: Command,
    ) -> Result<bool, String> {
        let view = self.find_leader_view(now);
        if let Command::ReplaceMember { old, new } = command {
            let members = view.as_ref().map(|view| view.settings.members.clone());
            replace_member(&members.unwrap_or_else(|| self.consensus.list_members()), old, new)?;
        }
        let is_repeated = |last: &Submission| last.command == command && now < last.expires_at;
        let mut submission = self.submission.take().filter(is_repeated).unwrap_or(Submission {
            command: command.clone(),
            started_at: now,
            expires_at: now,
            initial_retention_index: None,
            has_pending_limit: false,
        });
        submission.expires_at = now + SUBMISSION_TIMEOUT;
        let is_confirmed =
            view.as_ref().is_some_and(|view| view.confirmed_at >= Some(submission.started_at));
        let pending_result = match command {
            Command::SetRetention(cycle_count) if !is_confirmed => {
                self.request_pending_retention(now, cycle_count, submission.has_pending_limit)
            }
            _ => None,
        };
        let is_complete = match (pending_result, view) {
            (Some(is_complete), _) => {
                submission.has_pending_limit = true;
                is_complete
            }
            (None, Some(view)) => {
                // See `propose_retention` for why each command needs an entry.
                let index = view.settings.retention_index;
                let has_entry = !matches!(command, Command::SetRetention(_))
                    || index > *submission.initial_retention_index.get_or_insert(index);
                let is_committed = has_entry && view.settings.is_command_committed(&command);
                match self.is_leader() {
                    // A last copy could arrive after the operator's next command.
                    _ if is_committed => {}
                    true => self.execute_command(now, view.leader, &command),
                    false => {
                        let LeaderView { leader, term, status_sent_at, .. } = view;
                        self.borrow_sender()
                            .send_body(leader, Body::Command { command, term, status_sent_at })
                    }
                }
                is_committed && is_confirmed
            }
            (None, None) => false,
        };
        if submission.command == Command::Retire && self.consensus.is_retired() {
            // Syncs the commit mark. Members leave a retired epoch, so no leader may repeat it.
            self.consensus.writes.push_probe();
        }
        self.submission = Some(submission);
        Ok(is_complete)
    }

    pub(super) fn execute_command(&mut self, now: Instant, sender: NodeId, command: &Command) {
        if !self.is_leader() {
            return;
        }
        if self.last_command.as_ref().is_none_or(|(last, _)| last != command) {
            self.last_command = Some((command.clone(), now));
        }
        match *command {
            Command::ReplaceMember { old, new } => {
                let members = replace_member(&self.consensus.list_members(), old, new).ok();
                if self.requested_members.is_none() {
                    self.next_handover_at = now + NEW_MEMBER_CONTACT_TIMEOUT;
                }
                self.requested_members =
                    members.map(|members| (members, now + MEMBER_REQUEST_TIMEOUT));
            }
            Command::SetRetention(cycle_count) => {
                self.borrow_retention().propose_retention(cycle_count)
            }
            Command::Retire => self.consensus.propose_retirement(sender),
        }
    }

    pub(super) fn create_settings(&self, now: Instant) -> Option<LeaderSettings> {
        let is_inactive = |&node: &NodeId| {
            let others = self.peers.iterate_reachable(now).map(|peer| peer.status.standing);
            !(others.chain([self.get_standing()])).any(|standing| {
                standing.get_node() == node && standing.is_voter && standing.can_write
            })
        };
        let group = &self.consensus.applied.group;
        self.is_leader().then(|| LeaderSettings {
            members: self.consensus.list_members(),
            is_membership_changing: self.consensus.node.raft.has_pending_conf()
                || !group.membership.outgoing_voters.is_empty(),
            inactive_members: self
                .consensus
                .list_members()
                .into_iter()
                .filter(is_inactive)
                .collect(),
            retention_cycles: group.retention_cycles,
            is_retention_changing: self.retention.pending.is_some()
                || self.consensus.find_unapplied_retention().is_some(),
            retention_index: self.consensus.retention_index,
            is_retired: self.consensus.is_retired(),
        })
    }

    /// Finds the leader by its status, because a replica that is no member or cannot write takes no
    /// part in Raft.
    pub(super) fn find_leader_view(&self, now: Instant) -> Option<LeaderView> {
        if let Some(settings) = self.create_settings(now) {
            let leader = self.consensus.get_incarnation().get_node();
            return Some(LeaderView {
                leader,
                term: self.get_term(),
                status_sent_at: now,
                settings,
                confirmed_at: self.majority_at,
            });
        }
        let is_leader = |peer: &&Peer| {
            peer.status.settings.is_some()
                && self.get_leader().is_none_or(|leader| leader == peer.status.standing.get_node())
        };
        let leaders = self.peers.iterate_reachable(now).filter(is_leader);
        let Peer { status, confirmed_at, .. } =
            leaders.max_by_key(|peer| peer.status.standing.term)?;
        let subtract_age = |(time, age): (Instant, Duration)| {
            time.0.checked_sub(age.as_micros().try_into().ok()?).map(Instant)
        };
        Some(LeaderView {
            leader: status.standing.get_node(),
            term: status.standing.term,
            status_sent_at: status.sent_at,
            settings: *status.settings.clone()?,
            confirmed_at: confirmed_at.zip(status.majority_age).and_then(subtract_age),
        })
    }

    /// Returns the statuses of the reachable members, if they are a majority with this replica, and a
    /// full disk keeps them from committing.
    pub(super) fn list_blocked_members(&self, now: Instant) -> Option<Vec<Status>> {
        let (own, members) = (self.get_standing(), self.consensus.list_members());
        let own_status = self.create_status(now, own.get_node());
        let others = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let is_member = |status: &&Status| {
            members.contains(&status.standing.get_node())
                && self.compute_relation(status).is_same_history()
        };
        let statuses: Vec<Status> =
            others.chain([&own_status]).filter(is_member).cloned().collect();
        let can_save =
            |status: &&Status| status.standing.can_write && status.disk_speed != DiskSpeed::Stalled;
        let can_commit = statuses.iter().all(|status| status.standing.can_write)
            || (statuses.iter().any(|status| status.standing.knows_leader)
                && statuses.iter().filter(can_save).count() > members.len() / 2);
        (members.contains(&own.get_node()) && statuses.len() > members.len() / 2 && !can_commit)
            .then_some(statuses)
    }

    /// Takes the request of an operator while a full disk prevents commits, and returns `None`
    /// otherwise. Every reachable member applies the limit at once, which frees the space for its log
    /// entry. Returns whether all of them have it and a majority has stored it, so that the next
    /// leader hears of it.
    fn request_pending_retention(
        &mut self,
        now: Instant,
        retention_cycles: Option<u64>,
        is_repeated: bool,
    ) -> Option<bool> {
        let (members, statuses) = (self.consensus.list_members(), self.list_blocked_members(now)?);
        let iterate_limits = || statuses.iter().filter_map(|status| status.pending_limit);
        // Any two majorities share a member, so a later request gets a higher index.
        let get_index = |limit: PendingLimit| {
            let is_earlier = !is_repeated || limit.retention_cycles != retention_cycles;
            limit.applied_index.saturating_add(is_earlier.into())
        };
        let last_index = (statuses.iter().map(|status| status.standing.position.index))
            .fold(self.consensus.node.raft.raft_log.last_index(), u64::max);
        // An absent member can hold an unconfirmed limit at the end of a longer log. A request that
        // deletes no more than the saved limit must supersede that.
        let saved_cycles = self.consensus.applied.group.retention_cycles;
        let is_lenient = retention_cycles.unwrap_or(u64::MAX) >= saved_cycles.unwrap_or(u64::MAX);
        let margin =
            if is_lenient && statuses.len() < members.len() { MAX_UNSEEN_ENTRY_COUNT } else { 0 };
        let index =
            iterate_limits().map(get_index).fold(last_index.saturating_add(margin), u64::max);
        let limits: Vec<PendingLimit> = iterate_limits()
            .filter(|limit| {
                (limit.retention_cycles, limit.applied_index) == (retention_cycles, index)
            })
            .collect();
        let is_complete = limits.len() == statuses.len()
            && limits.iter().filter(|limit| limit.is_stored).count() > members.len() / 2;
        self.borrow_retention().accept_pending_retention(retention_cycles, index);
        self.deadlines.status = now;
        Some(is_complete)
    }

    pub(super) fn create_pending_limit(&self, now: Instant) -> Option<PendingLimit> {
        let pending = self.retention.pending?;
        let is_requested = self.submission.as_ref().is_some_and(|submission| {
            now < submission.expires_at
                && submission.command == Command::SetRetention(pending.retention_cycles)
        });
        Some(PendingLimit {
            retention_cycles: pending.retention_cycles,
            applied_index: pending.applied_index,
            is_requested,
            is_stored: self.retention.stored_pending.is_some_and(|stored| {
                (stored.retention_cycles, stored.applied_index)
                    == (pending.retention_cycles, pending.applied_index)
            }),
        })
    }

    /// Compares the pending limit with the status of `node`. A limit stays pending until a leader
    /// has logged it, or a later one.
    pub(super) fn reconcile_pending_retention(&mut self, now: Instant, node: NodeId) {
        let Some(Peer { status, .. }) = self.peers.get_peer(node) else { return };
        let (own, other) = (self.create_pending_limit(now), status.pending_limit);
        // Only a leader sends `settings`. A replica that cannot write has no other way to know it.
        if let Some((own, settings)) = own.zip(status.settings.as_ref()) {
            if !settings.is_retention_changing && settings.retention_index > own.applied_index {
                return self.borrow_retention().set_pending_retention(None);
            }
            if status.standing.term >= self.get_term() {
                let leader_index = status.standing.position.index;
                self.borrow_retention().clamp_pending_index(leader_index);
            }
        }
        let Some(other) = other else { return };
        let is_newer = other.applied_index >= self.consensus.retention_index
            && own.is_none_or(|own| own.get_order_key() < other.get_order_key());
        let is_accepted = match self.is_leader() {
            _ if other.is_requested => true,
            true => self.consensus.find_unapplied_retention().is_none(),
            // A leader may have superseded a limit that nobody is asking for, so that one only
            // replaces an older pending limit.
            false => own.is_some(),
        };
        if is_newer && is_accepted && self.consensus.list_members().contains(&node) {
            // A present request also supersedes the entries that wait for a sync, which no status shows.
            let index = match other.is_requested {
                true => other.applied_index.max(self.consensus.node.raft.raft_log.last_index()),
                false => other.applied_index,
            };
            self.borrow_retention().accept_pending_retention(other.retention_cycles, index);
        }
    }
}
