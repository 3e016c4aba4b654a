//! Gives each group of a review the ID that has followed its target, and moves the sources.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{Cycle, Source, TrackId, TrackOrigin};

use super::Registry;
use crate::{
    Candidate,
    estimate::ASSOCIATION_GATE,
    registry::{
        bindings::find_most_frequent, claims::PendingClaim, doubles::is_new, track::TrackData,
    },
    solve_assignment,
};

/// The votes of a source for the ID that it has. An undecided source has one.
const DECIDED_VOTES: f64 = 4.0;
/// A source gains up to as many again while it stays in its track.
const CYCLES_PER_VOTE: f64 = 8.0;
/// An anchor outvotes all other sources of its track.
const ANCHOR_VOTES: f64 = 1000.0;

/// The result of a review for one source.
pub struct Regrouped {
    pub source: Source,
    pub from: TrackId,
    /// The track whose group the source has ended up in. `None` if it is a target of its own.
    pub group: Option<TrackId>,
    pub was_decided: bool,
    pub is_decided: bool,
}

/// The sources of one target, each with its present track and its votes.
type Ballot = Vec<(Source, TrackId, f64)>;

impl Registry {
    pub(super) fn apply_regrouping(&mut self, regrouped: &[Regrouped], cycle: Cycle) {
        let moved = regrouped.iter().filter(|member| member.group != Some(member.from));
        let ids: BTreeSet<TrackId> =
            moved.flat_map(|member| [Some(member.from), member.group]).flatten().collect();
        let ids: Vec<TrackId> = ids.into_iter().collect();
        ids.iter().for_each(|&id| self.release_distant_anchor(id));
        let ballots = self.list_ballots(&ids, regrouped);
        let mut winners = self.elect_ids(&ids, &ballots);
        self.prefer_old_ids(&ids, &ballots, &mut winners);
        let mut claims = Vec::new();
        for (ballot, winner) in ballots.iter().zip(winners) {
            let Some(to) = winner.or_else(|| self.create_split_track(ballot)) else { continue };
            for &(source, from, _) in ballot.iter().filter(|&&(_, from, _)| from != to) {
                claims.push(PendingClaim { source, from: Some(from), to, cycle });
            }
        }
        let old_data: Vec<_> = ids.iter().map(|id| self.tracks[id].data).collect();
        self.move_sources(&claims);
        self.redirect_data(&ids, &old_data, &ballots);
    }

    /// Lets the data of each of `ids` follow most of its former sources, because the radars use the
    /// old labels for one more cycle. A track that gets none that way takes that of its samples.
    fn redirect_data(
        &mut self,
        ids: &[TrackId],
        old_data: &[Option<TrackData>],
        ballots: &[Ballot],
    ) {
        let mut holders = BTreeMap::<TrackId, Vec<TrackId>>::new();
        for &(source, from, _) in ballots.iter().flatten() {
            holders.entry(from).or_default().extend(self.find_binding(source).map(|b| b.id));
        }
        let mut inherited = BTreeMap::<TrackId, Vec<TrackData>>::new();
        let last_cycle = self.open_cycle.max(self.review.sample_cycle + 1);
        let mut redirects = BTreeMap::new();
        for (&id, &data) in ids.iter().zip(old_data) {
            let Some(holders) = holders.get(&id) else { continue };
            let own_count = holders.iter().filter(|&&holder| holder == id).count();
            let to = find_most_frequent(holders).filter(|_| 2 * own_count < holders.len());
            let to = to.unwrap_or(id);
            if let Some(track) = self.tracks.get_mut(&to)
                && track.sources.len() == 1
                && holders.len() > 1
            {
                track.stop_waiting(&mut self.progress);
                self.review.mixed_data_cycles.insert(to, last_cycle);
            }
            inherited.entry(to).or_default().extend(data);
            redirects.extend((to != id).then_some((id, to)));
        }
        for id in holders.into_values().flatten().collect::<BTreeSet<_>>() {
            let samples = (self.tracks[&id].live_sources().iter())
                .filter_map(|&source| self.review.find_sample(source));
            let parts = inherited.get(&id).cloned().unwrap_or_else(|| samples.collect());
            let Some(track) = self.tracks.get_mut(&id) else { continue };
            let own_data = track.data.take();
            parts.into_iter().for_each(|data| track.add_data(data));
            // Clients have seen the age of the former data.
            let get_cycle = |data: Option<TrackData>| data.map(|data| data.cycle);
            if get_cycle(track.data) < get_cycle(own_data) {
                track.data = own_data.map(|data| TrackData { is_borrowed: true, ..data });
            }
            if !inherited.contains_key(&id) {
                track.stop_waiting(&mut self.progress);
            }
        }
        self.review.add_redirects(redirects, last_cycle);
    }

