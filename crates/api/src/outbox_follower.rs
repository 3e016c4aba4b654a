//! Keeps each pending change on its track, whose ID and sources can change while the change waits.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use trackmesh_types::{Area, BoundingBox, CrewChange, Picture, TrackReference, unite_areas};

use crate::{
    error::ApiError,
    hub::Hub,
    outbox::update_outbox,
    outbox_store::{Contents, Outbox},
};

const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond the reach of a target: covers the delay of the picture, and the neighbours of the target.
const AREA_MARGIN_M: f64 = 5000.0;

/// Has no timer while no change is pending.
pub async fn follow_tracks(hub: Arc<Hub>, outbox: Arc<Outbox>) {
    let mut contents = outbox.contents.subscribe();
    loop {
        let has_pending = |contents: &Result<Contents, _>| {
            contents.as_ref().is_ok_and(|contents| contents.list_pending().next().is_some())
        };
        if contents.wait_for(has_pending).await.is_err() {
            return;
        }
        sleep(FOLLOW_INTERVAL).await;
        if let Err(error) = update_references(&hub, &outbox).await {
            tracing::debug!(?error, "cannot follow the tracks of the pending changes");
        }
    }
}

async fn update_references(hub: &Arc<Hub>, outbox: &Outbox) -> Result<(), ApiError> {
    let (time, contents) = (hub.fetch_status().await?.time, outbox.get_contents()?);
    let find_area = |reference: &TrackReference| -> Option<Area> {
        let (center, reach_m) = reference.predict_position(time)?;
        Some(Some(BoundingBox::from_center(center, 2.0 * (reach_m + AREA_MARGIN_M))))
    };
    let references = contents.list_pending().filter_map(|entry| entry.change.reference.as_ref());
    let Some(area) = references.filter_map(find_area).reduce(unite_areas) else { return Ok(()) };
    let picture = hub.read_newest(area).await?.picture.clone();
    update_outbox(hub, move |contents| {
        let pending = contents.entries.iter_mut().filter(|entry| entry.outcome.is_none());
        pending.for_each(|entry| follow_track(&mut entry.change, &picture));
    })
    .await
}

fn follow_track(change: &mut CrewChange, picture: &Picture) {
    let reference = change.reference.as_ref();
    if let Some(track) = reference.and_then(|it| it.find_track(change.track, picture)) {
        (change.track, change.reference) = (track.id, Some(TrackReference::new(picture, track)));
    }
}
