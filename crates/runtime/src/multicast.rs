//! A multicast membership that outlives its network interface.
//!
//! Linux ties a membership to an interface index, so it is lost without any error when a USB radio
//! or adapter is unplugged and plugged in again.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::fd::{AsRawFd, OwnedFd},
    time::Duration,
};

use anyhow::Context;
use nix::{
    errno::Errno,
    libc::{RTMGRP_IPV4_IFADDR, RTMGRP_IPV4_ROUTE},
    sys::socket::{
        AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, socket,
    },
};
use socket2::{Domain, Socket, Type};
use trackmesh_types::Instant;

use crate::socket::bind_configured_socket;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// While it exists, every socket that is bound to the group receives it (`IP_MULTICAST_ALL`), also
/// from the interfaces on which other programs have joined. Its own socket receives only from
/// its own interface.
pub struct MulticastMembership {
    group: Ipv4Addr,
    interface: Ipv4Addr,
    /// `None` if `member_socket` holds only the membership.
    port: Option<u16>,
    /// Replacing it frees the entry of a removed interface, of which one socket may have 20.
    member_socket: Option<UdpSocket>,
    /// Receives a netlink message for each change of the host's addresses.
    change_socket: OwnedFd,
    check_time: Instant,
}

impl MulticastMembership {
    /// Joins `group` on the interface that has the address `interface`, or on that of its route.
    pub fn join_group(group: Ipv4Addr, interface: Option<Ipv4Addr>) -> anyhow::Result<Self> {
        Self::open(group, interface, None)
    }

    /// Like `join_group`, but `get_socket` also receives the datagrams for `port`.
    pub fn receive_group(
        group: Ipv4Addr,
        interface: Option<Ipv4Addr>,
        port: u16,
    ) -> anyhow::Result<Self> {
        Self::open(group, interface, Some(port))
    }

    /// Returns `None` while the interface is missing.
    pub fn get_socket(&self) -> Option<&UdpSocket> {
        self.member_socket.as_ref()
    }

    fn open(
        group: Ipv4Addr,
        interface: Option<Ipv4Addr>,
        port: Option<u16>,
    ) -> anyhow::Result<Self> {
        let changes = RTMGRP_IPV4_IFADDR | interface.map_or(RTMGRP_IPV4_ROUTE, |_| 0);
        let change_socket =
            subscribe_to_changes(changes as u32).context("cannot watch the network interfaces")?;
        let interface = interface.unwrap_or(Ipv4Addr::UNSPECIFIED);
        let member_socket = open_member_socket(group, interface, port)
            .with_context(|| format!("cannot join group {group} on interface {interface}"))?;
        let member_socket = Some(member_socket);
        Ok(Self { group, interface, port, member_socket, change_socket, check_time: Instant(0) })
    }

    /// Joins again if the interfaces have changed, and returns whether it did. Call it at least
    /// once a second.
    pub fn renew_membership(&mut self, now: Instant) -> bool {
        if now < self.check_time {
            return false;
        }
        self.check_time = now + CHECK_INTERVAL;
        // ENOBUFS means that the queue overflowed with changes.
        let descriptor = self.change_socket.as_raw_fd();
        while let Ok(_) | Err(Errno::ENOBUFS) = recv(descriptor, &mut [0], MsgFlags::MSG_DONTWAIT) {
            // Closing comes first: if the interface has its old index again, closing later would
            // cancel the new membership.
            self.member_socket = None;
        }
        if self.member_socket.is_some() {
            return false;
        }
        self.member_socket = open_member_socket(self.group, self.interface, self.port).ok();
        self.member_socket.is_some()
    }
}

fn subscribe_to_changes(netlink_groups: u32) -> nix::Result<OwnedFd> {
    let (flags, protocol) = (SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkRoute);
    let descriptor = socket(AddressFamily::Netlink, SockType::Raw, flags, protocol)?;
    bind(descriptor.as_raw_fd(), &NetlinkAddr::new(0, netlink_groups))?;
    Ok(descriptor)
}

fn open_member_socket(
    group: Ipv4Addr,
    interface: Ipv4Addr,
    port: Option<u16>,
) -> anyhow::Result<UdpSocket> {
    let socket = match port {
        Some(port) => bind_input_socket(SocketAddr::from((group, port)), true)?,
        None => Socket::new(Domain::IPV4, Type::DGRAM, None)?.into(),
    };
    socket.join_multicast_v4(&group, &interface)?;
    Ok(socket)
}

/// Binds a socket that receives no group which it has not joined itself. With `is_shared`, other
/// programs can bind `address` too.
pub fn bind_input_socket(address: SocketAddr, is_shared: bool) -> anyhow::Result<UdpSocket> {
    bind_configured_socket(address, |socket| {
        socket.set_multicast_all_v4(false)?;
        socket.set_reuse_address(is_shared)?;
        socket.set_reuse_port(is_shared)
    })
}
