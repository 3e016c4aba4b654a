//! Sockets, timers and configuration of one node process.
