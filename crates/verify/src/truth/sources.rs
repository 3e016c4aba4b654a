//! Which target each source is, or last was.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_scenario::{Sensor, TargetId, World};
use trackmesh_types::{Boot, NodeId, Source, TrackNumber};

use crate::history::{History, Step};

/// An ended source is forgotten after twice the time for which a stale track can list it.
const RETENTION_CYCLES: Step = 1200;
const PURGE_INTERVAL_CYCLES: Step = 100;
/// Covers the rounding of an observation time in a feed, and to `f32`.
const TIME_TOLERANCE_S: f32 = 0.01;

#[derive(Clone, Copy, Debug)]
pub struct SourceRecord {
    pub target: TargetId,
    /// The radar held the source in every step from `first_step` to `last_step`.
    pub first_step: Step,
    pub last_step: Step,
    /// The index into the observations of the radar in `last_step`.
    pub observation_index: u32,
    /// The scenario time of the last observation.
    pub observation_time_s: f32,
    /// The scenario time from which the observation in the list of `first_step` is coasting.
    first_coasting_time_s: f32,
    /// Bit `k` is set if the source was held and not coasting `k` steps before `last_step`.
    data_mask: u32,
}

impl SourceRecord {
    /// Returns whether the source was data of `step`. Coasting is remembered for 32 steps.
    pub fn has_data(&self, step: Step) -> bool {
        (self.first_step..=self.last_step).contains(&step)
            && self.data_mask.checked_shr(self.last_step - step).is_none_or(|mask| mask & 1 == 1)
    }

    /// Returns whether the source was coasting in its first list, as after a boot, and `step` is the
    /// last one in which that observation was data.
    pub fn is_last_data_before_listing(&self, step: Step) -> bool {
        let remaining_s = self.first_coasting_time_s - step as f32;
        step < self.first_step && (-TIME_TOLERANCE_S..1.0 + TIME_TOLERANCE_S).contains(&remaining_s)
    }

    /// Returns for how many successive steps up to `last_step` the source was data, at most 32.
    pub fn count_data_steps(&self) -> u8 {
        self.data_mask.trailing_ones() as u8
    }
}

#[derive(Default)]
struct RadarSources {
    records: FxHashMap<(Boot, TrackNumber), SourceRecord>,
    /// The local track that had each number before the one in `records`.
    replaced_records: FxHashMap<(Boot, TrackNumber), SourceRecord>,
    /// Each boot with the first and last step in which it was fed, oldest first.
    boots: Vec<(Boot, Step, Step)>,
    /// The record of each current observation under the newest boot.
    current_records: Vec<SourceRecord>,
}

impl RadarSources {
    fn add_list(&mut self, sensor: &Sensor, boot: Boot, step: Step) {
        match self.boots.last_mut() {
            Some((last_boot, _, last_step)) if *last_boot == boot => *last_step = step,
            _ => self.boots.push((boot, step, step)),
        }
        self.current_records.clear();
        let coasting_age_s = sensor.get_profile().compute_coasting_age_s();
        for (observation, observation_index) in sensor.get_observations().iter().zip(0..) {
            let new = SourceRecord {
                target: observation.target,
                first_step: step,
                last_step: step,
                observation_index,
                observation_time_s: observation.time_s as f32,
                first_coasting_time_s: (observation.time_s + coasting_age_s) as f32,
                data_mask: u32::from(!sensor.is_coasting(observation)),
            };
            let key = (boot, sensor.get_number(boot, observation));
            let record = self.records.entry(key).or_insert(new);
            *record = if record.target == new.target && record.last_step + 1 == step {
                let data_mask = record.data_mask << 1 | new.data_mask;
                let SourceRecord { first_step, first_coasting_time_s, .. } = *record;
                SourceRecord { first_step, first_coasting_time_s, data_mask, ..new }
            } else {
                self.replaced_records.extend((record.first_step < step).then_some((key, *record)));
                new
            };
            self.current_records.push(*record);
        }
        if step.is_multiple_of(PURGE_INTERVAL_CYCLES) {
            for records in [&mut self.records, &mut self.replaced_records] {
                records.retain(|_, record| record.last_step + RETENTION_CYCLES > step);
            }
        }
    }
}

pub struct SourceTable {
    first_radar: u16,
    radars: Vec<RadarSources>,
}

