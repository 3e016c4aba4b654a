//! Adds the platform that carries a radar to each of its lists, as a local track.
//!
//! The root merge then joins it with other radars' echoes and with a transponder, like any source.

use std::collections::VecDeque;

use serde::Deserialize;
use trackmesh_types::{
    Covariance, Description, Domain, GeoPoint, LocalPlane, LocalTrack, TrackDescription, TrackList,
    TrackNumber, UNIT_TRACK_NUMBER, UnixTime,
};

/// Covers the error of satellite navigation, and the distance from the antenna to the echo.
const POSITION_SIGMA_M: f64 = 15.0;
/// The velocity lags by about 2 s, so its error in a turn grows with the speed.
const MIN_VELOCITY_SIGMA_MPS: f64 = 1.5;
const VELOCITY_SIGMA_PER_SPEED: f64 = 0.1;
/// The velocity is the median of this many steps, so that one jump of the position leaves it.
const STEP_COUNT: usize = 3;
const STEP_S: std::ops::RangeInclusive<f64> = 0.9..=10.0;

/// The `[unit]` table of a radar.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnitConfig {
    pub domain: Domain,
    #[serde(default)]
    pub name: String,
}

/// The newest position of the platform at the time of a list.
#[derive(Clone, Copy)]
pub struct PlatformFix {
    pub position: GeoPoint,
    /// It is 0 while the position is current.
    pub age_s: f64,
    /// The standard deviation that the dead reckoning of the receiver adds.
    pub drift_sigma_m: f64,
}

pub struct UnitTracker {
    domain: Domain,
    description: Description,
    last_fix: Option<(UnixTime, GeoPoint)>,
    velocities_mps: VecDeque<[f64; 2]>,
    /// The number that stands for the sensor's own `UNIT_TRACK_NUMBER`.
    alias: TrackNumber,
    /// Added to the generation of the track under `alias`, which a track of the sensor may have had.
    alias_generation: u16,
}

impl UnitTracker {
    pub fn new(UnitConfig { domain, name }: &UnitConfig) -> Self {
        let name = Description::clean_text(&deunicode::deunicode(name));
        Self {
            domain: *domain,
            description: Description { name, ..Description::default() },
            last_fix: None,
            velocities_mps: VecDeque::new(),
            alias: UNIT_TRACK_NUMBER - 1,
            alias_generation: 1 << 15,
        }
    }

    /// The track begins with the second list, which gives it a velocity. Without a `fix`, the platform
    /// is at the sensor position of `list`.
    pub fn complete_list(&mut self, list: &mut TrackList, fix: Option<PlatformFix>) {
        let numbers = list.tracks.iter().map(|track| track.number);
        self.select_alias(&Vec::from_iter(numbers.chain(list.unobserved_numbers.iter().copied())));
        for track in list.tracks.iter_mut().filter(|track| track.number == UNIT_TRACK_NUMBER) {
            track.number = self.alias;
            track.generation = track.generation.wrapping_add(self.alias_generation);
        }
        self.rename_numbers(&mut list.unobserved_numbers);
        list.profile.has_unit_track = true;
        let PlatformFix { position, age_s, drift_sigma_m } = fix.unwrap_or(PlatformFix {
            position: list.sensor_position,
            age_s: 0.0,
            drift_sigma_m: 0.0,
        });
        if !position.is_valid() {
            return;
        }
        let time = list.time.add_seconds(-age_s.max(0.0));
        self.update_velocity(time, position);
        let Some(velocity_mps) = self.compute_velocity_mps() else { return };
        let speed_mps = velocity_mps.iter().map(|mps| mps * mps).sum::<f64>().sqrt();
        let variance = POSITION_SIGMA_M * POSITION_SIGMA_M + drift_sigma_m * drift_sigma_m;
        list.tracks.push(LocalTrack {
            number: UNIT_TRACK_NUMBER,
            generation: 0,
            time,
            domain: self.domain,
            position,
            velocity_mps,
            altitude_m: None,
            position_covariance: Covariance { xx: variance, xy: 0.0, yy: variance },
            velocity_sigma_mps: MIN_VELOCITY_SIGMA_MPS + VELOCITY_SIGMA_PER_SPEED * speed_mps,
            altitude_sigma_m: 0.0,
        });
    }

    /// Keeps `numbers` sorted.
    pub fn rename_numbers(&self, numbers: &mut [TrackNumber]) {
        numbers.iter_mut().filter(|n| **n == UNIT_TRACK_NUMBER).for_each(|n| *n = self.alias);
        numbers.sort_unstable();
    }

    /// Adds the name of the unit to what the sensor states.
    pub fn complete_descriptions(&self, descriptions: &mut Vec<TrackDescription>) {
        for stated in descriptions.iter_mut().filter(|stated| stated.number == UNIT_TRACK_NUMBER) {
            stated.number = self.alias;
        }
        if !self.description.is_empty() && !self.velocities_mps.is_empty() {
            let description = self.description.clone();
            descriptions.push(TrackDescription {
                number: UNIT_TRACK_NUMBER,
                description,
                age_s: 0.0,
            });
        }
    }

