//! Dates all input. A time stamp gives a lag on the clock of its sender, and each kind of input has
//! its limits for that lag.
//!
//! Times in this crate are steady: they start at the wall clock, and follow the monotonic one.

mod fixes;
mod lag;
mod lists;
mod reports;
mod targets;

pub use self::lag::{Clock, TimeBase};
pub(crate) use self::lag::{DatedTime, MAX_LEAD_S};
pub use self::reports::MAX_REPORT_AGE_S;
pub(crate) use self::{
    fixes::FixClock, lists::ListClock, reports::ReportClock, targets::TargetClock,
};
