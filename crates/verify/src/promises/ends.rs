//! Every ID that leaves a picture has a true reason, and every client learns of it.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, EndReason, Picture, Source, Track, TrackId};

use super::{
    Case, Example, Tally, ViolationKind, ambiguity, example::format_source,
    transponder_truth::find_transponder_target,
};
use crate::{
    matching::ResolvedTrack,
    truth::STALE_LIMIT_CYCLES,
    view::{DeliveryPair, MatchedPicture},
};

/// The cycles without data after which a track whose sources have ended is lost.
pub const RESUME_CYCLES: u64 = 5;
/// A client that is further behind than this may get a reset instead of the ends.
const MAX_SKIPPED_CYCLES: u64 = 600;

/// Returns the ends of the picture, and of any saved pictures before it that no client received.
pub fn collect_ends(matched: &MatchedPicture) -> BTreeMap<TrackId, EndReason> {
    let unseen = matched.deliveries.iter().filter(|_| !is_successor(matched));
    let ended = unseen.flat_map(|pair| &pair.current.ended).chain(&matched.picture.ended);
    ended.map(|ended| (ended.id, ended.reason)).collect()
}

/// Returns whether pictures that no client received may hold ends that no client was told,
/// because every client came to this picture from another scope.
pub fn has_unobserved_ends(matched: &MatchedPicture) -> bool {
    let is_in_scope =
        |pair: &DeliveryPair| pair.previous.is_some_and(|p| p.scope == pair.current.scope);
    !is_successor(matched) && !matched.deliveries.iter().any(is_in_scope)
}

fn is_successor(matched: &MatchedPicture) -> bool {
    matched.previous.as_ref().map(|previous| previous.cycle) == matched.picture.previous_cycle
}

struct Departure {
    id: TrackId,
    /// The first picture that held the ID, and the first that lacked it.
    first_cycle: Cycle,
    end_cycle: Cycle,
}

#[derive(Default)]
pub struct EndChecker {
    first_cycles: FxHashMap<TrackId, Cycle>,
    /// The departures that had an entry in `ended`, oldest first.
    departures: VecDeque<Departure>,
}

impl EndChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let picture = &matched.picture;
        match &matched.previous {
            Some(previous) => self.check_departures(matched, previous, tally),
            None => *self = Self::default(),
        }
        for track in &picture.tracks {
            self.first_cycles.entry(track.id).or_insert(picture.cycle);
        }
        let is_old = |entry: &mut Departure| entry.end_cycle + MAX_SKIPPED_CYCLES < picture.cycle;
        while self.departures.pop_front_if(is_old).is_some() {}
        matched.deliveries.iter().for_each(|pair| self.check_delivery(matched, pair, tally));
    }

    fn check_departures(
        &mut self,
        matched: &MatchedPicture,
        previous: &Picture,
        tally: &mut Tally,
    ) {
        let (scene, picture) = (matched.scene, &matched.picture);
        let ends = collect_ends(matched);
        let mut report = |kind, id: TrackId, problem: String| {
            tally.add_case(Case::new(kind, scene.step, id.0), |case| {
                let example = Example::in_scene(scene, case, format!("ID {id} {problem}"))
                    .with_previous_track(matched, id);
                let survivor = find_survivor(picture, &ends, id);
                survivor
                    .into_iter()
                    .fold(example, |example, track| example.with_track(matched, track))
            });
        };
        let mut departure_count = 0;
        for track in previous.tracks.iter().filter(|track| picture.find_track(track.id).is_none()) {
            departure_count += 1;
            let first_cycle = self.first_cycles.remove(&track.id).unwrap_or(previous.cycle);
            let Some(&reason) = ends.get(&track.id) else {
                if !has_unobserved_ends(matched) {
                    let problem = "left the picture without an entry in `ended`".into();
                    report(ViolationKind::IdLeftWithoutEnd, track.id, problem);
                }
                continue;
            };
            self.departures.push_back(Departure {
                id: track.id,
                first_cycle,
                end_cycle: picture.cycle,
            });
            if let Some(objection) = find_objection(matched, previous, &ends, track, reason) {
                let problem = format!("ended as {reason:?}, but {objection}");
                report(ViolationKind::UntrueEndReason, track.id, problem);
            }
        }
        for ended in picture.ended.iter().filter(|_| is_successor(matched)) {
            if previous.find_track(ended.id).is_none() {
                let problem = "ended, but the previous picture lacks it".into();
                report(ViolationKind::UntrueEndReason, ended.id, problem);
            }
        }
        tally.checked += departure_count;
    }

    /// Checks that a client learned of the end of every track that its last picture held.
    fn check_delivery(&self, matched: &MatchedPicture, pair: &DeliveryPair, tally: &mut Tally) {
        let DeliveryPair { client, previous: Some(previous), current } = *pair else { return };
        let scene = matched.scene;
        let needs_reset = previous.scope != current.scope
            || current.start_s - previous.start_s > MAX_SKIPPED_CYCLES as f64
                && !scene.history.is_time_wrong_at(previous.time_s);
        let (kind, problem) = if needs_reset {
            if current.reset {
                return;
            }
            (ViolationKind::MissingReset, format!("got no reset after {:?}", previous.scope))
        } else {
            let is_delivered = |id| current.ended.binary_search_by_key(&id, |end| end.id).is_ok();
            let mut recent =
                self.departures.iter().rev().take_while(|d| d.end_cycle > previous.cycle);
            let Some(missed) =
                recent.find(|d| d.first_cycle <= previous.cycle && !is_delivered(d.id))
            else {
                return;
            };
            let problem =
                format!("was not told that ID {} ended (reset: {})", missed.id, current.reset);
            (ViolationKind::EndNotDelivered, problem)
        };
        tally.add_case(Case::new(kind, scene.step, client), |case| {
            let message = format!(
                "client {client} had cycle {} from node {}, got this one from node {}, and {problem}",
                previous.cycle, previous.server, current.server
            );
            Example::in_scene(scene, case, message)
        });
    }
}

