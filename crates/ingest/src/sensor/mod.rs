//! One sender of targets: its tracks, its profile and its health.

mod geometry;
mod health;

use trackmesh_types::{
    Domain, DomainSet, FeedFault, LocalTrack, SensorProfile, TrackDescription, TrackList,
    TrackNumber, UnixTime,
};

pub use self::geometry::Surroundings;
use self::{geometry::DatedObservation, health::Health};
use crate::{
    clock::{MAX_LEAD_S, TargetClock},
    config::SensorConfig,
    error::SensorError,
    message::{Content, Motion, Observation, PlotAge, Position, SenderKey},
    profile::{MAX_SCAN_INTERVAL_S, ProfileObserver},
    tracks::{Timeouts, TrackTable, Update, VelocityEstimator, is_at_prediction},
};

/// Every track is updated within this many scans, unless the sensor has missed it.
pub const UPDATE_SCAN_LIMIT: f64 = 1.5;
/// A feed is silent this long after its last track has timed out.
const FEED_TIMEOUT_MARGIN_S: f64 = 1.5;

/// The state of one sensor at the start of a cycle.
pub struct SensorOutput {
    /// `None` until the position of the sensor is known.
    pub list: Option<TrackList>,
    /// Without a `list`: the sorted numbers that the sensor holds.
    pub unlocated_numbers: Vec<TrackNumber>,
    /// Unless it is a warning, `list` says nothing about its area.
    pub fault: Option<FeedFault>,
    pub descriptions: Vec<TrackDescription>,
}

impl SensorOutput {
    pub(crate) fn withhold_list(&mut self) {
        let Some(list) = self.list.take() else { return };
        self.unlocated_numbers = list.unobserved_numbers;
        self.unlocated_numbers.extend(list.tracks.iter().map(|track| track.number));
        self.unlocated_numbers.sort_unstable();
        self.unlocated_numbers.dedup();
        self.fault = self.fault.filter(|it| !it.is_warning()).or(Some(FeedFault::NoOwnPosition));
    }
}

pub struct Sensor {
    config: SensorConfig,
    pub tracks: TrackTable,
    pub health: Health,
    clock: TargetClock,
    observer: ProfileObserver,
    has_barometric_altitude: bool,
}

impl Sensor {
    pub fn new(config: SensorConfig) -> Self {
        Self {
            config,
            tracks: TrackTable::default(),
            health: Health::default(),
            clock: TargetClock::default(),
            observer: ProfileObserver::default(),
            has_barometric_altitude: false,
        }
    }

    /// Applies a message that names a track. The observations of a sender under NOGO refresh none.
    pub fn apply_target(
        &mut self,
        now: UnixTime,
        sender: &SenderKey,
        content: Content,
        is_nogo: bool,
        max_delay_s: f64,
        surroundings: Surroundings<'_>,
    ) -> Result<(), SensorError> {
        let (number, result) = match content {
            Content::Observation(observation) => {
                let (number, is_current) =
                    (observation.number, matches!(observation.age, PlotAge::Current(_)));
                let result = match is_nogo || (!is_current && self.tracks.has_track(number)) {
                    true => Ok(()),
                    false => match self.add_observation(
                        now,
                        sender,
                        &observation,
                        max_delay_s,
                        surroundings,
                    ) {
                        Ok(()) => return Ok(()),
                        Err(error) => {
                            if is_current {
                                Err(error)
                            } else {
                                Ok(())
                            }
                        }
                    },
                };
                if observation.is_first {
                    self.tracks.end_track(number);
                }
                (number, result)
            }
            Content::Invalid { number: Some(number), error } => {
                // A sensor that acquires another target under the number has no velocity for it yet.
                self.tracks.doubt_track(number);
                (number, Err(error))
            }
            Content::Held { number } => (number, Ok(())),
            Content::Tentative { number } if self.tracks.has_track(number) => (number, Ok(())),
            _ => return Ok(()),
        };
        self.tracks.hold_track(now, number);
        let Err(error) = result else { return Ok(()) };
        self.record_rejection(now, &error);
        if let cause @ (FeedFault::NoOwnPosition | FeedFault::NoOwnMotion) = error.get_cause()
            && self.health.get_rejection_cause() == Some(cause)
            && !self.tracks.has_track(number)
        {
            self.record_unlisted_number(now, number, cause);
        }
        Err(error)
    }

