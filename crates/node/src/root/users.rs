//! Authorizes each change against the users of its picture, and applies the changes of users.

use trackmesh_replication::Replica;
use trackmesh_types::{
    AuditEvent, Author, AuthorKind, Authorization, Cycle, EditError, Picture, User, UserEdit,
    UserRole, Users, find_token_file_role,
};

use super::fleet_tables::{has_user_suspension, write_user_suspension};

const MAX_USER_COUNT: usize = 2000;
const MAX_TOKEN_COUNT: usize = 16;
/// Each user can have this many logouts of unexpired sessions, whatever the others have.
const RESERVED_CLOSED_SESSION_COUNT: usize = 64;
/// Beyond its reserve, a user can log out while all users together have fewer closed sessions.
const MAX_CLOSED_SESSION_COUNT: usize = 8192;

/// Returns whether the newest saved users of `replica` may lack a revocation that a restore or a
/// recovery has lost. They admit nobody until `Edit::ConfirmUsers`.
pub fn are_users_suspended(replica: &Replica) -> bool {
    let epoch = replica.get_epoch();
    replica.is_restored()
        || replica.get_newest_saved().is_some_and(|saved| {
            has_user_suspension(&saved) || (saved.epoch != epoch && epoch.is_recovered())
        })
}

/// The root that took the edit may not yet have saved the last change of its author.
pub fn check_author(
    picture: &Picture,
    author: &Author,
    authorization: Option<&Authorization>,
) -> Result<(), EditError> {
    let users = &picture.root_state.access.users;
    let is_authorized = match authorization {
        Some(Authorization { credential, role }) => {
            let account = users.find_account(credential, picture.cycle);
            !has_user_suspension(picture)
                && account.is_some_and(|account| account.0 == *author && account.1 >= *role)
        }
        None => {
            author.kind != AuthorKind::User
                || users.find_user(&author.name).is_none_or(|user| !user.is_revoked)
        }
    };
    is_authorized.then_some(()).ok_or_else(EditError::create_unauthorized)
}

/// Also ends all sessions, because their logouts may be lost too.
pub fn confirm_users(picture: &mut Picture) -> Vec<AuditEvent> {
    if !has_user_suspension(picture) {
        return Vec::new();
    }
    write_user_suspension(picture, false);
    let users = &mut picture.root_state.access.users;
    for user in users.clone().iter() {
        let session_generation = compute_next_generation(user, picture.cycle);
        let user = User { session_generation, closed_sessions: Vec::new(), ..User::clone(user) };
        users.insert_record(user.into());
    }
    vec![AuditEvent::new("user.confirm", "all users").with_field("suspended", true, false)]
}

/// A generation that a restore has lost is not issued again.
fn compute_next_generation(user: &User, cycle: Cycle) -> u64 {
    cycle.0.max(user.session_generation + 1)
}

/// Keeps the state bounded without ending a session that has not logged out.
fn check_closed_session_count(users: &Users, user: &User, cycle: Cycle) -> Result<(), EditError> {
    let count_sessions =
        |user: &User| user.closed_sessions.iter().filter(|it| it.expiry_cycle > cycle).count();
    let has_room = count_sessions(user) < RESERVED_CLOSED_SESSION_COUNT
        || users.iter().map(|it| count_sessions(it)).sum::<usize>() < MAX_CLOSED_SESSION_COUNT;
    has_room.then_some(()).ok_or_else(|| {
        EditError::Conflict(format!(
            "the limit of {MAX_CLOSED_SESSION_COUNT} logouts in 24 hours is reached; a new password \
             ends all sessions of {}",
            user.name
        ))
    })
}