/// Follows the merges of `id` to a track of `picture`.
pub fn find_survivor<'a>(
    picture: &'a Picture,
    ends: &BTreeMap<TrackId, EndReason>,
    id: TrackId,
) -> Option<&'a Track> {
    let get_next = |id: &TrackId| match ends.get(id) {
        Some(&EndReason::Merged { into }) => Some(into),
        _ => None,
    };
    let mut chain = std::iter::successors(Some(id), get_next).take(ends.len() + 1);
    chain.find_map(|id| picture.find_track(id))
}

/// Returns why `reason` is untrue for `track`, which is the last state before its end.
fn find_objection(
    matched: &MatchedPicture,
    previous: &Picture,
    ends: &BTreeMap<TrackId, EndReason>,
    track: &Track,
    reason: EndReason,
) -> Option<String> {
    let (scene, picture) = (matched.scene, &matched.picture);
    let age_cycles = u64::from(track.age_cycles) + picture.cycle.cycles_since(previous.cycle);
    match reason {
        EndReason::Expired => {
            (age_cycles <= STALE_LIMIT_CYCLES).then(|| format!("is only {age_cycles} cycles old"))
        }
        EndReason::Lost if age_cycles < RESUME_CYCLES => {
            Some(format!("is only {age_cycles} cycles old"))
        }
        EndReason::Lost => {
            // A number that is in use again names another local track.
            let update_step = u64::from(scene.step).saturating_sub(age_cycles);
            let sources = &scene.truth.sources;
            let open_source = track.sources.iter().find(|&&source| {
                let is_reused = sources.find(source).is_some_and(|record| {
                    u64::from(record.first_step) > update_step + RESUME_CYCLES
                });
                sources.find_end_step(source).is_none()
                    && !is_reused
                    && !matched.matching.previously_replaced.contains(&(track.id, source))
            })?;
            Some(format!("source {} has not ended", format_source(*open_source)))
        }
        EndReason::Merged { into } => {
            let Some(survivor) = find_survivor(picture, ends, track.id) else {
                let has_ended_too = !is_successor(matched) && ends.contains_key(&into);
                return (!has_ended_too).then(|| format!("the picture lacks ID {into}"));
            };
            let [mut own, other] = [track, survivor].map(|track| {
                let mut targets = ResolvedTrack::resolve(track, scene.truth).targets;
                targets.extend(
                    find_transponder_target(scene.truth, track)
                        .filter(|_| track.sources.is_empty()),
                );
                targets
            });
            let update_step = scene.step.saturating_sub(age_cycles as u32);
            // A number that was reused after the last update meant the earlier local track.
            let sources = &scene.truth.sources;
            let is_reused = |&&source: &&Source| {
                sources.find(source).is_some_and(|record| record.first_step > update_step)
            };
            let replaced =
                track.sources.iter().filter(is_reused).filter_map(|&s| sources.find_replaced(s));
            own.extend(replaced.map(|record| record.target));
            let is_same_or_confusable = |&target| {
                other.contains(&target)
                    || ambiguity::list_confusable(scene, target, update_step)
                        .any(|confusable| other.contains(&confusable))
            };
            (!own.iter().any(is_same_or_confusable))
                .then(|| format!("track {} is a different target", survivor.id))
        }
    }
}
