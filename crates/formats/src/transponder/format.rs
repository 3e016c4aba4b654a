//! The input formats of transponder receivers.

use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TransponderFormat {
    /// NMEA 0183 VDM and VDO sentences.
    Ais,
    /// The text that ADS-B decoders serve on port 30003.
    BaseStation,
    /// ASTERIX CAT021, editions 2.1 to 2.7.
    Cat021,
    #[serde(rename = "cat021-0.26")]
    LegacyCat021,
}
