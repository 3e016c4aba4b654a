use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use serde_json::{Value, json};
use trackmesh_api::{ApiConfig, ApiServer, History, HistorySummary, NodeRequest, TrackHistory};
use trackmesh_types::{
    ChangeLog, Cursor, Cycle, NodeId, NodeStatus, Picture, PictureId, Publication, SavedSpan,
    Scope, Timeline, TrackId, TrackOrigin,
};
use trackmesh_wire::generate_sample_picture;

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const FIRST_CYCLE: u64 = 100;

/// Returns consecutive pictures from [`FIRST_CYCLE`]. Each ends a track and splits off a new one.
pub fn generate_pictures(picture_count: u64, track_count: usize) -> Vec<Arc<Picture>> {
    let mut pictures: Vec<Arc<Picture>> = Vec::new();
    for cycle in (FIRST_CYCLE..FIRST_CYCLE + picture_count).map(Cycle) {
        let previous = pictures.last().map(Arc::as_ref);
        let mut picture = generate_sample_picture(previous, cycle, track_count, 1);
        picture.tracks.iter_mut().for_each(|track| track.origin = None);
        picture.tracks.last_mut().unwrap().origin = Some(TrackOrigin::SplitFrom(TrackId(1)));
        pictures.push(picture.into());
    }
    pictures
}

pub fn convert_to_partial(picture: &Picture) -> Arc<Picture> {
    let scope = Scope::Partial { root: NodeId(9), since: Cycle(FIRST_CYCLE) };
    Picture { scope, ..picture.clone() }.into()
}

/// Returns the cursor of a client whose first picture is `picture`.
pub fn get_cursor(picture: &Picture) -> Cursor {
    Cursor::from_first_picture(PictureId::from_picture(picture))
}

pub fn parse_ids(entries: &Value) -> Vec<TrackId> {
    let entries = entries.as_array().unwrap().iter();
    entries.map(|entry| entry["id"].as_str().unwrap().parse().unwrap()).collect()
}

pub fn list_ended_ids(pictures: &[Arc<Picture>]) -> Vec<TrackId> {
    let mut ids: Vec<_> = pictures.iter().flat_map(|p| &p.ended).map(|ended| ended.id).collect();
    ids.sort();
    ids
}

pub fn build_status() -> NodeStatus {
    let status = json!({
        "id": 7, "role": "root", "version": "0.1.0", "cycle": 100, "scope": "global",
        "clock_offset_ms": 0.0, "local_track_count": 0, "neighbours": [], "radars": [],
        "heads": [{"id": 1, "load": 30, "region": []}, {"id": 2, "load": 10, "region": []}],
        "replica": {"state": "leader", "members": [7], "history_complete": true},
        "counters": {"frames_sent": 12},
    });
    serde_json::from_value(status).unwrap()
}

pub struct MemoryHistory(pub Vec<Arc<Picture>>);

impl History for MemoryHistory {
    fn read_summary(&self) -> HistorySummary {
        let cycles = self.0.first().zip(self.0.last()).map(|(a, b)| a.cycle..=b.cycle);
        HistorySummary { cycles, days_left: Some(30.0), ..HistorySummary::default() }
    }

    fn read_timeline(&self, _: bool, _: Range<Cycle>) -> io::Result<Timeline> {
        let mut timeline = Timeline::default();
        let spans =
            self.0.iter().map(|picture| SavedSpan::from_picture(picture.cycle, picture.time));
        spans.for_each(|span| timeline.append_span(span));
        Ok(timeline)
    }

    fn subtract_saved_cycles(&self, end: Cycle, cycle_count: u64) -> io::Result<Cycle> {
        let mut earlier = self.0.iter().rev().map(|picture| picture.cycle).filter(|&it| it <= end);
        Ok(earlier.nth(cycle_count as usize).unwrap_or_default())
    }

    fn visit_pictures(
        &self,
        cycles: RangeInclusive<Cycle>,
        visit: &mut dyn FnMut(Arc<Picture>),
    ) -> io::Result<()> {
        self.0.iter().filter(|picture| cycles.contains(&picture.cycle)).cloned().for_each(visit);
        Ok(())
    }

    fn read_track(&self, id: TrackId, cycles: RangeInclusive<Cycle>) -> io::Result<TrackHistory> {
        let mut history = TrackHistory::default();
        self.visit_pictures(cycles, &mut |picture| {
            history.times.insert(picture.cycle, picture.time);
            history.epochs.insert(picture.cycle, picture.epoch);
            history.points.extend(picture.find_track(id).map(|t| (picture.cycle, t.clone())));
            let ended = picture.ended.iter().find(|ended| ended.id == id);
            history.ended.extend(ended.map(|ended| (picture.cycle, *ended)));
        })?;
        Ok(history)
    }
}

