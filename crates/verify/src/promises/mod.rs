//! The checks of the seven promises, as `docs/promises.md` defines them.

mod ambiguity;
pub mod balance;
mod case;
mod confirmations;
pub mod coverage;
mod dead_reckoning;
pub mod delivery;
mod ends;
mod exactly_once;
mod example;
mod freshness;
pub mod hints;
pub mod kinematics;
mod moved_ids;
mod no_silent_drop;
mod observation_ages;
mod partition;
pub mod saved_cycles;
mod self_reports;
mod stable_ids;
pub mod statements;
mod tally;
mod transmitter_ids;
mod transponder_truth;
mod transponders;
mod verdicts;

pub use ambiguity::find_unresolved;
pub use case::{Case, ViolationKind};
pub use example::{Example, TargetEvidence, TrackEvidence, format_source};
pub use partition::PartitionChecker;
pub use tally::{KindTally, Tally};
pub use transponder_truth::find_transponder_target;
pub use verdicts::{Promises, TrackCheckers};
