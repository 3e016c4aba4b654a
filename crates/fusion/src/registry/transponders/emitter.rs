//! One transmitter: its newest fix, its description, and the track that shows it.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{
    Covariance, Cycle, Domain, Estimate, Fix, GeoPoint, Identity, LocalPlane, NodeId, Picture,
    SavedTransponder, Scope, Track, TrackId, TrackOrigin, Transponder, TransponderId,
    TransponderStatus, UnixTime,
};

use crate::{
    association::history::History,
    estimate::{CovarianceExt, add_scaled, split_vector},
    model::motion::{compute_manoeuvre_error, compute_manoeuvre_probability, predict_straight},
    transponder::DatedDescription,
};

/// The errors of a fix, per axis. The velocities are by domain.
const POSITION_SIGMA_M: f64 = 10.0;
const VELOCITY_SIGMAS_MPS: [f64; 2] = [0.3, 2.0];
const UNKNOWN_VELOCITY_SIGMAS_MPS: [f64; 2] = [5.0, 120.0];
/// AIS states whole seconds, and ADS-B is dated by its arrival.
const TIME_SIGMA_S: f64 = 0.4;
/// ADS-B states a pressure altitude, which differs from the geometric one by this much and share.
const ALTITUDE_SIGMA_M: f64 = 100.0;
const ALTITUDE_SIGMA_SHARE: f64 = 0.03;
/// The distance between the antenna and the echo, per axis, as a share of the stated length.
const ANTENNA_SIGMA_SHARE: f64 = 0.25;
/// The reporting intervals of ADS-B, and then of AIS. They serve a picture without control state.
const STANDARD_INTERVALS_S: [u8; 5] = [1, 10, 30, 60, 180];
/// The longest interval of a ship under way.
const RESTORED_AIS_INTERVAL_S: u8 = 30;
/// A radar takes a few scans to start a track, so a position is unseen only after this long.
const MIN_UNSEEN_CYCLES: u32 = 10;
/// One fix can be an outlier, so it takes this many in succession to disagree.
pub const MIN_MISFIT_COUNT: u32 = 2;
/// A picture omits the time of a fix while fixes are this frequent and this new, which is no older
/// than radar data can be on its arrival.
const MAX_UNSAVED_FIX_AGE_S: f64 = 3.0;

slotmap::new_key_type! {
    pub struct EmitterKey;
}

/// The last observation of a radar track.
#[derive(Clone, Copy, Debug)]
pub struct RadarObservation {
    /// The last cycle in which the track was fresh.
    fresh_cycle: Cycle,
    accuracy_m: u32,
}

#[derive(Debug)]
pub struct Emitter {
    pub id: TransponderId,
    pub fix: Fix,
    pub time: UnixTime,
    /// If set, `fix` and `time` are those of this observation, and not the transmitter's.
    pub radar_observation: Option<RadarObservation>,
    /// The time of the transmitter's last fix, or of its last repetition of an inoperative one.
    pub heard_time: UnixTime,
    /// The time of its last message without a position, if its fixes had stopped.
    pub contact_time: UnixTime,
    /// Its stale radar track in the last picture, if that has data which outdates `fix`.
    pub newer_track: Option<Box<(Track, Cycle)>>,
    /// The last picture showed the position of `fix`.
    pub is_position_shown: bool,
    pub first_time: UnixTime,
    /// The fixes that this root merge has received.
    pub fix_count: u32,
    /// Up to this cycle, a newer fix would have reached this root merge.
    pub listening_cycle: Cycle,
    pub description: DatedDescription,
    /// `description` comes from a picture without control state, and may include statements of radars.
    pub is_description_restored: bool,
    /// The last picture showed a radar's value in place of one in `description`.
    pub has_hidden_field: bool,
    /// Those of the received descriptions that `description` includes.
    pub known_digests: SmallVec<[u16; 4]>,
    /// When a description was last asked for, and its digest.
    pub request: (Cycle, u16),
    /// The node that reports it. The others that hear it are paused. A picture does not name it.
    pub receiver: Option<NodeId>,
    /// The radar track that it is bound to.
    pub label: Option<TrackId>,
    /// The last `label` that was known to be an aircraft, whichever domain its radars state.
    pub aircraft_label: Option<TrackId>,
    /// The ID of its own track in the last picture.
    pub own_id: Option<TrackId>,
    /// A partition has inherited `own_id` from a picture of another scope, and has not listed it.
    pub is_inherited: bool,
    /// The oldest ID that receivers have brought from other root merges, until the next picture.
    pub foreign_id: Option<TrackId>,
    pub origin: Option<TrackOrigin>,
    pub history: History<TrackId>,
    /// The time of the fix that `history` ends with.
    pub scored_time: UnixTime,
    /// Since when a radar track has fitted it, without a binding. `None` if no track does.
    pub doubt_cycle: Option<Cycle>,
    /// It has been through an association.
    pub is_examined: bool,
    /// The successive fixes that do not fit the track of `label`, and how far off the last was.
    pub misfit_count: u32,
    pub offset_m: u32,
    pub unseen_cycle_count: u32,
    /// As in the last picture. An unchanged one is shared, so encoders compare only its address.
    pub identity: Option<Arc<Identity>>,
}

