//! NMEA 0183 sentences of a radar, a GNSS receiver and a compass.

use std::collections::BTreeMap;

use trackmesh_formats::nmea::{self, Framer, Line, NmeaError, PackedTarget, Sentence, Target};
use trackmesh_types::{FeedFault, UnixTime};

use super::interface::Decoder;
use crate::{
    chunk::Chunk,
    config::SensorConfig,
    error::SensorError,
    message::{Content, Message, Motion, MotionReference, Observation, Position, SenderKey},
};

const RADAR_TALKER: &str = "RA";
/// A target with status L that has moved this often is still being tracked.
const MIN_LOST_MOVE_COUNT: u8 = 3;
/// Exceeds two of the slowest scans.
const PREFERENCE_TIMEOUT_S: f64 = 30.0;
const MAX_LOST_TARGET_COUNT: usize = 1 << 16;
const MAX_DEVICE_COUNT: usize = 4 * crate::MAX_SENSOR_COUNT;

/// Of a radar that sends its targets in several sentences, only the greatest is used.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum TargetSentence {
    Tll,
    Ttd,
    Ttm,
}

pub struct NmeaDecoder {
    framer: Framer,
    is_lost_status_tracked: bool,
    /// The last state of each target with status L, and how often it has changed since status T.
    lost_targets: BTreeMap<(SenderKey, u16), ([f64; 2], u8)>,
    /// The greatest recent sentence of each sender, and when it last arrived.
    preferences: Vec<(SenderKey, TargetSentence, UnixTime)>,
}

fn convert_target(target: Target) -> Content {
    Content::Observation(build_observation(target))
}

fn build_observation(target: Target) -> Box<Observation> {
    let Target { number, range_m, bearing_deg, speed_mps, course_deg, time_of_day_s, .. } = target;
    let position =
        Position::Polar { range_m, bearing_deg, is_from_heading: target.is_bearing_relative };
    let reference = match target.is_motion_relative {
        true => MotionReference::OwnShip,
        false => MotionReference::Stabilization,
    };
    let motion = Motion::Polar { speed_mps, course_deg, reference };
    Observation { time_of_day_s, ..Observation::new(number, position, motion) }.into()
}

fn convert_packed_target(target: PackedTarget) -> Content {
    match target {
        PackedTarget::Lost { number } => Content::End { number },
        PackedTarget::Undecodable => {
            Content::Invalid { number: None, error: NmeaError::Structure.into() }
        }
        PackedTarget::Unlocated { number } => Content::Held { number },
        PackedTarget::Tracked { number, range_m, bearing_deg, motion, is_motion_relative } => {
            let position = Position::Polar { range_m, bearing_deg, is_from_heading: false };
            let motion = motion.map_or(Motion::Unknown, |[speed_mps, course_deg]| Motion::Polar {
                speed_mps,
                course_deg,
                reference: match is_motion_relative {
                    true => MotionReference::OwnShip,
                    false => MotionReference::Ground,
                },
            });
            Content::Observation(Observation::new(number, position, motion).into())
        }
    }
}

impl NmeaDecoder {
    pub fn new(config: &SensorConfig) -> Self {
        Self {
            framer: Framer::default(),
            is_lost_status_tracked: config.lost_status_is_tracked,
            lost_targets: BTreeMap::new(),
            preferences: Vec::new(),
        }
    }

