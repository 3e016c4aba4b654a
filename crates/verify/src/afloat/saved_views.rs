//! A global view equals one saved cycle in all of its box, and its client learns of every end.

use std::io;

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, EndReason, Scope, TrackId};

use super::view_digests::{ViewDigests, add_view_case, index_views};
use crate::{
    history::{History, View},
    promises::{Promises, Tally, ViolationKind, saved_cycles},
    recording::{ClientId, PictureStore},
};

type SavedEnds = FxHashMap<TrackId, (Cycle, EndReason)>;

pub fn check_saved_views(
    history: &History,
    store: &mut PictureStore,
    clock_tolerance_s: f64,
    promises: &mut Promises,
) -> io::Result<()> {
    let mut views = index_views(history, |scope| scope == Scope::Global);
    if views.is_empty() {
        return Ok(());
    }
    let mut ends = SavedEnds::default();
    let mut last_cycle = None;
    for (&(cycle, _), &digest) in &history.read_backs {
        let Some(digest) = digest.filter(|&d| last_cycle != Some(cycle) && store.contains(d))
        else {
            continue;
        };
        last_cycle = Some(cycle);
        let picture = store.load(digest)?;
        ends.extend(picture.ended.iter().map(|end| (end.id, (cycle, end.reason))));
        let Some(views) = views.remove(&(cycle, Scope::Global)) else { continue };
        if let Some(&(client, first)) =
            views.iter().min_by(|a, b| a.1.time_s.total_cmp(&b.1.time_s))
        {
            let delivery = first.to_delivery(digest);
            saved_cycles::check_saving(history, client, &delivery, clock_tolerance_s, promises);
        }
        let (digests, tally) = (ViewDigests::new(&picture), &mut promises.saved_cycles);
        for (client, view) in views {
            tally.checked += 1;
            let subject = if !digests.has_equal_tracks(view) {
                "tracks"
            } else if digests.context_digest != view.record.context_digest {
                "radars, beacons or time"
            } else {
                continue;
            };
            let problem = || format!("whose {subject} differ from those of the saved cycle");
            add_view_case(history, tally, ViolationKind::ViewDiffers, (client, view), problem);
        }
    }
    for views in views.into_values() {
        let problem = || "labelled global, but no replica returned that cycle".into();
        let tally = &mut promises.partial_label;
        add_view_case(history, tally, ViolationKind::FalseGlobal, views[0], problem);
    }
    for (&client, record) in &history.radar_clients {
        for [previous, view] in record.views.array_windows() {
            if [previous, view].iter().all(|view| view.record.scope == Scope::Global) {
                check_ends(history, &ends, (client, view), previous, &mut promises.no_silent_drop);
            }
        }
    }
    Ok(())
}

/// Leaving the box is no end.
fn check_ends(
    history: &History,
    ends: &SavedEnds,
    (client, view): (ClientId, &View),
    previous: &View,
    tally: &mut Tally,
) {
    tally.checked += (view.record.ended.len() + view.record.departed.len()) as u64;
    for end in &view.record.ended {
        let saved = ends.get(&end.id).filter(|&&(cycle, _)| cycle <= view.record.cycle);
        if saved.map(|&(_, reason)| reason) != Some(end.reason) {
            let problem = || format!("with the end {end:?}, but the saved cycles have {saved:?}");
            add_view_case(history, tally, ViolationKind::UntrueEndReason, (client, view), problem);
        }
    }
    let has_ended = |id: &&TrackId| ends.get(id).is_some_and(|end| end.0 <= view.record.cycle);
    let missed_id = view.record.departed.iter().find(has_ended);
    if let Some(id) = missed_id.filter(|_| !previous.needs_reset(view)) {
        let problem = || format!("and was not told that ID {id} ended");
        add_view_case(history, tally, ViolationKind::EndNotDelivered, (client, view), problem);
    }
}
