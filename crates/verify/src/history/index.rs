//! The zero-based indexes of cycles and nodes.

use trackmesh_types::NodeId;

/// The index of a cycle within a run.
pub type Step = u32;

/// Returns the index of `node` in vectors that hold one value for each node.
pub fn to_index(node: NodeId) -> usize {
    usize::from(node.0).wrapping_sub(1)
}
