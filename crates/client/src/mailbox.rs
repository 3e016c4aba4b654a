//! The bounded queue of updates from the driver thread to the caller.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use trackmesh_types::{Area, Changes, MAX_SKIPPED_CYCLES, Picture, TrackOrigin};

use crate::ClientError;

const MAX_QUEUED_UPDATES: usize = 4;

/// One picture. The cycles of successive updates strictly increase.
#[derive(Clone, Debug)]
pub struct Update {
    pub picture: Arc<Picture>,
    /// Every end and origin since the previous update, or a reset.
    pub changes: Changes,
    /// The area that `picture` was requested for.
    pub area: Area,
    /// The index in [`crate::ClientConfig::base_urls`] of the node that sent the picture.
    pub endpoint_index: usize,
    pub decoded_at: Instant,
}

pub struct Mailbox {
    state: Mutex<MailboxState>,
    arrival: Condvar,
}

#[derive(Default)]
struct MailboxState {
    updates: VecDeque<Update>,
    /// The number of pictures that the first update stands for, beyond its own.
    merged_count: u64,
    errors: Vec<Option<String>>,
}

impl Mailbox {
    pub fn new(endpoint_count: usize) -> Self {
        let state = MailboxState { errors: vec![None; endpoint_count], ..Default::default() };
        Self { state: Mutex::new(state), arrival: Condvar::new() }
    }

    /// Waits up to `timeout` for an update.
    pub fn pop_update(&self, timeout: Duration) -> Option<Update> {
        let state = self.lock_state();
        let result = self.arrival.wait_timeout_while(state, timeout, |s| s.updates.is_empty());
        result.unwrap_or_else(PoisonError::into_inner).0.updates.pop_front()
    }

    pub fn get_errors(&self) -> Vec<Option<String>> {
        self.lock_state().errors.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, MailboxState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// If the queue is full, the oldest picture is dropped and its changes move to the next.
    pub fn push_update(&self, update: Update) {
        let mut state = self.lock_state();
        state.updates.push_back(update);
        if state.updates.len() <= MAX_QUEUED_UPDATES {
            state.merged_count = 0;
        } else if let Some(Update { mut changes, .. }) = state.updates.pop_front() {
            state.merged_count += 1;
            changes.reset |= state.merged_count >= MAX_SKIPPED_CYCLES;
            let next = &mut state.updates[0];
            // A reset keeps only the lists of `next`, and the links to the IDs of a partition.
            let is_reset = changes.reset || next.changes.reset;
            let is_link = |(id, origin): &mut (_, _)| {
                is_reset
                    && matches!(origin, TrackOrigin::Replaces(_))
                    && next.picture.find_track(*id).is_some()
            };
            let links = Vec::from_iter(changes.origins.extract_if(.., is_link));
            changes.append(&next.changes);
            changes.origins.extend(links);
            changes.origins.sort_by_key(|&(id, _)| id);
            next.changes = changes;
        }
        drop(state);
        self.arrival.notify_one();
    }

    pub fn set_error(&self, endpoint_index: usize, error: Option<&ClientError>) {
        self.lock_state().errors[endpoint_index] = error.map(ClientError::to_string);
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, TrackId};

    use super::*;

    #[test]
    fn a_slow_reader_gets_the_replacements_of_a_reset() {
        let picture = Arc::new(trackmesh_wire::generate_sample_picture(None, Cycle(9), 10, 1));
        let link = (picture.tracks[0].id, TrackOrigin::Replaces(TrackId(77)));
        let mailbox = Mailbox::new(1);
        for index in 0..=MAX_QUEUED_UPDATES + 1 {
            let (reset, picture) = (index == 0, picture.clone());
            let changes = Changes {
                reset,
                origins: Vec::from_iter(reset.then_some(link)),
                ..Changes::default()
            };
            let decoded_at = Instant::now();
            mailbox.push_update(Update {
                picture,
                changes,
                area: None,
                endpoint_index: 0,
                decoded_at,
            });
        }
        let changes = mailbox.lock_state().updates[0].changes.clone();
        assert_eq!((changes.reset, changes.origins), (true, vec![link]));
    }
}
