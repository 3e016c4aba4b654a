//! The input of an AIS or ADS-B receiver.

mod memory;

use std::{collections::BTreeMap, net::IpAddr};

use trackmesh_formats::{
    asterix::{AsterixError, Cat021Edition},
    nmea::Framer,
    transponder::{
        AisDecoder, DistressStatement, Transmission, TransponderError, TransponderFormat,
        decode_base_station_line,
    },
};
use trackmesh_types::{Distress, SelfReport, TransponderId, UnixTime};

use self::memory::AddressMemory;
use crate::{
    Chunk,
    clock::{Clock, MAX_REPORT_AGE_S, ReportClock, TimeBase},
};

/// Of further lines in one second, only distress signals are used.
pub const MAX_LINES_PER_SECOND: u64 = 50_000;
/// Further lines in one second are dropped unread, so that a flood cannot stall the node.
const MAX_READ_LINES_PER_SECOND: u64 = 4 * MAX_LINES_PER_SECOND;
const MAX_RECEIVER_COUNT: usize = 1024;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ReceiverError {
    #[error(transparent)]
    Format(#[from] TransponderError),
    #[error(transparent)]
    Asterix(#[from] AsterixError),
    #[error(
        "over {MAX_LINES_PER_SECOND} lines arrive in a second; of the rest, only distress signals are used"
    )]
    Flood,
    #[error(
        "a position of {id} is {age_s:.0} s old, over the limit of {MAX_REPORT_AGE_S} s; if the clock \
         of the receiver is wrong, correct it or set transponders.clock = \"arrival\""
    )]
    TooOld { id: TransponderId, age_s: f64 },
}

enum MessageDecoder {
    Ais(Framer, AisDecoder),
    BaseStation,
    Cat021(&'static Cat021Edition),
}

pub struct TransponderInput {
    pub clock: Clock,
    decoder: MessageDecoder,
    time_base: TimeBase,
    receiver_clocks: BTreeMap<Option<IpAddr>, ReportClock>,
    memory: AddressMemory,
    /// The current second, and the lines that have arrived in it.
    rate: (i64, u64),
    /// Backlog was sent after this time.
    last_live_time: Option<UnixTime>,
    reports: Vec<SelfReport>,
    dropped_count: u64,
    unlocated_mmsis: Vec<u32>,
}

/// `statement` is that of the message behind `report`, which may have no fix to hold it.
fn is_distress_signal(report: &SelfReport, statement: Option<DistressStatement>) -> bool {
    use DistressStatement::{Declared, Status};
    report.fix.is_some_and(|fix| fix.distress == Some(Distress::Active))
        || matches!(statement, Some(Status(Distress::Active) | Declared(Distress::Active)))
        || report.description.find_squawk_signal().is_some()
}

impl TransponderInput {
    pub fn new(format: TransponderFormat, time_base: TimeBase) -> Self {
        Self {
            clock: Clock::default(),
            decoder: match format {
                TransponderFormat::Ais => {
                    MessageDecoder::Ais(Framer::default(), AisDecoder::default())
                }
                TransponderFormat::BaseStation => MessageDecoder::BaseStation,
                TransponderFormat::Cat021 => MessageDecoder::Cat021(&Cat021Edition::CURRENT),
                TransponderFormat::LegacyCat021 => MessageDecoder::Cat021(&Cat021Edition::LEGACY),
            },
            time_base,
            receiver_clocks: BTreeMap::new(),
            memory: AddressMemory::default(),
            rate: (0, 0),
            last_live_time: None,
            reports: Vec::new(),
            dropped_count: 0,
            unlocated_mmsis: Vec::new(),
        }
    }

