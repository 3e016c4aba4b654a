//! Runs radars, one head and the root merge in a closed loop, with lost messages and failovers.

mod busy_channel;
mod claims;
mod expiry;
mod fast_path;
mod floods;
mod known_issues;
mod network;
mod observation_ages;
mod outages;
mod paging;
mod partitions;
mod recovery;
mod responsibility;
mod reused_numbers;
mod shedding;
mod slow_routes;
mod source_ends;
