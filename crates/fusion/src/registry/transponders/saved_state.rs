//! What the next root merge needs to know of the identities in a picture, and how it restores them.

use trackmesh_types::{
    Cycle, DatedDescription, Description, Domain, Fix, Picture, SavedStatements, SavedTransponder,
    Scope, StateRecord, StateTableId, StatementPeriod, Table, Track, TrackId, Transponder,
    TransponderId, TransponderStatus, UnixTime,
};

use super::{
    Transponders,
    emergency_flag::EmergencyFlag,
    evidence::{Bond, Evidence, MIN_MISFIT_COUNT, Pairing, SavedCandidate},
    statements::Statements,
    transmitter::{MIN_UNSEEN_CYCLES, RadarObservation, Transmitter, compute_last_observation},
};
use crate::{
    registry::{pin::EchoPeriod, store::Store, track::TrackState},
    transponder::DistressSources,
};

/// The reporting intervals of ADS-B, and then of AIS. They serve a picture without control state.
const STANDARD_INTERVALS_S: [u8; 5] = [1, 10, 30, 60, 180];
/// The longest interval of a ship under way.
const RESTORED_AIS_INTERVAL_S: u8 = 30;
/// A picture omits the time of a fix while fixes are this frequent and this new, which is no older
/// than radar data can be on its arrival.
const MAX_UNSAVED_FIX_AGE_S: f64 = 3.0;

/// A record of `StateTableId::Transmitters` has these bits, and then the fields of a `SavedCandidate`
/// for each plausible one. A track without a record has neither.
const LACKS_OWN_ID: i64 = 1;
const HAS_DRIFTED: i64 = 2;
const IS_BOUND_BY_HAND: i64 = 4;
/// A balance is saved in these steps, so that it rarely changes.
const BALANCE_STEP_S: f64 = 20.0;

/// The transmitter that a track shows.
pub struct ShownTransmitter {
    record: SavedTransponder,
    /// Of its shown callsign and squawk.
    periods: [Option<StatementPeriod>; 2],
    /// Empty if it needs no record in the root state.
    state_fields: Vec<i64>,
}

impl ShownTransmitter {
    pub fn new(
        transmitter: &Transmitter,
        track: TrackId,
        periods: [Option<StatementPeriod>; 2],
        store: &Store,
        cycle: Cycle,
    ) -> Self {
        let Transmitter { fix, is_position_shown, .. } = *transmitter;
        let heard_time = match is_position_shown {
            true => transmitter.heard_time,
            false => transmitter.heard_time.max(transmitter.contact_time),
        };
        let age_s = cycle.start_time().seconds_since(heard_time);
        let is_time_needed = match is_position_shown {
            true => transmitter.radar_observation.is_some() || heard_time != transmitter.time,
            false => f64::from(fix.interval_s).max(age_s) > MAX_UNSAVED_FIX_AGE_S,
        };
        let fix_cycle = is_time_needed.then(|| heard_time.to_cycle());
        let record = SavedTransponder { track, interval_s: fix.interval_s, fix_cycle };
        Self { record, periods, state_fields: encode_state(transmitter, store) }
    }
}

fn encode_state(transmitter: &Transmitter, store: &Store) -> Vec<i64> {
    let has_drifted = transmitter.disagrees() && !transmitter.has_jumped;
    let bits = LACKS_OWN_ID * i64::from(!transmitter.owns_id)
        + HAS_DRIFTED * i64::from(has_drifted)
        + IS_BOUND_BY_HAND * i64::from(transmitter.is_bound_by_hand);
    let candidates = transmitter.evidence.candidates.iter().filter(|pairing| {
        pairing.is_plausible() && (transmitter.is_position_shown || pairing.is_neighbour)
    });
    let encode_candidate = |pairing: &Pairing| {
        let id = store.tracks.states.get(pairing.last.track)?.id?;
        let step_count = (pairing.balance_s / BALANCE_STEP_S).floor() as i64;
        Some([id.0 as i64, step_count, pairing.is_neighbour.into()])
    };
    let mut fields = Vec::from_iter(candidates.filter_map(encode_candidate).flatten());
    if bits != 0 || !fields.is_empty() {
        fields.insert(0, bits);
    }
    fields
}

