//! Access to the channel, and delivery over one hop and from end to end.

pub mod access;
pub mod acks;
pub mod combined_frames;
pub mod custody;
pub mod driver_queue;
pub mod flights;
pub mod forwarding;
pub mod link;
pub mod link_scheduler;
pub mod load;
pub mod medium;
pub mod packet;
mod packet_acks;
pub mod part;
pub mod slots;
pub mod state;
pub mod transfer;
pub mod transfers;
pub mod transmit;