    fn decode_line(&mut self, line: &Line, messages: &mut Vec<Message>) {
        let names = nmea::read_sender_names(&line.bytes);
        let is_radar_talker = names.talker == RADAR_TALKER;
        let sender = SenderKey::Nmea { host: line.address.map(|address| address.ip()), names };
        let (port, arrival) = (line.address.map_or(0, |address| address.port()), line.arrival);
        let mut emit =
            |content| messages.push(Message { sender: sender.clone(), port, arrival, content });
        match nmea::parse_sentence(&line.bytes) {
            Ok(sentence) if self.is_superseded(arrival, &sender, &sentence) => {}
            Ok(Sentence::Target(target)) => {
                self.lost_targets.remove(&(sender.clone(), target.number));
                emit(convert_target(target));
            }
            Ok(Sentence::TargetLost { state: Some(target), .. }) if self.is_lost_status_tracked => {
                emit(convert_target(target))
            }
            Ok(Sentence::TargetLost { number, state }) => {
                emit(Content::End { number });
                if state.is_some_and(|target| {
                    self.count_lost_moves(&sender, target) >= MIN_LOST_MOVE_COUNT
                }) {
                    emit(Content::Error(SensorError::LostTargetMoves { number }));
                }
            }
            Ok(Sentence::TargetPosition { number, position: Some(point), time_of_day_s }) => {
                let observation =
                    Observation::new(number, Position::Geodetic(point), Motion::Unknown);
                emit(Content::Observation(Observation { time_of_day_s, ..observation }.into()));
            }
            Ok(Sentence::TargetPosition { number, .. }) => emit(Content::End { number }),
            Ok(Sentence::Acquisition(target)) => {
                emit(Content::Acquisition(build_observation(target)))
            }
            Ok(Sentence::PositionAcquisition { number, position }) => {
                let plot = Observation::new(number, Position::Geodetic(position), Motion::Unknown);
                emit(Content::Acquisition(plot.into()));
            }
            Ok(Sentence::PackedTargets(targets)) => {
                emit(Content::SIGN_OF_LIFE);
                targets.into_iter().map(convert_packed_target).for_each(emit);
            }
            Ok(Sentence::RadarStatus) => emit(Content::SIGN_OF_LIFE),
            Ok(Sentence::OwnShip { navigation, water_motion }) => {
                // The velocity of OSD can be a sum of a log and a guess of the current.
                emit(Content::Navigation { navigation, rank: 0 });
                emit(Content::Stabilization(water_motion));
            }
            Ok(Sentence::Navigation(navigation)) => {
                emit(Content::Navigation { navigation, rank: 1 });
                if is_radar_talker {
                    emit(Content::SIGN_OF_LIFE);
                }
            }
            Ok(Sentence::Other) => emit(Content::Ignored { cause: FeedFault::UnsupportedData }),
            Err(error) if nmea::is_target_line(&line.bytes) => {
                emit(Content::Invalid {
                    number: nmea::read_tracked_number(&line.bytes),
                    error: error.into(),
                });
            }
            Err(error) => {
                emit(Content::Ignored { cause: FeedFault::UndecodableData });
                emit(Content::Error(error.into()));
            }
        }
    }

    /// Records `sentence`, and returns whether its sender also sends the targets in a greater one.
    fn is_superseded(&mut self, now: UnixTime, sender: &SenderKey, sentence: &Sentence) -> bool {
        let kind = match sentence {
            Sentence::Target(_) | Sentence::TargetLost { .. } => TargetSentence::Ttm,
            Sentence::PackedTargets(targets) if !targets.is_empty() => TargetSentence::Ttd,
            Sentence::TargetPosition { .. } => TargetSentence::Tll,
            _ => return false,
        };
        self.preferences.retain(|(key, preferred, time)| {
            now.seconds_since(*time) <= PREFERENCE_TIMEOUT_S && (*preferred > kind || key != sender)
        });
        let is_superseded = self.preferences.iter().any(|(key, ..)| key == sender);
        if !is_superseded && self.preferences.len() < MAX_DEVICE_COUNT {
            self.preferences.push((sender.clone(), kind, now));
        }
        is_superseded
    }

    fn count_lost_moves(&mut self, sender: &SenderKey, target: Target) -> u8 {
        if self.lost_targets.len() >= MAX_LOST_TARGET_COUNT {
            self.lost_targets.clear();
        }
        let position = [target.range_m, target.bearing_deg];
        let (last_position, move_count) =
            self.lost_targets.entry((sender.clone(), target.number)).or_insert((position, 0));
        *move_count = move_count
            .saturating_add((std::mem::replace(last_position, position) != position).into());
        *move_count
    }
}

impl Decoder for NmeaDecoder {
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>) {
        for line in self.framer.add_bytes(now, chunk.address, chunk.bytes) {
            self.decode_line(&line, messages);
        }
    }

    fn flush_input(&mut self, now: UnixTime, messages: &mut Vec<Message>) {
        for line in self.framer.take_expired_lines(now) {
            self.decode_line(&line, messages);
        }
    }
}
