//! The conversions between the label exchange of `trackmesh_fusion` and its wire messages.

pub mod known_errors;
pub mod reply;
pub mod request;
#[cfg(test)]
mod tests;
