//! Hashes passwords, signs sessions, and generates personal tokens.

use argon2::{Algorithm, Argon2, Params, PasswordHasher, PasswordVerifier, Version};
use ring::{
    digest::{SHA256, digest},
    hmac,
    rand::{SystemRandom, generate},
};
use trackmesh_types::{ApiToken, Cycle, PasswordHash, Session, SessionId};

pub const PERSONAL_TOKEN_PREFIX: &str = "tmu_";
pub const SESSION_TOKEN_PREFIX: &str = "tms_";
const PASSWORD_LENGTHS: std::ops::RangeInclusive<usize> = 12..=256;

/// The secret that all roots share and no radar has. It is in neither the log nor a backup.
#[derive(Clone)]
pub struct UserKey {
    password_secret: hmac::Tag,
    session_key: hmac::Key,
    fingerprint: u32,
}

impl UserKey {
    pub fn new(secret: &[u8]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let derive_key = |purpose: &str| hmac::sign(&key, purpose.as_bytes());
        let fingerprint = *derive_key("fingerprint").as_ref().first_chunk().expect("32 bytes");
        Self {
            password_secret: derive_key("password"),
            session_key: hmac::Key::new(hmac::HMAC_SHA256, derive_key("session").as_ref()),
            fingerprint: u32::from_le_bytes(fingerprint),
        }
    }

    pub fn get_fingerprint(&self) -> u32 {
        self.fingerprint
    }

    /// The default parameters are 19 MiB and 2 passes.
    fn create_hasher(&self) -> Argon2<'_> {
        let secret = self.password_secret.as_ref();
        Argon2::new_with_secret(secret, Algorithm::Argon2id, Version::V0x13, Params::default())
            .expect("a secret of 32 bytes is within the limit")
    }

    /// Takes tens of milliseconds. Fails if the length of `password` is out of range.
    pub fn hash_password(&self, password: &str) -> Result<PasswordHash, String> {
        let length = password.chars().count();
        if !PASSWORD_LENGTHS.contains(&length) {
            let (min, max) = PASSWORD_LENGTHS.into_inner();
            return Err(format!("the password has {length} characters; expected {min} to {max}"));
        }
        let salt: [u8; 16] = generate_random_bytes();
        let hash = self.create_hasher().hash_password_with_salt(password.as_bytes(), &salt);
        let text = hash.map_err(|error| error.to_string())?.to_string();
        Ok(PasswordHash { key_fingerprint: self.fingerprint, text })
    }

    /// Takes as long without a `hash`, so that the time does not reveal whether a user exists.
    pub fn verify_password(&self, password: &str, hash: Option<&PasswordHash>) -> bool {
        let (hasher, bytes) = (self.create_hasher(), password.as_bytes());
        match hash {
            Some(hash) => hasher.verify_password(bytes, hash.text.as_str()).is_ok(),
            None => {
                let _ = std::hint::black_box(hasher.hash_password_with_salt(bytes, &[0; 16]));
                false
            }
        }
    }

    pub fn sign_session(&self, Session { user_id, generation, id }: Session) -> String {
        let fields = [user_id, generation, id.expiry_cycle.0, id.nonce].map(u64::to_le_bytes);
        let tag = hmac::sign(&self.session_key, fields.as_flattened());
        format!("{SESSION_TOKEN_PREFIX}{}{}", hex::encode(fields.as_flattened()), hex::encode(tag))
    }

    /// Returns `None` unless `token` has the signature of this key.
    pub fn verify_session(&self, token: &str) -> Option<Session> {
        let bytes = hex::decode(token.strip_prefix(SESSION_TOKEN_PREFIX)?).ok()?;
        let (fields, tag) = bytes.split_first_chunk::<32>()?;
        hmac::verify(&self.session_key, fields, tag).ok()?;
        let [user_id, generation, expiry, nonce] =
            std::array::from_fn(|index| u64::from_le_bytes(fields.as_chunks().0[index]));
        Some(Session { user_id, generation, id: SessionId { expiry_cycle: Cycle(expiry), nonce } })
    }
}

/// Returns a new token, and what the roots keep of it.
pub fn generate_personal_token(label: String) -> (String, ApiToken) {
    let token = format!("{PERSONAL_TOKEN_PREFIX}{}", hex::encode(generate_random_bytes::<32>()));
    let digest = compute_token_digest(&token);
    (token, ApiToken { label, digest })
}

pub fn compute_token_digest(token: &str) -> [u8; 32] {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub fn generate_random_bytes<const N: usize>() -> [u8; N] {
    generate(&SystemRandom::new()).expect("the operating system has random bytes").expose()
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    #[test]
    fn a_hash_confirms_its_password_only_with_its_key() {
        let (key, password) = (UserKey::new(b"first"), "blåbær syltetøy");
        let hash = key.hash_password(password).unwrap();
        assert!(hash.text.starts_with("$argon2id$v=19$m=19456,t=2,p=1$"), "{hash:?}");
        assert!(key.verify_password(password, Some(&hash)));
        assert!(!key.verify_password("blåbær syltetøy ", Some(&hash)));
        assert!(!key.verify_password(password, None));
        assert!(!UserKey::new(b"second").verify_password(password, Some(&hash)));
        assert_ne!(key.hash_password(password).unwrap(), hash);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn only_an_unchanged_session_token_is_accepted(
            [user_id, generation, expiry, nonce] in any::<[u64; 4]>(),
            index in 0..132usize,
            replacement in "[0-9a-f]{0,2}|[^A-F]",
        ) {
            let key = UserKey::new(b"first");
            let id = SessionId { expiry_cycle: Cycle(expiry), nonce };
            let session = Session { user_id, generation, id };
            let token = key.sign_session(session);
            prop_assert_eq!(key.verify_session(&token), Some(session));
            prop_assert_eq!(UserKey::new(b"second").verify_session(&token), None);
            let mut changed = token.clone();
            changed.replace_range(index..=index, &replacement);
            prop_assert_eq!(key.verify_session(&changed).is_some(), changed == token);
        }
    }
}