/// A server whose node the test plays.
pub struct TestNode {
    pub server: Arc<ApiServer>,
    pub status: Arc<Mutex<NodeStatus>>,
    change_log: Mutex<ChangeLog>,
    requests: Mutex<mpsc::Receiver<NodeRequest>>,
    /// Built in advance: that reads the CA files of the host, and a picture is live for only 1.5 s.
    http_client: reqwest::blocking::Client,
}

impl TestNode {
    pub fn start(config: ApiConfig, saved: Option<&[Arc<Picture>]>) -> Self {
        let history = saved.map(|saved| Arc::new(MemoryHistory(saved.into())) as Arc<dyn History>);
        Self::start_with_history(config, history)
    }

    pub fn start_with_history(config: ApiConfig, history: Option<Arc<dyn History>>) -> Self {
        let (sender, receiver) = mpsc::channel();
        let status = Arc::new(Mutex::new(build_status()));
        let current_status = status.clone();
        let server = ApiServer::start(config, history, move |request| match request {
            NodeRequest::Status(reply) => reply.send_status(current_status.lock().unwrap().clone()),
            request => drop(sender.send(request)),
        });
        let builder = reqwest::blocking::Client::builder().no_proxy().pool_max_idle_per_host(0);
        Self {
            server: server.unwrap().into(),
            status,
            change_log: Mutex::default(),
            requests: receiver.into(),
            http_client: builder.build().unwrap(),
        }
    }

    pub fn start_root(saved: &[Arc<Picture>]) -> Self {
        Self::start(ApiConfig::default(), Some(saved))
    }

    pub fn start_radar() -> Self {
        Self::start(ApiConfig::default(), None)
    }

    pub fn build_url(&self, path: &str) -> String {
        format!("{}{path}", self.server.get_base_url())
    }

    /// Adds `picture` to the change log, without publishing it.
    pub fn record_picture(&self, picture: &Arc<Picture>) -> Publication {
        let mut log = self.change_log.lock().unwrap();
        log.record_picture(picture);
        Publication {
            picture: picture.clone(),
            area: None,
            change_log: log.clone(),
            pulled_after: None,
            saved_revision_cycle: None,
        }
    }

    /// Publishes `picture` as a replica does that has saved it.
    pub fn publish_saved_picture(&self, picture: &Arc<Picture>, has_silent_replica: bool) {
        self.change_log.lock().unwrap().record_silent_nodes(picture, has_silent_replica);
        self.publish_picture(picture);
    }

    pub fn publish_picture(&self, picture: &Arc<Picture>) {
        self.server.publish_picture(self.record_picture(picture), None);
    }

    pub fn publish_pictures(&self, pictures: &[Arc<Picture>]) {
        pictures.iter().for_each(|picture| self.publish_picture(picture));
    }

    pub fn receive_request(&self, timeout: Duration) -> Option<NodeRequest> {
        self.requests.lock().unwrap().recv_timeout(timeout).ok()
    }

    /// Skips requests until `select` returns a value.
    pub fn wait_for_request<T>(&self, select: impl Fn(NodeRequest) -> Option<T>) -> T {
        let requests = self.requests.lock().unwrap();
        std::iter::repeat_with(|| requests.recv_timeout(TIMEOUT).unwrap()).find_map(select).unwrap()
    }

    pub fn confirm_next_read(&self) {
        self.server.confirm_read(self.wait_for_request(|request| match request {
            NodeRequest::Read { request_id, .. } => Some(request_id),
            _ => None,
        }));
    }

    /// Confirms every read from now on, and discards the other requests.
    pub fn start_confirming_reads(&self) {
        let requests = std::mem::replace(&mut *self.requests.lock().unwrap(), mpsc::channel().1);
        let server = Arc::downgrade(&self.server);
        std::thread::spawn(move || {
            for request in requests {
                if let NodeRequest::Read { request_id, .. } = request
                    && let Some(server) = server.upgrade()
                {
                    server.confirm_read(request_id);
                }
            }
        });
    }

    pub fn build_request(&self, path: &str) -> reqwest::blocking::RequestBuilder {
        self.http_client.get(self.build_url(path))
    }

    /// Returns the status code and the body.
    pub fn fetch_json(&self, path: &str) -> (u16, Value) {
        let response = self.build_request(path).send().unwrap();
        (response.status().as_u16(), serde_json::from_reader(response).unwrap())
    }
}
