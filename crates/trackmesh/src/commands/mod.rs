//! One module for each subcommand. Each has an `Arguments` type and a `run` function.

mod audit;
mod certificate;
mod compare;
mod connection;
mod correct;
mod export;
mod export_partial;
mod export_range;
mod find;
mod fleet;
mod keygen;
mod load;
mod mark;
mod notify;
mod outcome;
mod output;
mod publish;
mod radar;
mod root;
mod root_admin;
mod root_audit;
mod root_station;
mod roster;
mod run_arguments;
mod search;
mod simulate;
mod status;
mod status_keys;
mod status_transponders;
mod status_units;
mod timing;
mod truth;
mod unit_key_files;
mod units;
mod up;
mod up_child;
mod user;
mod validate;
mod verify;
mod watch;

use clap::Subcommand;
pub use outcome::Outcome;

use crate::logging::LogArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario with one process for each node, and check it; exits 1 if a promise broke
    Up(up::Arguments),
    #[command(name = trackmesh_harness::CHILD_SUBCOMMAND, hide = true)]
    UpChild(up_child::Arguments),
    /// Follow the live picture, failing over between nodes
    Watch(watch::Arguments),
    /// Show nodes, the fleet and alarms; exits 1 on an alarm
    Status(status::Arguments),
    /// Name, classify or watch a track, on a root or through the outbox of a radar
    Mark(mark::Arguments),
    /// List the changes of marks that a radar has taken; exits 1 if one is refused or unmatched
    Outbox(mark::OutboxArguments),
    /// Merge, split or drop tracks by hand, rebind an identity, or undo that; exits 1 without effect
    Correct(correct::Arguments),
    /// Post each alarm to a webhook, at least once
    Notify(notify::Arguments),
    /// Write saved cycles as CSV or GeoJSON, by time, area or track ID
    Export(export::Arguments),
    /// List the tracks that were in a circle, or had an MMSI or ICAO address, as CSV
    Find(find::Arguments),
    /// Send the live picture to a display as ASTERIX CAT062 or Cursor on Target
    Publish(publish::Arguments),
    /// Open many streams to one node, and measure the delay of a healthy client; exits 1 if one fails
    Load(load::Arguments),
    /// Run a scenario in one process on virtual time; exits 1 if a promise broke
    Simulate(simulate::Arguments),
    /// Simulate many seeds of one scenario, or of random ones with faults; exits 1 if a promise broke
    Search(search::Arguments),
    /// Run a scenario under each clustering policy, and print and plot them side by side
    Compare(compare::Arguments),
    /// Check a recorded run against the promises; exits 1 if one broke
    Verify(verify::Arguments),
    /// Show where the time of the cycles of a recorded run went
    Timing(timing::Arguments),
    /// Write the ground truth of a recorded run as CSV
    Truth(truth::Arguments),
    /// Run one radar node
    Radar(radar::Arguments),
    /// Run one root replica, or administer the root tier
    Root(root::Arguments),
    /// Show the roster of radars, mark radars as off duty, or retire them
    Roster(roster::Arguments),
    /// Revoke radars, change the group key or their settings, or finalize an upgrade
    Units(units::Arguments),
    /// List, add, change or revoke the named users of the API
    User(user::Arguments),
    /// Exchange a password for a session, which the other commands take as --token-file
    Login(user::LoginArguments),
    /// Show who changed or exported what, and when
    Audit(audit::Arguments),
    /// Generate the configuration of every node from one CSV file
    Fleet(fleet::Arguments),
    /// Check node configurations and scenarios without running them
    Validate(validate::Arguments),
    /// Write a new network key to a file
    Keygen(keygen::Arguments),
    /// Write the TLS certificates and the unit keys that node configurations need
    Certificate(certificate::Arguments),
}

impl Command {
    pub fn run(self, log: &LogArguments) -> anyhow::Result<Outcome> {
        match self {
            Self::Up(arguments) => up::run(arguments, log),
            Self::UpChild(arguments) => up_child::run(arguments),
            Self::Radar(arguments) => radar::run(arguments),
            Self::Root(arguments) => root::run(arguments),
            Self::Roster(arguments) => roster::run(arguments),
            Self::Units(arguments) => units::run(arguments),
            Self::User(arguments) => user::run(arguments),
            Self::Login(arguments) => user::run_login(arguments),
            Self::Audit(arguments) => audit::run(arguments),
            Self::Validate(arguments) => validate::run(arguments),
            Self::Watch(arguments) => watch::run(arguments),
            Self::Load(arguments) => load::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Mark(arguments) => mark::run(arguments),
            Self::Outbox(arguments) => mark::run_outbox(arguments),
            Self::Correct(arguments) => correct::run(arguments),
            Self::Notify(arguments) => notify::run(arguments),
            Self::Export(arguments) => export::run(arguments),
            Self::Find(arguments) => find::run(arguments),
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::Compare(arguments) => compare::run(arguments),
            Self::Search(arguments) => search::run(arguments),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Timing(arguments) => timing::run(arguments),
            Self::Truth(arguments) => truth::run(arguments),
            Self::Publish(arguments) => publish::run(arguments),
            Self::Fleet(arguments) => fleet::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Certificate(arguments) => certificate::run(arguments),
        }
    }
}
