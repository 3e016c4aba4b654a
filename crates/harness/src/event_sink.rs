//! An event log that several threads share, and that a run without a recording turns off.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use trackmesh_runtime::clock;
use trackmesh_types::UnixTime;
use trackmesh_verify::recording::{Entry, EventLog};

use crate::plan::Plan;

#[derive(Clone)]
pub struct EventSink(Option<Arc<Mutex<State>>>);

struct State {
    log: EventLog,
    /// The first error of an append, which `flush_events` returns.
    result: io::Result<()>,
}

impl EventSink {
    pub fn create(plan: &Plan, name: &str) -> io::Result<Self> {
        let log = plan.is_recorded.then(|| EventLog::create(&plan.run_directory, name));
        let wrap = |log| Arc::new(Mutex::new(State { log, result: Ok(()) }));
        Ok(Self(log.transpose()?.map(wrap)))
    }

    pub fn append_entry(&self, entry: Entry) {
        self.append_entry_at(clock::read_wall_clock(), entry);
    }

    pub fn append_entry_at(&self, time: UnixTime, entry: Entry) {
        self.update_log(|log| log.append(time, entry));
    }

    /// Appends `entry` so that it survives SIGKILL.
    pub fn append_and_flush(&self, entry: Entry) {
        self.append_entry(entry);
        self.update_log(EventLog::flush);
    }

    pub fn flush_events(&self) -> anyhow::Result<()> {
        self.update_log(EventLog::flush);
        let result =
            self.lock_state().map(|mut state| std::mem::replace(&mut state.result, Ok(())));
        anyhow::Context::context(result.unwrap_or(Ok(())), "cannot write the event log")
    }

    fn update_log(&self, update: impl FnOnce(&mut EventLog) -> io::Result<()>) {
        if let Some(mut state) = self.lock_state().filter(|state| state.result.is_ok()) {
            state.result = update(&mut state.log);
        }
    }

    fn lock_state(&self) -> Option<MutexGuard<'_, State>> {
        self.0.as_ref().map(|state| state.lock().unwrap_or_else(PoisonError::into_inner))
    }
}
