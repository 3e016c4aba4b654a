//! Measures the time from publishing a picture until every client has decoded it.
//!
//! `cargo run --release -p trackmesh-api --example fanout -- TRACKS CLIENTS CYCLES`
//!
//! The pictures are synthetic. With 0 clients it only serves them, as a load for the console.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use trackmesh_api::{ApiConfig, ApiServer};
use trackmesh_client::{Client, ClientConfig};
use trackmesh_formats::json;
use trackmesh_types::{ChangeLog, Changes, Cycle, Picture, Publication};
use trackmesh_wire::{decode_picture, encode_picture, generate_sample_picture};

/// The first pictures are keyframes, and reach clients that are still connecting.
const WARMUP_CYCLE_COUNT: usize = 5;
/// The next picture is generated only after this time, so that it takes no core from the clients.
const DELIVERY_TIME: Duration = Duration::from_millis(400);

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Result<Vec<usize>, _> = std::env::args().skip(1).map(|a| a.parse()).collect();
    let [track_count, client_count, cycle_count] = numbers?[..] else {
        return Err("expected the arguments TRACKS CLIENTS CYCLES".into());
    };
    let server = ApiServer::start(ApiConfig { thread_count: 4, ..Default::default() }, None, drop)?;
    println!("console: {}/", server.get_base_url());
    let config =
        ClientConfig { base_urls: vec![server.get_base_url().into()], ..Default::default() };
    let clients = (0..client_count).map(|_| Client::connect(config.clone()));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let mut previous: Option<Arc<Picture>> = None;
    let mut change_log = ChangeLog::default();
    let (mut delays, mut publish_times) = (Vec::new(), BTreeMap::new());
    for index in 0..cycle_count {
        let cycle = Cycle(SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 1);
        let picture = Arc::new(generate_sample_picture(previous.as_deref(), cycle, track_count, 1));
        if index == 1 {
            print_encoding_times(&picture, previous.as_deref())?;
        }
        // On a replica, the log has already encoded the picture.
        let encoding = encode_picture(&picture, previous.as_deref()).into();
        thread::sleep(
            Duration::from_secs(cycle.0).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?),
        );
        delays.extend(collect_delays(&clients, &publish_times));
        if index >= WARMUP_CYCLE_COUNT {
            publish_times.insert(cycle, Instant::now());
        }
        change_log.record_picture(&picture);
        previous = Some(picture.clone());
        let publication =
            Publication { picture, area: None, change_log: change_log.clone(), pulled_after: None };
        server.publish_picture(publication, Some(encoding));
        thread::sleep(DELIVERY_TIME);
    }
    thread::sleep(Duration::from_secs(1));
    delays.extend(collect_delays(&clients, &publish_times));
    delays.sort();
    println!("skipped pictures: {}", client_count * publish_times.len() - delays.len());
    if let Some(max) = delays.last() {
        let (p50, p99) = (delays[delays.len() / 2], delays[delays.len() * 99 / 100]);
        println!("publish to decoded: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
    Ok(())
}

fn collect_delays(clients: &[Client], publish_times: &BTreeMap<Cycle, Instant>) -> Vec<Duration> {
    (clients.iter())
        .flat_map(|client| std::iter::from_fn(|| client.receive_update(Duration::ZERO)))
        .filter_map(|update| Some(update.decoded_at - *publish_times.get(&update.picture.cycle)?))
        .collect()
}

fn print_encoding_times(picture: &Picture, base: Option<&Picture>) -> Result<(), Box<dyn Error>> {
    let started_at = Instant::now();
    let delta = encode_picture(picture, base);
    println!("delta: {} bytes, encoded in {:.1?}", delta.len(), started_at.elapsed());
    let started_at = Instant::now();
    decode_picture(&delta, base)?;
    println!("delta: decoded in {:.1?}", started_at.elapsed());
    let (started_at, mut text) = (Instant::now(), Vec::new());
    json::write_picture(&mut text, picture, &Changes::from_picture(picture))?;
    println!("JSON: {} bytes, encoded in {:.1?}", text.len(), started_at.elapsed());
    Ok(())
}
