//! Checks a recorded run against the promises.
