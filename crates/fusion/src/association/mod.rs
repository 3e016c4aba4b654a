//! Decides which sources are of one target: the gater prunes, the evidence scores, and the
//! associator assigns.

pub mod assignment;
pub mod associator;
pub mod choice;
pub mod common_heading;
pub mod constraint;
pub mod element;
pub mod evidence;
pub mod gater;
pub mod group;
pub mod history;
pub mod odds;
pub mod resumption;
pub mod row;
