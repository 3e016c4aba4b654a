//! The state of the lease that `user_lease` renews.

use std::sync::Mutex;

use tokio::time::Instant;

pub struct UserLease {
    pub start_time: Instant,
    pub expiry: Mutex<Instant>,
}

impl UserLease {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), expiry: Instant::now().into() }
    }
}
