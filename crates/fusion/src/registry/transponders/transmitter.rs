//! One transmitter: its newest fix, its description, and its evidence about the radar tracks.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{
    Boot, Cycle, DatedDescription, Distress, Fix, GeoPoint, Identity, LocalPlane, NodeId, Track,
    TrackId, TrackOrigin, TransponderId, UnixTime,
};

use super::{
    comparison::FixKind,
    emergency_flag::EmergencyFlag,
    evidence::{Bond, Evidence},
};
use crate::{
    estimate::{CovarianceExt, add_scaled, split_vector, subtract},
    model::{motion::compute_max_acceleration_mps2, score::MAX_MANOEUVRE_GAP_S},
    registry::{
        pin::EchoPeriod,
        store::Store,
        track::{Handle, TrackState},
    },
    transponder::{DistressSources, is_urgent},
};

/// Only a ship at rest has a longer reporting interval.
const MAX_FREQUENT_INTERVAL_S: u8 = 60;
/// No manoeuvre takes a target farther from its prediction than this margin, plus its speed and
/// this change of speed over the elapsed time.
const JUMP_MARGIN_M: f64 = 150.0;
const JUMP_MARGIN_MPS: f64 = 3.0;
/// The tracker of a radar shows a change of velocity about this late.
pub const TRACKER_LAG_S: f64 = 3.0;
/// A radar takes a few scans to start a track, so a position is unseen only after this long.
pub const MIN_UNSEEN_CYCLES: u32 = 10;

/// The last observation of a radar track.
#[derive(Clone, Copy, Debug)]
pub struct RadarObservation {
    /// The last cycle in which the track was fresh.
    pub fresh_cycle: Cycle,
    pub accuracy_m: u32,
}

#[derive(Debug)]
pub struct Transmitter {
    pub id: TransponderId,
    /// The second address of an aircraft with both AIS and ADS-B. `fix` can be of either.
    pub other_address: Option<TransponderId>,
    /// The `fix_count` since which an ADS-B transmitter has fitted this AIS aircraft.
    pub partner_fix_count: Option<u32>,
    /// The time of the first of the successive AIS fixes that have contradicted its ADS-B.
    pub partner_misfit_time: Option<UnixTime>,
    pub fix: Fix,
    pub time: UnixTime,
    /// `None` stands for the picture from which it was restored, which names no receiver.
    pub distress_sources: DistressSources<Option<(NodeId, Boot)>>,
    /// When a report or the restored picture last stated `Distress::Active`, with a fix of any age.
    pub distress_time: UnixTime,
    pub emergency_flag: EmergencyFlag,
    /// Between its last fixes. It decays, since a tracker trails a turn also after its end.
    pub acceleration_mps2: f64,
    /// Otherwise every fix has been inoperative, and `time` only makes the track stale.
    pub is_time_known: bool,
    /// If set, `fix` and `time` are those of this observation, and not the transmitter's.
    pub radar_observation: Option<RadarObservation>,
    /// When a receiver got its last fix, or the last repetition of an inoperative one. In distress,
    /// any message counts, unless the radars hold the track.
    pub heard_time: UnixTime,
    /// The time of its last message without a position, if its fixes had stopped.
    pub contact_time: UnixTime,
    /// Its stale radar track in the last picture, if that has data which outdates `fix`.
    pub newer_track: Option<Box<(Track, Cycle)>>,
    /// The last picture showed the position of `fix`.
    pub is_position_shown: bool,
    /// Of its first fix, or 0 if an earlier root merge has heard it.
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
    /// The ID of its track stays with it. Otherwise it is only `probable` on an older track.
    pub owns_id: bool,
    /// An officer has changed its radar sources, so their position may be far from its fixes.
    pub is_bound_by_hand: bool,
    /// Of the track that it will get.
    pub origin: Option<TrackOrigin>,
    /// Its fixes have left its radar track by a jump, so they are false, and not that track.
    pub has_jumped: bool,
    pub evidence: Evidence,
    pub echo_period: Option<EchoPeriod>,
    /// The vessels that may carry a distress beacon, or be a ship that has left its berth unheard.
    pub nearby_vessels: Vec<Handle>,
    /// That of another address, which has taken its radar sources long after it fell silent.
    pub successor_track: Option<Handle>,
    /// Its late fix precedes the trails, and may be of a radar track that has manoeuvred since.
    pub awaits_trail: bool,
    pub unseen_cycle_count: u32,
    /// As in the last picture.
    pub identity: Option<Arc<Identity>>,
}