    fn record_unlisted_number(&mut self, now: UnixTime, number: u16, cause: FeedFault) {
        let due_time = now.add_seconds(self.config.scan_period_s);
        self.health.record_unlisted_number(number, due_time, cause);
    }

    /// Keeps the numbers of all tracks, whose positions have proved wrong.
    pub fn discard_positions(&mut self, now: UnixTime) {
        self.tracks.discard_positions();
        for number in self.tracks.list_unobserved_numbers() {
            self.record_unlisted_number(now, number, FeedFault::NoOwnPosition);
        }
    }

    /// Returns whether `observation` of `sender` is at the prediction of the track with its number.
    pub fn matches_track(
        &self,
        now: UnixTime,
        sender: &SenderKey,
        observation: &Observation,
        surroundings: Surroundings<'_>,
    ) -> bool {
        let Some(previous) = self.tracks.find_track(observation.number) else { return false };
        let motion = Motion::Ground(previous.velocity_mps);
        let observation = &Observation { motion, ..observation.clone() };
        let time = now.add_seconds(-self.build_profile().latency_s).into();
        let mut dated = DatedObservation { observation, time, age_s: 0.0, last_altitude: None };
        dated.last_altitude = self.find_last_altitude(sender, dated, surroundings);
        let velocities = &mut VelocityEstimator::default();
        geometry::locate_target(&self.config, surroundings, sender, dated, velocities)
            .is_ok_and(|next| next.is_some_and(|next| is_at_prediction(previous, &next)))
    }

    /// Returns the altitude for a slant range without one: that of the track that it then continues.
    fn find_last_altitude(
        &self,
        sender: &SenderKey,
        dated: DatedObservation<'_>,
        surroundings: Surroundings<'_>,
    ) -> Option<(UnixTime, f64)> {
        let stated = dated.observation;
        if stated.altitude_m.is_some() || !matches!(stated.position, Position::Slant { .. }) {
            return None;
        }
        self.tracks.find_last_altitude(stated.number, |previous, altitude| {
            let motion = match stated.motion {
                Motion::Unknown => Motion::Ground(previous.velocity_mps),
                motion => motion,
            };
            let observation = &Observation { motion, ..stated.clone() };
            let trial = DatedObservation { observation, last_altitude: Some(altitude), ..dated };
            let velocities = &mut VelocityEstimator::default();
            geometry::locate_target(&self.config, surroundings, sender, trial, velocities).ok()?
        })
    }

    /// Returns what the list has in place of a `track` that rests on `dated.last_altitude`.
    ///
    /// Fusion takes an air track without an altitude for a slant plot, and corrects it by itself. So the
    /// list has that altitude while it is recent, and then the uncorrected range.
    fn build_listed_track(
        &self,
        sender: &SenderKey,
        dated: DatedObservation<'_>,
        track: &LocalTrack,
        surroundings: Surroundings<'_>,
    ) -> Option<LocalTrack> {
        let (altitude_time, altitude_m) = dated.last_altitude?;
        let age_s = track.time.seconds_since(altitude_time);
        if age_s <= self.config.compute_track_timeout_s() {
            let altitude_sigma_m = track.altitude_sigma_m.hypot(geometry::CLIMB_SIGMA_MPS * age_s);
            return Some(LocalTrack { altitude_m: Some(altitude_m), altitude_sigma_m, ..*track });
        }
        let motion = Motion::Ground(track.velocity_mps);
        let observation = &Observation { motion, ..dated.observation.clone() };
        let plot = DatedObservation { observation, last_altitude: None, ..dated };
        let velocities = &mut VelocityEstimator::default();
        let plot = geometry::locate_target(&self.config, surroundings, sender, plot, velocities)
            .ok()??;
        Some(LocalTrack { velocity_sigma_mps: track.velocity_sigma_mps, ..plot })
    }

