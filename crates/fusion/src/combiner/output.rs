//! Writes the groups of a batch as cluster tracks, and refers doubtful members to the root.
//!
//! A referred member is a cluster track without a label, with its own estimate and one claim.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Claim, ClusterReport, ClusterTrack, Cycle, Estimate, NodeId, TrackId, TrackKey,
};

use super::batch::{Batch, Group, MemberIndex, MemberList};
use crate::estimate::{CROWD_GATE, compute_residual};

/// A member that fits the group of its label worse than this chi-square is referred. The right
/// group exceeds it with a probability of 10⁻⁴.
const REFERRAL_GATE: f64 = 24.0;

/// The cycle in which this head first made each recent claim for a labelled group.
#[derive(Default)]
pub struct ClaimHistory(FxHashMap<(NodeId, TrackKey), Cycle>);

impl ClaimHistory {
    pub fn remove_older_than(&mut self, oldest: Cycle) {
        self.0.retain(|_, cycle| *cycle >= oldest);
    }

    /// Records `claim`. Returns whether the root has answered it before, and left the key as it is.
    fn record_claim(&mut self, claim: Claim, cycle: Cycle) -> bool {
        let first_cycle = *self.0.entry((claim.reporter.radar, claim.key)).or_insert(cycle);
        first_cycle < cycle && first_cycle <= claim.reporter.label_version
    }
}

/// Returns the members that no earlier report of `batch` has covered, and marks them as sent.
pub fn write_report(batch: &mut Batch, history: &mut ClaimHistory, cycle: Cycle) -> ClusterReport {
    let outliers = std::mem::take(&mut batch.outliers);
    let tracks = Vec::with_capacity(batch.groups.len() + outliers.len());
    let mut writer = ReportWriter { batch, history, cycle, tracks };
    for (group, fused) in batch.groups.iter().zip(&batch.group_estimates) {
        writer.write_group(group, fused);
    }
    outliers.into_iter().for_each(|index| writer.refer_member(index));
    let tracks = writer.tracks;
    for group in &mut batch.groups {
        group.sent_count = group.members.len();
    }
    ClusterReport { cycle, origin: batch.origin, tracks }
}

struct ReportWriter<'a> {
    batch: &'a Batch,
    history: &'a mut ClaimHistory,
    cycle: Cycle,
    tracks: Vec<ClusterTrack>,
}

impl ReportWriter<'_> {
    fn write_group(&mut self, group: &Group, fused: &Estimate) {
        if group.label.is_none() {
            return self.write_members(group, fused, None, group.get_unsent_members());
        }
        let own_key = group.label.map(TrackKey::Labelled);
        let batch = self.batch;
        let is_own = |&index: &MemberIndex| Some(batch.get_key(index)) == own_key;
        let mut members = MemberList::new();
        for &index in group.get_unsent_members() {
            let is_refused = own_key.is_some()
                && !is_own(&index)
                && self.history.record_claim(batch.build_claim(index), self.cycle);
            if is_refused || self.is_doubtful(group, fused, index, is_own(&index)) {
                self.refer_member(index);
            } else {
                members.push(index);
            }
        }
        // A label that few members carry may be that of a wrong source, so it names no majority.
        let own_count = group.sent_count + members.iter().filter(|index| is_own(index)).count();
        let is_new =
            |index: &mut MemberIndex| matches!(batch.get_key(*index), TrackKey::Unlabelled(_));
        if own_key.is_some() && members.len() > 2 * own_count {
            let mut new_members = members.clone();
            new_members.retain(is_new);
            members.retain(|index| !is_new(index));
            self.write_members(group, fused, None, &new_members);
        }
        if group.sent_count == 0 || !members.iter().all(is_own) {
            self.write_members(group, fused, group.label, &members);
        }
    }

    fn is_doubtful(
        &self,
        group: &Group,
        fused: &Estimate,
        index: MemberIndex,
        is_own: bool,
    ) -> bool {
        let gate = if is_own { REFERRAL_GATE } else { CROWD_GATE };
        group.members.len() >= 2 && compute_residual(self.batch.get_estimate(index), fused) > gate
    }

    fn refer_member(&mut self, index: MemberIndex) {
        let estimate = *self.batch.get_estimate(index);
        let claims = vec![self.batch.build_claim(index)];
        self.tracks.push(ClusterTrack { label: None, estimate, claims });
    }

    #[inline]
    fn write_members(
        &mut self,
        group: &Group,
        fused: &Estimate,
        label: Option<TrackId>,
        members: &[MemberIndex],
    ) {
        if members.is_empty() {
            return;
        }
        let claims = members.iter().map(|&index| self.batch.build_claim(index));
        let claims = match label {
            None => claims.collect(),
            Some(label) => claims.filter(|claim| claim.key != TrackKey::Labelled(label)).collect(),
        };
        let is_whole = members.len() == group.members.len();
        let estimate = if is_whole { *fused } else { self.batch.fuse_members(members) };
        self.tracks.push(ClusterTrack { label, estimate, claims });
    }
}
