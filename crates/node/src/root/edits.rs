//! The write path: takes an operator's edit from any replica to the leader, into the next picture,
//! and answers once a majority has saved that picture.
//!
//! The requester repeats its request until it has the answer. Each picture records the outcomes of
//! the recent requests, so that no leader applies one a second time. Copies of one change that a client
//! sends to several replicas share an outcome through their `ChangeId`.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_fleet::RootAuthenticator;
use trackmesh_mesh::Destination;
use trackmesh_replication::Replica;
use trackmesh_types::{
    AnnotationEdit, AuditEvent, Author, Authorization, ControlState, Cycle, Edit, EditError,
    EditOutcome, EditResult, Instant, NodeId, Picture,
};

use crate::{
    Output,
    context::Context,
    message::{EditMessage, EditRequest, Message},
    root::{
        annotations::raise_late_alarms,
        audit::{
            Issuer, append_records, describe_annotation_changes, describe_roster_changes,
            list_duties,
        },
        late_changes::{apply_ordered_edit, continue_replaced_values},
        roster::apply_action,
        users::{apply_user_edit, check_author, confirm_users},
    },
};

/// Outlasts a failover and the cycle after it.
pub const EDIT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_PERIOD: Duration = Duration::from_millis(300);
/// A picture keeps an outcome for longer than a running replica repeats its request.
const RETENTION_CYCLES: u64 = 20;
/// The leader ignores further requests until it has applied older ones.
const MAX_RECEIVED_COUNT: usize = 1024;
/// Exceeds the changes that all replicas together have in progress. Further edits wait for the next
/// picture, so that a burst of them does not delay this one.
const MAX_EDITS_PER_PICTURE: usize = 128;
/// The origin in the outcome of a `ChangeId`. Nonces and the request IDs of nodes are random 64-bit
/// numbers, so it need not differ from every node ID.
const CLIENT_ORIGIN: NodeId = NodeId(u16::MAX);

struct Submitted {
    request: EditRequest,
    answer: Option<EditResult>,
    retry_time: Instant,
    expiry: Instant,
}

struct Received {
    origin: NodeId,
    request: EditRequest,
    expiry: Instant,
}

