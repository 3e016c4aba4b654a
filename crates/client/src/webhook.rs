//! Sends JSON documents to a server that is no node.

use std::time::Duration;

use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::ClientError;

const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Webhook {
    runtime: Runtime,
    client: reqwest::Client,
    url: Url,
    token: Option<String>,
}

impl Webhook {
    pub fn new(url: Url, token: Option<String>) -> Result<Self, ClientError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // A redirect can turn the POST into a GET, whose success would lose the document.
        let client =
            reqwest::Client::builder().timeout(TIMEOUT).redirect(Policy::none()).build()?;
        Ok(Self { runtime, client, url, token })
    }

    /// Succeeds only if the server answers with a status of 2xx. The URL can hold a secret, so no
    /// error names it.
    pub fn post_document(&self, idempotency_key: &str, document: &Value) -> Result<(), String> {
        let mut request = (self.client.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("Idempotency-Key", idempotency_key)
            .body(document.to_string());
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        match self.runtime.block_on(async { request.send().await }) {
            Ok(response) if response.status().is_success() => Ok(()),
            Ok(response) => Err(format!("the webhook answers {}", response.status())),
            Err(error) => Err(ClientError::from(error.without_url()).to_string()),
        }
    }
}
