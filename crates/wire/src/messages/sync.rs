//! A radar's request to the root merge, and the reply.
//!
//! Each flag has the polarity that makes its usual value the default, which takes no bytes. A *lag*
//! is the cycle of the message minus another cycle. Label lists are as `encode_label_changes`
//! returns them, and number lists as `encode_track_numbers` does.

mod fields;

use prost::Message;

pub use self::fields::*;
use super::WireMessage;
use crate::DecodeError;

#[derive(Clone, PartialEq, Message)]
pub struct RequestMessage {
    #[prost(uint32, tag = "1")]
    pub sequence: u32,
    #[prost(uint64, tag = "2")]
    pub cycle: u64,
    #[prost(uint32, tag = "3")]
    pub boot: u32,
    #[prost(message, optional, tag = "4")]
    pub sensor: Option<SensorMessage>,
    /// No root merge has updated the labels yet.
    #[prost(bool, tag = "5")]
    pub lacks_scope: bool,
    #[prost(message, optional, tag = "6")]
    pub partition: Option<PartitionMessage>,
    #[prost(message, optional, tag = "7")]
    pub cursor: Option<CursorMessage>,
    #[prost(sint64, optional, tag = "8")]
    pub assignment_lag: Option<i64>,
    #[prost(bytes, tag = "9")]
    pub log_page: Vec<u8>,
    /// Absent at the largest size.
    #[prost(uint32, optional, tag = "10")]
    pub page_unit_count: Option<u32>,
    #[prost(bool, tag = "11")]
    pub has_next_page: bool,
    #[prost(bool, tag = "12")]
    pub has_overdue_track: bool,
    #[prost(bytes, optional, tag = "13")]
    pub uploaded_labels: Option<Vec<u8>>,
    #[prost(bytes, tag = "14")]
    pub claimed_labels: Vec<u8>,
    #[prost(bytes, tag = "15")]
    pub doubtful_labels: Vec<u8>,
    #[prost(message, repeated, tag = "16")]
    pub last_states: Vec<LastStateMessage>,
    #[prost(message, optional, tag = "17")]
    pub declared_alignment: Option<AlignmentMessage>,
    #[prost(bool, tag = "18")]
    pub has_unsaved_claims: bool,
    #[prost(uint64, optional, tag = "40")]
    pub lost_cycle: Option<u64>,
    /// One message of a head's report, without a base.
    #[prost(bytes, optional, tag = "42")]
    pub restart_report: Option<Vec<u8>>,
    #[prost(bool, tag = "43")]
    pub has_more_restarts: bool,
    #[prost(message, optional, boxed, tag = "41")]
    pub known_errors: Option<Box<KnownErrorsMessage>>,
}

