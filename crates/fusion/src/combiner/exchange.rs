//! Finds the members to exchange between two neighbouring groups.
//!
//! All gains and thresholds are in units of chi-square, which is twice a log-likelihood ratio.

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, NodeId, TrackId, TrackKey};

use super::{
    batch::{Batch, Group, MemberIndex},
    information::Information,
};

/// What the first exchange of labelled members between two groups must gain. Noise gains this
/// much with a probability under 10⁻⁵, at the worst separation of the two targets.
const FIRST_EXCHANGE_PENALTY: f64 = 18.0;
const FURTHER_EXCHANGE_PENALTY: f64 = 5.0;
/// Labelled members are exchanged only between groups that end up this far apart, measured with
/// the errors of single members. Between closer targets, such as moored boats, exchanges follow the
/// noise, gain no accuracy, and let the IDs drift from one target to the other.
const MIN_SEPARATION: f64 = 16.0;
/// What one more cycle adds to the evidence, given errors that are correlated over about 5 s:
/// (1 − ρ) / (1 + ρ) with ρ = exp(−1/5).
const EVIDENCE_WEIGHT: f64 = 0.1;
/// Bounds the evidence from errors that never average out, such as a remaining bias.
const EVIDENCE_DECAY: f64 = 0.97;

/// The CUSUM of the gain of exchanging one radar's tracks between two labels, where it is positive.
#[derive(Default)]
pub struct Evidence(FxHashMap<([TrackId; 2], NodeId), (f64, Cycle)>);

impl Evidence {
    pub fn remove_older_than(&mut self, oldest: Cycle) {
        self.0.retain(|_, (_, cycle)| *cycle >= oldest);
    }

    /// Adds the `gain` of `cycle`, and returns the sum of the earlier cycles.
    fn accumulate_gain(&mut self, key: ([TrackId; 2], NodeId), gain: f64, cycle: Cycle) -> f64 {
        let previous_sum = self.0.remove(&key).map_or(0.0, |(sum, _)| sum);
        let sum = EVIDENCE_DECAY * previous_sum + EVIDENCE_WEIGHT * gain;
        if sum > 0.0 {
            self.0.insert(key, (sum, cycle));
        }
        previous_sum
    }
}

/// The members that one radar has in two groups. Exchanging them is a swap or a move.
pub struct Slot {
    pub members: [Option<MemberIndex>; 2],
    /// What the exchange adds to the first group and subtracts from the second.
    change: Information,
    /// The exchange takes a member away from its label.
    is_bound: bool,
    pub gain: f64,
    evidence: f64,
}

/// A search for the best set of exchanges between two groups, after Kernighan and Lin: it makes the
/// best exchange repeatedly, and keeps the best prefix. Groups that are mixed half and half need
/// this, because no single exchange gains enough.
pub struct PairSearch<'a> {
    slots: &'a mut Vec<Slot>,
    labels: [Option<TrackId>; 2],
    sums: [Information; 2],
    member_counts: [usize; 2],
    /// Every member of the two groups is in a slot.
    has_all_members: bool,
}

impl<'a> PairSearch<'a> {
    pub fn new(
        batch: &Batch,
        groups: [&Group; 2],
        is_minor: [bool; 2],
        slots: &'a mut Vec<Slot>,
    ) -> Self {
        let [first, second] = groups;
        let first_members = first
            .get_unsent_members()
            .iter()
            .map(|&index| [Some(index), second.find_member(index.radar)])
            .filter(|[_, other]| other.is_none_or(|m| second.get_unsent_members().contains(&m)));
        let second_members = second
            .get_unsent_members()
            .iter()
            .filter(|index| first.find_member(index.radar).is_none())
            .map(|&index| [None, Some(index)]);
        slots.clear();
        // A vacancy in a minor group says nothing: that radar's member may be at another head.
        let is_allowed = |indexes: &[Option<MemberIndex>; 2]| {
            (0..2).all(|side| indexes[side].is_some() || !is_minor[side])
        };
        slots.extend(first_members.chain(second_members).filter(is_allowed).map(|indexes| {
            let get_information = |index: Option<MemberIndex>| {
                index.map_or_else(Information::default, |i| Information::new(batch.get_estimate(i)))
            };
            let (leaving, joining) = (get_information(indexes[0]), get_information(indexes[1]));
            let is_bound = (0..2).any(|side| {
                let own_key = groups[side].label.map(TrackKey::Labelled);
                indexes[side].is_some_and(|index| Some(batch.get_key(index)) == own_key)
            });
            Slot { members: indexes, change: joining - leaving, is_bound, gain: 0.0, evidence: 0.0 }
        }));
        let slot_member_count = slots.iter().flat_map(|slot| slot.members).flatten().count();
        let mut search = Self {
            has_all_members: slot_member_count == first.members.len() + second.members.len(),
            slots,
            labels: groups.map(|group| group.label),
            sums: groups.map(|group| Information::new(&group.estimate)),
            member_counts: groups.map(|group| group.members.len()),
        };
        search.update_gains(0);
        search
    }