#[derive(Default)]
pub struct Edits {
    submitted: BTreeMap<u64, Submitted>,
    /// On the leader, the requests without a saved outcome, in the order of arrival.
    received: Vec<Received>,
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
        author: Author,
        authorization: Option<Authorization>,
        edit: Edit,
    ) {
        let now = context.now.monotonic;
        if let Some(replica) = replica.filter(|replica| replica.has_majority(now)) {
            let (saved_cycle, authorization) =
                (get_saved_cycle(replica), authorization.map(Box::new));
            let request = EditRequest { request_id, saved_cycle, author, authorization, edit };
            let expiry = now + EDIT_TIMEOUT;
            self.submitted
                .insert(request_id, Submitted { request, answer: None, retry_time: now, expiry });
        } else {
            let result = Err(EditError::NoMajority);
            context.outputs.push_back(Output::EditFinished { request_id, result });
        }
    }

    pub fn handle_message(&mut self, now: Instant, origin: NodeId, message: EditMessage) {
        match message {
            EditMessage::Request(request) => {
                let is_known = self.received.iter().any(|known| {
                    (known.origin, known.request.request_id) == (origin, request.request_id)
                });
                if !is_known && self.received.len() < MAX_RECEIVED_COUNT {
                    self.received.push(Received { origin, request, expiry: now + EDIT_TIMEOUT });
                }
            }
            EditMessage::Answer { request_id, result } => {
                if let Some(submitted) = self.submitted.get_mut(&request_id) {
                    submitted.answer = Some(result);
                }
            }
        }
    }

    /// Applies the new requests to `picture`, which the leader then proposes. `base` is the last
    /// picture in its log.
    pub fn apply_edits(&self, picture: &mut Picture, base: Option<&Picture>) {
        if let Some(base) = base {
            continue_outcomes(&mut picture.control_state, base);
            continue_replaced_values(picture, base);
            picture.root_state.access = base.root_state.access.clone();
        }
        let is_new = |received: &&Received| received.is_new(&picture.control_state);
        let new_requests: Vec<_> =
            self.received.iter().filter(is_new).take(MAX_EDITS_PER_PICTURE).collect();
        for received in new_requests {
            // Another copy of the change may precede it in this picture.
            if !received.is_new(&picture.control_state) {
                continue;
            }
            let (origin, request_id) = get_outcome_key(received.origin, &received.request);
            let error = received.apply_to(picture).err();
            let (outcomes, cycle) = (&mut picture.control_state.outcomes, picture.cycle);
            let sequence = outcomes.last().map_or(0, |last| last.sequence + 1);
            outcomes.insert_record(EditOutcome { sequence, cycle, origin, request_id, error });
        }
    }

    /// Call it after each change of the state of `replica`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        authenticator: &RootAuthenticator,
    ) {
        let send_message = |context: &mut Context, receiver, message| {
            let message = Message::Edit(message);
            let payload = authenticator.wrap_payload(context.id, receiver, message.encode());
            context.send_payload(Destination::Node(receiver), message.get_priority(), payload);
        };
        let (now, saved) = (context.now.monotonic, replica.get_newest_saved());
        let find_saved_result = |origin, request: &EditRequest| {
            find_answer(&saved.as_ref()?.control_state, origin, request)
        };
        self.received.retain(|&Received { origin, ref request, expiry }| {
            let Some(result) = find_saved_result(origin, request) else {
                return replica.is_leader() && expiry > now;
            };
            let answer = EditMessage::Answer { request_id: request.request_id, result };
            send_message(context, origin, answer);
            false
        });
        let saved_cycle = get_saved_cycle(replica);
        self.submitted.retain(|&request_id, submitted| {
            if submitted.answer.is_none() {
                submitted.answer = find_saved_result(context.id, &submitted.request);
            }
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
                    let request = EditMessage::Request(submitted.request.clone());
                    send_message(context, leader, request);
                }
            }
            true
        });
    }
}

impl Received {
    /// Applies the edit, and records its effects in the audit log.
    fn apply_to(&self, picture: &mut Picture) -> Result<(), EditError> {
        let EditRequest { author, authorization, edit, .. } = &self.request;
        let event_time_ms = match *edit {
            Edit::Record { event_time_ms, .. } => Some(event_time_ms),
            _ => check_author(picture, author, authorization.as_deref()).map(|()| None)?,
        };
        let old_annotations = picture.annotations.clone();
        let mut events = apply_edit(picture, edit)?;
        events.extend(describe_annotation_changes(&old_annotations, &picture.annotations));
        append_records(picture, Issuer { author, node: self.origin, event_time_ms }, events);
        Ok(())
    }

    /// Returns whether the request has certainly had no outcome.
    fn is_new(&self, state: &ControlState) -> bool {
        let (origin, request_id) = get_outcome_key(self.origin, &self.request);
        !predates_expired_outcome(state, &self.request)
            && find_result(state, origin, request_id).is_none()
    }
}

/// A request that is older than an expired outcome, as after a suspend of its replica, may have had
/// that one.
fn predates_expired_outcome(state: &ControlState, request: &EditRequest) -> bool {
    let saved_cycle = match request.edit {
        Edit::IdentifiedAnnotation(id, _) => request.saved_cycle.min(Some(id.saved_cycle)),
        _ => request.saved_cycle,
    };
    saved_cycle < state.expired_outcome_cycle
}

/// Omits an error that can be that of a cancellation after the expiry of the request's success.
fn find_answer(state: &ControlState, origin: NodeId, request: &EditRequest) -> Option<EditResult> {
    let (origin, request_id) = get_outcome_key(origin, request);
    find_result(state, origin, request_id)
        .filter(|result| result.is_ok() || !predates_expired_outcome(state, request))
}

