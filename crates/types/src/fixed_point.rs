//! A quantized geodetic position.

use serde::{Deserialize, Serialize};

use crate::GeoPoint;

/// A position in units of 10⁻⁵ degrees, which is at most 1.1 m.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FixedPoint {
    pub lat_e5: i32,
    pub lon_e5: i32,
}

impl From<GeoPoint> for FixedPoint {
    fn from(point: GeoPoint) -> Self {
        let quantize = |degrees: f64| (degrees * 1e5).round() as i32;
        Self { lat_e5: quantize(point.lat_deg), lon_e5: quantize(point.lon_deg) }
    }
}

impl From<FixedPoint> for GeoPoint {
    fn from(point: FixedPoint) -> Self {
        Self { lat_deg: f64::from(point.lat_e5) / 1e5, lon_deg: f64::from(point.lon_e5) / 1e5 }
    }
}
