//! Refuses impossible values. The limits also bound the time and memory that a scenario can take.

use std::ops::RangeInclusive;

use trackmesh_types::Domain;

use crate::{
    ActionKind, Area, BackboneConfig, FaultConfig, Motion, RadarGroup, RadioConfig, Scenario,
    StressConfig, TargetGroup, TransponderConfig,
};

type Limits = RangeInclusive<f64>;

const SHARE: Limits = 0.0..=1.0;
const TIME_S: Limits = 0.0..=1e9;
const COORDINATE_KM: Limits = -5_000.0..=5_000.0;
const RANGE_KM: Limits = 0.001..=2_000.0;
/// A box about a position at 85° of latitude stays clear of the pole.
const BOX_KM: Limits = 0.001..=1_000.0;
const SPEED_MPS: Limits = 0.0..=3_000.0;
const DRIFT_MPS: Limits = -3_000.0..=3_000.0;
const RATE_MBIT_S: Limits = 0.001..=1e6;
const DELAY_MS: Limits = 0.0..=60_000.0;
const MTU_BYTES: Limits = 256.0..=60_000.0;
const QUEUE_FRAMES: Limits = 1.0..=1e6;
const MAX_RADAR_COUNT: f64 = 60_000.0;
const MAX_TARGET_COUNT: f64 = 5_000_000.0;
/// For one radar: `false_track_rate` times the longest life.
const MAX_FALSE_TRACK_COUNT: f64 = 100_000.0;
const MAX_FAULT_COUNT: f64 = 100_000.0;

pub(crate) struct InvalidKey {
    pub key: String,
    pub message: String,
}

type Validation = Result<(), InvalidKey>;

/// Checks the keys of one table. The field is the prefix of their paths.
struct Table(String);

impl Table {
    fn require(&self, key: &str, condition: bool, message: &str) -> Validation {
        if condition {
            return Ok(());
        }
        Err(InvalidKey { key: format!("{}{key}", self.0), message: message.to_owned() })
    }

    fn check_values(
        &self,
        key: &str,
        values: impl IntoIterator<Item = f64>,
        limits: Limits,
    ) -> Validation {
        values.into_iter().try_for_each(|value| {
            let message = format!("{value} is not between {} and {}", limits.start(), limits.end());
            self.require(key, limits.contains(&value), &message)
        })
    }

    fn check_interval(&self, key: &str, [low, high]: [f64; 2], limits: Limits) -> Validation {
        self.check_values(key, [low, high], limits)?;
        self.require(key, low <= high, &format!("the minimum {low} exceeds the maximum {high}"))
    }

    fn check_area(&self, [x_min, y_min, x_max, y_max]: Area) -> Validation {
        self.check_interval("area_km", [x_min, x_max], COORDINATE_KM)?;
        self.check_interval("area_km", [y_min, y_max], COORDINATE_KM)
    }
}

/// Validates each entry of the array `name`, and limits the sum of the counts that they return.
fn validate_entries<T>(
    name: &str,
    entries: &[T],
    max_total: f64,
    validate_entry: impl Fn(&Table, &T) -> Result<u32, InvalidKey>,
) -> Validation {
    let mut total = 0.0;
    entries.iter().enumerate().try_for_each(|(index, entry)| {
        let table = Table(format!("{name}[{index}]."));
        total += f64::from(validate_entry(&table, entry)?);
        let message = format!("{total} {name} exceed the limit of {max_total}");
        table.require("count", total <= max_total, &message)
    })
}