impl Transmitter {
    /// An inoperative `fix` has no known time, and is dated as just stale.
    pub fn new(id: TransponderId, fix: Fix, fix_time: UnixTime) -> Self {
        let age_s = if fix.is_inoperative { fix.compute_coasting_age_s() + 1.0 } else { 0.0 };
        Self {
            id,
            other_address: None,
            partner_fix_count: None,
            partner_misfit_time: None,
            fix,
            time: fix_time.add_seconds(-age_s),
            distress_sources: DistressSources::default(),
            distress_time: UnixTime(0),
            emergency_flag: EmergencyFlag::default(),
            acceleration_mps2: 0.0,
            is_time_known: !fix.is_inoperative && !fix.is_age_unknown,
            radar_observation: None,
            heard_time: fix_time,
            contact_time: UnixTime(0),
            newer_track: None,
            is_position_shown: false,
            first_time: fix_time,
            fix_count: 0,
            listening_cycle: Cycle(0),
            description: DatedDescription::default(),
            is_description_restored: false,
            has_hidden_field: false,
            known_digests: SmallVec::new(),
            request: (Cycle(0), 0),
            receiver: None,
            owns_id: false,
            is_bound_by_hand: false,
            origin: None,
            has_jumped: false,
            evidence: Evidence::default(),
            echo_period: None,
            nearby_vessels: Vec::new(),
            successor_track: None,
            awaits_trail: false,
            unseen_cycle_count: 0,
            identity: None,
        }
    }

    pub fn list_addresses(&self) -> impl Iterator<Item = TransponderId> + use<> {
        std::iter::once(self.id).chain(self.other_address)
    }

    /// Takes a `fix` that was made at `time`, and has reached a receiver at `heard_time`.
    pub fn set_fix(&mut self, fix: Fix, time: UnixTime, heard_time: UnixTime) {
        let elapsed_s = time.seconds_since(self.time);
        if self.fix_count > 0 && self.radar_observation.is_none() {
            self.has_jumped |= self.has_echo() && is_jump(&self.fix, &fix, elapsed_s);
            let velocities_mps = self.fix.get_velocity_mps().zip(fix.get_velocity_mps());
            let change_mps =
                velocities_mps.map_or(0.0, |(old, new)| split_vector(subtract(new, old)).0);
            let limit_mps2 = compute_max_acceleration_mps2(
                fix.domain,
                split_vector(fix.get_velocity_mps().unwrap_or_default()).0,
            );
            let decayed_mps2 = self.acceleration_mps2 * libm::exp(-elapsed_s / TRACKER_LAG_S);
            self.acceleration_mps2 =
                (change_mps / elapsed_s.max(1.0)).clamp(decayed_mps2.min(limit_mps2), limit_mps2);
        }
        // The tracks that were apart from a berth say nothing of a ship that has left it unheard.
        if self.fix.interval_s > MAX_FREQUENT_INTERVAL_S
            && fix.interval_s <= MAX_FREQUENT_INTERVAL_S
            && self.radar_observation.is_none()
        {
            self.evidence.forget_coexistence();
        }
        (self.fix, self.time, self.heard_time) = (fix, time, self.heard_time.max(heard_time));
        (self.is_time_known, self.radar_observation) = (!fix.is_age_unknown, None);
        (self.fix_count, self.successor_track) = (self.fix_count + 1, None);
    }

    /// Records a message without a position, which a receiver has heard at `time`.
    pub fn record_contact(&mut self, time: UnixTime) {
        self.contact_time = self.contact_time.max(time);
        // Its stale track is all that shows the casualty, so it must not fall silent or expire.
        if self.is_urgent() && (!self.has_echo() || self.newer_track.is_some()) {
            self.heard_time = self.heard_time.max(time);
        }
    }

    /// Records that `source` has stated `Distress::Active` at `time`. That boot can then end what the
    /// restored picture or an earlier boot has stated.
    pub fn confirm_distress(&mut self, (node, boot): (NodeId, Boot), time: UnixTime) {
        self.distress_time = self.distress_time.max(time);
        self.distress_sources
            .retain_sources(|other| other.is_some_and(|it| it.0 != node || it.1 == boot));
    }

