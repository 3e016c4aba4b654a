//! Reads from the event logs when each node finished each phase of each cycle.

use std::{
    collections::{BTreeMap, btree_map},
    path::PathBuf,
};

use trackmesh_types::{Cycle, NodeId, Scope};

use crate::{
    VerifyError,
    recording::{self, Activity, Entry, Record, Stage},
};

/// In the order of a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Phase {
    RadarReported,
    HeadReported,
    HeadReportArrived,
    RootClosed,
    RootFused,
    Synced,
    Saved,
    ClientDecoded,
}

impl Phase {
    /// Returns the phase of the same node with whose end this one starts.
    pub(super) fn get_predecessor(self) -> Option<Self> {
        match self {
            Self::HeadReportArrived => Some(Self::HeadReported),
            Self::RootFused => Some(Self::RootClosed),
            Self::Saved => Some(Self::RootFused),
            _ => None,
        }
    }
}

impl From<Stage> for Phase {
    fn from(stage: Stage) -> Self {
        match stage {
            Stage::RadarReported => Self::RadarReported,
            Stage::HeadReported => Self::HeadReported,
            Stage::RootClosed => Self::RootClosed,
            Stage::RootFused => Self::RootFused,
            Stage::Saved => Self::Saved,
        }
    }
}

/// Both fields count from the start of the cycle.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Completion {
    pub(super) end_s: f64,
    pub(super) activity: Option<Activity>,
}

/// The first completion of each node, or of each client.
pub(super) type Completions = BTreeMap<u32, Completion>;

#[derive(Default)]
pub(super) struct Samples {
    pub(super) phases: BTreeMap<(Phase, Cycle), Completions>,
}

impl Samples {
    pub(super) fn read(run_directories: &[PathBuf]) -> Result<Self, VerifyError> {
        let mut samples = Self::default();
        for directory in run_directories {
            recording::read_records(directory, |record| samples.add_record(record))
                .map_err(VerifyError::for_path(directory))?;
        }
        Ok(samples)
    }

    pub(super) fn add_record(&mut self, Record { time, entry }: Record) {
        let to_key = |node: NodeId| u32::from(node.0);
        let (phase, cycle, key) = match entry {
            Entry::Stage { node, cycle, stage } => (stage.into(), cycle, to_key(node)),
            Entry::HeadReportArrived { cycle, head } => {
                (Phase::HeadReportArrived, cycle, to_key(head))
            }
            Entry::Synced { node, cycle, .. } => (Phase::Synced, cycle, to_key(node)),
            Entry::Received { client, cycle, scope: Scope::Global, .. } => {
                (Phase::ClientDecoded, cycle, client)
            }
            Entry::StageActivity { node, cycle, stage, activity } => {
                let completions = self.phases.get_mut(&(stage.into(), cycle));
                if let Some(completion) = completions.and_then(|it| it.get_mut(&to_key(node))) {
                    completion.activity.get_or_insert(activity);
                }
                return;
            }
            _ => return,
        };
        let completion =
            Completion { end_s: time.seconds_since(cycle.start_time()), activity: None };
        match self.phases.entry((phase, cycle)).or_default().entry(key) {
            btree_map::Entry::Occupied(first) if first.get().end_s <= completion.end_s => {}
            entry => drop(entry.insert_entry(completion)),
        }
    }
}
