//! Neighbours, routes, delivery, sealing and network time.

mod api;
mod mesh;

pub use api::*;
pub use mesh::Mesh;
