//! Model check.
