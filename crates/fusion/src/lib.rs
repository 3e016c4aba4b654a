//! Track association, bias estimation and identity.

mod assignment;
mod estimate;
mod grid;

pub use assignment::{Candidate, solve_assignment};
pub use estimate::{
    CovarianceExt, PlaneTransform, add_prediction_error, compute_distance_squared, fuse_estimates,
    predict_estimate,
};
pub use grid::Grid;
