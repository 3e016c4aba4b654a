//! The feeds, from bytes to track lists.

mod asterix;
mod distress;
mod fuzz;
mod late_reports;
mod manual_speed;
mod native;
mod navigation;
mod nmea;
mod shared_targets;
mod support;
mod transponders;
mod unreliable_values;
