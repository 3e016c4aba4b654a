//! Follows the pictures of the node for one client.

use std::{
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{future::BoxFuture, stream};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};
use trackmesh_types::{Area, Changes, Cursor, Cycle, Publication, Scope, TrackOrigin};
use trackmesh_wire::stream::{MAX_LIVE_AGE, StreamFrame, StreamHeader};

use crate::{
    backlog::{Answer, Slot, lock_mutex},
    changes::collect_changes,
    encodings::{Format, TiledPicture, View},
    error::ApiError,
    hub::{Hub, Priority, Subscription},
    job::run_job,
    position::{Position, Relation},
    snapshot::Snapshot,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(600);

/// Which pictures a client wants, and in which form.
#[derive(Clone, Copy)]
pub struct Selection {
    pub format: Format,
    pub area: Area,
    pub position: Position,
    pub is_global_only: bool,
}

impl Selection {
    pub fn get_priority(&self) -> Priority {
        match (self.format, self.area) {
            (Format::Binary, None) => Priority::High,
            (Format::Binary, Some(_)) => Priority::Medium,
            _ => Priority::Low,
        }
    }
}

/// Selects and encodes the pictures of one client.
pub struct PictureStream {
    hub: Arc<Hub>,
    selection: Selection,
    subscription: Subscription,
    pictures: watch::Receiver<()>,
    slot: Slot<Arc<TiledPicture>>,
    max_age: Duration,
    /// The picture that the client holds differs from that of this node for the same cycle.
    has_base_mismatch: bool,
    /// The newest picture at the time of a request with `after`. If that picture is renumbered
    /// and the client may have it, the client waits for the next one.
    initial_snapshot: Weak<Snapshot>,
    /// For a client without a picture, this read has to complete before the first global picture is sent.
    confirmation: Option<BoxFuture<'static, ()>>,
}

impl PictureStream {
    /// Starts after `selection.position`.
    pub fn new(hub: Arc<Hub>, mut selection: Selection) -> Self {
        let mut initial_snapshot = None;
        if let Position::After { cycle, served, .. } = &mut selection.position {
            let newest = hub.find_newest(selection.area);
            *served = (lock_mutex(&hub.served_numbers).find_range(*cycle))
                .filter(|range| newest.as_ref().is_some_and(|it| it.picture.scope == range.scope));
            initial_snapshot =
                newest.filter(|it| served.is_none_or(|range| range.last >= it.picture.cycle));
        }
        Self {
            confirmation: matches!(selection.position, Position::Start)
                .then(|| Box::pin(confirm_newest_picture(hub.clone(), selection.area)) as _),
            selection,
            subscription: Subscription::new(hub.clone(), selection.area),
            pictures: hub.watch_pictures(selection.get_priority()),
            slot: hub.backlog.create_slot(),
            max_age: MAX_LIVE_AGE,
            has_base_mismatch: false,
            initial_snapshot: initial_snapshot.as_ref().map_or_else(Weak::new, Arc::downgrade),
            hub,
        }
    }

    /// Starts with a delta against the global picture of `cycle`, if this node has it with `checksum`.
    pub async fn set_base(&mut self, cycle: Cycle, checksum: u32) -> Result<(), ApiError> {
        let Some(base) = self.hub.find_recent_picture(cycle) else { return Ok(()) };
        // The checksum of a large picture would block a thread that serves other clients.
        let area = self.selection.area;
        let base = run_job(move || Ok((base.compute_checksum(area) == checksum).then_some(base)));
        let base = base.await?;
        self.has_base_mismatch = base.is_none();
        self.slot.start_answer(None, base);
        Ok(())
    }

    /// Also accepts the newest picture if it is no longer live.
    pub fn accept_any_age(&mut self) {
        self.max_age = Duration::MAX;
    }

    /// Returns the next answer and its picture, or `None` after one heartbeat interval without one.
    pub async fn wait_for_picture(
        &mut self,
    ) -> Result<Option<(Answer, Arc<TiledPicture>)>, ApiError> {
        let scope = self.hub.get_newest().map(|newest| newest.picture.scope);
        self.subscription.renew(self.selection.position.get_sequence(scope));
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            self.pictures.mark_unchanged();
            let newest = self.hub.find_newest(self.selection.area);
            let selected = newest.and_then(|newest| Some((self.select_picture(&newest)?, newest)));
            let changed = timeout_at(deadline, self.pictures.changed());
            let result = match (selected, &mut self.confirmation) {
                (Some((cursor, _)), Some(confirmation)) if cursor.scope == Scope::Global => {
                    tokio::select! {
                        () = confirmation => {
                            self.confirmation = None;
                            continue;
                        }
                        result = changed => result,
                    }
                }
                (Some((cursor, snapshot)), _) => {
                    drop(changed);
                    let answer = self.advance_to(&snapshot, cursor).await?;
                    return Ok(Some((answer, snapshot.encodings.tiled.clone())));
                }
                (None, _) => changed.await,
            };
            if !matches!(result, Ok(Ok(()))) {
                return Ok(None);
            }
        }
    }

    /// Returns the cursor after `snapshot`, if the client gets that picture.
    fn select_picture(&self, snapshot: &Arc<Snapshot>) -> Option<Cursor> {
        let (Selection { position, is_global_only, .. }, id) = (self.selection, snapshot.get_id());
        let is_ready = match position.relate_to(id, &snapshot.change_log) {
            Relation::Continuous(after) | Relation::Ambiguous(after) => !snapshot.needs_pull(after),
            Relation::Unrelated if id.scope == Scope::Global => {
                position.find_partition().is_none_or(|(_, start)| !snapshot.needs_pull(start))
            }
            Relation::Unrelated | Relation::First => true,
        };
        let is_selected = is_ready
            && (id.scope == Scope::Global || !is_global_only)
            && snapshot.get_age() <= self.max_age
            && !(id.is_renumbered() && self.initial_snapshot.as_ptr() == Arc::as_ptr(snapshot));
        position.compute_next(id).filter(|_| is_selected)
    }

    async fn advance_to(
        &mut self,
        snapshot: &Snapshot,
        cursor: Cursor,
    ) -> Result<Answer, ApiError> {
        let (Selection { format, area, position, .. }, picture) =
            (self.selection, &snapshot.picture);
        let mut changes = match position.relate_to(snapshot.get_id(), &snapshot.change_log) {
            Relation::First => snapshot.encodings.get_own_changes().clone(),
            Relation::Unrelated => collect_reset(snapshot, position),
            Relation::Continuous(after) => collect_changes(&self.hub, snapshot, after).await?,
            Relation::Ambiguous(after) => {
                Changes { reset: true, ..collect_changes(&self.hub, snapshot, after).await? }
            }
        };
        changes.reset |= std::mem::take(&mut self.has_base_mismatch);
        changes.cursor = Some(cursor);
        self.hub.record_answer(snapshot.get_id(), cursor);
        let base = (self.slot.take_base()).filter(|base| {
            (base.picture.epoch, base.picture.scope) == (picture.epoch, picture.scope)
        });
        (self.selection.position, self.confirmation) = (Position::Cursor(cursor), None);
        // From now on, every picture that is selected was published while the client was waiting.
        self.accept_any_age();
        Ok(snapshot.encodings.prepare_answer(View { format, area, changes, base }).await?)
    }

    /// Returns the next bytes of the stream, or `None` if it has to be closed.
    async fn wait_for_chunk(&mut self) -> Option<io::Result<Bytes>> {
        if let Some(chunk) = self.slot.take_chunk() {
            return Some(chunk);
        }
        let is_binary = self.selection.format == Format::Binary;
        match self.wait_for_picture().await.ok()? {
            Some((answer, picture)) => {
                self.slot.start_answer(Some(answer), is_binary.then_some(picture));
                self.slot.take_chunk()
            }
            None if is_binary => Some(Ok(encode_heartbeat(&self.hub))),
            None => Some(Ok(Bytes::from_static(b"\n"))),
        }
    }

    /// Returns an endless body. It is polled only when the client has taken the previous chunk, so
    /// a slow client skips to the newest picture.
    pub fn into_body(self) -> Body {
        Body::from_stream(stream::unfold(self, |mut pictures| async {
            Some((pictures.wait_for_chunk().await?, pictures))
        }))
    }
}

