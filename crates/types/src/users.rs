//! The named users of the API, and the changes to them.
//!
//! Log entries hold `User` in postcard: a new field changes the archive format.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Author, AuthorKind, Cycle, Record, Table};

const MAX_NAME_LENGTH: usize = 64;
/// The accounts of `api.token_file` and `api.write_token_file`. They exist without being added.
pub const READ_TOKEN_ACCOUNT: &str = "token-file";
pub const WRITE_TOKEN_ACCOUNT: &str = "write-token-file";

/// Each role includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UserRole {
    Viewer,
    Officer,
    Administrator,
}

impl fmt::Display for UserRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Viewer => "viewer",
            Self::Officer => "officer",
            Self::Administrator => "administrator",
        })
    }
}

/// A user is never removed, so a name in the audit log always means the same one.
pub type Users = Table<Arc<User>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User {
    pub id: u64,
    pub name: String,
    pub role: UserRole,
    pub is_revoked: bool,
    pub password: Option<PasswordHash>,
    pub tokens: Vec<ApiToken>,
    /// Part of the signature of each session, so a change of it ends them all.
    pub session_generation: u64,
    /// The sessions that have logged out and have not expired.
    pub closed_sessions: Vec<SessionId>,
}

impl User {
    pub fn new(id: u64, name: &str, role: UserRole) -> Self {
        Self {
            id,
            name: name.to_owned(),
            role,
            is_revoked: false,
            password: None,
            tokens: Vec::new(),
            session_generation: 0,
            closed_sessions: Vec::new(),
        }
    }

    pub fn has_token(&self, digest: [u8; 32]) -> bool {
        self.tokens.iter().any(|token| token.digest == digest)
    }
}

impl Record for User {
    fn get_key(&self) -> u64 {
        self.id
    }
}

impl Users {
    pub fn find_user(&self, name: &str) -> Option<&Arc<User>> {
        self.iter().find(|user| user.name == name)
    }

    /// Returns the author and the role of `credential`, or `None` if it is revoked, or has expired
    /// by `cycle`.
    pub fn find_account(
        &self,
        credential: &Credential,
        cycle: Cycle,
    ) -> Option<(Author, UserRole)> {
        let find_user = |id, is_valid: &dyn Fn(&User) -> bool| {
            let user = self.find_record(id).filter(|user| !user.is_revoked && is_valid(user))?;
            Some((Author::new(AuthorKind::User, &user.name), user.role))
        };
        match *credential {
            Credential::Anonymous => {
                Some((Author::new(AuthorKind::Anonymous, "anonymous"), UserRole::Viewer))
            }
            Credential::TokenFile { ref account } => {
                self.find_user(account).is_none_or(|user| !user.is_revoked).then_some(())?;
                let role = find_token_file_role(account).unwrap_or(UserRole::Officer);
                Some((Author::new(AuthorKind::User, account), role))
            }
            Credential::PersonalToken { user_id, digest } => {
                find_user(user_id, &|user| user.has_token(digest))
            }
            Credential::Session(Session { user_id, generation, id }) => {
                find_user(user_id, &|user| {
                    user.session_generation == generation
                        && cycle < id.expiry_cycle
                        && !user.closed_sessions.contains(&id)
                })
            }
        }
    }
}

/// What a client has presented. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credential {
    /// The node is on loopback, and requires none for reading.
    Anonymous,
    TokenFile {
        account: String,
    },
    PersonalToken {
        user_id: u64,
        digest: [u8; 32],
    },
    Session(Session),
}

/// What a session token states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    pub user_id: u64,
    pub generation: u64,
    pub id: SessionId,
}

/// Why a root has admitted a change. The leader saves the change only if this still holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    pub credential: Credential,
    pub role: UserRole,
}

/// Returns the role of `name` if it is the account of a token file.
pub fn find_token_file_role(name: &str) -> Option<UserRole> {
    match name {
        READ_TOKEN_ACCOUNT => Some(UserRole::Viewer),
        WRITE_TOKEN_ACCOUNT => Some(UserRole::Officer),
        _ => None,
    }
}

/// Without the user key, a root serves token files also while it lacks the present users. It would
/// miss their revocation, so it accepts none.
pub fn check_revocable(name: &str, has_user_key: bool) -> Result<(), String> {
    if has_user_key || find_token_file_role(name).is_none() {
        return Ok(());
    }
    Err(format!(
        "revoking {name} needs api.user_key_file on every root; set it, or replace the token file"
    ))
}

/// Returns the name of a user or a token in lower case, without surrounding white space.
pub fn parse_account_name(text: &str) -> Result<String, String> {
    let name = text.trim().to_lowercase();
    let is_valid = name.starts_with(char::is_alphanumeric)
        && name.chars().count() <= MAX_NAME_LENGTH
        && name.chars().all(|character| character.is_alphanumeric() || "._-@".contains(character));
    is_valid.then_some(name).ok_or_else(|| {
        format!(
            "{text:?} is not a name; expected 1 to {MAX_NAME_LENGTH} letters, digits and . _ - @, \
             beginning with a letter or digit"
        )
    })
}

/// Keyed with the user key of the roots, without which it allows no guess of the password.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PasswordHash {
    pub key_fingerprint: u32,
    /// In the PHC string format, which names the algorithm, its parameters and the salt.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ApiToken {
    pub label: String,
    /// The SHA-256 of the token, which is random.
    pub digest: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionId {
    pub expiry_cycle: Cycle,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserEdit {
    Add {
        role: UserRole,
        password: Option<PasswordHash>,
    },
    SetRole(UserRole),
    /// Also ends the sessions.
    SetPassword(PasswordHash),
    /// Also deletes the password and the tokens.
    Revoke,
    Reinstate,
    AddToken(ApiToken),
    DeleteToken {
        label: String,
    },
    CloseSession(SessionId),
}

/// The part of the root state that edits change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccessState {
    pub users: Users,
    pub audit: crate::AuditPage,
}

impl AccessState {
    pub fn is_empty(&self) -> bool {
        self.users.is_empty() && self.audit.records.is_empty()
    }
}
