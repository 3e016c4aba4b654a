//! How the histories of two replicas relate, and which side of a fork continues.
//!
//! Both replicas apply the same rule to the same two reports, so they reach the same result. The
//! exception is `Fork::is_protected_from`: one side continues, and the other keeps its archive.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, NodeId};

use crate::{
    Lineage, LogPosition,
    recovery::Standing,
    term::{get_generation, is_forced, is_forced_on_voter, is_random, is_total_restore},
};

/// What a status tells one peer of the sender's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryReport {
    pub lineage: Lineage,
    /// `lineage` omits the earliest terms of the sender.
    pub is_truncated: bool,
    /// The members by the sender's log.
    pub members: Vec<NodeId>,
    pub configured: ConfiguredReplicas,
    /// The sender's log is as `root restore` wrote it.
    pub is_restored: bool,
    /// `None` in place of the default, which keeps the usual status short.
    pub evidence: Option<RecoveryEvidence>,
    /// At the committed index of the peer, if `find_sample_index` asks for it.
    pub sample: Option<CycleSample>,
}

/// Tells a current `root recover` from a discarded one that has returned with an old disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryEvidence {
    /// The last term of the backup on which the sender's process started. It is 0 without a backup,
    /// and once the sender's history has continued from it.
    pub restored_term: u64,
    /// The newest cycle of the log on which the sender's process started, if that log holds the last
    /// `root recover`. `None` for its other members, once the sender's history has continued from it.
    pub start_cycle: Option<Cycle>,
    /// The sender has continued from `start_cycle`.
    pub has_continued: bool,
    /// The answer to `start_cycle`: the newest cycle of the sender's history that the receiver has
    /// reported to the sender's process.
    pub shared_cycle: Option<Cycle>,
    /// The answer to `start_cycle` from the sender's log, which outlasts its process. `None` while the
    /// logs do not conflict, or the archive is being read.
    pub admission: Option<Admission>,
    /// At the cycle that `find_downtime_cycle` asks for, once the archive has been read.
    pub downtime: Option<DowntimeSample>,
    /// The `shared_cycle` from a replica of another history is later than `start_cycle`.
    pub is_discarded: bool,
    pub dispute: Option<Dispute>,
    /// The sender promised a forced round while it heard of the last `root recover` of the receiver.
    pub has_later_recovery: bool,
    /// The obstacle of the sender is `Obstacle::Disputed`. Unlike `dispute`, this decides no fork.
    pub is_stopped_by_dispute: bool,
}

/// The sender has a disputed fork with a replica that is not one of its members. Members that were
/// added after the fork need this report, because the other side has no evidence about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dispute {
    /// For any other reason than `Downtime`. An old copy of a current history can cause it.
    Unordered,
    /// The sender held the other history at a cycle at which its own was down.
    Downtime,
}

impl RecoveryEvidence {
    /// Returns the last cycle at which the receiver is known to have held the sender's history.
    fn get_return_cycle(&self) -> Option<Cycle> {
        self.shared_cycle.max(self.admission.and_then(|admission| admission.cycle))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DowntimeSample {
    pub cycle: Cycle,
    /// Since its last `root recover`, the history has pictures before and after `cycle`, but not at it.
    /// If the sender ran it alone as a voter, the last picture before it counts too. False for a
    /// member that was added after `cycle`.
    pub is_down: bool,
}

/// The last time at which the history of the sender made the receiver a voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The first cycle after it that the archive holds. `None` if it is known to precede the fork.
    pub cycle: Option<Cycle>,
}

/// The replicas that the configuration of a sender names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConfiguredReplicas {
    /// Several, which differ from the members by its log.
    #[default]
    Different,
    /// Only the sender.
    Alone,
    /// Several, which are the members by its log.
    Members,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CycleSample {
    pub index: u64,
    /// The cycle of the last picture up to `index`. `None` if the archive lacks it.
    pub cycle: Option<Cycle>,
}

/// The history of a peer, as seen from the own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// A further exchange of statuses will tell.
    Unknown,
    /// Each log has the entries that the other knows to be committed.
    Level,
    /// The peer has committed entries that the own log lacks.
    Ahead,
    /// The log of the peer lacks committed entries.
    Behind,
    /// Each has committed entries that the other lacks.
    Forked(Precedence),
}

