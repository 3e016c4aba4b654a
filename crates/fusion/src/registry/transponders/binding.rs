//! Moves radar sources to and from the track of a transmitter, according to its evidence.
//!
//! A binding that no later fix has tested ends no ID that is older than that of the transmitter.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, EndReason, TrackOrigin};

use super::{
    Transponders,
    association::find_echo,
    comparer::has_radar_data,
    comparison::FixKind,
    evidence::{Bond, Pairing, Step},
    manual::is_binding_forbidden,
};
use crate::{
    association::{
        assignment::{Candidate, solve_assignment},
        choice::EARLY_MERGE_SCORE,
        history::NEUTRAL_COST,
    },
    registry::{pin::TransmitterKey, store::Store, survey::Survey, track::Handle},
};

/// Up to this speed, a track that is not known to fly can be a vessel below a helicopter.
const MAX_ESCORT_SPEED_MPS: f64 = 15.0;
/// A radar track is bound on an earlier fix only while it is this young.
const MAX_YOUNG_CYCLES: u64 = 10;
/// A transmitter that disagrees with its own track overcomes the coexistence with another one by
/// fitting it for this long. A false position that passes a track does not.
const MIN_EXCHANGE_S: f64 = 8.0;

impl Transponders {
    pub(super) fn bind_candidates(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        steps: &[(TransmitterKey, Step)],
        cycle: Cycle,
    ) {
        let is_published = |store: &Store, handle| store.tracks[handle].is_published;
        self.bind_selected_candidates(store, survey, steps, cycle, is_published);
    }

    /// Binds the transmitters of `steps` to their best candidates among the tracks that `is_selected`.
    pub(super) fn bind_selected_candidates(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        steps: &[(TransmitterKey, Step)],
        cycle: Cycle,
        is_selected: impl Fn(&Store, Handle) -> bool,
    ) {
        let (mut columns, mut candidates) = (FxHashMap::<Handle, u32>::default(), Vec::new());
        let mut pairings = FxHashMap::default();
        for (row, &(key, step)) in (0..).zip(steps) {
            for pairing in &self.transmitters[key].evidence.candidates {
                let track = pairing.last.track;
                if store.tracks.states.contains_key(track)
                    && is_selected(store, track)
                    && self.may_bind(store, key, pairing, step, cycle)
                {
                    let column_count = columns.len() as u32;
                    let column = *columns.entry(track).or_insert(column_count);
                    candidates.push(Candidate { row, column, gain: pairing.last.score });
                    pairings.insert((row, column), *pairing);
                }
            }
        }
        let mut changed_tracks = FxHashSet::default();
        let assignment = solve_assignment(steps.len(), columns.len(), &candidates);
        for ((row, &(key, step)), column) in (0..).zip(steps).zip(assignment) {
            let Some(pairing) = column.map(|column| pairings[&(row, column)]) else { continue };
            let tracks = [Some(pairing.last.track), store.tracks.find_pinned_track(key)];
            if tracks.iter().flatten().all(|track| !changed_tracks.contains(track)) {
                changed_tracks.extend(tracks.into_iter().flatten());
                self.bind_track(store, survey, key, pairing, step, cycle);
            }
        }
    }

