//! The radar, head and root roles, free of I/O.

pub mod clustering;
mod io;

pub use io::*;
