//! The order in which the tracks of a picture are sent to a display.

use trackmesh_types::Cycle;

/// Fewer tracks than this overflow no queue, and keep the order of their IDs.
const ROTATION_STEP: usize = 32;

/// Rotates `items` by an offset that differs in each cycle.
///
/// A link that is too slow drops the end of each batch, which must not hold the same tracks twice.
pub(crate) fn rotate_items<T>(items: &mut [T], cycle: Cycle) {
    // Multiples of the golden ratio spread evenly over any number of consecutive cycles.
    let fraction = cycle.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    let step_count = (fraction * items.len().div_ceil(ROTATION_STEP) as u64) >> 32;
    items.rotate_left(step_count as usize * ROTATION_STEP);
}
