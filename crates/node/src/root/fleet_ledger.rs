//! Takes the reports of the nodes to the leader and into the next picture, and confirms them.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_fleet::{merge_states, renew_group_key};
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Build, FleetState, Instant, NodeId, Picture, UnitReport};
use trackmesh_wire::messages::{
    WireMessage,
    fleet::{ReportMessage, UnmergedState},
};

use super::fleet_tables::*;
use crate::context::Context;

/// Outlasts the next picture. The node repeats its report.
const REPORT_LIFETIME: Duration = Duration::from_millis(2500);
/// Outlasts several announcements of an incompatible node.
const NOTICE_LIFETIME: Duration = Duration::from_secs(30);
/// Bounds the root state.
const MAX_MESSAGE_BYTES: usize = 512;
/// Exceeds the largest fleet state.
const MAX_UNMERGED_STATE_BYTES: usize = 16 << 10;
/// In one cycle. Their senders repeat the others.
const MAX_UNVERIFIED_COUNT: usize = 8;

struct PendingReport {
    report: UnitReport,
    /// Another replica has passed it on, and confirms it.
    is_forwarded: bool,
    expiry: Instant,
}

#[derive(Default)]
pub struct FleetLedger {
    reports: BTreeMap<NodeId, PendingReport>,
    /// No picture holds these, because their source is an unsealed frame.
    incompatible_units: BTreeMap<NodeId, (Build, Instant)>,
    /// The states that the agent of this root knows. Empty without an agent.
    distributed_states: Vec<FleetState>,
    /// For the agent of this root.
    pub unverified_states: Vec<UnmergedState>,
}

