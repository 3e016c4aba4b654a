//! The bytes that the children of this node wait for, and the order in which they leave.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use rangemap::RangeSet;
use trackmesh_types::{Cycle, Instant};
use trackmesh_wire::messages::pictures::{
    Base, Chunk, MAX_CHUNK_OVERHEAD_BYTES, Need, ObjectName, Urgency,
};

use super::cache::Cache;

/// A child repeats each need more often than this.
pub const NEED_LIFETIME: Duration = Duration::from_millis(1500);
/// Further needs are ignored.
pub const MAX_NEED_COUNT: usize = 8192;
/// A frame with less room is full.
const MIN_CHUNK_BYTES: usize = 24;

/// The union of the needs for one object.
pub struct MergedNeed {
    pub urgency: Urgency,
    pub ranges: RangeSet<u32>,
    pub expiry: Instant,
    subscriber_count: u8,
}

impl MergedNeed {
    pub fn create_empty() -> Self {
        Self {
            urgency: Urgency::Distant,
            ranges: RangeSet::new(),
            expiry: Instant(0),
            subscriber_count: 0,
        }
    }

    pub fn merge_need(&mut self, now: Instant, need: &Need) {
        self.ranges.extend(need.ranges.iter().cloned());
        (self.urgency, self.expiry) = (self.urgency.min(need.urgency), now + NEED_LIFETIME);
    }
}

/// For all children that take broadcasts, or for one that does not.
#[derive(Default)]
pub struct Outbox {
    needs: BTreeMap<ObjectName, MergedNeed>,
    /// The needs of which the cache may hold bytes, by urgency. The first set has the deltas
    /// against the previous picture. The two take turns, so that neither a child that is joining
    /// nor one that is in step starves.
    queues: [[BTreeSet<ObjectName>; 2]; 2],
    turn: usize,
    /// What may still be on its way, each with the time by which it has arrived.
    in_flight: VecDeque<(Instant, ObjectName, Range<u32>)>,
}

impl Outbox {
    pub fn add_need(&mut self, now: Instant, name: ObjectName, need: &Need) {
        if self.needs.len() >= MAX_NEED_COUNT && !self.needs.contains_key(&name) {
            return;
        }
        let merged = self.needs.entry(name).or_insert_with(MergedNeed::create_empty);
        merged.merge_need(now, need);
        // The request has crossed these.
        for (arrival_time, sent_name, range) in &self.in_flight {
            if *sent_name == name && now < *arrival_time {
                merged.ranges.remove(range.clone());
            }
        }
        self.queue_object(name);
    }

    pub fn set_subscriber_count(&mut self, name: ObjectName, subscriber_count: u8) {
        self.needs.entry(name).and_modify(|need| need.subscriber_count = subscriber_count);
    }

    /// Call it when the cache has got bytes of `name`.
    pub fn queue_object(&mut self, name: ObjectName) {
        if let Some(need) = self.needs.get(&name) {
            self.queues[need.urgency as usize][usize::from(name.base != Base::Previous)]
                .insert(name);
        }
    }

    pub fn has_queued_objects(&self) -> bool {
        self.queues.iter().flatten().any(|queue| !queue.is_empty())
    }

    pub fn remove_expired_needs(&mut self, now: Instant) {
        self.needs.retain(|_, need| now < need.expiry && !need.ranges.is_empty());
        for queue in self.queues.iter_mut().flatten() {
            queue.retain(|name| self.needs.contains_key(name));
        }
    }

    /// Takes the chunks for a message of `cycle` with `room` bytes, which is in flight for `flight`.
    pub fn take_chunks(
        &mut self,
        cache: &Cache,
        (cycle, mut room): (Cycle, usize),
        flight: Range<Instant>,
    ) -> Vec<Chunk> {
        while self.in_flight.pop_front_if(|(time, ..)| *time <= flight.start).is_some() {}
        self.turn ^= 1;
        let mut chunks = Vec::new();
        for queues in &mut self.queues {
            for index in [self.turn, self.turn ^ 1] {
                while room >= MAX_CHUNK_OVERHEAD_BYTES + MIN_CHUNK_BYTES
                    && let Some(&name) = queues[index].first()
                {
                    let next = self
                        .needs
                        .get_mut(&name)
                        .and_then(|need| Some((cache.read_chunk(name, &need.ranges, room)?, need)));
                    let Some((mut chunk, need)) = next else {
                        queues[index].pop_first();
                        continue;
                    };
                    chunk.subscriber_count = need.subscriber_count;
                    // Cutting a whole object adds its version to the chunk.
                    while let Some(excess @ 1..) =
                        chunk.count_encoded_bytes(cycle).checked_sub(room)
                    {
                        chunk.bytes.truncate(chunk.bytes.len() - excess);
                    }
                    room -= chunk.count_encoded_bytes(cycle);
                    let end = chunk.offset + chunk.bytes.len() as u32;
                    let range =
                        chunk.offset..if end == chunk.version.length { u32::MAX } else { end };
                    need.ranges.remove(range.clone());
                    self.in_flight.push_back((flight.end, name, range));
                    chunks.push(chunk);
                }
            }
        }
        chunks
    }
}
