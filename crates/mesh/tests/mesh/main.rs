//! Tests of whole meshes on a virtual radio.

mod advertisements;
mod delivery;
mod election;
mod epochs;
mod failures;
mod frame_limits;
mod network;
mod outages;
mod overhearing;
mod random_clocks;
mod sealing;
mod time;
