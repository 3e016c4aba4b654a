//! Runs the node logic on virtual time.