    /// Computes the gain of each slot from `first_slot` on. No exchange may empty a group.
    fn update_gains(&mut self, first_slot: usize) {
        let [first, second] = self.sums;
        let score = first.compute_score() + second.compute_score();
        for slot in &mut self.slots[first_slot..] {
            let empties_group = (0..2)
                .any(|side| self.member_counts[side] == 1 && slot.members[1 - side].is_none());
            slot.gain = if empties_group {
                f64::NEG_INFINITY
            } else {
                (first + slot.change).compute_score() + (second - slot.change).compute_score()
                    - score
            };
        }
    }

    /// Returns the chi-square distance between the two groups, with the errors of single members.
    fn compute_separation(&self) -> f64 {
        let [first, second] = self.sums;
        let fused_distance =
            first.compute_fit() + second.compute_fit() - (first + second).compute_fit();
        let [n, m] = self.member_counts.map(|count| count as f64);
        fused_distance * (n + m) / (n * m)
    }

    pub fn weigh_evidence(&mut self, batch: &Batch, evidence: &mut Evidence, cycle: Cycle) {
        let [Some(first), Some(second)] = self.labels else { return };
        for slot in self.slots.iter_mut().filter(|slot| slot.is_bound) {
            let Some(index) = slot.members[0].or(slot.members[1]) else { continue };
            let radar = batch.radars[usize::from(index.radar)].reporter.radar;
            slot.evidence = evidence.accumulate_gain(([first, second], radar), slot.gain, cycle);
        }
    }

    /// Moves the exchanges to make to the front of the slots, and returns their count.
    pub fn order_exchanges(&mut self) -> usize {
        let (mut bound_count, mut total_gain) = (0, 0.0);
        let (mut best_count, mut best_gain) = (0, 0.0);
        let mut count = 0;
        while count < self.slots.len() {
            let penalty =
                if bound_count == 0 { FIRST_EXCHANGE_PENALTY } else { FURTHER_EXCHANGE_PENALTY };
            let get_net_gain = |slot: &Slot| {
                slot.gain + if slot.is_bound { slot.evidence - penalty } else { -0.01 }
            };
            let best_slot = (self.slots.iter().enumerate().skip(count))
                .filter(|(_, slot)| slot.gain > 0.0)
                .max_by(|a, b| get_net_gain(a.1).total_cmp(&get_net_gain(b.1)));
            let Some((index, slot)) = best_slot else { break };
            total_gain += get_net_gain(slot);
            bound_count += usize::from(slot.is_bound);
            self.sums = [self.sums[0] + slot.change, self.sums[1] - slot.change];
            for side in 0..2 {
                self.member_counts[side] += usize::from(slot.members[1 - side].is_some());
                self.member_counts[side] -= usize::from(slot.members[side].is_some());
            }
            self.slots.swap(count, index);
            count += 1;
            self.update_gains(count);
            if total_gain > best_gain
                && (bound_count == 0 || self.compute_separation() > MIN_SEPARATION)
            {
                (best_count, best_gain) = (count, total_gain);
            }
        }
        self.keep_majority(best_count, count)
    }

    /// Returns the count of exchanges that leaves each ID with the target of most of its members.
    ///
    /// The first `count` slots gain from an exchange, and the first `best_count` gain enough.
    /// Exchanging all other slots instead gives the same two groups, with the IDs swapped.
    fn keep_majority(&mut self, best_count: usize, count: usize) -> usize {
        let count_bound = |slots: &[Slot]| slots.iter().filter(|slot| slot.is_bound).count();
        let (exchanged, kept) = self.slots.split_at(count);
        if count_bound(&self.slots[..best_count]) > 0 && count_bound(exchanged) > count_bound(kept)
        {
            if self.has_all_members && count < self.slots.len() {
                self.slots.rotate_left(count);
                return self.slots.len() - count;
            }
            // Members outside the slots keep their IDs, so they must be the majority.
            let member_count: usize = self.member_counts.iter().sum();
            let moved_count =
                self.slots[..best_count].iter().flat_map(|slot| slot.members).flatten().count();
            if 2 * moved_count > member_count {
                return 0;
            }
        }
        best_count
    }
}
