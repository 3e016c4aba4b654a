//! Decides whether a root may admit or refuse a client by the users that it has saved.
//!
//! It may if the leader has just confirmed that no newer ones exist, or if it is in a partition. A
//! leader that cannot save confirms that by its status instead of a read. The absence of a newer
//! picture proves nothing: a root fetches one only on demand, and only if its link carries it.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trackmesh_types::{BoundingBox, Cycle, ForeignReplica, Scope};

use crate::{accounts::SavedAccess, backlog::lock_mutex, error::ApiError, hub::Hub};

/// One confirmation serves all requests within this time of its start.
const LEASE_DURATION: Duration = Duration::from_secs(1);
/// Outlasts a failover, and the forming of a partition.
pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A root that has just started finds the majority within this time, if it can reach one.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A root whose users are further behind its global picture does not wait for them.
const MAX_USER_LAG_CYCLES: u64 = 3;

fn create_outdated_error() -> ApiError {
    ApiError::from_unavailable("this root is not saving, so its users are outdated; try another")
}

/// Returns the users by which this root may decide now, or fails with 503 within `max_delay`.
pub async fn confirm_users(hub: &Hub, max_delay: Duration) -> Result<SavedAccess, ApiError> {
    if *lock_mutex(&hub.user_lease.expiry) <= Instant::now() || check_user_lag(hub).is_err() {
        timeout(max_delay, renew_lease(hub)).await.map_err(|_| create_outdated_error())??;
    }
    get_usable_users(hub)
}

fn get_usable_users(hub: &Hub) -> Result<SavedAccess, ApiError> {
    match hub.accounts.get_saved() {
        SavedAccess { cycle: None, .. } => {
            Err(ApiError::from_unavailable("this root does not have the users yet; try another"))
        }
        SavedAccess { is_suspended: true, .. } => Err(ApiError::from_unavailable(
            "a restore or a recovery may have undone revocations, so all users are suspended until \
             an operator runs `trackmesh user confirm` on a root that saves",
        )),
        saved => Ok(saved),
    }
}

async fn renew_lease(hub: &Hub) -> Result<(), ApiError> {
    loop {
        let start_time = Instant::now();
        let picture = hub.wait_for_read(Some(BoundingBox::EMPTY)).await.picture.clone();
        let saved_cycle = get_usable_users(hub)?.cycle;
        check_user_lag(hub)?;
        let is_confirmed = match picture.scope {
            Scope::Global => Some(picture.cycle) <= saved_cycle,
            Scope::Partial { .. } => may_admit_without_read(hub, saved_cycle).await?,
        };
        if is_confirmed {
            let mut expiry = lock_mutex(&hub.user_lease.expiry);
            *expiry = (*expiry).max(start_time + LEASE_DURATION);
            return Ok(());
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns whether a root that serves a partial picture may admit the users of `saved_cycle`. That
/// picture proves no partition: a node also serves its own while the global one is late.
async fn may_admit_without_read(hub: &Hub, saved_cycle: Option<Cycle>) -> Result<bool, ApiError> {
    let status = hub.fetch_status().await?;
    let Some(replica) = status.replica else { return Ok(false) };
    let is_ahead =
        |other: &ForeignReplica| other.is_saving || other.newest_saved_cycle > saved_cycle;
    Ok(match (status.scope, replica.leader) {
        (Some(Scope::Global), leader) => leader == Some(status.id),
        (None, _) => false,
        // A replica that awaits `root join` saves nothing, although it reaches the majority.
        _ if replica.epoch.foreign_replicas.iter().any(is_ahead) => false,
        // A root on a slow link loses its leader again and again.
        _ if replica.is_lagging => false,
        (_, Some(_)) => replica.idle_leader_cycle.is_some_and(|cycle| Some(cycle) <= saved_cycle),
        (_, None) => hub.user_lease.start_time.elapsed() >= DISCOVERY_TIMEOUT,
    })
}

/// Fails if this root fetches its pictures instead of saving them, as with a full disk. Fetched
/// pictures hold no users.
pub fn check_user_lag(hub: &Hub) -> Result<(), ApiError> {
    let newest = hub.get_newest().filter(|newest| newest.picture.scope == Scope::Global);
    match newest.zip(hub.accounts.get_saved().cycle) {
        Some((newest, cycle)) if newest.picture.cycle > cycle + MAX_USER_LAG_CYCLES => {
            Err(create_outdated_error())
        }
        _ => Ok(()),
    }
}
