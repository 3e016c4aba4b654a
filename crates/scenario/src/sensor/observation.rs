//! One local track, with the truth behind it.

use trackmesh_types::{Covariance, Ecef, GeoPoint};

use super::numbers::Slot;
use crate::TargetId;

/// One local track as of its last update. Vectors are east and north.
///
/// The sigmas are the true ones, which the radar does not know. They include `error_scale`, the
/// sigmas of bias and wander, and the lag behind the largest acceleration of the target. They
/// exclude slant range, `misalign`, and the motion since `time_s`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Observation {
    pub target: TargetId,
    /// The scenario time of the last update. A missed scan does not advance it.
    pub time_s: f64,
    /// The measured position, with every error.
    pub position: Ecef,
    /// The true position at `time_s`.
    pub true_position: Ecef,
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub is_air: bool,
    /// The covariance that the radar states.
    pub covariance: Covariance,
    /// The random part of the position error.
    pub noise_m: [f64; 2],
    /// The part of `noise_m` that was drawn in this step. Zero if the track was not updated.
    pub innovation_m: [f64; 2],
    /// The position sigma along its major axis, with a quarter of the length of the target.
    pub sigma_m: f64,
    /// The velocity sigma along its major axis.
    pub velocity_sigma_mps: f64,
    /// `None` if `altitude_m` is.
    pub altitude_sigma_m: Option<f64>,
    /// The number of scans that have missed the target since `time_s`.
    pub miss_count: u8,
    /// The time of the last scan, missed or not.
    pub(super) scan_time_s: f64,
    /// The position of the radar when the update was computed, with its position bias.
    pub(super) radar_position: GeoPoint,
    /// Errors of unit variance: cross-range, range, two axes of velocity, altitude.
    pub(super) unit_errors: [f64; 5],
    pub(super) slot: Slot,
}