impl Emitter {
    /// An inoperative `fix` has no known time, and is dated as just stale.
    pub fn new(id: TransponderId, fix: Fix, heard_time: UnixTime) -> Self {
        let age_s = if fix.is_inoperative { fix.compute_coasting_age_s() + 1.0 } else { 0.0 };
        let time = heard_time.add_seconds(-age_s);
        Self {
            id,
            fix,
            time,
            radar_observation: None,
            heard_time,
            contact_time: UnixTime(0),
            newer_track: None,
            is_position_shown: false,
            first_time: heard_time,
            fix_count: 0,
            listening_cycle: Cycle(0),
            description: DatedDescription::default(),
            is_description_restored: false,
            has_hidden_field: false,
            known_digests: SmallVec::new(),
            request: (Cycle(0), 0),
            receiver: None,
            label: None,
            aircraft_label: None,
            own_id: None,
            is_inherited: false,
            foreign_id: None,
            origin: None,
            history: History::default(),
            scored_time: time,
            doubt_cycle: None,
            is_examined: false,
            misfit_count: 0,
            offset_m: 0,
            unseen_cycle_count: 0,
            identity: None,
        }
    }

    /// Returns the emitter of a track of `saved`, if it has a transponder.
    pub fn restore(track: &Track, saved: &Picture, scope: Scope) -> Option<Self> {
        let (identity, cycle) = (track.identity.as_ref()?, saved.cycle);
        let transponder = identity.transponder?;
        let record = saved.control_state.transponders.find_record(track.id.0);
        let observation_age_s = saved.find_observation_age_s(track);
        let (mut fix, time) =
            compute_last_observation(&Track { observation_age_s, ..track.clone() }, cycle);
        fix.interval_s =
            record.map_or_else(|| infer_interval_s(track, transponder, fix), |r| r.interval_s);
        let is_silent =
            transponder.status == TransponderStatus::Silent && !track.sources.is_empty();
        let fix_cycle = record.and_then(|record| record.fix_cycle);
        let is_position_shown = track.sources.is_empty()
            || identity.is_self_reported()
            || (is_silent && record.is_some() && fix_cycle.is_none());
        let heard_time = match fix_cycle {
            Some(fix_cycle) => fix_cycle.start_time(),
            None if is_silent && !is_position_shown => {
                time.add_seconds(-fix.compute_timeout_s() - 1.0)
            }
            None => time,
        };
        let description = match saved.control_state.statements.find_record(track.id.0) {
            Some(r) => {
                DatedDescription::restore_fields(&identity.description, r.transponder_periods)
            }
            None => DatedDescription::new(identity.description.clone(), Cycle(0)),
        };
        let label = (!track.sources.is_empty()).then_some(track.id);
        let count_if = |status, count| if transponder.status == status { count } else { 0 };
        Some(Self {
            listening_cycle: cycle,
            radar_observation: (!is_position_shown || fix_cycle.is_some())
                .then(|| RadarObservation::new(track, cycle)),
            heard_time,
            is_position_shown,
            description,
            is_description_restored: record.is_none(),
            label,
            aircraft_label: label.filter(|_| track.domain == Domain::Air),
            own_id: track.sources.is_empty().then_some(track.id),
            is_inherited: scope != Scope::Global,
            history: label.map(History::create_confirmed).unwrap_or_default(),
            is_examined: true,
            misfit_count: count_if(TransponderStatus::Disagrees, MIN_MISFIT_COUNT),
            offset_m: transponder.offset_m,
            unseen_cycle_count: count_if(TransponderStatus::Unseen, MIN_UNSEEN_CYCLES),
            identity: Some(identity.clone()),
            ..Self::new(transponder.id, fix, time)
        })
    }

