//! Requests to one node, and the decoding of their frames.

use std::{error::Error, net::IpAddr, path::PathBuf, sync::Arc, time::Duration};

use bytes::{Buf, BytesMut};
use reqwest::{Certificate, Method, Response, StatusCode, Url, header::CONTENT_TYPE};
use trackmesh_types::{Changes, Picture};
use trackmesh_wire::{
    DecodeError, decode_picture,
    stream::{Announcement, StreamFrame, StreamHeader},
};

use crate::{ClientConfig, decoding::apply_delta};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ERROR_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no node URL was given")]
    NoUrl,
    #[error("no node has a global picture; each is cut off from the majority of the roots")]
    NoGlobalPicture,
    #[error("{0:?} is not a URL of the form http://host:port or https://host:port")]
    InvalidUrl(String),
    #[error("{0} is plain HTTP beyond loopback, which would expose the token; use https://")]
    PlainHttp(String),
    #[error("cannot use the CA file {}: {reason}", path.display())]
    CaFile { path: PathBuf, reason: String },
    #[error("{}", describe_root_cause(.0))]
    Transport(reqwest::Error),
    #[error("the node answered {status}: {message}")]
    Refused { status: StatusCode, message: String },
    #[error("the server answered 404, and does not report the status of a root replica")]
    NotReplica,
    #[error("no node has a saved cycle")]
    NoSavedCycle,
    #[error("the node closed the stream")]
    Closed,
    #[error("the answer is longer than {0} bytes")]
    TooLong(usize),
    #[error("cannot decode the answer: {0}")]
    Decode(#[from] DecodeError),
    #[error("cannot decode the answer: {0}")]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        Self::Transport(error)
    }
}

fn describe_root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    let cause = causes.last().unwrap_or(error).to_string();
    // The TLS library's error type does not cross the HTTP library, so only its text is known.
    let hint = match cause.contains("UnknownIssuer") {
        true => "; give the ca.crt of the fleet as the CA file",
        false => "",
    };
    cause + hint
}

/// Whether a request to `url` leaves this host unencrypted.
pub fn is_unencrypted_remote(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    url.scheme() == "http" && !is_loopback
}

#[derive(Clone)]
pub struct Endpoint {
    http: reqwest::Client,
    base_url: Url,
    token: Option<String>,
}

impl Endpoint {
    /// Returns one endpoint for each URL. A node that sends nothing for `read_timeout` has failed.
    pub fn build_all(
        config: &ClientConfig,
        read_timeout: Duration,
    ) -> Result<Vec<Self>, ClientError> {
        let parse = |text: &String| {
            let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            url.ok_or_else(|| ClientError::InvalidUrl(text.clone()))
        };
        let base_urls = config.base_urls.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        if base_urls.is_empty() {
            return Err(ClientError::NoUrl);
        }
        if let Some(url) =
            base_urls.iter().find(|url| config.token.is_some() && is_unencrypted_remote(url))
        {
            return Err(ClientError::PlainHttp(url.origin().ascii_serialization()));
        }
        let uses_tls = base_urls.iter().any(|url| url.scheme() == "https");
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(read_timeout)
            .tls_built_in_root_certs(uses_tls && config.ca_file.is_none());
        if let Some(path) = &config.ca_file {
            let describe = |reason: String| ClientError::CaFile { path: path.clone(), reason };
            let pem = std::fs::read(path).map_err(|error| describe(error.to_string()))?;
            let certificates = Certificate::from_pem_bundle(&pem)
                .ok()
                .filter(|certificates| !certificates.is_empty())
                .ok_or_else(|| describe("it holds no PEM certificate".into()))?;
            builder = certificates.into_iter().fold(builder, |b, c| b.add_root_certificate(c));
        }
        let http = builder.build()?;
        let build = |base_url| Self { http: http.clone(), base_url, token: config.token.clone() };
        Ok(base_urls.into_iter().map(build).collect())
    }

    /// Sends a GET request with the `parameters` that are set, and fails on an error status.
    pub async fn send_request(
        &self,
        path: &str,
        parameters: &[(&str, Option<String>)],
    ) -> Result<Response, ClientError> {
        self.send_with_body(Method::GET, path, parameters, None).await
    }