pub(crate) fn validate_scenario(scenario: &Scenario) -> Validation {
    let table = Table(String::new());
    table.check_values("duration_s", [f64::from(scenario.duration_s)], 1.0..=*TIME_S.end())?;
    table.check_interval("excused_s", scenario.excused_s.unwrap_or_default(), TIME_S)?;
    table.check_values("origin", [scenario.origin[0]], -85.0..=85.0)?;
    table.check_values("origin", [scenario.origin[1]], -180.0..=180.0)?;
    table.check_values("clients", [f64::from(scenario.clients)], 0.0..=10_000.0)?;
    validate_radio(&scenario.radio)?;
    validate_backbone(&scenario.backbone)?;
    validate_transponders(&scenario.transponders)?;
    validate_stress(&scenario.stress.unwrap_or_default())?;
    let message = format!("expected 1, 3 or 5 [[roots]] entries, found {}", scenario.roots.len());
    table.require("roots", matches!(scenario.roots.len(), 1 | 3 | 5), &message)?;
    validate_entries("roots", &scenario.roots, 5.0, |table, root| {
        table.check_values("position_km", root.position_km, COORDINATE_KM).map(|()| 1)
    })?;
    validate_entries("radars", &scenario.radars, MAX_RADAR_COUNT, validate_radar_group)?;
    let radar_count = scenario.radars.iter().map(|group| f64::from(group.count)).sum();
    validate_entries("radar_clients", &scenario.radar_clients, radar_count, |table, group| {
        table.check_values("box_km", group.box_km, BOX_KM)?;
        table.check_values("start_s", [group.start_s], TIME_S).map(|()| group.count)
    })?;
    validate_entries("targets", &scenario.targets, MAX_TARGET_COUNT, validate_target_group)?;
    validate_entries("faults", &scenario.faults, MAX_FAULT_COUNT, validate_fault)
}

fn validate_radio(radio: &RadioConfig) -> Validation {
    let table = Table("radio.".to_owned());
    table.check_values("range_km", [radio.range_km], RANGE_KM)?;
    table.check_values("loss", [radio.loss], SHARE)?;
    table.check_values("outage_share", [radio.outage_share], SHARE)?;
    table.check_values("outage_ms", [radio.outage_ms], 1.0..=1e9)?;
    table.check_values("rate_mbit_s", [radio.rate_mbit_s], RATE_MBIT_S)?;
    table.check_values("delay_ms", [radio.delay_ms], DELAY_MS)?;
    table.check_values("frame_overhead_us", [radio.frame_overhead_us], 0.0..=1e6)?;
    table.check_values("capture_ratio", [radio.capture_ratio], 1.0..=1e9)?;
    table.check_values("mtu_bytes", [radio.mtu_bytes as f64], MTU_BYTES)?;
    table.check_values("queue_frames", [radio.queue_frames as f64], QUEUE_FRAMES)
}

fn validate_backbone(backbone: &BackboneConfig) -> Validation {
    let table = Table("backbone.".to_owned());
    table.check_values("loss", [backbone.loss], SHARE)?;
    table.check_values("rate_mbit_s", [backbone.rate_mbit_s], RATE_MBIT_S)?;
    table.check_values("delay_ms", [backbone.delay_ms], DELAY_MS)?;
    table.check_values("mtu_bytes", [backbone.mtu_bytes as f64], MTU_BYTES)?;
    table.check_values("queue_frames", [backbone.queue_frames as f64], QUEUE_FRAMES)
}

fn validate_transponders(config: &TransponderConfig) -> Validation {
    let table = Table("transponders.".to_owned());
    table.check_values("range_km", [config.range_km], RANGE_KM)?;
    table.check_values("loss", [config.loss], SHARE)?;
    table.check_values("receiver_share", [config.receiver_share], SHARE)?;
    table.check_values("description_period_s", [config.description_period_s.into()], 1.0..=1e9)
}

fn validate_stress(stress: &StressConfig) -> Validation {
    let table = Table("stress.".to_owned());
    table.check_values("duplicate_share", [stress.duplicate_share], SHARE)?;
    table.check_values("reorder_share", [stress.reorder_share], SHARE)?;
    table.check_values("max_reorder_delay_ms", [stress.max_reorder_delay_ms.into()], DELAY_MS)
}

