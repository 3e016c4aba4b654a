//! Tests of whole meshes on a virtual radio.

mod advertisements;
mod delivery;
mod election;
mod network;
mod outages;
mod sealing;
mod time;
