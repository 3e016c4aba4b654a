//! The request handlers that log users in and out, and that list and change them.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{
        Path, State,
        rejection::{JsonRejection, PathRejection},
    },
    http::StatusCode,
    response::Response,
    routing::{get, post, put},
};
use serde::Deserialize;
use serde_json::{Value, json};
use trackmesh_formats::users_json::list_users;
use trackmesh_types::{
    AuditEvent, Author, AuthorKind, Credential, Edit, EditError, Session, SessionId, UserEdit,
    UserRole, check_revocable, parse_account_name,
};

use crate::{
    access::refuse_role,
    accounts::Account,
    audit::{read_saved_access, record_event},
    credentials::{generate_personal_token, generate_random_bytes},
    edits::{convert_error, limit_changes, save_edit, submit_edit},
    error::ApiError,
    hub::Hub,
    message::NoParameters,
    user_lease::{CONFIRMATION_TIMEOUT, confirm_users},
};

/// Longer than any watch.
const SESSION_CYCLES: u64 = 24 * 3600;
const MAX_CONCURRENT_LOGINS: usize = 256;
const MAX_CONCURRENT_CHANGES: usize = 16;

type Body<T> = Result<Json<T>, JsonRejection>;
type Names<T> = Result<Path<T>, PathRejection>;
type ChangeResult = Result<Response, ApiError>;

pub fn build_router() -> Router<Arc<Hub>> {
    let changes = Router::new()
        .route("/v1/users/{name}", put(put_user))
        .route("/v1/users/{name}/role", put(put_role))
        .route("/v1/users/{name}/revocation", put(put_revocation).delete(delete_revocation));
    // With a shared limit, a user could hold off their own revocation.
    let own_changes = Router::new()
        .route("/v1/logout", post(post_logout))
        .route("/v1/users/{name}/password", put(put_password))
        .route("/v1/users/{name}/tokens/{label}", put(put_token).delete(delete_token));
    let login = Router::new().route("/v1/login", get(get_login).post(post_login));
    limit_changes(changes, MAX_CONCURRENT_CHANGES)
        .merge(limit_changes(own_changes, MAX_CONCURRENT_CHANGES))
        .merge(limit_changes(login, MAX_CONCURRENT_LOGINS))
        .route("/v1/users", get(get_users))
}

fn parse_name(text: &str) -> Result<String, ApiError> {
    parse_account_name(text).map_err(|text| convert_error(EditError::Invalid(text)))
}

