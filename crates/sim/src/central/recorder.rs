//! Writes the recording of the central associator, whose pictures are saved and received at once.

use std::{path::Path, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_types::{Changes, NodeId, Picture, Role};
use trackmesh_verify::recording::{
    Entry, EventLog, Manifest, Mode, PictureRecorder, Receipt, prepare_run_directory,
};

use crate::options::{FIRST_CYCLE, to_instant, to_unix_time};

/// Orders the sync of a picture after the start of its cycle, and its receipt after the sync.
const EVENT_INTERVAL_S: f64 = 1e-3;

pub struct Recorder {
    events: EventLog,
    pictures: PictureRecorder,
    roots: Vec<NodeId>,
    duration_s: u32,
}

impl Recorder {
    pub fn create(scenario: &Scenario, run_directory: &Path) -> anyhow::Result<Self> {
        prepare_run_directory(run_directory)?;
        scenario.save(run_directory)?;
        Manifest::new(Mode::Simulated, Default::default(), FIRST_CYCLE).write(run_directory)?;
        let roots = scenario.list_nodes().into_iter().filter(|node| node.role == Role::Root);
        let mut recorder = Self {
            events: EventLog::create(run_directory, "central")?,
            pictures: PictureRecorder::create(run_directory)?,
            roots: roots.map(|node| node.id).collect(),
            duration_s: scenario.duration_s,
        };
        for node in recorder.roots.clone() {
            recorder.log_entry(0.0, Entry::NodeStarted { node, boot: 1 })?;
        }
        recorder.log_entry(0.0, Entry::ClientStarted { client: 0, node: None })?;
        Ok(recorder)
    }

    pub fn log_entry(&mut self, time_s: f64, entry: Entry) -> anyhow::Result<()> {
        Ok(self.events.append(to_unix_time(to_instant(time_s)), entry)?)
    }

    pub fn record_picture(&mut self, step: u32, picture: Picture) -> anyhow::Result<()> {
        let sync_s = f64::from(step) + EVENT_INTERVAL_S;
        for node in self.roots.clone() {
            self.log_entry(sync_s, Entry::Synced { node, cycle: picture.cycle, entry_digest: 0 })?;
        }
        Ok(self.pictures.record(Receipt {
            client: 0,
            time: to_unix_time(to_instant(sync_s + EVENT_INTERVAL_S)),
            server: self.roots[0],
            changes: Changes::from_picture(&picture),
            picture: Arc::new(picture),
        })?)
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        self.log_entry(self.duration_s.into(), Entry::RunEnded)?;
        Ok(self.events.flush()?)
    }
}
