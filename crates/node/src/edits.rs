//! The write path: takes an operator's edit from any replica to the leader, into the next picture,
//! and answers once a majority has saved that picture.
//!
//! The requester repeats its request until it has the answer, so the leader's state is only a cache.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use trackmesh_mesh::Destination;
use trackmesh_replication::Replica;
use trackmesh_types::{ChangeLog, Cycle, Edit, EditError, EditResult, Instant, NodeId, Picture};

use crate::{
    Output,
    annotations::apply_annotation_edit,
    context::Context,
    message::{EditMessage, Message},
    roster::apply_action,
};

/// Outlasts a failover and the cycle after it.
pub const EDIT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_PERIOD: Duration = Duration::from_millis(300);
/// The leader remembers a request for longer than it is repeated. A late repeat would otherwise
/// undo a later edit.
const RETENTION_TIME: Duration = Duration::from_secs(20);
/// The leader ignores further requests until older ones expire.
const MAX_RECEIVED_COUNT: usize = 1024;
/// Further edits wait for the next picture, so that a burst of them does not delay this one.
const MAX_EDITS_PER_PICTURE: usize = 64;
/// An edit of a track that merged up to this long ago applies to the surviving track.
const MAX_MERGE_AGE_CYCLES: u64 = 30;

struct Submitted {
    edit: Edit,
    answer: Option<EditResult>,
    retry_time: Instant,
    expiry: Instant,
}

struct Received {
    origin: NodeId,
    request_id: u64,
    edit: Edit,
    /// The cycle of the last picture that the edit was applied to, and the result.
    outcome: Option<(Cycle, EditResult)>,
    needs_answer: bool,
    expiry: Instant,
}

#[derive(Default)]
pub struct Edits {
    submitted: BTreeMap<u64, Submitted>,
    /// On the leader, in the order of arrival.
    received: Vec<Received>,
    /// The term of `received`. A picture that was proposed in another term may never be saved.
    term: u64,
}

impl Edits {
    pub fn next_deadline(&self) -> Instant {
        let deadlines = self.submitted.values().map(|submitted| submitted.retry_time);
        deadlines.min().unwrap_or(Instant::NEVER)
    }

    pub fn submit_edit(
        &mut self,
        context: &mut Context,
        replica: Option<&Replica>,
        request_id: u64,
        edit: Edit,
    ) {
        let now = context.now.monotonic;
        if replica.is_some_and(|replica| replica.has_majority(now)) {
            let expiry = now + EDIT_TIMEOUT;
            self.submitted
                .insert(request_id, Submitted { edit, answer: None, retry_time: now, expiry });
        } else {
            let result = Err(EditError::NoMajority);
            context.outputs.push_back(Output::EditFinished { request_id, result });
        }
    }

    pub fn handle_message(&mut self, now: Instant, origin: NodeId, message: EditMessage) {
        match message {
            EditMessage::Request { request_id, edit } => {
                let is_same = |known: &&mut Received| {
                    (known.origin, known.request_id) == (origin, request_id)
                };
                if let Some(known) = self.received.iter_mut().find(is_same) {
                    known.needs_answer = true;
                } else if self.received.len() < MAX_RECEIVED_COUNT {
                    let (outcome, needs_answer, expiry) = (None, true, now + RETENTION_TIME);
                    self.received.push(Received {
                        origin,
                        request_id,
                        edit,
                        outcome,
                        needs_answer,
                        expiry,
                    });
                }
            }
            EditMessage::Answer { request_id, result } => {
                if let Some(submitted) = self.submitted.get_mut(&request_id) {
                    submitted.answer = Some(result);
                }
            }
        }
    }

    /// Applies the edits that no saved picture holds to `picture`, which the leader then proposes.
    pub fn apply_edits(
        &mut self,
        replica: &Replica,
        change_log: &ChangeLog,
        picture: &mut Arc<Picture>,
    ) {
        let (saved, saved_cycle) = (replica.get_newest_saved(), get_saved_cycle(replica));
        let find_recent_end = |id| {
            let saved = saved.as_deref()?;
            let entries = change_log.iterate_entries(saved.cycle - MAX_MERGE_AGE_CYCLES, saved);
            let mut ends = entries.flat_map(|entry| &entry.changes.ended);
            ends.find(|ended| ended.id == id).map(|ended| ended.reason)
        };
        let unsaved = self.received.iter_mut().filter(|received| !received.is_saved(saved_cycle));
        for received in unsaved.take(MAX_EDITS_PER_PICTURE) {
            let result = match &received.edit {
                Edit::Roster { action, radars } => {
                    apply_action(Arc::make_mut(picture), *action, radars)
                        .map_err(EditError::Invalid)
                }
                Edit::Annotation(edit) => {
                    apply_annotation_edit(Arc::make_mut(picture), edit, find_recent_end)
                }
            };
            received.outcome = Some((picture.cycle, result.map(|()| picture.cycle)));
        }
    }

    /// Call it if the picture of `cycle` was not proposed after all.
    pub fn discard_outcomes(&mut self, cycle: Cycle) {
        for received in &mut self.received {
            received.outcome.take_if(|(applied_cycle, _)| *applied_cycle == cycle);
        }
    }

    /// Call it after each change of the state of `replica`, before the next `apply_edits`.
    pub fn advance(&mut self, context: &mut Context, replica: &Replica) {
        let (now, term) = (context.now.monotonic, replica.get_term());
        let is_same_term = std::mem::replace(&mut self.term, term) == term;
        self.received.retain(|known| is_same_term && replica.is_leader() && known.expiry > now);
        if self.received.is_empty() && self.submitted.is_empty() {
            return;
        }
        let saved_cycle = get_saved_cycle(replica);
        for received in self.received.iter_mut().filter(|received| received.is_saved(saved_cycle)) {
            if let Some((_, result)) = &received.outcome
                && std::mem::take(&mut received.needs_answer)
            {
                let answer =
                    EditMessage::Answer { request_id: received.request_id, result: result.clone() };
                context.send_message(Destination::Node(received.origin), &Message::Edit(answer));
            }
        }
        self.submitted.retain(|&request_id, submitted| {
            // Waiting until this replica has the picture lets the operator read the edit back here.
            let is_final = |result: &EditResult| result.clone().ok() <= saved_cycle;
            if submitted.answer.as_ref().is_some_and(is_final) || now >= submitted.expiry {
                let result = submitted.answer.take().unwrap_or(Err(EditError::Unconfirmed));
                context.outputs.push_back(Output::EditFinished { request_id, result });
                return false;
            }
            if now >= submitted.retry_time {
                submitted.retry_time = now + RETRY_PERIOD;
                if let Some(leader) = replica.get_leader().filter(|_| submitted.answer.is_none()) {
                    let request = EditMessage::Request { request_id, edit: submitted.edit.clone() };
                    context.send_message(Destination::Node(leader), &Message::Edit(request));
                }
            }
            true
        });
    }
}

impl Received {
    fn is_saved(&self, saved_cycle: Option<Cycle>) -> bool {
        self.outcome.as_ref().is_some_and(|&(cycle, _)| Some(cycle) <= saved_cycle)
    }
}

fn get_saved_cycle(replica: &Replica) -> Option<Cycle> {
    replica.get_newest_saved().map(|picture| picture.cycle)
}