    /// Records the distress state that `source` holds at `time`, while the fixes have stopped.
    pub fn record_contact_distress(
        &mut self,
        source: (NodeId, Boot),
        has_distress: bool,
        time: UnixTime,
    ) {
        if has_distress {
            self.confirm_distress(source, time);
        } else if time.seconds_since(self.distress_time) > self.id.get_distress_lifetime_s() {
            self.distress_sources = DistressSources::default();
        }
        let distress = has_distress.then_some(Distress::Active);
        self.distress_sources.record_state(Some(source), distress, time);
        self.fix.distress = match self.distress_sources.is_empty() {
            true => self.fix.distress.filter(|&distress| distress != Distress::Active),
            false => Some(Distress::Active),
        };
    }

    pub fn is_urgent(&self) -> bool {
        is_urgent(self.id, Some(&self.fix), &self.description.fields)
    }

    /// Takes over the fixes of `successor`.
    pub fn take_fix_from(&mut self, successor: &Self) {
        (self.fix, self.time, self.receiver) = (successor.fix, successor.time, successor.receiver);
        (self.heard_time, self.radar_observation) = (successor.heard_time, None);
        self.distress_sources = successor.distress_sources.clone();
        self.distress_time = successor.distress_time;
        self.emergency_flag.record_flag(successor.emergency_flag.flag_cycle);
        self.fix_count += successor.fix_count;
    }

    /// Notes that its track has got other radar sources, or has lost them.
    pub fn replace_bond(&mut self, bond: Option<Bond>) {
        (self.evidence.bond, self.has_jumped, self.newer_track) = (bond, false, None);
    }

    /// Continues from the last observation of `newer_track`, unless a later fix has arrived.
    pub fn adopt_newer_track(&mut self) {
        let Some((track, cycle)) = self.newer_track.take().map(|boxed| *boxed) else { return };
        let (fix, time) = compute_last_observation(&track, cycle, self.fix);
        if time > self.time {
            (self.fix, self.time, self.evidence.scored_time) = (fix, time, time);
            self.radar_observation = Some(RadarObservation::new(&track, cycle));
        }
    }

    /// Continues from the state of the radar `track` in `cycle`.
    pub fn adopt_radar_state(&mut self, track: &TrackState, cycle: Cycle) {
        let Some((geodetic, data)) = track.geodetic.zip(track.data) else { return };
        (self.fix.position, self.fix.velocity_dm_s) =
            (geodetic.position, Some(geodetic.velocity_dm_s));
        (self.time, self.evidence.scored_time) = (cycle.start_time(), cycle.start_time());
        let accuracy_m = data.fused.estimate.position_covariance.trace().sqrt() as u32;
        self.radar_observation = Some(RadarObservation { fresh_cycle: cycle, accuracy_m });
    }

    pub fn compute_age_s(&self, cycle: Cycle) -> f64 {
        cycle.start_time().seconds_since(self.time)
    }

    pub fn get_length_m(&self) -> f64 {
        self.description.fields.length_m.unwrap_or(0).into()
    }

    pub fn classify_fix(&self, cycle: Cycle) -> FixKind {
        if self.fix.interval_s > MAX_FREQUENT_INTERVAL_S && !self.is_coasting(cycle) {
            FixKind::Rare
        } else if self.compute_age_s(cycle) > MAX_MANOEUVRE_GAP_S {
            FixKind::Late
        } else {
            FixKind::Frequent
        }
    }

    /// Returns whether its fix was too old for a comparison with the present tracks when it arrived.
    pub fn is_delayed(&self, cycle: Cycle) -> bool {
        self.heard_time.seconds_since(self.time) > MAX_MANOEUVRE_GAP_S / 2.0
            && !self.fix.is_inoperative
            && self.classify_fix(cycle) != FixKind::Rare
    }

    pub fn has_unscored_fix(&self) -> bool {
        self.time != self.evidence.scored_time
    }

    pub fn is_coasting(&self, cycle: Cycle) -> bool {
        self.radar_observation.is_some()
            || self.compute_age_s(cycle) > self.fix.compute_coasting_age_s()
    }

    /// Returns whether a receiver should have got a further fix by `cycle`, however delayed they are.
    pub fn is_fix_overdue(&self, cycle: Cycle) -> bool {
        cycle.start_time().seconds_since(self.heard_time) > self.fix.compute_coasting_age_s()
    }

