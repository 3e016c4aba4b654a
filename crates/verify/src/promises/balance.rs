//! Head loads are even, once membership has been stable for 10 cycles.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use trackmesh_types::NodeId;

use super::{Case, Example, Tally, ViolationKind};
use crate::{
    history::{History, LoadRecord, Step},
    truth::{Connectivity, Vantage},
    view::Scene,
};

const SETTLING_CYCLES: Step = 10;
const MAX_LOAD_RATIO: f64 = 1.5;
const RADARS_PER_HEAD: usize = 25;
const MAX_HEADLESS_SHARE: f64 = 0.01;
const MAX_TOTAL_LOAD_RATIO: f64 = 1.1;
/// A head logs its load in the next cycle, and that record is lost if it is killed before this.
const LOAD_LOGGING_CYCLES: Step = 2;

/// Returns whether a change of `changed_count` among `radar_count` radars changes membership.
fn is_membership_change(changed_count: usize, radar_count: usize) -> bool {
    changed_count >= 2 && changed_count * 100 > radar_count
}

/// Returns the largest load over the mean, or `None` if there is no load.
pub fn compute_load_ratio(loads: impl Iterator<Item = u64> + Clone) -> Option<f64> {
    let total: u64 = loads.clone().sum();
    let head_count = loads.clone().count();
    loads.max().filter(|_| total > 0).map(|max| (max * head_count as u64) as f64 / total as f64)
}

pub struct BalanceChecker {
    change_steps: BTreeSet<Step>,
    /// For each cut-off node: the members of its partition, and when they last changed.
    partitions: BTreeMap<NodeId, (Arc<BTreeSet<NodeId>>, Step)>,
}

impl BalanceChecker {
    pub fn new(history: &History, connectivity: &Connectivity) -> Self {
        let mut change_steps = BTreeSet::from([0]);
        change_steps.extend(
            history.list_nodes().flat_map(|node| history.get_timeline(node).list_change_steps()),
        );
        for group in &history.scenario.targets {
            let last_step = ((group.start_s + group.ramp_s) as Step).min(history.step_count);
            change_steps.extend(group.start_s as Step..=last_step);
            change_steps.extend(group.end_s.map(|end_s| end_s.ceil() as Step));
        }
        change_steps.extend((1..history.step_count).filter(|&step| {
            let is_connected =
                |radar, step| connectivity.is_connected(Vantage::Global, radar, step);
            let changed = history
                .list_radars()
                .filter(|&r| is_connected(r, step) != is_connected(r, step - 1));
            is_membership_change(changed.count(), history.list_radars().count())
        }));
        Self { change_steps, partitions: BTreeMap::new() }
    }

    /// Checks one cycle. `fresh_track_count` is the number of tracks of age 0 in its global
    /// picture. Returns whether the part of the network with the root majority was judged.
    pub fn check_step(&mut self, scene: &Scene, fresh_track_count: u64, tally: &mut Tally) -> bool {
        let (history, step) = (scene.history, scene.step);
        let no_loads = LoadRecord::default();
        let loads = history.loads.get(&history.to_cycle(step)).unwrap_or(&no_loads);
        let partitions = self.update_partitions(scene);
        let recent_steps = step.saturating_sub(SETTLING_CYCLES - 1)..=step;
        let is_settled = self.change_steps.range(recent_steps).next().is_none();
        check_total_load(scene, loads, is_settled, tally);
        check_declared_loads(scene, loads, tally);
        if !is_settled || lacks_load_record(history, loads, step) {
            return false;
        }
        for members in partitions {
            let name = format!("the partition of {} nodes with node {}", members.len(), members[0]);
            check_part(scene, loads, &name, &members, tally);
        }
        if !scene.connectivity.has_majority(step) {
            return false;
        }
        let is_connected =
            |&node: &NodeId| scene.connectivity.is_connected(Vantage::Global, node, step);
        let members: Vec<_> = history.list_nodes().filter(is_connected).collect();
        check_part(scene, loads, "the part with the root majority", &members, tally);
        let delivered_count: u64 =
            loads.head_loads.values().chain(loads.headless_counts.values()).sum();
        if delivered_count < fresh_track_count {
            let message = format!(
                "the loads sum to {delivered_count}, but {fresh_track_count} tracks are fresh"
            );
            add_case(scene, ViolationKind::LoadsUnaccounted, message, tally);
        }
        true
    }

    /// Returns the members of each partition whose own membership has been stable for 10 cycles.
    fn update_partitions(&mut self, scene: &Scene) -> Vec<Vec<NodeId>> {
        let (connectivity, step) = (scene.connectivity, scene.step);
        let mut components = BTreeMap::<_, BTreeSet<NodeId>>::new();
        for node in scene.history.list_nodes().filter(|&node| connectivity.is_cut_off(node, step)) {
            components.entry(connectivity.get_component(node, step)).or_default().insert(node);
        }
        let previous = std::mem::take(&mut self.partitions);
        let mut stable = Vec::new();
        for members in components.into_values().map(Arc::new) {
            let get_change_step = |node: &NodeId| {
                let (old_members, change_step) = previous.get(node)?;
                let changed_count = members.symmetric_difference(old_members).count();
                (!is_membership_change(changed_count, members.len())).then_some(*change_step)
            };
            let change_step = members.iter().find_map(get_change_step).unwrap_or(step);
            self.partitions
                .extend(members.iter().map(|&node| (node, (members.clone(), change_step))));
            if step >= change_step + SETTLING_CYCLES {
                stable.push(members.iter().copied().collect());
            }
        }
        stable
    }
}

