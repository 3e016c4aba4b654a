//! One transmitter: its newest fix, its description, and the track that shows it.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{
    Covariance, Cycle, Domain, Estimate, Fix, GeoPoint, Identity, LocalPlane, NodeId, Scope, Track,
    TrackId, TrackOrigin, Transponder, TransponderId, TransponderStatus, UnixTime,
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
/// The reporting intervals of ADS-B, and then of AIS. A picture does not hold the interval.
const STANDARD_INTERVALS_S: [u8; 5] = [1, 10, 30, 60, 180];
/// The longest interval of a ship under way.
const RESTORED_AIS_INTERVAL_S: u8 = 30;
/// A radar takes a few scans to start a track, so a position is unseen only after this long.
const MIN_UNSEEN_CYCLES: u32 = 10;
/// One fix can be an outlier, so it takes this many in succession to disagree.
const MIN_MISFIT_COUNT: u32 = 2;

slotmap::new_key_type! {
    pub struct EmitterKey;
}

#[derive(Debug)]
pub struct Emitter {
    pub id: TransponderId,
    pub fix: Fix,
    pub time: UnixTime,
    pub first_time: UnixTime,
    /// The fixes that this root merge has received.
    pub fix_count: u32,
    /// Up to this cycle, a newer fix would have reached this root merge.
    pub listening_cycle: Cycle,
    pub description: DatedDescription,
    /// `description` comes from a picture, which mixes it with the statements of radars.
    pub is_description_restored: bool,
    /// Those of the received descriptions that `description` includes.
    pub known_digests: SmallVec<[u16; 4]>,
    /// When a description was last asked for, and its digest.
    pub request: (Cycle, u16),
    /// The node that reports it. The others that hear it are paused. A picture does not name it.
    pub receiver: Option<NodeId>,
    /// The radar track that it is bound to.
    pub label: Option<TrackId>,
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
    pub fn new(id: TransponderId, fix: Fix, time: UnixTime) -> Self {
        Self {
            id,
            fix,
            time,
            first_time: time,
            fix_count: 0,
            listening_cycle: Cycle(0),
            description: DatedDescription::default(),
            is_description_restored: false,
            known_digests: SmallVec::new(),
            request: (Cycle(0), 0),
            receiver: None,
            label: None,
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

    /// Returns the emitter of a track in the picture of `cycle`, if it has a transponder.
    pub fn restore(track: &Track, cycle: Cycle, scope: Scope) -> Option<Self> {
        let identity = track.identity.as_ref()?;
        let transponder = identity.transponder?;
        let (age_s, velocity_mps) = (f64::from(track.observation_age_s), track.velocity_mps());
        let offset_m = add_scaled([0.0; 2], -age_s, velocity_mps);
        let position = LocalPlane::new(track.position.into()).unproject(offset_m).to_geo_point();
        let fix = Fix {
            domain: track.domain,
            position: position.into(),
            velocity_dm_s: Some(track.velocity_dm_s),
            altitude_m: track.altitude_m,
            interval_s: 0,
        };
        let fix = Fix { interval_s: infer_interval_s(track, transponder, fix), ..fix };
        let is_silent =
            transponder.status == TransponderStatus::Silent && !track.sources.is_empty();
        let age_s = if is_silent { age_s + fix.compute_timeout_s() + 1.0 } else { age_s };
        let label = (!track.sources.is_empty()).then_some(track.id);
        let count_if = |status, count| if transponder.status == status { count } else { 0 };
        Some(Self {
            listening_cycle: cycle,
            description: DatedDescription::new(identity.description.clone(), Cycle(0)),
            is_description_restored: true,
            label,
            own_id: track.sources.is_empty().then_some(track.id),
            is_inherited: scope != Scope::Global,
            history: label.map(History::create_confirmed).unwrap_or_default(),
            is_examined: true,
            misfit_count: count_if(TransponderStatus::Disagrees, MIN_MISFIT_COUNT),
            offset_m: transponder.offset_m,
            unseen_cycle_count: count_if(TransponderStatus::Unseen, MIN_UNSEEN_CYCLES),
            identity: Some(identity.clone()),
            ..Self::new(transponder.id, fix, cycle.start_time().add_seconds(-age_s))
        })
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
        self.fix_count += successor.fix_count;
        self.misfit_count = MIN_MISFIT_COUNT;
        self.description.merge_from(&successor.description);
    }

    pub fn compute_age_s(&self, cycle: Cycle) -> f64 {
        cycle.start_time().seconds_since(self.time)
    }

    pub fn is_coasting(&self, cycle: Cycle) -> bool {
        self.compute_age_s(cycle) > self.fix.compute_coasting_age_s()
    }

    pub fn is_silent(&self) -> bool {
        self.compute_age_s(self.listening_cycle) > self.fix.compute_timeout_s()
    }

    pub fn disagrees(&self) -> bool {
        self.misfit_count >= MIN_MISFIT_COUNT
    }

    /// Returns whether its position may be shown in place of that of the radars. A fix that was
    /// restored from a radar track is none of the transponder's.
    pub fn is_trusted(&self) -> bool {
        !self.disagrees() && !self.is_silent() && (self.fix_count > 0 || self.is_self_reported())
    }

    /// Returns whether the last picture showed its position.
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
        let variance = POSITION_SIGMA_M.powi(2) + antenna_m.powi(2);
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
            age_cycles: (age_s - self.fix.compute_coasting_age_s()).ceil() as u32,
            observation_age_s: age_s.round() as u32,
            sources: Arc::from([]),
            origin: None,
            identity: None,
        }
    }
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
