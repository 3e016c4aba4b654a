//! Measures the time from publishing a synthetic picture until one client has decoded it.
//!
//! `cargo run --release -p trackmesh-api --example delivery_time -- TRACKS`
//!
//! With `RAYON_NUM_THREADS=1` the client decodes on its own thread.

use std::{
    error::Error,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use trackmesh_api::{ApiConfig, ApiServer, NodeRequest};
use trackmesh_client::{Client, ClientConfig};
use trackmesh_types::{ChangeLog, Cycle, Picture, Publication};
use trackmesh_wire::{encode_picture, generate_sample_picture};

/// The first picture is a keyframe, and the client then reconnects for global pictures only.
const WARMUP_CYCLE_COUNT: usize = 4;
const CYCLE_COUNT: u64 = 34;
/// Lets all threads go to sleep, as they do between real cycles.
const IDLE_TIME: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(10);

fn main() -> Result<(), Box<dyn Error>> {
    let track_count = std::env::args().nth(1).ok_or("expected the argument TRACKS")?.parse()?;
    let (sender, reads) = std::sync::mpsc::channel();
    let config = ApiConfig { thread_count: 4, ..Default::default() };
    let server = ApiServer::start(config, None, move |request| {
        if let NodeRequest::Read { request_id, .. } = request {
            let _ = sender.send(request_id);
        }
    })?;
    let base_urls = vec![server.get_base_url().into()];
    let client = Client::connect(ClientConfig { base_urls, ..Default::default() })?;
    let (mut previous, mut change_log) = (None::<Arc<Picture>>, ChangeLog::default());
    let mut delays = Vec::new();
    for cycle in (1..=CYCLE_COUNT).map(Cycle) {
        let picture = Arc::new(generate_sample_picture(previous.as_deref(), cycle, track_count, 1));
        // On a replica, the log has already encoded the picture.
        let encoding = encode_picture(&picture, previous.as_deref()).into();
        change_log.record_picture(&picture);
        let (change_log, _retained) = (change_log.clone(), previous.replace(picture.clone()));
        thread::sleep(IDLE_TIME);
        let published_at = Instant::now();
        let publication = Publication {
            picture,
            area: None,
            change_log,
            pulled_after: None,
            saved_revision_cycle: None,
        };
        server.publish_picture(publication, Some(encoding));
        if cycle == Cycle(1) {
            server.confirm_read(reads.recv_timeout(TIMEOUT)?);
        }
        let update = client.receive_update(TIMEOUT).ok_or("the client got no picture")?;
        assert_eq!(Some(&update.picture), previous.as_ref());
        delays.push(update.decoded_at - published_at);
    }
    let delays = &mut delays[WARMUP_CYCLE_COUNT..];
    delays.sort();
    let (p50, max) = (delays[delays.len() / 2], delays[delays.len() - 1]);
    println!("{track_count} tracks, publish to decoded: p50 {p50:.1?}, max {max:.1?}");
    Ok(())
}