pub fn apply_user_edit(
    picture: &mut Picture,
    name: &str,
    edit: &UserEdit,
) -> Result<Vec<AuditEvent>, EditError> {
    let users = &mut picture.root_state.access.users;
    let (next_id, token_file_role) = (users.len() as u64 + 1, find_token_file_role(name));
    if token_file_role.is_some() && !matches!(edit, UserEdit::Revoke | UserEdit::Reinstate) {
        let text =
            format!("{name} is the account of a token file; it can only be revoked or reinstated");
        return Err(EditError::Invalid(text));
    }
    let existing = users.find_user(name).map(|user| User::clone(user));
    let existing = existing.or(token_file_role.map(|role| User::new(next_id, name, role)));
    let mut user = match (existing, edit) {
        (Some(_), UserEdit::Add { .. }) => Err(format!("the user {name} exists")),
        (Some(user), _) => Ok(user),
        (None, UserEdit::Add { .. }) if users.len() >= MAX_USER_COUNT => {
            Err(format!("the limit of {MAX_USER_COUNT} users is reached"))
        }
        (None, UserEdit::Add { .. }) => Ok(User::new(next_id, name, UserRole::Viewer)),
        (None, _) => Err(format!("no user has the name {name}")),
    }
    .map_err(EditError::Conflict)?;
    if let UserEdit::CloseSession(_) = edit {
        check_closed_session_count(users, &user, picture.cycle)?;
    }
    let event = change_user(&mut user, edit, picture.cycle).map_err(EditError::Conflict)?;
    if event.fields.is_empty() {
        return Ok(Vec::new());
    }
    users.insert_record(user.into());
    Ok(vec![event])
}

/// The event has no fields if the edit was already in effect, and never holds a hash.
fn change_user(user: &mut User, edit: &UserEdit, cycle: Cycle) -> Result<AuditEvent, String> {
    let old = user.clone();
    let next_generation = compute_next_generation(user, cycle);
    let create_event = |action| AuditEvent::new(action, format!("user {}", old.name));
    let event = match edit {
        UserEdit::SetPassword(_) | UserEdit::AddToken(_) if user.is_revoked => {
            return Err(format!("the user {} is revoked; reinstate it first", user.name));
        }
        UserEdit::Add { role, password } => {
            (user.role, user.password) = (*role, password.clone());
            user.session_generation = next_generation;
            create_event("user.create").with_field("role", "", role)
        }
        UserEdit::SetRole(role) => {
            user.role = *role;
            create_event("user.change").with_field("role", old.role, role)
        }
        UserEdit::SetPassword(password) => {
            (user.password, user.session_generation) = (Some(password.clone()), next_generation);
            create_event("user.change")
        }
        UserEdit::Revoke => {
            (user.is_revoked, user.password, user.tokens) = (true, None, Vec::new());
            user.session_generation = next_generation;
            create_event("user.revoke")
        }
        UserEdit::Reinstate => {
            user.is_revoked = false;
            create_event("user.reinstate")
        }
        UserEdit::AddToken(token) => {
            if user.tokens.iter().any(|known| known.label == token.label) {
                return Err(format!("the user {} has a token {}", user.name, token.label));
            } else if user.tokens.len() >= MAX_TOKEN_COUNT {
                return Err(format!(
                    "the limit of {MAX_TOKEN_COUNT} tokens is reached; delete one"
                ));
            }
            user.tokens.push(token.clone());
            create_event("token.create")
        }
        UserEdit::DeleteToken { label } => {
            let index = user.tokens.iter().position(|token| token.label == *label);
            let text = format!("the user {} has no token {label}", user.name);
            user.tokens.remove(index.ok_or(text)?);
            create_event("token.delete")
        }
        UserEdit::CloseSession(session) => {
            user.closed_sessions.retain(|known| known.expiry_cycle > cycle && known != session);
            user.closed_sessions.push(*session);
            create_event("user.logout").with_field("session", "open", "closed")
        }
    };
    let join_labels =
        |user: &User| Vec::from_iter(user.tokens.iter().map(|it| &*it.label)).join(", ");
    let (old_password, new_password) = match (&old.password, &user.password) {
        (Some(_), None) => ("set", ""),
        (None, Some(_)) => ("", "set"),
        (before, after) if before != after => ("set", "replaced"),
        _ => ("", ""),
    };
    Ok(event
        .with_field("revoked", old.is_revoked, user.is_revoked)
        .with_field("password", old_password, new_password)
        .with_field("tokens", join_labels(&old), join_labels(user)))
}

#[cfg(test)]
mod tests;
