//! The users in JSON, without their hashes.

use serde::{Deserialize, Serialize};
use trackmesh_types::{User, UserRole, Users};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserJson {
    pub name: String,
    pub role: UserRole,
    pub revoked: bool,
    pub has_password: bool,
    /// The labels of the personal tokens.
    pub tokens: Vec<String>,
}

/// Returns them in order of name.
pub fn list_users(users: &Users) -> Vec<UserJson> {
    let convert_user = |user: &User| UserJson {
        name: user.name.clone(),
        role: user.role,
        revoked: user.is_revoked,
        has_password: user.password.is_some(),
        tokens: user.tokens.iter().map(|token| token.label.clone()).collect(),
    };
    let mut users: Vec<_> = users.iter().map(|user| convert_user(user)).collect();
    users.sort_by(|left, right| left.name.cmp(&right.name));
    users
}
