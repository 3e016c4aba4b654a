//! The history of one epoch on a root replica, and how far it is known to be complete.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use tokio::time::Instant;
use trackmesh_types::{
    Cycle, EpochId, PartialHistory, ReplicaState, ReplicaStatus, Scope, Timeline,
};

use crate::{History, HistorySummary, error::ApiError, hub::Hub, job::run_job};

/// A replica can learn that a picture is saved before its own archive has it.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// No failover leaves a longer gap between two saved pictures.
const MAX_PICTURE_GAP: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct SavedEpoch {
    pub hub: Arc<Hub>,
    pub history: Arc<dyn History>,
    /// The replica saves in this epoch. Any other is read-only, and has no majority to ask.
    pub is_current: bool,
}

pub struct SavedRange {
    pub summary: HistorySummary,
    /// No replica has the missing cycles, so none could give a more complete answer.
    pub is_unrecoverable: bool,
}

pub fn create_refill_error() -> ApiError {
    ApiError::from_unavailable("this replica is still filling in its history")
}

impl SavedEpoch {
    /// `epoch` is the parameter of that name. Without it, opens the epoch in which the replica saves.
    pub async fn open(hub: &Arc<Hub>, epoch: Option<&str>) -> Result<Self, ApiError> {
        let epoch: Option<EpochId> =
            epoch.map(str::parse).transpose().map_err(ApiError::from_bad_request)?;
        let current = (hub.history.clone())
            .ok_or_else(|| ApiError::from_not_found("only a root replica keeps saved cycles"))?;
        let Some(epoch) = epoch.filter(|&epoch| epoch != current.get_epoch()) else {
            return Ok(Self { hub: hub.clone(), history: current, is_current: true });
        };
        let history = hub.run_slow_job(move || current.open_epoch(epoch)).await?;
        let history = history.ok_or_else(|| {
            ApiError::from_not_found(format!("this replica holds no epoch {epoch}"))
        })?;
        Ok(Self { hub: hub.clone(), history, is_current: false })
    }

    /// Like `open`, for the picture of `cycle`. An earlier epoch can have it as well as the present
    /// one, which inherits cycles. With `accepts_unconfirmed`, it may be one that no majority saved.
    pub async fn open_for_cycle(
        hub: &Arc<Hub>,
        epoch: Option<&str>,
        cycle: Cycle,
        accepts_unconfirmed: bool,
    ) -> Result<Self, ApiError> {
        let current = Self::open(hub, None).await?;
        let id: Option<EpochId> =
            epoch.map(str::parse).transpose().map_err(ApiError::from_bad_request)?;
        let Some(id) = id.filter(|&id| id != current.history.get_epoch()) else {
            return Ok(current);
        };
        let find_holder = move || {
            let read_epoch = |history: &Arc<dyn History>| {
                let mut epoch = None;
                let _ = history.visit_pictures(cycle..=cycle, &mut |it| epoch = Some(it.epoch));
                epoch
            };
            let own = current.history;
            let confirmed = (own.open_epoch(id)?.filter(|it| read_epoch(it).is_some()))
                .or_else(|| (read_epoch(&own) == Some(id)).then(|| own.clone()));
            Ok(match confirmed {
                Some(history) => Some((history, true)),
                None => own
                    .open_epoch_with_tail(id)?
                    .filter(|it| read_epoch(it).is_some())
                    .zip(Some(false)),
            })
        };
        match hub.run_slow_job(find_holder).await? {
            Some((_, false)) if !accepts_unconfirmed => Err(ApiError::from_unavailable(
                "this replica cannot tell whether the cycle was saved; add unconfirmed=true to read it",
            )),
            Some((history, _)) => Ok(Self { hub: hub.clone(), history, is_current: false }),
            None => Self::open(hub, epoch).await,
        }
    }

    /// Fails if the log of the replica conflicts with another of its epoch.
    pub async fn fetch_replica_status(&self) -> Result<Option<ReplicaStatus>, ApiError> {
        if !self.is_current {
            return Ok(None);
        }
        match self.hub.fetch_status().await?.replica {
            Some(ReplicaStatus { partial_history: Some(PartialHistory::Conflicting), .. }) => {
                Err(ApiError::from_unavailable("the log of this replica conflicts with another"))
            }
            replica => Ok(replica),
        }
    }

    /// Fails unless the archive knows its gaps, because absent data otherwise proves nothing.
    pub async fn read_range(&self) -> Result<SavedRange, ApiError> {
        let is_unrecoverable = !self.is_current
            || self.wait_for_known_gaps().await? == Some(PartialHistory::Unrecoverable);
        let history = self.history.clone();
        run_job(move || Ok(SavedRange { summary: history.read_summary(), is_unrecoverable })).await
    }

