//! Consensus and recovery of the root tier.
