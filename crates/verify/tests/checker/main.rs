//! Shows that the checker accepts the recording of an ideal system, and rejects each defect.

mod defects;
mod figures;
mod fusion;
mod ideal;
mod partitions;
mod recordings;
