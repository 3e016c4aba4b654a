//! The inputs of a coordinator in one cycle.

use super::{view::View, zone::Zone};
use crate::policy::LocalState;

/// What a coordinator knows besides its own state.
pub(super) struct Context<'a> {
    pub local: &'a LocalState,
    pub view: &'a View,
    pub zone: &'a Zone,
    /// `None` until the first totals arrive.
    pub nominal_load: Option<f64>,
    pub mean_load: f64,
    pub max_head_count: usize,
}
