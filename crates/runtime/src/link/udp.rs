//! The link of a deployed node: UDP on the IP interface of a radio, and on the backbone.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket},
    os::fd::AsFd,
    sync::mpsc,
};

use anyhow::Context;
use nix::sys::socket::{setsockopt, sockopt::ReceiveTimestampns};
use socket2::SockRef;
use trackmesh_types::{Frame, Instant, Interface, NodeId, Now, SendQueue, UnixTime};

use super::{
    interface::{Link, ReceivedFrame},
    port_monitors::PortMonitors,
    rate_limiter::RateLimiter,
};
use crate::{
    clock,
    config::{BackboneConfig, RadioConfig},
    log_limit::LogLimit,
    multicast::MulticastMembership,
    socket::{
        BatchReceiver, BatchSender, Descriptors, MAX_DATAGRAM_BYTES, bind_configured_socket,
        bind_socket,
    },
};

const RADIO_QUEUE_FRAMES: usize = 256;
const BACKBONE_QUEUE_FRAMES: usize = 16_384;

type BackboneAddresses = BTreeMap<NodeId, SocketAddr>;

pub struct UdpLink {
    radio: Radio,
    backbone: Option<Backbone>,
    receiver: BatchReceiver,
    deferrable_receiver: BatchReceiver,
    is_deferrable_urgent: bool,
    /// The clocks when the sockets were last read.
    last_clocks: Now,
    log_limit: LogLimit,
}

struct Radio {
    config: RadioConfig,
    own_address: Ipv4Addr,
    /// Also sends the broadcasts.
    unicast_socket: UdpSocket,
    broadcast_socket: UdpSocket,
    beacon_socket: UdpSocket,
    ack_socket: UdpSocket,
    membership: Option<MulticastMembership>,
    limiter: RateLimiter,
}

struct Backbone {
    socket: UdpSocket,
    sender: BatchSender,
    addresses: BackboneAddresses,
    address_updates: Option<mpsc::Receiver<BackboneAddresses>>,
    limiter: RateLimiter,
    monitors: PortMonitors,
}

impl UdpLink {
    pub fn bind(
        id: NodeId,
        radio: &RadioConfig,
        backbone: Option<&BackboneConfig>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            radio: Radio::bind(id, radio).context("cannot open the radio")?,
            backbone: backbone.map(|config| Backbone::bind(id, config)).transpose()?,
            receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES),
            deferrable_receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES),
            is_deferrable_urgent: false,
            last_clocks: clock::read_clocks(),
            log_limit: LogLimit::default(),
        })
    }

    /// Returns a channel that replaces the addresses of the other roots, if there is a backbone.
    pub fn open_address_channel(&mut self) -> Option<mpsc::Sender<BackboneAddresses>> {
        let (sender, receiver) = mpsc::channel();
        self.backbone.as_mut()?.address_updates = Some(receiver);
        Some(sender)
    }

    fn send_due_frames(&mut self, now: Instant) {
        while let Some(frame) = self.radio.limiter.poll_frame(now) {
            if let Some(address) = self.radio.get_destination(&frame) {
                let result = self.radio.unicast_socket.send_to(&frame.bytes, address);
                self.log_send_error(now, address, result.map(drop));
            }
        }
        while let Some(Backbone { socket, sender, addresses, limiter, .. }) = &mut self.backbone
            && let Some(frame) = limiter.poll_frame(now)
        {
            if let Some(&address) = frame.receiver.and_then(|id| addresses.get(&id)) {
                let result = sender.send_datagram(socket, address, &frame.bytes);
                self.log_send_error(now, address, result);
            }
        }
    }

    /// A failed send is a lost frame, which the mesh handles. The interface may come back.
    fn log_send_error(&mut self, now: Instant, address: impl Display, result: io::Result<()>) {
        if let Err(error) = result
            && let Some(error_count) = self.log_limit.admit_message(now)
        {
            tracing::warn!(%address, %error, error_count, "cannot send a frame");
        }
    }

    /// Returns every socket but those of the deferrable frames.
    fn list_urgent_sockets<'a>(
        radio: &'a Radio,
        backbone: Option<&'a Backbone>,
    ) -> impl Iterator<Item = (Interface, &'a UdpSocket)> {
        let radio_sockets = [&radio.unicast_socket, &radio.broadcast_socket];
        let backbone_sockets = (backbone.into_iter())
            .flat_map(|backbone| backbone.monitors.iterate_sockets().chain([&backbone.socket]))
            .map(|socket| (Interface::Backbone, socket));
        radio_sockets.into_iter().map(|socket| (Interface::Radio, socket)).chain(backbone_sockets)
    }
}

