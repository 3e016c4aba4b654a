//! A multicast membership that outlives its network interface.
//!
//! Linux ties a membership to an interface index, so it is lost without any error when a USB radio
//! or adapter is unplugged and plugged in again.

use std::{
    io,
    net::Ipv4Addr,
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

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// While it exists, every socket that is bound to the group receives it (`IP_MULTICAST_ALL`).
pub struct MulticastMembership {
    group: Ipv4Addr,
    interface: Ipv4Addr,
    /// Holds only the membership. Replacing it frees the entry of a removed interface, of which
    /// one socket may have 20.
    member_socket: Option<Socket>,
    /// Receives a netlink message for each change of the host's addresses.
    change_socket: OwnedFd,
    check_time: Instant,
}

impl MulticastMembership {
    /// Joins `group` on the interface that has the address `interface`, or on that of its route.
    pub fn join_group(group: Ipv4Addr, interface: Option<Ipv4Addr>) -> anyhow::Result<Self> {
        let changes = RTMGRP_IPV4_IFADDR | interface.map_or(RTMGRP_IPV4_ROUTE, |_| 0);
        let change_socket =
            subscribe_to_changes(changes as u32).context("cannot watch the network interfaces")?;
        let interface = interface.unwrap_or(Ipv4Addr::UNSPECIFIED);
        let member_socket = open_member_socket(group, interface)
            .with_context(|| format!("cannot join group {group} on interface {interface}"))?;
        let member_socket = Some(member_socket);
        Ok(Self { group, interface, member_socket, change_socket, check_time: Instant(0) })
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
        self.member_socket = open_member_socket(self.group, self.interface).ok();
        self.member_socket.is_some()
    }
}

fn subscribe_to_changes(netlink_groups: u32) -> nix::Result<OwnedFd> {
    let (flags, protocol) = (SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkRoute);
    let descriptor = socket(AddressFamily::Netlink, SockType::Raw, flags, protocol)?;
    bind(descriptor.as_raw_fd(), &NetlinkAddr::new(0, netlink_groups))?;
    Ok(descriptor)
}

fn open_member_socket(group: Ipv4Addr, interface: Ipv4Addr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.join_multicast_v4(&group, &interface)?;
    Ok(socket)
}