/// The side of a fork that continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    Own,
    Peer,
    /// Neither, until an operator decides.
    Disputed,
    /// That of a majority of the members: the histories share no entry, or the evidence conflicts.
    Majority,
}

impl Relation {
    pub fn is_same_history(self) -> bool {
        matches!(self, Self::Level | Self::Ahead | Self::Behind)
    }
}

impl HistoryReport {
    pub fn get_evidence(&self) -> RecoveryEvidence {
        self.evidence.unwrap_or_default()
    }

    /// Drops the terms that the sender of `peer` does not need for a comparison.
    pub fn truncate_for(mut self, peer: Option<&Self>) -> Self {
        let first_start = match peer.filter(|peer| peer.lineage.last_index > 0) {
            Some(peer) => self.lineage.find_common_start(&peer.lineage),
            None => self.lineage.term_starts.last().copied(),
        };
        let term_starts = &mut self.lineage.term_starts;
        let dropped_count = term_starts.partition_point(|&start| Some(start) < first_start);
        term_starts.drain(..dropped_count);
        Self { is_truncated: dropped_count > 0, ..self }
    }

    /// Returns the committed index of `shorter`, if only the own archive can confirm it as a prefix:
    /// earlier releases wrote consecutive terms, which other histories repeat, and a checkpoint
    /// omits the earliest terms.
    pub fn find_sample_index(&self, shorter: &Self) -> Option<u64> {
        let (own, other) = (&self.lineage, &shorter.lineage);
        let is_unproven = match own.find_common_start(other) {
            Some(start) => !is_random(start.term) && !own.conflicts_with(other),
            None => other.predates_terms_of(own),
        };
        (is_unproven && other.newest_cycle? < own.newest_cycle?).then_some(other.committed_index)
    }

    /// Returns the cycle at which the sender held the history of `peer`, which is no member, if this
    /// recovered history has later cycles. Its archive then shows whether it was down.
    pub fn find_downtime_cycle(&self, peer: NodeId, answer: RecoveryEvidence) -> Option<Cycle> {
        self.get_evidence()
            .start_cycle
            .and(answer.admission)
            .filter(|_| !self.members.contains(&peer))?;
        answer.get_return_cycle().filter(|&cycle| Some(cycle) < self.lineage.newest_cycle)
    }

    /// Returns whether the archive lacks the entry that would confirm `shorter` as a prefix.
    pub fn lacks_sample_for(&self, shorter: &Self) -> bool {
        self.sample.is_some_and(|sample| {
            sample.cycle.is_none() && self.find_sample_index(shorter) == Some(sample.index)
        })
    }

    /// Returns `None` until `sample` is at the index that `shorter` needs.
    fn is_sample_conflicting(&self, shorter: &Self) -> Option<bool> {
        let Some(index) = self.find_sample_index(shorter) else { return Some(false) };
        let cycle = self.sample.filter(|sample| sample.index == index)?.cycle;
        Some(cycle.is_some() && cycle != shorter.lineage.newest_cycle)
    }
}

#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub standing: &'a Standing,
    pub report: &'a HistoryReport,
    /// The newest cycle that a replica with a longer log of its history holds.
    pub continuation_cycle: Option<Cycle>,
    /// Its other members that are reachable, and hold its history or a prefix.
    pub present_members: &'a [NodeId],
}

impl<'a> Side<'a> {
    pub fn new(standing: &'a Standing, report: &'a HistoryReport) -> Self {
        Self { standing, report, continuation_cycle: None, present_members: &[] }
    }

    /// Returns whether this station held the history of `other` after the last cycle of its own.
    /// If that also followed the recovery, an operator had discarded the own history.
    pub fn has_rejoined(self, other: Self) -> bool {
        self.is_after_last_cycle(other.report.get_evidence().shared_cycle)
    }

    /// Returns whether the archives suggest `has_rejoined`. Wrong clocks at any time since the fork
    /// can cause that too, so it only keeps this side from abandoning `other`.
    fn may_have_rejoined(self, other: Self) -> bool {
        self.is_after_last_cycle(other.report.get_evidence().get_return_cycle())
            || self.report.get_evidence().is_discarded
            || self.report.get_evidence().downtime.is_some_and(|sample| sample.is_down)
    }

    fn is_after_last_cycle(self, cycle: Option<Cycle>) -> bool {
        let RecoveryEvidence { start_cycle, has_continued, .. } = self.report.get_evidence();
        start_cycle.is_some() && !has_continued && cycle > self.continuation_cycle.max(start_cycle)
    }

