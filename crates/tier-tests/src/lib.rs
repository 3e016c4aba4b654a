//! This crate has only tests. They need `replication` and `archive`, and the first cannot use the second.