    /// Returns whether its fixes had stopped before the radar data of its `track` began or resumed,
    /// so that nothing shows that data to be its echo.
    pub fn has_untested_resumption(&self, track: &TrackState, cycle: Cycle) -> bool {
        self.heard_time.to_cycle() < track.fresh_since && self.is_fix_overdue(cycle)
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

    /// Returns whether a track that only it supports has been stale for over `stale_limit_cycles`.
    pub fn has_expired(&self, stale_limit_cycles: u64) -> bool {
        let heard_cycle = self.heard_time.add_seconds(self.fix.compute_coasting_age_s()).to_cycle();
        let fresh_cycle = self.radar_observation.map_or(Cycle(0), |radar| radar.fresh_cycle);
        self.listening_cycle > heard_cycle.max(fresh_cycle) + stale_limit_cycles
    }

    /// Returns whether the last picture showed it with the position of the radars.
    pub fn has_echo(&self) -> bool {
        self.evidence.bond.is_some() && !self.is_position_shown
    }

    pub fn disagrees(&self) -> bool {
        self.evidence.disagrees()
    }

    /// Returns whether its fix may stand for a track of which the radars have no data.
    pub fn is_trusted(&self) -> bool {
        !self.disagrees() && (!self.is_silent() || self.is_position_shown)
    }

    /// Returns whether the lack of an echo at its position would cast doubt on it. A person in the
    /// water and an aircraft on the ground give none, and an old fix says little of the position.
    pub fn is_expected_on_radar(&self, cycle: Cycle) -> bool {
        self.is_position_shown
            && !self.id.is_distress_beacon()
            && !self.fix.is_on_ground
            && !self.is_coasting(cycle)
    }

    pub fn is_unseen(&self) -> bool {
        self.unseen_cycle_count >= MIN_UNSEEN_CYCLES && !self.fix.is_on_ground
    }

    /// Returns the IDs of the other tracks whose target it may be, the likeliest first.
    pub fn list_hints(&self, store: &Store) -> impl Iterator<Item = TrackId> {
        let find_track = |handle| store.tracks.states.get(handle).filter(|t| t.is_published);
        let candidates = self.evidence.candidates.iter().filter(|pairing| pairing.is_plausible());
        let saved = self.evidence.saved_candidates.iter().map(|saved| saved.track);
        let candidates =
            candidates.map(|pairing| pairing.last.track).chain(saved).filter_map(find_track);
        // Two addresses of one kind are two targets.
        let free_candidates = candidates.filter(|track| track.find_veto_address().is_none());
        let vessels = self
            .nearby_vessels
            .iter()
            .chain(&self.successor_track)
            .filter_map(move |&handle| find_track(handle));
        free_candidates.chain(vessels).filter_map(|track| track.id)
    }
}

impl RadarObservation {
    pub fn new(track: &Track, cycle: Cycle) -> Self {
        Self { fresh_cycle: cycle - u64::from(track.age_cycles), accuracy_m: track.accuracy_m }
    }
}

/// Returns `fix` with the state from which `track` was predicted to `cycle`, and the time of that.
pub fn compute_last_observation(track: &Track, cycle: Cycle, fix: Fix) -> (Fix, UnixTime) {
    let coasting_age_s = fix.compute_coasting_age_s().round() + f64::from(track.age_cycles);
    let age_s = track.find_known_observation_age_s().map_or(coasting_age_s, f64::from);
    let offset_m = add_scaled([0.0; 2], -age_s, track.velocity_mps());
    let position = LocalPlane::new(track.position.into()).unproject(offset_m).to_geo_point();
    let (velocity_dm_s, altitude_m) = (Some(track.velocity_dm_s), track.altitude_m);
    let fix =
        Fix { position: position.into(), velocity_dm_s, altitude_m, is_inoperative: false, ..fix };
    (fix, cycle.start_time().add_seconds(-age_s))
}

/// Returns whether no manoeuvre in `elapsed_s` leads from `old` to `new`.
fn is_jump(old: &Fix, new: &Fix, elapsed_s: f64) -> bool {
    let [Some(old_mps), Some(new_mps)] = [old, new].map(Fix::get_velocity_mps) else {
        return false;
    };
    let moved_m =
        LocalPlane::new(old.position.into()).project(GeoPoint::from(new.position).to_ecef());
    let error_m = split_vector(subtract(moved_m, add_scaled([0.0; 2], elapsed_s, old_mps))).0;
    let speed_mps = split_vector(old_mps).0.max(split_vector(new_mps).0);
    error_m > JUMP_MARGIN_M + (speed_mps + JUMP_MARGIN_MPS) * elapsed_s
}
