//! Follows the pictures of the node for one client.

use std::{io, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{future::BoxFuture, stream};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};
use trackmesh_types::{Area, Changes, Cycle, Scope, covers_area};
use trackmesh_wire::stream::{MAX_LIVE_AGE, StreamFrame, StreamHeader};

use crate::{
    backlog::{Answer, Slot, lock_mutex},
    changes::collect_changes,
    connection::Connection,
    encodings::{Format, TiledPicture, View},
    error::ApiError,
    hub::{Hub, Priority, Subscription},
    snapshot::Snapshot,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(600);

/// Which pictures a client wants, and in which form.
#[derive(Clone, Copy)]
pub struct Selection {
    pub format: Format,
    pub area: Area,
    pub after: Option<Cycle>,
    /// The scope of the picture that `after` names, if it is known.
    pub after_scope: Option<Scope>,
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

/// The position of one client in the sequence of pictures.
pub struct Cursor {
    hub: Arc<Hub>,
    connection: Connection,
    selection: Selection,
    subscription: Subscription,
    pictures: watch::Receiver<()>,
    slot: Slot<Arc<TiledPicture>>,
    max_age: Duration,
    /// The picture that the client holds differs from that of this node for the same cycle.
    has_base_mismatch: bool,
    /// Without `after`, this read has to complete before the first global picture is sent.
    confirmation: Option<BoxFuture<'static, ()>>,
}

impl Cursor {
    /// Starts after `selection.after`. `base` is the cycle and the checksum of a global picture that
    /// the client holds.
    pub fn new(
        hub: Arc<Hub>,
        connection: Connection,
        selection: Selection,
        base: Option<(Cycle, u32)>,
    ) -> Self {
        let slot = hub.backlog.create_slot();
        let (base_cycle, checksum) = base.unzip();
        let mut base = base_cycle.and_then(|cycle| hub.find_recent_picture(cycle));
        let has_base_mismatch =
            base.take_if(|base| Some(base.compute_checksum(selection.area)) != checksum).is_some();
        slot.start_answer(None, base);
        Self {
            confirmation: (selection.after.is_none())
                .then(|| Box::pin(confirm_newest_picture(hub.clone(), selection.area)) as _),
            connection,
            selection,
            subscription: Subscription::new(hub.clone(), selection.area),
            pictures: hub.watch_pictures(selection.get_priority()),
            slot,
            max_age: MAX_LIVE_AGE,
            has_base_mismatch,
            hub,
        }
    }

    /// Also accepts the newest picture if it is no longer live.
    pub fn accept_any_age(&mut self) {
        self.max_age = Duration::MAX;
    }

    /// Returns the next answer and its picture, or `None` after one heartbeat interval without one.
    pub async fn wait_for_picture(
        &mut self,
    ) -> Result<Option<(Answer, Arc<TiledPicture>)>, ApiError> {
        self.subscription.renew(self.selection.after);
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            self.pictures.mark_unchanged();
            let newest = self.hub.get_newest();
            let selected = newest.filter(|snapshot| self.is_selected(snapshot));
            let changed = timeout_at(deadline, self.pictures.changed());
            let result = match (selected, &mut self.confirmation) {
                (Some(snapshot), Some(confirmation)) if snapshot.picture.scope == Scope::Global => {
                    tokio::select! {
                        () = confirmation => {
                            self.confirmation = None;
                            continue;
                        }
                        result = changed => result,
                    }
                }
                (Some(snapshot), _) => {
                    drop(changed);
                    let answer = self.advance_to(&snapshot).await?;
                    return Ok(Some((answer, snapshot.encodings.tiled.clone())));
                }
                (None, _) => changed.await,
            };
            if !matches!(result, Ok(Ok(()))) {
                return Ok(None);
            }
        }
    }

    fn is_selected(&self, snapshot: &Snapshot) -> bool {
        Some(snapshot.picture.cycle) > self.selection.after
            && (snapshot.picture.scope == Scope::Global || !self.selection.is_global_only)
            && covers_area(snapshot.area, self.selection.area)
            && snapshot.get_age() <= self.max_age
            && (self.selection.after).is_none_or(|after| {
                !snapshot.needs_pull(after) || self.is_scope_change(after, snapshot)
            })
    }

    /// Returns whether the client's picture of cycle `after` may have another scope than `snapshot`.
    fn is_scope_change(&self, after: Cycle, snapshot: &Snapshot) -> bool {
        match self.selection.after_scope {
            Some(scope) => scope != snapshot.picture.scope,
            None => {
                lock_mutex(&self.hub.scopes).has_served_other_scope(snapshot.picture.scope, after)
            }
        }
    }

    async fn advance_to(&mut self, snapshot: &Snapshot) -> Result<Answer, ApiError> {
        let Selection { format, area, after, after_scope, .. } = self.selection;
        let picture = &snapshot.picture;
        let mut changes = match after {
            None => snapshot.encodings.get_own_changes().clone(),
            Some(after) if self.is_scope_change(after, snapshot) => Changes::from_reset(picture),
            Some(after) => collect_changes(&self.hub, snapshot, after).await?,
        };
        {
            let (client, mut scopes) =
                ((self.connection.peer, format), lock_mutex(&self.hub.scopes));
            // Such a reset keeps every end since `after`, in case the scope has not changed.
            changes.reset |= after.filter(|_| after_scope.is_none()).is_some_and(|after| {
                scopes.may_come_from_other_scope(client, after, picture.scope, &changes)
            });
            scopes.record_delivery(client, picture.cycle);
        }
        changes.reset |= std::mem::take(&mut self.has_base_mismatch)
            || after
                .is_some_and(|after| snapshot.change_log.may_be_abandoned(picture.scope, after));
        let base = self.slot.take_base().filter(|base| base.picture.scope == picture.scope);
        (self.selection.after, self.confirmation) = (Some(picture.cycle), None);
        self.selection.after_scope = Some(picture.scope);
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
        Body::from_stream(stream::unfold(self, |mut cursor| async {
            Some((cursor.wait_for_chunk().await?, cursor))
        }))
    }
}

/// Completes once the newest picture is no older than any that a client had at the first poll.
async fn confirm_newest_picture(hub: Arc<Hub>, area: Area) {
    let read = async { while hub.read_newest(area).await.is_err() {} };
    // On a slow radio every read times out. A radar requests each picture after it got the previous
    // one, so the second from now is as new.
    let pulls = async {
        let (mut pictures, mut pull_count) = (hub.watch_pictures(Priority::High), 0);
        while pull_count < 2 && pictures.changed().await.is_ok() {
            let scope = hub.get_newest().map(|newest| newest.picture.scope);
            pull_count += u32::from(scope == Some(Scope::Global));
        }
    };
    tokio::select! {
        () = read => {}
        () = pulls, if hub.history.is_none() => {}
    }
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