/// Returns the reset for a client at `position`, of another scope or epoch than `publication`. A client
/// that leaves a partition also gets the links to its IDs from the global pictures that it has skipped.
fn collect_reset(publication: &Publication, position: Position) -> Changes {
    let (picture, mut changes) = (&publication.picture, Changes::from_reset(&publication.picture));
    let Some((Scope::Partial { since, .. }, start)) = position.find_partition() else {
        return changes;
    };
    let entries = publication.change_log.iterate_entries(since.min(start), picture).skip(1);
    changes.origins.extend(entries.flat_map(|entry| &entry.changes.origins).filter(
        |(id, origin)| {
            matches!(origin, TrackOrigin::Replaces(_)) && picture.find_track(*id).is_some()
        },
    ));
    changes.origins.sort_by_key(|&(id, _)| id);
    changes
}

/// Completes once the newest picture is no older than any that a client had at the first poll.
async fn confirm_newest_picture(hub: Arc<Hub>, area: Area) {
    hub.wait_for_read(area).await;
}

/// Returns an endless body with a heartbeat at once, for each new picture, and at each interval.
pub fn build_heartbeat_body(hub: Arc<Hub>) -> Body {
    let mut pictures = hub.watch_pictures(Priority::High);
    pictures.mark_changed();
    Body::from_stream(stream::unfold((hub, pictures), |(hub, mut pictures)| async {
        timeout(HEARTBEAT_INTERVAL, pictures.changed()).await.unwrap_or(Ok(())).ok()?;
        Some((io::Result::Ok(encode_heartbeat(&hub)), (hub, pictures)))
    }))
}

fn encode_heartbeat(hub: &Hub) -> Bytes {
    let header = StreamHeader::Heartbeat(hub.get_newest().map(|newest| newest.to_announcement()));
    StreamFrame { header, body: &[] }.encode().into()
}