impl Link for UdpLink {
    fn receive(&mut self, now: Instant, frames: &mut Vec<ReceivedFrame>) {
        self.radio.renew_membership(now);
        if let Some(Backbone { addresses, address_updates: Some(updates), .. }) = &mut self.backbone
            && let Ok(update) = updates.try_recv()
        {
            *addresses = update;
        }
        self.send_due_frames(now);
        self.flush_frames(now);
        // The kernel loops the broadcasts of this node back to it.
        let own_source = Some((self.radio.own_address, self.radio.config.port).into());
        let clocks = clock::read_clocks();
        let last_clocks = std::mem::replace(&mut self.last_clocks, clocks);
        let first_index = frames.len();
        for socket in [&self.radio.beacon_socket, &self.radio.ack_socket] {
            self.deferrable_receiver.receive(socket, |datagram| {
                if datagram.source != own_source {
                    let arrival = (datagram.receive_time).map_or(clocks.monotonic, |time| {
                        convert_receive_time(time, last_clocks, clocks)
                    });
                    let (interface, bytes) = (Interface::Radio, datagram.bytes.to_vec());
                    frames.push(ReceivedFrame { interface, bytes, arrival: Some(arrival) });
                }
            });
        }
        frames[first_index..].sort_by_key(|frame| frame.arrival);
        self.backbone.iter_mut().for_each(|backbone| backbone.monitors.record_refusals());
        for (interface, socket) in Self::list_urgent_sockets(&self.radio, self.backbone.as_ref()) {
            self.receiver.receive(socket, |datagram| {
                if datagram.source != own_source {
                    let bytes = datagram.bytes.to_vec();
                    frames.push(ReceivedFrame { interface, bytes, arrival: None });
                }
            });
        }
    }

    fn send(&mut self, now: Instant, frame: Frame) {
        match (frame.interface, &mut self.backbone) {
            (Interface::Radio, _) => self.radio.limiter.push_frame(frame),
            (Interface::Backbone, Some(backbone)) => backbone.limiter.push_frame(frame),
            (Interface::Backbone, None) => {}
        }
        self.send_due_frames(now);
    }

    fn flush_frames(&mut self, now: Instant) {
        if let Some(Backbone { socket, sender, .. }) = &mut self.backbone {
            let result = sender.flush_batch(socket);
            self.log_send_error(now, "the backbone", result);
        }
    }

    fn get_radio_queue(&mut self, now: Instant) -> SendQueue {
        self.send_due_frames(now);
        self.radio.limiter.get_queue()
    }

    fn set_deferrable_urgent(&mut self, is_urgent: bool) {
        self.is_deferrable_urgent = is_urgent;
    }

    fn list_closed_ports(&mut self, nodes: &[NodeId]) -> Vec<NodeId> {
        let Some(Backbone { socket, addresses, monitors, .. }) = &mut self.backbone else {
            return Vec::new();
        };
        let targets = nodes.iter().filter_map(|&node| Some((node, *addresses.get(&node)?)));
        monitors.set_targets(socket, &Vec::from_iter(targets));
        monitors.list_closed_ports()
    }

    fn next_deadline(&self) -> Instant {
        let backbone = self.backbone.as_ref().map(|backbone| backbone.limiter.next_deadline());
        self.radio.limiter.next_deadline().min(backbone.unwrap_or(Instant::NEVER))
    }