    /// Returns whether a side has yet to read what `may_have_rejoined` needs from its archive.
    fn is_waiting_for_archive(self, other: Self) -> bool {
        let peer = other.standing.get_node();
        let (own, other) = (self.report.get_evidence(), other.report.get_evidence());
        let downtime_cycle = self.report.find_downtime_cycle(peer, other);
        own.start_cycle.is_some()
            && (other.admission.is_none()
                || downtime_cycle != own.downtime.map(|sample| sample.cycle))
    }

    pub fn compute_relation(self, peer: Self) -> Relation {
        let (own, other) = (&self.report.lineage, &peer.report.lineage);
        let common_start = own.find_common_start(other);
        let samples = [(self, peer), (peer, self)]
            .map(|(longer, shorter)| longer.report.is_sample_conflicting(shorter.report));
        let common_index = own.find_common_index(other);
        let is_read_pending = own.is_fork_of(other)
            && (self.is_waiting_for_archive(peer) || peer.is_waiting_for_archive(self));
        if samples.contains(&None)
            || is_read_pending
            || (common_start.is_none() && peer.report.is_truncated && own.last_index > 0)
        {
            Relation::Unknown
        } else if samples.contains(&Some(true)) {
            Relation::Forked(self.decide_precedence(peer, None))
        } else if own.predates_terms_of(other) {
            Relation::Ahead
        } else if other.predates_terms_of(own) {
            Relation::Behind
        } else if own.conflicts_with(other) {
            Relation::Forked(self.decide_precedence(peer, common_start))
        } else if other.committed_index > common_index {
            Relation::Ahead
        } else if own.committed_index > common_index {
            Relation::Behind
        } else {
            Relation::Level
        }
    }

    fn decide_precedence(self, peer: Self, common_start: Option<LogPosition>) -> Precedence {
        let is_doubted = |side: Self, other: Self| {
            Fork::new(side, other, common_start).is_forced && side.may_have_rejoined(other)
        };
        let is_protected = self.report.lineage.is_fork_of(&peer.report.lineage)
            && Fork::new(self, peer, common_start).is_protected_from(&Fork::new(
                peer,
                self,
                common_start,
            ));
        match self.compare_forks(peer, common_start) {
            Precedence::Own if is_doubted(self, peer) => Precedence::Disputed,
            Precedence::Peer if is_doubted(peer, self) || is_protected => Precedence::Disputed,
            precedence => precedence,
        }
    }

    fn compare_forks(self, peer: Self, common_start: Option<LogPosition>) -> Precedence {
        use Precedence::{Disputed, Majority, Own, Peer};
        // A recovery that kept the members ran on a majority of them, so the majority decides.
        let is_related = common_start.is_some()
            || (self.report.members != peer.report.members
                && [self, peer].iter().any(|side| side.report.lineage.is_forked_at_start()));
        let (own, peer) =
            (Fork::new(self, peer, common_start), Fork::new(peer, self, common_start));
        for (fork, other, loses) in [(&own, &peer, Peer), (&peer, &own, Own)] {
            if fork.has_bypassed(other) {
                // Among stopped replicas, one rolled-back disk looks like a restore after a total loss.
                if other.activity > Activity::Stopped || (is_related && other.cycle >= fork.cycle) {
                    return loses;
                } else if is_related || fork.report.configured == ConfiguredReplicas::Alone {
                    return Disputed;
                }
            }
        }
        for (fork, other, wins, loses) in [(&own, &peer, Own, Peer), (&peer, &own, Peer, Own)] {
            match fork.classify_forced_recovery(other).filter(|_| is_related) {
                Some(ForcedRecovery::Current) => return wins,
                Some(ForcedRecovery::Discarded) => return loses,
                Some(ForcedRecovery::Ambiguous) => return Disputed,
                None => {}
            }
        }
        match (is_related, own.has_precedence_over(&peer), peer.has_precedence_over(&own)) {
            (true, true, false) => Own,
            (true, false, true) => Peer,
            (true, ..) if own.compute_rank() == peer.compute_rank() => Disputed,
            _ => Majority,
        }
    }
}

/// A voter has not restarted since its history last committed, so it does not run on an old copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Stopped,
    Voting,
    Led,
}

