//! Regroups the sources of a crowd by target, from the recent samples of each source.
//!
//! Each radar's sources are assigned optimally to the groups that the other radars form, radar
//! after radar, until nothing moves. All costs are in units of chi-square, which is twice a
//! log-likelihood ratio.

mod history;

use smallvec::SmallVec;
use trackmesh_types::NodeId;

pub use self::history::SampleHistory;
use self::history::{Fit, GroupHistory};
use crate::{Candidate, estimate::SEPARATION_GATE, solve_assignment};

const MAX_SWEEP_COUNT: usize = 4;
/// The cost of a source without a group. It limits the chain of moves that gives it one.
const UNGROUPED_COST: f64 = 60.0;
/// The extra cost if that source has outlasted any clutter, so that clutter does not displace it.
const LASTING_SOURCE_COST: f64 = 14.0;
/// What a move must gain. A decided source may have no samples left of the time when its target
/// was apart from the others.
const UNDECIDED_HYSTERESIS: f64 = 2.0;
const DECIDED_HYSTERESIS: f64 = 12.0;
/// A source leaves its group beyond this distance, even if it fits no other. A decided source
/// stays within `SEPARATION_GATE`.
const UNDECIDED_SPLIT_GATE: f64 = 45.0;
/// This many other radars would also see a second target beside their group.
const MIN_CONFIRMING_COUNT: usize = 3;
/// A source enters another group only within this distance.
const ENTRY_GATE: f64 = 29.0;
/// Divided by the size of a group, this is the cost of being in it. Of two parts of one target,
/// the larger one then takes the sources of the other.
const GROUP_COST: f64 = 24.0;
/// The extra cost of keeping a radar in a group that is probably surplus. It moves a source only if that
/// radar has a vacancy nearby, which it lacks if the group is a real target.
const SURPLUS_COST: f64 = 30.0;
/// The distance of a source from a group of which no other source has samples.
const TYPICAL_FIT: Fit = Fit { distance: 4.0, newest_distance: 4.0, dilution: 0.0 };
/// A source is decided if it fits within this distance, and any other assignment costs this much more.
const DECISION_MARGIN: f64 = 18.0;

pub struct Group {
    /// Includes the sources without samples, which are no members and never move.
    pub source_count: usize,
    pub is_probably_surplus: bool,
}

/// A group that a source may enter, and what that costs besides the fit.
#[derive(Clone, Copy)]
pub struct Alternative {
    pub group: u32,
    pub cost: f64,
}

pub struct Member<'a> {
    pub radar: NodeId,
    pub history: &'a SampleHistory,
    /// The index of the group that holds the source now.
    pub home: u32,
    /// Earlier evidence has shown that it belongs there.
    pub is_decided: bool,
    pub alternatives: SmallVec<[Alternative; 8]>,
    /// The source is so new that it may be clutter.
    pub may_be_clutter: bool,
    /// No other group could fit the source. Only then may it be decided, or start a group of its own.
    pub has_all_alternatives: bool,
}

#[derive(Clone, Copy)]
pub struct Placement {
    /// `None` for a source that is a target of its own.
    pub group: Option<u32>,
    pub is_decided: bool,
}

/// Returns the placement of each of `members`, which are sorted by radar.
pub fn regroup_sources(groups: &[Group], members: &[Member]) -> Vec<Placement> {
    let place_at_home = |member: &Member| Placement { group: Some(member.home), is_decided: false };
    let mut placements: Vec<Placement> = members.iter().map(place_at_home).collect();
    let mut solver = Solver {
        groups,
        histories: vec![GroupHistory::default(); groups.len()],
        sizes: groups.iter().map(|group| group.source_count).collect(),
    };
    for member in members {
        solver.histories[member.home as usize].add_source(member.history);
    }
    for _ in 0..MAX_SWEEP_COUNT {
        let (mut start, mut has_moved) = (0, false);
        for members in members.chunk_by(|a, b| a.radar == b.radar) {
            has_moved |= solver.assign_radar(members, &mut placements[start..][..members.len()]);
            start += members.len();
        }
        if !has_moved {
            break;
        }
    }
    placements
}

struct Solver<'a> {
    groups: &'a [Group],
    histories: Vec<GroupHistory>,
    sizes: Vec<usize>,
}

/// The fit of one source to each group that it could be in.
type Fits = SmallVec<[(u32, Fit); 8]>;

