//! The radar, head and root roles, free of I/O.

mod io;

pub use io::*;
