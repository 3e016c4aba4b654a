//! Stands in for the AIS and ADS-B receivers of one host, with the text that real ones send.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use trackmesh_formats::transponder::{TransponderFormat, encode_self_report};
use trackmesh_scenario::World;
use trackmesh_types::{NodeId, UnixTime};

use crate::plan::{Placement, Port};

pub const FORMATS: [TransponderFormat; 2] =
    [TransponderFormat::Ais, TransponderFormat::BaseStation];
const MAX_DATAGRAM_BYTES: usize = 8192;

/// The inputs of a node have the port of its feed, on further loopback addresses.
pub fn get_receiver_address(
    placement: &Placement,
    node: NodeId,
    format: TransponderFormat,
) -> SocketAddrV4 {
    let feed = placement.get_address(node, Port::Feed);
    let [first, second, third, fourth] = feed.ip().octets();
    let address = Ipv4Addr::new(first, second.wrapping_add(1 + format as u8), third, fourth);
    SocketAddrV4::new(address, feed.port())
}

/// Sends each local node what it hears in the current step of `world`.
pub fn send_receptions(world: &World, placement: &Placement, socket: &UdpSocket) {
    for &node in world.get_receivers() {
        let mut datagrams = FORMATS.map(|_| Vec::<String>::new());
        for report in world.list_self_reports(node, UnixTime(0)) {
            let (format, text) = encode_self_report(&report);
            let datagrams = &mut datagrams[format as usize];
            match datagrams.last_mut().filter(|last| last.len() < MAX_DATAGRAM_BYTES) {
                Some(last) => last.push_str(&text),
                None => datagrams.push(text),
            }
        }
        for (format, datagrams) in FORMATS.into_iter().zip(datagrams) {
            let address = get_receiver_address(placement, node, format);
            for datagram in datagrams {
                if let Err(error) = socket.send_to(datagram.as_bytes(), address) {
                    tracing::warn!(%error, node = node.0, "cannot send transponder messages");
                }
            }
        }
    }
}