    /// Returns what `restore` needs beside `track`, which shows it in the picture of `cycle`.
    pub fn build_record(&self, track: TrackId, cycle: Cycle) -> SavedTransponder {
        let heard_time = match self.is_position_shown {
            true => self.heard_time,
            false => self.heard_time.max(self.contact_time),
        };
        let age_s = cycle.start_time().seconds_since(self.heard_time);
        let is_time_needed = match self.is_position_shown {
            true => self.radar_observation.is_some() || self.fix.is_inoperative,
            false => f64::from(self.fix.interval_s).max(age_s) > MAX_UNSAVED_FIX_AGE_S,
        };
        let fix_cycle = is_time_needed.then(|| heard_time.to_cycle());
        SavedTransponder { track, interval_s: self.fix.interval_s, fix_cycle }
    }

    /// Continues from the last observation of `newer_track`, unless a later fix has arrived.
    pub fn adopt_newer_track(&mut self) {
        let Some((track, cycle)) = self.newer_track.take().map(|boxed| *boxed) else { return };
        let (fix, time) = compute_last_observation(&track, cycle);
        if time > self.time {
            self.fix = Fix { interval_s: self.fix.interval_s, ..fix };
            (self.time, self.scored_time) = (time, time);
            self.radar_observation = Some(RadarObservation::new(&track, cycle));
        }
    }

    /// Returns `own_id`, if a picture of this scope has listed it.
    pub fn get_listed_id(&self) -> Option<TrackId> {
        self.own_id.filter(|_| !self.is_inherited)
    }

    /// Takes over the fixes and the own track of `successor`, and keeps the binding.
    pub fn continue_with(&mut self, successor: Self) {
        let Self { fix, time, receiver, own_id, is_inherited, .. } = successor;
        (self.fix, self.time, self.receiver) = (fix, time, receiver);
        (self.own_id, self.is_inherited) = (own_id, is_inherited);
        (self.heard_time, self.radar_observation) =
            (successor.heard_time, successor.radar_observation);
        self.fix_count += successor.fix_count;
        self.misfit_count = MIN_MISFIT_COUNT;
        self.description.merge_from(&successor.description);
    }

    pub fn compute_age_s(&self, cycle: Cycle) -> f64 {
        cycle.start_time().seconds_since(self.time)
    }

    pub fn is_coasting(&self, cycle: Cycle) -> bool {
        self.radar_observation.is_some()
            || self.compute_age_s(cycle) > self.fix.compute_coasting_age_s()
    }

    pub fn is_silent(&self) -> bool {
        self.has_timed_out(self.listening_cycle)
    }

    /// Returns whether its messages go on, although it may be silent by its fixes.
    pub fn has_contact(&self) -> bool {
        self.listening_cycle
            <= self.contact_time.add_seconds(self.fix.compute_timeout_s()).to_cycle()
    }

    pub fn has_timed_out(&self, cycle: Cycle) -> bool {
        cycle > self.heard_time.add_seconds(self.fix.compute_timeout_s()).to_cycle()
    }

    pub fn disagrees(&self) -> bool {
        self.misfit_count >= MIN_MISFIT_COUNT
    }

    /// Returns whether it may continue a track of which the radars have no data.
    pub fn is_trusted(&self) -> bool {
        !self.disagrees() && (!self.is_silent() || self.is_position_shown)
    }

    /// Returns whether it has a track of its own, but no current fix to test a radar track with.
    pub fn has_predicted_track(&self, cycle: Cycle) -> bool {
        // A radar track at the last position of a distress beacon is likely that of a rescuer.
        self.label.is_none()
            && !self.id.is_distress_beacon()
            && self.get_listed_id().is_some()
            && (self.fix_count == 0 || self.is_coasting(cycle))
    }

