//! Runs a job with several parallel steps on a thread of the pool.
//!
//! A thread outside the pool sleeps during each step, so every step begins and ends with a wake-up.

use std::sync::Arc;

/// A thread that has found no work in this many polls, or about 5 ms, stops polling.
const MAX_IDLE_POLL_COUNT: usize = 4000;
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

/// Like `run_in_pool`, for a job of a few milliseconds that clients wait for. The other threads poll
/// for its steps, since each would otherwise sleep between two steps and take 0.2 ms to wake.
pub fn run_with_polling<R: Send>(track_count: usize, job: impl FnOnce() -> R + Send) -> R {
    let running = Arc::new(());
    // A caller inside the pool, such as the simulator, has other work for those threads.
    if track_count >= MIN_TRACK_COUNT && rayon::current_thread_index().is_none() {
        let running = Arc::downgrade(&running);
        rayon::spawn_broadcast(move |_| {
            let mut idle_count = 0;
            while running.strong_count() > 0 && idle_count < MAX_IDLE_POLL_COUNT {
                if rayon::yield_now() != Some(rayon::Yield::Executed) {
                    idle_count += 1;
                    std::thread::yield_now();
                }
            }
        });
    }
    run_in_pool(track_count, job)
}

/// Runs both steps, at the same time if the registry has enough tracks.
pub fn join_steps<A: Send, B: Send>(
    track_count: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if track_count < MIN_TRACK_COUNT { (first(), second()) } else { rayon::join(first, second) }
}
