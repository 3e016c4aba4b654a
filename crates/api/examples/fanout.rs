//! Measures the time from publishing a picture until every client has decoded it.
//!
//! `cargo run --release -p trackmesh-api --example fanout -- TRACKS CLIENTS CYCLES`
//!
//! The pictures are synthetic. With 0 clients it only serves them, as a load for the console.

use std::{
    error::Error,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use trackmesh_api::{ApiConfig, ApiServer};
use trackmesh_client::{Client, ClientConfig};
use trackmesh_formats::json;
use trackmesh_types::{Changes, Cycle, Picture};
use trackmesh_wire::{decode_picture, encode_picture, generate_sample_picture};

/// The first pictures are keyframes, and reach clients that are still connecting.
const WARMUP_CYCLE_COUNT: usize = 3;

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
    let mut delays = Vec::new();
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
        let published_at = Instant::now();
        server.publish_encoded_picture(picture.clone(), None, Some(encoding));
        for client in &clients {
            let update = client.receive_update(Duration::from_secs(10)).ok_or("no picture came")?;
            assert_eq!(update.picture.tracks.last(), picture.tracks.last());
            delays.extend((index >= WARMUP_CYCLE_COUNT).then(|| update.decoded_at - published_at));
        }
        previous = Some(picture);
    }
    delays.sort();
    if let Some(max) = delays.last() {
        let (p50, p99) = (delays[delays.len() / 2], delays[delays.len() * 99 / 100]);
        println!("publish to decoded: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
    Ok(())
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
