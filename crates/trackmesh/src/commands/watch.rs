//! `trackmesh watch`.

use std::{
    io::{self, Write},
    time::{Duration, Instant},
};

use clap::ValueEnum;
use jiff::Timestamp;
use trackmesh_client::{Client, Update};
use trackmesh_formats::{geojson, json};
use trackmesh_types::BoundingBox;

use super::{connection::ConnectionArguments, outcome::Outcome, output::write_stdout};

const WARNING_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Only the tracks of this area, in degrees
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// What to print for each picture, on one line
    #[arg(long, default_value = "summary", ignore_case = true)]
    format: Format,
    /// Exit after this many pictures
    #[arg(long)]
    count: Option<u64>,
    /// Fail if no picture comes for this many seconds [default: keep trying]
    #[arg(long)]
    timeout_s: Option<u64>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Summary,
    Json,
    Geojson,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let config = arguments.connection.build_config(arguments.bbox)?;
    let client = Client::connect(config.clone())?;
    let timeout = arguments.timeout_s.map_or(Duration::MAX, Duration::from_secs);
    write_stdout(|output| {
        for _ in 0..arguments.count.unwrap_or(u64::MAX) {
            let update = wait_for_update(&client, &config.base_urls, timeout)?;
            let url = &config.base_urls[update.endpoint_index];
            write_update(output, arguments.format, &update, url)?;
        }
        Ok(())
    })?;
    Ok(Outcome::Success)
}

fn wait_for_update(client: &Client, urls: &[String], timeout: Duration) -> anyhow::Result<Update> {
    let started_at = Instant::now();
    loop {
        let remaining = timeout.saturating_sub(started_at.elapsed());
        if let Some(update) = client.receive_update(remaining.min(WARNING_INTERVAL)) {
            return Ok(update);
        }
        let mut message = format!("no picture for {} s", started_at.elapsed().as_secs());
        for (url, error) in urls.iter().zip(client.get_errors()) {
            message += &format!("\n  {url}: {}", error.as_deref().unwrap_or("has no live picture"));
        }
        anyhow::ensure!(remaining > WARNING_INTERVAL, message);
        print_diagnostic!("warning: {message}");
    }
}

fn write_update(
    output: &mut dyn Write,
    format: Format,
    update: &Update,
    url: &str,
) -> io::Result<()> {
    let Update { picture, changes, .. } = update;
    match format {
        Format::Json => json::write_picture(&mut *output, picture, changes)?,
        Format::Geojson => geojson::write_picture(&mut *output, picture, changes)?,
        Format::Summary => write!(
            output,
            "{} {:7}  age {:4} ms  {} tracks, {} stale, {} ended  {}/{} radars  {url}{}{}{}",
            picture.cycle,
            json::get_scope_name(picture.scope).to_uppercase(),
            Timestamp::now().as_millisecond() - picture.time.0 / 1000,
            picture.tracks.len(),
            picture.tracks.iter().filter(|track| track.is_stale()).count(),
            changes.ended.len(),
            picture.radars.iter().filter(|radar| radar.age_cycles == 0).count(),
            picture.radars.len(),
            if changes.reset { "  (reset)" } else { "" },
            if picture.is_time_confirmed { "" } else { "  (time unconfirmed)" },
            if picture.has_epoch_conflict { "  (epoch conflict)" } else { "" },
        )?,
    }
    writeln!(output)?;
    output.flush()
}