/// Returns the effects of `edit`, other than those on marks, zones and alarms.
fn apply_edit(picture: &mut Picture, edit: &Edit) -> Result<Vec<AuditEvent>, EditError> {
    match edit {
        Edit::User { name, edit } => apply_user_edit(picture, name, edit),
        Edit::ConfirmUsers => Ok(confirm_users(picture)),
        Edit::LateAlarms(alarms) => {
            raise_late_alarms(picture, alarms);
            Ok(Vec::new())
        }
        Edit::Record { event, .. } => Ok(vec![event.clone()]),
        Edit::Roster { action, radars } => {
            let old_duties = list_duties(picture);
            apply_action(picture, *action, radars).map_err(EditError::Invalid)?;
            Ok(describe_roster_changes(&old_duties, picture))
        }
        Edit::Fleet(edit) => super::fleet_tables::apply_edit(picture, edit),
        // The cancelled change shares this outcome, so a success would report it as saved.
        Edit::IdentifiedAnnotation(_, AnnotationEdit::Acknowledge { alarms })
            if alarms.is_empty() =>
        {
            Err(EditError::Conflict("a later request cancelled this change".to_owned()))
        }
        Edit::Annotation(edit) => apply_ordered_edit(picture, None, edit).map(|()| Vec::new()),
        Edit::IdentifiedAnnotation(id, edit) => {
            apply_ordered_edit(picture, Some(id.saved_cycle), edit).map(|()| Vec::new())
        }
    }
}

fn continue_outcomes(state: &mut ControlState, base: &Picture) {
    state.outcomes = base.control_state.outcomes.clone();
    state.expired_outcome_cycle = base.control_state.expired_outcome_cycle;
    state.outcomes.retain_records(|outcome| {
        let is_expired = base.cycle.cycles_since(outcome.cycle) >= RETENTION_CYCLES;
        if is_expired {
            state.expired_outcome_cycle = Some(outcome.cycle);
        }
        !is_expired
    });
}

/// Returns the `origin` and `request_id` under which the outcome of `request` is saved.
fn get_outcome_key(origin: NodeId, request: &EditRequest) -> (NodeId, u64) {
    match request.edit {
        Edit::IdentifiedAnnotation(id, _) => (CLIENT_ORIGIN, id.nonce),
        _ => (origin, request.request_id),
    }
}

fn find_result(state: &ControlState, origin: NodeId, request_id: u64) -> Option<EditResult> {
    let key = (origin, request_id);
    let outcome = state.outcomes.iter().rfind(|known| (known.origin, known.request_id) == key)?;
    Some(outcome.error.clone().map_or(Ok(outcome.cycle), Err))
}

