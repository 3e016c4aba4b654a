//! Many stream clients that only count what arrives, as a load for one node.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, SystemTime},
};

use bytes::{Buf, BytesMut};
use tokio::runtime::{Builder, Runtime};
use trackmesh_types::BoundingBox;
use trackmesh_wire::{
    DecodeError, read_picture_header,
    stream::{StreamFrame, StreamHeader},
};

use crate::{ClientConfig, ClientError, http::Endpoint};

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The member `time` of a text picture ends within this many bytes.
const TEXT_PREFIX_BYTES: usize = 128;

/// One stream of a [`LoadGenerator`].
#[derive(Clone, Copy, Debug)]
pub struct LoadStream {
    /// `binary`, `json` or `geojson`.
    pub format: &'static str,
    pub area: Option<BoundingBox>,
    /// The stream opens this long after the start.
    pub start_delay: Duration,
    /// If false, the client reads nothing after the response headers.
    pub is_reading: bool,
}

#[derive(Debug, Default)]
pub struct LoadResult {
    /// For each received picture, the format and the seconds from its `time` to its last byte.
    pub picture_ages_s: Vec<(&'static str, f64)>,
    pub byte_count: u64,
    /// One message for each stream that failed. Such a stream is not opened again.
    pub errors: Vec<String>,
}

/// Keeps streams open to the first node of a configuration.
pub struct LoadGenerator {
    runtime: Runtime,
    result: SharedResult,
}

#[derive(Clone, Default)]
struct SharedResult(Arc<Mutex<LoadResult>>);

impl SharedResult {
    fn update_result<T>(&self, update: impl FnOnce(&mut LoadResult) -> T) -> T {
        update(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl LoadGenerator {
    pub fn start(
        config: &ClientConfig,
        streams: Vec<LoadStream>,
        thread_count: usize,
    ) -> Result<Self, ClientError> {
        let endpoint = Endpoint::build_all(config, READ_TIMEOUT)?.swap_remove(0);
        let runtime =
            Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        let result = SharedResult::default();
        for stream in streams {
            let (endpoint, result) = (endpoint.clone(), result.clone());
            runtime.spawn(async move {
                let Err(error) = run_stream(&endpoint, stream, &result).await;
                result.update_result(|result| result.errors.push(error.to_string()));
            });
        }
        Ok(Self { runtime, result })
    }

    /// Closes all streams, and returns what they received.
    pub fn finish(self) -> LoadResult {
        let result = self.result.update_result(std::mem::take);
        drop(self.runtime);
        result
    }
}

async fn run_stream(
    endpoint: &Endpoint,
    stream: LoadStream,
    result: &SharedResult,
) -> Result<Infallible, ClientError> {
    tokio::time::sleep(stream.start_delay).await;
    let LoadStream { format, area, .. } = stream;
    let parameters = [("format", Some(format.into())), ("bbox", area.map(|area| area.to_string()))];
    let opened_at_s = read_unix_time_s();
    let mut response = endpoint.send_request("/v1/stream", &parameters).await?;
    if !stream.is_reading {
        return std::future::pending().await;
    }
    let split_pictures = if format == "binary" { split_frames } else { split_lines };
    let mut buffer = BytesMut::new();
    while let Some(chunk) = response.chunk().await? {
        let times_s = split_pictures(&mut buffer, &chunk)?;
        // The age of a picture from before the request does not measure the node.
        let times_s = times_s.into_iter().map(|time_s| time_s as f64).filter(|&t| t > opened_at_s);
        let now_s = read_unix_time_s();
        result.update_result(|result| {
            result.byte_count += chunk.len() as u64;
            result.picture_ages_s.extend(times_s.map(|time_s| (format, now_s - time_s)));
        });
    }
    Err(ClientError::Closed)
}

fn read_unix_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// Returns the `time` of each binary picture that `chunk` completes.
fn split_frames(buffer: &mut BytesMut, chunk: &[u8]) -> Result<Vec<i64>, DecodeError> {
    buffer.extend_from_slice(chunk);
    let mut times_s = Vec::new();
    while let Some((frame, size)) = StreamFrame::decode(buffer)? {
        if matches!(frame.header, StreamHeader::Picture { .. }) {
            times_s.push(read_picture_header(frame.body)?.time.to_seconds());
        }
        buffer.advance(size);
    }
    Ok(times_s)
}

/// Returns the `time` of each text picture that `chunk` completes. `prefix` keeps the start of
/// the incomplete line.
fn split_lines(prefix: &mut BytesMut, mut chunk: &[u8]) -> Result<Vec<i64>, DecodeError> {
    let mut times_s = Vec::new();
    loop {
        let line_end = memchr::memchr(b'\n', chunk);
        let length = line_end.unwrap_or(chunk.len()).min(TEXT_PREFIX_BYTES - prefix.len());
        prefix.extend_from_slice(&chunk[..length]);
        let Some(line_end) = line_end else { return Ok(times_s) };
        if !prefix.is_empty() {
            times_s.push(parse_time_s(prefix).ok_or(DecodeError::InvalidField("time"))?);
        }
        prefix.clear();
        chunk = &chunk[line_end + 1..];
    }
}

fn parse_time_s(prefix: &[u8]) -> Option<i64> {
    let (_, rest) = str::from_utf8(prefix).ok()?.split_once(r#""time":"#)?;
    rest.split_once(',')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_pictures_are_counted_at_any_chunk_size() {
        let build_line = |time| format!(r#"{{"cycle":1,"time":{time},"x":"{}"}}"#, "x".repeat(200));
        let text = format!("{}\n\n{}\n{}", build_line(70), build_line(71), build_line(72));
        for chunk_size in [1, 7, 1000] {
            let mut prefix = BytesMut::new();
            let chunks = text.as_bytes().chunks(chunk_size);
            let times_s: Vec<_> =
                chunks.flat_map(|chunk| split_lines(&mut prefix, chunk).unwrap()).collect();
            assert_eq!(times_s, [70, 71]);
        }
    }
}