    /// Applies each usable message of `chunk`, and returns the first error.
    pub fn add_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>) -> Result<(), ReceiverError> {
        if self.rate.0 != now.to_seconds() {
            self.rate = (now.to_seconds(), 0);
        }
        if self.rate.1 >= MAX_READ_LINES_PER_SECOND {
            self.dropped_count += 1;
            return Err(ReceiverError::Flood);
        }
        let mut datagram_error = None;
        let results: Vec<_> = match &mut self.decoder {
            MessageDecoder::Ais(framer, decoder) => {
                let lines = framer.add_bytes(now, chunk.address, chunk.bytes);
                lines.iter().map(|line| decoder.decode_line(line)).collect()
            }
            MessageDecoder::BaseStation => {
                let text = String::from_utf8_lossy(chunk.bytes);
                let lines =
                    text.split_inclusive(['\r', '\n']).filter(|line| !line.trim().is_empty());
                lines.map(decode_base_station_line).collect()
            }
            MessageDecoder::Cat021(edition) => {
                let (records, error) = edition
                    .decode_datagram(chunk.bytes)
                    .map_or_else(|it| (it.records, Some(it.cause)), |records| (records, None));
                datagram_error = error;
                records.into_iter().map(Some).map(Ok).collect()
            }
        };
        self.rate.1 += u64::from(results.is_empty());
        let mut outcome = datagram_error.map_or(Ok(()), |error| Err(error.into()));
        for result in results {
            self.rate.1 += 1;
            let result = result.map_err(ReceiverError::from).and_then(|transmission| {
                transmission.map_or(Ok(()), |t| self.add_transmission(now, chunk, t))
            });
            outcome = outcome.and(result);
        }
        outcome
    }

    /// Records that the input up to `now` has been read, and was no backlog.
    pub fn record_live_input(&mut self, now: UnixTime) {
        self.last_live_time = Some(now);
    }

    /// Returns the reports since the last call, with their times on the wall clock.
    pub fn take_reports(&mut self) -> Vec<SelfReport> {
        std::mem::take(&mut self.reports)
    }

    /// Returns how many messages have exceeded the limit of rate or of age since the last call.
    pub fn take_dropped_count(&mut self) -> u64 {
        std::mem::take(&mut self.dropped_count)
    }

    /// Returns the beacons since the last call that are in distress and have no current position.
    pub fn take_unlocated_mmsis(&mut self) -> Vec<u32> {
        let lacks_fix = |&mmsi: &u32| !self.memory.has_fix(TransponderId::Mmsi(mmsi));
        self.unlocated_mmsis.drain(..).filter(lacks_fix).collect()
    }

    fn add_transmission(
        &mut self,
        now: UnixTime,
        chunk: Chunk<'_>,
        mut transmission: Transmission,
    ) -> Result<(), ReceiverError> {
        if self.receiver_clocks.len() > MAX_RECEIVER_COUNT {
            self.receiver_clocks.clear();
        }
        let stated_age_s = transmission.stamp.and_then(|stamp| {
            let receiver = self.receiver_clocks.entry(chunk.address.map(|a| a.ip())).or_default();
            let age_s = receiver.measure_age_s(&self.clock, now, stamp, self.time_base);
            if let Some(fix) = &mut transmission.fix {
                fix.is_age_unknown = receiver.may_hide_delay();
            }
            age_s
        });
        let is_undated = chunk.is_backlog && stated_age_s.is_none();
        let time = match self.last_live_time.filter(|_| is_undated) {
            Some(earliest_time) => earliest_time,
            None => now.add_seconds(-stated_age_s.unwrap_or(chunk.max_delay_s)),
        };
        let (id, statement) = (transmission.id, transmission.distress);
        let mut report = self.memory.build_report(now, time, transmission);
        let age_s = now.seconds_since(report.time);
        report.time = self.clock.to_wall_time(report.time);
        if !is_distress_signal(&report, statement) && !self.memory.has_emergency_squawk(id) {
            if is_undated {
                return Ok(());
            }
            let is_flood = self.rate.1 > MAX_LINES_PER_SECOND;
            if is_flood || age_s > MAX_REPORT_AGE_S {
                self.dropped_count += 1;
                return Err(if is_flood {
                    ReceiverError::Flood
                } else {
                    ReceiverError::TooOld { id, age_s }
                });
            }
        }
        if let (TransponderId::Mmsi(mmsi), Some(DistressStatement::Status(Distress::Active))) =
            (id, statement)
            && report.fix.is_none()
        {
            self.unlocated_mmsis.push(mmsi);
        }
        self.reports.push(report);
        Ok(())
    }
}
