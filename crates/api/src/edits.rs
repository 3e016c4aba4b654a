//! Passes a change to the node, and turns its result into a response.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tokio::sync::oneshot;
use trackmesh_types::{Author, Edit, EditError, EditResult};

use crate::{EditReply, NodeRequest, error::ApiError, hub::Hub};

pub async fn send_edit(hub: &Hub, author: Author, edit: Edit) -> EditResult {
    let (sender, receiver) = oneshot::channel();
    hub.send_request(NodeRequest::Edit(author, edit, EditReply(sender)));
    receiver.await.unwrap_or(Err(EditError::Unconfirmed))
}

/// Answers `{"cycle": N}` once a majority has saved `edit`.
pub async fn submit_edit(hub: &Hub, author: Author, edit: Edit) -> Result<Response, ApiError> {
    let cycle = send_edit(hub, author, edit).await.map_err(convert_error)?;
    Ok(Json(serde_json::json!({ "cycle": cycle })).into_response())
}

pub fn convert_error(error: EditError) -> ApiError {
    match error {
        EditError::Invalid(_) => ApiError::from_bad_request(error),
        EditError::Conflict(_) => ApiError::new(StatusCode::CONFLICT, error),
        EditError::NoMajority => ApiError::from_unavailable(
            "nothing was changed: this replica is cut off from the majority, so it cannot save. \
             Use another replica, or repeat the change when the picture is global again",
        ),
        EditError::Unconfirmed => ApiError::new(StatusCode::GATEWAY_TIMEOUT, error),
    }
}
