//! Tells the processor to load a value into its cache, without waiting for it.

use std::sync::Arc;

pub const CACHE_LINE_BYTES: usize = 64;

pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value) + CACHE_LINE_BYTES - 1).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

/// Loads the reference count of `list`, which precedes its items.
pub fn prefetch_reference_count<T>(list: &Arc<[T]>) {
    branches::prefetch_write_data::<_, 0>(list.as_ptr().cast::<usize>().wrapping_sub(2));
}
