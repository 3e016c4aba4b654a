//! The radars that are under `misalign` or flooded with false tracks.

use trackmesh_scenario::World;
use trackmesh_types::NodeId;

use crate::history::{History, Interval, Step, to_index};

const MAX_FALSE_TRACK_COUNT: usize = 1000;
/// The cycles that the system has to react after such a fault starts or ends.
const TRANSITION_CYCLES: Step = 20;

#[derive(Clone, Copy, Default)]
struct RadarFaults {
    /// The active `misalign` faults, and whether there are too many false tracks.
    misalignment_mask: u64,
    is_flooded: bool,
    change_step: Option<Step>,
}

#[derive(Default)]
pub struct FaultyRadars {
    /// By node index.
    radars: Vec<RadarFaults>,
    step: Step,
}

impl FaultyRadars {
    pub fn add_step(&mut self, world: &World, history: &History) {
        self.step = world.get_step();
        self.radars.resize(history.list_nodes().count(), RadarFaults::default());
        for sensor in world.get_sensors() {
            let misalignment_mask = (sensor.get_misalignments().iter().zip(0..))
                .filter(|(m, _)| {
                    Interval { start_s: m.start_s, end_s: m.end_s }.overlaps(self.step)
                })
                .fold(0, |mask, (_, index)| mask | 1u64.rotate_left(index));
            let is_flooded = sensor.get_false_track_count() > MAX_FALSE_TRACK_COUNT;
            let faults = &mut self.radars[to_index(sensor.get_id())];
            if (misalignment_mask, is_flooded) != (faults.misalignment_mask, faults.is_flooded) {
                *faults =
                    RadarFaults { misalignment_mask, is_flooded, change_step: Some(self.step) };
            }
        }
    }

    pub fn is_misaligned(&self, radar: NodeId) -> bool {
        self.radars.get(to_index(radar)).is_some_and(|faults| faults.misalignment_mask != 0)
    }

    pub fn is_faulty(&self, radar: NodeId) -> bool {
        let faults = self.radars.get(to_index(radar));
        faults.is_some_and(|faults| faults.misalignment_mask != 0 || faults.is_flooded)
    }

    /// Returns whether a fault of `radar` started or ended in the last 20 cycles.
    pub fn is_in_transition(&self, radar: NodeId) -> bool {
        let change_step = self.radars.get(to_index(radar)).and_then(|faults| faults.change_step);
        change_step.is_some_and(|step| self.step < step + TRANSITION_CYCLES)
    }
}
