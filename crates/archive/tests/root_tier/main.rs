//! Real replicas on real archives, with a simulated network, clock and disks.

mod administration;
mod cluster;
mod elections;
mod faults;
mod history_gaps;
mod random_faults;
mod replacement;
mod retention;
mod slow_disks;
