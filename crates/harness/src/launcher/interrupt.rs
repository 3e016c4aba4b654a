//! SIGINT and SIGTERM: the first ends the scenario, and the next exits at once.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};

const EXIT_CODE: i32 = 2;

#[derive(Default)]
pub struct Interrupt {
    is_requested: Arc<AtomicBool>,
    is_next_fatal: Arc<AtomicBool>,
}

impl Interrupt {
    pub fn register() -> io::Result<Self> {
        let interrupt = Self::default();
        for signal in [SIGINT, SIGTERM] {
            let is_next_fatal = Arc::clone(&interrupt.is_next_fatal);
            flag::register_conditional_shutdown(signal, EXIT_CODE, is_next_fatal)?;
            flag::register(signal, Arc::clone(&interrupt.is_requested))?;
        }
        Ok(interrupt)
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::Relaxed)
    }

    /// Only a signal after this call counts as the second, because `timeout` and other wrappers
    /// signal both the process and its group.
    pub fn acknowledge_signal(&self) {
        self.is_next_fatal.store(self.is_requested(), Ordering::Relaxed);
    }
}

impl Drop for Interrupt {
    /// After the run, a signal has nothing to end but the process.
    fn drop(&mut self) {
        self.is_next_fatal.store(true, Ordering::Relaxed);
    }
}
