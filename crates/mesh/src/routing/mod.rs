//! Hellos, advertisements, routes and the choice of next hops.

pub mod advertisements;
pub mod advertising;
pub mod attempt;
pub mod density;
pub mod discovery;
pub mod hello;
pub mod hello_body;
pub mod hello_schedule;
pub mod jamming;
pub mod link_length;
pub mod next_hop;
pub mod offers;
pub mod part;
pub mod redundancy;
pub mod routes;
pub mod state;
