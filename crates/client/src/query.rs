//! Single blocking requests: status and saved cycles.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use reqwest::StatusCode;
use serde::Deserialize;
use tokio::runtime::Runtime;
use trackmesh_formats::{
    audit_json::AuditPageJson,
    visits::{VisitJson, VisitsJson},
};
use trackmesh_types::{
    BoundingBox, Cycle, EpochId, NodeStatus, Picture, SegmentId, Timeline, TrackId, TransponderId,
    VisitQuery,
};

use crate::{
    ClientConfig, ClientError,
    http::{Endpoint, FrameDecoder, Message, read_body},
};

const MAX_BODY_BYTES: usize = 256 << 20;

/// Sends each request to the first node of its configuration that answers it.
pub struct NodeClient {
    pub(crate) runtime: Runtime,
    pub(crate) endpoints: Vec<Endpoint>,
    area: Option<BoundingBox>,
    /// The epoch whose saved cycles are read. By default it is that in which the node saves.
    pub epoch: Option<EpochId>,
}

pub struct SegmentList {
    /// The index of a node that holds each segment.
    pub indexes: BTreeMap<SegmentId, usize>,
    /// Of the nodes that gave no list.
    pub errors: Vec<ClientError>,
    /// One of the nodes has every confirmed segment.
    pub is_complete: bool,
}

