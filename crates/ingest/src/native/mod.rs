//! The native feed, whose sensor sends whole track lists.

mod input;
mod receiver;

pub use self::{input::ListInput, receiver::ListReceiver};
