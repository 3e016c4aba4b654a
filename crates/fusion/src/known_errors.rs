//! The gross errors that a root merge knows of one radar, which that radar carries to the next one.
//!
//! The picture from which a partition starts can lack them. See `journal/known-errors.md`.

use trackmesh_types::{Alignment, Boot, Cycle, FixedPoint};

/// The default value states that the radar has no known error.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KnownErrors {
    /// The boot that has received it, and applies `correction` and `bias`.
    pub boot: Boot,
    /// The correction in the configuration of that boot. The other fields hold only with it.
    pub declared: Option<Alignment>,
    pub correction: Option<Alignment>,
    /// The estimate of the bias solver, if the prior of a new boot does not cover it.
    pub bias: Option<Alignment>,
    pub suspected_error: Option<Alignment>,
    pub displacement: Option<Displacement>,
    pub range_sigma_m: u16,
    /// The errors that it shares with the radars that it overlaps.
    pub common_heading_cdeg: i32,
    pub common_offset_m: i32,
}

/// An unresolved jump of the position of a radar.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Displacement {
    /// The position without the jump, and the cycle before the jump.
    pub origin: (FixedPoint, Cycle),
    /// The position that the radar has stated last, and the cycle of that statement.
    pub stated: (FixedPoint, Cycle),
}

impl KnownErrors {
    pub fn has_error(&self) -> bool {
        self.correction.or(self.bias).or(self.suspected_error).is_some()
            || self.displacement.is_some()
            || self.range_sigma_m > 0
    }
}
