//! Runs blocking work beside the server's threads.

use std::io;

use crate::error::ApiError;

pub async fn run_job<T: Send + 'static>(
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, ApiError> {
    Ok(tokio::task::spawn_blocking(job).await.map_err(io::Error::other)??)
}
