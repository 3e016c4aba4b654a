//! Decides which sources are of one target: the gater prunes, the evidence scores, and the
//! associator assigns.

mod assignment;
pub mod associator;
pub mod element;
pub mod evidence;
pub mod gater;
