//! Passes a change to the node, and turns its result into a response.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};
use trackmesh_types::{Author, Authorization, Cycle, Edit, EditError, EditResult};

use crate::{
    EditReply, NodeRequest, accounts::Account, connection::Connection, error::ApiError, hub::Hub,
};

const MAX_BODY_BYTES: usize = 32 << 10;
/// For the body of a request and the answer of the node, which gives up sooner.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

/// Limits the size and the duration of the requests of `routes`, and their count at one time.
pub fn limit_changes(routes: Router<Arc<Hub>>, max_count: usize) -> Router<Arc<Hub>> {
    let state = (Arc::new(Semaphore::new(max_count)), max_count);
    (routes.route_layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
        .route_layer(middleware::from_fn_with_state(state, run_limited))
}

async fn run_limited(
    State((permits, max_count)): State<(Arc<Semaphore>, usize)>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let _permit = permits.try_acquire().map_err(|_| {
        let message = format!("nothing was changed: {max_count} changes are in progress");
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, message)
    })?;
    connection.lower_priority().await;
    let response = timeout(CHANGE_TIMEOUT, next.run(request)).await;
    response.map_err(|_| convert_error(EditError::Unconfirmed))
}

pub async fn send_edit(
    hub: &Hub,
    author: Author,
    authorization: Option<Authorization>,
    edit: Edit,
) -> EditResult {
    let (sender, receiver) = oneshot::channel();
    hub.send_request(NodeRequest::Edit(author, authorization, edit, EditReply(sender)));
    receiver.await.unwrap_or(Err(EditError::Unconfirmed))
}

/// Returns the cycle in which a majority has saved `edit`. The leader checks `account` again.
pub async fn save_edit(hub: &Hub, account: Account, edit: Edit) -> Result<Cycle, ApiError> {
    let Account { author, role, credential } = account;
    let authorization =
        hub.config.is_managed(&credential).then_some(Authorization { credential, role });
    send_edit(hub, author, authorization, edit).await.map_err(convert_error)
}

/// Answers `{"cycle": N}` once a majority has saved `edit`.
pub async fn submit_edit(hub: &Hub, account: Account, edit: Edit) -> Result<Response, ApiError> {
    let cycle = save_edit(hub, account, edit).await?;
    Ok(Json(serde_json::json!({ "cycle": cycle })).into_response())
}

pub fn convert_error(error: EditError) -> ApiError {
    match error {
        _ if error == EditError::create_unauthorized() => {
            ApiError::new(StatusCode::FORBIDDEN, error)
        }
        EditError::Invalid(_) => ApiError::from_bad_request(error),
        EditError::Conflict(_) => ApiError::new(StatusCode::CONFLICT, error),
        EditError::NoMajority => ApiError::from_unavailable(
            "nothing was changed: this replica is cut off from the majority, so it cannot save. \
             Use another replica, or repeat the change when the picture is global again",
        ),
        EditError::Unconfirmed => ApiError::new(StatusCode::GATEWAY_TIMEOUT, error),
    }
}
