//! Unit keys, group keys and the distribution of the fleet state, free of I/O.
//!
//! The roots change the state with [`apply_fleet_edit`], and sign it. The [`Agent`] of each node
//! passes it on to the neighbours. `docs/fleet.md` has the procedures and the threat model.

mod agent;
mod credentials;
mod edits;
mod fetcher;
mod handshake;
mod key_schedule;
mod merge;
mod responder;
mod root_authenticator;
mod settings;
mod signed_state;
#[cfg(test)]
mod tests;
mod unmerged_states;

pub use agent::{Agent, AgentConfig, Sealing};
pub use credentials::{Credentials, FleetKey, UnitKey};
pub use edits::*;
pub use merge::merge_states;
pub use root_authenticator::RootAuthenticator;