fn validate_radar_group(table: &Table, group: &RadarGroup) -> Result<u32, InvalidKey> {
    table.check_area(group.area_km)?;
    table.check_interval("speed_mps", group.speed_mps, SPEED_MPS)?;
    table.check_values("drift_mps", group.drift_mps, DRIFT_MPS)?;
    table.check_values("radio_range_km", group.radio_range_km, RANGE_KM)?;
    for (key, value, limits) in [
        ("start_s", group.start_s, TIME_S),
        ("sensor_range_km", group.sensor_range_km, RANGE_KM),
        ("range_sigma_m", group.range_sigma_m, 0.0..=10_000.0),
        ("azimuth_sigma_deg", group.azimuth_sigma_deg, 0.0..=45.0),
        ("velocity_sigma_mps", group.velocity_sigma_mps, 0.0..=1_000.0),
        ("altitude_sigma_m", group.altitude_sigma_m, 0.0..=10_000.0),
        ("correlation_s", group.correlation_s, TIME_S),
        ("scan_period_s", group.scan_period_s, 0.01..=60.0),
        ("track_break_rate", group.track_break_rate, SHARE),
        ("false_track_rate", group.false_track_rate, 0.0..=1_000.0),
        ("heading_bias_deg", group.heading_bias_deg, 0.0..=180.0),
        ("position_bias_m", group.position_bias_m, 0.0..=100_000.0),
    ] {
        table.check_values(key, [value], limits)?;
    }
    validate_field_sensor(table, group)?;
    Ok(group.count)
}

fn validate_field_sensor(table: &Table, group: &RadarGroup) -> Validation {
    let is_known = !group.domains.is_empty() && !group.domains.contains(&Domain::Unknown);
    table.require("domains", is_known, "expected \"air\", \"surface\" or both")?;
    for (key, value, limits) in [
        ("detection_share", group.detection_share, SHARE),
        ("miss_probability", group.miss_probability, SHARE),
        ("tracker_lag_s", group.tracker_lag_s, 0.0..=600.0),
        ("heading_wander_deg", group.heading_wander_deg, 0.0..=180.0),
        ("heading_wander_s", group.heading_wander_s, TIME_S),
        ("number_reuse_s", group.number_reuse_s, 1.0..=*TIME_S.end()),
    ] {
        table.check_values(key, [value], limits)?;
    }
    for &interval in &group.track_outages_s {
        table.check_interval("track_outages_s", interval, TIME_S)?;
    }
    for (key, interval, limits) in [
        ("error_scale", group.error_scale, 0.0..=100.0),
        ("latency_ms", group.latency_ms, DELAY_MS),
        ("track_break_s", group.track_break_s, TIME_S),
        ("false_track_life_s", group.false_track_life_s, 0.0..=86_400.0),
        ("false_track_speed_mps", group.false_track_speed_mps, SPEED_MPS),
    ] {
        table.check_interval(key, interval, limits)?;
    }
    if let Some(dof) = group.error_tail_dof {
        let message = format!("{dof} is not a finite number above 2");
        table.require("error_tail_dof", dof > 2.0 && dof.is_finite(), &message)?;
    }
    let false_track_count = group.false_track_rate * group.false_track_life_s[1];
    let message = format!(
        "with this false_track_rate, up to {false_track_count} false tracks for each radar exceed \
         the limit of {MAX_FALSE_TRACK_COUNT}"
    );
    table.require("false_track_life_s", false_track_count <= MAX_FALSE_TRACK_COUNT, &message)
}