impl Solver<'_> {
    /// Assigns the `members` of one radar again. Returns whether any has moved.
    fn assign_radar(&mut self, members: &[Member], placements: &mut [Placement]) -> bool {
        for (member, placement) in members.iter().zip(&*placements) {
            if let Some(group) = placement.group {
                self.histories[group as usize].remove_source(member.history);
                self.sizes[group as usize] -= 1;
            }
        }
        let fits: Vec<Fits> = members.iter().map(|member| self.compute_fits(member)).collect();
        let mut is_surplus = vec![false; self.groups.len()];
        for home in members.iter().map(|member| member.home as usize) {
            is_surplus[home] = self.groups[home].is_probably_surplus;
        }
        let mut candidates = Vec::new();
        for (row, (member, fits)) in (0..).zip(members.iter().zip(&fits)) {
            candidates.extend(fits.iter().filter_map(|&(column, fit)| {
                let gain = self.compute_gain(member, column, fit, is_surplus[column as usize])?;
                Some(Candidate { row, column, gain })
            }));
        }
        let columns = solve_assignment(members.len(), self.groups.len(), &candidates);
        let has_moved = placements.iter().zip(&columns).any(|(old, &new)| old.group != new);
        let decisions = find_decided(&fits, &columns);
        for (row, (group, is_decided)) in columns.into_iter().zip(decisions).enumerate() {
            let member = &members[row];
            let is_compared =
                member.alternatives.iter().all(|&Alternative { group: other, .. }| {
                    self.groups[other as usize].source_count == 1
                        || fits[row].iter().any(|&(group, _)| group == other)
                });
            let is_decided = is_decided && member.has_all_alternatives && is_compared;
            placements[row] = Placement { group, is_decided };
            if let Some(group) = group {
                self.histories[group as usize].add_source(member.history);
                self.sizes[group as usize] += 1;
            }
        }
        has_moved
    }

    fn compute_fits(&self, member: &Member) -> Fits {
        let groups =
            std::iter::once(member.home).chain(member.alternatives.iter().map(|other| other.group));
        let compute_fit = |group: u32| {
            let is_inhabited_home = group == member.home && self.sizes[group as usize] > 0;
            let fit = self.histories[group as usize].compute_fit(member.history);
            Some((group, fit.or(is_inhabited_home.then_some(TYPICAL_FIT))?))
        };
        groups.filter_map(compute_fit).collect()
    }

    /// Returns what `member` gains in `group` over having none, or `None` if it cannot be there.
    fn compute_gain(&self, member: &Member, group: u32, fit: Fit, is_surplus: bool) -> Option<f64> {
        let gain = UNGROUPED_COST + if member.may_be_clutter { 0.0 } else { LASTING_SOURCE_COST }
            - fit.get_cost()
            - GROUP_COST / (self.sizes[group as usize] + 1) as f64
            - if is_surplus { SURPLUS_COST } else { 0.0 };
        if group == member.home {
            let (gate, hysteresis) = if member.is_decided {
                (SEPARATION_GATE, DECIDED_HYSTERESIS)
            } else {
                (UNDECIDED_SPLIT_GATE, UNDECIDED_HYSTERESIS)
            };
            // A lasting target that several radars miss is less likely than slowly changing errors.
            let is_plausible = !member.may_be_clutter
                && self.sizes[group as usize] >= MIN_CONFIRMING_COUNT
                && fit.newest_distance < UNDECIDED_SPLIT_GATE;
            (fit.distance < gate || is_plausible || !member.has_all_alternatives)
                .then_some((gain + hysteresis).max(0.01))
        } else {
            let alternative = member.alternatives.iter().find(|other| other.group == group)?;
            (fit.distance < ENTRY_GATE && gain > alternative.cost)
                .then_some(gain - alternative.cost)
        }
    }
}

/// Returns for each source of one radar whether its group in `columns` is beyond doubt.
///
/// A move costs at least what the source loses, and what the one that it displaces loses at best.
fn find_decided(fits: &[Fits], columns: &[Option<u32>]) -> Vec<bool> {
    let find_own_fit = |row: usize| {
        fits[row].iter().find(|(group, _)| Some(*group) == columns[row]).map(|&(_, fit)| fit)
    };
    let list_losses = |row: usize| {
        let own_cost = find_own_fit(row).map_or(UNGROUPED_COST, Fit::get_cost);
        let others = fits[row].iter().filter(move |(group, _)| Some(*group) != columns[row]);
        others.map(move |&(group, fit)| (group, fit.get_cost() - own_cost))
    };
    let eviction_losses: rustc_hash::FxHashMap<u32, f64> = (0..fits.len())
        .filter_map(|row| {
            let losses = list_losses(row).map(|(_, loss)| loss);
            Some((columns[row]?, losses.fold(UNGROUPED_COST, f64::min)))
        })
        .collect();
    let is_decided = |row: usize| {
        find_own_fit(row).is_none_or(|fit| fit.distance < DECISION_MARGIN)
            && list_losses(row).all(|(group, loss)| {
                loss + eviction_losses.get(&group).unwrap_or(&0.0) > DECISION_MARGIN
            })
    };
    (0..fits.len()).map(is_decided).collect()
}
