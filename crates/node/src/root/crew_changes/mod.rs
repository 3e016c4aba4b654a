//! Takes the changes of marks from the outboxes of the radars, and applies each exactly once.
//!
//! A radar repeats its oldest changes until it has their outcomes. The root state of each picture
//! holds the last outcomes of every radar without a time limit, so any replica answers from its
//! newest saved picture, and no leader applies a change a second time.

mod application;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use trackmesh_mesh::Destination;
use trackmesh_replication::Replica;
use trackmesh_types::{
    Author, AuthorKind, CREW_CHANGE_WINDOW, CrewAnswer, CrewChange, CrewChangeId, CrewOutcome,
    CrewRequest, Cycle, Instant, MAX_CREW_CHANGE_ID, NodeId, Picture, StateTableId,
};
use trackmesh_wire::messages::crew_changes::CrewMessage;

use self::application::apply_change;
use crate::{
    context::Context,
    crew_link::send_crew_message,
    root::audit::{Issuer, append_records, describe_annotation_changes},
};

/// Of each radar. More than a window, so that the outcome of every change in flight is kept.
const RETAINED_COUNT: usize = 2 * CREW_CHANGE_WINDOW;
/// Outlasts the next picture. The radar repeats its request.
const REQUEST_LIFETIME: Duration = Duration::from_secs(2);
/// Further changes wait for the next picture, so that a burst of them does not delay this one.
const MAX_CHANGES_PER_PICTURE: usize = 128;

#[derive(Default)]
pub struct CrewChanges {
    /// On the leader: the last request of each radar, and its expiry.
    requests: BTreeMap<NodeId, (CrewRequest, Instant)>,
}

impl CrewChanges {
    /// Answers what the newest saved picture holds, and passes the rest on to the leader.
    pub fn handle_request(
        context: &mut Context,
        replica: &Replica,
        radar: NodeId,
        mut request: CrewRequest,
    ) {
        let Some(saved) = replica.get_newest_saved() else { return };
        let answer = Outcomes::read(&saved).build_answer(radar, &request.changes);
        request.changes.retain(|change| answer.outcomes.iter().all(|(id, _)| *id != change.id));
        if !answer.outcomes.is_empty() {
            send_crew_message(context, Destination::Node(radar), CrewMessage::Answer(answer));
        }
        if let Some(leader) = replica.get_leader().filter(|_| !request.changes.is_empty()) {
            let message = CrewMessage::Forwarded(radar, request);
            send_crew_message(context, Destination::Node(leader), message);
        }
    }

    pub fn add_request(&mut self, now: Instant, radar: NodeId, request: CrewRequest) {
        self.requests.insert(radar, (request, now + REQUEST_LIFETIME));
    }

    /// Applies the new changes to `picture`, which the leader then proposes. `base` is the last
    /// picture in its log.
    pub fn apply_changes(&mut self, now: Instant, picture: &mut Picture, base: Option<&Picture>) {
        let Some(base) = base else { return };
        self.requests.retain(|_, (_, expiry)| *expiry > now);
        let (mut outcomes, mut applied_count) = (Outcomes::read(base), 0);
        for (&radar, (request, _)) in &self.requests {
            let mut waiting_tracks = Vec::new();
            for change in &request.changes {
                if outcomes.find_result(radar, change.id).is_some() {
                    continue;
                }
                outcomes.0.insert(to_key(radar, change.id), Vec::new());
                if applied_count >= MAX_CHANGES_PER_PICTURE
                    || waiting_tracks.contains(&change.track)
                {
                    continue;
                }
                let old_annotations = picture.annotations.clone();
                let Some(outcome) = apply_change(picture, change, request.is_settled) else {
                    waiting_tracks.push(change.track);
                    continue;
                };
                applied_count += 1;
                let author = &Author::new(AuthorKind::Crew, change.get_author_name());
                let issuer = Issuer { author, node: radar, event_time_ms: Some(change.id as i64) };
                let events = describe_annotation_changes(&old_annotations, &picture.annotations);
                append_records(picture, issuer, events);
                outcomes.insert_outcome(radar, change.id, outcome);
            }
            outcomes.remove_old_records(radar, &request.changes);
        }
        let table = outcomes.0.into_iter().collect();
        picture.root_state.set_table(StateTableId::CrewChanges, table);
    }
}

/// The key is the radar and the ID of the change. The first field is the cycle that holds the change,
/// and a second of 1 means that it is unmatched. A refusal has 0, and the characters of its reason.
/// A change that waits for its track has no field, so later changes can pass it.
struct Outcomes(BTreeMap<u64, Vec<i64>>);

fn to_key(radar: NodeId, id: CrewChangeId) -> u64 {
    u64::from(radar.0) * (MAX_CREW_CHANGE_ID + 1) + id
}

impl Outcomes {
    fn read(picture: &Picture) -> Self {
        let records = picture.root_state.get_table(StateTableId::CrewChanges).iter();
        Self(records.map(|record| (record.key, record.fields.to_vec())).collect())
    }

    fn list_ids(&self, radar: NodeId) -> Vec<CrewChangeId> {
        let records = self.0.range(to_key(radar, 0)..=to_key(radar, MAX_CREW_CHANGE_ID));
        records.map(|(key, _)| key & MAX_CREW_CHANGE_ID).collect()
    }

    /// Returns `None` if the change has certainly had no outcome.
    fn find_result(&self, radar: NodeId, id: CrewChangeId) -> Option<CrewOutcome> {
        let ids = self.list_ids(radar);
        match self.0.get(&to_key(radar, id)).map(Vec::as_slice) {
            Some([0, codes @ ..]) => {
                Some(CrewOutcome::Refused(codes.iter().filter_map(|&code| char::from_u32(code as u32)).collect()))
            }
            Some(&[cycle, 1, ..]) => Some(CrewOutcome::Unmatched(Cycle(cycle as u64))),
            Some(&[cycle, ..]) => Some(CrewOutcome::Saved(Cycle(cycle as u64))),
            None if ids.iter().rev().nth(RETAINED_COUNT - 1).is_some_and(|&first| id < first) => Some(CrewOutcome::Refused(
                "the roots have had later changes of this radar, whose disk or clock must have gone \
                 back. They may have saved this one earlier; check the mark"
                    .into(),
            )),
            _ => None,
        }
    }

    fn insert_outcome(&mut self, radar: NodeId, id: CrewChangeId, outcome: CrewOutcome) {
        let fields = match outcome {
            CrewOutcome::Saved(cycle) => vec![cycle.0 as i64],
            CrewOutcome::Unmatched(cycle) => vec![cycle.0 as i64, 1],
            CrewOutcome::Refused(error) => {
                [0].into_iter().chain(error.chars().map(|c| c as i64)).collect()
            }
        };
        self.0.insert(to_key(radar, id), fields);
    }

    /// Keeps the last `RETAINED_COUNT` records of `radar`, and those of the changes in its `window`.
    fn remove_old_records(&mut self, radar: NodeId, window: &[CrewChange]) {
        for &old_id in self.list_ids(radar).iter().rev().skip(RETAINED_COUNT) {
            if window.iter().all(|change| change.id != old_id) {
                self.0.remove(&to_key(radar, old_id));
            }
        }
    }

    fn build_answer(&self, radar: NodeId, changes: &[CrewChange]) -> CrewAnswer {
        let find_outcome =
            |change: &CrewChange| Some((change.id, self.find_result(radar, change.id)?));
        CrewAnswer {
            outcomes: changes.iter().filter_map(find_outcome).collect(),
            max_id: self.list_ids(radar).last().copied().unwrap_or(0),
        }
    }
}
