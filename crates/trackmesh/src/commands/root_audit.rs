//! Records the subcommands of `trackmesh root` in the audit log.

use std::{
    thread,
    time::{Duration, Instant},
};

use trackmesh_procedures::{fetch_status, join_ids};
use trackmesh_replication::GroupStatus;
use trackmesh_runtime::{
    admin::{PendingEvent, identify_operator},
    config::Config,
};
use trackmesh_types::AuditEvent;

use super::{outcome::Outcome, root_station::LocalStation};

/// A root with a majority saves a pending event within this time.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs `command`, and adds to `event` its failure, and with `changes_tier` what it has changed.
pub fn run_recorded(
    config: &Config,
    event: AuditEvent,
    changes_tier: bool,
    command: impl FnOnce() -> anyhow::Result<Outcome>,
) -> anyhow::Result<Outcome> {
    let fetch_status = || fetch_status(&LocalStation::new(config)).ok();
    let read_epoch = || {
        config.read_pin().map(|pin| pin.unwrap_or_default().epoch.to_string()).unwrap_or_default()
    };
    let (old_status, old_epoch) = (changes_tier.then(fetch_status).flatten(), read_epoch());
    let result = command();
    let new_status = fetch_status();
    // A command that fails on a running replica can still take effect.
    let failure = match &result {
        Ok(Outcome::Success) => None,
        Ok(_) => Some("incomplete".to_owned()),
        Err(_) if old_status.is_none() && new_status.is_none() => return result,
        Err(error) => Some(format!("{error:#}")),
    };
    let mut event = event.with_field("epoch", old_epoch, read_epoch());
    if let (Some(old), Some(new)) = (&old_status, &new_status) {
        event = event
            .with_field("members", join_ids(&old.replica.members), join_ids(&new.replica.members))
            .with_field("retention_cycles", format_retention(old), format_retention(new))
            .with_field("retired", old.replica.epoch.is_retired, new.replica.epoch.is_retired);
    }
    let is_saving =
        new_status.is_some_and(|it| it.is_leader_reachable && !it.replica.epoch.is_retired);
    record_event(config, event.with_parameter("error", failure), is_saving);
    result
}

fn format_retention(status: &GroupStatus) -> String {
    status.retention_cycles.map_or("unlimited".to_owned(), |count| count.to_string())
}

/// Leaves `event` in the data directory, from which the root saves it once it has a majority.
fn record_event(config: &Config, event: AuditEvent, is_saving: bool) {
    match PendingEvent::new(identify_operator(), event).write_file(&config.data_directory) {
        Ok(path) => {
            let start_time = Instant::now();
            while is_saving && path.exists() && start_time.elapsed() < SAVE_TIMEOUT {
                thread::sleep(POLL_INTERVAL);
            }
        }
        Err(error) => print_diagnostic!(
            "warning: the command is not in the audit log: cannot write to {}: {error}",
            config.data_directory.display()
        ),
    }
}
