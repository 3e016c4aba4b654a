//! Runs each further sensor of a feed as a radar of its own, whose only neighbour is this node.
//!
//! The root merge then associates its tracks and estimates its bias like those of any other radar.

use trackmesh_node::{Input, Node, NodeConfig};
use trackmesh_types::{Cycle, Frame, Instant, Interface, KeyRing, NodeId, Now, SendQueue};

use crate::keys;

pub struct FurtherRadars {
    /// That of this node.
    config: NodeConfig,
    /// In the order in which their senders appeared.
    radars: Vec<(NodeId, Node)>,
}

impl FurtherRadars {
    pub fn new(config: NodeConfig) -> Self {
        Self { config, radars: Vec::new() }
    }

    /// Starts the radar `id` with its first input.
    pub fn handle_input(
        &mut self,
        now: Now,
        stored_cycle: Cycle,
        id: NodeId,
        input: Input<'_>,
    ) -> anyhow::Result<()> {
        if self.radars.iter().all(|radar| radar.0 != id) {
            tracing::info!(radar = id.0, "a further sender of targets runs as a radar of its own");
            let config =
                NodeConfig { id, seed: keys::generate_random_bytes()?, ..self.config.clone() };
            let mut node = Node::new_radar(config, now);
            node.restore_cycle(stored_cycle);
            self.radars.push((id, node));
        }
        if let Some((_, node)) = self.radars.iter_mut().find(|radar| radar.0 == id) {
            node.handle_input(now, input);
        }
        Ok(())
    }

    pub fn set_keys(&mut self, now: Now, keys: &KeyRing) {
        self.config.keys = keys.clone();
        for (_, node) in &mut self.radars {
            node.handle_input(now, Input::SetKeys(keys.clone()));
        }
    }

    /// Delivers a `frame` of this node to the radars that it is for. Returns whether the link must
    /// still send it.
    pub fn deliver_frame(&mut self, now: Now, frame: &Frame) -> bool {
        for (id, node) in &mut self.radars {
            if frame.receiver.is_none_or(|receiver| receiver == *id) {
                node.handle_input(
                    now,
                    Input::Frame { interface: Interface::Radio, bytes: &frame.bytes },
                );
            }
        }
        self.radars.iter().all(|radar| Some(radar.0) != frame.receiver)
    }

    /// Handles the due timeouts, and returns the frames for this node.
    pub fn poll_frames(&mut self, now: Now) -> Vec<Frame> {
        let mut frames = Vec::new();
        for (id, node) in &mut self.radars {
            let _span = tracing::info_span!("further_radar", id = id.0).entered();
            if node.next_deadline() <= now.monotonic {
                node.handle_input(now, Input::Timeout);
            }
            let queue = SendQueue { depth: 0, last_departure: now.monotonic };
            frames.extend(std::iter::from_fn(|| node.poll_transmit(now, queue)));
            // It has neither clients nor workers.
            while node.poll_output().is_some() {}
        }
        frames
    }

    pub fn next_deadline(&self) -> Instant {
        self.radars.iter().map(|(_, node)| node.next_deadline()).fold(Instant::NEVER, Instant::min)
    }
}
