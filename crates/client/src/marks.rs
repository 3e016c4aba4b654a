//! Changes marks, and reads the outbox of a radar.

use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::Value;
use trackmesh_types::{Cycle, TrackId};

use crate::{ClientError, NodeClient, http::read_body};

const MAX_ANSWER_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkResult {
    Saved(Cycle),
    /// The roots lack the track, and have saved the mark at its last position.
    Unmatched(Cycle),
    /// The change waits on the disk of a radar, under this ID.
    Pending(u64),
}

impl NodeClient {
    /// Sends `fields` as the body of `PATCH /v1/marks/TRACK`, or removes the mark without them. It
    /// tries the next node only if the last one has certainly not taken the change.
    pub fn change_mark(
        &mut self,
        track: TrackId,
        fields: Option<Value>,
    ) -> Result<MarkResult, ClientError> {
        #[derive(Deserialize)]
        struct Answer {
            #[serde(default)]
            id: u64,
            cycle: Option<Cycle>,
            state: Option<String>,
        }
        let method = if fields.is_some() { Method::PATCH } else { Method::DELETE };
        let body = self.send_change(method, &format!("/v1/marks/{track}"), fields)?;
        let Answer { id, cycle, state } = serde_json::from_slice(&body)?;
        Ok(match (cycle, state.as_deref()) {
            (None, _) => MarkResult::Pending(id),
            (Some(cycle), Some("unmatched")) => MarkResult::Unmatched(cycle),
            (Some(cycle), _) => MarkResult::Saved(cycle),
        })
    }

    /// Returns the members of `changes` in `GET /v1/outbox`.
    pub fn fetch_outbox(&mut self) -> Result<Vec<Value>, ClientError> {
        let body = self.send_change(Method::GET, "/v1/outbox", None)?;
        Ok(serde_json::from_value(serde_json::from_slice::<Value>(&body)?["changes"].take())?)
    }

    pub fn dismiss_change(&mut self, id: u64) -> Result<(), ClientError> {
        self.send_change(Method::DELETE, &format!("/v1/outbox/{id}"), None).map(drop)
    }

    /// Sends any request as `change_mark` does, and returns the JSON of its answer.
    pub fn send_json(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Value, ClientError> {
        Ok(serde_json::from_slice(&self.send_change(method, path, body)?)?)
    }

    /// Records an export on the first node that has an audit log. It succeeds without a record only
    /// if every node answers that it has none, as a radar does.
    pub fn record_export(&self, selection: &str) -> Result<(), ClientError> {
        let (body, mut result) = (serde_json::json!({ "selection": selection }), Ok(()));
        for endpoint in &self.endpoints {
            let request = endpoint.send_with_body(Method::POST, "/v1/exports", &[], Some(&body));
            match self.runtime.block_on(request) {
                Ok(_) => return Ok(()),
                Err(ClientError::Refused { status, .. })
                    if matches!(status.as_u16(), 404 | 405) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }

    pub(crate) fn send_change(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Vec<u8>, ClientError> {
        let mut result = Err(ClientError::NoUrl);
        for endpoint in &self.endpoints {
            result = self.runtime.block_on(async {
                let response =
                    endpoint.send_with_body(method.clone(), path, &[], body.as_ref()).await?;
                read_body(response, MAX_ANSWER_BYTES).await
            });
            match &result {
                Err(ClientError::Transport(error)) if error.is_connect() => {}
                Err(ClientError::Refused { status: StatusCode::SERVICE_UNAVAILABLE, .. }) => {}
                _ => break,
            }
        }
        result
    }
}
