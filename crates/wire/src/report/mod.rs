//! The encodings of radar and cluster reports.
//!
//! A report is split into messages that each fit one frame and decode without the others, so a lost
//! frame ages only its own tracks. Each field is stored as a column over the tracks of the message.
//!
//! Tracks that the same receiver was sent in the previous cycle are stored as residuals against
//! their prediction. A receiver that lacks those messages asks for the tracks in full.

mod base;
mod channel;
mod cluster;
mod codec;
pub(crate) mod column;
mod fields;
mod header;
mod kinematics;
mod labels;
mod members;
mod radar;
pub(crate) mod row_count;

pub use channel::{ReportDecoder, ReportEncoder};
pub use cluster::{CLUSTER_REPORT_TAG, ClusterMessage};
pub use codec::Report;
pub use header::{MessageId, read_message_id, read_replaced_id, read_track_count};
pub use labels::{
    LabelChange, decode_label_changes, decode_track_numbers, encode_label_changes,
    encode_track_numbers,
};
pub use radar::{RADAR_REPORT_TAG, RadarMessage};
