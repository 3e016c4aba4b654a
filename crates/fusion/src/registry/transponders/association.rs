//! Binds emitters to radar tracks, with the fit, the history and the assignment of radar sources.

use rustc_hash::{FxHashMap, FxHashSet};
use slotmap::SlotMap;
use smallvec::SmallVec;
use trackmesh_types::{
    Cycle, Domain, Estimate, GeoPoint, Track, TrackId, TrackOrigin, TransponderId,
};

use super::emitter::{Emitter, EmitterKey};
use crate::{
    association::{
        assignment::{Candidate, solve_assignment},
        choice::{CROSS_DOMAIN_COST, EARLY_MERGE_SCORE, MAX_DOUBT_CYCLES, compute_local_density},
        element::BoundaryData,
        gater::{Gate, Gater},
        history::{History, NEUTRAL_COST},
    },
    estimate::{CovarianceExt, Measurement, add_scaled, split_vector, subtract},
    model::{
        motion::predict_straight,
        score::{Fit, Shares, compute_fit},
        slant::MAX_CROSS_DOMAIN_ALTITUDE_M,
    },
    registry::{
        store::Store,
        survey::Survey,
        track::{CarryingFix, Handle, TrackData},
    },
    sensor::Coverage,
};

type Emitters = SlotMap<EmitterKey, Emitter>;
/// A radar track, and whether this is its binding for AIS as an aircraft, which it has beside ADS-B.
type Slot = (Handle, bool);

const CANDIDATE_COUNT: usize = 6;
/// The probability that a transmitter is not where it says, or that all radars miss it together.
const FALSE_POSITION_SHARE: f64 = 0.02;
/// A fit of a higher cost needs a manoeuvre or a long hull to explain it.
const MAX_CLEAR_COST: f64 = 7.0;
/// The score of a binding that no data can test. Any track that fits outweighs it.
const UNTESTED_SCORE: f64 = 0.5;
/// One fix counts in the history for the cycles since the one before, up to this many.
const MAX_FIX_WEIGHT_CYCLES: u64 = 8;
/// If fixes are further apart than this, one that fits in neither position nor velocity ends a binding.
const MAX_CONFIRMATION_INTERVAL_S: u8 = 60;
/// A position is covered if the radars there would miss a target with under e to the minus this.
const MIN_COVERAGE_WEIGHT: f64 = 1.5;
/// A radar does not see the vessel or the aircraft that carries it.
const MIN_RANGE_M: f64 = 300.0;
/// A chart of the registry is of no use farther from its origin.
const MAX_PLANE_DISTANCE_M: f64 = 3e6;
/// The offset of a transponder that disagrees is shown in these steps, so that it rarely changes.
const OFFSET_STEP_M: f64 = 100.0;
/// A ship at anchor stays within this distance of its fix, plus its length.
const MAX_SWING_M: f64 = 200.0;
/// The chi-squares for 99% of the displacements of a target, and for 95% of its velocities.
const DISPLACEMENT_GATE: f64 = 9.2;
const VELOCITY_GATE: f64 = 6.0;
/// A failed test is repeated in each cycle, so noise alone would soon pass `VELOCITY_GATE`.
const RETEST_VELOCITY_GATE: f64 = 3.0;
/// A track beyond this margin and these sigmas from a helicopter or a beacon is another target.
const ENCOUNTER_MARGIN_M: f64 = 100.0;
const ENCOUNTER_SIGMA_COUNT: f64 = 4.0;
/// A faster surface track is an aircraft.
pub const MAX_SHIP_SPEED_MPS: f64 = 40.0;
/// The time from the first data of a track to its first test against a fix is at most this.
const MAX_PUBLICATION_CYCLES: u64 = 5;

/// One radar track that an emitter could belong to.
#[derive(Clone, Copy)]
struct Choice {
    handle: Handle,
    slot: Slot,
    id: TrackId,
    /// Of this cycle alone, and with the earlier ones.
    fit_score: f64,
    score: f64,
    /// What the history counts for it.
    cost: f64,
    /// It fits without a long hull or an unconfirmed manoeuvre.
    is_clear_fit: bool,
    distance_m: f64,
    /// Otherwise its fit is no evidence for the history.
    has_data: bool,
}

