//! Which node is the sink, and of which epoch.

mod arrival_ages;
pub mod candidacies;
pub mod elector;
pub mod epoch_view;
pub mod epochs;
pub mod sink_locator;
pub mod state;
