//! Sends JSON documents to a server that is no node.

use std::time::Duration;

use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::{ClientError, is_unencrypted_remote};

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
        let mut builder = reqwest::Client::builder().timeout(TIMEOUT).redirect(Policy::none());
        // A proxy would read the token, which plain HTTP may carry on loopback.
        if url.scheme() == "http" && !is_unencrypted_remote(&url) {
            builder = builder.no_proxy();
        }
        Ok(Self { runtime, client: builder.build()?, url, token })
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

#[cfg(test)]
mod tests {
    use std::{env, io::Write, net::TcpListener, process::Command, thread};

    use super::*;

    #[test]
    fn a_local_webhook_gets_its_token_in_spite_of_a_proxy() {
        const NAME: &str = "webhook::tests::a_local_webhook_gets_its_token_in_spite_of_a_proxy";
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        // Only a child process can get an environment safely. `listener` is then its silent proxy.
        if env::var_os("HAS_TEST_PROXY").is_none() {
            let mut command = Command::new(env::current_exe().unwrap());
            command.args(["--exact", NAME]).env_clear();
            let output = command.envs([("HAS_TEST_PROXY", "1"), ("http_proxy", &url)]).output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            return assert!(text.contains("ok. 1 passed"), "{text}");
        }
        thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            stream.peek(&mut [0]).unwrap();
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").unwrap();
            std::io::copy(&mut stream, &mut std::io::sink())
        });
        let webhook = Webhook::new(url.parse().unwrap(), Some("secret".into())).unwrap();
        assert_eq!(webhook.post_document("1", &Value::Null), Ok(()));
    }
}
