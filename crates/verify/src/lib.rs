//! Records a run, and checks the recording against the promises.

pub mod recording;
