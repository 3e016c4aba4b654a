//! The partial views of one partition and cycle agree, and hold the due targets of their boxes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use trackmesh_types::{Cycle, LocalPlane, Picture, Scope};

use super::view_digests::{ClientView, ViewDigests, add_view_case, index_views};
use crate::{
    history::{History, Step},
    matching::{Matching, PairHistory},
    promises::{Case, Example, PartitionChecker, Tally, ViolationKind, find_unresolved},
    recording::{PictureDigest, PictureStore},
    truth::{Connectivity, GRACE_CYCLES, Truth, Vantage},
    view::Scene,
};

/// The track of a target may lie outside a box unless the target is this far inside.
const MARGIN_SIGMAS: f64 = 6.0;

type PictureKey = (Cycle, Scope);

pub struct PartialViewChecker<'a> {
    history: &'a History,
    views: BTreeMap<Step, Vec<(PictureKey, Vec<ClientView<'a>>)>>,
    /// The pictures that the client of a partition got whole. The other checks judge them.
    whole_pictures: BTreeMap<PictureKey, PictureDigest>,
}

impl<'a> PartialViewChecker<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut views = BTreeMap::<_, Vec<_>>::new();
        for (key, group) in index_views(history, |scope| scope != Scope::Global) {
            // A picture with a wrong clock is compared in the step of its receipt.
            let view = group[0].1;
            let step = view.start_s.clamp(0.0, view.time_s.max(0.0)) as Step;
            views.entry(step).or_default().push((key, group));
        }
        let deliveries = history.clients.values().flat_map(|client| &client.deliveries);
        let whole_pictures = deliveries.map(|d| ((d.cycle, d.scope), d.digest)).collect();
        Self { history, views, whole_pictures }
    }

    pub fn check_step(
        &mut self,
        connectivity: &Connectivity,
        truth: &Truth,
        store: &mut PictureStore,
        tally: &mut Tally,
    ) -> io::Result<()> {
        let (history, step) = (self.history, truth.get_frame().step);
        let mut scenes = BTreeMap::new();
        for (key, views) in self.views.remove(&step).unwrap_or_default() {
            let whole_digest = self.whole_pictures.get(&key);
            let picture = match whole_digest {
                Some(&digest) => store.load(digest)?,
                None => unite_fragments(store, key, &views)?,
            };
            let digests = ViewDigests::new(&picture);
            let mut judged = BTreeMap::<_, Vec<_>>::new();
            for (client, view) in views {
                tally.checked += 1;
                if !digests.has_equal_tracks(view)
                    || whole_digest.is_some()
                        && digests.context_digest != view.record.context_digest
                {
                    let problem = || format!("which differs from other pictures of {:?}", key.1);
                    add_view_case(
                        history,
                        tally,
                        ViolationKind::ViewDiffers,
                        (client, view),
                        problem,
                    );
                }
                let server = view.record.server;
                if view.start_s == f64::from(step)
                    && !history.is_time_wrong(step)
                    && PartitionChecker::is_judged(connectivity, server, step)
                {
                    judged
                        .entry(connectivity.get_component(server, step))
                        .or_default()
                        .push((client, view));
                }
            }
            for (component, views) in judged {
                let vantage = Vantage::Partition(views[0].1.record.server);
                let scene = (scenes.entry(component))
                    .or_insert_with(|| Scene::new(history, connectivity, truth, vantage, &[]));
                if !scene.is_excused() {
                    tally
                        .count_promise("afloat", |t| check_due_targets(scene, &picture, &views, t));
                }
            }
        }
        Ok(())
    }
}

/// Returns a picture with every track that any view of `views` had.
fn unite_fragments(
    store: &mut PictureStore,
    (cycle, scope): PictureKey,
    views: &[ClientView],
) -> io::Result<Arc<Picture>> {
    let mut picture = Picture::create_empty(cycle, scope);
    for digest in views.iter().filter_map(|(_, view)| view.record.fragment).collect::<BTreeSet<_>>()
    {
        picture.tracks.extend_from_slice(&store.load(digest)?.tracks);
    }
    picture.tracks.sort_by_key(|track| track.id);
    picture.tracks.dedup_by_key(|track| track.id);
    Ok(Arc::new(picture))
}

/// Checks each due target that lies well inside the box of a view of `views`.
fn check_due_targets(scene: &Scene, picture: &Picture, views: &[ClientView], tally: &mut Tally) {
    let is_established = |radar| scene.is_established(radar);
    let matching =
        Matching::compute(picture, None, scene.truth, is_established, &mut PairHistory::default());
    for index in scene.list_due() {
        let target = &scene.truth.get_frame().targets[index];
        let margin_m = MARGIN_SIGMAS * target.compute_sigma_m(GRACE_CYCLES.into());
        let plane = LocalPlane::new(target.state.position.to_geo_point());
        let corners = [[-1.0, -1.0], [-1.0, 1.0], [1.0, -1.0], [1.0, 1.0]]
            .map(|signs| plane.unproject(signs.map(|sign| sign * margin_m)).to_geo_point());
        let shows_target = |(_, view): &&ClientView| {
            view.record.area.is_none_or(|area| corners.iter().all(|&corner| area.contains(corner)))
        };
        let Some(&(client, view)) = views.iter().find(shows_target) else { continue };
        tally.checked += 1;
        let age_cycles =
            matching.pairs.track_of_target[index].map(|i| picture.tracks[i].age_cycles);
        let is_current = |track_index: usize| {
            picture.tracks[track_index].age_cycles <= GRACE_CYCLES
                && matching.tracks[track_index].allowed.contains(&index)
        };
        let (kind, problem) = match age_cycles {
            None => (ViolationKind::MissingTarget, "has no matching track"),
            Some(_) if matching.list_tracks(index).any(is_current) => continue,
            Some(_) => (ViolationKind::TrackTooOld, "has a track that is over 3 cycles old"),
        };
        let update_step = scene.step.saturating_sub(age_cycles.unwrap_or(0));
        let ambiguous = find_unresolved(scene, index, update_step).is_some();
        let id = target.state.id;
        tally.add_case(Case { ambiguous, ..Case::new(kind, scene.step, id) }, |case| {
            let server = view.record.server;
            let message = format!("due target {id} {problem} at client {client} on radar {server}");
            Example::in_scene(scene, case, message)
        });
    }
}