    fn add_observation(
        &mut self,
        now: UnixTime,
        sender: &SenderKey,
        observation: &Observation,
        max_delay_s: f64,
        surroundings: Surroundings<'_>,
    ) -> Result<(), SensorError> {
        let number = observation.number;
        let time = self.clock.date_state(
            surroundings.clock,
            &self.config,
            now,
            observation.time_of_day_s,
            max_delay_s,
        );
        let time = time.map_err(|lag_s| SensorError::Time { number, offset_s: -lag_s })?;
        // A track that coasts when it is first heard, as after a restart, is listed as coasting.
        let age_s = match observation.age {
            // The earliest possible time gives an upper bound on the age, and the track stays current.
            PlotAge::Current(age_s) if time.max_delay_s > 0.0 => {
                self.observer.record_latency(now, now.seconds_since(time.time) + time.max_delay_s);
                age_s + time.max_delay_s
            }
            PlotAge::Current(age_s) => age_s,
            PlotAge::Coasting(age_s) | PlotAge::AtLeast(age_s) => {
                age_s.max(self.build_profile().compute_coasting_age_s() + MAX_LEAD_S)
            }
        };
        let mut dated = DatedObservation { observation, time, age_s, last_altitude: None };
        dated.last_altitude = self.find_last_altitude(sender, dated, surroundings);
        let (config, velocities) = (&self.config, &mut self.tracks.velocities);
        let Some(track) = geometry::locate_target(config, surroundings, sender, dated, velocities)?
        else {
            self.tracks.hold_track(now, number);
            return Ok(());
        };
        if observation.is_first && self.tracks.is_older(number, track.time) {
            self.tracks.end_track(number);
        }
        let update = Update {
            listed_track: self.build_listed_track(sender, dated, &track, surroundings),
            track: LocalTrack {
                domain: observation.domain.unwrap_or_else(|| self.get_default_domain()),
                ..track
            },
            is_domain_stated: observation.domain.is_some(),
            is_time_known: matches!(observation.age, PlotAge::Current(_))
                || observation.age == PlotAge::Coasting(age_s),
            description: observation.description.as_ref(),
        };
        let [_, last_position] = surroundings.find_sensor_positions(&self.config, now);
        let result = self.tracks.update_track(now, last_position, update);
        let (previous_time, track) = result.ok_or(SensorError::Capacity)?;
        self.has_barometric_altitude |=
            observation.is_altitude_barometric && track.altitude_m.is_some();
        if let PlotAge::Current(_) = observation.age {
            self.observer.add_update(now, previous_time, &track);
        }
        self.health.record_target(now, number);
        Ok(())
    }

    pub fn record_rejection(&mut self, now: UnixTime, error: &SensorError) {
        let window_s = self.config.convert_scans_to_s(UPDATE_SCAN_LIMIT);
        self.health.record_rejection(now, error.get_cause(), window_s);
    }

    pub fn record_pause(&mut self, duration_s: f64) {
        self.observer.record_pause();
        self.tracks.postpone_timeouts(duration_s);
    }

    pub fn record_lost_input(&mut self, now: UnixTime) {
        self.tracks.record_lost_input(now, self.config.compute_track_timeout_s());
    }

    /// Returns the time without a message after which the sensor has failed.
    pub fn compute_feed_timeout_s(&self) -> f64 {
        self.config.compute_track_timeout_s() + FEED_TIMEOUT_MARGIN_S
    }

