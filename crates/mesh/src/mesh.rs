//! The interface of the mesh. So far it is a network of one node: no frame is sent or read.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Frame, GeoPoint, Instant, Interface, KeyRing, NodeId, Now, Scope, UnixTime};

use crate::api::*;

pub struct Mesh {
    config: MeshConfig,
    start: Now,
    offer: SinkOffer,
    events: VecDeque<MeshEvent>,
}

impl Mesh {
    pub fn new(config: MeshConfig, now: Now) -> Self {
        Self {
            config,
            start: now,
            offer: SinkOffer::Candidate { rank: 0 },
            events: VecDeque::new(),
        }
    }

    pub fn handle_frame(&mut self, _now: Now, _interface: Interface, _bytes: &[u8]) {}

    pub fn handle_timeout(&mut self, _now: Now) {}

    pub fn poll_transmit(&mut self, _now: Now, _radio_queue_depth: usize) -> Option<Frame> {
        None
    }

    pub fn next_deadline(&self) -> Instant {
        Instant::NEVER
    }

    pub fn poll_event(&mut self) -> Option<MeshEvent> {
        self.events.pop_front()
    }

    pub fn send(
        &mut self,
        _now: Now,
        destination: Destination,
        _priority: Priority,
        _lifetime: Duration,
        payload: Vec<u8>,
    ) {
        self.events.push_back(match destination {
            Destination::Node(id) if id != self.config.id => {
                MeshEvent::Undeliverable { destination, payload }
            }
            _ => MeshEvent::Delivered { origin: self.config.id, payload },
        });
    }

    pub fn max_payload_bytes(&self) -> usize {
        self.config.radio.mtu_bytes - 60
    }

    pub fn set_position(&mut self, _position: GeoPoint) {}

    pub fn set_beacon_payload(&mut self, _payload: Vec<u8>) {}

    pub fn neighbours(&self) -> impl Iterator<Item = Neighbour<'_>> {
        std::iter::empty()
    }

    pub fn set_advertisement(&mut self, _advertisement: Option<Advertisement>) {}

    pub fn advertisements(&self) -> impl Iterator<Item = KnownAdvertisement<'_>> {
        std::iter::empty()
    }

    pub fn set_sink_offer(&mut self, offer: SinkOffer) {
        self.offer = offer;
    }

    pub fn get_sink(&self) -> Option<Sink> {
        let partial = Scope::Partial { root: self.config.id, since: self.start.wall.to_cycle() };
        let scope = if self.offer == SinkOffer::Global { Scope::Global } else { partial };
        Some(Sink { scope, is_local: true, hop_count: 0, next_hop: None })
    }

    pub fn network_time(&self, now: Now) -> UnixTime {
        UnixTime(self.start.wall.0 + (now.monotonic - self.start.monotonic).as_micros() as i64)
    }

    pub fn to_instant(&self, time: UnixTime) -> Instant {
        Instant(self.start.monotonic.0.saturating_add_signed(time.0 - self.start.wall.0))
    }

    pub fn set_keys(&mut self, keys: KeyRing) {
        self.config.keys = keys;
    }

    /// Returns a fingerprint of the key that this node seals with.
    pub fn key_id(&self) -> u32 {
        0
    }

    /// Returns whether two running nodes were seen to use `id` in the last 10 s.
    pub fn is_duplicate_id(&self, _id: NodeId) -> bool {
        false
    }

    /// Returns the totals since the start, by name. They include `relayed_bytes`.
    pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        std::iter::empty()
    }
}