struct Row {
    key: EmitterKey,
    choices: SmallVec<[Choice; 2]>,
    /// The emitter has a fix that its history lacks, and radar data to test it against.
    is_tested: bool,
}

struct Context<'a> {
    store: &'a Store,
    survey: &'a Survey,
    gater: &'a Gater<Handle>,
    holders: &'a FxHashMap<Slot, EmitterKey>,
    cycle: Cycle,
}

/// Associates the emitters that have no binding or a new fix, and those whose tracks they contest.
pub fn associate_emitters(emitters: &mut Emitters, store: &Store, survey: &Survey, cycle: Cycle) {
    let (mut holders, mut pending) = (FxHashMap::default(), Vec::new());
    for (key, emitter) in emitters.iter() {
        let handle = emitter.label.and_then(|label| store.tracks.resolve_label(label));
        // Two tracks with a transponder each can merge.
        let rival = handle.and_then(|handle| holders.insert(get_slot(store, emitter, handle), key));
        let has_news = match emitter.label {
            Some(_) => emitter.time != emitter.scored_time || rival.is_some(),
            None => is_bindable(emitter, cycle),
        };
        pending.extend(has_news.then_some(key).into_iter().chain(rival));
    }
    let context = Context { store, survey, gater: &survey.gater, holders: &holders, cycle };
    let (mut rows, mut selected) = (Vec::new(), FxHashSet::default());
    while let Some(key) = pending.pop() {
        if selected.insert(key) {
            let row = context.create_row(key, &emitters[key]);
            let contested = row.choices.iter().filter(|choice| choice.score > 0.0);
            pending.extend(contested.filter_map(|choice| holders.get(&choice.slot)));
            rows.push(row);
        }
    }
    for (row, choice) in rows.iter().zip(assign_rows(&rows, emitters)) {
        apply_choice(&mut emitters[row.key], row, choice, cycle);
    }
}

/// Binds emitters that no radar track fitted to the radar tracks of `new_ids`, if that is beyond
/// doubt. Such a radar track has the ID of the emitter's own from its first picture on.
pub fn bind_new_tracks(
    emitters: &mut Emitters,
    (store, survey): (&Store, &Survey),
    new_ids: impl Iterator<Item = TrackId>,
    cycle: Cycle,
) {
    let (mut gater, mut is_empty) = (Gater::default(), true);
    for handle in new_ids.filter_map(|id| store.tracks.resolve_label(id)) {
        if let Some(data) = store.tracks[handle].data {
            gater.insert_gate(Gate::new(&data.predict_to(cycle), 0.0), handle);
            is_empty = false;
        }
    }
    let context = Context { store, survey, gater: &gater, holders: &FxHashMap::default(), cycle };
    let is_own = |e: &Emitter| e.is_examined && e.label.is_none() && is_bindable(e, cycle);
    let rows = emitters.iter().filter(|(_, e)| !is_empty && is_own(e) && e.doubt_cycle.is_none());
    let rows = rows.map(|(key, emitter)| context.create_row(key, emitter));
    let rows: Vec<_> = rows.filter(|row| !row.choices.is_empty()).collect();
    for (row, choice) in rows.iter().zip(assign_rows(&rows, emitters)) {
        let emitter = &mut emitters[row.key];
        emitter.label = choice.filter(|choice| is_clear(row, choice)).map(|choice| choice.id);
        emitter.doubt_cycle = choice.filter(|_| emitter.label.is_none()).map(|_| cycle);
    }
}

fn is_bindable(emitter: &Emitter, cycle: Cycle) -> bool {
    (emitter.fix_count > 0 && !emitter.is_coasting(cycle)) || emitter.has_predicted_track(cycle)
}

/// Returns whether the last data of the bound radar track needs a manoeuvre since the fix.
pub fn contradicts_fix(emitter: &Emitter, store: &Store) -> bool {
    let compute_cost = |label| {
        let data = store.tracks[store.tracks.resolve_label(label)?].data?;
        // The fit allows for a manoeuvre according to the age.
        let own =
            Estimate { observation_age_s: 0.0, ..predict_in_plane(emitter, store, data.cycle)? };
        Some(compute_fit(&own.into(), &data.fused, Shares::PRIOR).cost)
    };
    emitter.label.and_then(compute_cost).is_some_and(|cost| cost > MAX_CLEAR_COST)
}

