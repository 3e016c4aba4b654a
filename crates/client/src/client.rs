//! The blocking interface to the live picture.

use std::{sync::Arc, thread, time::Duration};

use tokio::sync::{oneshot, watch};
use trackmesh_types::Area;

use crate::{
    ClientError,
    config::ClientConfig,
    driver,
    http::Endpoint,
    mailbox::{Mailbox, Update},
};

/// Nodes send a heartbeat every 600 ms. This only frees dead connections; failover is far quicker.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Follows the live picture on a thread of its own, until it is dropped.
pub struct Client {
    mailbox: Arc<Mailbox>,
    area: watch::Sender<Area>,
    _shutdown: oneshot::Sender<()>,
}

impl Client {
    /// Returns at once. Nodes that are down are retried for as long as the client lives.
    pub fn connect(config: ClientConfig) -> Result<Self, ClientError> {
        let endpoints = Endpoint::build_all(&config, READ_TIMEOUT)?;
        let mailbox = Arc::new(Mailbox::new(endpoints.len()));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        let (area, area_receiver) = watch::channel(config.area);
        runtime.spawn(driver::follow_pictures(endpoints, area_receiver, mailbox.clone()));
        let run = move || drop(runtime.block_on(shutdown_receiver));
        thread::Builder::new().name("client".into()).spawn(run)?;
        Ok(Self { mailbox, area, _shutdown: shutdown_sender })
    }

    /// Waits up to `timeout` for the next update. A caller that falls behind skips pictures.
    pub fn receive_update(&self, timeout: Duration) -> Option<Update> {
        self.mailbox.pop_update(timeout)
    }

    /// Replaces the area of the configuration. Cycles and ends continue across the change.
    pub fn set_area(&self, area: Area) {
        self.area.send_replace(area);
    }

    /// Returns for each node why it is failing now, if it is.
    pub fn get_errors(&self) -> Vec<Option<String>> {
        self.mailbox.get_errors()
    }
}