    pub fn take_output(&mut self, now: UnixTime, surroundings: Surroundings<'_>) -> SensorOutput {
        let Surroundings { clock, senders, sensor_index: index, .. } = surroundings;
        let profile = self.build_profile();
        // An end cannot be undone, so it allows for a scan that is slower than declared. The
        // tracks are stale meanwhile.
        let mut end_s =
            UPDATE_SCAN_LIMIT * self.observer.compute_median_interval_s().unwrap_or(0.0);
        let feed_timeout_s = self.compute_feed_timeout_s().max(end_s);
        if senders.measure_silence_s(now, index) > Some(profile.scan_period_s)
            && self.tracks.count_tracks() > 1
        {
            end_s = end_s.max(MAX_SCAN_INTERVAL_S);
        }
        let doubt_s = self.config.compute_track_timeout_s();
        let timeouts = Timeouts {
            doubt_s,
            end_s: end_s.max(doubt_s),
            displaced_s: self.config.convert_scans_to_s(UPDATE_SCAN_LIMIT),
            coasting_s: profile.compute_coasting_age_s(),
        };
        let mut tracks = self.tracks.take_tracks(now, &timeouts);
        tracks.iter_mut().for_each(|track| track.time = clock.to_wall_time(track.time));
        let [position, last_position] = surroundings.find_sensor_positions(&self.config, now);
        let liveness = senders.find_liveness(now, index, feed_timeout_s);
        let is_scan_slow = self.observer.estimate_scan_period_s() > Some(timeouts.displaced_s);
        SensorOutput {
            unlocated_numbers: last_position
                .map_or_else(|| self.tracks.list_unobserved_numbers(), |_| Vec::new()),
            list: last_position.map(|sensor_position| TrackList {
                time: clock.to_wall_time(now),
                sensor_position,
                sensor_range_m: self.config.range_km * 1e3,
                profile,
                tracks,
                unobserved_numbers: self.tracks.list_unobserved_numbers(),
            }),
            fault: (self.health.find_fault(now, liveness, feed_timeout_s, self.config.latency_s))
                // A node without a sensor expects no data.
                .filter(|_| profile.domains.contains(Domain::Unknown))
                .or(position.is_none().then_some(FeedFault::NoOwnPosition))
                .or(self.health.find_incomplete_scan_cause(now))
                .or(self.clock.is_in_doubt.then_some(FeedFault::ClockInDoubt))
                .or(self.tracks.has_doubtful_number(now).then_some(FeedFault::NumberInDoubt))
                .or(is_scan_slow.then_some(FeedFault::SlowScan)),
            descriptions: self.tracks.list_descriptions(now),
        }
    }

    /// Returns the domains that the sensor watches: the declared ones, or else those of its tracks.
    fn list_domains(&self) -> DomainSet {
        if let Some(domains) = &self.config.domains {
            return domains.iter().copied().collect();
        }
        let observed = self.observer.get_domains();
        let declared = self.config.domain.or(observed.is_none().then_some(Domain::Surface));
        let is_watched =
            |domain| declared == Some(domain) || observed.is_some_and(|set| set.contains(domain));
        DomainSet { surface: is_watched(Domain::Surface), air: is_watched(Domain::Air) }
    }

    /// Returns the domain of a track that does not show one.
    fn get_default_domain(&self) -> Domain {
        self.config.domain.unwrap_or(match self.list_domains() {
            DomainSet { air: false, .. } => Domain::Surface,
            DomainSet { surface: false, .. } if self.config.domains.is_some() => Domain::Air,
            _ => Domain::Unknown,
        })
    }

    fn build_profile(&self) -> SensorProfile {
        let config = &self.config;
        SensorProfile {
            domains: self.list_domains(),
            scan_period_s: config.scan_period_s,
            latency_s: config.latency_s.max(self.observer.estimate_latency_s()),
            measures_altitude: config.measures_altitude.unwrap_or(self.observer.has_altitude),
            has_barometric_altitude: self.has_barometric_altitude,
            has_unit_track: false,
        }
    }
}
