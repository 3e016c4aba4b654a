//! The feeds, from bytes to track lists.

mod asterix;
mod clocks;
mod distress;
mod domains;
mod fuzz;
mod known_issues;
mod late_reports;
mod manual_position;
mod manual_speed;
mod mavlink;
mod monosensor;
mod native;
mod navigation;
mod nmea;
mod own_position;
mod qualifiers;
mod record;
mod reuse;
mod senders;
mod support;
mod target_sentences;
mod transponders;
mod unreliable_values;
