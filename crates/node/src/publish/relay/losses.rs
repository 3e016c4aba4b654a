//! Measures the links from the relays in reach by their own broadcasts. A relay sends dozens in each
//! cycle, so this is far sooner exact than the estimate from two beacons.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_mesh::UpstreamNeighbour;
use trackmesh_types::{Instant, NodeId};

const MAX_SENDER_COUNT: usize = 256;
const SENDER_LIFETIME: Duration = Duration::from_secs(10);
/// A longer gap is an outage, which says nothing about the loss of the link.
const MAX_GAP_LENGTH: u8 = 16;
/// A frame that is late by up to this many is counted as received after all.
const MAX_REORDERING: u8 = 16;
/// The number of frames that the estimate covers.
const WINDOW_FRAME_COUNT: f32 = 150.0;
/// The estimate of the mesh counts as this many frames.
const PRIOR_FRAME_COUNT: f32 = 10.0;

struct Sender {
    last_number: u8,
    sent_count: f32,
    received_count: f32,
    heard_at: Instant,
}

#[derive(Default)]
pub struct Losses {
    senders: BTreeMap<NodeId, Sender>,
}

impl Losses {
    pub fn record_broadcast(&mut self, now: Instant, id: NodeId, number: u8) {
        let Some(sender) = self.senders.get_mut(&id) else {
            if self.senders.len() < MAX_SENDER_COUNT {
                let sender = Sender {
                    last_number: number,
                    sent_count: 0.0,
                    received_count: 0.0,
                    heard_at: now,
                };
                self.senders.insert(id, sender);
            }
            return;
        };
        sender.heard_at = now;
        match sender.last_number.wrapping_sub(number) {
            0 => {}
            1..=MAX_REORDERING => {
                sender.received_count = sender.sent_count.min(sender.received_count + 1.0)
            }
            _ => {
                let gap = number.wrapping_sub(std::mem::replace(&mut sender.last_number, number));
                if gap <= MAX_GAP_LENGTH {
                    let decay = 1.0 - f32::from(gap) / WINDOW_FRAME_COUNT;
                    sender.sent_count = sender.sent_count * decay + f32::from(gap);
                    sender.received_count = sender.received_count * decay + 1.0;
                }
            }
        }
    }

    pub fn is_heard_within(&self, now: Instant, id: NodeId, duration: Duration) -> bool {
        self.senders.get(&id).is_some_and(|sender| now < sender.heard_at + duration)
    }

    pub fn remove_expired_senders(&mut self, now: Instant) {
        self.senders.retain(|_, sender| now < sender.heard_at + SENDER_LIFETIME);
    }

    /// As in the mesh, a link costs the square of the transmissions that a frame and its answer take.
    pub fn compute_link_cost(&self, neighbour: &UpstreamNeighbour) -> f32 {
        let Some(sender) = self.senders.get(&neighbour.id) else { return neighbour.link_cost };
        let prior_count = PRIOR_FRAME_COUNT / neighbour.link_cost.sqrt().sqrt();
        let ratio = (sender.sent_count + PRIOR_FRAME_COUNT) / (sender.received_count + prior_count);
        (ratio * ratio) * (ratio * ratio)
    }
}
