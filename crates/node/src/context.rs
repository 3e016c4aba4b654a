//! What every role needs while it handles one input.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc, time::Duration};

use trackmesh_mesh::{Destination, Mesh, Priority};
use trackmesh_types::{Cycle, Instant, NodeId, Now, Picture, Publication, Scope};

use crate::{Event, Output, Stage, message::Message};

/// A report is worth delivering until the next cycle's report has replaced it.
pub const REPORT_LIFETIME: Duration = Duration::from_millis(1200);
const MESSAGE_LIFETIME: Duration = Duration::from_millis(1500);

pub struct Context<'a> {
    pub id: NodeId,
    pub now: Now,
    pub mesh: &'a mut Mesh,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Context<'_> {
    pub fn get_cycle(&self) -> Cycle {
        self.mesh.get_network_time(self.now).to_cycle()
    }

    pub fn get_cycle_start(&self, cycle: Cycle) -> Instant {
        self.mesh.to_instant(cycle.start_time())
    }

    /// Gives a picture of this node the Unix time of its cycle, and states whether that is confirmed.
    pub fn stamp_picture(&self, picture: &mut Arc<Picture>) {
        let time = self.mesh.to_unix_time(picture.cycle.start_time());
        let is_time_confirmed = self.mesh.is_time_confirmed();
        if (picture.time, picture.is_time_confirmed) != (time, is_time_confirmed) {
            let picture = Arc::make_mut(picture);
            (picture.time, picture.is_time_confirmed) = (time, is_time_confirmed);
        }
    }

    /// Hands `publication` to the clients. A partial picture gets the time of this node, which differs
    /// from that of its partition if unconfirmed clocks disagree.
    pub fn emit_publication(&mut self, mut publication: Publication) {
        if publication.picture.scope != Scope::Global {
            // Such a picture predates a backward step of the network time.
            if publication.picture.cycle > self.get_cycle() + 2 {
                return;
            }
            self.stamp_picture(&mut publication.picture);
        }
        self.outputs.push_back(Output::Picture(publication));
    }

    /// Returns the cycles whose data is of use now. Clocks differ a little, so the next is one.
    pub fn get_valid_cycles(&self) -> RangeInclusive<Cycle> {
        let network_time = self.mesh.get_network_time(self.now);
        network_time.to_cycle() - 2..=network_time.add_seconds(0.1).to_cycle()
    }

    pub fn is_due(&self, deadline: Instant) -> bool {
        self.now.monotonic >= deadline
    }

    pub fn send_report(&mut self, destination: Destination, bytes: Vec<u8>) {
        self.mesh.send(self.now, destination, Priority::Tracks, REPORT_LIFETIME, bytes);
    }

    pub fn send_message(&mut self, destination: Destination, message: &Message) {
        self.send_payload(destination, message.get_priority(), message.encode());
    }

    pub fn send_payload(&mut self, destination: Destination, priority: Priority, bytes: Vec<u8>) {
        self.mesh.send(self.now, destination, priority, MESSAGE_LIFETIME, bytes);
    }

    pub fn emit_event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn emit_stage(&mut self, cycle: Cycle, stage: Stage) {
        self.emit_event(Event::Stage { cycle, stage });
    }
}
