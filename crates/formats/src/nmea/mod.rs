//! NMEA 0183: tracked targets, and the position, motion and heading of own ship.

mod error;
mod fields;
mod framer;
mod sentence;
mod target_data;
mod vector;

pub use framer::{Framer, Line};

pub use self::{
    error::NmeaError,
    sentence::{
        Navigation, SenderNames, Sentence, Target, WaterMotion, is_target_line, parse_sentence,
        read_sender_names, read_tracked_number,
    },
    target_data::PackedTarget,
    vector::{add_vectors, convert_polar},
};
pub(crate) use self::{
    fields::{KNOT_MPS, NAUTICAL_MILE_M},
    sentence::{check_tag_blocks, format_sentence, split_line},
};
