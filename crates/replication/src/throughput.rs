//! How fast each follower receives the log, and how fast it would have to. The leader measures it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use trackmesh_types::{Instant, SlowLink};

use crate::Incarnation;

/// A picture that takes longer to arrive is too old to be served.
const MAX_DELAY: Duration = Duration::from_secs(3);
/// A slow link also delays and drops the reports.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
const MEASUREMENT_WINDOW: Duration = Duration::from_secs(10);
/// The entries of ten minutes. An older one that a follower lacks counts as that old.
const MAX_ENTRY_COUNT: usize = 600;
/// The median of this many entries is that of a picture, despite a keyframe or a change of members.
const SIZE_SAMPLE_COUNT: usize = 5;

struct SentEntry {
    index: u64,
    sent_at: Instant,
    byte_count: usize,
}

#[derive(Default)]
struct Follower {
    received_index: u64,
    /// When the measurement began, and the recent times at which entries arrived, with their bytes.
    started_at: Instant,
    arrivals: VecDeque<(Instant, usize)>,
}

#[derive(Default)]
pub struct Throughput {
    /// Ascending by index.
    entries: VecDeque<SentEntry>,
    followers: BTreeMap<Incarnation, Follower>,
    /// On a follower: the leader's last list, and when it expires.
    report: (Vec<SlowLink>, Instant),
}

impl Throughput {
    pub fn record_report(&mut self, now: Instant, links: Vec<SlowLink>) {
        self.report = (links, now + REPORT_LIFETIME);
    }

    pub fn list_reported_links(&self, now: Instant) -> Vec<SlowLink> {
        let (links, expiry) = &self.report;
        if now < *expiry { links.clone() } else { Vec::new() }
    }

    pub fn clear_measurements(&mut self) {
        self.entries.clear();
        self.followers.clear();
    }

    /// Repetitions of an entry are ignored.
    pub fn record_entry(&mut self, now: Instant, index: u64, byte_count: usize) {
        if self.entries.back().is_none_or(|newest| newest.index < index) {
            self.entries.push_back(SentEntry { index, sent_at: now, byte_count });
            self.entries.drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
        }
    }

    /// `indexes` holds the last entry that each follower has received.
    pub fn record_progress(&mut self, now: Instant, indexes: &BTreeMap<Incarnation, u64>) {
        self.followers.retain(|id, _| indexes.contains_key(id));
        for (&id, &index) in indexes {
            let create =
                || Follower { received_index: index, started_at: now, ..Default::default() };
            let follower = self.followers.entry(id).or_insert_with(create);
            if index > follower.received_index {
                let new_indexes = follower.received_index + 1..=index;
                let entries = self.entries.iter().filter(|it| new_indexes.contains(&it.index));
                follower.arrivals.push_back((now, entries.map(|it| it.byte_count).sum()));
                follower.received_index = index;
            }
            follower.arrivals.retain(|&(time, _)| now - time < MEASUREMENT_WINDOW);
        }
    }

    /// Lists the followers that have lacked an entry for longer than `MAX_DELAY`.
    pub fn list_slow_links(&self, now: Instant) -> Vec<SlowLink> {
        let describe = |(id, follower): (&Incarnation, &Follower)| {
            let index = self.entries.partition_point(|it| it.index <= follower.received_index);
            let sent_at = self.entries.get(index)?.sent_at;
            let delay = now - sent_at;
            let start = sent_at.max(follower.started_at);
            (now - start > MAX_DELAY).then(|| {
                // Arrivals from before the fault would overstate the rate.
                let window = (now - start).min(MEASUREMENT_WINDOW);
                let arrivals = follower.arrivals.iter().filter(|&&(time, _)| now - time < window);
                let byte_count: usize = arrivals.map(|&(_, byte_count)| byte_count).sum();
                SlowLink {
                    id: id.get_node(),
                    delay_s: delay.as_secs(),
                    delivered_bit_s: (byte_count as f64 * 8.0 / window.as_secs_f64()) as u64,
                    required_bit_s: self.estimate_required_bit_s(),
                }
            })
        };
        self.followers.iter().filter_map(describe).collect()
    }

    /// One picture is saved each second.
    fn estimate_required_bit_s(&self) -> u64 {
        let entries = self.entries.iter().rev().take(SIZE_SAMPLE_COUNT);
        let mut sizes = Vec::from_iter(entries.map(|entry| entry.byte_count as u64));
        sizes.sort_unstable();
        sizes.get(sizes.len() / 2).map_or(0, |byte_count| byte_count * 8)
    }
}
