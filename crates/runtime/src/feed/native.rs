//! Receives whole track lists in the native format over UDP.

use std::{
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
};

use anyhow::Context;
use trackmesh_formats::native_feed::ListAssembler;
use trackmesh_types::{Now, TrackList};

use super::Feed;
use crate::{
    log_limit::LogLimit,
    socket::{BatchReceiver, Descriptors, MAX_DATAGRAM_BYTES, bind_socket},
};

pub struct NativeFeed {
    socket: UdpSocket,
    receiver: BatchReceiver,
    assembler: ListAssembler,
    log_limit: LogLimit,
}

impl NativeFeed {
    pub fn bind(address: SocketAddr) -> anyhow::Result<Self> {
        Ok(Self {
            socket: bind_socket(address).context("cannot open the feed")?,
            receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES),
            assembler: ListAssembler::default(),
            log_limit: LogLimit::default(),
        })
    }
}

impl Feed for NativeFeed {
    fn poll_list(&mut self, now: Now) -> Option<TrackList> {
        let mut newest_list = None;
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                tracing::warn!(%error, error_count, "dropped feed input");
            }
        };
        let incomplete_list_count = self.assembler.get_incomplete_list_count();
        self.receiver.receive(&self.socket, |datagram| {
            match self.assembler.add_datagram(datagram.bytes) {
                Ok(Some(list)) => newest_list = Some(list),
                Ok(None) => {}
                Err(error) => log_error(&error),
            }
        });
        if self.assembler.get_incomplete_list_count() > incomplete_list_count {
            log_error(&"a list lacks a part; check net.core.rmem_max");
        }
        newest_list
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.push(self.socket.as_fd());
    }
}