    fn may_bind(
        &self,
        store: &Store,
        key: TransmitterKey,
        pairing: &Pairing,
        step: Step,
        cycle: Cycle,
    ) -> bool {
        let (transmitter, track) = (&self.transmitters[key], pairing.last.track);
        // The evidence of both transmitters concerns the target that the track had before its gap.
        let has_untested_holder = store.tracks[track].pin.is_some_and(|pin| {
            self.transmitters[pin.transmitter].has_untested_resumption(&store.tracks[track], cycle)
        });
        let is_vacant = has_untested_holder
            && transmitter.time.to_cycle() >= store.tracks[track].fresh_since
            && pairing.is_corroborated()
            && pairing.fits_clearly(step.kind);
        if !has_radar_data(store, track, cycle)
            || !pairing.fits(step.kind)
            || is_binding_forbidden(store, key, track)
            || self.may_be_escorted_vessel(store, pairing)
            || !(is_vacant || self.may_displace_holder(store, pairing))
        {
            return false;
        }
        let own_track = store.tracks.find_pinned_track(key);
        if let Some(bond) =
            transmitter.evidence.bond.filter(|_| find_echo(store, key, cycle).is_some())
        {
            let is_exchanged = bond.disagrees()
                && transmitter.time.seconds_since(pairing.fit_since) >= MIN_EXCHANGE_S;
            let is_better = bond.disagrees()
                || !bond.is_confirmed
                    && bond.pairing.is_some_and(|own| pairing.is_much_better(&own));
            return !transmitter.has_jumped
                && pairing.is_corroborated()
                && pairing.fits_clearly(step.kind)
                && (is_exchanged || (is_better && pairing.balance_s >= 0.0));
        }
        if (pairing.balance_s < 0.0 && !is_vacant)
            || own_track.is_some_and(|own| !store.have_disjoint_radars(own, track))
        {
            return false;
        }
        if pairing.is_corroborated() {
            return true;
        }
        let is_young = store.tracks[track].fresh_since + MAX_YOUNG_CYCLES >= cycle;
        let rivals = transmitter.evidence.candidates.iter().filter(|other| {
            other.last.track != track && other.last.has_data && other.balance_s >= 0.0
        });
        let rival_score = rivals.fold(0.0, |best, other| other.last.score.max(best));
        let has_margin = pairing.last.score >= rival_score + EARLY_MERGE_SCORE;
        // After a partition, a track without an ID only holds the label of that partition.
        let has_content = |own: &Handle| {
            store.tracks[*own].id.is_some() || !store.tracks[*own].sources.is_empty()
        };
        let Some(own_track) = own_track.filter(has_content) else {
            // Such a binding ends no ID, and `probable` states its doubt. The second position of an
            // address may be a false one that has jumped onto another target.
            return self.keys[&transmitter.id].len() == 1
                && match step.kind {
                    FixKind::Frequent => pairing.fits_clearly(step.kind) && !pairing.is_crossing(),
                    FixKind::Rare => pairing.fits_clearly(step.kind),
                    FixKind::Late => {
                        has_margin || (pairing.last.is_past && pairing.fits_clearly(step.kind))
                    }
                };
        };
        // A radar often loses a target in a manoeuvre, which the restarted track then shows.
        let is_restart = store.tracks[own_track]
            .data
            .is_some_and(|data| data.cycle <= store.tracks[track].fresh_since);
        has_margin
            && (is_young || step.is_informative())
            && (pairing.fits_clearly(step.kind) || (is_restart && step.kind == FixKind::Frequent))
            && (store.tracks[track].id.is_none()
                || store.order_by_seniority([own_track, track])[0] == own_track)
    }

    /// A helicopter fits the vessel that it escorts as well as its own echo, so only a squawk that a
    /// radar states decides between them.
    fn may_be_escorted_vessel(&self, store: &Store, pairing: &Pairing) -> bool {
        let statement =
            store.tracks[pairing.last.track].id.and_then(|id| self.statements.find_description(id));
        pairing.last.is_cross_domain
            && pairing.last.speed_mps <= MAX_ESCORT_SPEED_MPS
            && statement.is_none_or(|statement| !statement.fields.has_transponder_reply())
    }

    /// Returns whether the track of `pairing` is free, or its transmitter has the weaker claim.
    /// Mean costs decide, so that the more frequent fixes have no advantage.
    fn may_displace_holder(&self, store: &Store, pairing: &Pairing) -> bool {
        let Some(pin) = store.tracks[pairing.last.track].pin else { return true };
        let holder = &self.transmitters[pin.transmitter];
        let is_weaker = |bond: Bond| {
            !holder.has_jumped
                && (bond.misfit_count > 0
                    || bond.pairing.is_some_and(|held| pairing.is_much_better(&held)))
        };
        pairing.is_corroborated()
            && (holder.is_silent() || holder.evidence.bond.is_some_and(is_weaker))
    }

    /// Returns whether the transmitter of `key` has never fitted its track well. It then leaves the
    /// ID to the radar sources.
    fn is_unfounded_holder(&self, key: TransmitterKey, cycle: Cycle) -> bool {
        let holder = &self.transmitters[key];
        let pairing = holder.evidence.bond.and_then(|bond| bond.pairing);
        !holder.owns_id
            && holder.classify_fix(cycle) != FixKind::Rare
            && pairing.is_some_and(|pairing| pairing.mean_cost > NEUTRAL_COST)
    }

