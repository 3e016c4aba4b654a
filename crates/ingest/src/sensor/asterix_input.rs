//! Applies CAT062 records and CAT065 status messages to a sensor.

use trackmesh_types::{
    Domain, FeedFault, LocalPlane, LocalTrack, UnixTime, continuity::compute_speed_mps,
};

use super::{
    domain::{MAX_SHIP_ALTITUDE_M, MAX_SHIP_SPEED_MPS},
    error::SensorError,
    senders::SenderKey,
    state::{MAX_LEAD_S, Sensor},
    tracks::SenderTrack,
};
use trackmesh_formats::asterix::{
    self, Altitude, AltitudeKind, MAX_AGE_S, Record, ServiceStatus, SystemTrack,
};

/// The largest height of a ship above the ellipsoid, from which the sea is up to 106 m away.
const MAX_SHIP_ELLIPSOID_HEIGHT_M: f64 = 110.0;
/// The speed that a tracker can state for a ship until its filter has converged.
const MAX_INITIAL_SHIP_SPEED_MPS: f64 = 2.0 * MAX_SHIP_SPEED_MPS;

impl Sensor {
    /// Applies each usable record of an ASTERIX datagram, and returns the first error.
    pub fn add_asterix_datagram(&mut self, now: UnixTime, bytes: &[u8]) -> Result<(), SensorError> {
        let records = asterix::decode_datagram(bytes).inspect_err(|error| {
            match error.is_in_tracks(bytes) {
                true => self.record_rejection(now, FeedFault::UndecodableData),
                false => self.health.record_ignored_input(now, FeedFault::UndecodableData),
            }
        })?;
        if records.is_empty() {
            self.health.record_ignored_input(now, FeedFault::UnsupportedData);
        }
        let add_record = |record| {
            self.add_record(now, record)
                .inspect_err(|error| self.record_rejection(now, error.get_cause()))
        };
        let results: Vec<_> = records.iter().map(add_record).collect();
        results.into_iter().collect()
    }

    fn add_record(&mut self, now: UnixTime, record: &Record) -> Result<(), SensorError> {
        let (source, is_simulated) = match record {
            Record::Track(track) => (track.source, track.status.is_simulated),
            Record::Service(status) => (status.source, false),
        };
        let is_other_sender = self.config.source.is_some_and(|accepted| accepted != source);
        if is_other_sender || is_simulated {
            let cause = if is_other_sender {
                FeedFault::OtherSenderOnly
            } else {
                FeedFault::UnsupportedData
            };
            self.health.record_ignored_input(now, cause);
            return Ok(());
        }
        let sender = self.senders.record_message(now, SenderKey::Asterix(source));
        let sender = sender.ok_or(SensorError::Capacity)?;
        match *record {
            Record::Service(status) => {
                self.apply_service_status(now, status);
                Ok(())
            }
            Record::Track(ref track) => {
                sender.has_sent_targets = true;
                sender.has_primary_radar |= track.shows_primary_radar;
                let (key, is_nogo) = ((sender.id, track.number), sender.is_nogo(now));
                if track.observation_age_s.is_some_and(|age_s| age_s < MAX_AGE_S) {
                    sender.numbers_with_age.insert(track.number);
                } else if track.status.is_first || !self.tracks.has_track(key) {
                    sender.numbers_with_age.remove(&track.number);
                }
                // A sensor that has never seen the target says nothing about the age of its track.
                if (track.has_only_expired_secondary_ages
                    && !sender.numbers_with_age.contains(&track.number))
                    || (track.may_have_newer_primary_plot && sender.has_primary_radar)
                {
                    let track =
                        SystemTrack { observation_age_s: None, ..SystemTrack::clone(track) };
                    return self.add_track(now, key, &track, is_nogo);
                }
                self.add_track(now, key, track, is_nogo)
            }
        }
    }

    /// Ignores the `status` of an unknown sender.
    pub(super) fn apply_service_status(&mut self, now: UnixTime, status: ServiceStatus) {
        let key = SenderKey::Asterix(status.source);
        let Some(sender) = self.senders.find_sender(&key) else { return };
        if let Some(is_nogo) = status.is_nogo {
            sender.nogo_time = is_nogo.then_some(now);
        }
        if let Some(bit) = status.renumbering_bit
            && sender.renumbering_bit.replace(bit) == Some(!bit)
        {
            self.tracks.end_sender_tracks(sender.id);
        }
    }

