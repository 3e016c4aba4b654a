//! `trackmesh correct`: corrects the association by hand, and lists or undoes such corrections.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail};
use serde_json::Value;
use trackmesh_client::NodeClient;
use trackmesh_formats::correction_json::{RequestJson, parse_address};
use trackmesh_types::{CorrectionRequest, Cycle, NodeId, Source, TrackId};

use super::{Outcome, connection::ConnectionArguments, output::print_line};

/// Longer than a node waits for the outcome of a change, and than a failover after it.
const TIMEOUT: Duration = Duration::from_secs(20);
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "All but `list` need a token that may write.")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make one track of two, under the older ID
    Merge(Pair),
    /// Give some sources of a track a new track; all of them, to separate its transponder
    Split {
        track: TrackId,
        /// The sources that leave, as in an export
        #[arg(long, required = true, value_delimiter = ',', value_name = "RADAR/BOOT/NUMBER", value_parser = parse_source)]
        sources: Vec<Source>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Flag a false track as suppressed
    Drop {
        track: TrackId,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Bind a transponder to the radar sources of a track
    Rebind {
        track: TrackId,
        /// The address of the AIS transponder
        #[arg(long, required_unless_present = "icao", conflicts_with = "icao")]
        mmsi: Option<String>,
        /// The address of the ADS-B transponder
        #[arg(long)]
        icao: Option<String>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Merge a track with one that it possibly is
    Accept(Pair),
    /// State that two tracks are two targets
    Reject(Pair),
    /// Reverse a correction
    Undo {
        /// The ID of the correction, as `list` shows it
        id: u64,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// List the corrections that are in force
    List(ConnectionArguments),
}

#[derive(clap::Args)]
struct Pair {
    track: TrackId,
    other: TrackId,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn parse_source(text: &str) -> Result<Source, String> {
    let parse = || {
        let [radar, boot, number] = *text.trim().split('/').collect::<Vec<_>>().as_array()?;
        let radar = NodeId(radar.parse().ok()?);
        Some(Source { radar, boot: boot.parse().ok()?, number: number.parse().ok()? })
    };
    parse().ok_or_else(|| "expected three numbers, such as 17/1/4012".to_owned())
}

pub fn run(Arguments { action }: Arguments) -> anyhow::Result<Outcome> {
    use CorrectionRequest::*;
    let (request, connection) = match action {
        Action::Merge(Pair { track, other, connection }) => (Merge { track, other }, connection),
        Action::Accept(Pair { track, other, connection }) => (Accept { track, other }, connection),
        Action::Reject(Pair { track, other, connection }) => (Reject { track, other }, connection),
        Action::Split { track, sources, connection } => (Split { track, sources }, connection),
        Action::Drop { track, connection } => (Drop { track }, connection),
        Action::Rebind { track, mmsi, icao, connection } => {
            let address =
                parse_address(mmsi.as_deref(), icao.as_deref()).map_err(|e| anyhow!(e))?;
            (Rebind { track, address }, connection)
        }
        Action::Undo { id, connection } => {
            return undo_correction(&mut connect_client(&connection)?, id);
        }
        Action::List(connection) => return list_corrections(&mut connect_client(&connection)?),
    };
    // A JavaScript number holds 53 bits, and fewer are easier to type.
    let (mut client, id) = (connect_client(&connection)?, getrandom::u64()? >> 24);
    let body = serde_json::to_value(RequestJson::from(&request))?;
    let cycle = client.save_correction(id, body).with_context(|| format!("correction {id}"))?;
    match wait_until_settled(&mut client, id, cycle)? {
        (cycle, Some(correction)) => {
            print_line(format!("In effect in cycle {cycle}: {}", format_correction(&correction)))?;
            Ok(Outcome::Success)
        }
        (cycle, None) => {
            print_line(format!(
                "NOT IN EFFECT in cycle {cycle}: its tracks have changed or ended."
            ))?;
            Ok(Outcome::CheckFailed)
        }
    }
}

fn connect_client(connection: &ConnectionArguments) -> anyhow::Result<NodeClient> {
    Ok(NodeClient::new(&connection.build_config(None)?, TIMEOUT)?)
}

fn undo_correction(client: &mut NodeClient, id: u64) -> anyhow::Result<Outcome> {
    if client.fetch_corrections()?.1.iter().all(|correction| correction["id"] != id) {
        bail!("no correction in force has the ID {id}; `trackmesh correct list` shows them");
    }
    let cycle = client.undo_correction(id)?;
    print_line(format!("Undone in cycle {}.", wait_until_settled(client, id, cycle)?.0))?;
    Ok(Outcome::Success)
}

fn list_corrections(client: &mut NodeClient) -> anyhow::Result<Outcome> {
    let (_, mut corrections) = client.fetch_corrections()?;
    corrections.sort_by_key(|correction| correction["edit_time"].as_i64());
    if corrections.is_empty() {
        print_line("No correction is in force.")?;
    }
    corrections.iter().try_for_each(|correction| print_line(format_correction(correction)))?;
    Ok(Outcome::Success)
}

/// Returns the first cycle from `saved_cycle` on in which the correction `id` is active or absent.
fn wait_until_settled(
    client: &mut NodeClient,
    id: u64,
    saved_cycle: Cycle,
) -> anyhow::Result<(Cycle, Option<Value>)> {
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        if let Ok((cycle, corrections)) = client.fetch_corrections() {
            let correction = corrections.into_iter().find(|correction| correction["id"] == id);
            if cycle >= saved_cycle && correction.as_ref().is_none_or(|c| c["state"] == "active") {
                return Ok((cycle, correction));
            }
        }
        sleep(POLL_PERIOD);
    }
    bail!(
        "the change of correction {id} was saved in cycle {saved_cycle}, but no later picture came in {TIMEOUT:?}"
    )
}

fn format_correction(correction: &Value) -> String {
    let format_list = |list: &Value, separator: &str, format_item: &dyn Fn(&Value) -> String| {
        let items = list.as_array().into_iter().flatten();
        items.map(format_item).collect::<Vec<_>>().join(separator)
    };
    let get_text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let words = ["action", "track", "other", "mmsi", "icao"].map(|key| correction[key].as_str());
    let sources = format_list(&correction["sources"], ",", &|s| format_list(s, "/", &get_text));
    let words: Vec<_> = words.into_iter().flatten().chain([&*sources]).collect();
    let time = correction["edit_time"].as_i64().and_then(|s| jiff::Timestamp::from_second(s).ok());
    format!(
        "correction {}  {}  {}  {}  now track {}",
        correction["id"],
        time.unwrap_or_default(),
        words.join(" ").trim_end(),
        get_text(&correction["state"]),
        format_list(&correction["tracks"], " and ", &get_text)
    )
}
