//! Sends random broadcasts through the CSMA model: `csma_workload FRAMES_PER_S SEED FILE`.
//!
//! It writes the positions and the frames to FILE, so that `tools/ns3/replay.cc` can send the same
//! ones through ns-3. Both print the delivered share by distance, and the mean wait for the channel.

use std::{error::Error, fmt::Write, path::Path, sync::atomic::AtomicU64};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_scenario::{Network, Scenario, SharedChannel, Transceiver};
use trackmesh_types::{Instant, NodeId};

/// 802.11a at 12 Mbit/s has a preamble of 20 µs and an interframe space of 34 µs.
const SCENARIO: &str = "radio = { channel = 'csma', rate_mbit_s = 12, frame_overhead_us = 54 }
    roots = [{ position_km = [30, 15] }]
    radars = [{ kind = 'boat', count = 24, area_km = [0, 0, 60, 30], speed_mps = [0, 0] }]";
const DURATION_US: f64 = 10e6;
const PAYLOAD_BYTES: [usize; 3] = [60, 400, 1200];
/// The upper ends of the classes of distance. Beyond the last, the model adds a fade.
const DISTANCES_KM: [f64; 3] = [9.0, 15.0, 20.0];
/// A frame is judged this long after it was queued, when all that overlap it are known.
const SETTLING_TIME_US: u64 = 500_000;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, rate, seed, file] = <[String; 4]>::try_from(std::env::args().collect::<Vec<_>>())
        .map_err(|_| "usage: csma_workload FRAMES_PER_S SEED FILE")?;
    let (frames_per_s, seed) = (rate.parse::<f64>()?, seed.parse()?);
    let scenario = Scenario { seed, ..Scenario::parse(SCENARIO, Path::new("built-in"))? };
    let network = Network::new(&scenario);
    let ids: Vec<_> = network.get_nodes().iter().map(|node| node.id).collect();
    let word_count = SharedChannel::count_table_words(&scenario).unwrap_or(0);
    let table: Vec<_> = (0..word_count).map(|_| AtomicU64::new(0)).collect();
    let neighbours: Vec<_> = ids.iter().map(|&id| network.list_audible_senders(id)).collect();
    let get_channel = |sender: NodeId| {
        let audible_senders = &neighbours[usize::from(sender.0) - 1];
        SharedChannel { table: &table, node_count: ids.len(), sender, audible_senders }
    };
    let mut text = format!("{}\n", ids.len());
    for [x_m, y_m] in ids.iter().map(|&id| network.get_sector_position_m(id)) {
        writeln!(text, "{x_m:.0} {y_m:.0}")?;
    }

    let mut radios = vec![Transceiver::new_radio(&scenario.radio); ids.len()];
    let (mut rng, mut time_us) = (Pcg64Mcg::seed_from_u64(seed), 0.0);
    let mut pending_frames = std::collections::VecDeque::new();
    let (mut counts, mut wait_us, mut frame_count) = ([[0u32; 2]; DISTANCES_KM.len()], 0, 0);
    while time_us < DURATION_US || !pending_frames.is_empty() {
        time_us -= (1.0 - rng.random::<f64>()).ln() * 1e6 / frames_per_s;
        let now = Instant(time_us as u64);
        if time_us < DURATION_US {
            let index = rng.random_range(0..ids.len());
            let byte_count = PAYLOAD_BYTES[rng.random_range(0..PAYLOAD_BYTES.len())];
            writeln!(text, "{} {index} {byte_count}", now.0)?;
            let start = radios[index].send(now, byte_count, Some(get_channel(ids[index])));
            let start = start.ok_or("a send queue overflowed; lower FRAMES_PER_S")?;
            (wait_us, frame_count) = (wait_us + start.0 - now.0, frame_count + 1);
            let airtime = radios[index].get_collision_window(start, byte_count);
            pending_frames.extend(airtime.map(|airtime| (index, airtime)));
        }
        while let Some((index, airtime)) =
            pending_frames.pop_front_if(|(_, airtime)| airtime.end.0 + SETTLING_TIME_US < now.0)
        {
            for &listener in &neighbours[index] {
                let [a, b] = [ids[index], listener].map(|id| network.get_sector_position_m(id));
                let distance_km = (a[0] - b[0]).hypot(a[1] - b[1]) / 1e3;
                if let Some(class) = DISTANCES_KM.iter().position(|&max_km| distance_km < max_km) {
                    let is_lost =
                        get_channel(listener).has_collision(&network, ids[index], airtime.clone());
                    counts[class][usize::from(is_lost)] += 1;
                }
            }
        }
    }
    std::fs::write(file, text)?;
    for [delivered_count, lost_count] in counts {
        print!("{:.3} ", f64::from(delivered_count) / f64::from(delivered_count + lost_count));
    }
    println!("{:.2} ms", wait_us as f64 / f64::from(frame_count) / 1e3);
    Ok(())
}