fn restore_state(transmitter: &mut Transmitter, record: StateRecord, store: &Store) {
    transmitter.owns_id = record.get(0) & LACKS_OWN_ID == 0;
    transmitter.has_jumped &= record.get(0) & HAS_DRIFTED == 0;
    transmitter.is_bound_by_hand = record.get(0) & IS_BOUND_BY_HAND != 0;
    let (candidates, _) = record.fields.get(1..).unwrap_or_default().as_chunks();
    let decode_candidate = |&[id, step_count, is_neighbour]: &[i64; 3]| {
        Some(SavedCandidate {
            track: store.tracks.resolve_label(TrackId(id as u64))?,
            balance_s: step_count as f64 * BALANCE_STEP_S,
            is_neighbour: is_neighbour != 0,
        })
    };
    transmitter.evidence.saved_candidates =
        candidates.iter().filter_map(decode_candidate).collect();
}

pub fn save_identities(
    picture: &mut Picture,
    mut transmitters: Vec<ShownTransmitter>,
    statements: &Statements,
) {
    transmitters.sort_unstable_by_key(|shown| shown.record.track);
    let states = transmitters.iter_mut().filter(|shown| !shown.state_fields.is_empty());
    let states =
        states.map(|shown| (shown.record.track.0, std::mem::take(&mut shown.state_fields)));
    picture.root_state.set_table(StateTableId::Transmitters, states.collect());
    // No other track has an identity.
    let ids = transmitters.iter().map(|shown| shown.record.track);
    let mut ids = Vec::from_iter(ids.chain(statements.list_described_tracks()));
    ids.sort_unstable();
    ids.dedup();
    let mut transmitters = transmitters.into_iter().peekable();
    let (mut transponders, mut records) = (Vec::new(), Vec::new());
    for track in ids.iter().filter_map(|&id| picture.find_track(id)) {
        let Some(identity) = &track.identity else { continue };
        let shown = transmitters.next_if(|shown| shown.record.track == track.id);
        transponders.extend(shown.as_ref().map(|shown| shown.record));
        let transponder_periods = shown.map_or([None; 2], |shown| shown.periods);
        let radar_periods = (statements.find_description(track.id))
            .map_or([None; 2], |stated| stated.list_shown_periods(&identity.description));
        if [transponder_periods, radar_periods] != [[None; 2]; 2] {
            records.push(SavedStatements { track: track.id, transponder_periods, radar_periods });
        }
    }
    picture.control_state.transponders = Table::from_sorted(transponders).unwrap_or_default();
    picture.control_state.statements = Table::from_sorted(records).unwrap_or_default();
}

impl Transponders {
    /// Pins the tracks of `saved` that show a transponder, and adds those without radar sources.
    pub(super) fn restore_identities(&mut self, store: &mut Store, saved: &Picture) {
        for track in saved.tracks.iter().filter(|track| track.identity.is_some()) {
            self.statements.restore_track(track, saved);
            let Some(mut transmitter) = restore_transmitter(track, saved) else { continue };
            let states = saved.root_state.get_table(StateTableId::Transmitters);
            if let Some(record) = states.find_record(track.id.0) {
                restore_state(&mut transmitter, record, store);
            }
            let handle = store.tracks.resolve_label(track.id).unwrap_or_else(|| {
                let (id, is_published) = (Some(track.id), store.scope == Scope::Global);
                store.tracks.insert_track(TrackState { id, is_published, ..Default::default() })
            });
            let key = self.insert_transmitter(transmitter);
            store.tracks.pin_track(handle, key);
        }
        self.follow_tracks(store);
    }
}

