//! A radar of the central associator. It knows its true errors, and every source is tentative.

use trackmesh_fusion::{LabelTable, ManoeuvreMonitor, Registry, SensorState, prepare_report};
use trackmesh_scenario::Sensor;
use trackmesh_types::{
    Bias, BiasEstimate, Boot, Cycle, RadarHealth, RadarReport, Reporter, Scope, TrackKey, TrackList,
};

use crate::options::FIRST_CYCLE;

pub struct CentralRadar {
    boot: Boot,
    labels: LabelTable,
    manoeuvres: ManoeuvreMonitor,
}

impl CentralRadar {
    pub fn new(boot: Boot) -> Self {
        Self { boot, labels: LabelTable::default(), manoeuvres: ManoeuvreMonitor::default() }
    }

    /// Gives `registry` the ends of `step`, and returns the local tracks under their labels.
    pub fn create_report(
        &mut self,
        sensor: &Sensor,
        step: u32,
        registry: &mut Registry,
    ) -> RadarReport {
        let (radar, cycle) = (sensor.get_id(), FIRST_CYCLE + u64::from(step));
        let list = sensor.build_track_list(self.boot, cycle.start_time());
        let mut numbers: Vec<_> = list.tracks.iter().map(|track| track.number).collect();
        numbers.sort_unstable();
        self.labels.record_list(cycle, numbers.iter().copied());
        let state = Some(describe_sensor(&list, cycle));
        loop {
            let request = self.labels.create_request(cycle, self.boot, state, Scope::Global);
            let Some(mut update) = registry.handle_sync(radar, &request, cycle - 1) else { break };
            (update.tentative_numbers, update.direct_numbers) = (numbers.clone(), None);
            if !self.labels.apply_update(&update) {
                break;
            }
        }
        let bias = compute_true_bias(sensor, step);
        let reporter =
            Reporter { radar, boot: self.boot, label_version: self.labels.get_version() };
        self.manoeuvres.observe_list(&list, bias.log_error_scale[1]);
        let mut report = prepare_report(&list, list.time, cycle, reporter, &bias, &self.manoeuvres);
        self.labels.label_report(&mut report);
        debug_assert!(!report.tracks.iter().any(|t| matches!(t.key, TrackKey::Labelled(_))));
        report
    }
}

fn compute_true_bias(sensor: &Sensor, step: u32) -> BiasEstimate {
    // The observations of a list are half a scan old on average.
    let profile = sensor.get_profile();
    let scan_age_s = if profile.scan_period_s > 1.0 { profile.scan_period_s / 2.0 } else { 0.0 };
    let error = sensor.compute_alignment_error(f64::from(step) - scan_age_s - profile.latency_s);
    let position_m = error.position_m.map(|metres| metres as f32);
    BiasEstimate {
        mean: Bias { heading_deg: error.heading_deg as f32, position_m, clock_s: 0.0 },
        sigma: Bias::default(),
        log_error_scale: [sensor.get_error_scale().ln() as f32; 2],
    }
}

fn describe_sensor(list: &TrackList, cycle: Cycle) -> SensorState {
    let ages_s = list.tracks.iter().map(|track| cycle.start_time().seconds_since(track.time));
    SensorState {
        alignment: None,
        reporting: None,
        position: list.sensor_position.into(),
        range_m: list.sensor_range_m as u32,
        domains: list.profile.domains,
        track_count: list.tracks.len() as u32,
        is_starting: false,
        unscanned_percent: 0,
        max_observation_age_s: ages_s.fold(0.0, f64::max).ceil() as u32,
        health: RadarHealth { feed_ok: true, ..RadarHealth::default() },
        has_barometric_altitude: list.profile.has_barometric_altitude,
    }
}
