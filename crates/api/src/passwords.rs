//! Runs the password hash on other threads, and limits its load and the rate of guesses.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use tokio::{sync::Semaphore, time::timeout};
use trackmesh_types::{PasswordHash, User};

use crate::{ApiConfig, UserKey, backlog::lock_mutex, error::ApiError, job::run_job};

/// So logins take at most two cores and 38 MiB from the node.
const MAX_CONCURRENT_HASHES: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// A name has this many guesses at once, and then one in each `GUESS_INTERVAL`.
const GUESS_BURST: u32 = 10;
const GUESS_INTERVAL: Duration = Duration::from_secs(10);
/// Names share these by their hash, which bounds the memory and treats unknown names alike.
const BUCKET_COUNT: usize = 4096;

pub struct Passwords {
    key: Option<UserKey>,
    permits: Arc<Semaphore>,
    bucket_hasher: RandomState,
    /// The time at which each bucket is full again. Empty without `key`.
    refill_times: Mutex<Vec<Instant>>,
    failure_count: AtomicU64,
}

impl Passwords {
    pub fn new(config: &ApiConfig) -> Self {
        let bucket_count = if config.user_key.is_some() { BUCKET_COUNT } else { 0 };
        Self {
            key: config.user_key.clone(),
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_HASHES)),
            bucket_hasher: RandomState::new(),
            refill_times: Mutex::new(vec![Instant::now(); bucket_count]),
            failure_count: AtomicU64::new(0),
        }
    }

    pub fn get_key(&self) -> Result<&UserKey, ApiError> {
        let message = "this node takes no passwords, because it has no api.user_key_file";
        self.key.as_ref().ok_or_else(|| ApiError::new(StatusCode::FORBIDDEN, message))
    }

    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }

    pub async fn hash_password(&self, password: String) -> Result<PasswordHash, ApiError> {
        let result = self.run_hash(move |key| key.hash_password(&password)).await?;
        result.map_err(|text| ApiError::from_bad_request(format!("nothing was changed: {text}")))
    }

    /// `user` is `None` if no user has `name`.
    pub async fn verify_password(
        &self,
        name: &str,
        user: Option<&User>,
        password: String,
    ) -> Result<bool, ApiError> {
        let (hash, fingerprint) =
            (user.and_then(|user| user.password.clone()), self.get_key()?.get_fingerprint());
        if hash.as_ref().is_some_and(|hash| hash.key_fingerprint != fingerprint) {
            return Err(ApiError::from_unavailable(
                "the password was set with another api.user_key_file than this root has",
            ));
        }
        let index = self.bucket_hasher.hash_one(name) as usize % BUCKET_COUNT;
        self.take_guess(index, name)?;
        let result = self.run_hash(move |key| key.verify_password(&password, hash.as_ref())).await;
        if let Ok(false) = result {
            self.failure_count.fetch_add(1, Ordering::Relaxed);
            // An unknown name can be a password in the wrong field.
            tracing::warn!(user = user.map(|user| &user.name), "refused a password");
        } else {
            lock_mutex(&self.refill_times)[index] -= GUESS_INTERVAL;
        }
        result
    }

    fn take_guess(&self, index: usize, name: &str) -> Result<(), ApiError> {
        let (now, refill_time) = (Instant::now(), &mut lock_mutex(&self.refill_times)[index]);
        let next_refill_time = now.max(*refill_time) + GUESS_INTERVAL;
        if next_refill_time > now + GUESS_INTERVAL * GUESS_BURST {
            let message = format!("too many wrong passwords for {name}; wait {GUESS_INTERVAL:?}");
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
        }
        *refill_time = next_refill_time;
        Ok(())
    }

    async fn run_hash<T: Send + 'static>(
        &self,
        job: impl FnOnce(&UserKey) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let key = self.get_key()?.clone();
        let permit = timeout(QUEUE_TIMEOUT, self.permits.clone().acquire_owned())
            .await
            .map_err(|_| ApiError::from_unavailable("too many logins are in progress"))?;
        run_job(move || {
            let _permit = permit;
            Ok(job(&key))
        })
        .await
    }
}
