//! Sends the oldest changes in a radar's outbox, which the driver keeps, until they have outcomes.

use std::time::Duration;

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{CrewChange, CrewRequest, Instant, Scope};
use trackmesh_wire::messages::crew_changes::CrewMessage;

use crate::{context::Context, message::wrap_crew};

const RETRY_PERIOD: Duration = Duration::from_millis(600);
/// The size of a request lengthens `RETRY_PERIOD` at this rate, so that long notes leave the tracks
/// their airtime on a slow radio.
const RETRY_RATE_BYTES_S: f64 = 8000.0;
/// Within this time of regaining a global sink, the tracks of a partition are in the saved picture.
const SETTLING_TIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct CrewLink {
    changes: Vec<CrewChange>,
    retry_time: Instant,
    /// Since when this node has had a global sink without a break.
    global_since: Option<Instant>,
}

impl CrewLink {
    pub fn set_changes(&mut self, now: Instant, changes: Vec<CrewChange>) {
        // A newer reference to the same track waits for the next repetition.
        let get_key = |change: &CrewChange| (change.id, change.track);
        if !changes.iter().map(get_key).eq(self.changes.iter().map(get_key)) {
            self.retry_time = now;
        }
        self.changes = changes;
    }

    pub fn next_deadline(&self) -> Instant {
        let is_sending = !self.changes.is_empty() && self.global_since.is_some();
        if is_sending { self.retry_time } else { Instant::NEVER }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let is_global = context.mesh.get_sink_scope() == Some(Scope::Global);
        self.global_since = self.global_since.or(Some(now)).filter(|_| is_global);
        if context.is_due(self.next_deadline()) {
            let is_settled = self.global_since.is_some_and(|since| now - since >= SETTLING_TIME);
            let request = CrewRequest { changes: self.changes.clone(), is_settled };
            let size_bytes =
                send_crew_message(context, Destination::Sink, CrewMessage::Request(request));
            let transfer_time = Duration::from_secs_f64(size_bytes as f64 / RETRY_RATE_BYTES_S);
            self.retry_time = now + RETRY_PERIOD + transfer_time;
        }
    }
}

/// Returns the size of `message` in bytes.
pub fn send_crew_message(
    context: &mut Context,
    destination: Destination,
    message: CrewMessage,
) -> usize {
    let bytes = message.encode();
    context.send_payload(destination, Priority::Control, wrap_crew(&bytes));
    bytes.len()
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{MarkPatch, TrackId, TrackReference};

    use super::*;

    #[test]
    fn a_newer_reference_alone_does_not_repeat_the_window() {
        let (track, expected) = (TrackId(1), MarkPatch::default());
        let change =
            CrewChange { id: 1, author: None, track, changes: None, expected, reference: None };
        let mut link = CrewLink::default();
        link.set_changes(Instant(1), vec![change.clone()]);
        let reference = Some(TrackReference::default());
        link.set_changes(Instant(2), vec![CrewChange { reference, ..change.clone() }]);
        assert_eq!(link.retry_time, Instant(1));
        link.set_changes(Instant(3), vec![CrewChange { id: 2, ..change }]);
        assert_eq!(link.retry_time, Instant(3));
    }
}
