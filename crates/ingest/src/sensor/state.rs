//! The state of a sensor, and the steps that CAT062 and TTM input share.

use trackmesh_types::{
    DomainSet, FeedFault, GeoPoint, LocalTrack, SECONDS_PER_DAY, SensorProfile, TrackDescription,
    TrackList, TrackNumber, UnixTime,
};

use super::{
    config::{SensorConfig, TrackClock},
    error::SensorError,
    fix_clock::FixClock,
    health::Health,
    own_ship::OwnShip,
    senders::Senders,
    tracks::{SenderTrack, Timeouts, TrackTable, Update},
};
use crate::profile::ProfileObserver;
use trackmesh_formats::nmea::Framer;

const MISSED_SCAN_LIMIT: f64 = 3.0;
/// Every track is updated within this many scans, unless the sensor has missed it.
const UPDATE_SCAN_LIMIT: f64 = 1.5;
/// Allows for the jitter of a sensor that scans much faster than the cycle.
const MIN_TIMEOUT_S: f64 = 1.5;
/// A feed is silent this long after its last track has timed out.
const FEED_TIMEOUT_MARGIN_S: f64 = 1.5;
/// A time stamp further in the future than this is not a prediction, but a clock that is ahead.
pub(super) const MAX_LEAD_S: f64 = 1.0;
/// The wall clock agrees with the network time if they differ by at most this.
const MAX_CLOCK_ERROR_S: f64 = 0.1;
/// After a longer pause, no prediction can tell whether a number still names the same target.
const MAX_PAUSE_S: f64 = 600.0;

/// The tracks and the health of one feed.
pub struct Sensor {
    pub(super) config: SensorConfig,
    pub(super) own_ship: OwnShip,
    pub(super) fix_clock: FixClock,
    pub(super) senders: Senders,
    pub(super) tracks: TrackTable,
    pub(super) health: Health,
    /// One for each `NmeaInput`.
    pub(super) framers: [Framer; 2],
    pub(super) has_barometric_altitude: bool,
    observer: ProfileObserver,
    /// The configured scan period, or the observed one as of the last list if that is longer.
    scan_period_s: f64,
    /// The wall clock minus the clock of `now`, which must not step. Time stamps in the input and in
    /// the lists are on the wall clock.
    pub wall_offset_s: f64,
    /// The wall clock minus the Unix time of the network. A sender's clock can equal either.
    pub clock_error_s: f64,
    /// The `clock_error_s` when the time stamp of a target was last plausible on the wall clock.
    accepted_clock_error_s: Option<f64>,
}

/// The time of the observation of a target.
pub(super) struct TargetTime {
    pub time: UnixTime,
    /// The standard deviation of `time`, if the clock of its time stamp is in doubt.
    sigma_s: f64,
}

impl TargetTime {
    /// Adds the error along the course that follows from `sigma_s`.
    pub fn add_position_error(&self, mut track: LocalTrack) -> LocalTrack {
        let [east_m, north_m] = track.velocity_mps.map(|speed_mps| speed_mps * self.sigma_s);
        track.position_covariance.xx += east_m * east_m;
        track.position_covariance.xy += east_m * north_m;
        track.position_covariance.yy += north_m * north_m;
        track
    }
}

impl Sensor {
    pub fn new(config: SensorConfig) -> Self {
        Self {
            own_ship: OwnShip::new(&config),
            scan_period_s: config.scan_period_s,
            config,
            fix_clock: FixClock::default(),
            senders: Senders::default(),
            tracks: TrackTable::default(),
            health: Health::default(),
            framers: Default::default(),
            has_barometric_altitude: false,
            observer: ProfileObserver::default(),
            wall_offset_s: 0.0,
            clock_error_s: 0.0,
            accepted_clock_error_s: None,
        }
    }

