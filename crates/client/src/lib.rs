//! Client library with failover between nodes.
