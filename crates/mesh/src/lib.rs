//! Neighbours, routes, delivery, sealing and network time, free of I/O.
//!
//! [`Mesh`] is the interface. `docs/mesh.md` describes the protocol and the frame format.

mod access;
mod advertisements;
mod api;
mod clock;
mod counters;
mod density;
mod driver_queue;
mod election;
mod epoch_view;
mod jamming;
mod key_mismatch;
mod link;
mod link_length;
mod link_report;
mod load;
mod medium;
mod mesh;
mod offers;
mod packet;
mod packet_record;
mod peer;
mod peer_key;
mod records;
mod redundancy;
mod route_list;
mod routes;
mod seal;
mod session;
mod slots;
mod time;
mod transfer;
mod wall_votes;

pub use api::*;
pub use mesh::Mesh;
