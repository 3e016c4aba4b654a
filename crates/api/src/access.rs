//! Decides which requests and which web pages may use the API.
//!
//! On a node that requires credentials, they alone decide. Any other node is on loopback, and
//! refuses other host names and origins, so that no web page from elsewhere can read the picture.
//! Every request that changes something needs credentials, also on loopback.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use trackmesh_types::{Credential, UserRole};

use crate::{
    accounts::{Account, SavedAccess},
    connection::Connection,
    credentials::{PERSONAL_TOKEN_PREFIX, SESSION_TOKEN_PREFIX},
    error::ApiError,
    hub::Hub,
    message::CHECKSUM_HEADER,
    user_lease::{CONFIRMATION_TIMEOUT, check_user_lag, confirm_users},
};

/// The status of a root that cannot confirm its users within this time is brief.
const STATUS_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn check_access(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Response {
    let origin = request.headers().get(header::ORIGIN).cloned();
    if !hub.config.requires_credentials() && !is_from_loopback(request.headers()) {
        let message = "without a token, the Host and Origin headers must name a loopback address";
        return ApiError::new(StatusCode::FORBIDDEN, message).into_response();
    }
    let mut response = if request.method() == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, change-id"),
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, PATCH, PUT, POST, DELETE"),
            (header::ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        (StatusCode::NO_CONTENT, headers).into_response()
    } else {
        run_authorized(&hub, &connection, request, next).await.into_response()
    };
    let headers = response.headers_mut();
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if let Some(origin) = origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            HeaderValue::from_static(CHECKSUM_HEADER),
        );
    }
    response
}

/// Gives the request the extensions `Account` and `Author`.
async fn run_authorized(
    hub: &Arc<Hub>,
    connection: &Connection,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (is_read, path) = (request.method().is_safe(), request.uri().path());
    hub.accounts.set_reader(&connection.closing, None);
    if !is_read && !takes_change(hub, path) {
        let message = "nothing was changed: only a root replica takes this change";
        return Err(ApiError::from_not_found(message));
    }
    let Some(role) = find_required_role(is_read, path) else { return Ok(next.run(request).await) };
    // These show an operator why the users are missing or outdated.
    let is_diagnostic = ["/v1/status", "/metrics"].contains(&path);
    let account = authorize_request(hub, request.headers(), is_read, role, is_diagnostic).await?;
    let needs_current_users = !is_diagnostic && hub.config.is_managed(&account.credential);
    // A change gets its answer even if it revokes its own credential.
    if is_read && hub.history.is_some() && !is_diagnostic {
        hub.accounts.set_reader(&connection.closing, Some(account.credential.clone()));
    }
    request.extensions_mut().insert(account.author.clone());
    request.extensions_mut().insert(account);
    let response = next.run(request).await;
    // The request itself can have fetched the picture that shows the lag.
    if needs_current_users && is_read {
        check_user_lag(hub)?;
    }
    Ok(response)
}

/// Returns false if this root cannot tell whether `account` is revoked, or has learned that it is
/// since the start of the request.
pub async fn is_account_current(hub: &Hub, account: &Account) -> bool {
    let is_valid = |saved: SavedAccess| saved.find_account(&account.credential).is_some();
    !hub.config.is_managed(&account.credential)
        || confirm_users(hub, STATUS_CONFIRMATION_TIMEOUT).await.is_ok_and(is_valid)
}

fn takes_change(hub: &Hub, path: &str) -> bool {
    let is_of_crew = ["/v1/marks/", "/v1/outbox/"].iter().any(|prefix| path.starts_with(prefix));
    hub.history.is_some() || is_of_crew && hub.outbox.is_some()
}

fn find_required_role(is_read: bool, path: &str) -> Option<UserRole> {
    let mut segments = path.split('/').skip(2);
    Some(match (segments.next().unwrap_or_default(), segments.nth(1)) {
        ("login", _) => return None,
        // The handlers require an administrator, except for a user's own.
        ("users", Some("password" | "tokens")) => UserRole::Viewer,
        ("users" | "admin", _) => UserRole::Administrator,
        ("audit", _) => UserRole::Officer,
        ("logout" | "exports", _) => UserRole::Viewer,
        _ if is_read => UserRole::Viewer,
        _ => UserRole::Officer,
    })
}

async fn authorize_request(
    hub: &Hub,
    headers: &HeaderMap,
    is_read: bool,
    role: UserRole,
    is_diagnostic: bool,
) -> Result<Account, ApiError> {
    let (config, token) = (&hub.config, find_bearer_token(headers));
    let is_personal = token.is_some_and(|token| {
        token.starts_with(PERSONAL_TOKEN_PREFIX) || token.starts_with(SESSION_TOKEN_PREFIX)
    });
    let is_personal = is_personal && hub.history.is_some();
    let mut saved = hub.accounts.get_saved();
    let find_credential = |saved: &SavedAccess| saved.find_credential(config, token?);
    // Also a refusal needs the present users, because they may have a token that `saved` lacks.
    let needs_users = match find_credential(&saved) {
        Some(known) if is_diagnostic => is_personal && saved.find_account(&known).is_none(),
        Some(known) => config.is_managed(&known),
        None => is_personal,
    };
    if needs_users {
        saved = confirm_users(hub, CONFIRMATION_TIMEOUT).await?;
    }
    let credential = find_credential(&saved);
    let is_open = !config.requires_credentials() && !is_personal;
    let credential = credential.or(is_open.then_some(Credential::Anonymous));
    let (status, message) = match credential.as_ref().map(|it| saved.find_account(it)) {
        Some(Some(account)) if account.role >= role => return Ok(account),
        // Whoever can read an open node can read its audit log.
        Some(Some(account @ Account { credential: Credential::Anonymous, .. }))
            if is_read && role == UserRole::Officer =>
        {
            return Ok(account);
        }
        Some(Some(account)) if account.is_named_user() || role == UserRole::Administrator => {
            return Err(refuse_role(&account, role));
        }
        Some(None) => (StatusCode::UNAUTHORIZED, "the token is revoked, or has expired".into()),
        None if is_personal => (
            StatusCode::UNAUTHORIZED,
            "the token is wrong or deleted, or the roots differ in api.user_key_file".into(),
        ),
        _ if !is_read && role == UserRole::Officer && !config.has_writer() => (
            StatusCode::FORBIDDEN,
            "this node takes no changes, because it has no api.write_token_file".into(),
        ),
        _ => {
            let name = if role == UserRole::Officer { "write token" } else { "token" };
            let message =
                format!("the header `Authorization: Bearer <{name}>` is missing or wrong");
            (StatusCode::UNAUTHORIZED, message)
        }
    };
    Err(ApiError::new(status, message))
}

pub fn refuse_role(Account { author, role, .. }: &Account, required_role: UserRole) -> ApiError {
    let message =
        format!("this request needs the role {required_role}, and {} has {role}", author.name);
    ApiError::new(StatusCode::FORBIDDEN, message)
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

fn is_from_loopback(headers: &HeaderMap) -> bool {
    [header::HOST, header::ORIGIN].iter().filter_map(|name| headers.get(name)).all(|value| {
        let uri = Uri::try_from(value.as_bytes()).ok();
        uri.as_ref().and_then(Uri::host).is_some_and(|host| {
            host.eq_ignore_ascii_case("localhost")
                || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        })
    })
}