impl NodeClient {
    /// A node that sends nothing for `timeout` has failed.
    pub fn new(config: &ClientConfig, timeout: Duration) -> Result<Self, ClientError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self {
            runtime,
            endpoints: Endpoint::build_all(config, timeout)?,
            area: config.area,
            epoch: None,
        })
    }

    pub fn fetch_status(&mut self) -> Result<NodeStatus, ClientError> {
        Ok(serde_json::from_slice(&self.fetch_body("/v1/status", &[])?)?)
    }

    /// Returns the base URLs of the root replicas, as far as the node knows them.
    pub fn fetch_replica_urls(&mut self) -> Result<Vec<String>, ClientError> {
        let mut settings: serde_json::Value =
            serde_json::from_slice(&self.fetch_body("/v1/console", &[])?)?;
        let urls = settings.get_mut("replica_urls").map(serde_json::Value::take);
        Ok(serde_json::from_value(urls.unwrap_or_default())?)
    }

    /// Returns the oldest and the newest saved cycle.
    pub fn fetch_saved_range(&mut self) -> Result<Option<RangeInclusive<Cycle>>, ClientError> {
        #[derive(Deserialize)]
        struct SavedRange {
            first: Option<Cycle>,
            last: Option<Cycle>,
        }
        let range: SavedRange = serde_json::from_slice(&self.fetch_saved("/v1/pictures", &[])?)?;
        Ok(range.first.zip(range.last).map(|(first, last)| first..=last))
    }

    /// Returns all saved cycles with their times.
    pub fn fetch_timeline(&mut self) -> Result<Timeline, ClientError> {
        Ok(serde_json::from_slice(&self.fetch_saved("/v1/timeline", &[])?)?)
    }

    /// Needs no majority, and can lack the newest saved cycles.
    pub fn fetch_local_timeline(&mut self) -> Result<Timeline, ClientError> {
        let body = self.fetch_saved("/v1/timeline", &[("local", Some("true".into()))])?;
        Ok(serde_json::from_slice(&body)?)
    }

    /// Does not wait for the check of the archive after a start, so a span can include an outage of
    /// up to a minute. For `is_local`, see `fetch_local_timeline`.
    pub fn fetch_approximate_timeline(&mut self, is_local: bool) -> Result<Timeline, ClientError> {
        let query =
            [("local", is_local.then(|| "true".into())), ("approximate", Some("true".into()))];
        Ok(serde_json::from_slice(&self.fetch_saved("/v1/timeline", &query)?)?)
    }

    /// Returns the newest page of the audit log from the first node that confirms it, or else from
    /// the one with the newest record. Further requests go to that node first.
    pub fn select_newest_audit_page(&mut self) -> Result<AuditPageJson, ClientError> {
        let query = [("epoch", self.epoch.map(|epoch| epoch.to_string()))];
        let (mut pages, mut last_error) = (Vec::new(), ClientError::NoUrl);
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            match self.runtime.block_on(request_body(endpoint, "/v1/audit", &query)) {
                Ok(body) => pages.push((index, serde_json::from_slice::<AuditPageJson>(&body)?)),
                Err(error @ ClientError::Refused { status, .. })
                    if status.is_client_error() && pages.is_empty() =>
                {
                    return Err(error);
                }
                Err(ClientError::NotReplica) if !matches!(last_error, ClientError::NoUrl) => {}
                Err(error) => last_error = error,
            }
            if pages.last().is_some_and(|(_, page)| page.confirmed) {
                break;
            }
        }
        let rank_page = |(_, page): &(usize, AuditPageJson)| {
            (page.confirmed, page.records.first().map(|record| record.cycle))
        };
        let (index, page) = pages.into_iter().max_by_key(rank_page).ok_or(last_error)?;
        self.endpoints.rotate_left(index);
        Ok(page)
    }

    /// Returns the page of the audit log of `cycle`, or `None` if that has expired.
    pub fn fetch_audit_page(&mut self, cycle: Cycle) -> Result<Option<AuditPageJson>, ClientError> {
        match self.fetch_saved("/v1/audit", &[("cycle", Some(cycle.to_string()))]) {
            Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) => Ok(None),
            body => Ok(Some(serde_json::from_slice(&body?)?)),
        }
    }

    /// Returns `None` if no picture was saved for `cycle`.
    pub fn fetch_picture(&mut self, cycle: Cycle) -> Result<Option<Arc<Picture>>, ClientError> {
        let parameters =
            [("format", Some("binary".into())), ("bbox", self.area.map(|area| area.to_string()))];
        match self.fetch_saved(&format!("/v1/pictures/{cycle}"), &parameters) {
            Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) => Ok(None),
            body => Ok(decode_pictures(&body?)?.pop()),
        }
    }

    /// Returns one picture for each point and each end of track `id`, followed through merges.
    pub fn fetch_track(
        &mut self,
        id: TrackId,
        cycles: RangeInclusive<Cycle>,
    ) -> Result<Vec<Arc<Picture>>, ClientError> {
        let parameters = [
            ("format", Some("binary".into())),
            ("from", Some(cycles.start().to_string())),
            ("to", Some(cycles.end().to_string())),
        ];
        decode_pictures(&self.fetch_saved(&format!("/v1/tracks/{id}"), &parameters)?)
    }

    /// Returns the tracks that match `query`, in the order of their first match.
    pub fn fetch_visits(&mut self, query: &VisitQuery) -> Result<Vec<VisitJson>, ClientError> {
        let address = query.address.map(|address| match address {
            TransponderId::Mmsi(_) => ("mmsi", Some(address.to_string())),
            TransponderId::Icao(_) => ("icao", Some(address.to_string())),
        });
        let mut parameters = vec![
            ("from", Some(query.cycles.start().to_string())),
            ("to", Some(query.cycles.end().to_string())),
            ("circle", query.circle.map(|circle| circle.to_string())),
            ("domain", query.domain.map(|domain| format!("{domain:?}").to_lowercase())),
        ];
        parameters.extend(address);
        let body = self.fetch_saved("/v1/visits", &parameters)?;
        Ok(serde_json::from_slice::<VisitsJson>(&body)?.visits)
    }

    /// Returns false if a majority may have saved another picture for `time` than this replica.
    pub fn is_time_confirmed(&mut self, time: i64) -> Result<bool, ClientError> {
        let body = self.fetch_saved(&format!("/v1/timeline/{time}"), &[])?;
        Ok(serde_json::from_slice::<serde_json::Value>(&body)?["confirmed"] == true)
    }

    /// Keeps only the node that has the newest cycle of `self.epoch`, since the stations can hold
    /// different lengths of an epoch that has ended. Returns that cycle, and the errors of the nodes
    /// that may hold more. Fails if no node answers with a cycle.
    pub fn select_longest_history(&mut self) -> Result<(Cycle, Vec<ClientError>), ClientError> {
        let (mut newest, mut errors) = (None::<(Cycle, Endpoint)>, Vec::new());
        for endpoint in std::mem::take(&mut self.endpoints) {
            self.endpoints.push(endpoint);
            let result = self.fetch_approximate_timeline(true);
            let endpoint = self.endpoints.remove(0);
            match result.map(|timeline| timeline.spans.last().map(|span| span.last_cycle)) {
                Ok(cycle) if cycle > newest.as_ref().map(|(cycle, _)| *cycle) => {
                    newest = cycle.map(|cycle| (cycle, endpoint));
                }
                Ok(_) => {}
                Err(error) => errors.push(error),
            }
        }
        let Some((cycle, endpoint)) = newest else {
            return Err(errors.pop().unwrap_or(ClientError::NoSavedCycle));
        };
        self.endpoints.push(endpoint);
        errors.retain(|error| {
            !matches!(
                error,
                ClientError::NotReplica
                    | ClientError::Refused { status: StatusCode::NOT_FOUND, .. }
            )
        });
        Ok((cycle, errors))
    }

    /// Returns the ID of each segment of partial pictures that overlaps the Unix seconds `times`, with
    /// the index of a node that has it. Also returns the errors of the nodes that gave no list.
    pub fn list_partial_segments(
        &mut self,
        times: RangeInclusive<i64>,
    ) -> Result<SegmentList, ClientError> {
        #[derive(Deserialize)]
        struct List {
            segments: Vec<Segment>,
            /// Absent from an earlier release.
            complete: Option<bool>,
        }
        #[derive(Deserialize)]
        struct Segment {
            id: String,
        }
        let [from, to] = [times.start(), times.end()].map(|&time| Some(time.max(0).to_string()));
        let parameters = [("from", from), ("to", to)];
        let (mut indexes, mut errors, mut is_complete) = (BTreeMap::new(), Vec::new(), false);
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            match self.runtime.block_on(request_body(endpoint, "/v1/partitions", &parameters)) {
                Ok(body) => {
                    let list = serde_json::from_slice::<List>(&body)?;
                    is_complete |= list.complete != Some(false);
                    let segments = list.segments.into_iter();
                    indexes.extend(segments.filter_map(|it| Some((it.id.parse().ok()?, index))));
                }
                Err(error) => errors.push(error),
            }
        }
        match errors.len() == self.endpoints.len() {
            true => Err(errors.pop().unwrap_or(ClientError::NoUrl)),
            false => Ok(SegmentList { indexes, errors, is_complete }),
        }
    }

    /// Takes an entry of `list_partial_segments`.
    pub fn fetch_partial_pictures(
        &self,
        (id, node_index): (SegmentId, usize),
    ) -> Result<Vec<Arc<Picture>>, ClientError> {
        let parameters =
            [("format", Some("binary".into())), ("bbox", self.area.map(|area| area.to_string()))];
        let path = format!("/v1/partitions/{id}");
        decode_pictures(&self.runtime.block_on(request_body(
            &self.endpoints[node_index],
            &path,
            &parameters,
        ))?)
    }

    fn fetch_saved(
        &mut self,
        path: &str,
        parameters: &[(&str, Option<String>)],
    ) -> Result<Vec<u8>, ClientError> {
        let epoch = ("epoch", self.epoch.map(|epoch| epoch.to_string()));
        self.fetch_body(path, &[parameters, &[epoch]].concat())
    }

    fn fetch_body(
        &mut self,
        path: &str,
        parameters: &[(&str, Option<String>)],
    ) -> Result<Vec<u8>, ClientError> {
        let mut last_error = ClientError::NoUrl;
        for _ in 0..self.endpoints.len() {
            match self.runtime.block_on(request_body(&self.endpoints[0], path, parameters)) {
                Err(error @ ClientError::Refused { status, .. }) if status.is_client_error() => {
                    return Err(error);
                }
                // The failure of a replica tells more than that another node is none.
                Err(ClientError::NotReplica) if !matches!(last_error, ClientError::NoUrl) => {}
                Err(error) => last_error = error,
                Ok(body) => return Ok(body),
            }
            self.endpoints.rotate_left(1);
        }
        Err(last_error)
    }
}

/// Passes on a 404 only from a replica, because no other server can tell that a cycle is not saved.
async fn request_body(
    endpoint: &Endpoint,
    path: &str,
    parameters: &[(&str, Option<String>)],
) -> Result<Vec<u8>, ClientError> {
    let result = endpoint.send_request(path, parameters).await;
    if let Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) = result {
        let response = endpoint.send_request("/v1/status", &[("brief", Some("true".into()))]).await;
        let response = response.map_err(|_| ClientError::NotReplica)?;
        let status: NodeStatus =
            serde_json::from_slice(&read_body(response, MAX_BODY_BYTES).await?)?;
        status.replica.ok_or(ClientError::NotReplica)?;
    }
    read_body(result?, MAX_BODY_BYTES).await
}

fn decode_pictures(body: &[u8]) -> Result<Vec<Arc<Picture>>, ClientError> {
    let mut decoder = FrameDecoder::default();
    decoder.push_bytes(body);
    let mut pictures = Vec::new();
    while let Some(message) = decoder.decode_message(&mut pictures.last().cloned())? {
        if let Message::Picture(picture, _) = message {
            pictures.push(picture);
        }
    }
    Ok(pictures)
}