/// The state of a `root recover` on one side of a fork. `journal/history-identity.md` has the cases.
enum ForcedRecovery {
    /// It has abandoned the other side, even if that has a leader.
    Current,
    Discarded,
    /// A current and a discarded one can both lead to these reports.
    Ambiguous,
}

/// One side of a fork, after the last term that both share.
struct Fork<'a> {
    node: NodeId,
    /// The current term of the replica, which a promise raises above those of its log.
    term: u64,
    report: &'a HistoryReport,
    activity: Activity,
    cycle: Option<Cycle>,
    has_recovered: bool,
    /// One of its recoveries followed a restore after a total loss.
    has_total_restore: bool,
    is_forced: bool,
    /// `is_forced`, by a `root recover` that did not come with a restored backup.
    is_chosen: bool,
    /// `is_forced`, and by the cycles this station has held another history since.
    is_discarded: bool,
    /// `is_discarded` cannot result from wrong clocks.
    is_return_provable: bool,
    present_members: &'a [NodeId],
}

impl<'a> Fork<'a> {
    fn new(side: Side<'a>, other: Side<'a>, common_start: Option<LogPosition>) -> Self {
        let Side { standing, report, continuation_cycle, present_members } = side;
        let evidence = report.get_evidence();
        let generation = get_generation(common_start.unwrap_or_default().term);
        let terms = report.lineage.term_starts.iter().map(|start| start.term);
        let mut recovery_terms = terms.filter(|&term| get_generation(term) > generation).peekable();
        let has_forced_term = recovery_terms.clone().any(is_forced);
        let is_chosen =
            recovery_terms.clone().any(|term| is_forced(term) && term > evidence.restored_term);
        // After a rollback, the station can have held later cycles of `other` before the recovery.
        // So can a member that was added, and a station that has run `root recover` again.
        let is_return_provable = recovery_terms.clone().next().is_some_and(|first| {
            let mut forced_terms = recovery_terms.clone().filter(|&term| is_forced(term));
            is_forced_on_voter(first)
                && forced_terms.all(|term| get_generation(term) == get_generation(first))
                && report.members == [standing.get_node()]
        });
        Self {
            node: standing.get_node(),
            term: standing.term,
            report,
            activity: match (standing.knows_leader, standing.is_voter) {
                (true, _) => Activity::Led,
                (false, true) => Activity::Voting,
                (false, false) => Activity::Stopped,
            },
            cycle: report.lineage.newest_cycle.max(continuation_cycle),
            has_recovered: recovery_terms.peek().is_some(),
            has_total_restore: recovery_terms.any(is_total_restore),
            is_forced: has_forced_term,
            is_chosen,
            is_discarded: has_forced_term
                && (is_return_provable || !is_chosen)
                && (evidence.is_discarded || side.has_rejoined(other)),
            is_return_provable,
            present_members,
        }
    }

    /// Returns whether this replica has promised a forced round of `other` while it held its present
    /// log. That proves that an operator chose `other` after every recovery of this side.
    fn has_promised_recovery_of(&self, other: &Self) -> bool {
        let has_term = |fork: &Self| {
            fork.report.lineage.term_starts.iter().any(|start| start.term == self.term)
        };
        is_forced(self.term) && has_term(other) && !has_term(self)
    }

    fn has_superseded_peer(&self) -> bool {
        self.activity > Activity::Stopped && self.report.get_evidence().has_later_recovery
    }

    /// Returns whether a leader of `other` would set this recovery aside, with neither a command of
    /// an operator nor a proof that it was discarded. A second common member keeps its own copy of
    /// a current recovery.
    fn is_protected_from(&self, other: &Self) -> bool {
        let common_members =
            self.report.members.iter().filter(|node| other.report.members.contains(node));
        // This is no proof, but it is how a backup from before a total restore joins its tier.
        let is_old_backup = !self.is_chosen
            && self.report.configured == ConfiguredReplicas::Different
            && other.has_total_restore;
        self.is_forced
            && common_members.eq([&self.node])
            && !is_old_backup
            && self.report.members != other.report.members
            && !(self.is_discarded && self.is_return_provable)
            && !self.has_promised_recovery_of(other)
    }

    /// Returns whether a minority of the members of `other` has resumed without an operator.
    fn has_bypassed(&self, other: &Self) -> bool {
        let (members, other_members) = (&self.report.members, &other.report.members);
        self.has_recovered
            && !self.is_forced
            && members.len() <= other_members.len() / 2
            && members.iter().all(|node| other_members.contains(node))
    }