fn validate_target_group(table: &Table, group: &TargetGroup) -> Result<u32, InvalidKey> {
    table.require("domain", group.domain != Domain::Unknown, "expected \"air\" or \"surface\"")?;
    let is_replay = group.motion == Motion::Replay;
    for (key, is_present, is_replay_key) in [
        ("count", group.count.is_some(), false),
        ("area_km", group.area_km.is_some(), false),
        ("speed_mps", group.speed_mps.is_some(), false),
        ("file", group.file.is_some(), true),
        ("columns", group.columns.is_some(), true),
    ] {
        let problem = if is_present { "does not apply" } else { "is required" };
        let relation = if is_replay { "with" } else { "without" };
        let message = format!("the key {problem} {relation} motion = \"replay\"");
        table.require(key, is_present == (is_replay_key == is_replay), &message)?;
    }
    table.check_area(group.area_km.unwrap_or_default())?;
    table.check_interval("speed_mps", group.speed_mps.unwrap_or_default(), SPEED_MPS)?;
    table.check_interval("altitude_m", group.altitude_m, -500.0..=100_000.0)?;
    table.check_interval("length_m", group.length_m, 0.0..=10_000.0)?;
    for (key, rate) in
        [("acceleration_mps2", group.acceleration_mps2), ("climb_mps", group.climb_mps)]
    {
        table.check_values(key, [rate], 0.0..=1_000.0)?;
        let message = "the key does not apply with motion = \"replay\"";
        table.require(key, rate == 0.0 || !is_replay, message)?;
    }
    table.check_values("drift_mps", group.drift_mps, DRIFT_MPS)?;
    for (key, value, limits) in [
        ("formation_size", f64::from(group.formation_size), 1.0..=MAX_TARGET_COUNT),
        ("transponder_share", group.transponder_share, SHARE),
        ("false_position_share", group.false_position_share, SHARE),
        ("spacing_m", group.spacing_m, 0.0..=100_000.0),
        ("turn_rate_deg_s", group.turn_rate_deg_s, 0.0..=360.0),
        ("start_s", group.start_s, TIME_S),
        ("ramp_s", group.ramp_s, TIME_S),
        ("offset_s", group.offset_s, -1e10..=1e10),
    ] {
        table.check_values(key, [value], limits)?;
    }
    table.check_values("end_s", group.end_s, group.start_s..=*TIME_S.end())?;
    Ok(group.count.unwrap_or(0))
}

fn validate_fault(table: &Table, fault: &FaultConfig) -> Result<u32, InvalidKey> {
    for (key, is_present, action, action_name, is_required) in [
        ("disk", fault.disk.is_some(), ActionKind::Kill, "kill", false),
        ("one_way", fault.one_way.is_some(), ActionKind::Partition, "partition", false),
        ("loss", fault.loss.is_some(), ActionKind::Jam, "jam", true),
        ("offset_ms", fault.offset_ms.is_some(), ActionKind::ClockSkew, "clock_skew", true),
        ("delay_ms", fault.delay_ms.is_some(), ActionKind::SlowDisk, "slow_disk", true),
        ("heading_deg", fault.heading_deg.is_some(), ActionKind::Misalign, "misalign", false),
        ("offset_m", fault.offset_m.is_some(), ActionKind::Misalign, "misalign", false),
    ] {
        if fault.action == action {
            let message = format!("the key is required with action = \"{action_name}\"");
            table.require(key, is_present || !is_required, &message)?;
        } else {
            let message = format!("the key applies only to action = \"{action_name}\"");
            table.require(key, !is_present, &message)?;
        }
    }
    let has_error = fault.heading_deg.is_some() || fault.offset_m.is_some();
    let message = "set heading_deg or offset_m with action = \"misalign\"";
    table.require("heading_deg", has_error || fault.action != ActionKind::Misalign, message)?;
    table.check_values("heading_deg", fault.heading_deg, -360.0..=360.0)?;
    table.check_values("offset_m", fault.offset_m.unwrap_or_default(), -1e6..=1e6)?;
    let (has_selector, repeat) = (fault.select.is_some(), fault.repeat.unwrap_or(1));
    table.require("select", has_selector || fault.area_km.is_some(), "set select or area_km")?;
    table.require("count", has_selector || fault.count.is_none(), "count requires select")?;
    table.require("every_s", repeat <= 1 || fault.every_s.is_some(), "repeat requires every_s")?;
    table.check_values("at_s", [fault.at_s], TIME_S)?;
    table.check_values("duration_s", fault.duration_s, 0.001..=*TIME_S.end())?;
    table.check_values("repeat", [f64::from(repeat)], 1.0..=MAX_FAULT_COUNT)?;
    table.check_values("every_s", fault.every_s, 0.001..=*TIME_S.end())?;
    table.check_values("count", fault.count.map(f64::from), 1.0..=f64::from(u32::MAX))?;
    table.check_values("loss", fault.loss, SHARE)?;
    table.check_values("delay_ms", fault.delay_ms, 0.0..=1e9)?;
    table.check_values("offset_ms", fault.offset_ms, -1e12..=1e12)?;
    table.check_area(fault.area_km.unwrap_or_default())?;
    Ok(repeat)
}
