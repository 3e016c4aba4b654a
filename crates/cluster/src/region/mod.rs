//! Cutting an area into Hilbert key ranges of equal load, and choosing a head for each.

mod bounds;
mod cut;
mod grid;
mod report;
mod selection;
mod table;
mod target;

pub(crate) use bounds::{bound_points, bound_positions, compute_distance};
pub(crate) use cut::LoadProfile;
pub(crate) use grid::{Grid, Site};
pub(crate) use report::{Candidate, LoadReport, list_candidates, predict_positions};
pub(crate) use selection::{Vacancy, select_heads};
pub(crate) use table::RangeTable;
pub(crate) use target::{LoadTarget, estimate_mean_load};
