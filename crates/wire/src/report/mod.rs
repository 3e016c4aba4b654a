//! The encodings of radar and cluster reports.
//!
//! A report is split into messages that each fit one frame and decode without the others, so a lost
//! frame ages only its own tracks. Each field is stored as a column over the tracks of the message.
//!
//! A track that the same receiver was sent in one of the last cycles is stored as the residual
//! against its prediction. A receiver that lacks such a message lists those that it holds.

pub(crate) mod base;
pub(crate) mod bias;
mod cluster;
mod codec;
pub(crate) mod column;
mod constants;
mod decoder;
mod encoder;
mod fields;
mod header;
mod kinematics;
mod labels;
mod members;
mod radar;
pub(crate) mod row_count;
mod split;

pub use base::{BaseReference, MAX_BASE_AGE_CYCLES};
pub use cluster::{CLUSTER_REPORT_TAG, ClusterMessage};
pub use codec::Report;
pub use decoder::ReportDecoder;
pub use encoder::ReportEncoder;
pub use header::{MessageId, read_message_id, read_replaced_id, read_track_count};
pub use labels::{
    LabelChange, decode_label_changes, decode_track_numbers, encode_label_changes,
    encode_track_numbers,
};
pub use radar::{RADAR_REPORT_TAG, RadarMessage};
