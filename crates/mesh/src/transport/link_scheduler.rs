//! Decides which link sends next, and when.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use trackmesh_types::Interface;

use super::{
    link::{Link, QueueKey},
    medium::{Medium, get_medium},
    packet::{Class, Packet, PacketId},
};
use crate::{
    peer_key::PeerKey,
    routing::routes::Peers,
    time::{MILLISECOND, Micros, NEVER, clock::NetworkClock},
};

/// Bulk transfers pause from this long before the start of a cycle until `TRACKS_PHASE`.
const TRACKS_GUARD: Micros = 20 * MILLISECOND;
pub const TRACKS_PHASE: Micros = 200 * MILLISECOND;
/// From this time in the cycle, tracks and background messages take turns.
const SHARED_PHASE: Micros = 500 * MILLISECOND;

/// A read-only view of the queues of the links.
pub struct LinkScheduler<'a> {
    pub now: Micros,
    /// The class of the packets in the last frame that had any.
    pub last_class: Class,
    pub clock: &'a NetworkClock,
    pub radio: &'a Medium,
    pub backbone: &'a Option<Medium>,
    pub peers: &'a Peers,
    pub active_links: &'a BTreeSet<PeerKey>,
    pub packets: &'a FxHashMap<PacketId, Packet>,
}

impl LinkScheduler<'_> {
    /// Returns the first entry of the link's queue, the time until which it is held, and whether
    /// its packet is new. Returns `None` while the window of the link is full.
    fn find_next_entry(
        &self,
        interface: Interface,
        link: &Link,
        first_class: Class,
    ) -> Option<(QueueKey, Micros, bool)> {
        let (key @ (class, ..), copy) = link.get_first_entry(first_class)?;
        let medium = get_medium(self.radio, self.backbone, interface);
        if !link.has_window_room(
            self.now,
            medium,
            if first_class == Class::Background { Class::Control } else { class },
        ) {
            return None;
        }
        let hold_until = match class {
            _ if interface == Interface::Backbone => self.now,
            Class::Background if link.get_queued_airtime() < medium.get_full_airtime() * 2 => {
                link.hold_until
            }
            Class::Bulk => {
                self.now + TRACKS_GUARD + TRACKS_PHASE
                    - self.clock.get_phase(self.now + TRACKS_GUARD)
            }
            _ => self.now,
        };
        let is_new = self.packets.get(&copy.packet).is_some_and(Packet::is_new);
        Some((key, hold_until.max(link.backoff.end), is_new))
    }

    /// Returns the first entry of the link's queue, and the earliest time at which it may leave.
    fn get_ready_time(
        &self,
        interface: Interface,
        link: &Link,
        first_class: Class,
    ) -> Option<(QueueKey, Micros)> {
        let (key, hold_until, is_new) = self.find_next_entry(interface, link, first_class)?;
        let medium = get_medium(self.radio, self.backbone, interface);
        Some((key, medium.get_next_send_time(self.now, is_new).max(hold_until)))
    }

    /// Lists the radio links whose packets may join a frame that leaves now, the most urgent first.
    pub fn list_combinable_links(&self) -> Vec<(PeerKey, Class)> {
        let get_entry = |(key, link): (PeerKey, &Link)| {
            let (entry, hold_until, _) =
                self.find_next_entry(key.interface, link, Class::Control)?;
            (hold_until <= self.now).then_some((entry, key))
        };
        if self.radio.access.as_ref().is_some_and(|access| access.is_throttled()) {
            return Vec::new();
        }
        let links = self.get_active_links().filter(|(key, link)| link.is_combinable(key.interface));
        let mut entries: Vec<_> = links.filter_map(get_entry).collect();
        entries.sort_unstable();
        entries.into_iter().map(|((class, ..), key)| (key, class)).collect()
    }

    fn get_active_links(&self) -> impl Iterator<Item = (PeerKey, &Link)> {
        self.active_links.iter().filter_map(|&key| Some((key, &self.peers.get(&key)?.link)))
    }

    pub fn get_link_deadline(&self) -> Micros {
        let get_deadline = |(key, link): (PeerKey, &Link)| {
            let ready_time = self
                .get_ready_time(key.interface, link, Class::Control)
                .map_or(NEVER, |(_, time)| time);
            ready_time.min(link.ack_due_at).min(link.get_loss_time(get_medium(
                self.radio,
                self.backbone,
                key.interface,
            )))
        };
        self.get_active_links().map(get_deadline).min().unwrap_or(NEVER)
    }

    /// Returns the link that sends next, and the first class of the packets that it may send.
    /// Acknowledgements and probes come first.
    pub fn choose_link(&self) -> Option<(PeerKey, Option<Class>)> {
        let find_entry = |first_class: Class| {
            let get_entry = |(key, link): (PeerKey, &Link)| {
                let (entry, ready_time) = self.get_ready_time(key.interface, link, first_class)?;
                (ready_time <= self.now).then_some((entry, key))
            };
            self.get_active_links()
                .filter_map(get_entry)
                .min()
                .map(|((class, ..), key)| (key, class))
        };
        let mut packet_link = find_entry(Class::Control);
        // Labels come as background messages, and tracks without them are longer. If tracks took
        // the whole cycle, an overload would therefore keep itself going.
        if matches!(
            (packet_link, self.last_class),
            (Some((_, Class::Tracks { .. })), Class::Tracks { .. })
        ) && self.clock.get_phase(self.now) > SHARED_PHASE
        {
            packet_link = find_entry(Class::Background)
                .filter(|&(_, class)| class == Class::Background)
                .or(packet_link);
        }
        let is_due = |(_, link): &(_, &Link)| {
            link.ack_due_at <= self.now || link.probes.is_due() || link.frame_limit.has_due_probe()
        };
        match self.get_active_links().find(is_due) {
            Some((key, _)) => {
                Some((key, packet_link.filter(|&(other, _)| other == key).map(|(_, class)| class)))
            }
            None => packet_link.map(|(key, class)| (key, Some(class))),
        }
    }

    /// Returns the packet that the link `key` sends next, if it is a fragment of a control message
    /// for the backbone, and may leave now.
    pub fn find_ready_fragment(&self, key: PeerKey) -> Option<PacketId> {
        let link = &self.peers.get(&key).filter(|_| key.interface == Interface::Backbone)?.link;
        let ((class, packet, _), time) =
            self.get_ready_time(key.interface, link, Class::Control)?;
        let is_unsegmented = link.frame_limit.get_max_body_bytes().is_none();
        (class == Class::ControlFragment && time <= self.now && is_unsegmented).then_some(packet)
    }

    pub fn is_waiting_for_acks(&self) -> bool {
        self.get_active_links().any(|(key, link)| {
            key.interface == Interface::Radio && link.is_waiting_for_acks(self.now, self.radio)
        })
    }
}