fn restore_transmitter(track: &Track, saved: &Picture) -> Option<Transmitter> {
    use TransponderStatus::*;
    let (identity, cycle) = (track.identity.as_ref()?, saved.cycle);
    let transponder = identity.transponder?;
    let record = saved.control_state.transponders.find_record(track.id.0);
    let mut fix = Fix {
        domain: if track.domain == Domain::Air { Domain::Air } else { Domain::Surface },
        position: track.position,
        velocity_dm_s: None,
        altitude_m: None,
        interval_s: 0,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: transponder.is_on_ground,
        is_altitude_geometric: transponder.is_altitude_geometric,
        distress: transponder.distress.filter(|_| !identity.description.explains_emergency_flag()),
    };
    fix.interval_s =
        record.map_or_else(|| infer_interval_s(track, transponder, fix), |r| r.interval_s);
    let observation_age_s = saved.find_observation_age_s(track);
    let (fix, time) =
        compute_last_observation(&Track { observation_age_s, ..track.clone() }, cycle, fix);
    let is_silent = transponder.status == Silent && !track.sources.is_empty();
    let fix_cycle = record.and_then(|record| record.fix_cycle);
    let is_position_shown = track.sources.is_empty()
        || identity.is_self_reported()
        || (is_silent && record.is_some() && fix_cycle.is_none());
    let heard_time = match fix_cycle {
        Some(fix_cycle) => fix_cycle.start_time(),
        None if is_silent && !is_position_shown => time.add_seconds(-fix.compute_timeout_s() - 1.0),
        None => time,
    };
    let fields = Description { has_military_emergency: false, ..identity.description.clone() };
    let description = match saved.control_state.statements.find_record(track.id.0) {
        Some(r) => DatedDescription::restore_fields(&fields, r.transponder_periods),
        None => DatedDescription::new(fields, Cycle(0)),
    };
    let count_if = |status, count| if transponder.status == status { count } else { 0 };
    let bond = (!track.sources.is_empty()).then(|| Bond {
        is_confirmed: transponder.status != Probable,
        is_established: transponder.status != Probable,
        misfit_count: count_if(Disagrees, MIN_MISFIT_COUNT),
        offset_m: transponder.offset_m,
        ..Bond::new((cycle + 1).start_time())
    });
    // `track` shows no distress, so each flag from before its present squawk is obsolete.
    let [_, squawk_period] = description.list_shown_periods(&identity.description);
    let change_cycle = squawk_period.filter(|it| it.is_change).map(|it| it.first_cycle);
    let squawk_cycle = match identity.description.explains_emergency_flag() {
        true => Some(cycle),
        false => change_cycle.filter(|_| fix.distress.is_none()),
    };
    let mut distress_sources = DistressSources::default();
    distress_sources.record_state(None, fix.distress, time);
    Some(Transmitter {
        distress_sources,
        emergency_flag: EmergencyFlag { flag_cycle: Cycle(0), squawk_cycle },
        distress_time: cycle.start_time(),
        other_address: transponder.other_address,
        is_time_known: track.find_known_observation_age_s().is_some(),
        radar_observation: (!is_position_shown || fix_cycle.is_some())
            .then(|| RadarObservation::new(track, cycle)),
        heard_time,
        is_position_shown,
        first_time: UnixTime(0),
        listening_cycle: cycle,
        description,
        is_description_restored: record.is_none(),
        owns_id: true,
        has_jumped: transponder.status == Disagrees,
        evidence: Evidence {
            bond,
            tested_cycles: Some((Cycle(0), cycle)),
            scored_time: time,
            first_cycle: Some(Cycle(0)),
            ..Evidence::default()
        },
        echo_period: (bond.filter(|bond| bond.is_confirmed))
            .map(|_| EchoPeriod { first_cycle: Cycle(0), last_cycle: cycle }),
        unseen_cycle_count: count_if(Unseen, MIN_UNSEEN_CYCLES),
        identity: Some(identity.clone()),
        ..Transmitter::new(transponder.id, fix, time)
    })
}

/// Returns an interval with which `fix` is never fresher than the one behind `track`.
fn infer_interval_s(track: &Track, transponder: Transponder, fix: Fix) -> u8 {
    let is_ais = matches!(transponder.id, TransponderId::Mmsi(_));
    let intervals_s = &STANDARD_INTERVALS_S[usize::from(is_ais)..];
    let compute_coasting_age_s =
        |&interval_s: &u8| Fix { interval_s, ..fix }.compute_coasting_age_s();
    let fresh_age_s = f64::from(track.observation_age_s.saturating_sub(track.age_cycles));
    let interval_s = if !track.sources.is_empty() && !track.is_self_reported() {
        // The ages are those of the radars, so the interval only decides when it falls silent.
        is_ais.then_some(RESTORED_AIS_INTERVAL_S)
    } else if track.is_stale() {
        (1..=u8::MAX).rfind(|interval_s| compute_coasting_age_s(interval_s) <= fresh_age_s)
    } else {
        let mut candidates_s = intervals_s.iter().copied().chain(180..=u8::MAX);
        candidates_s.find(|interval_s| compute_coasting_age_s(interval_s).round() >= fresh_age_s)
    };
    interval_s.unwrap_or(intervals_s[0])
}
