//! Validates and quantizes a reported position.

use trackmesh_types::{FixedPoint, GeoPoint};

/// A receiver without a position fix often reports 0° N 0° E.
pub(crate) fn convert_position(lat_deg: f64, lon_deg: f64) -> Option<FixedPoint> {
    let point = Some(GeoPoint { lat_deg, lon_deg }).filter(|point| point.is_valid())?;
    Some(point.into()).filter(|&position| position != FixedPoint::default())
}
