//! Applies a change of a user to a picture.

use trackmesh_types::{
    AuditEvent, Author, AuthorKind, Cycle, EditError, Picture, User, UserEdit, UserRole,
    find_token_file_role,
};

const MAX_USER_COUNT: usize = 2000;
const MAX_TOKEN_COUNT: usize = 16;
/// Beyond it, all sessions of the user end.
const MAX_CLOSED_SESSION_COUNT: usize = 64;

/// The root that took the edit may not yet have saved the revocation of its author.
pub fn check_author(picture: &Picture, author: &Author) -> Result<(), EditError> {
    let user = picture.root_state.access.users.find_user(&author.name);
    if author.kind == AuthorKind::User && user.is_some_and(|user| user.is_revoked) {
        return Err(EditError::Conflict(format!("the user {} is revoked", author.name)));
    }
    Ok(())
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
    // A generation that a restore has lost is not issued again.
    let next_generation = cycle.0.max(old.session_generation + 1);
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
            if user.closed_sessions.len() > MAX_CLOSED_SESSION_COUNT {
                (user.closed_sessions, user.session_generation) = (Vec::new(), next_generation);
            }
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