fn get_saved_cycle(replica: &Replica) -> Option<Cycle> {
    replica.get_newest_saved().map(|picture| picture.cycle)
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{
        Alarm, AlarmCause, AuthorKind, ChangeId, Scope, TrackId, UserEdit, UserRole,
    };

    use super::*;

    fn create_request(request_id: u64, saved_cycle: Cycle, edit: Edit) -> EditRequest {
        let author = Author::new(AuthorKind::User, "anna");
        EditRequest {
            request_id,
            saved_cycle: Some(saved_cycle),
            author,
            authorization: None,
            edit,
        }
    }

    /// Returns the picture that a new leader builds after `base`, with one request.
    fn apply_request(base: &Picture, request_id: u64, saved_cycle: Cycle) -> Picture {
        let edit = Edit::Annotation(AnnotationEdit::Acknowledge { alarms: Vec::new() });
        let request = create_request(request_id, saved_cycle, edit);
        let mut edits = Edits::default();
        edits.handle_message(Instant::default(), NodeId(2), EditMessage::Request(request));
        let mut picture = Picture::create_empty(base.cycle + 1, Scope::Global);
        edits.apply_edits(&mut picture, Some(base));
        picture
    }

    #[test]
    fn a_change_and_its_cancellation_share_a_success_only_if_the_change_is_first() {
        let id = ChangeId { saved_cycle: Cycle(100), nonce: 7 };
        for (alarm_lists, is_saved) in [([vec![0], vec![]], true), ([vec![], vec![0]], false)] {
            let mut edits = Edits::default();
            for (request_id, alarms) in (0..).zip(alarm_lists) {
                let edit = Edit::IdentifiedAnnotation(id, AnnotationEdit::Acknowledge { alarms });
                let request = create_request(request_id, Cycle(100), edit);
                edits.handle_message(Instant::default(), NodeId(2), EditMessage::Request(request));
            }
            let mut picture = Picture::create_empty(Cycle(101), Scope::Global);
            edits.apply_edits(&mut picture, None);
            let result = find_result(&picture.control_state, CLIENT_ORIGIN, id.nonce).unwrap();
            assert_eq!(result.is_ok(), is_saved, "{result:?}");
        }
    }

    #[test]
    fn an_acknowledgement_is_recorded_once_and_not_after_the_revocation_of_its_author() {
        let mut picture = Picture::create_empty(Cycle(101), Scope::Global);
        picture.annotations.revision = 2;
        for id in [1, 2] {
            picture.annotations.alarms.insert_record(Alarm {
                id,
                cause: AlarmCause::Entry { zone: 5 },
                track: TrackId(9),
                time: 0,
                sighting: Default::default(),
                overflow_count: 0,
                acknowledgement_time: None,
            });
        }
        let acknowledge = |id| Edit::Annotation(AnnotationEdit::Acknowledge { alarms: vec![id] });
        let change_user = |edit| Edit::User { name: "anna".into(), edit };
        let addition = change_user(UserEdit::Add { role: UserRole::Administrator, password: None });
        let sequence = [
            addition,
            acknowledge(1),
            acknowledge(1),
            change_user(UserEdit::Revoke),
            acknowledge(2),
        ];
        let mut edits = Edits::default();
        for (request_id, edit) in (0..).zip(sequence) {
            let request = create_request(request_id, Cycle(100), edit);
            edits.handle_message(Instant::default(), NodeId(2), EditMessage::Request(request));
        }
        edits.apply_edits(&mut picture, None);
        let records = &picture.root_state.access.audit.records;
        let actions = Vec::from_iter(records.iter().map(|record| &*record.event.action));
        assert_eq!(actions, ["user.create", "alarm.acknowledge", "user.revoke"]);
        assert_eq!(records[1].event.subject, "alarm 1 (entry of track 9 into zone 5)");
        assert_eq!((&*records[1].author.name, records[1].node), ("anna", NodeId(2)));
        assert_eq!(picture.annotations.alarms[1].acknowledgement_time, None);
    }

    #[test]
    fn a_late_cancellation_does_not_refuse_a_change_that_may_have_been_saved() {
        let id = ChangeId { saved_cycle: Cycle(100), nonce: 7 };
        let edit = Edit::IdentifiedAnnotation(id, AnnotationEdit::Acknowledge { alarms: vec![0] });
        let request = create_request(1, Cycle(130), edit);
        let error = EditError::Conflict("cancelled".to_owned());
        let mut state = ControlState::default();
        state.outcomes.insert_record(EditOutcome {
            sequence: 0,
            cycle: Cycle(130),
            origin: CLIENT_ORIGIN,
            request_id: id.nonce,
            error: Some(error.clone()),
        });
        for (expired_cycle, expected) in [(100, Some(Err(error))), (101, None)] {
            state.expired_outcome_cycle = Some(Cycle(expired_cycle));
            assert_eq!(find_answer(&state, NodeId(2), &request), expected);
        }
    }

    #[test]
    fn a_request_that_is_repeated_after_its_outcome_has_expired_is_not_applied() {
        let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
        for _ in 0..3 * RETENTION_CYCLES {
            picture = apply_request(&picture, 7, Cycle(100));
            assert!(picture.control_state.outcomes.iter().all(|known| known.cycle == Cycle(101)));
        }
        assert!(picture.control_state.outcomes.is_empty());
        let next = apply_request(&picture, 8, picture.cycle);
        assert_eq!(find_result(&next.control_state, NodeId(2), 8), Some(Ok(next.cycle)));
    }
}
