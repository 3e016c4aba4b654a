//! The requests of the server to its node, and the channels for their replies.

use tokio::sync::oneshot;
use trackmesh_types::{
    Author, Authorization, BoundingBox, ChangeLog, CrewChange, Cycle, Edit, EditResult, NodeStatus,
};

/// What the server needs from its node.
#[derive(Debug)]
pub enum NodeRequest {
    /// Clients want pictures of `area`, which covers all their areas. Repeated while they do.
    Subscribe {
        area: Option<BoundingBox>,
        /// The oldest cycle since which a client needs the ends and origins.
        after: Option<Cycle>,
    },
    /// Answer with [`ApiServer::confirm_read`]. Repeated with the same ID until then.
    Read {
        request_id: u64,
        area: Option<BoundingBox>,
    },
    Status(StatusReply),
    /// An officer's change, which is valid as far as that can be told without a picture.
    Edit(Author, Option<Authorization>, Edit, EditReply),
    /// The changes of the outbox that the node is to send. Answer with [`ApiServer::record_crew_answer`].
    CrewChanges(Vec<CrewChange>),
    /// Answers [`ApiServer::read_archived_changes`] with what the archive has.
    ArchivedChanges {
        after: Cycle,
        log: ChangeLog,
    },
}

#[derive(Debug)]
pub struct StatusReply(pub(crate) oneshot::Sender<NodeStatus>);

impl StatusReply {
    pub fn send_status(self, status: NodeStatus) {
        // The client may have disconnected.
        let _ = self.0.send(status);
    }
}

#[derive(Debug)]
pub struct EditReply(pub(crate) oneshot::Sender<EditResult>);

impl EditReply {
    pub fn send_result(self, result: EditResult) {
        // The client may have disconnected.
        let _ = self.0.send(result);
    }
}
