//! Tells an ended replica from a silent one: its host answers frames with ICMP port unreachable.
//!
//! Only a connected socket reports that. A host sends about one such message a second, and the frames
//! would use them all up, so the socket shares their address and sends no probe of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    net::{SocketAddr, UdpSocket},
};

use socket2::SockRef;
use trackmesh_types::NodeId;

use crate::socket::bind_configured_socket;

#[derive(Default)]
pub(super) struct PortMonitors {
    /// `None` if the socket could not be opened, as without a route.
    sockets: BTreeMap<(NodeId, SocketAddr), Option<UdpSocket>>,
    closed: BTreeSet<NodeId>,
}

impl PortMonitors {
    /// Monitors the frames of `sender` to `targets` from now on, and no others.
    pub fn set_targets(&mut self, sender: &UdpSocket, targets: &[(NodeId, SocketAddr)]) {
        self.sockets.retain(|target, _| targets.contains(target));
        self.closed.retain(|node| targets.iter().any(|(id, _)| id == node));
        for &target in targets {
            self.sockets.entry(target).or_insert_with(|| connect_socket(sender, target.1).ok());
        }
    }

    /// Call it before the sockets are read, which discards their errors.
    pub fn record_refusals(&mut self) {
        for ((node, _), socket) in &self.sockets {
            let error = socket.as_ref().and_then(|socket| socket.take_error().ok().flatten());
            if error.is_some_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
                self.closed.insert(*node);
            }
        }
    }

    pub fn list_closed_ports(&self) -> Vec<NodeId> {
        self.closed.iter().copied().collect()
    }

    /// These get the frames of their targets in place of the sender.
    pub fn iterate_sockets(&self) -> impl Iterator<Item = &UdpSocket> {
        self.sockets.values().flatten()
    }
}

/// `sender` shares its address only for the moment, so that a second daemon still fails to bind it.
fn connect_socket(sender: &UdpSocket, target: SocketAddr) -> anyhow::Result<UdpSocket> {
    let (address, sender) = (sender.local_addr()?, SockRef::from(sender));
    sender.set_reuse_address(true)?;
    let socket = bind_configured_socket(address, |socket| socket.set_reuse_address(true));
    sender.set_reuse_address(false)?;
    let socket = socket?;
    socket.connect(target)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, thread::sleep, time::Duration};

    use super::*;

    #[test]
    fn the_frames_of_the_sender_show_a_closed_port_and_those_of_a_target_still_arrive() {
        let bind = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (sender, silent, ended) = (bind(), bind(), bind());
        let targets = [(1, &silent), (2, &ended)];
        let targets = targets.map(|(id, socket)| (NodeId(id), socket.local_addr().unwrap()));
        drop(ended);
        let mut monitors = PortMonitors::default();
        monitors.set_targets(&sender, &targets);
        let poll_monitors = |_| {
            targets.iter().for_each(|(_, address)| drop(sender.send_to(&[1], address)));
            silent.send_to(&[2], sender.local_addr().unwrap()).unwrap();
            sleep(Duration::from_millis(10));
            monitors.record_refusals();
            let has_frame = monitors.iterate_sockets().any(|it| it.recv(&mut [0]).is_ok());
            Some(monitors.list_closed_ports()).filter(|nodes| has_frame && !nodes.is_empty())
        };
        assert_eq!((0..1000).find_map(poll_monitors), Some(vec![NodeId(2)]));
    }
}
