//! Tests each transmitter against the radar sources of its track, and against the tracks nearby.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::Cycle;

use super::{
    Transponders,
    comparer::{Comparer, has_radar_data},
    comparison::{Comparison, FixKind},
    evidence::{Bond, Evidence, MAX_CLEAR_COST, Pairing, Step},
    neighbours::{has_reachable_track, list_departed_tracks},
    trails::Trails,
    transmitter::Transmitter,
};
use crate::{
    association::gater::{Gate, Gater},
    estimate::split_vector,
    registry::{
        picture::is_publishable, pin::TransmitterKey, store::Store, survey::Survey, track::Handle,
    },
};

/// The offset of a transmitter that disagrees is shown in these steps, so that it rarely changes.
const OFFSET_STEP_M: f64 = 100.0;
/// A bond is established once a fix agrees this long after its start.
const MIN_ESTABLISHED_S: f64 = 40.0;
/// Such a bond ends once frequent fixes have differed in position and velocity for this long.
/// A tracker can trail a sharp turn for several scans.
const MAX_DEPARTURE_S: f64 = 18.0;
/// A pairing has a rival if another one has a mean cost below its own plus this.
const RIVAL_COST_MARGIN: f64 = 1.0;
/// Another transmitter contests a bond if its own mean cost is lower by this, and makes it ambiguous
/// unless that is higher by this.
const CONTEST_COST_MARGIN: f64 = 2.0;
/// The transmitters of one parallel task.
pub const CHUNK_TRANSMITTER_COUNT: usize = 512;

/// What a parallel task has found for one transmitter.
struct Findings {
    key: TransmitterKey,
    /// `None` if it has no fix that can be tested.
    comparisons: Option<SmallVec<[Comparison; 2]>>,
    is_covered: bool,
    departed_tracks: Vec<Handle>,
    awaits_trail: bool,
}

impl Transponders {
    /// Updates the evidence of each transmitter, and moves radar sources according to it.
    pub(super) fn associate_transmitters(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        cycle: Cycle,
    ) {
        let comparer =
            Comparer { store, survey, gater: &survey.gater, trails: &self.trails, cycle };
        let examine_transmitter = |&key: &TransmitterKey| {
            let transmitter = &self.transmitters[key];
            let echo = find_echo(store, key, cycle);
            let is_due = (echo.is_none() && !transmitter.is_delayed(cycle))
                || transmitter.has_unscored_fix()
                || transmitter.classify_fix(cycle) == FixKind::Rare
                    && transmitter.evidence.bond.is_some_and(|bond| !bond.is_confirmed);
            let is_listed = store.tracks.find_pinned_track(key).is_some();
            let is_testable = !transmitter.id.is_distress_beacon()
                && match echo {
                    // A restored transmitter has the position of the sources that an officer gave it.
                    None if transmitter.is_bound_by_hand && transmitter.fix_count == 0 => false,
                    Some(_) => transmitter.fix_count > 0 && transmitter.radar_observation.is_none(),
                    None => transmitter.is_trusted() || (is_listed && !transmitter.disagrees()),
                };
            let is_covered =
                transmitter.is_expected_on_radar(cycle) && comparer.is_covered(transmitter);
            let is_at_berth = is_covered && transmitter.classify_fix(cycle) == FixKind::Rare;
            let awaits_trail = !is_listed
                && transmitter.is_delayed(cycle)
                && self.trails.find_sample(transmitter.time).is_none()
                && match transmitter.has_unscored_fix() {
                    true => {
                        comparer.is_fix_covered(transmitter)
                            && has_reachable_track(transmitter, store, survey, cycle)
                    }
                    false => transmitter.awaits_trail,
                };
            Findings {
                key,
                awaits_trail,
                comparisons: (is_due && is_testable)
                    .then(|| comparer.list_comparisons(transmitter, echo)),
                is_covered,
                departed_tracks: if is_at_berth {
                    list_departed_tracks(transmitter, store, survey, cycle)
                } else {
                    Vec::new()
                },
            }
        };
        let keys: Vec<_> = self.transmitters.keys().collect();
        let findings: Vec<_> = keys
            .par_iter()
            .with_min_len(CHUNK_TRANSMITTER_COUNT)
            .map(examine_transmitter)
            .collect();
        let mut steps = Vec::new();
        for Findings { key, comparisons, is_covered, departed_tracks, awaits_trail } in findings {
            let transmitter = &mut self.transmitters[key];
            (transmitter.nearby_vessels, transmitter.awaits_trail) =
                (departed_tracks, awaits_trail);
            transmitter.evidence.first_cycle.get_or_insert(cycle);
            if let Some(comparisons) = comparisons {
                let step = add_comparisons(transmitter, store, key, comparisons, cycle);
                let has_choice = transmitter.evidence.bond.is_some()
                    || !transmitter.evidence.candidates.is_empty();
                steps.extend(has_choice.then_some((key, step)));
            }
            let is_unseen = is_covered && transmitter.list_hints(store).next().is_none();
            transmitter.unseen_cycle_count =
                if is_unseen { transmitter.unseen_cycle_count + 1 } else { 0 };
        }
        self.confirm_bonds(store, &steps);
        self.bind_candidates(store, survey, &steps, cycle);
        for &(key, step) in &steps {
            // Sources without a report would get no track, and an officer may have bound another ship.
            let can_leave = |echo| {
                !store.is_bonded(echo)
                    && (!self.transmitters[key].is_bound_by_hand
                        || store.tracks[echo].data.is_some_and(|data| data.cycle >= cycle))
            };
            if has_lost_bond(&self.transmitters[key], step)
                && find_echo(store, key, cycle).is_some_and(can_leave)
            {
                self.dissolve_bond(store, survey, key);
            }
        }
    }