    /// Returns false for both sides if the evidence conflicts.
    fn has_precedence_over(&self, other: &Self) -> bool {
        let is_member = other.report.members.contains(&self.node);
        let (is_later, is_recovery_equal) =
            (self.cycle > other.cycle, self.has_recovered == other.has_recovered);
        match (self.activity, other.activity) {
            // The recovery did not include the voters of the other side, and no operator forced it.
            (Activity::Led, Activity::Led) if !is_recovery_equal => other.has_recovered,
            (Activity::Led, _) | (_, Activity::Led) => self.compute_rank() > other.compute_rank(),
            _ => match (self.has_evidence_against(other), other.has_evidence_against(self)) {
                (false, false) => self.compute_rank() > other.compute_rank(),
                (true, true) if self.report.is_restored => false,
                (true, true) if other.report.is_restored => is_member || is_later,
                // Replicas that do not need this voter must not resume during its failover.
                (true, true) => is_later && self.activity > other.activity && !is_member,
                (has_evidence, _) => has_evidence,
            },
        }
    }

    /// Returns `None` if this side has no `root recover` that decides against or for `other`.
    fn classify_forced_recovery(&self, other: &Self) -> Option<ForcedRecovery> {
        if self.is_discarded && !other.is_discarded {
            return Some(ForcedRecovery::Discarded);
        } else if !self.is_forced {
            return None;
        }
        let is_member = |node: &NodeId| other.report.members.contains(node);
        let is_configured = self.report.configured != ConfiguredReplicas::Different;
        let has_common_member = is_member(&self.node) || self.present_members.iter().any(is_member);
        let has_other_members = self.report.members != other.report.members;
        if self.is_chosen && other.is_chosen && has_other_members {
            if self.has_superseded_peer() {
                return Some(ForcedRecovery::Current);
            }
            // A restarted side can have a leader before it hears `other`, which must decide nothing.
            let evidence = self.report.get_evidence();
            let has_restarted = evidence.start_cycle.is_some()
                && (!evidence.has_continued || self.report.members == [self.node]);
            let is_ordered = (self.activity > Activity::Stopped && !has_restarted)
                || other.is_discarded
                || other.has_superseded_peer()
                || self.has_promised_recovery_of(other)
                || other.has_promised_recovery_of(self);
            return (has_common_member && !is_ordered).then_some(ForcedRecovery::Ambiguous);
        } else if other.has_recovered {
            // `other` can have resumed before or after this recovery, so it must not displace it.
            // A recovery that leads has precedence by its rank.
            let is_unordered = (self.is_chosen || (is_configured && has_other_members))
                && self.activity != Activity::Led
                && has_common_member
                && !other.is_forced
                && (other.activity > self.activity
                    || (other.activity == Activity::Stopped && other.cycle > self.cycle));
            return is_unordered.then_some(ForcedRecovery::Ambiguous);
        }
        let is_longer = self.report.lineage.committed_index > other.report.lineage.committed_index;
        // The process of `other` has run since this station left, so it would have seen a return.
        let has_stayed_away = other.report.get_evidence().shared_cycle.is_some();
        if self.is_chosen
            && (self.activity == Activity::Led || (is_configured && has_common_member))
        {
            Some(ForcedRecovery::Current)
        } else if !is_member(&self.node) || !(self.is_chosen || is_configured || is_longer) {
            None
        } else if self.cycle > other.cycle || (is_configured && has_stayed_away) {
            Some(ForcedRecovery::Current)
        } else {
            Some(ForcedRecovery::Ambiguous)
        }
    }

    /// No criterion is proof: a restore can be a test, a voter can be isolated for any time, and a
    /// clock can be ahead.
    fn has_evidence_against(&self, other: &Self) -> bool {
        (self.has_recovered && !other.has_recovered)
            || self.activity > other.activity
            || self.cycle > other.cycle
    }

    /// The side that saved last ranks higher. While both save, only what stays constant counts.
    fn compute_rank(&self) -> impl Ord + use<> {
        let last_start = self.report.lineage.term_starts.last().copied();
        let constant_rank = (self.is_chosen, self.report.members.len(), last_start);
        let is_saving = self.activity == Activity::Led;
        (self.activity, is_saving.then_some(constant_rank), self.cycle, constant_rank)
    }
}