    fn bind_track(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        key: TransmitterKey,
        mut pairing: Pairing,
        step: Step,
        cycle: Cycle,
    ) {
        let (track, has_echo) = (pairing.last.track, find_echo(store, key, cycle).is_some());
        let find_holder = |store: &Store| store.tracks[track].pin.map(|pin| pin.transmitter);
        if let Some(holder_key) = find_holder(store).filter(|&k| self.is_unfounded_holder(k, cycle))
        {
            self.dissolve_bond(store, survey, holder_key);
        }
        let holder_key = find_holder(store);
        let (address, track_id) = (self.transmitters[key].id, store.tracks[track].id);
        tracing::trace!(%cycle, scope = %store.scope, %address, ?track_id, ?pairing, "binding");
        // The ID of a neighbour has resumed with this echo, so only the radar sources may move.
        let echo_period = self.transmitters[key].echo_period;
        let is_neighbour = holder_key.is_none()
            && store.tracks[track].is_published
            && store.tracks.find_pinned_track(key).is_some()
            && echo_period
                .is_some_and(|period| period.excludes_resumed_track(&store.tracks[track]));
        if has_echo && holder_key.is_none() && !is_neighbour {
            self.dissolve_bond(store, survey, key);
        }
        let own_track = match (store.tracks.find_pinned_track(key), holder_key) {
            (None, None) => {
                store.tracks.pin_track(track, key);
                track
            }
            (Some(own_track), None) if is_neighbour && has_echo => {
                store.swap_radar_sources([track, own_track]);
                survey.index_track(store, track);
                own_track
            }
            (Some(own_track), None) if is_neighbour => {
                store.move_radar_sources(track, own_track);
                store.tracks.end_track(track, EndReason::Lost, store.open_cycle);
                own_track
            }
            (Some(own_track), None) => store.merge_pinned_track([own_track, track]),
            (own_track, Some(holder_key)) => {
                let own_track = own_track.unwrap_or_else(|| self.create_track(store, key));
                let holder = &mut self.transmitters[holder_key];
                // Its track is fresh, so it must not expire with the loss of these sources.
                if !has_echo && holder.has_expired(self.stale_limit_cycles) {
                    holder.adopt_radar_state(&store.tracks[track], cycle);
                    holder.successor_track = Some(own_track);
                }
                match has_echo {
                    true => store.swap_radar_sources([track, own_track]),
                    false => store.move_radar_sources(track, own_track),
                }
                survey.index_track(store, track);
                let holder = &mut self.transmitters[holder_key];
                holder.replace_bond(has_echo.then(|| Bond::new(step.now)));
                holder.owns_id = true;
                self.transmitters[key].owns_id = true;
                own_track
            }
        };
        survey.index_track(store, own_track);
        let transmitter = &mut self.transmitters[key];
        (pairing.last.track, pairing.balance_s) = (own_track, pairing.balance_s.max(0.0));
        let bond = Bond { pairing: Some(pairing), ..Bond::new(step.now) };
        transmitter.replace_bond(Some(bond));
        transmitter.evidence.candidates.retain(|other| other.last.track != track);
    }

    /// Separates a transmitter from the radar sources of its track. The ID stays with the
    /// transmitter, unless that has only been `probable` on an older track.
    pub(super) fn dissolve_bond(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        key: TransmitterKey,
    ) {
        let Some(mut track) = store.tracks.find_pinned_track(key) else { return };
        let transmitter = &mut self.transmitters[key];
        let (cycle, address, bond) = (store.open_cycle, transmitter.id, transmitter.evidence.bond);
        tracing::trace!(%cycle, scope = %store.scope, %address, ?bond, "dissolving");
        if transmitter.owns_id {
            track = store.split_radar_sources(track);
            survey.index_track(store, track);
        } else {
            store.tracks.unpin_track(key);
            transmitter.origin = store.tracks[track].id.map(TrackOrigin::SplitFrom);
        }
        let pairing = transmitter.evidence.bond.and_then(|bond| bond.pairing);
        if transmitter.evidence.bond.is_some_and(|bond| bond.is_confirmed) {
            transmitter.evidence.forget_coexistence();
        }
        transmitter.replace_bond(None);
        transmitter.evidence.candidates.extend(pairing.map(|mut pairing| {
            pairing.last.track = track;
            pairing
        }));
    }
}
