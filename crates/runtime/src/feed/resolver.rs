//! Resolves the name of a server on a thread, because a name server can take seconds to answer.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    vec,
};

pub struct Resolver {
    /// `HOST:PORT`.
    pub server: String,
    /// The addresses of the last answer that have not failed.
    addresses: vec::IntoIter<SocketAddr>,
    query: Option<JoinHandle<io::Result<vec::IntoIter<SocketAddr>>>>,
}

impl Resolver {
    pub fn new(server: String) -> Self {
        Self { server, addresses: Default::default(), query: None }
    }

    /// Returns the address to connect to, or `None` while the query is in progress.
    pub fn poll_address(&mut self) -> io::Result<Option<SocketAddr>> {
        if let Some(query) = self.query.take_if(|query| query.is_finished()) {
            self.addresses = query.join().expect("a query does not panic")?;
        }
        let address = self.server.parse().ok().or(self.addresses.as_slice().first().copied());
        if address.is_none() && self.query.is_none() {
            let server = self.server.clone();
            let builder = thread::Builder::new().name("resolver".into());
            self.query = Some(builder.spawn(move || server.to_socket_addrs())?);
        }
        Ok(address)
    }

    /// Discards the address that `poll_address` has returned. After the last, it queries again.
    pub fn discard_address(&mut self) {
        self.addresses.next();
    }
}
