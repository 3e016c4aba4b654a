//! Independent random streams, each named by the seed, a purpose and an index.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

#[derive(Clone, Copy)]
pub(crate) enum Stream {
    UnitMotion = 1,
    TargetMotion,
    Sensor,
    TrackNumber,
    Outage,
    FaultSelection,
    PartitionClient,
    SensorTraits,
    Detection,
    TargetSetpoints,
    Hull,
    Transponder,
    TransponderNoise,
    Receiver,
    Reception,
    RadarClient,
}

/// Mixes `value` into `key` with the finalizer of SplitMix64.
pub(crate) fn mix_key(key: u64, value: u64) -> u64 {
    let mut bits = key.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}

pub(crate) fn derive_key(seed: u64, stream: Stream, index: u64) -> u64 {
    mix_key(mix_key(seed, stream as u64), index)
}

pub(crate) fn create_rng(seed: u64, stream: Stream, index: u64) -> Pcg64Mcg {
    Pcg64Mcg::seed_from_u64(derive_key(seed, stream, index))
}

/// Maps a key to `0..1`.
pub(crate) fn to_fraction(key: u64) -> f64 {
    (key >> 11) as f64 / (1u64 << 53) as f64
}

pub(crate) fn draw_uniform(rng: &mut impl Rng, [low, high]: [f64; 2]) -> f64 {
    low + (high - low) * rng.random::<f64>()
}

pub(crate) fn draw_point(rng: &mut impl Rng, area: crate::Area) -> [f64; 2] {
    [0, 1].map(|axis| draw_uniform(rng, [area[axis], area[axis + 2]]))
}

pub(crate) fn draw_normal(rng: &mut impl Rng) -> f64 {
    rng.sample(rand_distr::StandardNormal)
}

/// Draws a whole number of steps, at least 1. Both bounds of `interval_s` are rounded up.
pub(crate) fn draw_step_count(rng: &mut impl Rng, interval_s: [f64; 2]) -> u32 {
    let [low, high] = interval_s.map(|bound_s| (bound_s.ceil() as u32).max(1));
    rng.random_range(low..=high)
}
