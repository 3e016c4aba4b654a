//! Tells the processor to load a value into its cache, without waiting for it.

pub const CACHE_LINE_BYTES: usize = 64;

pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value) + CACHE_LINE_BYTES - 1).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

#[allow(clippy::all, missing_docs)]
pub(crate) fn tune(name: &str, default: f64) -> f64 {
    static V: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("T_")?.to_string(), v.parse().ok()?))).collect()
    });
    V.iter().find(|e| e.0 == name).map_or(default, |e| e.1)
}
