//! Tests the server and the client library over loopback, against a scripted node.

mod access;
mod annotations;
mod areas;
mod client;
mod cursors;
mod forks;
mod history_gaps;
mod outbox;
mod partitions;
mod pictures;
mod support;
