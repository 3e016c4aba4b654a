//! Online estimation of each radar's heading, position and clock error, and of the true size of its
//! noise, from shared targets.
//!
//! Heads sum the normal equations of each radar's tracks against their fused groups. The root
//! solves them jointly, and each radar applies its estimate to its next report.

mod alignment;
mod parameters;
mod range_offset;
pub(crate) mod references;
pub(crate) mod registration;
pub(crate) mod rigid;
mod solver;
mod statistics;

pub(crate) use statistics::{BiasAccumulator, are_statistics_due};

pub use self::{
    alignment::{REALIGNMENT_CYCLES, correct_alignment, reset_alignment_bias, widen_ranges},
    parameters::get_bias_prior,
    solver::BiasSolver,
    statistics::BiasStatistics,
};