/// Returns the offset of the radar `track`, if it has left a fix whose successor takes a minute or more.
pub fn measure_departure_m(
    emitter: &Emitter,
    track: &Track,
    store: &Store,
    cycle: Cycle,
) -> Option<u32> {
    let has_rare_fixes =
        emitter.fix.interval_s > MAX_CONFIRMATION_INTERVAL_S || emitter.id.is_distress_beacon();
    let is_testable = has_rare_fixes && emitter.radar_observation.is_none();
    let speed_mps = split_vector(emitter.fix.get_velocity_mps().filter(|_| is_testable)?).0;
    let [own, other] = [emitter.fix.position, track.position].map(|p| GeoPoint::from(p).to_ecef());
    let length_m = f64::from(emitter.description.fields.length_m.unwrap_or(0));
    let reach_m = length_m + speed_mps * emitter.compute_age_s(cycle);
    let distance_m = own.distance_m(other);
    let margin_m = MAX_SWING_M.max(3.0 * f64::from(track.accuracy_m));
    (distance_m > reach_m + margin_m && contradicts_fix(emitter, store))
        .then(|| round_offset_m(distance_m))
}

fn round_offset_m(distance_m: f64) -> u32 {
    ((distance_m / OFFSET_STEP_M).round() * OFFSET_STEP_M) as u32
}

/// Moves the prediction of the coasting radar track that `emitter` carries to where the picture
/// shows it, so that a radar which finds the target there resumes that track.
pub fn steer_carried_track(emitter: &Emitter, store: &mut Store, cycle: Cycle) -> Option<()> {
    let is_carrying = emitter.is_self_reported() && emitter.is_trusted();
    let handle = store.tracks.resolve_label(emitter.label.filter(|_| is_carrying)?)?;
    let own = predict_in_plane(emitter, store, cycle).filter(|_| emitter.fix_count > 0)?;
    let track = Some(&mut store.tracks[handle]).filter(|track| track.is_coasting(cycle))?;
    let data = track.data.as_mut()?;
    let previous = track.carrying_fix.as_deref().filter(|fix| fix.data_cycle == data.cycle);
    let radar_velocity_mps =
        previous.map_or(data.fused.estimate.velocity_mps, |fix| fix.radar_velocity_mps);
    let elapsed_s = cycle.cycles_since(data.cycle) as f64;
    data.fused.estimate.position_m = add_scaled(own.position_m, -elapsed_s, own.velocity_mps);
    data.fused.estimate.velocity_mps = own.velocity_mps;
    let fix = TrackData { cycle, fused: own.into() };
    track.carrying_fix =
        Some(Box::new(CarryingFix { fix, data_cycle: data.cycle, radar_velocity_mps }));
    Some(())
}

/// Records on the radar track of a ship that the current fix of its `emitter` fits it.
pub fn record_confirmation(emitter: &Emitter, store: &mut Store, cycle: Cycle) {
    if emitter.fix.domain == Domain::Surface
        && emitter.misfit_count == 0
        && !emitter.is_silent()
        && let Some(handle) = emitter.label.and_then(|label| store.tracks.resolve_label(label))
    {
        store.tracks[handle].transponder = Some((emitter.id, cycle));
    }
}

/// Returns whether watching radars should detect `emitter`.
pub fn is_covered(emitter: &Emitter, store: &Store, survey: &Survey, cycle: Cycle) -> bool {
    predict_in_plane(emitter, store, cycle).is_some_and(
        |Estimate { position_m, domain, .. }| {
            let radars = survey.coverage.list_radars(position_m, domain);
            let others =
                radars.filter(|r| split_vector(subtract(position_m, r.position_m)).0 > MIN_RANGE_M);
            // The weight of a radar follows the share of its tracks that are bound, so it needs some.
            // An empty list shows an absence only after the first scan and its latency.
            let get_weight = |coverage: &Coverage| match store.radars.get(&coverage.radar) {
                Some(radar)
                    if radar.count_tracks() == 0
                        && radar.sensor.is_some_and(|s| s.unscanned_percent == 0) =>
                {
                    -libm::log(radar.detection[domain as usize].get_miss_probability())
                }
                _ => coverage.weights[domain as usize],
            };
            others.map(get_weight).sum::<f64>() >= MIN_COVERAGE_WEIGHT
        },
    )
}

