//! The body of a frame between neighbours: packets, acknowledgements, hellos and advertisements.

mod body;
mod custody;
mod link_report;
mod packet_record;
mod records;
pub mod route_list;

pub use body::{Body, parse_body};
pub use custody::*;
pub use link_report::{LinkReport, Micros};
pub use packet_record::*;
pub use records::*;
