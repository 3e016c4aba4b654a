//! Identifiers, time, geodesy, tracks and pictures.

mod changes;
mod edit;
mod feed;
mod frame;
mod geodesy;
mod id;
mod identity;
mod load_level;
mod picture;
mod report;
mod roster;
mod status;
mod time;
mod timeline;

pub use changes::*;
pub use edit::*;
pub use feed::*;
pub use frame::*;
pub use geodesy::*;
pub use id::*;
pub use identity::*;
pub use load_level::*;
pub use picture::*;
pub use report::*;
pub use roster::*;
pub use status::*;
pub use time::*;
pub use timeline::*;