    fn select_alias(&mut self, numbers: &[TrackNumber]) {
        if numbers.contains(&UNIT_TRACK_NUMBER) && numbers.contains(&self.alias) {
            let used = std::collections::BTreeSet::from_iter(numbers);
            // A sensor that counts upwards has just wrapped, and is furthest from the middle.
            let mut candidates = (0..UNIT_TRACK_NUMBER / 2).rev().chain(0..UNIT_TRACK_NUMBER);
            self.alias = candidates.find(|number| !used.contains(number)).unwrap_or(self.alias);
            self.alias_generation = self.alias_generation.wrapping_add(1);
        }
    }

    fn update_velocity(&mut self, time: UnixTime, position: GeoPoint) {
        let (last_time, last_position) = *self.last_fix.get_or_insert((time, position));
        let elapsed_s = time.seconds_since(last_time);
        if STEP_S.contains(&elapsed_s) {
            let offset_m = LocalPlane::new(position).project(last_position.to_ecef());
            self.velocities_mps.push_front(offset_m.map(|metres| -metres / elapsed_s));
            self.velocities_mps.truncate(STEP_COUNT);
        }
        if !(0.0..*STEP_S.start()).contains(&elapsed_s) {
            self.last_fix = Some((time, position));
        }
    }

    fn compute_velocity_mps(&self) -> Option<[f64; 2]> {
        let compute_median = |axis: usize| {
            let mut values: Vec<_> = self.velocities_mps.iter().map(|mps| mps[axis]).collect();
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied()
        };
        Some([compute_median(0)?, compute_median(1)?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tracker() -> UnitTracker {
        UnitTracker::new(&UnitConfig { domain: Domain::Surface, name: "KV Tromsø".into() })
    }

    fn create_list(time_s: f64, east_m: f64, tracks: &[LocalTrack]) -> TrackList {
        let plane = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 179.9999 });
        TrackList {
            time: UnixTime(0).add_seconds(time_s),
            sensor_position: plane.unproject([east_m, 0.0]).to_geo_point(),
            sensor_range_m: 12e3,
            profile: Default::default(),
            tracks: tracks.to_vec(),
            unobserved_numbers: Vec::new(),
        }
    }

    fn complete_list(
        tracker: &mut UnitTracker,
        time_s: f64,
        east_m: f64,
        tracks: &[LocalTrack],
    ) -> Vec<LocalTrack> {
        let mut list = create_list(time_s, east_m, tracks);
        tracker.complete_list(&mut list, None);
        list.tracks
    }

    #[test]
    fn the_velocity_survives_a_jump_a_gap_and_a_clock_step() {
        let mut tracker = create_tracker();
        assert!(complete_list(&mut tracker, 0.0, 0.0, &[]).is_empty());
        let fixes =
            [(1.0, 8.0), (2.0, 16.0), (3.0, 924.0), (3.2, 926.0), (4.0, 932.0), (90.0, 0.0)];
        for (time_s, east_m) in fixes.into_iter().chain([(50.0, 8.0), (51.0, 16.0)]) {
            let [east_mps, north_mps] =
                complete_list(&mut tracker, time_s, east_m, &[])[0].velocity_mps;
            assert!(
                (east_mps - 8.0).abs() < 0.1 && north_mps.abs() < 0.1,
                "at {time_s} s: {east_mps}"
            );
        }
    }

    #[test]
    fn fixes_that_are_overdue_in_every_list_give_a_velocity() {
        let mut tracker = create_tracker();
        let mut tracks = Vec::new();
        for time_s in (0..4).map(f64::from) {
            let mut list = create_list(time_s, 8.0 * time_s, &[]);
            let fix =
                PlatformFix { position: list.sensor_position, age_s: 1.5, drift_sigma_m: 0.0 };
            tracker.complete_list(&mut list, Some(fix));
            tracks = list.tracks;
        }
        assert_eq!(Vec::from_iter(tracks.iter().map(|it| it.velocity_mps[0].round())), [8.0]);
    }

    #[test]
    fn a_track_of_the_sensor_never_has_the_number_or_the_name_of_the_unit() {
        let mut tracker = create_tracker();
        complete_list(&mut tracker, 0.0, 0.0, &[]);
        let echo = complete_list(&mut tracker, 1.0, 0.0, &[])[0];
        let mut list_numbers = |time_s, tracks: &[LocalTrack]| {
            Vec::from_iter(
                complete_list(&mut tracker, time_s, 0.0, tracks).iter().map(|t| t.number),
            )
        };
        assert_eq!(list_numbers(2.0, &[echo]), [65534, 65535]);
        assert_eq!(
            list_numbers(3.0, &[echo, LocalTrack { number: 65534, ..echo }]),
            [32766, 65534, 65535]
        );
        let mut descriptions = vec![TrackDescription { number: 65535, ..Default::default() }];
        tracker.complete_descriptions(&mut descriptions);
        let names = descriptions.iter().map(|stated| (stated.number, &*stated.description.name));
        assert_eq!(Vec::from_iter(names), [(32766, ""), (65535, "KV Tromso")]);
    }
}
