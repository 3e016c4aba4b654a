//! Head election and load balancing.
