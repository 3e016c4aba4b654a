//! The simulated nodes of `tools/run_feeder.py replay`.
//!
//! Reads a JSON array of scans from standard input, and writes each picture of one client as a line
//! of JSON. The roots are nodes 1 to 3. All nodes hear each other without loss, as on loopback.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use trackmesh_formats::json::write_picture;
use trackmesh_ingest::{config::NativeConfig, native::ListReceiver};
use trackmesh_scenario::Scenario;
use trackmesh_sim::replay_track_lists;
use trackmesh_types::{Changes, Cycle, GeoPoint, NodeId};
use trackmesh_verify::recording::{Entry, PictureStore, read_records};

/// The datagrams of the native feed that reach `radar` at the start of `cycle`.
#[derive(Deserialize)]
struct Scan {
    radar: NodeId,
    step: u32,
    cycle: Cycle,
    sensor: NativeConfig,
    datagrams: Vec<Vec<u8>>,
}

fn main() -> anyhow::Result<()> {
    let scans: Vec<Scan> = serde_json::from_reader(io::stdin().lock())?;
    let (mut receivers, mut track_lists, mut duration_s) = (BTreeMap::new(), BTreeMap::new(), 0);
    for Scan { radar, step, cycle, sensor, datagrams } in scans {
        let receiver = receivers.entry(radar).or_insert_with(|| ListReceiver::new(sensor));
        for datagram in datagrams {
            let list = receiver.add_datagram(cycle.start_time(), None, &datagram)?;
            track_lists.extend(list.map(|list| ((radar, step), list)));
        }
        duration_s = duration_s.max(step + 1);
    }
    let first_list = track_lists.values().next().context("the input has no complete track list")?;
    let GeoPoint { lat_deg, lon_deg } = first_list.sensor_position;
    let text = format!(
        "duration_s = {duration_s}\norigin = [{lat_deg}, {lon_deg}]\nclients = 1\n\
         [radio]\nloss = 0\noutage_share = 0\n{}\
         [[radars]]\nkind = 'truck'\ncount = {}\narea_km = [0, 0, 5, 5]\nspeed_mps = [0, 0]",
        "[[roots]]\nposition_km = [0, 0]\n".repeat(3),
        receivers.len()
    );
    let scenario = Scenario::parse(&text, Path::new("replay.toml"))?;
    let directory = tempfile::tempdir()?;
    let outcome = replay_track_lists(&scenario, track_lists, directory.path())?;
    ensure!(outcome.problems.is_empty(), "the simulation failed: {:?}", outcome.problems);
    print_pictures(directory.path())
}

fn print_pictures(run_directory: &Path) -> anyhow::Result<()> {
    let mut digests = Vec::new();
    read_records(run_directory, |record| {
        if let Entry::Received { digest, .. } = record.entry {
            digests.push(digest);
        }
    })?;
    let (mut store, mut output) = (PictureStore::open(&[run_directory.to_owned()])?, io::stdout());
    for digest in digests {
        let picture = store.load(digest)?;
        write_picture(&mut output, &picture, &Changes::from_picture(&picture))?;
        writeln!(output)?;
    }
    Ok(())
}
