//! The procedures of `docs/root-tier.md`, on a [`Station`].
//!
//! Each one checks before its first change, and again at the moment of each irreversible one. It can
//! be interrupted between any two calls of the station, and a repetition then finishes it.

mod backup;
mod branch;
mod credentials;
mod lost_changes;
mod pin;
mod recover;
mod requests;
mod resize;
mod restore;
mod settings;
mod station;

pub use backup::back_up_station;
pub use pin::{join_epoch, print_epochs};
pub use recover::{RecoverOptions, recover_tier};
pub use requests::{fetch_status, join_ids};
pub use resize::resize_tier;
pub use restore::restore_station;
pub use settings::{print_retention, replace_member, retire_epoch, set_retention};
pub use station::{Completion, Directory, Station};
