//! Identifiers, time, geodesy, tracks and pictures.

mod annotation_edit;
mod annotations;
mod changes;
mod edit;
mod feed;
mod frame;
mod geodesy;
mod id;
mod identity;
mod load_level;
mod picture;
mod polygon;
mod report;
mod roster;
mod status;
mod table;
mod time;
mod timeline;

pub use annotation_edit::*;
pub use annotations::*;
pub use changes::*;
pub use edit::*;
pub use feed::*;
pub use frame::*;
pub use geodesy::*;
pub use id::*;
pub use identity::*;
pub use load_level::*;
pub use picture::*;
pub use polygon::*;
pub use report::*;
pub use roster::*;
pub use status::*;
pub use table::*;
pub use time::*;
pub use timeline::*;
