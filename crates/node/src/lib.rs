//! The radar, head and root roles, free of I/O.
//!
//! A driver feeds a [`Node`] its inputs and the time, and drains its frames and outputs. The daemon
//! and the simulator are two such drivers.

mod arrivals;
mod backlog;
mod clustering;
mod context;
mod crew_link;
mod demultiplexer;
mod fleet_link;
mod head;
mod head_messages;
mod io;
mod message;
mod node;
mod panic_guard;
mod publish;
mod radar;
mod roles;
mod root;
mod spool_link;
mod sync_messages;
mod transponder_messages;

pub use head::grouping::GroupingJob;
pub use io::*;
pub use message::unwrap_radar_report;
pub use node::Node;
pub use panic_guard::PanicGuard;
pub use root::annotations::{Evaluation, find_late_alarms};
pub use root::edits::EDIT_TIMEOUT;
pub use root::fleet_tables::{read_reports as read_unit_reports, read_state as read_fleet_state};
pub use root::merge::{Job, RecordedTask, Replay, ReplayOutput, Work, WorkUnit};
pub use root::users::are_users_suspended;