#[derive(Clone, PartialEq, Message)]
pub struct SensorMessage {
    #[prost(sint32, tag = "1")]
    pub lat_e5: i32,
    #[prost(sint32, tag = "2")]
    pub lon_e5: i32,
    #[prost(uint32, tag = "3")]
    pub range_m: u32,
    #[prost(uint32, tag = "4")]
    pub track_count: u32,
    #[prost(uint32, tag = "5")]
    pub max_observation_age_s: u32,
    /// Major, minor and patch, in the three low bytes.
    #[prost(uint32, tag = "6")]
    pub version: u32,
    #[prost(fixed32, tag = "7")]
    pub key_id: u32,
    #[prost(sint32, tag = "8")]
    pub clock_offset_ms: i32,
    #[prost(uint32, optional, tag = "9")]
    pub next_hop: Option<u32>,
    #[prost(message, optional, tag = "10")]
    pub reporting: Option<ReportingMessage>,
    #[prost(bool, tag = "11")]
    pub lacks_surface: bool,
    #[prost(bool, tag = "12")]
    pub lacks_air: bool,
    #[prost(bool, tag = "13")]
    pub has_barometric_altitude: bool,
    #[prost(bool, tag = "14")]
    pub has_secondary_key: bool,
    #[prost(message, optional, tag = "15")]
    pub alignment: Option<AlignmentMessage>,
    #[prost(bool, tag = "16")]
    pub is_starting: bool,
    #[prost(uint32, tag = "17")]
    pub unscanned_percent: u32,
    #[prost(bool, tag = "18")]
    pub has_feed_failed: bool,
    /// 0 without a fault.
    #[prost(uint32, tag = "19")]
    pub feed_fault_code: u32,
    #[prost(bool, tag = "20")]
    pub has_unit_track: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ReportingMessage {
    #[prost(uint32, tag = "1")]
    pub level: u32,
    #[prost(uint32, tag = "2")]
    pub range_sigma_m: u32,
    #[prost(uint32, tag = "3")]
    pub cross_range_sigma_m: u32,
    #[prost(uint32, tag = "4")]
    pub reported_count: u32,
    #[prost(uint32, tag = "5")]
    pub withheld_count: u32,
    #[prost(bool, tag = "6")]
    pub lacks_altitude: bool,
    #[prost(uint32, tag = "7")]
    pub offered_airtime_ms: u32,
    #[prost(bool, tag = "8")]
    pub is_level_outdated: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ReplyMessage {
    #[prost(uint32, tag = "1")]
    pub sequence: u32,
    /// The cycle of this message.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(message, optional, tag = "3")]
    pub partition: Option<PartitionMessage>,
    #[prost(bytes, tag = "4")]
    pub log_receipt: Vec<u8>,
    /// The label changes of responsible sources.
    #[prost(bytes, tag = "5")]
    pub changed_labels: Vec<u8>,
    /// The label changes of redundant sources.
    #[prost(bytes, tag = "6")]
    pub redundant_labels: Vec<u8>,
    #[prost(bytes, tag = "7")]
    pub tentative_numbers: Vec<u8>,
    #[prost(message, optional, tag = "8")]
    pub assignment: Option<AssignmentMessage>,
    #[prost(fixed32, optional, tag = "9")]
    pub digest: Option<u32>,
    /// As `encode_bias_estimate` returns them.
    #[prost(sint64, repeated, tag = "10")]
    pub bias_codes: Vec<i64>,
    #[prost(message, optional, tag = "11")]
    pub totals: Option<TotalsMessage>,
    #[prost(bool, tag = "12")]
    pub forbids_direct_tracks: bool,
    #[prost(uint32, repeated, tag = "13")]
    pub direct_numbers: Vec<u32>,
    #[prost(bytes, optional, tag = "14")]
    pub rejected_numbers: Option<Vec<u8>>,
    #[prost(bool, tag = "15")]
    pub are_claims_redundant: bool,
    #[prost(bool, tag = "16")]
    pub is_page_receipt: bool,
    #[prost(uint32, optional, tag = "17")]
    pub last_uploaded_number: Option<u32>,
    #[prost(message, optional, tag = "18")]
    pub continuation: Option<CursorMessage>,
    #[prost(bool, tag = "19")]
    pub needs_all_labels: bool,
    #[prost(bool, tag = "20")]
    pub is_uncorroborated: bool,
    #[prost(message, optional, tag = "21")]
    pub alignment: Option<AlignmentMessage>,
    #[prost(uint32, tag = "22")]
    pub range_sigma_m: u32,
    #[prost(bool, tag = "23")]
    pub is_sample_confirmed: bool,
    /// Absent for a radar without a known error.
    #[prost(message, optional, boxed, tag = "41")]
    pub known_errors: Option<Box<KnownErrorsMessage>>,
}

#[derive(Clone, PartialEq, Message)]
pub struct AssignmentMessage {
    #[prost(sint64, tag = "1")]
    pub lag: i64,
    #[prost(bool, tag = "2")]
    pub is_complete: bool,
    /// Those that `redundant_labels` does not name.
    #[prost(bytes, tag = "3")]
    pub redundant_numbers: Vec<u8>,
    #[prost(bytes, tag = "4")]
    pub recalled_numbers: Vec<u8>,
    #[prost(bytes, tag = "5")]
    pub urgent_numbers: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TotalsMessage {
    #[prost(uint32, tag = "1")]
    pub radar_count: u32,
    #[prost(uint32, tag = "2")]
    pub track_count: u32,
    #[prost(uint32, tag = "3")]
    pub head_count: u32,
    #[prost(uint32, tag = "4")]
    pub backlog_cycles: u32,
    #[prost(uint32, tag = "5")]
    pub merge_cycles: u32,
    /// In steps of 10 ms.
    #[prost(uint32, optional, tag = "6")]
    pub arrival_time: Option<u32>,
    #[prost(message, optional, tag = "7")]
    pub tile_credit: Option<TileCreditMessage>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TileCreditMessage {
    #[prost(uint64, tag = "1")]
    pub cycle: u64,
    #[prost(uint32, tag = "2")]
    pub position: u32,
    #[prost(uint32, tag = "3")]
    pub step: u32,
    #[prost(bool, tag = "4")]
    pub postpones_claims: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct CursorMessage {
    #[prost(sint64, tag = "1")]
    pub lag: i64,
    /// Absent after the last track number.
    #[prost(uint32, optional, tag = "2")]
    pub number: Option<u32>,
}

impl WireMessage for RequestMessage {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("request"))
    }
}

impl WireMessage for ReplyMessage {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("reply"))
    }
}
