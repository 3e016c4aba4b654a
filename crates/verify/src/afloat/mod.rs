//! The promises to the clients on radars, each within its box.
//!
//! A global view must equal the saved cycles, which the other checks judge. A partial view must
//! equal the other views of its partition and cycle, and hold the due targets of its box.

mod partial_views;
mod saved_views;
mod service;
mod view_digests;

pub use partial_views::PartialViewChecker;
pub use saved_views::check_saved_views;
pub use service::check_service;
