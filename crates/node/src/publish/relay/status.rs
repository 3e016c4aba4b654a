//! Tells the neighbours what this relay sends, and hears what they send.

use std::time::Duration;

use trackmesh_types::{Instant, NodeId};
use trackmesh_wire::messages::pictures::{MAX_HEADER_BYTES, PictureBody, RelayStatus, Request};

use super::Relay;
use crate::context::Context;

/// A relay repeats its status at this time of each cycle, which tests the links to its children.
pub const STATUS_PHASE: Duration = Duration::from_millis(690);

impl Relay {
    pub fn handle_status(&mut self, context: &mut Context, sender: NodeId, status: RelayStatus) {
        let (now, is_child) = (context.now.monotonic, status.children.contains(&context.id));
        match self.uplink.as_mut().filter(|uplink| uplink.parent == sender) {
            Some(uplink) => {
                uplink.record_parent_frame(now);
                if !is_child && !uplink.is_routed {
                    uplink.repeat_request(context);
                }
                self.status_schedule.schedule_check(now);
            }
            // The request that ended the subscription is lost.
            None if is_child => {
                let farewell = PictureBody::Request(Request::default());
                self.send_body(context, Some(sender), false, farewell);
            }
            None => {}
        }
        self.tree.record_status(now, sender, status);
    }

    /// Returns when the next status may be due.
    pub(super) fn send_status(&mut self, context: &mut Context, is_sink: bool) -> Instant {
        // Any broadcast answers all polls, also one that is still queued.
        let owes_answer = std::mem::take(&mut self.status_schedule.owes_answer)
            && context.mesh.count_queued_datagrams() == 0;
        if owes_answer || context.is_due(self.get_status_time(context)) {
            let status = self.build_status(context, is_sink);
            let schedule = &mut self.status_schedule;
            let is_due = owes_answer || context.is_due(schedule.repeat_time);
            let is_sent = is_due || status != schedule.status;
            let time = context.get_cycle_start(context.get_cycle()) + STATUS_PHASE;
            schedule.repeat_time = match context.is_due(time) {
                _ if status.children.is_empty() => Instant::NEVER,
                true => context.get_cycle_start(context.get_cycle() + 1) + STATUS_PHASE,
                false => time,
            };
            (schedule.status, schedule.check_time) = (status.clone(), Instant::NEVER);
            if is_sent {
                self.send_body(context, None, false, PictureBody::Status(status));
            }
        }
        self.get_status_time(context)
    }

    fn get_status_time(&self, context: &Context) -> Instant {
        match self.status_schedule.check_time.min(self.status_schedule.repeat_time) {
            Instant::NEVER => Instant::NEVER,
            time => self.airtime.postpone_time(context, time),
        }
    }

    fn build_status(&self, context: &Context, is_sink: bool) -> RelayStatus {
        let mut status = RelayStatus::default();
        for (&id, child) in self.children.iter().filter(|(_, child)| child.receiver.is_none()) {
            status.children.push(id);
            let tiles = child.subscription.list_tiles();
            status.whole_child_count += u32::from(tiles.is_none());
            for tile in tiles.into_iter().flatten() {
                *status.tile_child_counts.entry(tile).or_default() += 1;
            }
        }
        status.ancestors = match &self.uplink {
            _ if status.children.is_empty() => None,
            None => is_sink.then(Vec::new),
            Some(uplink) if uplink.is_routed && !context.is_due(self.direct_until) => {
                Some(vec![uplink.parent])
            }
            Some(uplink) if uplink.is_routed => {
                context.mesh.get_backbone_uplink().map(|parent| vec![parent])
            }
            Some(uplink) => self.tree.list_ancestors(context.id, uplink.parent),
        };
        // A status that exceeds a frame would not be sent.
        let capacity = self.find_frame_capacity(context, None);
        if self.create_message(PictureBody::Status(status.clone())).encode().len()
            + MAX_HEADER_BYTES
            > capacity
        {
            status.tile_child_counts.clear();
            status.children.truncate(capacity / 8);
        }
        status
    }
}
