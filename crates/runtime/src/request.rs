//! Carries requests from other threads to the event loop, and wakes it.

use std::{
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, mpsc},
};

use nix::sys::eventfd::{EfdFlags, EventFd};
use trackmesh_api::NodeRequest;
use trackmesh_replication::{AdminRequest, AdminResponse};
use trackmesh_types::{Author, Edit, EditResult, Instant};

use crate::roster_report::RosterReport;

const QUEUE_CAPACITY: usize = 1024;

pub enum Request {
    Api(NodeRequest),
    /// With the time after which nobody waits for the answer, so that it must not be executed.
    Admin(AdminRequest, Instant, mpsc::Sender<AdminResponse>),
    Roster(mpsc::Sender<RosterReport>),
    Edit(Author, Edit, mpsc::Sender<EditResult>),
}

pub struct RequestQueue {
    sender: RequestSender,
    receiver: mpsc::Receiver<Request>,
}

#[derive(Clone)]
pub struct RequestSender {
    sender: mpsc::SyncSender<Request>,
    wake_event: Arc<EventFd>,
}

impl RequestQueue {
    pub fn new() -> nix::Result<Self> {
        let wake_event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
        Ok(Self { sender: RequestSender { sender, wake_event: Arc::new(wake_event) }, receiver })
    }

    pub fn create_sender(&self) -> RequestSender {
        self.sender.clone()
    }

    /// Returns a descriptor that is readable while requests wait.
    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.sender.wake_event.as_fd()
    }

    pub fn take_requests(&self) -> Vec<Request> {
        // Fails only if the counter is already zero.
        let _ = self.sender.wake_event.read();
        self.receiver.try_iter().take(QUEUE_CAPACITY).collect()
    }
}

impl RequestSender {
    /// Drops `request` if the queue is full, which its sender sees as a closed reply or a timeout.
    pub fn send_request(&self, request: Request) {
        if self.sender.try_send(request).is_ok() {
            self.wake_event_loop();
        }
    }

    pub fn wake_event_loop(&self) {
        // Fails only if the counter is saturated, which also wakes the loop.
        let _ = self.wake_event.write(1);
    }
}