    fn list_descriptors<'a>(&'a self, _deadline: Instant, descriptors: &mut Descriptors<'a>) {
        let sockets = Self::list_urgent_sockets(&self.radio, self.backbone.as_ref());
        descriptors.extend(sockets.map(|(_, socket)| socket.as_fd()));
        if self.is_deferrable_urgent {
            descriptors
                .extend([&self.radio.ack_socket, &self.radio.beacon_socket].map(AsFd::as_fd));
        }
    }
}

impl Radio {
    fn bind(id: NodeId, config: &RadioConfig) -> anyhow::Result<Self> {
        let own_address = config.get_node_address(id).context("id is outside radio.subnet")?;
        let unicast_socket = bind_configured_socket((own_address, config.port).into(), |socket| {
            socket.set_broadcast(true)?;
            config.multicast_group.map_or(Ok(()), |_| socket.set_multicast_if_v4(&own_address))
        })
        .with_context(|| format!("node {id} needs address {own_address} on its radio interface"))?;
        // Several nodes on one host share the two broadcast ports.
        let bind_shared = |port: u16| {
            bind_configured_socket((config.get_broadcast_address(), port).into(), |socket| {
                socket.set_reuse_address(true)
            })
        };
        let beacon_socket = bind_shared(config.port + 1)?;
        let ack_socket = bind_socket((own_address, config.port + 1).into())?;
        setsockopt(&beacon_socket, ReceiveTimestampns, &true)?;
        setsockopt(&ack_socket, ReceiveTimestampns, &true)?;
        let join = |group| MulticastMembership::join_group(group, Some(own_address));
        Ok(Self {
            config: config.clone(),
            own_address,
            unicast_socket,
            broadcast_socket: bind_shared(config.port)?,
            beacon_socket,
            ack_socket,
            membership: config.multicast_group.map(join).transpose()?,
            limiter: RateLimiter::new(config.to_link_config(), RADIO_QUEUE_FRAMES),
        })
    }

    /// The outgoing multicast interface is an index too, which changes when the radio is replugged.
    fn renew_membership(&mut self, now: Instant) {
        if self.membership.as_mut().is_some_and(|membership| membership.renew_membership(now))
            && let Err(error) =
                SockRef::from(&self.unicast_socket).set_multicast_if_v4(&self.own_address)
        {
            tracing::warn!(%error, "cannot select the radio as the multicast interface");
        }
    }

    fn get_destination(&self, frame: &Frame) -> Option<SocketAddrV4> {
        let port = self.config.port + u16::from(frame.kind.is_deferrable());
        let Some(receiver) = frame.receiver else {
            return Some(SocketAddrV4::new(self.config.get_broadcast_address(), port));
        };
        Some(SocketAddrV4::new(self.config.get_node_address(receiver)?, port))
    }
}

impl Backbone {
    fn bind(id: NodeId, config: &BackboneConfig) -> anyhow::Result<Self> {
        let addresses = config.addresses.clone();
        let own_address = config.listen.or_else(|| addresses.get(&id).copied());
        let own_address = own_address.context("backbone.addresses lacks this node")?;
        let socket = bind_socket(own_address).context("cannot open the backbone")?;
        let limiter = RateLimiter::new(config.to_link_config(), BACKBONE_QUEUE_FRAMES);
        Ok(Self {
            socket,
            sender: BatchSender::default(),
            addresses,
            address_updates: None,
            limiter,
            monitors: PortMonitors::default(),
        })
    }
}

/// Returns the latest time between `before` and `after` at which the wall clock can have shown
/// `time`, although it may have stepped. An earlier one would put the clock of the sender ahead.
fn convert_receive_time(time: UnixTime, before: Now, after: Now) -> Instant {
    let convert = |now: Now| Instant(now.monotonic.0.saturating_add_signed(time.0 - now.wall.0));
    convert(before).max(convert(after)).min(after.monotonic)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_makes_no_frame_arrive_early() {
        let before = Now { monotonic: Instant(1000), wall: UnixTime(5000) };
        let arrivals = [0, 300, -300].map(|step_us| {
            let after = Now { monotonic: Instant(1500), wall: UnixTime(5500 + step_us) };
            convert_receive_time(UnixTime(5400), before, after).0
        });
        assert_eq!(arrivals, [1400, 1400, 1500]);
    }
}
