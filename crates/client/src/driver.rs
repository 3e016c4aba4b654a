//! Opens the connections that [`Failover`] asks for, and feeds it what they deliver.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    sync::{mpsc, watch},
    task::{self, JoinHandle},
    time::sleep,
};
use trackmesh_types::{BoundingBox, Changes, Cursor, Instant, Picture, PictureId, Scope};
use trackmesh_wire::{compute_picture_checksum, stream::Announcement};

use crate::{
    ClientError, Failover, Route, Update,
    http::{Endpoint, FrameDecoder, Message},
    mailbox::Mailbox,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const EVENT_QUEUE_LENGTH: usize = 32;
/// Puts the origin of the clock far enough back that the ages of announcements never saturate.
const CLOCK_OFFSET: Duration = Duration::from_secs(1 << 23);

enum Event {
    Heartbeat { endpoint_index: usize, newest: Option<Announcement> },
    HeartbeatError { endpoint_index: usize, error: ClientError },
    Chunk { task_id: task::Id, result: Result<Bytes, ClientError> },
}

/// The open picture stream. Dropping it closes the connection.
struct Stream {
    route: Route,
    task: JoinHandle<()>,
    decoder: FrameDecoder,
    /// The picture to which the node relates the changes of the next one.
    cursor: Option<Cursor>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Driver {
    endpoints: Vec<Endpoint>,
    area: Option<BoundingBox>,
    mailbox: Arc<Mailbox>,
    events: mpsc::Sender<Event>,
    /// This clock counts a suspend of the host.
    started_at: boot_time::Instant,
    failover: Failover,
    stream: Option<Stream>,
    /// The last decoded picture. No other copy is kept, so the next can be decoded in its memory.
    last_picture: Option<Arc<Picture>>,
}

pub async fn follow_pictures(
    endpoints: Vec<Endpoint>,
    mut area: watch::Receiver<Option<BoundingBox>>,
    mailbox: Arc<Mailbox>,
) {
    let (events, mut receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
    for (index, endpoint) in endpoints.iter().enumerate() {
        tokio::spawn(monitor_endpoint(endpoint.clone(), index, events.clone()));
    }
    let mut driver = Driver {
        failover: Failover::new(Instant(0) + CLOCK_OFFSET, endpoints.len()),
        endpoints,
        area: *area.borrow_and_update(),
        mailbox,
        events,
        started_at: boot_time::Instant::now(),
        stream: None,
        last_picture: None,
    };
    loop {
        let now = driver.read_clock();
        let delay = driver.failover.next_deadline(now) - now;
        if let Ok(Some(event)) = tokio::time::timeout(delay, receiver.recv()).await {
            driver.handle_event(event);
        }
        // Decoding takes time. What arrived meanwhile is read before any node is judged late.
        tokio::task::yield_now().await;
        while let Ok(event) = receiver.try_recv() {
            driver.handle_event(event);
        }
        driver.set_area(*area.borrow_and_update());
        driver.apply_route();
        driver.send_probes();
    }
}

impl Driver {
    fn read_clock(&self) -> Instant {
        Instant(0) + CLOCK_OFFSET + self.started_at.elapsed()
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.read_clock();
        let (endpoint_index, result) = match event {
            Event::Heartbeat { endpoint_index, newest } => {
                self.failover.handle_heartbeat(now, endpoint_index, newest);
                (endpoint_index, Ok(()))
            }
            Event::HeartbeatError { endpoint_index, error } => (endpoint_index, Err(error)),
            Event::Chunk { task_id, result } => {
                // The queue can still hold chunks of a closed stream.
                let Some(stream) = self.stream.take_if(|stream| stream.task.id() == task_id) else {
                    return;
                };
                (
                    stream.route.endpoint_index,
                    result.and_then(|bytes| self.handle_chunk(stream, &bytes)),
                )
            }
        };
        if result.is_err() {
            self.failover.handle_disconnect(now, endpoint_index);
            self.stream.take_if(|stream| stream.route.endpoint_index == endpoint_index);
        }
        self.mailbox.set_error(endpoint_index, result.err().as_ref());
    }

    /// Keeps `stream` open only if it is still usable.
    fn handle_chunk(&mut self, mut stream: Stream, bytes: &[u8]) -> Result<(), ClientError> {
        stream.decoder.push_bytes(bytes);
        while let Some(message) = stream.decoder.decode_message(&mut self.last_picture)? {
            if let Message::Picture(picture, changes) = message {
                let next = changes.get_cursor(&picture);
                let previous = stream.cursor.replace(next);
                // `changes` follow a picture that was not accepted. A new stream has the right ones.
                if (self.failover.get_cursor())
                    .is_some_and(|last| !last.needs_reset(next) && Some(last) != previous)
                {
                    return Ok(());
                }
                self.offer_picture(stream.route, picture, changes);
            }
        }
        self.failover.handle_progress(self.read_clock());
        self.stream = Some(stream);
        Ok(())
    }

    /// Passes `picture` to the application if it is acceptable.
    fn offer_picture(&mut self, route: Route, mut picture: Arc<Picture>, mut changes: Changes) {
        let decoded_at = std::time::Instant::now();
        let (last, next) = (self.failover.get_cursor(), changes.get_cursor(&picture));
        let id = PictureId::from_picture(&picture);
        if !self.failover.accept_picture(self.read_clock(), id, next.cycle) {
            return;
        }
        // The reset of a node lists the `replaces` of the pictures that it has skipped.
        if last.is_some_and(|last| last.needs_reset(next)) && !changes.reset {
            changes = Changes { cursor: Some(next), ..Changes::from_reset(&picture) };
        }
        if picture.cycle != next.cycle {
            Arc::make_mut(&mut picture).cycle = next.cycle;
        }
        let (area, endpoint_index) = (self.area, route.endpoint_index);
        self.mailbox.push_update(Update { picture, changes, area, endpoint_index, decoded_at });
    }

    /// Returns the last decoded picture, if the application got it.
    fn get_accepted_picture(&self) -> Option<&Picture> {
        let cursor = self.failover.get_cursor()?;
        (self.last_picture.as_deref())
            .filter(|picture| Cursor::new(PictureId::from_picture(picture), cursor.cycle) == cursor)
    }

    /// A new area takes a new stream, for which the last picture is no base.
    fn set_area(&mut self, area: Option<BoundingBox>) {
        if std::mem::replace(&mut self.area, area) != area {
            (self.stream, self.last_picture) = (None, None);
        }
    }

    fn apply_route(&mut self) {
        let route = self.failover.update_route(self.read_clock());
        if route != self.stream.as_ref().map(|stream| stream.route) {
            self.stream = route.map(|route| self.open_stream(route));
        }
    }

    /// The answers are not needed, because the heartbeats announce the same pictures.
    fn send_probes(&mut self) {
        while let Some(index) = self.failover.take_probe(self.read_clock()) {
            let endpoint = self.endpoints[index].clone();
            let parameters =
                [("bbox", Some(BoundingBox::EMPTY.to_string())), ("format", Some("binary".into()))];
            let request =
                async move { drop(endpoint.send_request("/v1/picture", &parameters).await) };
            tokio::spawn(tokio::time::timeout(PROBE_TIMEOUT, request));
        }
    }

    fn open_stream(&self, route: Route) -> Stream {
        let cursor = self.failover.get_cursor();
        let base = self.get_accepted_picture().filter(|picture| picture.scope == Scope::Global);
        let parameters = [
            ("cursor", cursor.map(|cursor| cursor.to_string())),
            ("base", base.map(|picture| picture.cycle.to_string())),
            ("base_checksum", base.map(|picture| compute_picture_checksum(picture).to_string())),
            ("bbox", self.area.map(|area| area.to_string())),
            ("scope", (!route.accepts_partial).then(|| "global".into())),
        ];
        let (endpoint, events) =
            (self.endpoints[route.endpoint_index].clone(), self.events.clone());
        let task = tokio::spawn(async move {
            let task_id = task::id();
            let Err(error) = async {
                let mut response = endpoint.send_request("/v1/stream", &parameters).await?;
                while let Some(bytes) = response.chunk().await? {
                    let _ = events.send(Event::Chunk { task_id, result: Ok(bytes) }).await;
                }
                Err::<Infallible, _>(ClientError::Closed)
            }
            .await;
            let _ = events.send(Event::Chunk { task_id, result: Err(error) }).await;
        });
        Stream { route, task, decoder: FrameDecoder::default(), cursor }
    }
}

async fn monitor_endpoint(endpoint: Endpoint, endpoint_index: usize, events: mpsc::Sender<Event>) {
    loop {
        let Err(error) = forward_heartbeats(&endpoint, endpoint_index, &events).await;
        let _ = events.send(Event::HeartbeatError { endpoint_index, error }).await;
        sleep(RECONNECT_DELAY).await;
    }
}

async fn forward_heartbeats(
    endpoint: &Endpoint,
    endpoint_index: usize,
    events: &mpsc::Sender<Event>,
) -> Result<Infallible, ClientError> {
    let mut response = endpoint.send_request("/v1/heartbeats", &[]).await?;
    let mut decoder = FrameDecoder::default();
    while let Some(bytes) = response.chunk().await? {
        decoder.push_bytes(&bytes);
        while let Some(message) = decoder.decode_message(&mut None)? {
            if let Message::Heartbeat(newest) = message {
                let _ = events.send(Event::Heartbeat { endpoint_index, newest }).await;
            }
        }
    }
    Err(ClientError::Closed)
}
