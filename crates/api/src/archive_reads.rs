//! Records who reads the archive: the first request of an account, and then a summary each minute.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Extension,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use trackmesh_types::{AuditEvent, Author, Cycle};

use crate::{audit::record_event, backlog::lock_mutex, hub::Hub};

const SUMMARY_INTERVAL: Duration = Duration::from_secs(60);
/// A live client fetches a picture of up to this age if its own node is late.
const MAX_LIVE_CYCLES: u64 = 2;
const MAX_LISTED_COUNT: usize = 10;
const MAX_REQUEST_LENGTH: usize = 200;

#[derive(Default)]
struct Summary {
    request_count: u64,
    /// The lowest and the highest cycle of the pictures.
    cycles: Option<(Cycle, Cycle)>,
    /// The first request, and the first few that are not for a picture.
    requests: Vec<String>,
}

impl Summary {
    fn add_request(&mut self, request: String, cycle: Option<Cycle>) {
        if self.request_count == 0 || cycle.is_none() && self.requests.len() < MAX_LISTED_COUNT {
            self.requests.push(request);
        }
        self.request_count += 1;
        if let Some(cycle) = cycle {
            let (first, last) = self.cycles.unwrap_or((cycle, cycle));
            self.cycles = Some((first.min(cycle), last.max(cycle)));
        }
    }

    fn into_event(self) -> AuditEvent {
        AuditEvent::new("archive.read", "archive")
            .with_field("request_count", "", self.request_count)
            .with_parameter("cycles", self.cycles.map(|(first, last)| format!("{first} to {last}")))
            .with_field("requests", "", self.requests.join(" "))
    }
}

type Summaries = Arc<Mutex<HashMap<Author, Summary>>>;

#[derive(Clone)]
pub struct ArchiveReads {
    hub: Arc<Hub>,
    /// The reads since the last record, for each account that has had one within the interval.
    summaries: Summaries,
}

impl ArchiveReads {
    pub fn new(hub: Arc<Hub>) -> Self {
        Self { hub, summaries: Summaries::default() }
    }

    /// Runs until `author` has read nothing for an interval.
    async fn record_summaries(self, author: Author) {
        loop {
            let summary = {
                let mut summaries = lock_mutex(&self.summaries);
                let summary = summaries.remove(&author).filter(|it| it.request_count > 0);
                let Some(summary) = summary else { return };
                summaries.insert(author.clone(), Summary::default());
                summary
            };
            record_event(self.hub.clone(), author.clone(), summary.into_event()).await;
            tokio::time::sleep(SUMMARY_INTERVAL).await;
        }
    }
}

pub async fn record_read(
    State(reads): State<ArchiveReads>,
    Extension(author): Extension<Author>,
    request: Request,
    next: Next,
) -> Response {
    let (uri, hub) = (request.uri().clone(), &reads.hub);
    let response = next.run(request).await;
    let cycle = uri.path().strip_prefix("/v1/pictures/").and_then(|it| it.parse().ok()).map(Cycle);
    let is_live = (cycle.zip(hub.accounts.get_saved().cycle))
        .is_some_and(|(cycle, newest)| newest.cycles_since(cycle) <= MAX_LIVE_CYCLES);
    if response.status().is_success() && !is_live && hub.config.audit_directory.is_some() {
        let mut summaries = lock_mutex(&reads.summaries);
        let summary = summaries.entry(author.clone()).or_insert_with(|| {
            tokio::spawn(reads.clone().record_summaries(author));
            Summary::default()
        });
        summary.add_request(uri.to_string().chars().take(MAX_REQUEST_LENGTH).collect(), cycle);
    }
    response
}
