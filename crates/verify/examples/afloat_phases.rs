//! Prints, for each cycle of a recorded run, the bytes on air and when the clients on radars had its
//! global picture.
//!
//! Usage: `cargo run -p trackmesh-verify --example afloat_phases RUN_DIRECTORY`

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    path::PathBuf,
};

use trackmesh_scenario::{Network, Scenario};
use trackmesh_types::{FrameKind, NodeId, Role, Scope};
use trackmesh_verify::recording::{ClientId, Entry, Manifest, read_records};

/// The bytes of pictures, and all others.
type Bytes = [u64; 2];

#[derive(Default)]
struct Client {
    takes_all: bool,
    /// The step of each global picture, with its time in the run.
    receipts: Vec<(u64, f64)>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(std::env::args().nth(1).ok_or("RUN_DIRECTORY is missing")?);
    let (scenario, manifest) = (Scenario::load_saved(&directory)?, Manifest::read(&directory)?);
    let first_cycle = manifest.first_cycle;
    let mut sent_bytes = BTreeMap::<u64, BTreeMap<NodeId, Bytes>>::new();
    let (mut clients, mut shore_times) = (BTreeMap::<ClientId, Client>::new(), BTreeMap::new());
    let (mut peak_bytes, mut heads, mut whole_radars) =
        (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    read_records(&directory, |record| {
        let time_s = record.time.seconds_since(first_cycle.start_time());
        match record.entry {
            Entry::RadioFrames { node, cycle, totals } => {
                let senders = sent_bytes.entry(cycle.cycles_since(first_cycle)).or_default();
                for (kind, total) in totals {
                    senders.entry(node).or_default()[usize::from(kind != FrameKind::Picture)] +=
                        total.bytes;
                }
            }
            Entry::BoxRequested { client, radar, area } => {
                whole_radars.extend(area.is_none().then_some(radar));
                clients.entry(client).or_default().takes_all = area.is_none();
            }
            Entry::ViewReceived { client, view } if view.scope == Scope::Global => {
                let step = view.cycle.cycles_since(first_cycle);
                clients.entry(client).or_default().receipts.push((step, time_s));
            }
            Entry::Received { cycle, scope: Scope::Global, .. } => {
                shore_times.entry(cycle.cycles_since(first_cycle)).or_insert(time_s);
            }
            Entry::ProcessUsage { node, peak_rss_bytes, .. } => {
                peak_bytes.insert(node, peak_rss_bytes);
            }
            Entry::HeadDeclared { node, .. } => _ = heads.insert(node),
            _ => {}
        }
    })?;

    println!(
        "      on air, kB       busiest channel, %  ashore   ms until half, 90% and all had it"
    );
    println!("step  pictures others  pictures others relays  ms    box                 whole");
    let mut network = Network::new(&scenario);
    let bytes_per_percent = scenario.radio.rate_mbit_s * 1e6 / 800.0;
    for (&step, senders) in sent_bytes.range(..u64::from(scenario.duration_s)) {
        network.advance_to(step as u32);
        let mut heard_bytes = BTreeMap::<NodeId, Bytes>::new();
        for (&sender, bytes) in senders {
            for listener in network.list_in_reach(sender).into_iter().chain([sender]) {
                let heard = heard_bytes.entry(listener).or_default();
                *heard = [heard[0] + bytes[0], heard[1] + bytes[1]];
            }
        }
        let busiest = heard_bytes.into_values().max_by_key(|bytes| bytes[0] + bytes[1]);
        let shares = busiest.unwrap_or_default().map(|bytes| bytes as f64 / bytes_per_percent);
        let totals = [0, 1].map(|index| senders.values().map(|it| it[index]).sum::<u64>() / 1000);
        let largest_bytes = senders.values().map(|it| it[0]).max().unwrap_or(0);
        let relay_count = senders.values().filter(|it| it[0] * 4 > largest_bytes).count();
        let to_age_ms = |time_s: f64| ((time_s - step as f64) * 1e3) as u64;
        let [box_ages, whole_ages] = [false, true].map(|takes_all| {
            let find_age_ms = |client: &Client| {
                let receipt = client.receipts.iter().find(|&&(received, _)| received >= step);
                receipt.map_or(u64::MAX, |&(_, time_s)| to_age_ms(time_s))
            };
            let group = clients.values().filter(|client| client.takes_all == takes_all);
            format_percentiles(group.map(find_age_ms).collect())
        });
        println!(
            "{step:4} {:9} {:6} {:9.0} {:6.0} {relay_count:6} {:>4}  {box_ages}  {whole_ages}",
            totals[0],
            totals[1],
            shares[0],
            shares[1],
            shore_times.get(&step).map_or("-".into(), |&time_s| to_age_ms(time_s).to_string()),
        );
    }
    peak_bytes.retain(|&id, _| network.get_node(id).is_some_and(|node| node.role == Role::Radar));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (id, bytes) in peak_bytes {
        groups
            .entry((heads.contains(&id), whole_radars.contains(&id)))
            .or_default()
            .push(bytes / 1_000_000);
    }
    for ((was_head, takes_all), sizes) in groups {
        println!(
            "peak MB, head {was_head:5}, whole picture {takes_all:5}: {}",
            format_percentiles(sizes)
        );
    }
    Ok(())
}

fn format_percentiles(mut values: Vec<u64>) -> String {
    values.sort_unstable();
    let format_value = |percent: usize| {
        let value = values.get(values.len().saturating_sub(1) * percent / 100);
        let value = value.filter(|&&value| value < u64::MAX);
        format!("{:>6}", value.map_or("-".into(), u64::to_string))
    };
    [50, 90, 100].map(format_value).concat()
}
