//! A client that edits the picture during a run.

use std::sync::Arc;

use trackmesh_types::{Edit, EditResult, NodeId, Picture};

pub trait Officer {
    /// Sees each picture that `node` publishes, and returns the edits to submit there, each with a
    /// request ID of its own.
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)>;

    /// A node that dies gives no result.
    fn handle_result(&mut self, request_id: u64, result: EditResult);
}
