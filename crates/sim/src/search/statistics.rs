//! Exact tests on counts of seeds.

use std::f64::consts::LN_2;

/// `count` of `total` seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proportion {
    pub count: usize,
    pub total: usize,
}

fn compute_log_binomial(total: usize, count: usize) -> f64 {
    let log_factorial = |value: usize| libm::lgamma(value as f64 + 1.0);
    log_factorial(total) - log_factorial(count) - log_factorial(total - count)
}

/// Returns the probability of each value of `sample.count`, given the sum of both counts, if both
/// proportions have the same rate.
fn list_hypergeometric_masses(reference: Proportion, sample: Proportion) -> Vec<f64> {
    let count_sum = reference.count + sample.count;
    let log_divisor = compute_log_binomial(reference.total + sample.total, count_sum);
    let compute_mass = |count: usize| {
        if count_sum - count > reference.total {
            return 0.0;
        }
        let log_dividend = compute_log_binomial(sample.total, count)
            + compute_log_binomial(reference.total, count_sum - count);
        (log_dividend - log_divisor).exp()
    };
    (0..=count_sum.min(sample.total)).map(compute_mass).collect()
}

/// Returns the p-value for "the samples have higher rates than their references".
///
/// Each stratum is a reference and a sample. For one stratum this is Fisher's exact test, and for
/// several the exact Cochran-Mantel-Haenszel test.
pub fn compute_excess_p_value(strata: &[(Proportion, Proportion)]) -> f64 {
    let mut masses = vec![1.0];
    for &(reference, sample) in strata {
        let stratum_masses = list_hypergeometric_masses(reference, sample);
        let mut convolution = vec![0.0; masses.len() + stratum_masses.len() - 1];
        for (offset, stratum_mass) in stratum_masses.iter().enumerate() {
            for (sum, mass) in convolution[offset..].iter_mut().zip(&masses) {
                *sum += mass * stratum_mass;
            }
        }
        masses = convolution;
    }
    masses[strata.iter().map(|(_, sample)| sample.count).sum::<usize>()..].iter().sum()
}

/// Returns the probability that `sample.count` or more of `sample.total` seeds fail at `rate`.
pub fn compute_binomial_p_value(rate: f64, sample: Proportion) -> f64 {
    let compute_mass = |count: usize| {
        let log_mass = compute_log_binomial(sample.total, count)
            + count as f64 * rate.ln()
            + (sample.total - count) as f64 * (1.0 - rate).ln();
        log_mass.exp()
    };
    if rate >= 1.0 { 1.0 } else { (sample.count..=sample.total).map(compute_mass).sum() }
}

/// Returns the two-sided p-value for "both `counts` are equally likely to be the higher one".
pub fn compute_sign_p_value(counts: [usize; 2]) -> f64 {
    let total = counts[0] + counts[1];
    let compute_mass = |count| (compute_log_binomial(total, count) - total as f64 * LN_2).exp();
    (2.0 * (0..=counts[0].min(counts[1])).map(compute_mass).sum::<f64>()).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_stratum(counts: [usize; 4]) -> (Proportion, Proportion) {
        let [reference_count, reference_total, count, total] = counts;
        (Proportion { count: reference_count, total: reference_total }, Proportion { count, total })
    }

    #[test]
    fn a_binomial_p_value_is_the_upper_tail() {
        for (rate, count, expected) in [(0.5, 3, 5.0 / 16.0), (0.1, 4, 1e-4), (0.3, 0, 1.0)] {
            let p_value = compute_binomial_p_value(rate, Proportion { count, total: 4 });
            assert!((p_value - expected).abs() < 1e-12, "rate={rate}, count={count}");
        }
    }

    #[test]
    fn p_values_equal_the_enumerated_probabilities() {
        let cases: [(&[[usize; 4]], f64); 5] = [
            (&[[1, 4, 3, 4]], 17.0 / 70.0),
            (&[[0, 4, 4, 4]], 1.0 / 70.0),
            (&[[4, 4, 4, 4]], 1.0),
            (&[[0, 9, 1, 1], [0, 4, 1, 1]], 0.1 * 0.2),
            (&[[0, 9, 1, 1], [1, 4, 0, 1]], 1.0 - 0.9 * 0.8),
        ];
        for (counts, expected) in cases {
            let strata: Vec<_> = counts.iter().copied().map(create_stratum).collect();
            assert!((compute_excess_p_value(&strata) - expected).abs() < 1e-12, "{counts:?}");
        }
    }
}
