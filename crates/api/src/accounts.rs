//! Finds the account of a credential, and closes the connections of those that have become invalid.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use subtle::ConstantTimeEq;
use tokio::sync::Notify;
use trackmesh_types::{
    AccessState, Author, AuthorKind, Cycle, READ_TOKEN_ACCOUNT, User, UserRole,
    WRITE_TOKEN_ACCOUNT, find_token_file_role,
};

use crate::{
    ApiConfig,
    backlog::lock_mutex,
    credentials::{Session, compute_token_digest},
};

/// A root that has just started waits this long for the present users, before it uses those of its disk.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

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

impl Credential {
    /// Returns whether it needs the present users. Without `user_key`, no token file is revocable.
    pub fn is_managed(&self, config: &ApiConfig) -> bool {
        match self {
            Self::Anonymous => false,
            Self::TokenFile { .. } => config.user_key.is_some(),
            Self::PersonalToken { .. } | Self::Session(_) => true,
        }
    }
}

/// The sender of a request, as an extension of it.
#[derive(Clone, Debug)]
pub struct Account {
    pub author: Author,
    pub role: UserRole,
    pub credential: Credential,
}

impl Account {
    pub fn is_named_user(&self) -> bool {
        matches!(self.credential, Credential::PersonalToken { .. } | Credential::Session(_))
    }
}

/// That of the newest saved picture of a root. On a radar it stays empty.
#[derive(Clone, Default)]
pub struct SavedAccess {
    pub cycle: Option<Cycle>,
    pub state: AccessState,
}

impl SavedAccess {
    /// Returns the credential that `token` is, whether or not it is still valid.
    pub fn find_credential(&self, config: &ApiConfig, token: &str) -> Option<Credential> {
        let shared =
            [(READ_TOKEN_ACCOUNT, &config.token), (WRITE_TOKEN_ACCOUNT, &config.write_token)];
        let mut files = (shared.into_iter().filter_map(|(name, it)| Some((name, it.as_ref()?))))
            .chain(config.crew_tokens.iter().map(|(name, token)| (name.as_str(), token)));
        if let Some((name, _)) = files.find(|(_, it)| token.as_bytes().ct_eq(it.as_bytes()).into())
        {
            return Some(Credential::TokenFile { account: name.to_owned() });
        }
        if let Some(session) = config.user_key.as_ref().and_then(|key| key.verify_session(token)) {
            return Some(Credential::Session(session));
        }
        // The time of a comparison of digests reveals nothing about a token.
        let digest = compute_token_digest(token);
        let user = self.state.users.iter().find(|user| has_token(user, digest))?;
        Some(Credential::PersonalToken { user_id: user.id, digest })
    }

    /// Returns `None` if `credential` is revoked or has expired.
    pub fn find_account(&self, credential: &Credential) -> Option<Account> {
        let users = &self.state.users;
        let find_user = |id, is_valid: &dyn Fn(&User) -> bool| {
            let user = users.find_record(id).filter(|user| !user.is_revoked && is_valid(user))?;
            Some((Author::new(AuthorKind::User, &user.name), user.role))
        };
        let (author, role) = match *credential {
            Credential::Anonymous => {
                (Author::new(AuthorKind::Anonymous, "anonymous"), UserRole::Viewer)
            }
            Credential::TokenFile { ref account } => {
                users.find_user(account).is_none_or(|user| !user.is_revoked).then_some(())?;
                let role = find_token_file_role(account).unwrap_or(UserRole::Officer);
                (Author::new(AuthorKind::User, account), role)
            }
            Credential::PersonalToken { user_id, digest } => {
                find_user(user_id, &|user| has_token(user, digest))?
            }
            Credential::Session(Session { user_id, generation, id }) => {
                find_user(user_id, &|user| {
                    user.session_generation == generation
                        && self.cycle < Some(id.expiry_cycle)
                        && !user.closed_sessions.contains(&id)
                })?
            }
        };
        Some(Account { author, role, credential: credential.clone() })
    }
}

fn has_token(user: &User, digest: [u8; 32]) -> bool {
    user.tokens.iter().any(|token| token.digest == digest)
}

pub struct Accounts {
    start_time: Instant,
    saved: Mutex<SavedAccess>,
    /// By the address of its closing signal: the credential with which a connection reads.
    readers: Mutex<HashMap<usize, (Weak<Notify>, Credential)>>,
}

impl Accounts {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), saved: Mutex::default(), readers: Mutex::default() }
    }

    pub fn set_saved(&self, cycle: Cycle, state: AccessState) {
        *lock_mutex(&self.saved) = SavedAccess { cycle: Some(cycle), state };
    }

    pub fn get_saved(&self) -> SavedAccess {
        lock_mutex(&self.saved).clone()
    }

    pub fn is_starting(&self) -> bool {
        self.start_time.elapsed() < CATCH_UP_TIMEOUT
    }

    /// Call it for each request, since a proxy sends those of several users on one connection.
    pub fn set_reader(&self, closing: &Arc<Notify>, credential: Option<Credential>) {
        let (mut readers, key) = (lock_mutex(&self.readers), Arc::as_ptr(closing).addr());
        match credential {
            Some(credential) => readers.insert(key, (Arc::downgrade(closing), credential)),
            None => readers.remove(&key),
        };
    }

    pub fn close_invalid_readers(&self, config: &ApiConfig, are_users_outdated: bool) {
        let saved = self.get_saved();
        lock_mutex(&self.readers).retain(|_, (closing, credential)| {
            let Some(closing) = closing.upgrade() else { return false };
            let is_valid = saved.find_account(credential).is_some()
                && !(are_users_outdated && credential.is_managed(config));
            if !is_valid {
                closing.notify_one();
            }
            is_valid
        });
    }
}
