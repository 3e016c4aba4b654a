//! Track association, bias estimation and identity. `docs/fusion.md` states the model.
//!
//! A radar calls [`prepare_report`] and keeps a [`LabelTable`]. A head runs a [`Combiner`]. The
//! root merge runs the [`Registry`], which alone binds sources to IDs, and the [`BiasSolver`].

mod association;
mod audits;
mod bias;
mod claims;
mod combiner;
mod correction_edits;
mod drop_lapse;
mod estimate;
mod known_error_effects;
mod known_errors;
mod labels;
mod manoeuvres;
mod model;
mod own_picture;
mod prefetch;
mod prepare;
mod registry;
mod scene;
mod sensor;
mod source_log;
mod sync;
mod transponder;

pub use bias::{
    BiasSolver, BiasStatistics, REALIGNMENT_CYCLES, correct_alignment, get_bias_prior,
    reset_alignment_bias, widen_ranges,
};
pub use combiner::{Combiner, Grouping, correlate_tracks};
pub use correction_edits::{add_correction, undo_correction};
pub use drop_lapse::has_drop_lapsed;
pub use estimate::CovarianceExt;
pub use known_errors::{Displacement, KnownErrors};
pub use labels::LabelTable;
pub use manoeuvres::ManoeuvreMonitor;
pub use own_picture::build_own_picture;
pub use prepare::prepare_report;
pub use registry::{
    Backlog, MERGE_SOURCE_COUNT, MIN_PARALLEL_REQUEST_COUNT, PRIMARY_SOURCE_COUNT, Progress,
    RESTART_WINDOW_CYCLES, Registry, WorkLimits, find_birth_cycle, find_synced_cycle,
    frame_errors::FrameErrors, get_primary_count, has_new_sources, is_bulk,
};
pub use source_log::ListedSource;
pub use sync::{
    Assignment, ErrorProfile, LabelClaim, LabelCursor, LabelUpdate, PageReceipt, PageSize,
    ReportingState, Restarts, SensorState, SinkLoad, SyncRequest, TileCredit, UploadedLabel,
};
pub use transponder::{TransponderOutbox, TransponderReply, TransponderReport};
