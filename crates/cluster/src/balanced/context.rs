//! The inputs of a coordinator in one cycle.

use trackmesh_wire::messages::zones::ZoneList;

use super::{view::View, zone::Zone};
use crate::policy::LocalState;

/// What a coordinator knows besides its own state.
pub(super) struct Context<'a> {
    pub local: &'a LocalState,
    pub view: &'a View,
    pub zone: &'a Zone,
    /// `None` unless the sink has lately sent one.
    pub zone_list: Option<&'a ZoneList>,
    /// From the totals, or from the neighbours until those arrive.
    pub nominal_load: f64,
    pub max_head_count: usize,
}
