//! The group keys of a node, and when each replaces its predecessors.
//!
//! All times are on the monotonic clock, so no wall clock or network time can postpone a lockout.

use std::time::Duration;

use trackmesh_types::{Instant, KeyRing, NetworkKey};
use trackmesh_wire::messages::fleet::ScheduledKey;

/// Further changes within one lockout time drop the pending key before them.
const MAX_KEY_COUNT: usize = 8;

struct Entry {
    /// `None` stands for the keys of `key_file`.
    key: Option<NetworkKey>,
    activation_time: Instant,
    /// From then on, the earlier keys are refused.
    lockout_time: Instant,
}

/// Oldest first, and never empty.
pub struct KeySchedule(Vec<Entry>);

impl KeySchedule {
    pub fn new(key: Option<NetworkKey>) -> Self {
        Self(vec![Entry { key, activation_time: Instant(0), lockout_time: Instant(0) }])
    }

    /// Takes the schedule of a neighbour, whose delays count for at most `max_delay`.
    pub fn decode(now: Instant, keys: &[ScheduledKey], max_delay: Duration) -> Option<Self> {
        let to_time = |delay_ms: u32| now + Duration::from_millis(delay_ms.into()).min(max_delay);
        let decode_entry = |scheduled: &ScheduledKey| Entry {
            key: scheduled.key[..].try_into().ok().map(NetworkKey),
            activation_time: to_time(scheduled.activation_delay_ms),
            lockout_time: to_time(scheduled.lockout_delay_ms),
        };
        let is_valid = (1..=MAX_KEY_COUNT).contains(&keys.len());
        is_valid.then(|| Self(keys.iter().map(decode_entry).collect()))
    }

    pub fn encode(&self, now: Instant) -> Vec<ScheduledKey> {
        let encode_entry = |entry: &Entry| ScheduledKey {
            key: entry.key.as_ref().map_or(Vec::new(), |key| key.0.into()),
            activation_delay_ms: (entry.activation_time - now).as_millis() as u32,
            lockout_delay_ms: (entry.lockout_time - now).as_millis() as u32,
        };
        self.0.iter().map(encode_entry).collect()
    }

    /// Adds `key`, whose change takes `duration` and began `age` ago, unless it is the newest key.
    pub fn add_key(&mut self, now: Instant, key: NetworkKey, duration: Duration, age: Duration) {
        if self.0.last().is_some_and(|newest| newest.key.as_ref() == Some(&key)) {
            return;
        }
        if self.0.len() == MAX_KEY_COUNT {
            self.0.pop();
        }
        self.0.push(Entry {
            key: Some(key),
            activation_time: now + (duration / 2).saturating_sub(age),
            lockout_time: now + duration.saturating_sub(age),
        });
    }

    pub fn remove_expired_keys(&mut self, now: Instant) {
        self.0.drain(..self.0.iter().rposition(|entry| entry.lockout_time <= now).unwrap_or(0));
    }

    pub fn has_configured_keys(&self) -> bool {
        self.0.iter().any(|entry| entry.key.is_none())
    }

    pub fn has_earlier_keys(&self) -> bool {
        self.0.len() > 1
    }

    /// Returns the keys that open frames. The first one seals.
    pub fn list_keys(&self, now: Instant, configured: &KeyRing) -> Vec<NetworkKey> {
        let active_index = self.0.iter().rposition(|entry| entry.activation_time <= now);
        let (earlier, later) = self.0.split_at(active_index.unwrap_or(0));
        let resolve_entry = |entry: &Entry| match &entry.key {
            Some(key) => [Some(key.clone()), None],
            None => [Some(configured.primary.clone()), configured.secondary.clone()],
        };
        later.iter().chain(earlier).flat_map(resolve_entry).flatten().collect()
    }

    pub fn get_next_deadline(&self, now: Instant) -> Instant {
        let times = self.0.iter().flat_map(|entry| [entry.activation_time, entry.lockout_time]);
        times.filter(|&time| time > now).fold(Instant::NEVER, Instant::min)
    }
}