async fn get_login(State(hub): State<Arc<Hub>>, _: NoParameters) -> Json<Value> {
    Json(json!({ "enabled": hub.config.user_key.is_some() }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LoginRequest {
    name: String,
    password: String,
}

/// Needs no majority, so that officers can log in during a partition.
async fn post_login(
    State(hub): State<Arc<Hub>>,
    _: NoParameters,
    body: Body<LoginRequest>,
) -> Result<Json<Value>, ApiError> {
    let LoginRequest { name, password } = body?.0;
    let name = parse_account_name(&name).map_err(ApiError::from_bad_request)?;
    let (key, saved) = (hub.passwords.get_key()?, confirm_users(&hub, CONFIRMATION_TIMEOUT).await?);
    let user = saved.state.users.find_user(&name).map(Arc::as_ref);
    let is_valid = hub.passwords.verify_password(&name, user, password).await?;
    let user = user.filter(|_| is_valid).ok_or_else(|| {
        ApiError::new(StatusCode::UNAUTHORIZED, "the name or the password is wrong")
    })?;
    let expiry_cycle = saved.current_cycle + SESSION_CYCLES;
    let id = SessionId { expiry_cycle, nonce: u64::from_le_bytes(generate_random_bytes()) };
    let token =
        key.sign_session(Session { user_id: user.id, generation: user.session_generation, id });
    let event = AuditEvent::new("user.login", format!("user {name}"));
    record_event(&hub, Author::new(AuthorKind::User, &name), event).await?;
    Ok(Json(
        json!({ "token": token, "name": name, "role": user.role, "expiry_cycle": expiry_cycle }),
    ))
}

async fn post_logout(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    _: NoParameters,
) -> ChangeResult {
    let Credential::Session(session) = account.credential else {
        return Err(ApiError::from_bad_request("nothing was changed: the token is not a session"));
    };
    let edit =
        Edit::User { name: account.author.name.clone(), edit: UserEdit::CloseSession(session.id) };
    submit_edit(&hub, account, edit).await
}

async fn get_users(State(hub): State<Arc<Hub>>, _: NoParameters) -> Result<Json<Value>, ApiError> {
    let (saved, is_confirmed) = read_saved_access(&hub).await?;
    let users = list_users(&saved.state.users);
    Ok(Json(json!({ "cycle": saved.cycle, "confirmed": is_confirmed, "users": users })))
}

/// A request of `account` to change the user `name`.
struct UserChange {
    account: Account,
    name: String,
}

impl UserChange {
    fn from_administrator(account: Account, name: &str) -> Result<Self, ApiError> {
        if account.role < UserRole::Administrator {
            return Err(refuse_role(&account, UserRole::Administrator));
        }
        Ok(Self { account, name: parse_name(name)? })
    }

    fn from_owner_or_administrator(account: Account, name: &str) -> Result<Self, ApiError> {
        let change = Self { account, name: parse_name(name)? };
        if change.is_own() { Ok(change) } else { Self::from_administrator(change.account, name) }
    }

    fn is_own(&self) -> bool {
        self.account.is_named_user() && self.account.author.name == self.name
    }

    async fn submit_edit(self, hub: &Hub, edit: UserEdit) -> ChangeResult {
        submit_edit(hub, self.account, Edit::User { name: self.name, edit }).await
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UserRequest {
    role: UserRole,
    password: Option<String>,
}

async fn put_user(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    name: Names<String>,
    _: NoParameters,
    body: Body<UserRequest>,
) -> ChangeResult {
    let change = UserChange::from_administrator(account, &name?)?;
    let UserRequest { role, password } = body?.0;
    let password = match password {
        Some(password) => Some(hub.passwords.hash_password(password).await?),
        None => None,
    };
    change.submit_edit(&hub, UserEdit::Add { role, password }).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RoleRequest {
    role: UserRole,
}

async fn put_role(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    name: Names<String>,
    _: NoParameters,
    body: Body<RoleRequest>,
) -> ChangeResult {
    let change = UserChange::from_administrator(account, &name?)?;
    change.submit_edit(&hub, UserEdit::SetRole(body?.role)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PasswordRequest {
    password: String,
    current_password: Option<String>,
}

async fn put_password(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    name: Names<String>,
    _: NoParameters,
    body: Body<PasswordRequest>,
) -> ChangeResult {
    let change = UserChange::from_owner_or_administrator(account, &name?)?;
    let PasswordRequest { password, current_password } = body?.0;
    // An unattended console must not be enough to take over its account.
    if change.is_own() {
        let saved = hub.accounts.get_saved();
        let user = saved.state.users.find_user(&change.name).map(Arc::as_ref);
        let current_password = current_password.unwrap_or_default();
        if !hub.passwords.verify_password(&change.name, user, current_password).await? {
            let message = "nothing was changed: current_password is missing or wrong";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
    }
    let hash = hub.passwords.hash_password(password).await?;
    change.submit_edit(&hub, UserEdit::SetPassword(hash)).await
}

async fn put_revocation(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    name: Names<String>,
    _: NoParameters,
) -> ChangeResult {
    let change = UserChange::from_administrator(account, &name?)?;
    check_revocable(&change.name, hub.config.user_key.is_some())
        .map_err(EditError::Invalid)
        .map_err(convert_error)?;
    change.submit_edit(&hub, UserEdit::Revoke).await
}

async fn delete_revocation(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    name: Names<String>,
    _: NoParameters,
) -> ChangeResult {
    UserChange::from_administrator(account, &name?)?.submit_edit(&hub, UserEdit::Reinstate).await
}

async fn put_token(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    names: Names<(String, String)>,
    _: NoParameters,
) -> Result<Json<Value>, ApiError> {
    let (name, label) = names?.0;
    // Otherwise a stolen token could outlive its deletion.
    let UserChange { account, name } = match account.credential {
        Credential::Session(_) => UserChange::from_owner_or_administrator(account, &name)?,
        _ => UserChange::from_administrator(account, &name)?,
    };
    let (token, record) = generate_personal_token(parse_name(&label)?);
    let edit = Edit::User { name, edit: UserEdit::AddToken(record) };
    let cycle = save_edit(&hub, account, edit).await?;
    Ok(Json(json!({ "cycle": cycle, "token": token })))
}

async fn delete_token(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    names: Names<(String, String)>,
    _: NoParameters,
) -> ChangeResult {
    let (name, label) = names?.0;
    let change = UserChange::from_owner_or_administrator(account, &name)?;
    change.submit_edit(&hub, UserEdit::DeleteToken { label: parse_name(&label)? }).await
}
