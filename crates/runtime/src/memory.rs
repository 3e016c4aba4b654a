//! The allocator's policy for the two kinds of process: radars, and those that handle whole pictures.

use std::{ffi::c_long, time::Duration};

use libmimalloc_sys::{mi_option_set, mi_option_t};
use memmap2::MmapOptions;

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings lack a name for it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// `mi_option_minimal_purge_size`, in KiB.
const MINIMAL_PURGE_SIZE_OPTION: mi_option_t = 44;
const HUGE_PAGE_KIB: c_long = 2048;

/// The resident size is the peak since the last purge, so a longer period lets each burst add to it
/// (journal/root-memory.md).
pub(crate) const ROOT_PURGE_PERIOD: Duration = Duration::from_secs(60);

/// Keeps the memory of `prefault_heap` for longer than most runs of the test bed.
pub fn retain_freed_memory() {
    set_purge_period(Duration::from_secs(600));
}

/// Makes mimalloc return freed huge pages to the kernel once in `period`. By default it returns all
/// freed memory after 1 s, so the buffers of each cycle cause page faults again in the next one.
///
/// Call it before the process starts a thread. Radars do not, because it raises their peak memory.
#[allow(unsafe_code)]
pub(crate) fn set_purge_period(period: Duration) {
    // SAFETY: The options exist and take any value, and no other thread reads them yet.
    unsafe {
        mi_option_set(PURGE_DELAY_OPTION, period.as_millis() as c_long);
        mi_option_set(MINIMAL_PURGE_SIZE_OPTION, HUGE_PAGE_KIB);
    }
}

/// Makes mimalloc return freed memory to the kernel at once, so that the bursts of one second do not
/// add up in the peak of a radar (journal/radar-memory.md). Call it before the process starts a thread.
#[allow(unsafe_code)]
pub(crate) fn purge_immediately() {
    // SAFETY: As in `set_purge_period`.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, 0) }
}

/// Sets whether this process and its future children use huge pages. They would double the memory
/// of a radar. Without them, the lookups of a root in a large registry mostly miss the TLB.
pub fn allow_huge_pages(is_allowed: bool) {
    // A failure costs memory or time only.
    let _ = nix::sys::prctl::set_thp_disable(!is_allowed);
}

/// Has the kernel back about `byte_count` bytes of the heap now, for `retain_freed_memory` to keep.
/// In a virtual machine whose host backs memory on demand, a first access takes 3 to 10 s a GB.
pub fn prefault_heap(byte_count: usize) {
    const CHUNK_BYTES: usize = 1 << 20;
    let thread_count = std::thread::available_parallelism().map_or(1, Into::into);
    let chunk_count = byte_count / CHUNK_BYTES;
    std::thread::scope(|scope| {
        let fill_chunks = |first_index| {
            let indexes = (first_index..chunk_count).step_by(thread_count);
            scope.spawn(|| indexes.map(|_| vec![1u8; CHUNK_BYTES]).collect::<Vec<_>>())
        };
        let threads: Vec<_> = (0..thread_count.min(chunk_count)).map(fill_chunks).collect();
        // No chunk is freed before the last is filled, or its memory would serve twice.
        std::hint::black_box(threads.into_iter().map(|thread| thread.join()).collect::<Vec<_>>());
    });
}

/// Like `prefault_heap`, but returns the pages to the kernel, which gives them to other processes
/// before any that were never accessed. It takes at most half of the free memory.
pub fn prefault_free_pages(byte_count: usize) {
    let free_bytes = nix::sys::sysinfo::sysinfo().map_or(0, |info| info.ram_unused() as usize);
    let byte_count = byte_count.min(free_bytes / 2);
    let thread_count = std::thread::available_parallelism().map_or(1, Into::into);
    let map_share = || MmapOptions::new().len(byte_count / thread_count).populate().map_anon();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(map_share)).collect();
        let mappings: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
        mappings.into_iter().for_each(|mapping| drop(scope.spawn(|| drop(mapping))));
    });
}
