//! The fault schedule.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ActionKind, Area, DiskState, FaultConfig, Misalignment, Scenario, Selector, SensorBias,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill { disk: DiskState },
    Pause,
    Partition { one_way: bool },
    Jam { loss: f64 },
    ClockSkew { offset_ms: f64 },
    DiskFull,
    SlowDisk { delay_ms: f64 },
    Misalign { heading_deg: f64, offset_m: [f64; 2] },
}

impl FaultAction {
    /// Returns the time that this action adds to each sync. Overlapping faults add up.
    pub fn get_sync_delay(self) -> Duration {
        let Self::SlowDisk { delay_ms } = self else { return Duration::ZERO };
        Duration::from_secs_f64(delay_ms / 1e3)
    }

    /// Returns the argument of `World::add_misalignment`, or `None` for any other action.
    pub fn to_misalignment(self, start_s: f64, end_s: f64) -> Option<Misalignment> {
        let Self::Misalign { heading_deg, offset_m } = self else { return None };
        Some(Misalignment {
            start_s,
            end_s,
            error: SensorBias { heading_deg, position_m: offset_m },
        })
    }
}

/// One occurrence of a `[[faults]]` entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledFault {
    /// The index into the result of [`Scenario::list_faults`].
    pub index: usize,
    /// The index into `Scenario::faults`.
    pub config_index: u32,
    /// Counts the occurrences of that entry from 0.
    pub repetition: u32,
    pub start_s: f64,
    /// `None` if the fault lasts until the end. May lie after `Scenario::duration_s`.
    pub end_s: Option<f64>,
    pub action: FaultAction,
    pub select: Option<Selector>,
    pub count: usize,
    pub area_km: Option<Area>,
}

impl FaultConfig {
    fn to_action(self) -> FaultAction {
        match self.action {
            ActionKind::Kill => FaultAction::Kill { disk: self.disk.unwrap_or_default() },
            ActionKind::Pause | ActionKind::Suspend => FaultAction::Pause,
            ActionKind::Partition => FaultAction::Partition { one_way: self.one_way == Some(true) },
            ActionKind::Jam => FaultAction::Jam { loss: self.loss.unwrap_or(0.0) },
            ActionKind::ClockSkew => {
                FaultAction::ClockSkew { offset_ms: self.offset_ms.unwrap_or(0.0) }
            }
            ActionKind::DiskFull => FaultAction::DiskFull,
            ActionKind::SlowDisk => {
                FaultAction::SlowDisk { delay_ms: self.delay_ms.unwrap_or(0.0) }
            }
            ActionKind::Misalign => FaultAction::Misalign {
                heading_deg: self.heading_deg.unwrap_or_default(),
                offset_m: self.offset_m.unwrap_or_default(),
            },
        }
    }
}

impl Scenario {
    /// Returns every occurrence of a fault that starts before `duration_s`, sorted by start.
    pub fn list_faults(&self) -> Vec<ScheduledFault> {
        let mut faults = Vec::new();
        for (config, config_index) in self.faults.iter().zip(0..) {
            let every_s = config.every_s.unwrap_or(0.0);
            let occurrences = (0..config.repeat.unwrap_or(1))
                .map(|repetition| (repetition, config.at_s + f64::from(repetition) * every_s))
                .take_while(|&(_, start_s)| start_s < f64::from(self.duration_s));
            faults.extend(occurrences.map(|(repetition, start_s)| ScheduledFault {
                index: 0,
                config_index,
                repetition,
                start_s,
                end_s: config.duration_s.map(|duration_s| start_s + duration_s),
                action: config.to_action(),
                select: config.select,
                count: config.count.unwrap_or(1) as usize,
                area_km: config.area_km,
            }));
        }
        faults.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        faults.iter_mut().enumerate().for_each(|(index, fault)| fault.index = index);
        faults
    }
}