    fn add_track(
        &mut self,
        now: UnixTime,
        key: SenderTrack,
        record: &SystemTrack,
        is_nogo: bool,
    ) -> Result<(), SensorError> {
        let status = record.status;
        // A saturated age is only a lower bound, so it would make a known track ever younger.
        let is_coasting = status.is_coasting
            || (record.observation_age_s == Some(MAX_AGE_S) && self.tracks.has_track(key));
        // Only an observation may refresh a track. A prediction keeps it under its number.
        let is_observation =
            !(is_coasting || status.is_from_flight_plan || status.is_tentative || is_nogo);
        if status.is_last || (status.is_first && !is_observation) {
            self.tracks.end_track(key);
        } else if is_observation {
            let track =
                self.convert_record(now, record).inspect_err(|_| match status.is_first {
                    true => self.tracks.end_track(key),
                    false => self.tracks.coast_track(now, key),
                })?;
            if status.is_first && self.tracks.is_older(key, track.time) {
                self.tracks.end_track(key);
            }
            let altitude = record.altitude.filter(|_| track.altitude_m.is_some());
            self.has_barometric_altitude |=
                altitude.is_some_and(|a| a.kind == AltitudeKind::Barometric);
            self.update_track(now, key, track)?;
            if let Some(identity) = &record.identity {
                self.tracks.describe_track(now, key, &identity.description);
            }
        } else if self.tracks.has_track(key) {
            self.tracks.coast_track(now, key);
        } else if !(status.is_from_flight_plan || status.is_tentative || is_nogo) {
            self.add_coasting_track(now, key, record);
        }
        Ok(())
    }

    /// Lists a track that already coasts when it is first heard, as after a restart of the node.
    fn add_coasting_track(&mut self, now: UnixTime, key: SenderTrack, record: &SystemTrack) {
        let min_age_s = self.build_profile().compute_coasting_age_s() + MAX_LEAD_S;
        let observation_age_s = Some(record.observation_age_s.unwrap_or(0.0).max(min_age_s));
        let record = SystemTrack { observation_age_s, ..record.clone() };
        if let Ok(track) = self.convert_record(now, &record) {
            self.tracks.update_track(now, key, None, track);
        }
    }

    fn convert_record(
        &mut self,
        now: UnixTime,
        record: &SystemTrack,
    ) -> Result<LocalTrack, SensorError> {
        let number = record.number;
        let build_error = |quantity, cause| SensorError::Missing { number, quantity, cause };
        let target_time = self.resolve_target_time(now, record.time_of_day_s);
        let target_time = target_time.map_err(|offset_s| SensorError::Time { number, offset_s })?;
        let time = target_time.time;
        let own_position = self.own_ship.find_position(time);
        let build_position_error = || build_error("own position", FeedFault::NoOwnPosition);
        let sensor =
            own_position.or(self.own_ship.get_last_position()).ok_or_else(build_position_error)?;
        let mut position =
            match (record.position.filter(|p| p.is_valid()), record.cartesian_position_m) {
                (Some(position), _) => position,
                (None, Some(offset_m)) => {
                    let plane = LocalPlane::new(own_position.ok_or_else(build_position_error)?);
                    plane.unproject(offset_m).to_geo_point()
                }
                _ => {
                    return Err(build_error(
                        "a position in I062/105 or I062/100",
                        FeedFault::TargetsRejected,
                    ));
                }
            };
        let velocity_mps = (record.velocity_mps)
            .ok_or(build_error("a velocity in I062/185", FeedFault::TargetsRejected))?;
        // The state can be a prediction. Taken back to the last plot, it has its true age.
        let age_s = record.observation_age_s.unwrap_or(0.0);
        if age_s > 0.0 {
            let offset_m = velocity_mps.map(|speed_mps| -speed_mps * age_s);
            position = LocalPlane::new(position).unproject(offset_m).to_geo_point();
        }
        let track =
            self.build_track(number, time.add_seconds(-age_s), sensor, position, velocity_mps);
        let domain = match record.altitude {
            _ if record.status.is_surface => Domain::Surface,
            Some(altitude) if self.is_airborne(altitude, &track) => Domain::Air,
            // The root merge joins a surface track to an aircraft only if its radar watches no air.
            None if compute_speed_mps(&track) > MAX_INITIAL_SHIP_SPEED_MPS
                && self.list_domains().air =>
            {
                Domain::Air
            }
            _ => track.domain,
        };
        let altitude = record.altitude.filter(|a| domain == Domain::Air && a.is_measured());
        Ok(target_time.add_position_error(LocalTrack {
            domain,
            altitude_m: altitude.map(|altitude| altitude.value_m),
            position_covariance: record.position_covariance.unwrap_or(track.position_covariance),
            velocity_sigma_mps: record.velocity_sigma_mps.unwrap_or(track.velocity_sigma_mps),
            altitude_sigma_m: record.altitude_sigma_m.unwrap_or(track.altitude_sigma_m),
            ..track
        }))
    }

    fn is_airborne(&self, altitude: Altitude, track: &LocalTrack) -> bool {
        let expects_ships = self.config.domain == Some(Domain::Surface);
        let limit_m = match altitude.kind {
            AltitudeKind::Gnss => MAX_SHIP_ELLIPSOID_HEIGHT_M,
            AltitudeKind::Geometric | AltitudeKind::Assumed if expects_ships => {
                MAX_SHIP_ELLIPSOID_HEIGHT_M
            }
            _ => MAX_SHIP_ALTITUDE_M,
        };
        // A default height is the same for every target, so only an air tracker's says anything.
        let is_informative = altitude.kind != AltitudeKind::Assumed || !expects_ships;
        (is_informative && altitude.value_m > limit_m)
            || compute_speed_mps(track) > MAX_SHIP_SPEED_MPS
    }
}