    /// Ends the tracks that three scans have not mentioned, and returns the others.
    ///
    /// Returns `None` until the position of the sensor is known. The list says nothing about its
    /// area while `find_fault` returns a fault.
    pub fn take_list(&mut self, now: UnixTime) -> Option<TrackList> {
        let observed_s = self.observer.estimate_scan_period_s();
        self.scan_period_s = self.config.scan_period_s.max(observed_s.unwrap_or(0.0));
        let profile = self.build_profile();
        // A timeout is irreversible, so it allows for a slower scan that is not yet confirmed.
        let interval_s = self.observer.compute_median_interval_s().unwrap_or(0.0);
        let timeouts = Timeouts {
            track_s: self.convert_scans_to_s(MISSED_SCAN_LIMIT).max(UPDATE_SCAN_LIMIT * interval_s),
            displaced_track_s: self.convert_scans_to_s(UPDATE_SCAN_LIMIT),
            coasting_s: profile.compute_coasting_age_s(),
        };
        let mut tracks = self.tracks.take_tracks(now, &timeouts);
        tracks.iter_mut().for_each(|track| track.time = track.time.add_seconds(self.wall_offset_s));
        let sensor_position =
            self.own_ship.find_position(now).or(self.own_ship.get_last_position())?;
        let sensor_range_m = self.config.range_km * 1e3;
        let time = now.add_seconds(self.wall_offset_s);
        Some(TrackList {
            time,
            sensor_position,
            sensor_range_m,
            profile,
            tracks,
            unobserved_numbers: Vec::new(),
        })
    }

    /// Records that the input of the last `duration_s` was not read, which is no silence of the sensor.
    pub fn record_pause(&mut self, duration_s: f64) {
        self.observer.record_pause();
        if duration_s <= MAX_PAUSE_S {
            self.tracks.record_pause(duration_s, self.convert_scans_to_s(MISSED_SCAN_LIMIT));
        }
    }

    /// Records that the input has no connection, so that a track that misses a scan may have ended.
    pub fn record_disconnection(&mut self) {
        self.tracks.limit_continuations(self.convert_scans_to_s(UPDATE_SCAN_LIMIT));
    }

    pub fn estimate_scan_period_s(&self) -> Option<f64> {
        self.observer.estimate_scan_period_s()
    }

    /// Returns the callsigns and squawks of the tracks in the last list.
    pub fn list_descriptions(&self, now: UnixTime) -> Vec<TrackDescription> {
        self.tracks.list_descriptions(now)
    }

    /// Returns why the feed is unusable, or `None` while it works.
    pub fn find_fault(&self, now: UnixTime) -> Option<FeedFault> {
        let timeout_s = self.convert_scans_to_s(MISSED_SCAN_LIMIT) + FEED_TIMEOUT_MARGIN_S;
        (self.health.find_fault(now, &self.senders, timeout_s)).or_else(|| {
            self.own_ship.find_position(now).is_none().then_some(FeedFault::NoOwnPosition)
        })
    }

    /// Returns the domains that the sensor watches.
    pub(super) fn list_domains(&self) -> DomainSet {
        let config = &self.config;
        let observed = self.observer.get_domains();
        // `domain` says what the sensor is for, and counts although no such track has been seen.
        let stated = config.domain.or(observed.is_none().then(|| config.get_track_domain()));
        let stated = DomainSet::from_iter(stated);
        let observed = observed.unwrap_or(stated);
        let domains = DomainSet {
            surface: stated.surface || observed.surface,
            air: stated.air || observed.air,
        };
        config.domains.as_ref().map_or(domains, |list| list.iter().copied().collect())
    }

    pub(super) fn build_profile(&self) -> SensorProfile {
        let config = &self.config;
        SensorProfile {
            domains: self.list_domains(),
            scan_period_s: self.scan_period_s,
            latency_s: config.latency_s.max(self.observer.estimate_latency_s()),
            measures_altitude: config.measures_altitude.unwrap_or(self.observer.has_altitude),
            has_barometric_altitude: self.has_barometric_altitude,
        }
    }

    fn convert_scans_to_s(&self, scan_count: f64) -> f64 {
        (scan_count * self.scan_period_s).max(MIN_TIMEOUT_S)
    }

    pub(super) fn update_track(
        &mut self,
        now: UnixTime,
        key: SenderTrack,
        track: LocalTrack,
    ) -> Result<(), SensorError> {
        let update = self.tracks.update_track(now, key, self.own_ship.get_last_position(), track);
        let Update { previous_time, track } = update.ok_or(SensorError::Capacity)?;
        self.observer.add_update(now, previous_time, &track);
        self.health.record_target(now);
        Ok(())
    }

