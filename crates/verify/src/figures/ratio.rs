//! Ratios that are `None` if their denominator is zero.

/// Returns `None` if `denominator` is zero.
pub fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

/// Returns the square root of the ratio, or `None` if `denominator` is zero.
pub fn compute_root_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| (numerator / denominator).sqrt())
}
