//! Exact percentiles of durations, in whole milliseconds.

use std::collections::BTreeMap;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: u32,
    pub p99: u32,
    pub p999: u32,
    pub max: u32,
    pub samples: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Distribution {
    counts_by_ms: BTreeMap<u32, u64>,
}

impl Distribution {
    pub fn add_samples(&mut self, duration_s: f64, count: u64) {
        if count > 0 {
            *self.counts_by_ms.entry((duration_s * 1e3).round() as u32).or_default() += count;
        }
    }

    /// Returns nearest-rank percentiles, or `None` without samples.
    pub fn compute_percentiles(&self) -> Option<Percentiles> {
        let samples: u64 = self.counts_by_ms.values().sum();
        let find = |per_mille: u64| {
            let mut remaining = (samples * per_mille).div_ceil(1000);
            let mut entries = self.counts_by_ms.iter();
            entries.find_map(|(&ms, &count)| {
                remaining = remaining.saturating_sub(count);
                (remaining == 0).then_some(ms)
            })
        };
        Some(Percentiles {
            p50: find(500)?,
            p99: find(990)?,
            p999: find(999)?,
            max: find(1000)?,
            samples,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let mut distribution = Distribution::default();
        assert_eq!(distribution.compute_percentiles(), None);
        for (duration_s, count) in [(0.1, 989), (0.2, 1), (1.2, 9), (10.0, 1)] {
            distribution.add_samples(duration_s, count);
        }
        let expected = Percentiles { p50: 100, p99: 200, p999: 1200, max: 10_000, samples: 1000 };
        assert_eq!(distribution.compute_percentiles(), Some(expected));
    }
}
