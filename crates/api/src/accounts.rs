//! Finds the account of a credential, and closes the connections of those that have become invalid.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};

use subtle::ConstantTimeEq;
use tokio::sync::Notify;
use trackmesh_types::{
    AccessState, Author, Credential, Cycle, READ_TOKEN_ACCOUNT, UserRole, WRITE_TOKEN_ACCOUNT,
};

use crate::{ApiConfig, backlog::lock_mutex, credentials::compute_token_digest};

impl ApiConfig {
    /// Returns whether `credential` needs the present users. Without `user_key`, no token file is
    /// revocable.
    pub(crate) fn is_managed(&self, credential: &Credential) -> bool {
        match credential {
            Credential::Anonymous => false,
            Credential::TokenFile { .. } => self.user_key.is_some(),
            Credential::PersonalToken { .. } | Credential::Session(_) => true,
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
    /// The newest cycle of any scope, by which sessions expire.
    pub current_cycle: Cycle,
    pub state: AccessState,
    /// A restore or a recovery may have undone a revocation, and no operator has confirmed `state`.
    pub is_suspended: bool,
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
        let user = self.state.users.iter().find(|user| user.has_token(digest))?;
        Some(Credential::PersonalToken { user_id: user.id, digest })
    }

    /// Returns `None` if `credential` is revoked or has expired.
    pub fn find_account(&self, credential: &Credential) -> Option<Account> {
        let (author, role) = self.state.users.find_account(credential, self.current_cycle)?;
        Some(Account { author, role, credential: credential.clone() })
    }
}

#[derive(Default)]
pub struct Accounts {
    saved: Mutex<SavedAccess>,
    /// By the address of its closing signal: the credential with which a connection reads.
    readers: Mutex<HashMap<usize, (Weak<Notify>, Credential)>>,
}

impl Accounts {
    pub fn set_saved(&self, cycle: Cycle, state: AccessState, is_suspended: bool) {
        *lock_mutex(&self.saved) =
            SavedAccess { cycle: Some(cycle), current_cycle: cycle, state, is_suspended };
    }

    /// Call it for each published picture, so that sessions also expire while none is saved.
    pub fn advance_cycle(&self, cycle: Cycle) {
        let mut saved = lock_mutex(&self.saved);
        saved.current_cycle = saved.current_cycle.max(cycle);
    }

    pub fn get_saved(&self) -> SavedAccess {
        lock_mutex(&self.saved).clone()
    }

    pub fn has_managed_reader(&self, config: &ApiConfig) -> bool {
        lock_mutex(&self.readers).values().any(|(_, credential)| config.is_managed(credential))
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
                && !(are_users_outdated && config.is_managed(credential));
            if !is_valid {
                closing.notify_one();
            }
            is_valid
        });
    }
}
