//! Ground truth, regenerated from the scenario and from when each node ran.

mod connectivity;
mod faulty_radars;
mod frame;
pub(crate) mod limits;
mod sources;
mod trajectories;

use std::collections::VecDeque;

pub use connectivity::{Connectivity, Vantage, collect_link_faults};
pub use faulty_radars::FaultyRadars;
pub use frame::{Frame, Holding, TargetTruth};
pub use limits::{GRACE_CYCLES, STALE_LIMIT_CYCLES};
pub use sources::{SourceRecord, SourceTable};
use trackmesh_scenario::{Misalignment, Observation, SensorBias, TargetId, World};
use trackmesh_types::{NodeId, Source};
pub use trajectories::{Trajectories, extrapolate_position};

use crate::{
    history::{History, Interval, Step},
    recording::FaultAction,
};

/// How far back the test for ambiguous cases looks. A shorter history can only excuse less.
const FRAME_HISTORY: usize = 16;

pub struct Truth {
    pub world: World,
    pub sources: SourceTable,
    pub trajectories: Trajectories,
    pub faulty_radars: FaultyRadars,
    /// Newest first.
    frames: VecDeque<Frame>,
    /// For each of `frames`: by the index of a target, sorted by radar.
    holdings: VecDeque<frame::Holdings>,
}

impl Truth {
    /// Returns the truth at step 0.
    pub fn new(history: &History) -> Self {
        let mut world = World::new(&history.scenario);
        for fault in &history.faults {
            if let FaultAction::Misalign { heading_deg, offset_m } = fault.action {
                let Interval { start_s, end_s } = fault.interval;
                let error = SensorBias { heading_deg, position_m: offset_m };
                world.add_misalignment(&fault.nodes, Misalignment { start_s, end_s, error });
            }
        }
        let sources = SourceTable::new(&world);
        let (trajectories, faulty_radars, frames, holdings) = Default::default();
        let mut truth = Self { world, sources, trajectories, faulty_radars, frames, holdings };
        truth.advance(history);
        truth
    }

    pub fn advance_to(&mut self, history: &History, step: Step) {
        while self.get_frame().step < step {
            self.advance(history);
        }
    }

    fn advance(&mut self, history: &History) {
        self.world.advance();
        self.trajectories.add_step(&self.world);
        self.faulty_radars.add_step(&self.world, history);
        self.sources.update(&self.world, history);
        let (frame, holdings) =
            Frame::build(&self.world, &self.sources, history, self.frames.front());
        self.holdings.truncate(FRAME_HISTORY - 1);
        self.holdings.push_front(holdings);
        self.frames.truncate(FRAME_HISTORY - 1);
        self.frames.push_front(frame);
    }

    pub fn get_frame(&self) -> &Frame {
        &self.frames[0]
    }

    /// Returns the frames from the newest back to `first_step`, as far as they are kept.
    pub fn list_frames_since(&self, first_step: Step) -> impl Iterator<Item = &Frame> {
        self.frames.iter().take_while(move |frame| frame.step >= first_step)
    }

    /// Returns the running radars that hold the target at `target_index` of the newest frame.
    pub fn get_holdings(&self, target_index: usize) -> &[Holding] {
        self.holdings[0].get(target_index)
    }

    /// Returns the running radars that held `target` in `step`, if that frame is still kept.
    pub fn find_holdings(&self, target: TargetId, step: Step) -> Option<&[Holding]> {
        let frame_index = self.frames.iter().position(|frame| frame.step == step)?;
        Some(self.holdings[frame_index].get(self.frames[frame_index].find_index(target)?))
    }

    pub fn get_source(&self, holding: &Holding) -> Source {
        let Holding { radar, observation_index, .. } = *holding;
        let sensor = &self.world.get_sensors()[self.sources.to_sensor_index(radar)];
        let boot = self.sources.get_newest_boot(radar).unwrap_or_default();
        let number = sensor.get_number(boot, self.get_observation(radar, observation_index));
        Source { radar, boot, number }
    }

    pub fn get_observation(&self, radar: NodeId, observation_index: u32) -> &Observation {
        let sensor = &self.world.get_sensors()[self.sources.to_sensor_index(radar)];
        &sensor.get_observations()[observation_index as usize]
    }
}
