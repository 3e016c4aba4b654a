//! The conversions between the label exchange of `trackmesh_fusion` and its wire messages.

pub mod reply;
pub mod request;
#[cfg(test)]
mod tests;
