//! The input of an AIS or ADS-B receiver. A position is dated by its arrival.

use std::net::SocketAddr;

use trackmesh_formats::{
    nmea::Framer,
    transponder::{
        AisDecoder, BaseStationDecoder, MAX_LINES_PER_SECOND, TransponderError, TransponderFormat,
    },
};
use trackmesh_types::{SelfReport, UnixTime};

enum LineDecoder {
    Ais(Framer, AisDecoder),
    BaseStation(BaseStationDecoder),
}

/// Decodes the bytes of one input.
pub struct TransponderDecoder {
    lines: LineDecoder,
    /// The current second, and the lines that have arrived in it.
    rate: (i64, u32),
}

impl TransponderDecoder {
    pub fn new(format: TransponderFormat) -> Self {
        let lines = match format {
            TransponderFormat::Ais => LineDecoder::Ais(Framer::default(), AisDecoder::default()),
            TransponderFormat::BaseStation => LineDecoder::BaseStation(Default::default()),
        };
        Self { lines, rate: (0, 0) }
    }

    /// Appends the usable messages of a datagram, or of whole lines of a stream, to `reports`.
    /// Returns the first error.
    pub fn decode_bytes(
        &mut self,
        now: UnixTime,
        sender: Option<SocketAddr>,
        bytes: &[u8],
        reports: &mut Vec<SelfReport>,
    ) -> Result<(), TransponderError> {
        let (second, line_count) = &mut self.rate;
        if std::mem::replace(second, now.to_seconds()) != *second {
            *line_count = 0;
        }
        if *line_count >= MAX_LINES_PER_SECOND {
            return Err(TransponderError::Flood);
        }
        let results: Vec<_> = match &mut self.lines {
            LineDecoder::Ais(framer, decoder) => {
                let lines = framer.add_bytes(now, sender, bytes);
                lines.iter().map(|line| decoder.decode_line(line)).collect()
            }
            LineDecoder::BaseStation(decoder) => {
                let text = String::from_utf8_lossy(bytes);
                let lines =
                    text.split_inclusive(['\r', '\n']).filter(|line| !line.trim().is_empty());
                lines.map(|line| decoder.decode_line(now, line)).collect()
            }
        };
        *line_count += results.len().max(1) as u32;
        let mut outcome = Ok(());
        for result in results {
            outcome = outcome.and(result.map(|report| reports.extend(report)));
        }
        outcome
    }
}
