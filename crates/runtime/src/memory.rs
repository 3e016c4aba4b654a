//! The allocator's policy for a process that handles whole pictures.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings lack a name for it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: c_long = 30_000;

/// Makes mimalloc keep freed memory for `PURGE_DELAY_MS`. By default it returns it to the kernel
/// after 1 s, so the buffers of each cycle cause page faults again in the next one.
///
/// Call it before the process starts a thread. Radars do not, because it raises their peak memory.
#[allow(unsafe_code)]
pub fn retain_freed_memory() {
    // SAFETY: The option exists and takes any value, and no other thread reads it yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}
