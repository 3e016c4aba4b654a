//! Saves, undoes and lists an officer's corrections of the association.

use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;
use trackmesh_types::Cycle;

use crate::{ClientError, NodeClient};

#[derive(Deserialize)]
struct Answer {
    cycle: Cycle,
    scope: Option<String>,
    #[serde(default)]
    corrections: Vec<Value>,
}

impl NodeClient {
    /// Sends `body` in `PUT /v1/corrections/ID`. Returns the cycle whose picture lists the correction.
    pub fn save_correction(&mut self, id: u64, body: Value) -> Result<Cycle, ClientError> {
        Ok(self.request_answer(Method::PUT, &format!("/v1/corrections/{id}"), Some(body))?.cycle)
    }

    pub fn undo_correction(&mut self, id: u64) -> Result<Cycle, ClientError> {
        Ok(self.request_answer(Method::DELETE, &format!("/v1/corrections/{id}"), None)?.cycle)
    }

    /// Returns the cycle and the members of `corrections` in `GET /v1/annotations`, from the first node
    /// with a global picture. A partial picture can lack a saved correction.
    pub fn fetch_corrections(&mut self) -> Result<(Cycle, Vec<Value>), ClientError> {
        for _ in 0..self.endpoints.len() {
            let answer = self.request_answer(Method::GET, "/v1/annotations", None)?;
            if answer.scope.as_deref() != Some("partial") {
                return Ok((answer.cycle, answer.corrections));
            }
            self.endpoints.rotate_left(1);
        }
        Err(ClientError::NoGlobalPicture)
    }

    fn request_answer(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Answer, ClientError> {
        Ok(serde_json::from_slice(&self.send_change(method, path, body)?)?)
    }
}
