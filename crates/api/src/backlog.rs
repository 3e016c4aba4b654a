//! Limits the memory that clients hold on to by not reading.
//!
//! An answer refers to shared buffers, and leaves as copied chunks. So the server can drop the rest
//! of an answer at any time, and a stalled connection then holds only its last chunk.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;

const CHUNK_BYTES: usize = 128 << 10;
/// A younger answer is never dropped, so that clients that keep up are safe under any load.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(3);

/// No critical section leaves its state half changed, so a poisoned mutex is usable.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Counts the bytes of all pictures and encodings that the server holds, each once.
#[derive(Clone, Default)]
pub struct MemoryMeter(Arc<AtomicUsize>);

/// Bytes that count in a [`MemoryMeter`] until this is dropped.
pub struct Charge(MemoryMeter, usize);

impl MemoryMeter {
    pub fn get_byte_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub fn create_charge(&self, byte_count: usize) -> Charge {
        self.0.fetch_add(byte_count, Ordering::Relaxed);
        Charge(self.clone(), byte_count)
    }

    pub fn charge_buffer(&self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(ChargedBuffer { _charge: self.create_charge(bytes.capacity()), bytes })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        (self.0).0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

struct ChargedBuffer {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The index of a buffer of an [`Answer`], and a range of its bytes.
pub type Segment = (u32, Range<u32>);

/// The unsent bytes of one answer.
pub struct Answer {
    buffers: Vec<Bytes>,
    segments: VecDeque<Segment>,
    byte_count: usize,
    _charge: Charge,
}

impl Answer {
    pub fn new(meter: &MemoryMeter, buffers: Vec<Bytes>, segments: Vec<Segment>) -> Self {
        let byte_count = segments.iter().map(|(_, range)| range.len()).sum();
        let _charge = meter.create_charge(size_of_val(&*buffers) + size_of_val(&*segments));
        Self { buffers, segments: segments.into(), byte_count, _charge }
    }

    /// Returns the concatenation of `buffers`.
    pub fn from_buffers(meter: &MemoryMeter, buffers: Vec<Bytes>) -> Self {
        let segments = (0..).zip(&buffers).map(|(index, buffer)| (index, 0..buffer.len() as u32));
        let segments = segments.collect();
        Self::new(meter, buffers, segments)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn take_chunk(&mut self) -> Bytes {
        let chunk_length = self.byte_count.min(CHUNK_BYTES);
        let mut chunk = Vec::with_capacity(chunk_length);
        while chunk.len() < chunk_length {
            let (index, range) = &mut self.segments[0];
            let length = range.len().min(chunk_length - chunk.len());
            let buffer = &self.buffers[*index as usize];
            chunk.extend_from_slice(&buffer[range.start as usize..][..length]);
            range.start += length as u32;
            self.segments.pop_front_if(|(_, range)| range.start == range.end);
        }
        self.byte_count -= chunk_length;
        chunk.into()
    }
}

/// What one client holds: the rest of its answer, and the base `B` of its next delta.
struct Holding<B> {
    started_at: Instant,
    answer: Option<Answer>,
    base: Option<B>,
    is_truncated: bool,
}

type SharedHolding<B> = Arc<Mutex<Holding<B>>>;

/// The holdings of all clients.
pub struct Backlog<B> {
    pub meter: MemoryMeter,
    next_slot_id: AtomicU64,
    holdings: Mutex<BTreeMap<u64, SharedHolding<B>>>,
}

impl<B> Backlog<B> {
    pub fn new() -> Arc<Self> {
        let (meter, next_slot_id, holdings) = Default::default();
        Arc::new(Self { meter, next_slot_id, holdings })
    }

    pub fn create_slot(self: &Arc<Self>) -> Slot<B> {
        let id = self.next_slot_id.fetch_add(1, Ordering::Relaxed);
        let started_at = Instant::now();
        let holding = Holding { started_at, answer: None, base: None, is_truncated: false };
        let holding = Arc::new(Mutex::new(holding));
        lock_mutex(&self.holdings).insert(id, holding.clone());
        Slot { backlog: self.clone(), id, holding }
    }

    /// Drops holdings, the oldest first, while the meter is above `max_byte_count`.
    pub fn evict_holdings(&self, now: Instant, max_byte_count: usize) {
        let is_over_limit = || self.meter.get_byte_count() > max_byte_count;
        if !is_over_limit() {
            return;
        }
        let mut holdings: Vec<_> = lock_mutex(&self.holdings).values().cloned().collect();
        holdings.sort_by_cached_key(|holding| lock_mutex(holding).started_at);
        for holding in holdings.iter().take_while(|_| is_over_limit()) {
            let mut holding = lock_mutex(holding);
            if now - holding.started_at >= MIN_EVICTION_AGE {
                holding.is_truncated |= holding.answer.take().is_some();
                holding.base = None;
            }
        }
    }
}

/// The holding of one client.
pub struct Slot<B> {
    backlog: Arc<Backlog<B>>,
    id: u64,
    holding: SharedHolding<B>,
}

impl<B> Slot<B> {
    pub fn start_answer(&self, answer: Option<Answer>, base: Option<B>) {
        let started_at = Instant::now();
        *lock_mutex(&self.holding) = Holding { started_at, answer, base, is_truncated: false };
    }

    /// Returns `None` also if the base was evicted. The client then gets a keyframe.
    pub fn take_base(&self) -> Option<B> {
        lock_mutex(&self.holding).base.take()
    }

    /// Returns `None` once the answer is sent, and an error if its rest was evicted.
    pub fn take_chunk(&self) -> Option<io::Result<Bytes>> {
        let mut holding = lock_mutex(&self.holding);
        if holding.is_truncated {
            return Some(Err(io::Error::other("the client did not read its answer in time")));
        }
        let chunk = holding.answer.as_mut()?.take_chunk();
        holding.answer.take_if(|answer| answer.byte_count == 0);
        Some(Ok(chunk))
    }
}

impl<B> Drop for Slot<B> {
    fn drop(&mut self) {
        lock_mutex(&self.backlog.holdings).remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER_BYTES: usize = 3 * CHUNK_BYTES;

    #[test]
    fn the_oldest_answers_are_dropped_until_the_limit_holds() {
        let backlog = Backlog::<()>::new();
        let meter = &backlog.meter;
        let start_client = |buffer: &Bytes| {
            let slot = backlog.create_slot();
            slot.start_answer(Some(Answer::from_buffers(meter, vec![buffer.clone()])), Some(()));
            slot
        };
        // The two clients of each cycle share one buffer.
        let cycles = [1, 2, 3].map(|byte| meter.charge_buffer(vec![byte; ANSWER_BYTES]));
        let [oldest, middle, newest] = cycles.map(|buffer| [&buffer; 2].map(start_client));
        backlog.evict_holdings(Instant::now() - MIN_EVICTION_AGE, 0);
        assert_eq!(meter.get_byte_count() / ANSWER_BYTES, 3);
        backlog.evict_holdings(Instant::now() + MIN_EVICTION_AGE, 5 * ANSWER_BYTES / 2);
        assert_eq!(meter.get_byte_count() / ANSWER_BYTES, 2);
        for slot in oldest {
            assert!(slot.take_chunk().unwrap().is_err() && slot.take_base().is_none());
        }
        for (slot, byte) in middle.into_iter().chain(newest).zip([2, 2, 3, 3]) {
            let chunks: Vec<_> = std::iter::from_fn(|| slot.take_chunk()?.ok()).collect();
            assert_eq!((chunks.len(), chunks.concat()), (3, vec![byte; ANSWER_BYTES]));
        }
        assert_eq!(meter.get_byte_count(), 0);
    }
}
