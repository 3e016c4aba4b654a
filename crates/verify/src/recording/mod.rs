//! The run directory, which the drivers write and the checker reads.
//!
//! | path | content |
//! |---|---|
//! | `scenario.toml` | the resolved scenario |
//! | `run.json` | the [`Manifest`] |
//! | `nodes.json` | the [`NodeList`] |
//! | `events/*.log` | [`Record`]s, in any number of files with one writer each |
//! | `pictures/*.log` | each distinct picture that a client received, once |
//! | `report.json` | the result of the checker |

mod digest;
mod event_log;
mod framing;
mod manifest;
mod picture_log;
mod radio_meter;
mod recorder;
mod view;
mod view_record;

pub use digest::PictureDigest;
pub(crate) use digest::{compute_context_digest, compute_track_digest};
pub use event_log::*;
pub use framing::FORMAT_VERSION;
pub use manifest::{REPORT_FILE, *};
pub use picture_log::{PictureLog, PictureStore};
pub use radio_meter::RadioMeter;
pub use recorder::{BackgroundRecorder, PictureRecorder, Receipt};
pub use view::ViewRecorder;
pub use view_record::ViewRecord;