fn predict_in_plane(emitter: &Emitter, store: &Store, cycle: Cycle) -> Option<Estimate> {
    let point = GeoPoint::from(emitter.fix.position).to_ecef();
    let chart = store.atlas.find_chart(point)?;
    (chart.plane.measure_distance_m(point) < MAX_PLANE_DISTANCE_M)
        .then(|| chart.embed_estimate(emitter.predict_estimate(&chart.plane, cycle)))
}

fn get_slot(store: &Store, emitter: &Emitter, handle: Handle) -> Slot {
    let is_ais_aircraft =
        emitter.fix.domain == Domain::Air && matches!(emitter.id, TransponderId::Mmsi(_));
    let data = store.tracks[handle].data.as_ref();
    (handle, is_ais_aircraft && data.is_some_and(|data| data.fused.estimate.domain == Domain::Air))
}

fn assign_rows(rows: &[Row], emitters: &Emitters) -> Vec<Option<Choice>> {
    let find_confirmed_slot = |row: &Row| {
        let bound = row.choices.iter().find(|choice| Some(choice.id) == emitters[row.key].label)?;
        (bound.has_data && bound.fit_score > 0.0).then_some(bound.slot)
    };
    let confirmed_slots: FxHashSet<_> = rows.iter().filter_map(find_confirmed_slot).collect();
    let (mut columns, mut candidates) = (FxHashMap::<Slot, u32>::default(), Vec::new());
    for (row, Row { key, choices, .. }) in (0..).zip(rows) {
        let emitter = &emitters[*key];
        let has_own_track = emitter.label.is_none() && emitter.get_listed_id().is_some();
        for choice in choices {
            let column_count = columns.len() as u32;
            let column = *columns.entry(choice.slot).or_insert(column_count);
            // A false merge ends an ID, so it also needs its margin over the bound emitter.
            let is_displacing = has_own_track && confirmed_slots.contains(&choice.slot);
            let margin = if is_displacing { EARLY_MERGE_SCORE } else { 0.0 };
            candidates.push(Candidate { row, column, gain: choice.score - margin });
        }
    }
    let assigned = solve_assignment(rows.len(), columns.len(), &candidates);
    let find_choice = |(row, column): (&Row, Option<u32>)| {
        row.choices.iter().find(|choice| Some(columns[&choice.slot]) == column).copied()
    };
    rows.iter().zip(assigned).map(find_choice).collect()
}

/// A manoeuvre since an old fix can explain any track nearby, so such a fit waits for the next fix.
fn is_clear(row: &Row, choice: &Choice) -> bool {
    let others = row.choices.iter().filter(|other| other.handle != choice.handle);
    let margin = choice.score - others.fold(0.0, |best, other| other.score.max(best));
    margin >= EARLY_MERGE_SCORE && choice.is_clear_fit
}

