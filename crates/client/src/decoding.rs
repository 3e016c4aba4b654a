//! Chooses between decoding a delta on the client's own thread and on a pool.

use std::sync::{
    LazyLock,
    atomic::{AtomicUsize, Ordering},
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use trackmesh_types::Picture;
use trackmesh_wire::{
    DecodeError, MIN_PARALLEL_TRACK_COUNT, decode_picture_in_parallel, decode_picture_in_place,
};

/// Parallel decoding passes over the tracks twice, so it pays only while cores are idle.
const MIN_THREADS_PER_PICTURE: usize = 4;

/// Not the global pool, where the long jobs of an application would delay a picture.
static POOL: LazyLock<Option<ThreadPool>> =
    LazyLock::new(|| ThreadPoolBuilder::new().thread_name(|_| "decoder".into()).build().ok());
/// The deltas that all clients of this process are decoding.
static ACTIVE_COUNT: AtomicUsize = AtomicUsize::new(0);

pub fn apply_delta(bytes: &[u8], base: Picture) -> Result<Picture, DecodeError> {
    if base.tracks.len() < MIN_PARALLEL_TRACK_COUNT {
        return decode_picture_in_place(bytes, base);
    }
    let active_count = ACTIVE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    let result = match &*POOL {
        Some(pool) if active_count * MIN_THREADS_PER_PICTURE <= pool.current_num_threads() => {
            pool.install(|| decode_picture_in_parallel(bytes, base))
        }
        _ => decode_picture_in_place(bytes, base),
    };
    ACTIVE_COUNT.fetch_sub(1, Ordering::Relaxed);
    result
}
