use std::{
    io,
    ops::RangeInclusive,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use serde_json::Value;
use trackmesh_api::{ApiConfig, ApiServer, History, NodeRequest, TrackHistory};
use trackmesh_types::{Cycle, NodeId, Picture, Scope, TrackId, TrackOrigin};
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

pub fn list_ended_ids(pictures: &[Arc<Picture>]) -> Vec<TrackId> {
    let mut ids: Vec<_> = pictures.iter().flat_map(|p| &p.ended).map(|ended| ended.id).collect();
    ids.sort();
    ids
}

pub struct MemoryHistory(pub Vec<Arc<Picture>>);

impl History for MemoryHistory {
    fn get_cycle_range(&self) -> Option<RangeInclusive<Cycle>> {
        Some(self.0.first()?.cycle..=self.0.last()?.cycle)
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
            history.points.extend(picture.find_track(id).map(|t| (picture.cycle, t.clone())));
            let ended = picture.ended.iter().find(|ended| ended.id == id);
            history.ended.extend(ended.map(|ended| (picture.cycle, *ended)));
        })?;
        Ok(history)
    }
}

/// A server whose node the test plays.
pub struct TestNode {
    pub server: ApiServer,
    requests: Mutex<mpsc::Receiver<NodeRequest>>,
}

impl TestNode {
    pub fn start(config: ApiConfig, saved: Option<&[Arc<Picture>]>) -> Self {
        let history = saved.map(|saved| Arc::new(MemoryHistory(saved.into())) as Arc<dyn History>);
        let (sender, receiver) = mpsc::channel();
        let server = ApiServer::start(config, history, move |request| drop(sender.send(request)));
        Self { server: server.unwrap(), requests: receiver.into() }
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

    pub fn publish_pictures(&self, pictures: &[Arc<Picture>]) {
        pictures.iter().for_each(|picture| self.server.publish_picture(picture.clone(), None));
    }

    /// Skips requests until `select` returns a value.
    pub fn wait_for_request<T>(&self, select: impl Fn(NodeRequest) -> Option<T>) -> T {
        let requests = self.requests.lock().unwrap();
        std::iter::repeat_with(|| requests.recv_timeout(TIMEOUT).unwrap()).find_map(select).unwrap()
    }

    pub fn build_request(&self, path: &str) -> reqwest::blocking::RequestBuilder {
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        http.get(self.build_url(path))
    }

    /// Returns the status code and the body.
    pub fn fetch_json(&self, path: &str) -> (u16, Value) {
        let response = self.build_request(path).send().unwrap();
        (response.status().as_u16(), serde_json::from_reader(response).unwrap())
    }
}
