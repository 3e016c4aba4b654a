//! Track association, bias estimation and identity. `docs/fusion.md` describes the rules.
//!
//! A radar calls [`prepare_report`] and keeps a [`LabelTable`]. A head runs a [`Combiner`]. The
//! root merge runs the [`Registry`], which alone binds sources to IDs, and the [`BiasSolver`].

mod assignment;
mod bias;
mod combiner;
mod crowd;
mod estimate;
mod grid;
mod information;
mod labels;
mod neighbours;
mod own_picture;
mod prepare;
mod registry;
mod sync;
mod turns;

pub use bias::{BiasSolver, BiasStatistics, get_bias_prior};
pub use combiner::Combiner;
pub use estimate::CovarianceExt;
pub use labels::LabelTable;
pub use own_picture::build_own_picture;
pub use prepare::prepare_report;
pub use registry::{Progress, Registry};
pub use sync::{LabelUpdate, SensorState, SyncRequest};
pub use turns::TurnMonitor;

use self::{
    assignment::{Candidate, solve_assignment},
    estimate::{
        PlaneTransform, add_prediction_error, compute_distance_squared, fuse_estimates,
        predict_estimate,
    },
    grid::Grid,
};