    /// Tests the radar tracks that the open cycle would publish against the transmitters without
    /// radar data, so that a track which is clearly that of a transmitter never gets another ID.
    pub(super) fn bind_new_tracks(&mut self, store: &mut Store, survey: &mut Survey) {
        let (cycle, mut gater, mut is_empty) = (store.open_cycle, Gater::default(), true);
        for &handle in &store.tracks.unpublished {
            let track = store.tracks.states.get(handle).filter(|track| track.id.is_none());
            if let Some(data) = track.and_then(|track| track.data) {
                gater.insert_gate(Gate::new(&data.predict_to(cycle), 0.0), handle);
                is_empty = false;
            }
        }
        if is_empty {
            return;
        }
        let comparer = Comparer { store, survey, gater: &gater, trails: &Trails::default(), cycle };
        let compare_transmitter = |&key: &TransmitterKey| {
            let (transmitter, handle) =
                (&self.transmitters[key], store.tracks.find_pinned_track(key)?);
            let is_waiting = !has_radar_data(store, handle, cycle)
                && !transmitter.disagrees()
                && !transmitter.id.is_distress_beacon();
            let comparisons = is_waiting.then(|| comparer.list_comparisons(transmitter, None))?;
            (!comparisons.is_empty()).then_some((key, comparisons))
        };
        let keys: Vec<_> = self.transmitters.keys().collect();
        let keys = keys.par_iter().with_min_len(CHUNK_TRANSMITTER_COUNT);
        let findings: Vec<_> = keys.filter_map(compare_transmitter).collect();
        let mut steps = Vec::new();
        for (key, comparisons) in findings {
            let transmitter = &mut self.transmitters[key];
            let kind = transmitter.classify_fix(cycle);
            let step = Step { kind, fix_time: None, elapsed_s: 0.0, now: cycle.start_time() };
            let evidence = &mut transmitter.evidence;
            let mut others = evidence.candidates.clone();
            others.retain(|old| comparisons.iter().all(|new| new.track != old.last.track));
            evidence.update_candidates(&comparisons, step, |handle| &store.tracks[handle]);
            evidence.candidates.append(&mut others);
            steps.push((key, step));
        }
        // A track with hints waits for the resumption of another, which cannot see a fix as its rival.
        let is_due = |store: &Store, handle| {
            let track = &store.tracks[handle];
            !track.is_published && (is_publishable(store, track) || !track.hints.is_empty())
        };
        self.bind_selected_candidates(store, survey, &steps, cycle, is_due);
    }

    /// Confirms each bond with which a later fix has agreed, unless its track may be that of another
    /// transmitter, or its transmitter that of another track.
    fn confirm_bonds(&mut self, store: &Store, steps: &[(TransmitterKey, Step)]) {
        let is_rival = |pairing: &&Pairing| pairing.last.has_data && pairing.is_plausible();
        let mut rival_costs = FxHashMap::<Handle, f64>::default();
        for transmitter in self.transmitters.values() {
            for pairing in transmitter.evidence.candidates.iter().filter(is_rival) {
                let cost = rival_costs.entry(pairing.last.track).or_insert(f64::INFINITY);
                *cost = cost.min(pairing.mean_cost.max(pairing.last.cost));
            }
        }
        for &(key, step) in steps {
            let transmitter = &mut self.transmitters[key];
            let Evidence { bond: Some(bond), candidates, .. } = &mut transmitter.evidence else {
                continue;
            };
            let Some(own) = bond.pairing else { continue };
            let rival_cost = rival_costs.get(&own.last.track).copied().unwrap_or(f64::INFINITY);
            bond.is_contested = rival_cost + CONTEST_COST_MARGIN < own.mean_cost;
            bond.is_ambiguous = rival_cost < own.mean_cost + CONTEST_COST_MARGIN;
            let has_rival_track = candidates.iter().filter(is_rival).any(|rival| {
                store.tracks[rival.last.track].pin.is_none()
                    && rival.balance_s >= 0.0
                    && rival.mean_cost < own.mean_cost + RIVAL_COST_MARGIN
            });
            bond.is_confirmed |= own.is_corroborated()
                && step.fix_time >= Some(bond.since)
                && !bond.is_contested
                && !has_rival_track;
            transmitter.owns_id |= bond.is_confirmed;
        }
    }
}