impl FleetLedger {
    /// Passes `message` on to `next_replica`, if there is one.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        next_replica: Option<NodeId>,
        origin: NodeId,
        message: ReportMessage,
    ) {
        let (now, bytes) = (context.now.monotonic, message.to_bytes());
        match message {
            ReportMessage::Unmerged(state) if bytes.len() <= MAX_UNMERGED_STATE_BYTES => {
                let states = &mut self.unverified_states;
                if states.len() == MAX_UNVERIFIED_COUNT || states.contains(&state) {
                    return;
                }
                states.push(state);
            }
            _ if bytes.len() > MAX_MESSAGE_BYTES => return,
            ReportMessage::Saved(_) | ReportMessage::Unmerged(_) => return,
            ReportMessage::Report(report) => {
                let (is_forwarded, expiry) = (origin != report.id, now + REPORT_LIFETIME);
                self.reports.insert(report.id, PendingReport { report, is_forwarded, expiry });
            }
            ReportMessage::Incompatible(id, build) => {
                self.incompatible_units.insert(id, (build, now + NOTICE_LIFETIME));
            }
        }
        if let Some(replica) = next_replica {
            context.send_payload(Destination::Node(replica), Priority::Background, bytes);
        }
    }

    /// Call it once a cycle.
    pub fn advance(
        &mut self,
        context: &mut Context,
        saved: Option<&Picture>,
        distributed_states: Vec<FleetState>,
    ) {
        let now = context.now.monotonic;
        self.distributed_states = distributed_states;
        self.incompatible_units.retain(|_, (_, expiry)| *expiry > now);
        self.reports.retain(|&id, pending| {
            let is_saved = saved.is_some_and(|saved| has_report(saved, &pending.report));
            if is_saved && !pending.is_forwarded {
                let answer = ReportMessage::Saved(pending.report.clone()).to_bytes();
                context.send_payload(Destination::Node(id), Priority::Background, answer);
            }
            !is_saved && pending.expiry > now
        });
    }

    /// Continues the fleet tables of `base`, the last picture in the log, in the next `picture`.
    pub fn complete_picture(
        &self,
        picture: &mut Picture,
        base: Option<&Picture>,
        roots: &[NodeId],
    ) {
        base.into_iter().for_each(|base| copy_tables(picture, base));
        if picture.epoch.is_recovered() && base.is_none_or(|base| base.epoch != picture.epoch) {
            write_user_suspension(picture, true);
        }
        if self.distributed_states.is_empty() {
            return;
        }
        write_roots(picture, roots);
        write_reports(picture, self.reports.values().map(|pending| &pending.report));
        let (state, cycle) = (read_state(picture), picture.cycle);
        record_released_state(picture, &state, base.map_or(cycle, |base| base.cycle));
        let merged = self.distributed_states.iter().fold(None, |merged, other| {
            merge_states(merged.as_ref().unwrap_or(&state), other, cycle).or(merged)
        });
        if let Some(next) = merged.or_else(|| renew_group_key(&read_editable_state(picture), cycle))
        {
            write_state(picture, &next);
        }
    }

    pub fn list_incompatible_units(&self) -> Vec<(NodeId, Build)> {
        self.incompatible_units.iter().map(|(&id, &(build, _))| (id, build)).collect()
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, EpochId, FleetEdit, KeyChange, RadarCoverage, Scope};

    use super::*;

    #[test]
    fn only_the_first_picture_of_a_recovered_epoch_suspends_the_users() {
        let (resized, recovered) = (EpochId(5), EpochId(5).into_recovered());
        let create_picture =
            |epoch| Picture { epoch, ..Picture::create_empty(Cycle(9), Scope::Global) };
        for (base_epoch, epoch, expected) in
            [(resized, recovered, true), (recovered, recovered, false), (recovered, resized, false)]
        {
            let (mut picture, base) = (create_picture(epoch), create_picture(base_epoch));
            FleetLedger::default().complete_picture(&mut picture, Some(&base), &[]);
            let mut next = create_picture(epoch);
            FleetLedger::default().complete_picture(&mut next, Some(&picture), &[]);
            assert_eq!([&picture, &next].map(has_user_suspension), [expected; 2]);
        }
    }

    #[test]
    fn an_edit_of_a_restored_state_of_c7adeaa_drops_no_later_setting() {
        let key_change = Some(KeyChange { generation: 1, cycle: Cycle(10), duration_s: 40 });
        let released = FleetState { revision: 1, key_change, ..Default::default() };
        let mut backup = Picture::create_empty(Cycle(50), Scope::Global);
        write_state(&mut backup, &released);
        let build_picture = |cycle, base: &Picture, state: &FleetState| {
            let ledger =
                FleetLedger { distributed_states: vec![state.clone()], ..Default::default() };
            let mut picture = Picture::create_empty(Cycle(cycle), Scope::Global);
            ledger.complete_picture(&mut picture, Some(base), &[]);
            picture
        };
        let set_value = |picture: &mut Picture, key: &str| {
            let values = vec![(key.to_owned(), Some("1".to_owned()))];
            let edit = FleetEdit::Configure { units: Vec::new(), values, revert_timeout_s: 10 };
            apply_edit(picture, &edit).unwrap();
        };
        let mut lost = build_picture(60, &backup, &released);
        assert_eq!(read_state(&lost), released);
        set_value(&mut lost, "lost");
        // After a day, the edit is the renewal of the key.
        for cycle in [100, 90_000] {
            let first = build_picture(cycle, &backup, &released);
            let mut restored = build_picture(cycle + 1, &first, &released);
            if cycle == 100 {
                set_value(&mut restored, "other");
            }
            let merged = read_state(&build_picture(cycle + 2, &restored, &read_state(&lost)));
            assert!(merged.settings.iter().any(|setting| setting.key == "lost"), "{cycle}");
        }
    }

    #[test]
    fn a_restored_leader_takes_a_revocation_back_from_the_fleet_and_renews_the_key() {
        let key_change = Some(KeyChange { generation: 1, cycle: Cycle(90), duration_s: 40 });
        let state = FleetState {
            revision: 3,
            key_change,
            revoked: [NodeId(17)].into(),
            ..Default::default()
        };
        let ledger = FleetLedger { distributed_states: vec![state.clone()], ..Default::default() };
        let build_picture = |cycle, base: &Picture| {
            let mut picture = Picture::create_empty(Cycle(cycle), Scope::Global);
            picture.radars.push(RadarCoverage::create_unheard(NodeId(17)));
            ledger.complete_picture(&mut picture, Some(base), &[NodeId(1)]);
            picture
        };
        let first = build_picture(100, &Picture::create_empty(Cycle(50), Scope::Global));
        assert_eq!(
            (read_state(&first), first.radars[0].duty),
            (state, trackmesh_types::Duty::OffDuty)
        );
        let next_day = build_picture(90_000, &first);
        let later = read_state(&build_picture(90_001, &next_day));
        assert_eq!((later.revision, later.key_change.map(|it| it.cycle)), (4, Some(Cycle(90_000))));
    }
}
