//! Runs a job with several parallel steps on a thread of the pool.
//!
//! A thread outside the pool sleeps during each step, so every step begins and ends with a wake-up.

/// With fewer tracks most steps run on one thread.
const MIN_TRACK_COUNT: usize = 4096;

/// Runs `job`, whose registry has `track_count` tracks.
pub fn run_in_pool<R: Send>(track_count: usize, job: impl FnOnce() -> R + Send) -> R {
    if track_count < MIN_TRACK_COUNT {
        return job();
    }
    let span = tracing::Span::current();
    rayon::scope(|_| span.in_scope(job))
}