/// Returns the track of the transmitter of `key`, if it has current radar data.
pub fn find_echo(store: &Store, key: TransmitterKey, cycle: Cycle) -> Option<Handle> {
    store.tracks.find_pinned_track(key).filter(|&handle| has_radar_data(store, handle, cycle))
}

pub fn round_offset_m(distance_m: f64) -> u32 {
    ((distance_m / OFFSET_STEP_M).round() * OFFSET_STEP_M) as u32
}

fn add_comparisons(
    transmitter: &mut Transmitter,
    store: &Store,
    key: TransmitterKey,
    mut comparisons: SmallVec<[Comparison; 2]>,
    cycle: Cycle,
) -> Step {
    let tested_cycles = transmitter.evidence.tested_cycles;
    let step = Step {
        kind: transmitter.classify_fix(cycle),
        fix_time: transmitter.has_unscored_fix().then_some(transmitter.time),
        elapsed_s: tested_cycles.map_or(0, |(_, last)| cycle.cycles_since(last)) as f64,
        now: store.open_cycle.start_time(),
    };
    let own_track = store.tracks.find_pinned_track(key);
    let own_index = comparisons.iter().position(|other| Some(other.track) == own_track);
    let own = own_index.map(|index| comparisons.swap_remove(index)).filter(|own| own.has_data);
    let reach_m = transmitter.fix.compute_reach_m(2.0 * transmitter.compute_age_s(cycle));
    if let Some((own, bond)) = own.zip(transmitter.evidence.bond.as_mut()) {
        test_bond(bond, own, step, &mut transmitter.has_jumped, reach_m);
    }
    let evidence = &mut transmitter.evidence;
    evidence.update_candidates(&comparisons, step, |handle| &store.tracks[handle]);
    evidence.scored_time = transmitter.time;
    if let Some(bond) = evidence.bond.filter(|bond| own.is_some() && bond.misfit_count == 0)
        && let Some(own) = bond.pairing
    {
        for other in evidence.candidates.iter_mut().filter(|other| other.last.has_data) {
            let is_worse =
                (bond.is_confirmed && own.mean_cost < other.mean_cost) || own.is_much_better(other);
            if is_worse && !store.have_disjoint_radars(own.last.track, other.last.track) {
                other.mark_as_neighbour();
            }
        }
    }
    if step.is_informative() && step.kind != FixKind::Late {
        evidence.tested_cycles = Some((tested_cycles.map_or(cycle, |(first, _)| first), cycle));
    }
    step
}

/// `reach_m` is how far from its prediction the transmitter can be.
fn test_bond(bond: &mut Bond, own: Comparison, step: Step, has_jumped: &mut bool, reach_m: f64) {
    let pairing = bond.pairing.get_or_insert(Pairing::new(own, 0.0, bond.since));
    pairing.add_comparison(own, step);
    let Some(fix_time) = step.fix_time else { return };
    let distance_m = split_vector(own.offset_m).0;
    if pairing.fits(step.kind) {
        (bond.misfit_count, bond.offset_m, bond.departure_time) = (0, 0, None);
        *has_jumped = false;
        bond.is_established |= fix_time.seconds_since(bond.since) >= MIN_ESTABLISHED_S;
        return;
    }
    if step.kind == FixKind::Late && distance_m <= reach_m {
        return;
    }
    bond.misfit_count += 1;
    if (distance_m - f64::from(bond.offset_m)).abs() >= OFFSET_STEP_M {
        bond.offset_m = round_offset_m(distance_m);
    }
    // A false position leaves the velocity as evidence of the bond, unless the ship is at rest.
    let is_false_position = *has_jumped
        || (bond.is_established
            && step.kind == FixKind::Frequent
            && own.velocity_cost <= MAX_CLEAR_COST);
    bond.departure_time = bond.departure_time.or(Some(fix_time)).filter(|_| !is_false_position);
}

/// Returns whether the radar sources of the track of `transmitter` are those of another target.
fn has_lost_bond(transmitter: &Transmitter, step: Step) -> bool {
    let Some(bond) = transmitter.evidence.bond else { return false };
    match (step.kind, bond.departure_time) {
        (FixKind::Rare, Some(_)) => true,
        (FixKind::Rare, None) => {
            !bond.is_confirmed
                && !transmitter.has_jumped
                && bond.pairing.is_some_and(|pairing| pairing.is_passing())
        }
        (_, Some(time)) if bond.is_established => {
            bond.disagrees() && transmitter.time.seconds_since(time) >= MAX_DEPARTURE_S
        }
        (_, departure_time) => departure_time.is_some() && bond.disagrees(),
    }
}
