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
/// While a relay sends, its frames and the requests of its children wait for the channel.
const BUSY_ROUND_TRIP_FACTOR: u32 = 2;

/// The union of the needs for one object.
pub struct MergedNeed {
    pub urgency: Urgency,
    pub ranges: RangeSet<u32>,
    pub expiry: Instant,
}

impl MergedNeed {
    pub fn create_empty() -> Self {
        Self { urgency: Urgency::Distant, ranges: RangeSet::new(), expiry: Instant(0) }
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
    /// What may still be on its way, each with the time at which it was sent.
    in_flight: VecDeque<(Instant, ObjectName, Range<u32>)>,
    /// The round trip on an idle channel.
    round_trip: Duration,
}

impl Outbox {
    pub fn add_need(&mut self, now: Instant, name: ObjectName, need: &Need) {
        if self.needs.len() >= MAX_NEED_COUNT && !self.needs.contains_key(&name) {
            return;
        }
        let merged = self.needs.entry(name).or_insert_with(MergedNeed::create_empty);
        merged.merge_need(now, need);
        // The request has crossed these.
        let is_sending =
            self.in_flight.back().is_some_and(|(time, ..)| now < *time + self.round_trip);
        let round_trip = self.round_trip * if is_sending { BUSY_ROUND_TRIP_FACTOR } else { 1 };
        for (sent_at, sent_name, range) in &self.in_flight {
            if *sent_name == name && now < *sent_at + round_trip {
                merged.ranges.remove(range.clone());
            }
        }
        self.queue_object(name);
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

    /// Takes the chunks for a message of `cycle` with `room` bytes.
    pub fn take_chunks(
        &mut self,
        cache: &Cache,
        (cycle, mut room): (Cycle, usize),
        (now, round_trip): (Instant, Duration),
    ) -> Vec<Chunk> {
        let has_arrived =
            |(time, ..): &mut (Instant, _, _)| *time + round_trip * BUSY_ROUND_TRIP_FACTOR <= now;
        while self.in_flight.pop_front_if(has_arrived).is_some() {}
        (self.turn, self.round_trip) = (self.turn ^ 1, round_trip);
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
                    self.in_flight.push_back((now, name, range));
                    chunks.push(chunk);
                }
            }
        }
        chunks
    }
}