    /// Returns the new groups of the sources of the tracks `ids`.
    fn list_ballots(&self, ids: &[TrackId], regrouped: &[Regrouped]) -> Vec<Ballot> {
        let results: BTreeMap<Source, &Regrouped> = (regrouped.iter())
            .filter(|member| ids.binary_search(&member.from).is_ok())
            .map(|member| (member.source, member))
            .collect();
        let mut ballots = vec![Ballot::new(); ids.len()];
        for &id in ids {
            for &source in self.tracks[&id].live_sources() {
                let result = results.get(&source);
                let is_decided = result.is_some_and(|member| member.was_decided);
                let changed = self.find_binding(source).map_or(self.open_cycle, |b| b.changed);
                let tenure_votes = self.open_cycle.cycles_since(changed) as f64 / CYCLES_PER_VOTE;
                let votes = if is_decided { DECIDED_VOTES } else { 1.0 };
                let vote = (source, id, votes + tenure_votes.min(DECIDED_VOTES));
                let group = result.map_or(Some(id), |member| member.group);
                match group.and_then(|group| ids.binary_search(&group).ok()) {
                    Some(index) => ballots[index].push(vote),
                    None => ballots.push(vec![vote]),
                }
            }
        }
        ballots
    }

    /// Returns the one of `ids` that each group takes.
    ///
    /// Each ID claims the group of its anchor, or else that of most of its votes, and the earliest
    /// claim to a group wins. The other IDs go to the other groups by their votes.
    fn elect_ids(&self, ids: &[TrackId], ballots: &[Ballot]) -> Vec<Option<TrackId>> {
        let mut candidates = Vec::new();
        for (row, ballot) in (0..).zip(ballots) {
            let mut votes = BTreeMap::<TrackId, f64>::new();
            for &(source, id, own_votes) in ballot {
                let is_anchor = self.review.is_anchor(id, source);
                *votes.entry(id).or_default() += if is_anchor { ANCHOR_VOTES } else { own_votes };
            }
            // Between equal parts, the ID stays with the older source.
            let bindings = ballot.iter().filter_map(|&(source, ..)| self.find_binding(source));
            let first_cycle = bindings.map(|binding| binding.first_cycle).min().unwrap_or_default();
            let age_votes = self.open_cycle.cycles_since(first_cycle).min(900) as f64 / 1000.0;
            candidates.extend(votes.into_iter().filter_map(|(id, votes)| {
                let column = ids.binary_search(&id).ok()? as u32;
                Some(Candidate { row, column, gain: votes + age_votes })
            }));
        }
        let get_id = |candidate: &Candidate| ids[candidate.column as usize];
        let ranks: Vec<_> = ids.iter().map(|&id| self.get_seniority(id)).collect();
        let get_rank = |candidate: &Candidate| ranks[candidate.column as usize];
        candidates.sort_by(|a, b| get_rank(a).cmp(&get_rank(b)).then(b.gain.total_cmp(&a.gain)));
        let mut winners = vec![None; ballots.len()];
        for claim in candidates.chunk_by(|a, b| a.column == b.column).map(|claims| &claims[0]) {
            winners[claim.row as usize].get_or_insert(get_id(claim));
        }
        candidates.retain(|candidate| {
            winners[candidate.row as usize].is_none() && !winners.contains(&Some(get_id(candidate)))
        });
        // A neighbouring group takes an ID that would otherwise end, rather than a new one.
        for (row, ballot) in (0..).zip(ballots).filter(|(row, _)| winners[*row as usize].is_none())
        {
            let [(_, from, _), _, ..] = ballot[..] else { continue };
            for (id, distance) in self.find_neighbours(from, ASSOCIATION_GATE) {
                let column = ids.binary_search(&id).ok().filter(|_| !winners.contains(&Some(id)));
                let gain = 1.0 / (2.0 + distance);
                candidates.extend(column.map(|column| Candidate {
                    row,
                    column: column as u32,
                    gain,
                }));
            }
        }
        let columns = solve_assignment(ballots.len(), ids.len(), &candidates);
        let runners_up = columns.into_iter().map(|column| Some(ids[column? as usize]));
        winners
            .into_iter()
            .zip(runners_up)
            .map(|(winner, runner_up)| winner.or(runner_up))
            .collect()
    }

    /// Gives each old ID without a group that of a neighbouring new track. After a reboot of its
    /// radars, two old tracks can resume as parts of one target, while the other target starts anew.
    fn prefer_old_ids(&self, ids: &[TrackId], ballots: &[Ballot], winners: &mut [Option<TrackId>]) {
        let is_new_id = |id: &TrackId| is_new(&self.tracks[id], self.open_cycle);
        for &id in ids {
            if winners.contains(&Some(id)) || is_new_id(&id) {
                continue;
            }
            let find_row = |(other, distance): (TrackId, f64)| {
                let row = winners.iter().position(|&winner| winner == Some(other))?;
                let is_successor =
                    is_new_id(&other) && !is_new(&self.tracks[&id], self.tracks[&other].created);
                (is_successor && ballots[row].len() > 1).then_some((row, distance))
            };
            let rows = self.find_neighbours(id, ASSOCIATION_GATE).into_iter().filter_map(find_row);
            if let Some((row, _)) = rows.min_by(|a, b| a.1.total_cmp(&b.1)) {
                winners[row] = Some(id);
            }
        }
    }

    /// Returns `None` if `ballot` is empty.
    fn create_split_track(&mut self, ballot: &Ballot) -> Option<TrackId> {
        let &(first_source, from, _) = ballot.first()?;
        // The new track is as old as its source, so that it cannot resume a coasting track.
        let created = self.find_binding(first_source)?.first_cycle;
        let id = self.create_track(created, Some(TrackOrigin::SplitFrom(from)));
        self.review.split_parents.insert(id, (from, self.open_cycle));
        let parent_data = self.tracks[&from].data;
        self.tracks.get_mut(&id)?.data = parent_data;
        Some(id)
    }
}
