//! Shows that the checker accepts the recording of an ideal system, and rejects each defect.

mod afloat;
mod ages;
mod balance;
mod clocks;
mod defects;
mod figures;
mod freshness;
mod fusion;
mod ideal;
mod identity;
mod partitions;
mod recordings;
mod reused_numbers;
mod self_reports;
mod sensors;
mod statements;
mod transponders;
mod true_picture;
