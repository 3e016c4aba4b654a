//! `trackmesh mark` and `trackmesh outbox`: change the mark of a track, and list a radar's changes.

use std::time::Duration;

use anyhow::ensure;
use serde_json::{Map, Value, json};
use trackmesh_client::{MarkResult, NodeClient};
use trackmesh_types::TrackId;

use super::{Outcome, connection::ConnectionArguments, output::print_line};

/// Longer than a node waits for the outcome of a change.
const TIMEOUT: Duration = Duration::from_secs(20);
const UNMATCHED_TEXT: &str = "TRACK NOT FOUND: the mark was saved at its last position";

#[derive(clap::Args)]
#[command(after_help = "--token-file must hold the write token.")]
pub struct Arguments {
    /// The ID of the track
    track: TrackId,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    change: Change,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Change {
    /// The name to show; an empty one removes it
    #[arg(long)]
    name: Option<String>,
    /// The classification
    #[arg(long, ignore_case = true, value_parser = ["unknown", "friendly", "neutral", "suspect", "hostile"])]
    class: Option<String>,
    /// The note; an empty one removes it
    #[arg(long)]
    note: Option<String>,
    /// Whether to raise an alarm when the track goes stale or ends
    #[arg(long, value_parser = clap::builder::BoolishValueParser::new(), value_name = "yes|no")]
    watched: Option<bool>,
    /// Remove the mark
    #[arg(long, conflicts_with_all = ["name", "class", "note", "watched"])]
    remove: bool,
}

pub fn run(Arguments { track, connection, change }: Arguments) -> anyhow::Result<Outcome> {
    let config = connection.build_config(None)?;
    let Change { name, class, note, watched, remove } = change;
    let class = class.map(|text| text.to_lowercase());
    let fields = json!({ "name": name, "classification": class, "note": note, "watched": watched });
    match NodeClient::new(&config, TIMEOUT)?.change_mark(track, (!remove).then_some(fields))? {
        MarkResult::Saved(cycle) => print_line(format!("Saved on a majority in cycle {cycle}."))?,
        MarkResult::Unmatched(cycle) => {
            print_line(format!("{UNMATCHED_TEXT} in cycle {cycle}."))?;
            return Ok(Outcome::CheckFailed);
        }
        MarkResult::Pending(id) => print_line(format!(
            "Pending as change {id} on the radar's disk. `trackmesh outbox` shows its outcome."
        ))?,
    }
    Ok(Outcome::Success)
}

#[derive(clap::Args)]
pub struct OutboxArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// First remove this finished change from the list; needs the write token
    #[arg(long, value_name = "ID")]
    dismiss: Option<u64>,
}

pub fn run_outbox(
    OutboxArguments { connection, dismiss }: OutboxArguments,
) -> anyhow::Result<Outcome> {
    let config = connection.build_config(None)?;
    ensure!(config.base_urls.len() == 1, "each radar has its own outbox, so give one URL");
    let mut client = NodeClient::new(&config, TIMEOUT)?;
    dismiss.map(|id| client.dismiss_change(id)).transpose()?;
    let entries = client.fetch_outbox()?;
    if entries.is_empty() {
        print_line("The outbox is empty.")?;
    }
    for entry in &entries {
        let get_text = |key: &str| entry[key].as_str().unwrap_or_default();
        let fields = entry["changes"].as_object().map(|fields| {
            let stated = fields.clone().into_iter().filter(|(_, value)| !value.is_null());
            Value::Object(Map::from_iter(stated)).to_string()
        });
        let state = match get_text("state") {
            "saved" => format!("saved in cycle {}", entry["cycle"]),
            "unmatched" => format!("{UNMATCHED_TEXT} in cycle {}", entry["cycle"]),
            "refused" => format!("REFUSED: {}", get_text("error")),
            state => state.to_owned(),
        };
        let (id, track, fields) =
            (&entry["id"], get_text("track"), fields.unwrap_or("removal".into()));
        print_line(format!("{id}  track {track}  {fields}  {state}"))?;
    }
    let has_failure =
        entries.iter().any(|entry| entry["state"] == "refused" || entry["state"] == "unmatched");
    Ok(if has_failure { Outcome::CheckFailed } else { Outcome::Success })
}
