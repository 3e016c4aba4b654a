//! Neighbours, routes, delivery, sealing and network time, free of I/O.
//!
//! [`Mesh`] is the interface. `docs/mesh.md` describes the protocol and the frame format.

mod api;
mod counters;
mod election;
mod event;
mod mesh;
mod peer;
mod peer_key;
mod routing;
mod session;
mod time;
mod transport;
mod view;

pub use api::*;
pub use mesh::Mesh;
pub use trackmesh_wire::messages::frame::Priority;
