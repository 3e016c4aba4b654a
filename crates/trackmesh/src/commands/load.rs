//! `trackmesh load`.

use std::{
    io::{self, Write},
    num::NonZeroUsize,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use tabwriter::TabWriter;
use trackmesh_client::{Client, LoadGenerator, LoadResult, LoadStream};
use trackmesh_runtime::daemon::raise_file_limit;
use trackmesh_types::{BoundingBox, GeoPoint, Picture};

use super::{connection::ConnectionArguments, outcome::Outcome, output::write_stdout};

const FORMATS: [&str; 3] = ["binary", "json", "geojson"];
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(10);
const KM_PER_DEGREE: f64 = 111.2;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The number of further stream clients, all on the first node
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// The side of the random square of each client; 0 takes the whole picture
    #[arg(long, default_value_t = 30)]
    square_km: u16,
    /// The percentage of the clients that never read
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(..=100))]
    stalled_percent: u8,
    /// The duration of each of the two phases: without the clients, then with them
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(2..))]
    duration_s: u16,
    /// The clients connect at random times within this many seconds
    #[arg(long, default_value_t = 1)]
    ramp_s: u16,
    /// The seed of the squares
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of threads that read the streams
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    raise_file_limit();
    let mut config = arguments.connection.build_config(None)?;
    config.base_urls.truncate(1);
    let client = Client::connect(config.clone())?;
    let update = client.receive_update(FIRST_PICTURE_TIMEOUT).with_context(|| {
        let error = client.get_errors().swap_remove(0);
        format!("{}: {}", config.base_urls[0], error.as_deref().unwrap_or("has no live picture"))
    })?;
    let streams = draw_streams(&arguments, &update.picture)?;
    drop(update);
    let duration = Duration::from_secs(arguments.duration_s.into());
    let unloaded_ages_s = measure_ages_s(&client, duration);
    let generator = LoadGenerator::start(&config, streams, arguments.threads.get())?;
    let loaded_ages_s = measure_ages_s(&client, duration);
    let result = generator.finish();
    let is_success = result.errors.is_empty() && !loaded_ages_s.is_empty();
    let healthy_ages_s = [unloaded_ages_s, loaded_ages_s];
    write_stdout(|output| Ok(write_report(output, healthy_ages_s, &result, duration)?))?;
    Ok(if is_success { Outcome::Success } else { Outcome::CheckFailed })
}

/// The centres of the squares are uniform over the extent of the tracks of `picture`.
fn draw_streams(arguments: &Arguments, picture: &Picture) -> anyhow::Result<Vec<LoadStream>> {
    ensure!(!picture.tracks.is_empty(), "cycle {} has no track to place squares on", picture.cycle);
    let points = picture.tracks.iter().map(|track| GeoPoint::from(track.position));
    // Longitudes are relative to one track, so that the extent can cross the antimeridian.
    let origin_lon_deg = GeoPoint::from(picture.tracks[0].position).lon_deg;
    let latitudes = find_range(points.clone().map(|point| point.lat_deg));
    let longitudes = find_range(points.map(|point| wrap_longitude(point.lon_deg - origin_lon_deg)));
    let half_height_deg = f64::from(arguments.square_km) / 2.0 / KM_PER_DEGREE;
    let rng = &mut Pcg64Mcg::seed_from_u64(arguments.seed);
    let draw_stream = |index: usize| {
        let lat_deg = rng.random_range(latitudes.clone());
        let lon_deg = origin_lon_deg + rng.random_range(longitudes.clone());
        let half_width_deg = (half_height_deg / lat_deg.to_radians().cos()).min(179.0);
        let area = BoundingBox {
            west_deg: wrap_longitude(lon_deg - half_width_deg),
            south_deg: (lat_deg - half_height_deg).max(-90.0),
            east_deg: wrap_longitude(lon_deg + half_width_deg),
            north_deg: (lat_deg + half_height_deg).min(90.0),
        };
        LoadStream {
            format: FORMATS[index % FORMATS.len()],
            area: (arguments.square_km > 0).then_some(area),
            start_delay: Duration::from_secs(arguments.ramp_s.into()).mul_f64(rng.random()),
            is_reading: index * 100
                >= usize::from(arguments.clients) * usize::from(arguments.stalled_percent),
        }
    };
    Ok((0..arguments.clients.into()).map(draw_stream).collect())
}

fn find_range(values: impl Iterator<Item = f64>) -> std::ops::RangeInclusive<f64> {
    let (min, max) = values.fold((f64::MAX, f64::MIN), |(min, max), x| (min.min(x), max.max(x)));
    min..=max
}

fn wrap_longitude(lon_deg: f64) -> f64 {
    (lon_deg + 180.0).rem_euclid(360.0) - 180.0
}

/// Returns for each cycle the seconds from its start until `client` had it or a later one.
fn measure_ages_s(client: &Client, duration: Duration) -> Vec<f64> {
    let (deadline, mut ages_s, mut previous_cycle) = (Instant::now() + duration, Vec::new(), None);
    while let Some(remaining) = deadline.checked_duration_since(Instant::now())
        && let Some(update) = client.receive_update(remaining)
    {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let decoded_at_s = (now - update.decoded_at.elapsed()).as_secs_f64();
        let age_s = decoded_at_s - update.picture.time.to_seconds() as f64;
        let cycle = update.picture.cycle;
        let cycle_count = previous_cycle.replace(cycle).map_or(1, |last| cycle.cycles_since(last));
        let skipped_counts = 0..cycle_count.min(duration.as_secs());
        ages_s.extend(skipped_counts.map(|skipped_count| age_s + skipped_count as f64));
    }
    ages_s
}

fn write_report(
    output: &mut dyn Write,
    [unloaded_ages_s, loaded_ages_s]: [Vec<f64>; 2],
    result: &LoadResult,
    duration: Duration,
) -> io::Result<()> {
    let mut table = TabWriter::new(&mut *output);
    writeln!(table, "picture age (ms)\tpictures\tp50\tp99\tmax")?;
    write_row(&mut table, "healthy client, without load", unloaded_ages_s)?;
    write_row(&mut table, "healthy client, with load", loaded_ages_s)?;
    for format in FORMATS {
        let ages = result.picture_ages_s.iter().filter(|(name, _)| *name == format);
        let ages_s = ages.map(|&(_, age_s)| age_s).collect();
        write_row(&mut table, &format!("further clients, {format}"), ages_s)?;
    }
    table.flush()?;
    let rate_mb_s = result.byte_count as f64 / 1e6 / duration.as_secs_f64();
    writeln!(output, "received {rate_mb_s:.3} MB/s; {} streams failed", result.errors.len())?;
    result.errors.first().map_or(Ok(()), |error| writeln!(output, "first failure: {error}"))
}

fn write_row(table: &mut impl Write, name: &str, mut ages_s: Vec<f64>) -> io::Result<()> {
    ages_s.sort_by(f64::total_cmp);
    write!(table, "{name}\t{}", ages_s.len())?;
    for percent in [50, 99, 100] {
        let rank = (ages_s.len() * percent).div_ceil(100);
        match rank.checked_sub(1) {
            Some(index) => write!(table, "\t{:.0}", ages_s[index] * 1000.0)?,
            None => write!(table, "\t-")?,
        }
    }
    writeln!(table)
}