impl SourceTable {
    pub fn new(world: &World) -> Self {
        Self {
            first_radar: world.get_sensors().first().map_or(0, |sensor| sensor.get_id().0),
            radars: world.get_sensors().iter().map(|_| RadarSources::default()).collect(),
        }
    }

    /// Adds the lists of the current step of `world`. A paused radar is fed too.
    pub fn update(&mut self, world: &World, history: &History) {
        let step = world.get_step();
        self.radars.par_iter_mut().zip(world.get_sensors()).for_each(|(radar, sensor)| {
            radar.current_records.clear();
            for boot in history.get_timeline(sensor.get_id()).list_fed_boots(step) {
                radar.add_list(sensor, boot, step);
            }
        });
    }

    pub(super) fn to_sensor_index(&self, radar: NodeId) -> usize {
        usize::from(radar.0.wrapping_sub(self.first_radar))
    }

    /// Returns the records of the current observations of `radar`, or none if it is dead.
    pub fn get_current_records(&self, radar: NodeId) -> &[SourceRecord] {
        &self.radars[self.to_sensor_index(radar)].current_records
    }

    /// Returns the first step in which `boot` of `radar` got a list.
    pub fn get_boot_step(&self, radar: NodeId, boot: Boot) -> Option<Step> {
        let boots = &self.radars.get(self.to_sensor_index(radar))?.boots;
        Some(boots.iter().rfind(|entry| entry.0 == boot)?.1)
    }

    /// Returns every source that is or was `target`. It scans all records.
    pub fn list_records(&self, target: TargetId) -> impl Iterator<Item = (Source, SourceRecord)> {
        self.radars.iter().zip(self.first_radar..).flat_map(move |(sources, id)| {
            (sources.records.iter().chain(&sources.replaced_records))
                .filter(move |(_, record)| record.target == target)
                .map(move |(&(boot, number), &record)| {
                    (Source { radar: NodeId(id), boot, number }, record)
                })
        })
    }

    /// Returns the sources in the last list that `boot` of `radar` got.
    pub fn list_last_sources(
        &self,
        radar: NodeId,
        boot: Boot,
    ) -> impl Iterator<Item = (Source, SourceRecord)> {
        let sources = &self.radars[self.to_sensor_index(radar)];
        let last_step = sources.boots.iter().rfind(|entry| entry.0 == boot).map(|entry| entry.2);
        (sources.records.iter())
            .filter(move |(key, record)| key.0 == boot && Some(record.last_step) == last_step)
            .map(move |(&(_, number), &record)| (Source { radar, boot, number }, record))
    }

    pub fn find(&self, source: Source) -> Option<SourceRecord> {
        let radar = self.radars.get(self.to_sensor_index(source.radar))?;
        radar.records.get(&(source.boot, source.number)).copied()
    }

    /// Returns the local track that `source` named before its number was last reused.
    pub fn find_replaced(&self, source: Source) -> Option<SourceRecord> {
        let radar = self.radars.get(self.to_sensor_index(source.radar))?;
        radar.replaced_records.get(&(source.boot, source.number)).copied()
    }

    /// Returns whether the number of `source` has been reused since `record`.
    pub fn is_replaced(&self, source: Source, record: &SourceRecord) -> bool {
        self.find(source).is_some_and(|newest| newest.first_step != record.first_step)
    }

    /// Returns whether the local track of `source` and `record` has not ended.
    pub fn is_live(&self, source: Source, record: &SourceRecord) -> bool {
        !self.is_replaced(source, record) && self.find_end_step(source).is_none()
    }

    /// Returns the boot that last got a list on `radar`.
    pub fn get_newest_boot(&self, radar: NodeId) -> Option<Boot> {
        Some(self.radars.get(self.to_sensor_index(radar))?.boots.last()?.0)
    }

    /// Returns the first step in which the radar no longer held `source`, or ran a newer boot.
    ///
    /// The sources of a dead radar have not ended. A source that never existed ended at step 0.
    pub fn find_end_step(&self, source: Source) -> Option<Step> {
        let Some(record) = self.find(source) else { return Some(0) };
        let boots = &self.radars[self.to_sensor_index(source.radar)].boots;
        let boot_index = boots.iter().rposition(|&(boot, ..)| boot == source.boot)?;
        if record.last_step < boots[boot_index].2 {
            return Some(record.last_step + 1);
        }
        boots.get(boot_index + 1).map(|&(_, first_step, _)| first_step)
    }
}