fn apply_choice(emitter: &mut Emitter, row: &Row, choice: Option<Choice>, cycle: Cycle) {
    let old_label = emitter.label;
    emitter.is_examined = true;
    emitter.doubt_cycle = choice.and(emitter.doubt_cycle.or(Some(cycle)));
    // A false merge ends an ID, so a first binding that is in doubt waits for a further fix.
    let may_wait = old_label.is_none()
        && (emitter.doubt_cycle > Some(cycle - MAX_DOUBT_CYCLES) || !row.is_tested);
    let choice = choice.filter(|choice| !may_wait || is_clear(row, choice));
    emitter.label = choice.map(|choice| choice.id);
    if emitter.label.is_some() {
        emitter.doubt_cycle = None;
    } else if let Some(label) = old_label {
        // If another emitter of its address has taken the track, this one may have stopped.
        emitter.fix_count = emitter.fix_count.min(1);
        (emitter.origin, emitter.history) =
            (Some(TrackOrigin::SplitFrom(label)), History::default());
    }
    if emitter.label != old_label {
        emitter.misfit_count = 0;
    }
    if row.is_tested {
        let elapsed_s = emitter.time.seconds_since(emitter.scored_time).round() as u64;
        // The vessel that a beacon has left can return to it, which is then an encounter.
        let left_id =
            old_label.filter(|_| emitter.label.is_none() && emitter.id.is_distress_beacon());
        for age_cycles in (0..elapsed_s.clamp(1, MAX_FIX_WEIGHT_CYCLES)).rev() {
            let costs = row
                .choices
                .iter()
                .filter(|choice| choice.has_data && Some(choice.id) != left_id)
                .map(|choice| (choice.id, cycle + 1, choice.cost));
            emitter.history.add_cycle(cycle - age_cycles, costs);
        }
        let misfit = choice.filter(|choice| choice.fit_score <= 0.0);
        emitter.misfit_count = misfit.map_or(0, |_| emitter.misfit_count + 1);
        let distance_m = misfit.map_or(0.0, |choice| choice.distance_m);
        if (distance_m - f64::from(emitter.offset_m)).abs() >= OFFSET_STEP_M {
            emitter.offset_m = round_offset_m(distance_m);
        }
    }
    emitter.scored_time = emitter.time;
}

