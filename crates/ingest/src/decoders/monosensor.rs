//! The target reports and service messages of one sensor: ASTERIX CAT048 with CAT034, or CAT010.

use std::collections::BTreeMap;

use trackmesh_formats::asterix::{
    self, AltitudeKind, DataSource, DatagramResult, ReportedPosition, SensorRecord, SensorStatus,
    SiteStatement, TargetReport,
};
use trackmesh_types::{Domain, FeedFault, UnixTime};

use super::{cat062::MAX_SHIP_ALTITUDE_M, datagram::report_datagram_error, interface::Decoder};
use crate::{
    chunk::Chunk,
    config::SensorConfig,
    error::SensorError,
    message::{Content, Message, Motion, Observation, PlotAge, Position, SenderKey},
    profile::MAX_SCAN_INTERVAL_S,
};

/// A sender that has had a track within this time has a tracker, which leaves some plots unassociated.
const TRACKER_TIMEOUT_S: f64 = 60.0;

type DatagramDecoder = fn(&[u8]) -> DatagramResult<SensorRecord>;

#[derive(Default)]
struct SenderState {
    last_track_time: Option<UnixTime>,
    height_m: Option<f64>,
    /// When the flag of a reset was last set, unless it has been cleared. A radar can repeat it.
    reset_time: Option<UnixTime>,
    renumbering_bit: bool,
}

pub struct MonosensorDecoder {
    decode_datagram: DatagramDecoder,
    target_category: u8,
    height_m: Option<f64>,
    /// A flag of a reset that follows another within this time repeats it.
    reset_timeout_s: f64,
    /// Its size is bounded by the 16 bits of a source.
    senders: BTreeMap<DataSource, SenderState>,
}

impl MonosensorDecoder {
    pub fn for_cat048(config: &SensorConfig) -> Self {
        Self::new(config, asterix::decode_cat048_datagram, 48)
    }

    pub fn for_cat010(config: &SensorConfig) -> Self {
        Self::new(config, asterix::decode_cat010_datagram, 10)
    }

    fn new(config: &SensorConfig, decode_datagram: DatagramDecoder, target_category: u8) -> Self {
        Self {
            decode_datagram,
            target_category,
            height_m: config.height_m,
            reset_timeout_s: config.compute_track_timeout_s().max(MAX_SCAN_INTERVAL_S),
            senders: BTreeMap::new(),
        }
    }

    fn convert_status(
        &mut self,
        now: UnixTime,
        status: SensorStatus,
        mut emit: impl FnMut(Content),
    ) {
        let sender = self.senders.entry(status.source).or_default();
        let is_repeat =
            sender.reset_time.is_some_and(|time| now.seconds_since(time) <= self.reset_timeout_s);
        // The first message of a sender can be the one with the reset.
        emit(Content::Status { is_nogo: None, renumbering_bit: Some(sender.renumbering_bit) });
        if let Some(is_reset) = status.is_reset {
            sender.renumbering_bit ^= is_reset && !is_repeat;
            sender.reset_time = is_reset.then_some(now);
        }
        emit(Content::Status {
            is_nogo: status.is_nogo,
            renumbering_bit: Some(sender.renumbering_bit),
        });
        if let Some(SiteStatement::Valid { height_m, .. }) = status.site {
            sender.height_m = Some(height_m);
        }
        status.site.map(Content::Site).into_iter().for_each(emit);
    }

    fn convert_target(&mut self, now: UnixTime, report: TargetReport) -> Content {
        if report.is_simulated {
            return Content::SIGN_OF_LIFE;
        }
        let sender = self.senders.entry(report.source).or_default();
        let Some(number) = report.number else {
            return match sender.last_track_time {
                Some(time) if now.seconds_since(time) <= TRACKER_TIMEOUT_S => Content::SIGN_OF_LIFE,
                _ => Content::Invalid { number: None, error: SensorError::Plots(report.source) },
            };
        };
        sender.last_track_time = Some(now);
        let altitude_m = report.altitude.map(|altitude| altitude.value_m);
        let antenna_height_m = self.height_m.or(sender.height_m);
        let position = match report.position {
            _ if report.is_last => return Content::End { number },
            _ if report.is_tentative => return Content::Tentative { number },
            None if report.is_coasting => return Content::Held { number },
            None => {
                let cause = FeedFault::TargetsRejected;
                let error = SensorError::Missing { number, quantity: "a position", cause };
                return Content::Invalid { number: Some(number), error };
            }
            Some(ReportedPosition::Geodetic(point)) => Position::Geodetic(point),
            Some(ReportedPosition::Cartesian([east_m, north_m])) if report.is_in_radar_plane => {
                let (range_m, azimuth_deg) =
                    (east_m.hypot(north_m), east_m.atan2(north_m).to_degrees());
                Position::Slant { range_m, azimuth_deg, antenna_height_m }
            }
            Some(ReportedPosition::Cartesian(offset_m)) => Position::Cartesian(offset_m),
            Some(ReportedPosition::Polar { range_m, azimuth_deg }) => {
                Position::Slant { range_m, azimuth_deg, antenna_height_m }
            }
        };
        let is_aircraft = report.is_aircraft || altitude_m > Some(MAX_SHIP_ALTITUDE_M);
        let motion = report.velocity_mps.map_or(Motion::Unknown, Motion::Ground);
        Content::Observation(Box::new(Observation {
            time_of_day_s: report.time_of_day_s,
            age: if report.is_coasting { PlotAge::AtLeast(0.0) } else { PlotAge::Current(0.0) },
            domain: is_aircraft.then_some(Domain::Air),
            altitude_m,
            is_altitude_barometric: report
                .altitude
                .is_some_and(|a| a.kind == AltitudeKind::Barometric),
            description: Some(report.description).filter(|description| !description.is_empty()),
            ..Observation::new(number, position, motion)
        }))
    }
}

impl Decoder for MonosensorDecoder {
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>) {
        let mut emit =
            |sender, content| messages.push(Message { sender, port: 0, arrival: now, content });
        let result = (self.decode_datagram)(chunk.bytes);
        for record in report_datagram_error(result, chunk.bytes, self.target_category, &mut emit) {
            match record {
                SensorRecord::Target(report) => {
                    emit(SenderKey::Asterix(report.source), self.convert_target(now, report));
                }
                SensorRecord::Status(status) => {
                    self.convert_status(now, status, |content| {
                        emit(SenderKey::Asterix(status.source), content)
                    });
                }
            }
        }
    }

    fn flush_input(&mut self, _: UnixTime, _: &mut Vec<Message>) {}

    fn can_state_site(&self) -> bool {
        self.target_category == 48
    }
}