fn add_case(scene: &Scene, kind: ViolationKind, message: String, tally: &mut Tally) {
    let case = Case::new(kind, scene.step, scene.step);
    tally.add_case(case, |case| Example::new(scene.history, case, message));
}

fn count_local_tracks(scene: &Scene, radar: NodeId) -> usize {
    scene.truth.world.get_sensor(radar).map_or(0, |sensor| sensor.get_observations().len())
}

/// Returns whether a recent head was killed before it could log its load of `step`.
fn lacks_load_record(history: &History, loads: &LoadRecord, step: Step) -> bool {
    let cycle = history.to_cycle(step);
    let recent = history.loads.range(cycle - u64::from(LOAD_LOGGING_CYCLES)..cycle);
    let mut recent_heads = recent.flat_map(|(_, record)| record.head_loads.keys());
    recent_heads.any(|head| {
        !loads.head_loads.contains_key(head)
            && history.list_nodes().any(|node| node == *head)
            && (history.get_timeline(*head).list_change_steps())
                .any(|change_step| (step..=step + LOAD_LOGGING_CYCLES).contains(&change_step))
    })
}

/// Unless `is_settled`, the limit allows for the duplicates that no protocol avoids. A head that is
/// not connected takes in tracks that its radars must also send elsewhere. A radar that is heard but
/// not connected cannot learn which head got its tracks.
fn check_total_load(scene: &Scene, loads: &LoadRecord, is_settled: bool, tally: &mut Tally) {
    let (history, connectivity, step) = (scene.history, scene.connectivity, scene.step);
    let is_fed =
        |&radar: &NodeId| history.get_timeline(radar).list_fed_boots(step).next().is_some();
    let is_excused = |node| !is_settled && !connectivity.is_connected(Vantage::Global, node, step);
    let (mut generated_count, mut unconfirmed_count) = (0, 0);
    for radar in history.list_radars().filter(is_fed) {
        generated_count += count_local_tracks(scene, radar);
        if is_excused(radar) && connectivity.can_reach_root(radar, step) {
            unconfirmed_count += count_local_tracks(scene, radar);
        }
    }
    let counted_loads = loads.head_loads.iter().filter(|&(&head, _)| !is_excused(head));
    let total_load: u64 = counted_loads.map(|(_, load)| load).sum();
    let duplicate_count = unconfirmed_count * loads.head_loads.len().saturating_sub(1);
    if total_load as f64 > MAX_TOTAL_LOAD_RATIO * (generated_count + duplicate_count) as f64 {
        let message =
            format!("the loads sum to {total_load}, but the radars hold {generated_count} tracks");
        add_case(scene, ViolationKind::LoadsUnaccounted, message, tally);
    }
}

/// A head may drop a repeated or late report, but cannot take in more than was delivered to it.
fn check_declared_loads(scene: &Scene, loads: &LoadRecord, tally: &mut Tally) {
    for (head, declared_load) in &loads.declared_loads {
        let load = loads.head_loads[head];
        if *declared_load > load {
            let message = format!(
                "head {head} states a load of {declared_load}, but {load} local tracks were delivered to it"
            );
            add_case(scene, ViolationKind::LoadOverstated, message, tally);
        }
    }
}

fn check_part(
    scene: &Scene,
    loads: &LoadRecord,
    name: &str,
    members: &[NodeId],
    tally: &mut Tally,
) {
    tally.checked += 1;
    let mut heads: Vec<(u64, NodeId)> =
        members.iter().filter_map(|node| Some((*loads.head_loads.get(node)?, *node))).collect();
    heads.sort_unstable_by(|a, b| b.cmp(a));
    if let Some(ratio) = compute_load_ratio(heads.iter().map(|&(load, _)| load)) {
        tally.worst_ratio = Some(tally.worst_ratio.map_or(ratio, |worst| worst.max(ratio)));
        if ratio > MAX_LOAD_RATIO {
            let listing: Vec<_> =
                heads.iter().map(|(load, head)| format!("{head}: {load}")).collect();
            let message =
                format!("in {name}, max/mean is {ratio:.2}; loads by head: {}", listing.join(", "));
            add_case(scene, ViolationKind::HeadOverloaded, message, tally);
        }
    }
    let radar_count = members.iter().filter(|&&node| count_local_tracks(scene, node) > 0).count();
    if heads.len() < radar_count / RADARS_PER_HEAD {
        let message =
            format!("{name} has {} heads for {radar_count} radars with tracks", heads.len());
        add_case(scene, ViolationKind::TooFewHeads, message, tally);
    }
    let headless: Vec<(u64, NodeId)> = members
        .iter()
        .filter_map(|node| Some((*loads.headless_counts.get(node)?, *node)))
        .collect();
    let [headless_count, load] =
        [&headless, &heads].map(|list| list.iter().map(|entry| entry.0).sum::<u64>());
    let delivered_count = headless_count + load;
    if headless_count as f64 > MAX_HEADLESS_SHARE * delivered_count as f64 {
        let listing: Vec<_> =
            headless.iter().take(20).map(|(count, node)| format!("{node}: {count}")).collect();
        let message = format!(
            "in {name}, {headless_count} of {delivered_count} local tracks bypassed the heads; by node: {}",
            listing.join(", ")
        );
        add_case(scene, ViolationKind::HeadlessTracks, message, tally);
    }
}
