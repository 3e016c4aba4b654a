//! Real replicas on real archives, with a simulated network, clock and disks.

mod administration;
mod cluster;
mod conflicts;
mod elections;
mod epochs;
mod exclusions;
mod faults;
mod history_gaps;
mod interruptions;
mod old_configurations;
mod old_memberships;
mod operator;
mod procedures;
mod random_faults;
mod random_operations;
mod read_only_logs;
mod recovery_matrix;
mod relays;
mod released_tier;
mod replacement;
mod retention;
mod slow_disks;
mod slow_links;
mod stale_archives;
mod stale_leaders;
mod virtual_station;
