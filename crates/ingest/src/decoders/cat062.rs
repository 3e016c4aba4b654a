//! ASTERIX CAT062 records and CAT065 status messages.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_formats::asterix::{
    self, Altitude, AltitudeKind, DataSource, MAX_AGE_S, Record, ServiceStatus, SystemTrack,
};
use trackmesh_types::{Domain, FeedFault, UnixTime};

use super::{datagram::report_datagram_error, interface::Decoder};
use crate::{
    chunk::Chunk,
    config::SensorConfig,
    error::SensorError,
    message::{Content, Message, Motion, Observation, PlotAge, Position, SenderKey},
};

/// The altitude that a tracker can state for a ship.
pub(super) const MAX_SHIP_ALTITUDE_M: f64 = 30.0;
/// The largest height of a ship above the ellipsoid, from which the sea is up to 106 m away.
const MAX_SHIP_ELLIPSOID_HEIGHT_M: f64 = 110.0;
/// A track without a record for this long has ended at any scan period.
const TRACK_TIMEOUT_S: f64 = 40.0;
const MAX_TRACK_COUNT: usize = 1 << 17;

pub struct Cat062Decoder {
    expects_ships: bool,
    has_primary_radar: Option<bool>,
    /// The senders that have stated a PSR flag or age. For the others, a flag of 0 means nothing.
    primary_senders: BTreeSet<DataSource>,
    /// The last record of each track that has stated an unsaturated age in I062/290.
    tracks_with_age: BTreeMap<(DataSource, u16), UnixTime>,
    renumbering_bits: BTreeMap<DataSource, bool>,
}

impl Cat062Decoder {
    pub fn new(config: &SensorConfig) -> Self {
        Self {
            expects_ships: config.domain == Some(Domain::Surface),
            has_primary_radar: config.primary_radar,
            primary_senders: BTreeSet::new(),
            tracks_with_age: BTreeMap::new(),
            renumbering_bits: BTreeMap::new(),
        }
    }

    fn decode_track(&mut self, now: UnixTime, record: &SystemTrack, mut emit: impl FnMut(Content)) {
        let (number, status) = (record.number, record.status);
        if status.is_simulated {
            return emit(Content::Ignored { cause: FeedFault::UnsupportedData });
        }
        let age = self.read_plot_age(now, record);
        let is_current = matches!(age, PlotAge::Current(_));
        let content = match self.build_observation(record, age) {
            _ if status.is_last => return emit(Content::End { number }),
            _ if status.is_tentative => Content::Tentative { number },
            _ if status.is_from_flight_plan => Content::Held { number },
            Ok(observation) if is_current => return emit(Content::Observation(observation.into())),
            Ok(observation) => Content::Observation(observation.into()),
            Err(error) if is_current => Content::Invalid { number: Some(number), error },
            Err(_) => Content::Held { number },
        };
        if status.is_first {
            emit(Content::End { number });
        }
        emit(content);
    }

    fn read_plot_age(&mut self, now: UnixTime, record: &SystemTrack) -> PlotAge {
        let key = (record.source, record.number);
        if record.shows_primary_radar {
            self.primary_senders.insert(record.source);
        }
        let has_had_age = (self.tracks_with_age.remove(&key).is_some() && !record.status.is_first)
            || record.observation_age_s.is_some_and(|age_s| age_s < MAX_AGE_S);
        if has_had_age && !record.status.is_last && self.tracks_with_age.len() < MAX_TRACK_COUNT {
            self.tracks_with_age.insert(key, now);
        }
        let has_primary_radar =
            self.has_primary_radar.unwrap_or(self.primary_senders.contains(&record.source));
        // A sensor that has never seen the target says nothing about the age of its track.
        let is_age_of_other_sensor = (record.may_have_newer_primary_plot && has_primary_radar)
            || (record.has_only_expired_secondary_ages
                && (!has_had_age || self.has_primary_radar == Some(true)));
        match (
            record.observation_age_s.filter(|_| !is_age_of_other_sensor),
            record.status.is_coasting,
        ) {
            (Some(MAX_AGE_S), _) => PlotAge::AtLeast(MAX_AGE_S),
            (Some(age_s), true) => PlotAge::Coasting(age_s),
            (None, true) => PlotAge::AtLeast(0.0),
            (age_s, false) => PlotAge::Current(age_s.unwrap_or(0.0)),
        }
    }

    fn build_observation(
        &self,
        record: &SystemTrack,
        age: PlotAge,
    ) -> Result<Observation, SensorError> {
        let number = record.number;
        let build_error =
            |quantity| SensorError::Missing { number, quantity, cause: FeedFault::TargetsRejected };
        let position = (record.position.filter(|point| point.is_valid()).map(Position::Geodetic))
            .or(record.cartesian_position_m.map(Position::Cartesian))
            .ok_or(build_error("a position in I062/105 or I062/100"))?;
        let velocity_mps = record.velocity_mps.ok_or(build_error("a velocity in I062/185"))?;
        let is_airborne = record.altitude.is_some_and(|altitude| self.is_airborne(altitude));
        let altitude = record.altitude.filter(|altitude| altitude.is_measured());
        Ok(Observation {
            time_of_day_s: record.time_of_day_s,
            age,
            is_first: record.status.is_first,
            domain: record
                .status
                .is_surface
                .then_some(Domain::Surface)
                .or(is_airborne.then_some(Domain::Air)),
            altitude_m: altitude.map(|altitude| altitude.value_m),
            is_altitude_barometric: altitude.is_some_and(|a| a.kind == AltitudeKind::Barometric),
            position_covariance: record.position_covariance,
            velocity_sigma_mps: record.velocity_sigma_mps,
            altitude_sigma_m: record.altitude_sigma_m,
            description: record.identity.as_ref().map(|identity| identity.description.clone()),
            ..Observation::new(number, position, Motion::Ground(velocity_mps))
        })
    }

    fn is_airborne(&self, Altitude { kind, value_m }: Altitude) -> bool {
        match (kind, self.expects_ships) {
            // A default height is the same for every target, so only an air tracker's says anything.
            (AltitudeKind::Assumed, true) => false,
            (AltitudeKind::Gnss, _) | (AltitudeKind::Geometric, true) => {
                value_m > MAX_SHIP_ELLIPSOID_HEIGHT_M
            }
            _ => value_m > MAX_SHIP_ALTITUDE_M,
        }
    }
}

impl Decoder for Cat062Decoder {
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>) {
        let mut emit =
            |sender, content| messages.push(Message { sender, port: 0, arrival: now, content });
        let result = asterix::decode_datagram(chunk.bytes);
        for record in report_datagram_error(result, chunk.bytes, 62, &mut emit) {
            match record {
                Record::Track(track) => self.decode_track(now, &track, |content| {
                    emit(SenderKey::Asterix(track.source), content)
                }),
                Record::Service(ServiceStatus { source, is_nogo, renumbering_bit }) => {
                    if renumbering_bit
                        .is_some_and(|bit| self.renumbering_bits.insert(source, bit) == Some(!bit))
                    {
                        self.tracks_with_age.retain(|key, _| key.0 != source);
                    }
                    emit(SenderKey::Asterix(source), Content::Status { is_nogo, renumbering_bit });
                }
            }
        }
    }

    fn flush_input(&mut self, now: UnixTime, _: &mut Vec<Message>) {
        self.tracks_with_age.retain(|_, time| now.seconds_since(*time) <= TRACK_TIMEOUT_S);
    }
}
