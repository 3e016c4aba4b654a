//! Computes the digests that a view of one picture must have.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, GeoPoint, Picture, Scope};

use crate::{
    history::{History, View},
    promises::{Case, Example, Tally, ViolationKind},
    recording::{ClientId, compute_context_digest, compute_track_digest},
};

pub type ClientView<'a> = (ClientId, &'a View);

/// Returns the views whose scope `is_selected` accepts, by the picture that they claim to be of.
pub fn index_views(
    history: &History,
    is_selected: impl Fn(Scope) -> bool,
) -> BTreeMap<(Cycle, Scope), Vec<ClientView<'_>>> {
    let mut views = BTreeMap::<_, Vec<_>>::new();
    for (&client, record) in &history.radar_clients {
        for view in record.views.iter().filter(|view| is_selected(view.record.scope)) {
            views.entry((view.record.cycle, view.record.scope)).or_default().push((client, view));
        }
    }
    views
}

pub struct ViewDigests {
    tracks: Vec<(GeoPoint, u64)>,
    pub context_digest: u64,
}

impl ViewDigests {
    pub fn new(picture: &Picture) -> Self {
        let tracks = picture.tracks.iter().map(|t| (t.position.into(), compute_track_digest(t)));
        Self { tracks: tracks.collect(), context_digest: compute_context_digest(picture) }
    }

    pub fn has_equal_tracks(&self, View { record, .. }: &View) -> bool {
        let tracks = self.tracks.iter().filter(|t| record.area.is_none_or(|a| a.contains(t.0)));
        tracks.map(|&(_, digest)| digest).fold(0, u64::wrapping_add) == record.track_digest
    }
}

/// Counts one violation of `client` in `view`. `problem` continues a sentence about the view.
pub fn add_view_case(
    history: &History,
    tally: &mut Tally,
    kind: ViolationKind,
    (client, view): ClientView,
    problem: impl FnOnce() -> String,
) {
    let (cycle, server) = (view.record.cycle, view.record.server);
    tally.add_case(Case::new(kind, view.time_s as u32, client), |case| {
        let message = format!(
            "client {client} got cycle {cycle} from radar {server} at {:.3} s, {}",
            view.time_s,
            problem()
        );
        Example { cycle, ..Example::new(history, case, message) }
    });
}
