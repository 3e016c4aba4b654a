//! Keeps each pending change on its track, whose ID and sources can change while the change waits.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use trackmesh_types::{Area, BoundingBox, CrewChange, Picture, Scope, TrackReference, unite_areas};

use crate::{
    error::ApiError,
    hub::Hub,
    outbox::update_outbox,
    outbox_store::{Contents, Entry, Outbox},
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
    let (status, contents) = (hub.fetch_status().await?, outbox.get_contents()?);
    let find_area = |entry: &Entry| -> Option<Area> {
        let Some(reference) = &entry.change.reference else {
            // No client had read its track. The roots find it by its ID only until that expires.
            let is_recent = status.time - entry.time <= TrackReference::MAX_AGE_S;
            return (is_recent && status.scope != Some(Scope::Global)).then_some(None);
        };
        let (center, reach_m) = reference.predict_position(status.time)?;
        Some(Some(BoundingBox::from_center(center, 2.0 * (reach_m + AREA_MARGIN_M))))
    };
    let areas = contents.list_pending().filter_map(find_area);
    let Some(area) = areas.reduce(unite_areas) else { return Ok(()) };
    let picture = hub.read_newest(area).await?.picture.clone();
    update_outbox(hub, move |contents| {
        let pending = contents.entries.iter_mut().filter(|entry| entry.outcome.is_none());
        pending.for_each(|entry| follow_track(&mut entry.change, &picture));
    })
    .await
}

fn follow_track(change: &mut CrewChange, picture: &Picture) {
    let track = match &change.reference {
        Some(reference) => reference.find_track(change.track, picture),
        None => picture.find_track(change.track),
    };
    let Some(track) = track else { return };
    let (old, mut new) = (change.reference.take(), TrackReference::new(picture, track));
    let (address, first_track) = old.map_or((None, None), |old| (old.address, old.first_track));
    // A partition may not hear the transponder of the target.
    new.address = new.address.or(address);
    new.first_track = first_track.or((track.id != change.track).then_some(change.track));
    (change.track, change.reference) = (track.id, Some(new));
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, Domain, FixedPoint, MarkPatch, NodeId, Source, Track, TrackId};

    use super::*;

    #[test]
    fn a_change_without_a_reference_gets_one_and_keeps_its_first_id() {
        let build_picture = |id| {
            let track = Track {
                id: TrackId(id),
                domain: Domain::Surface,
                position: FixedPoint::default(),
                velocity_dm_s: [0; 2],
                velocity_remainder: [0; 2],
                altitude_m: None,
                accuracy_m: 10,
                age_cycles: 0,
                observation_age_s: 0,
                sources: [Source { radar: NodeId(1), boot: 1, number: 1 }].into(),
                origin: None,
                possibly: Box::default(),
                identity: None,
            };
            Picture { tracks: vec![track], ..Picture::create_empty(Cycle(id), Scope::Global) }
        };
        let (track, expected) = (TrackId(1), MarkPatch::default());
        let mut change =
            CrewChange { id: 1, author: None, track, changes: None, expected, reference: None };
        (1..=3).for_each(|id| follow_track(&mut change, &build_picture(id)));
        assert_eq!(change.track, TrackId(3));
        assert_eq!(change.reference.unwrap().first_track, Some(track));
    }
}