    pub(super) fn record_rejection(&mut self, now: UnixTime, cause: FeedFault) {
        self.health.record_rejection(now, cause, self.convert_scans_to_s(UPDATE_SCAN_LIMIT));
    }

    /// Returns a track with the configured domain and errors.
    pub(super) fn build_track(
        &self,
        number: TrackNumber,
        time: UnixTime,
        sensor: GeoPoint,
        position: GeoPoint,
        velocity_mps: [f64; 2],
    ) -> LocalTrack {
        let errors = &self.config.errors;
        LocalTrack {
            number,
            generation: 0,
            time,
            domain: self.config.get_track_domain(),
            position,
            velocity_mps,
            altitude_m: None,
            position_covariance: errors.compute_covariance(sensor, position),
            velocity_sigma_mps: errors.velocity_sigma_mps,
            altitude_sigma_m: errors.altitude_sigma_m,
        }
    }

    /// Like `resolve_time`, but allows for a sender that has the network time while the wall clock is wrong.
    pub(super) fn resolve_target_time(
        &mut self,
        now: UnixTime,
        time_of_day_s: Option<f64>,
    ) -> Result<TargetTime, f64> {
        let (Some(stated_s), TrackClock::Sensor) = (time_of_day_s, self.config.clock) else {
            return Ok(TargetTime { time: now, sigma_s: 0.0 });
        };
        let error_s = self.clock_error_s;
        let lag_s = now.seconds_since(UnixTime(0)) + self.wall_offset_s - stated_s;
        let [wall_lag_s, network_lag_s] = [lag_s, lag_s - error_s]
            .map(|lag_s| lag_s - (lag_s / SECONDS_PER_DAY).round() * SECONDS_PER_DAY);
        let [wall_mismatch_s, network_mismatch_s] =
            [wall_lag_s, network_lag_s].map(|lag_s| (lag_s - self.config.latency_s).abs());
        let is_lead_explained = wall_lag_s < -MAX_CLOCK_ERROR_S && error_s < 0.0;
        let fits_network_time = error_s.abs() > MAX_CLOCK_ERROR_S
            && (network_mismatch_s < wall_mismatch_s || is_lead_explained);
        let converted_time =
            self.resolve_time(now, Some(stated_s + error_s)).ok().filter(|_| fits_network_time);
        match self.resolve_time(now, time_of_day_s) {
            // A sender on the wall clock with another latency gives the same input, so both times
            // must lie within the stated error.
            Ok(time) => {
                self.accepted_clock_error_s = Some(error_s);
                let doubt_s = converted_time.map_or(0.0, |other| other.seconds_since(time).abs());
                Ok(TargetTime { time, sigma_s: doubt_s / 2.0 })
            }
            Err(offset_s) => {
                // The data of a sender that has shown the wall clock is late, not on another clock.
                let shares_wall_clock = (self.accepted_clock_error_s)
                    .is_some_and(|accepted_s| (accepted_s - error_s).abs() <= MAX_LEAD_S);
                let is_late = shares_wall_clock && offset_s < 0.0;
                let time = converted_time.filter(|_| !is_late);
                Ok(TargetTime { time: time.ok_or(offset_s)?, sigma_s: 0.0 })
            }
        }
    }

    /// Neither format has a date, so this takes the day that puts the time nearest to `now`.
    ///
    /// The error is the offset from `now` of an implausible time, in seconds.
    pub(super) fn resolve_time(
        &self,
        now: UnixTime,
        time_of_day_s: Option<f64>,
    ) -> Result<UnixTime, f64> {
        let (Some(time_of_day_s), TrackClock::Sensor) = (time_of_day_s, self.config.clock) else {
            return Ok(now);
        };
        let time_of_day_s = time_of_day_s - self.wall_offset_s;
        let day = ((now.seconds_since(UnixTime(0)) - time_of_day_s) / SECONDS_PER_DAY).round();
        let time = UnixTime(0).add_seconds(day * SECONDS_PER_DAY).add_seconds(time_of_day_s);
        let offset_s = time.seconds_since(now);
        if offset_s.abs() > self.convert_scans_to_s(MISSED_SCAN_LIMIT) + self.config.latency_s {
            return Err(offset_s);
        }
        Ok(if offset_s > MAX_LEAD_S { now } else { time })
    }
}
