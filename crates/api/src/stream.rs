//! Follows the pictures of the node for one client.

use std::{sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures_util::stream;
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};
use trackmesh_types::{Changes, Cycle, Picture, Scope};
use trackmesh_wire::stream::{StreamFrame, StreamHeader};

use crate::{
    area::{Area, covers_area},
    changes::collect_changes,
    connection::Connection,
    error::ApiError,
    hub::{Hub, Subscription, lock_mutex},
    snapshot::{Format, Snapshot, View},
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(600);
/// A picture that is older than this is not live, so a client waits for the next one.
const MAX_LIVE_AGE: Duration = Duration::from_millis(1500);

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

/// The position of one client in the sequence of pictures.
pub struct Cursor {
    hub: Arc<Hub>,
    connection: Connection,
    selection: Selection,
    subscription: Subscription,
    pictures: watch::Receiver<Option<Arc<Snapshot>>>,
    /// The last picture that the client got, if this node knows it.
    last_picture: Option<Arc<Picture>>,
    max_age: Duration,
}

impl Cursor {
    /// Starts after `selection.after`. `base` names a global picture that the client holds.
    pub fn new(
        hub: Arc<Hub>,
        connection: Connection,
        selection: Selection,
        base: Option<Cycle>,
    ) -> Self {
        Self {
            connection,
            selection,
            subscription: Subscription::new(hub.clone(), selection.area),
            pictures: hub.watch_pictures(),
            last_picture: base.and_then(|cycle| hub.find_recent_picture(cycle)),
            max_age: MAX_LIVE_AGE,
            hub,
        }
    }

    /// Also accepts the newest picture if it is no longer live.
    pub fn accept_any_age(&mut self) {
        self.max_age = Duration::MAX;
    }

    /// Returns the next picture, or `None` after one heartbeat interval without one.
    pub async fn wait_for_picture(&mut self) -> Result<Option<Bytes>, ApiError> {
        self.subscription.renew(self.selection.after);
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            let newest = self.pictures.borrow_and_update().clone();
            if let Some(snapshot) = newest.filter(|snapshot| self.is_selected(snapshot)) {
                return self.advance_to(&snapshot).await.map(Some);
            }
            if !matches!(timeout_at(deadline, self.pictures.changed()).await, Ok(Ok(()))) {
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

    async fn advance_to(&mut self, snapshot: &Snapshot) -> Result<Bytes, ApiError> {
        let Selection { format, area, after, after_scope, .. } = self.selection;
        let picture = &snapshot.picture;
        let mut changes = match after {
            None => Changes::from_picture(picture),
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
        let base = (self.last_picture.replace(picture.clone()))
            .filter(|last| format == Format::Binary && last.scope == picture.scope);
        self.selection.after = Some(picture.cycle);
        self.selection.after_scope = Some(picture.scope);
        // From now on, every picture that is selected was published while the client was waiting.
        self.accept_any_age();
        self.hub.encode_view(snapshot, View { format, area, changes, base }).await
    }

    /// Returns an endless body. It is polled only when the client has taken the previous frame, so
    /// a slow client skips to the newest picture.
    pub fn into_body(self) -> Body {
        Body::from_stream(stream::unfold(self, |mut cursor| async {
            let frame = match (cursor.wait_for_picture().await.ok()?, cursor.selection.format) {
                (Some(picture), _) => picture,
                (None, Format::Binary) => encode_heartbeat(cursor.hub.get_newest().as_deref()),
                (None, _) => Bytes::from_static(b"\n"),
            };
            Some((Ok::<_, std::convert::Infallible>(frame), cursor))
        }))
    }
}

/// Returns an endless body with a heartbeat at once, for each new picture, and at each interval.
pub fn build_heartbeat_body(hub: &Hub) -> Body {
    let mut pictures = hub.watch_pictures();
    pictures.mark_changed();
    Body::from_stream(stream::unfold(pictures, |mut pictures| async {
        timeout(HEARTBEAT_INTERVAL, pictures.changed()).await.unwrap_or(Ok(())).ok()?;
        let frame = encode_heartbeat(pictures.borrow_and_update().as_deref());
        Some((Ok::<_, std::convert::Infallible>(frame), pictures))
    }))
}

fn encode_heartbeat(newest: Option<&Snapshot>) -> Bytes {
    let header = StreamHeader::Heartbeat(newest.map(Snapshot::to_announcement));
    StreamFrame { header, body: &[] }.encode().into()
}
