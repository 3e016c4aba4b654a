//! How the logs of two replicas of one epoch relate.
//!
//! Within the fault budget, one is a prefix of the other. A conflict needs a rollback of a majority,
//! or archives from before epochs, and nothing here resolves it.

use trackmesh_types::{Cycle, NodeId};

use crate::{Lineage, term::is_random};

/// What a status tells one peer of the sender's log.
#[derive(Clone, Debug, Default)]
pub struct HistoryReport {
    pub lineage: Lineage,
    /// `lineage` omits the earliest terms of the sender.
    pub is_truncated: bool,
    /// The members by the sender's log.
    pub members: Vec<NodeId>,
    /// The sender's log is as `root restore` wrote it.
    pub is_restored: bool,
    /// At the committed index of the peer, if `find_sample_index` asks for it.
    pub sample: Option<CycleSample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CycleSample {
    pub index: u64,
    /// The cycle of the last picture up to `index`. `None` if the archive lacks it.
    pub cycle: Option<Cycle>,
    /// Earlier cycles have passed the retention limit.
    pub expired_before: Cycle,
}

/// The log of a peer, as seen from the own.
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
    /// Each has committed entries that the other lacks, or the longer log cannot rule that out.
    Conflicting,
}

impl Relation {
    pub fn is_same_history(self) -> bool {
        matches!(self, Self::Level | Self::Ahead | Self::Behind)
    }
}

impl HistoryReport {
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

    /// Returns `None` until `sample` is at the index that `shorter` needs. A log whose cycles have
    /// all expired needs no confirmation, because none of them is kept.
    fn is_sample_conflicting(&self, shorter: &Self) -> Option<bool> {
        let Some(index) = self.find_sample_index(shorter) else { return Some(false) };
        let sample = self.sample.filter(|sample| sample.index == index)?;
        let newest_cycle = shorter.lineage.newest_cycle;
        let has_expired = sample.cycle.is_none() && newest_cycle < Some(sample.expired_before);
        Some(sample.cycle != newest_cycle && !has_expired)
    }

    pub fn compute_relation(&self, peer: &Self) -> Relation {
        let (own, other) = (&self.lineage, &peer.lineage);
        let samples = [self.is_sample_conflicting(peer), peer.is_sample_conflicting(self)];
        let common_index = own.find_common_index(other);
        if samples.contains(&None)
            || (own.find_common_start(other).is_none() && peer.is_truncated && own.last_index > 0)
        {
            Relation::Unknown
        } else if samples.contains(&Some(true)) {
            Relation::Conflicting
        } else if own.predates_terms_of(other) {
            Relation::Ahead
        } else if other.predates_terms_of(own) {
            Relation::Behind
        } else if own.conflicts_with(other) {
            Relation::Conflicting
        } else if other.committed_index > common_index {
            Relation::Ahead
        } else if own.committed_index > common_index {
            Relation::Behind
        } else {
            Relation::Level
        }
    }
}
