//! The parts of the bias of a radar that widen its errors, because nothing corrects them.

use trackmesh_types::Cycle;

/// Root mean square errors, at the position of a radar.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommonBias {
    pub heading_cdeg: i32,
    pub offset_m: i32,
}

impl CommonBias {
    pub fn compute_error_m(self, range_m: f64) -> f64 {
        let heading_rad = (f64::from(self.heading_cdeg) / 100.0).to_radians();
        libm::hypot(self.offset_m.into(), heading_rad * range_m)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RangeBias {
    pub sigma_m: u16,
    pub since: Cycle,
}
