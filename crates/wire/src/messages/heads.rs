//! A head's summary for the root merge, and the notices about a report that has missed its head.

use prost::Message;

use super::WireMessage;
use crate::DecodeError;

#[derive(Clone, PartialEq, Message)]
pub struct SummaryMessage {
    #[prost(uint64, tag = "1")]
    pub cycle: u64,
    #[prost(uint32, tag = "2")]
    pub load: u32,
    #[prost(message, optional, tag = "3")]
    pub region: Option<RegionMessage>,
    /// This and the next two fields are the columns of the bias statistics, with a row for each radar.
    #[prost(uint32, repeated, tag = "4")]
    pub radars: Vec<u32>,
    #[prost(uint32, repeated, tag = "5")]
    pub track_counts: Vec<u32>,
    /// Rows of equal length, to which a later build can append. Each value is the upper half of an
    /// `f32`, little-endian.
    #[prost(bytes, tag = "6")]
    pub bias_values: Vec<u8>,
    /// The root merge has appointed this head, and no table gives it a range.
    #[prost(bool, tag = "7")]
    pub is_fallback: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct RegionMessage {
    /// West, south, east and north of each box.
    #[prost(double, repeated, tag = "1")]
    pub bounds_deg: Vec<f64>,
}

/// Names one report message of a radar, in a redirection or in the receipt of a detour.
#[derive(Clone, PartialEq, Message)]
pub struct ReportNotice {
    #[prost(uint64, tag = "1")]
    pub cycle: u64,
    #[prost(uint32, tag = "2")]
    pub sequence: u32,
    /// In a redirection. 0: not sent, 1: sent without an acknowledgement, 2: refused.
    #[prost(uint32, tag = "3")]
    pub attempt: u32,
    /// In a receipt.
    #[prost(uint32, tag = "4")]
    pub radar: u32,
    /// In a receipt: its sender is a head.
    #[prost(bool, tag = "5")]
    pub is_head: bool,
}

impl WireMessage for SummaryMessage {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("head summary"))
    }
}

impl WireMessage for ReportNotice {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("report notice"))
    }
}
