//! Tells an ended replica from a silent one: its host answers a datagram with ICMP port unreachable.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

use trackmesh_types::{Instant, NodeId};

const PROBE_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct PortProbes {
    /// Only a connected socket reports a refusal, so each probe has one.
    sockets: BTreeMap<NodeId, UdpSocket>,
    next_probe_at: Instant,
}

impl PortProbes {
    /// Returns the `targets` that have refused their last probe, and sends the next ones if due.
    pub fn list_closed_ports(
        &mut self,
        now: Instant,
        own_address: IpAddr,
        targets: &BTreeMap<NodeId, SocketAddr>,
    ) -> Vec<NodeId> {
        self.sockets.retain(|node, _| targets.contains_key(node));
        let is_refused = |socket: &UdpSocket| matches!(socket.take_error(), Ok(Some(error)) if error.kind() == ErrorKind::ConnectionRefused);
        let refused = self.sockets.iter().filter(|(_, socket)| is_refused(socket));
        let nodes = refused.map(|(&node, _)| node).collect();
        if now >= self.next_probe_at && !targets.is_empty() {
            self.next_probe_at = now + PROBE_INTERVAL;
            // A probe that cannot be sent shows no more than one that is lost.
            let probe = |(&node, &address)| Some((node, send_probe(own_address, address).ok()?));
            self.sockets = targets.iter().filter_map(probe).collect();
        }
        nodes
    }
}

/// Sends an empty datagram, which is no frame.
fn send_probe(own_address: IpAddr, address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((own_address, 0))?;
    socket.set_nonblocking(true)?;
    socket.connect(address)?;
    socket.send(&[])?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn only_a_port_without_a_socket_is_closed() {
        let bind = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (silent, ended) = (bind(), bind());
        let targets = BTreeMap::from([
            (NodeId(1), silent.local_addr().unwrap()),
            (NodeId(2), ended.local_addr().unwrap()),
        ]);
        drop(ended);
        let mut probes = PortProbes::default();
        let poll_probes = |_| {
            std::thread::sleep(Duration::from_millis(10));
            probes.list_closed_ports(Instant(0), Ipv4Addr::LOCALHOST.into(), &targets)
        };
        assert_eq!((0..1000).map(poll_probes).find(|it| !it.is_empty()), Some(vec![NodeId(2)]));
    }
}