impl Context<'_> {
    fn create_row(&self, key: EmitterKey, emitter: &Emitter) -> Row {
        let bound = emitter.label.and_then(|label| self.store.tracks.resolve_label(label));
        let bound = bound.and_then(|handle| Some((handle, self.store.tracks[handle].id?)));
        let is_testable = (emitter.fix_count > 0 && !emitter.is_silent())
            || emitter.has_predicted_track(self.cycle);
        let own = predict_in_plane(emitter, self.store, self.cycle).filter(|_| is_testable);
        let tested = bound.map(|(handle, _)| handle).filter(|&h| own.is_some() && self.has_data(h));
        // An ended track keeps its emitter, which gives its ID to the track that resumes it.
        let may_move = bound.is_none_or(|(handle, _)| !self.store.tracks[handle].has_ended);
        let mut choices = (own.filter(|_| may_move))
            .map_or_else(SmallVec::new, |own| self.list_choices(emitter, &own.into(), tested));
        // If only the velocity fits, the position is false, and can pass any other track.
        if emitter.disagrees()
            && choices.iter().any(|c| Some(c.handle) == tested && c.cost <= MAX_CLEAR_COST)
        {
            let is_new =
                |handle| self.store.tracks[handle].fresh_since > emitter.scored_time.to_cycle();
            choices.retain(|choice| choice.cost <= MAX_CLEAR_COST || is_new(choice.handle));
        }
        if let Some((handle, id)) = bound.filter(|_| tested.is_none()) {
            let (score, cost) = (UNTESTED_SCORE, NEUTRAL_COST);
            choices.retain(|choice| choice.handle != handle);
            choices.push(Choice {
                handle,
                slot: get_slot(self.store, emitter, handle),
                id,
                fit_score: score,
                score,
                cost,
                is_clear_fit: true,
                distance_m: 0.0,
                has_data: false,
            });
        }
        let is_new = emitter.time != emitter.scored_time || !emitter.is_examined;
        Row { key, choices, is_tested: is_new && (bound.is_none() || tested.is_some()) }
    }

    /// A restored track has no inputs, and may have the position of its transponder.
    fn has_data(&self, handle: Handle) -> bool {
        let track = &self.store.tracks[handle];
        !track.is_coasting(self.cycle) && !track.inputs.is_empty()
    }

    fn find_measurement(&self, handle: Handle) -> Option<Measurement> {
        let track = self.store.tracks.states.get(handle).filter(|track| track.is_published)?;
        Some(track.data?.predict_to(self.cycle))
    }

    /// Scores the `bound` track, and unless that fits well the others nearby.
    fn list_choices(
        &self,
        emitter: &Emitter,
        own: &Measurement,
        bound: Option<Handle>,
    ) -> SmallVec<[Choice; 2]> {
        // A beacon within a hull's length of a vessel can be in the water.
        let is_beacon = emitter.id.is_distress_beacon();
        let shares = if is_beacon { Shares::default() } else { Shares::PRIOR };
        let fit_track = |handle| {
            let measurement = self.find_measurement(handle)?;
            Some((handle, measurement, compute_fit(own, &measurement, shares)))
        };
        let mut candidates: SmallVec<[_; 8]> = bound.and_then(fit_track).into_iter().collect();
        if candidates.first().is_none_or(|(.., fit)| fit.cost > NEUTRAL_COST) {
            // A radar without the air domain reports a low aircraft as a ship.
            let crosses_domains = self.survey.has_uncertain_domain
                && own.estimate.altitude_m.is_some_and(|m| m < MAX_CROSS_DOMAIN_ALTITUDE_M);
            // A track without data fits many emitters, and must not draw one from its track.
            let is_available = |handle| {
                let is_free = || !self.holders.contains_key(&get_slot(self.store, emitter, handle));
                if emitter.has_predicted_track(self.cycle) {
                    // A track that had data at the time of the fix has been tested against it.
                    let is_new = self.store.tracks[handle].fresh_since > emitter.time.to_cycle();
                    return self.has_data(handle) && is_new && is_free();
                }
                self.has_data(handle) || (emitter.label.is_none() && is_free())
            };
            let find_measurement = |h| self.find_measurement(h).filter(|_| is_available(h));
            for handle in
                self.gater.list_nearest(own, crosses_domains, CANDIDATE_COUNT, find_measurement)
            {
                if candidates.iter().all(|&(other, ..)| other != handle) {
                    candidates.extend(fit_track(handle));
                }
            }
        }
        let fits: SmallVec<[Fit; 8]> = candidates.iter().map(|&(.., fit)| fit).collect();
        let local_density = compute_local_density(&fits);
        let create_choice = |&(handle, other, fit): &(Handle, Measurement, Fit)| {
            let id = self.store.tracks[handle].id?;
            if bound != Some(handle)
                && self.is_encounter(emitter, handle, [&own.estimate, &other.estimate])
            {
                return None;
            }
            let fit_score = self.score_fit(handle, [own, &other], fit, local_density)?;
            let history_score = emitter.history.get_score(id, self.cycle + 1);
            let offset_m = subtract(own.estimate.position_m, other.estimate.position_m);
            let (mut score, mut cost) = (fit_score + history_score, fit.cost);
            if is_beacon {
                // A beacon can leave its vessel, so earlier fits do not outweigh its position.
                score = score.min(fit_score);
                if cost > MAX_CLEAR_COST && split_vector(offset_m).0 > MAX_SWING_M {
                    return None;
                }
            } else if bound == Some(handle) {
                // A false position leaves the velocity, and the history, as evidence of the binding.
                let Estimate { position_m, altitude_m, .. } = other.estimate;
                let moved = Estimate { position_m, altitude_m, ..own.estimate };
                cost = cost.min(compute_fit(&moved.into(), &other, Shares::PRIOR).cost);
                if cost <= MAX_CLEAR_COST || emitter.fix.interval_s <= MAX_CONFIRMATION_INTERVAL_S {
                    score = score.max(libm::log(FALSE_POSITION_SHARE) + history_score);
                }
            }
            // A ship that leaves its berth soon sends a new fix, so that manoeuvre is never assumed.
            let is_clear_fit = cost <= MAX_CLEAR_COST
                && (emitter.fix.interval_s <= MAX_CONFIRMATION_INTERVAL_S
                    || self.matches_motion(emitter, handle, [&own.estimate, &other.estimate]));
            Some(Choice {
                handle,
                slot: get_slot(self.store, emitter, handle),
                id,
                fit_score,
                score,
                cost,
                is_clear_fit,
                distance_m: split_vector(offset_m).0,
                has_data: self.has_data(handle),
            })
        };
        candidates.iter().filter_map(create_choice).collect()
    }

    /// Returns whether `own`, the fix of `emitter`, explains the velocity of the track with `estimate`,
    /// and also its displacement since its first data, if that is newer than the fix.
    fn matches_motion(
        &self,
        emitter: &Emitter,
        handle: Handle,
        [own, estimate]: [&Estimate; 2],
    ) -> bool {
        let compute_displacement_chi_square = |first: &BoundaryData| {
            let elapsed_s = self.cycle.cycles_since(first.cycle) as f64;
            let Estimate { velocity_mps, velocity_variance, .. } = *own;
            let start = Estimate { velocity_mps, velocity_variance, ..first.measurement.estimate };
            let expected = predict_straight(&start, elapsed_s);
            let covariance = expected.position_covariance.add(estimate.position_covariance);
            let offset_m = subtract(estimate.position_m, expected.position_m);
            (elapsed_s <= own.observation_age_s).then(|| covariance.compute_chi_square(offset_m))
        };
        let first_data = self.store.tracks[handle].first_data.as_deref();
        let change_mps = split_vector(subtract(estimate.velocity_mps, own.velocity_mps)).0;
        let gate = if emitter.doubt_cycle.is_some() { RETEST_VELOCITY_GATE } else { VELOCITY_GATE };
        change_mps.powi(2) <= gate * (estimate.velocity_variance + own.velocity_variance)
            && first_data.and_then(compute_displacement_chi_square) <= Some(DISPLACEMENT_GATE)
    }

    /// Returns whether the track with `estimate` is a vessel that `emitter` meets: one below a
    /// helicopter, or the rescuer of a beacon. It can fit exactly, but did not at an earlier fix.
    fn is_encounter(
        &self,
        emitter: &Emitter,
        handle: Handle,
        [own, estimate]: [&Estimate; 2],
    ) -> bool {
        let is_above_vessel = emitter.fix.domain == Domain::Air
            && estimate.domain == Domain::Surface
            && split_vector(estimate.velocity_mps).0 <= MAX_SHIP_SPEED_MPS;
        if !is_above_vessel && !emitter.id.is_distress_beacon() {
            return false;
        }
        // A distant track thus stays out of the history, which excludes it at each later fix.
        let sigma_m = own.position_covariance.add(estimate.position_covariance).trace().sqrt();
        let distance_m = split_vector(subtract(own.position_m, estimate.position_m)).0;
        distance_m > ENCOUNTER_MARGIN_M + ENCOUNTER_SIGMA_COUNT * sigma_m
            || self.was_elsewhere(emitter, handle)
    }

    /// Returns whether the track has been tested against `emitter`, and was no candidate at its last fix.
    fn was_elsewhere(&self, emitter: &Emitter, handle: Handle) -> bool {
        let track = &self.store.tracks[handle];
        // A gap in the data of the track does not invalidate the tests before `absent_since`.
        let was_tested_before_gap = emitter.history.get_first_cycle().is_some_and(|first_cycle| {
            first_cycle.max(track.known_since) + MAX_PUBLICATION_CYCLES < track.absent_since
        });
        let data_since = if was_tested_before_gap { track.known_since } else { track.fresh_since };
        data_since + MAX_PUBLICATION_CYCLES < emitter.scored_time.to_cycle()
            && track.id.is_some_and(|id| emitter.history.excludes_track(id))
    }

    /// Returns the log-likelihood ratio that the track is the transmitter, against its being
    /// another target while no radar holds the transmitter at that position.
    fn score_fit(
        &self,
        handle: Handle,
        [own, other]: [&Measurement; 2],
        fit: Fit,
        local_density: f64,
    ) -> Option<f64> {
        let sources = self.store.tracks[handle].sources.iter();
        let radar = sources.filter_map(|source| self.store.radars.get(&source.radar)).next()?;
        let prior = self.survey.compute_prior(radar, &own.estimate);
        let missed_share = libm::exp(-prior.expected_support).max(FALSE_POSITION_SHARE);
        let is_cross_domain =
            own.estimate.domain == Domain::Air && other.estimate.domain == Domain::Surface;
        let score = fit.log_density
            - libm::log((prior.target_density + local_density) * missed_share)
            - if is_cross_domain { CROSS_DOMAIN_COST } else { 0.0 }
            - if self.has_data(handle) { 0.0 } else { EARLY_MERGE_SCORE };
        Some(score.max(-1e3))
    }
}
