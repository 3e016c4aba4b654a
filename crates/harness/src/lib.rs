//! Runs a scenario with one process for each node.
