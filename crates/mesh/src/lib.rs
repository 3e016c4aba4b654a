//! Neighbours, routes, delivery, sealing and network time.
