//! The HTTP client API and the console.
