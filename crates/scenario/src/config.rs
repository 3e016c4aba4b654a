//! The keys of a scenario file and their defaults. `docs/scenarios.md` describes each key.

use std::{path::PathBuf, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, de::Error};
pub use trackmesh_types::ChannelModel;
use trackmesh_types::{Domain, GeoPoint, LinkConfig};

use crate::{Replay, projection::Area, replay_csv::ReplayColumns};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    #[serde(deserialize_with = "deserialize_whole_seconds")]
    pub duration_s: u32,
    #[serde(deserialize_with = "deserialize_whole_seconds")]
    pub warmup_s: u32,
    /// The first and last second of a deliberate overload.
    pub excused_s: Option<[f64; 2]>,
    /// Latitude and longitude of `[0, 0]`.
    pub origin: [f64; 2],
    pub clients: u32,
    pub radio: RadioConfig,
    pub backbone: BackboneConfig,
    pub transponders: TransponderConfig,
    pub stress: Option<StressConfig>,
    pub roots: Vec<RootConfig>,
    pub radars: Vec<RadarGroup>,
    pub radar_clients: Vec<RadarClientGroup>,
    pub targets: Vec<TargetGroup>,
    pub faults: Vec<FaultConfig>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_s: 120,
            warmup_s: 10,
            excused_s: None,
            origin: [63.0, 4.0],
            clients: 5,
            radio: RadioConfig::default(),
            backbone: BackboneConfig::default(),
            transponders: TransponderConfig::default(),
            stress: None,
            roots: Vec::new(),
            radars: Vec::new(),
            radar_clients: Vec::new(),
            targets: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Scenario {
    pub fn get_origin(&self) -> GeoPoint {
        GeoPoint { lat_deg: self.origin[0], lon_deg: self.origin[1] }
    }

    /// Returns whether `time_s` lies in `excused_s`, both bounds included.
    pub fn is_excused(&self, time_s: f64) -> bool {
        self.excused_s.is_some_and(|[from_s, to_s]| (from_s..=to_s).contains(&time_s))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioConfig {
    pub range_km: f64,
    pub loss: f64,
    pub outage_share: f64,
    pub outage_ms: f64,
    pub rate_mbit_s: f64,
    pub delay_ms: f64,
    pub mtu_bytes: usize,
    pub queue_frames: usize,
    pub channel: ChannelModel,
    pub frame_overhead_us: f64,
    pub capture_ratio: f64,
}

impl Default for RadioConfig {
    fn default() -> Self {
        Self {
            range_km: 25.0,
            loss: 0.10,
            outage_share: 0.03,
            outage_ms: 2000.0,
            rate_mbit_s: 10.0,
            delay_ms: 5.0,
            mtu_bytes: 1200,
            queue_frames: 256,
            channel: ChannelModel::Separate,
            frame_overhead_us: 0.0,
            capture_ratio: 1.78,
        }
    }
}

impl RadioConfig {
    pub fn to_link_config(&self) -> LinkConfig {
        LinkConfig {
            frame_overhead_us: self.frame_overhead_us.round() as u32,
            channel: self.channel,
            ..LinkConfig::new(self.rate_mbit_s * 1e6, self.mtu_bytes)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackboneConfig {
    pub enabled: bool,
    pub rate_mbit_s: f64,
    pub delay_ms: f64,
    pub loss: f64,
    pub mtu_bytes: usize,
    pub queue_frames: usize,
}

impl Default for BackboneConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            rate_mbit_s: 1000.0,
            delay_ms: 2.0,
            loss: 0.0,
            mtu_bytes: 1400,
            queue_frames: 16_384,
        }
    }
}

impl BackboneConfig {
    /// Returns `None` if the backbone is disabled.
    pub fn to_link_config(&self) -> Option<LinkConfig> {
        let config = LinkConfig::new(self.rate_mbit_s * 1e6, self.mtu_bytes);
        self.enabled.then_some(config)
    }
}

/// The receivers of transponders. Without a `transponder_share` there are none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransponderConfig {
    pub range_km: f64,
    pub loss: f64,
    /// Of the radars. Every root has a receiver.
    pub receiver_share: f64,
    #[serde(deserialize_with = "deserialize_whole_seconds")]
    pub description_period_s: u32,
}

impl Default for TransponderConfig {
    fn default() -> Self {
        Self { range_km: 30.0, loss: 0.1, receiver_share: 0.25, description_period_s: 30 }
    }
}

/// Hazards that only the simulator models. They are off by default, so that the figures of a
/// simulation compare with those of real processes. The fault search turns them on
/// (`journal/fault-search.md`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StressConfig {
    /// The share of frames that arrive twice.
    pub duplicate_share: f64,
    /// The share of frames that are delayed. Each duplicate is delayed too.
    pub reorder_share: f64,
    pub max_reorder_delay_ms: u32,
    /// A kill leaves a random part of the unsynced writes on the disk.
    pub has_torn_writes: bool,
    /// Asks the replicas for the newest picture, and checks that no answer is out of date.
    pub probes_reads: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootConfig {
    pub position_km: [f64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum UnitKind {
    Boat,
    Drone,
    Truck,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadarGroup {
    pub kind: UnitKind,
    pub count: u32,
    pub area_km: Area,
    pub speed_mps: [f64; 2],
    #[serde(default)]
    pub drift_mps: [f64; 2],
    #[serde(default)]
    pub start_s: f64,
    pub radio_range_km: Option<f64>,
    #[serde(default = "get_ratio::<12, 1>")]
    pub sensor_range_km: f64,
    #[serde(default = "get_ratio::<15, 1>")]
    pub range_sigma_m: f64,
    #[serde(default = "get_ratio::<2, 10>")]
    pub azimuth_sigma_deg: f64,
    #[serde(default = "get_ratio::<1, 1>")]
    pub velocity_sigma_mps: f64,
    #[serde(default = "get_ratio::<60, 1>")]
    pub altitude_sigma_m: f64,
    #[serde(default = "get_ratio::<5, 1>")]
    pub correlation_s: f64,
    #[serde(default = "get_ratio::<1, 1>")]
    pub scan_period_s: f64,
    #[serde(default = "get_ratio::<1, 1000>")]
    pub track_break_rate: f64,
    #[serde(default = "get_ratio::<1, 100>")]
    pub false_track_rate: f64,
    #[serde(default)]
    pub heading_bias_deg: f64,
    #[serde(default)]
    pub position_bias_m: f64,
    #[serde(default = "list_domains")]
    pub domains: Vec<Domain>,
    #[serde(default = "get_ratio::<1, 1>")]
    pub detection_share: f64,
    #[serde(default)]
    pub miss_probability: f64,
    #[serde(default = "get_interval::<1, 1>")]
    pub error_scale: [f64; 2],
    pub error_tail_dof: Option<f64>,
    #[serde(default)]
    pub tracker_lag_s: f64,
    #[serde(default)]
    pub latency_ms: [f64; 2],
    #[serde(default)]
    pub heading_wander_deg: f64,
    #[serde(default = "get_ratio::<60, 1>")]
    pub heading_wander_s: f64,
    #[serde(default = "get_true")]
    pub measures_altitude: bool,
    #[serde(default = "get_true")]
    pub states_domain: bool,
    #[serde(default = "get_interval::<1, 3>")]
    pub track_break_s: [f64; 2],
    /// Each is the start and the end of a time in which the radars hold no track.
    #[serde(default)]
    pub track_outages_s: Vec<[f64; 2]>,
    #[serde(default = "get_ratio::<60, 1>")]
    pub number_reuse_s: f64,
    #[serde(default = "get_interval::<2, 8>")]
    pub false_track_life_s: [f64; 2],
    #[serde(default = "get_interval::<0, 5>")]
    pub false_track_speed_mps: [f64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadarClientGroup {
    pub count: u32,
    /// The side of the square about the radar. `None` takes the whole picture.
    pub box_km: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Motion {
    #[default]
    Wander,
    Lane,
    Formation,
    Replay,
}

/// Validation requires `count`, `area_km` and `speed_mps`, or `file` and `columns` for a replay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TargetGroup {
    pub domain: Domain,
    #[serde(default)]
    pub motion: Motion,
    pub count: Option<u32>,
    pub area_km: Option<Area>,
    pub speed_mps: Option<[f64; 2]>,
    #[serde(default = "get_interval::<100, 10_000>")]
    pub altitude_m: [f64; 2],
    #[serde(default = "get_default_formation_size")]
    pub formation_size: u32,
    #[serde(default = "get_ratio::<300, 1>")]
    pub spacing_m: f64,
    #[serde(default = "get_ratio::<3, 1>")]
    pub turn_rate_deg_s: f64,
    #[serde(default)]
    pub length_m: [f64; 2],
    #[serde(default)]
    pub acceleration_mps2: f64,
    #[serde(default)]
    pub climb_mps: f64,
    #[serde(default)]
    pub transponder_share: f64,
    /// Of the targets with a transponder.
    #[serde(default)]
    pub false_position_share: f64,
    #[serde(default)]
    pub drift_mps: [f64; 2],
    #[serde(default)]
    pub start_s: f64,
    #[serde(default)]
    pub ramp_s: f64,
    pub end_s: Option<f64>,
    pub file: Option<PathBuf>,
    #[serde(default)]
    pub offset_s: f64,
    pub columns: Option<ReplayColumns>,
    /// The content of `file`, which loading fills in.
    #[serde(skip)]
    pub replay: Option<Arc<Replay>>,
}

impl TargetGroup {
    pub fn get_target_count(&self) -> usize {
        match &self.replay {
            Some(replay) => replay.paths.len(),
            None => self.count.unwrap_or(0) as usize,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    Kill,
    Pause,
    /// A pause that the monotonic clock of a simulated node does not count.
    Suspend,
    Partition,
    Jam,
    ClockSkew,
    DiskFull,
    SlowDisk,
    Misalign,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    RootLeader,
    RootFollower,
    Root,
    BusiestHead,
    Head,
    BusiestRelay,
    Radar,
}

/// The disk with which a killed node restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    #[default]
    Kept,
    Empty,
    /// A copy taken [`DiskState::OLD_COPY_AGE_S`] before the kill.
    Old,
}

impl DiskState {
    pub const OLD_COPY_AGE_S: f64 = 20.0;
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultConfig {
    pub at_s: f64,
    pub action: ActionKind,
    pub duration_s: Option<f64>,
    pub repeat: Option<u32>,
    pub every_s: Option<f64>,
    pub select: Option<Selector>,
    pub count: Option<u32>,
    pub area_km: Option<Area>,
    pub disk: Option<DiskState>,
    pub one_way: Option<bool>,
    pub loss: Option<f64>,
    pub offset_ms: Option<f64>,
    pub delay_ms: Option<f64>,
    pub heading_deg: Option<f64>,
    pub offset_m: Option<[f64; 2]>,
}

/// Serde takes defaults only from functions, and const generics cannot be floats.
fn get_ratio<const NUMERATOR: u32, const DENOMINATOR: u32>() -> f64 {
    f64::from(NUMERATOR) / f64::from(DENOMINATOR)
}

fn get_interval<const LOW: u32, const HIGH: u32>() -> [f64; 2] {
    [LOW.into(), HIGH.into()]
}

fn get_true() -> bool {
    true
}

fn list_domains() -> Vec<Domain> {
    vec![Domain::Air, Domain::Surface]
}

fn get_default_formation_size() -> u32 {
    8
}

fn deserialize_whole_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    let seconds = f64::deserialize(deserializer)?;
    if f64::from(seconds as u32) != seconds {
        return Err(D::Error::custom(format!("{seconds} is not a whole number of seconds")));
    }
    Ok(seconds as u32)
}
