//! What two nodes on one host must not share.

use std::net::SocketAddr;

use anyhow::{bail, ensure};

use super::{Config, paths::resolve_path};
use crate::feed::{FeedConfig, InputEndpoint};

impl Config {
    /// If the addresses of both nodes put them on one host, checks that they can run side by side.
    pub fn check_host_resources(&self, other: &Self) -> anyhow::Result<()> {
        if !self.is_on_host_of(other) {
            return Ok(());
        }
        ensure!(
            resolve_path(&self.data_directory) != resolve_path(&other.data_directory),
            "both are on one host and have data_directory {}; give each its own",
            self.data_directory.display()
        );
        ensure!(
            !is_conflicting(self.api.listen, other.api.listen),
            "both are on one host and have port {} in api.listen; give each its own",
            self.api.listen.port()
        );
        let is_shared =
            |&own: &SocketAddr| other.list_unicast_inputs().any(|a| is_conflicting(own, a));
        if let Some(address) = self.list_unicast_inputs().find(is_shared) {
            bail!(
                "both are on one host and have UDP port {} in [feed] or [[transponders]]; give \
                 each its own",
                address.port()
            );
        }
        Ok(())
    }

    /// Returns the UDP addresses of the inputs that no other socket can share.
    fn list_unicast_inputs(&self) -> impl Iterator<Item = SocketAddr> {
        let feed_inputs = self.feed.iter().flat_map(FeedConfig::list_endpoints);
        let inputs =
            feed_inputs.chain(self.transponders.iter().map(|receiver| receiver.input.clone()));
        inputs.filter_map(|input| match input {
            InputEndpoint::Udp(address) if !address.ip().is_multicast() => Some(address),
            _ => None,
        })
    }

    /// An address that two nodes bind with one port proves nothing: every vessel may use it.
    fn is_on_host_of(&self, other: &Self) -> bool {
        let has_same_ip = |first: SocketAddr, second: SocketAddr| {
            first.ip() == second.ip() && first.port() != second.port()
        };
        let is_host_specific =
            |address: &SocketAddr| !address.ip().is_loopback() && !address.ip().is_unspecified();
        let has_same_api_host =
            is_host_specific(&self.api.listen) && has_same_ip(self.api.listen, other.api.listen);
        let backbones = self.get_backbone_address().zip(other.get_backbone_address());
        let has_same_backbone_host = backbones.is_some_and(|(first, second)| {
            first.ip() == second.ip() || first.ip().is_loopback() && second.ip().is_loopback()
        });
        self.radio.is_loopback() && other.radio.is_loopback()
            || has_same_api_host
            || has_same_backbone_host
    }

    /// Behind address translation, the address is that of a router and not of the host.
    fn get_backbone_address(&self) -> Option<SocketAddr> {
        let backbone = self.backbone.as_ref().filter(|backbone| backbone.listen.is_none())?;
        backbone.addresses.get(&self.id).copied()
    }
}

pub fn is_conflicting(first: SocketAddr, second: SocketAddr) -> bool {
    let has_wildcard = first.ip().is_unspecified() || second.ip().is_unspecified();
    first.port() == second.port()
        && first.port() != 0
        && (first.ip() == second.ip() || has_wildcard)
}
