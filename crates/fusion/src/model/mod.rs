//! The models of targets and sensors, and the fusion and the score that follow from them.

pub mod domain;
pub mod fuse;
pub mod gap;
pub mod hull;
pub mod motion;
pub mod score;
pub mod slant;