    pub async fn send_with_body(
        &self,
        method: Method,
        path: &str,
        parameters: &[(&str, Option<String>)],
        body: Option<&serde_json::Value>,
    ) -> Result<Response, ClientError> {
        let mut url = self.base_url.clone();
        url.set_path(&format!("{}{path}", self.base_url.path().trim_end_matches('/')));
        let parameters =
            parameters.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        url.query_pairs_mut().extend_pairs(parameters);
        let mut request = self.http.request(method, url);
        if let Some(body) = body {
            request = request.header(CONTENT_TYPE, "application/json").body(body.to_string());
        }
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = read_body(response, MAX_ERROR_BYTES).await.unwrap_or_default();
        let body: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let message = body["error"].as_str().unwrap_or("no reason given").to_owned();
        Err(ClientError::Refused { status, message })
    }
}

pub async fn read_body(mut response: Response, max_bytes: usize) -> Result<Vec<u8>, ClientError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(ClientError::TooLong(max_bytes));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

pub enum Message {
    Heartbeat(Option<Announcement>),
    Picture(Arc<Picture>, Changes),
}

/// Turns the bytes of a stream into messages.
#[derive(Default)]
pub struct FrameDecoder {
    buffer: BytesMut,
}

impl FrameDecoder {
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// `last_picture` is the base of a delta. A picture replaces it, and an invalid one clears it.
    pub fn decode_message(
        &mut self,
        last_picture: &mut Option<Arc<Picture>>,
    ) -> Result<Option<Message>, DecodeError> {
        let Some((frame, size)) = StreamFrame::decode(&self.buffer)? else { return Ok(None) };
        let message = match frame.header {
            StreamHeader::Heartbeat(newest) => {
                // The stream is idle. A base that the application holds is copied now, so that the
                // next picture need not wait for that.
                last_picture.as_mut().map(Arc::make_mut);
                Message::Heartbeat(newest)
            }
            StreamHeader::Picture { base: base_cycle, changes } => {
                let base = last_picture.take().filter(|base| Some(base.cycle) == base_cycle);
                if base.is_none() && base_cycle.is_some() {
                    return Err(DecodeError::InvalidField("base"));
                }
                // The base is copied only if the application still holds it.
                let picture = Arc::new(match base.map(Arc::try_unwrap) {
                    Some(Ok(base)) => apply_delta(frame.body, base)?,
                    Some(Err(base)) => decode_picture(frame.body, Some(&base))?,
                    None => decode_picture(frame.body, None)?,
                });
                *last_picture = Some(picture.clone());
                Message::Picture(picture, changes)
            }
        };
        self.buffer.advance(size);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;
    use trackmesh_wire::generate_sample_picture;

    use super::*;

    #[test]
    fn a_base_that_the_application_holds_is_copied_at_a_heartbeat() {
        let held_picture = Arc::new(generate_sample_picture(None, Cycle(1), 10, 1));
        let (mut decoder, mut base) = (FrameDecoder::default(), Some(held_picture.clone()));
        let header = StreamHeader::Heartbeat(None);
        decoder.push_bytes(&StreamFrame { header, body: &[] }.encode());
        assert!(matches!(decoder.decode_message(&mut base), Ok(Some(Message::Heartbeat(None)))));
        assert_eq!(base.map(Arc::try_unwrap), Some(Ok((*held_picture).clone())));
    }

    #[test]
    fn a_token_is_never_sent_in_plain_http_beyond_loopback() {
        let is_refused = |url: &str| {
            let (base_urls, token) = (vec![url.into()], Some("token".into()));
            let config = ClientConfig { base_urls, token, ..Default::default() };
            matches!(Endpoint::build_all(&config, CONNECT_TIMEOUT), Err(ClientError::PlainHttp(_)))
        };
        let exposed_urls =
            ["http://192.0.2.1:7480", "HTTP://shore.example", "http://[2001:db8::1]"];
        assert_eq!(exposed_urls.map(is_refused), [true; 3]);
        let safe_urls =
            ["https://192.0.2.1", "http://127.0.0.2", "http://[::1]", "http://Localhost"];
        assert_eq!(safe_urls.map(is_refused), [false; 4]);
    }
}
