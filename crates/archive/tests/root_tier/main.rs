//! Real replicas on real archives, with a simulated network, clock and disks.

mod administration;
mod cluster;
mod faults;
mod random_faults;
mod retention;
mod slow_disks;
