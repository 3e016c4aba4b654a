//! The figures of `report.json` by which policies are compared.

use serde_json::Value;

pub struct PolicyRun {
    pub policy: String,
    pub report: Value,
}

impl PolicyRun {
    pub fn count_broken_promises(&self) -> usize {
        let promises = self.report["promises"].as_object().into_iter().flatten();
        promises.filter(|(_, tally)| tally["violations"].as_u64().is_some_and(|n| n > 0)).count()
    }

    /// Returns the cycle index and the value of `key`, for each cycle that has one.
    pub fn get_series(&self, key: &str) -> Vec<(f64, f64)> {
        let cycles = self.report["cycles"].as_array().into_iter().flatten();
        cycles.filter_map(|cycle| Some((cycle["step"].as_f64()?, cycle[key].as_f64()?))).collect()
    }
}

pub struct Figure {
    pub label: &'static str,
    /// A JSON pointer into the report.
    pointer: &'static str,
    scale: f64,
    decimal_count: usize,
}

impl Figure {
    const fn new(label: &'static str, pointer: &'static str, decimal_count: usize) -> Self {
        Self { label, pointer, scale: 1.0, decimal_count }
    }

    pub fn get_value(&self, run: &PolicyRun) -> Option<f64> {
        Some(run.report.pointer(self.pointer)?.as_f64()? * self.scale)
    }

    pub fn format_value(&self, run: &PolicyRun) -> String {
        let format = |value| format!("{value:.*}", self.decimal_count);
        self.get_value(run).map_or_else(|| "-".to_owned(), format)
    }
}

pub const FIGURES: &[Figure] = &[
    Figure::new("worst max/mean load", "/promises/balance/worst_ratio", 2),
    Figure::new("heads", "/head_count", 1),
    Figure::new("head change share", "/head_change_share", 4),
    Figure::new("root input per target", "/root_input_per_target", 2),
    Figure { scale: 1e-6, ..Figure::new("MB on air per cycle", "/radio_bytes_per_cycle", 2) },
    Figure::new("busiest radio's share", "/busiest_radio_share", 2),
    Figure::new("track age p50 (ms)", "/track_age_ms/p50", 0),
    Figure::new("track age p99 (ms)", "/track_age_ms/p99", 0),
];
