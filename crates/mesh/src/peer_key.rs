//! The address of a neighbour: its ID and the interface.

use trackmesh_types::{Interface, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerKey {
    pub id: NodeId,
    pub interface: Interface,
}

impl PeerKey {
    pub fn on_radio(id: NodeId) -> Self {
        Self { id, interface: Interface::Radio }
    }

    pub fn on_backbone(id: NodeId) -> Self {
        Self { id, interface: Interface::Backbone }
    }
}