    /// Returns whether the last picture showed its position, and it was not silent.
    pub fn is_self_reported(&self) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.is_self_reported())
    }

    /// Returns the status of a track that shows its position.
    pub fn get_self_reported_status(&self) -> TransponderStatus {
        match self.unseen_cycle_count {
            MIN_UNSEEN_CYCLES.. => TransponderStatus::Unseen,
            _ => TransponderStatus::Unverified,
        }
    }

    /// Returns its state in `plane` at the start of `cycle`.
    pub fn predict_estimate(&self, plane: &LocalPlane, cycle: Cycle) -> Estimate {
        let Fix { domain, position, altitude_m, .. } = self.fix;
        let point = GeoPoint::from(position).to_ecef();
        let (velocity_mps, sigmas_mps) = match self.fix.get_velocity_mps() {
            Some(velocity_mps) => {
                (plane.map_axes_at(point).apply(velocity_mps), VELOCITY_SIGMAS_MPS)
            }
            None => ([0.0; 2], UNKNOWN_VELOCITY_SIGMAS_MPS),
        };
        let antenna_m =
            ANTENNA_SIGMA_SHARE * f64::from(self.description.fields.length_m.unwrap_or(0));
        let radar_m = self.radar_observation.map_or(0.0, |radar| radar.accuracy_m.into());
        let variance = POSITION_SIGMA_M.powi(2) + antenna_m.powi(2) + radar_m * radar_m / 2.0;
        let altitude_m = altitude_m.filter(|_| domain == Domain::Air).map(f64::from);
        let altitude_share_m = ALTITUDE_SIGMA_SHARE * altitude_m.unwrap_or(0.0);
        let estimate = Estimate {
            domain,
            position_m: plane.project(point),
            velocity_mps,
            altitude_m,
            position_covariance: (Covariance::default().add_isotropic(variance))
                .add_along(velocity_mps, TIME_SIGMA_S.powi(2)),
            velocity_variance: sigmas_mps[domain as usize].powi(2),
            altitude_variance: ALTITUDE_SIGMA_M.powi(2) + altitude_share_m.powi(2),
            ..Estimate::default()
        };
        let predicted = predict_straight(&estimate, self.compute_age_s(cycle));
        Estimate { observation_age_s: predicted.observation_age_s.max(0.0), ..predicted }
    }

    /// Returns a track without sources that shows its state at the start of `cycle`.
    pub fn build_track(&self, id: TrackId, cycle: Cycle) -> Track {
        let plane = LocalPlane::new(self.fix.position.into());
        let estimate = self.predict_estimate(&plane, cycle);
        let age_s = estimate.observation_age_s;
        let error = compute_manoeuvre_error(estimate.velocity_mps, age_s).position_covariance;
        // A ship that has reported no way is moored or adrift, and would report if it left.
        let is_moving = split_vector(estimate.velocity_mps).0.powi(2) > estimate.velocity_variance;
        let probability = if is_moving { compute_manoeuvre_probability(age_s) } else { 0.0 };
        let variance = estimate.position_covariance.trace() + probability * error.trace();
        Track {
            id,
            domain: self.fix.domain,
            position: plane.unproject(estimate.position_m).to_geo_point().into(),
            velocity_dm_s: self.fix.velocity_dm_s.unwrap_or_default(),
            velocity_remainder: [0; 2],
            altitude_m: estimate.altitude_m.map(|altitude_m| altitude_m as i32),
            accuracy_m: variance.sqrt().round() as u32,
            age_cycles: match self.radar_observation {
                Some(radar) => cycle.cycles_since(radar.fresh_cycle) as u32,
                None => (age_s - self.fix.compute_coasting_age_s()).ceil() as u32,
            },
            observation_age_s: age_s.round() as u32,
            sources: Arc::from([]),
            origin: None,
            possibly: Box::default(),
            identity: None,
        }
    }
}

impl RadarObservation {
    fn new(track: &Track, cycle: Cycle) -> Self {
        Self { fresh_cycle: cycle - u64::from(track.age_cycles), accuracy_m: track.accuracy_m }
    }
}

/// Returns the state from which `track` was predicted to `cycle`, without an interval, and its time.
fn compute_last_observation(track: &Track, cycle: Cycle) -> (Fix, UnixTime) {
    let age_s = f64::from(track.observation_age_s);
    let offset_m = add_scaled([0.0; 2], -age_s, track.velocity_mps());
    let position = LocalPlane::new(track.position.into()).unproject(offset_m).to_geo_point();
    let fix = Fix {
        domain: track.domain,
        position: position.into(),
        velocity_dm_s: Some(track.velocity_dm_s),
        altitude_m: track.altitude_m,
        interval_s: 0,
        is_inoperative: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: None,
    };
    (fix, cycle.start_time().add_seconds(-age_s))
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