    async fn wait_for_known_gaps(&self) -> Result<Option<PartialHistory>, ApiError> {
        // A voter has neither state from the commit of an entry until its own sync of it.
        let deadline = Instant::now() + ARCHIVE_TIMEOUT;
        loop {
            let replica = self.fetch_replica_status().await?.ok_or_else(create_refill_error)?;
            if replica.history_complete || replica.partial_history.is_some() {
                return Ok(replica.partial_history);
            } else if self.is_restarted_without_majority(&replica) {
                return Ok(Some(PartialHistory::Temporary));
            } else if replica.state == ReplicaState::Recovering || Instant::now() >= deadline {
                return Err(create_refill_error());
            }
            tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
        }
    }

    /// Returns whether `replica` holds saved cycles, and has no majority from which to catch up. Like
    /// the archive of one that is cut off, its own has only committed entries, and can lack the newest.
    fn is_restarted_without_majority(&self, replica: &ReplicaStatus) -> bool {
        replica.state == ReplicaState::Recovering
            && replica.leader.is_none()
            && replica.newest_saved_cycle.is_some()
            && self.hub.get_newest().is_some_and(|newest| newest.picture.scope != Scope::Global)
    }

    /// Returns the saved cycles of this replica, once they reach the last saved one up to `cycle`.
    /// A replica that lags or is cut off would otherwise take the newest ones for absent.
    pub async fn read_range_up_to(&self, cycle: Cycle) -> Result<SavedRange, ApiError> {
        let has_cycle = |range: &SavedRange, cycle| {
            range.summary.cycles.as_ref().is_some_and(|cycles| *cycles.end() >= cycle)
        };
        let range = self.read_range().await?;
        if has_cycle(&range, cycle) || !self.is_current {
            return Ok(range);
        }
        let newest = self.hub.read_newest(None).await?;
        let deadline = Instant::now() + ARCHIVE_TIMEOUT;
        while newest.picture.scope == Scope::Global && Instant::now() < deadline {
            let range = self.read_range().await?;
            if has_cycle(&range, cycle.min(newest.picture.cycle)) {
                return Ok(range);
            }
            tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
        }
        Err(ApiError::from_unavailable("this replica may lack the newest saved cycles"))
    }

    /// Limits the parameters `from` and `to` to the saved cycles. By default `to` is the newest, and
    /// `from` is `default_cycle_count` saved cycles before it.
    pub async fn resolve_cycles(
        &self,
        from: Option<u64>,
        to: Option<u64>,
        default_cycle_count: u64,
    ) -> Result<RangeInclusive<Cycle>, ApiError> {
        if from.zip(to).is_some_and(|(from, to)| from > to) {
            return Err(ApiError::from_bad_request("from must not be greater than to"));
        }
        let range = match to.or(from) {
            Some(cycle) => self.read_range_up_to(Cycle(cycle)).await?,
            None => self.read_range().await?,
        };
        let is_start_missing = range.summary.is_start_missing();
        let (first, last) =
            range.summary.cycles.map(RangeInclusive::into_inner).unwrap_or_default();
        let to = to.map_or(last, Cycle).min(last);
        let from = match from {
            Some(from) => Cycle(from),
            None => self.subtract_saved_cycles(to, default_cycle_count).await?,
        };
        if from < first && is_start_missing {
            return Err(ApiError::from_unavailable(format!(
                "this replica lacks its history before cycle {first}"
            )));
        }
        Ok(from.max(first)..=to)
    }

    /// Cycle numbers jump with a wrong clock, so their difference does not measure a range.
    pub async fn subtract_saved_cycles(
        &self,
        end: Cycle,
        cycle_count: u64,
    ) -> Result<Cycle, ApiError> {
        let history = self.history.clone();
        self.hub.run_slow_job(move || history.subtract_saved_cycles(end, cycle_count)).await
    }

    pub async fn read_timeline(&self, exact_cycles: Range<Cycle>) -> Result<Timeline, ApiError> {
        let spans_gaps = self.read_range().await?.is_unrecoverable;
        let history = self.history.clone();
        run_job(move || history.read_timeline(spans_gaps, exact_cycles)).await
    }

    /// Returns whether this replica has the pictures that the majority is saving now. Otherwise the
    /// majority can have saved a time again that its archive shows from a wrong clock.
    pub fn is_up_to_date(&self) -> bool {
        self.is_current
            && self.hub.get_newest().is_some_and(|newest| {
                newest.picture.scope == Scope::Global && newest.get_age() <= MAX_PICTURE_GAP
            })
    }
}
