//! Converts the registry to a picture, and a saved picture back to a registry.

use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{
    Covariance, Cycle, EndReason, EndedTrack, Estimate, GeoPoint, LocalPlane, NodeId, Picture,
    Scope, Source, Track, TrackId, TrackOrigin,
};

use super::{
    Alias, Progress, Registry,
    bindings::{Binding, find_most_frequent},
    breaks::MAX_RESTART_CYCLES,
    maintenance::Maintenance,
    radars::RadarState,
    track::{GeodeticState, TrackData, TrackState},
};
use crate::CovarianceExt;

/// A track stays for this many cycles after its last source has ended, so that it can resume.
const RESUMPTION_CYCLES: u64 = 5;
/// The limit while its radar is not heard. One cycle more would make the track a ghost.
const MAX_RESUMPTION_CYCLES: u64 = 8;
/// A partition leaves out the saved tracks that are older than this when it starts, until it has
/// data of them. Their sources may have ended without its knowledge.
const MAX_INHERITED_AGE_CYCLES: u64 = 4;
/// The creation cycle of the tracks of a saved picture, which does not hold the true one.
const INHERITED_CREATION_CYCLE: Cycle = Cycle(0);
/// A new track waits for the ends of its radars until it has had data for this many more cycles.
const MAX_HOLD_CYCLES: u64 = 3;
/// A picture holds no velocity or altitude error, so a restored track assumes these.
const RESTORED_VELOCITY_VARIANCE: f64 = 2.0;
const RESTORED_ALTITUDE_VARIANCE: f64 = 1e4;

impl Registry {
    /// Closes `cycle`, which must be later than the cycle of the last picture.
    pub fn build_picture(&mut self, cycle: Cycle) -> Picture {
        self.open_cycle = cycle;
        self.apply_pending_claims();
        self.resolve_referrals();
        self.new_ids.append(&mut self.held_ids);
        self.merge_new_tracks(cycle);
        self.resume_tracks(cycle);
        self.split_clutter_pairs(cycle);
        self.end_tracks(cycle);
        let mut tracks = Vec::with_capacity(self.tracks.len());
        let mut ending = Vec::new();
        let mut expected_count = 0;
        if let Some(plane) = &self.plane {
            tracks.extend(self.tracks.iter_mut().filter_map(|(&id, track)| {
                let is_fresh = track.data.is_some_and(|data| data.cycle >= cycle);
                track.is_awaited =
                    (is_fresh || track.awaited_cycle > cycle) && !track.sources.is_empty();
                expected_count += usize::from(track.is_awaited);
                let has_unknown_ends = |radar, cycle| {
                    !self.is_forming
                        && self.radars.get(&radar).is_some_and(|r| r.has_unknown_ends(cycle))
                };
                if !track.is_published && !is_publishable(track, cycle, has_unknown_ends) {
                    let is_new = track.created != INHERITED_CREATION_CYCLE;
                    self.held_ids.extend((is_new && is_fresh).then_some(id));
                    return None;
                }
                let published = publish_track(plane, id, track, cycle)?;
                ending.extend(track.sources_ended.map(|end_cycle| (id, end_cycle)));
                Some(published)
            }));
        }
        self.publish_anchors(&mut tracks, cycle);
        self.progress = Progress { expected_count, missing_count: expected_count, new_count: 0 };
        self.open_cycle = cycle + 1;
        self.maintenance = Maintenance::FindDoubles;
        Picture {
            cycle,
            time: cycle.start_time(),
            previous_cycle: self.last_picture_cycle.replace(cycle),
            scope: self.scope,
            tracks,
            ended: self.take_ended_tracks(),
            ending,
            roster: Default::default(),
            radars: self.list_coverage(cycle),
            next_track_id: self.next_track_id,
        }
    }

    fn end_tracks(&mut self, cycle: Cycle) {
        // The target of a merge stays for one picture, so that clients can follow the merge.
        let merge_targets: FxHashSet<TrackId> = (self.ended.iter())
            .filter_map(|(ended, _)| match ended.reason {
                EndReason::Merged { into } => self.resolve_label(into),
                EndReason::Lost | EndReason::Expired => None,
            })
            .collect();
        let ends: Vec<_> = (self.index.overdue_ids.iter())
            .filter(|id| !merge_targets.contains(id))
            .filter_map(|&id| Some((id, self.find_end_reason(self.tracks.get(&id)?, cycle)?)))
            .collect();
        for (id, reason) in ends {
            for source in self.tracks[&id].live_sources().to_vec() {
                self.unbind_source(source);
            }
            self.remove_track(id, reason);
        }
    }

    fn find_end_reason(&self, track: &TrackState, cycle: Cycle) -> Option<EndReason> {
        let Some((data, source)) = track.data.as_ref().zip(track.sources.first()) else {
            // Clients have not seen this track, so the reason goes nowhere.
            let last_cycle = track.data.map_or(track.created, |data| data.cycle);
            return (cycle.cycles_since(last_cycle) > RESUMPTION_CYCLES).then_some(EndReason::Lost);
        };
        let age_cycles = cycle.cycles_since(data.cycle);
        let radar = self.radars.get(&source.radar);
        let has_failed_to_resume = |ended: Cycle| {
            // A root merge that has skipped cycles may have missed the restart.
            let was_heard = radar.is_none_or(|radar| radar.was_heard_after(ended))
                && self.last_picture_cycle >= Some(ended + MAX_RESTART_CYCLES);
            cycle >= ended + if was_heard { RESUMPTION_CYCLES } else { MAX_RESUMPTION_CYCLES }
        };
        if age_cycles > RESUMPTION_CYCLES && track.sources_ended.is_some_and(has_failed_to_resume) {
            return Some(EndReason::Lost);
        }
        // An end that lost requests have delayed must not make a ghost, if no restart is under way.
        let delay_cycles = u64::from(track.end_delay_cycles);
        if let Some((ended, radar)) = track.sources_ended.zip(radar)
            && (1..RESUMPTION_CYCLES).contains(&delay_cycles)
            && cycle + delay_cycles >= ended + MAX_RESUMPTION_CYCLES
            && radar.has_no_restart(ended - delay_cycles)
        {
            return Some(EndReason::Lost);
        }
        (age_cycles > self.stale_limit_cycles).then_some(EndReason::Expired)
    }

    fn take_ended_tracks(&mut self) -> Vec<EndedTrack> {
        let mut ended = Vec::new();
        for (mut track, sources) in mem::take(&mut self.ended) {
            if let EndReason::Merged { into } = &mut track.reason {
                *into = self.find_successor(self.resolve_label(*into).unwrap_or(*into), &sources);
            }
            ended.push(track);
        }
        ended.sort_unstable_by_key(|track| track.id);
        ended
    }

    /// Returns `survivor`, unless other moves have left it none of the `sources` of a merged track.
    /// Then the successor is the track that has the most of them.
    fn find_successor(&self, survivor: TrackId, sources: &[Source]) -> TrackId {
        let holders: Vec<TrackId> = (sources.iter())
            .filter_map(|&source| Some(self.find_binding(source)?.id))
            .filter(|id| self.tracks[id].is_published)
            .collect();
        find_most_frequent(&holders).filter(|_| !holders.contains(&survivor)).unwrap_or(survivor)
    }

    pub(super) fn restore_picture(&mut self, picture: &Picture) {
        self.radars.extend(
            picture
                .radars
                .iter()
                .map(|radar| (radar.id, RadarState::restore(radar, picture.cycle))),
        );
        self.restore_boots(picture);
        // Fresh tracks go first: a stale one may list an ended source, or one of an earlier boot.
        let mut tracks: Vec<&Track> = picture.tracks.iter().collect();
        tracks.sort_by_key(|track| track.age_cycles);
        tracks.into_iter().for_each(|track| self.restore_track(track, picture));
        for ended in &picture.ended {
            if let EndReason::Merged { into } = ended.reason {
                self.aliases.insert(ended.id, Alias { target: Some(into), created: picture.cycle });
            }
        }
        let expected_count = picture.tracks.iter().filter(|track| !track.is_stale()).count();
        self.progress = Progress { expected_count, missing_count: expected_count, new_count: 0 };
    }

    /// Gives each radar the boot of most of its sources, by a Boyer-Moore majority vote. A live track
    /// in a crowd may still list a source of the previous boot.
    fn restore_boots(&mut self, picture: &Picture) {
        let mut votes = FxHashMap::default();
        let is_live =
            |track: &&Track| picture.ending.binary_search_by_key(&track.id, |&(id, _)| id).is_err();
        for source in picture.tracks.iter().filter(is_live).flat_map(|track| track.sources.iter()) {
            let (boot, lead) = votes.entry(source.radar).or_insert((source.boot, 0));
            if *lead == 0 {
                *boot = source.boot;
            }
            *lead += if *boot == source.boot { 1 } else { -1 };
        }
        for (radar, (boot, _)) in votes {
            self.radars.entry(radar).or_insert_with(|| RadarState::new(boot, picture.cycle)).boot =
                boot;
        }
    }

    /// Dates the restored bindings that `earlier` shows too at that picture. Otherwise a radar that
    /// has not synced since `saved` would be sent all of its labels again.
    pub fn backdate_bindings(&mut self, saved: &Picture, earlier: &Picture) {
        let bindings = self.radars.values_mut().flat_map(|radar| radar.bindings.values_mut());
        bindings.for_each(|binding| binding.changed = earlier.cycle);
        for track in &saved.tracks {
            let known = earlier.find_track(track.id).map_or(&[][..], |known| &known.sources);
            if let Some(state) =
                self.tracks.get_mut(&track.id).filter(|t| t.is_published && known.is_empty())
            {
                // The search for its doubles has yet to run.
                state.created = saved.cycle;
            }
            // A new track may be the restart of an ended one, which its date must allow.
            let is_new = known.is_empty() && track.origin.is_none();
            for &source in track.sources.iter().filter(|source| !known.contains(source)) {
                if let Some(binding) = self.find_binding_mut(source) {
                    binding.changed = saved.cycle;
                    if is_new {
                        binding.first_cycle = earlier.cycle;
                    }
                }
            }
        }
    }

    fn restore_track(&mut self, track: &Track, picture: &Picture) {
        let cycle = picture.cycle;
        let ending_index = picture.ending.binary_search_by_key(&track.id, |&(id, _)| id).ok();
        let plane = self.get_or_create_plane(track.position.into());
        let data = restore_data(&plane, track, cycle);
        let mut state = TrackState {
            data: Some(data),
            sources: track.sources.clone(),
            sources_ended: ending_index.map(|index| picture.ending[index].1),
            is_published: self.scope == Scope::Global,
            restored: cycle,
            was_confirmed: track.sources.len() > 1 || track.is_stale(),
            is_awaited: !track.is_stale(),
            ..TrackState::new(INHERITED_CREATION_CYCLE, None)
        };
        for &source in track.sources.iter().filter(|_| ending_index.is_none()) {
            let radar = self
                .radars
                .entry(source.radar)
                .or_insert_with(|| RadarState::new(source.boot, cycle));
            if radar.boot == source.boot && !radar.bindings.contains_key(&source.number) {
                let binding = Binding { id: track.id, first_cycle: Cycle(0), changed: cycle };
                radar.bindings.insert(source.number, binding);
            } else if state.sources.len() > 1 {
                state.remove_source(source);
            } else {
                state.sources_ended = Some(data.cycle + 1);
            }
        }
        self.tracks.insert(track.id, state);
    }
}

/// Returns whether a track that clients have not seen may enter the picture of `cycle`.
fn is_publishable(
    track: &TrackState,
    cycle: Cycle,
    has_unknown_ends: impl Fn(NodeId, Cycle) -> bool,
) -> bool {
    let Some(data) = track.data else { return false };
    if track.created == INHERITED_CREATION_CYCLE {
        return data.cycle + MAX_INHERITED_AGE_CYCLES >= cycle;
    }
    // Two coasting tracks never merge, so one that starts out coasting could stay a double.
    if track.is_coasting(cycle) {
        return false;
    }
    // A radar may have restarted the source of an older track. Until it has reported that end, the
    // two tracks cannot merge, and they never do if the data of the new one stops.
    let is_unconfirmed =
        track.live_sources().iter().all(|source| has_unknown_ends(source.radar, track.created));
    !is_unconfirmed || data.cycle >= track.created + MAX_HOLD_CYCLES
}

fn publish_track(
    plane: &LocalPlane,
    id: TrackId,
    track: &mut TrackState,
    cycle: Cycle,
) -> Option<Track> {
    (track.referred_count, track.published_sources) = (0, None);
    let data = track.data.as_ref().filter(|_| !track.sources.is_empty())?;
    let estimate = data.predict_to(cycle);
    let converted = track.geodetic.filter(|_| data.cycle == cycle);
    let GeodeticState { position, velocity_dm_s } =
        converted.unwrap_or_else(|| GeodeticState::compute(plane, &estimate));
    let is_first = !mem::replace(&mut track.is_published, true);
    let is_split = matches!(track.origin, Some(TrackOrigin::SplitFrom(_)));
    if is_first && !is_split && track.created != INHERITED_CREATION_CYCLE {
        // A track can wait long for its first picture, and only a new track resumes another.
        track.created = data.cycle;
    }
    Some(Track {
        id,
        domain: estimate.domain,
        position,
        velocity_dm_s,
        altitude_m: estimate.altitude_m.map(|altitude_m| altitude_m.round() as i32),
        accuracy_m: (estimate.position_covariance.trace().sqrt().round() as u32).max(1),
        age_cycles: cycle.cycles_since(data.cycle) as u32,
        observation_age_s: cycle.cycles_since(data.cycle) as u32,
        sources: track.sources.clone(),
        origin: track.origin.take(),
    })
}

/// Returns data that predicts to the position that `track` has in the picture of `cycle`.
fn restore_data(plane: &LocalPlane, track: &Track, cycle: Cycle) -> TrackData {
    let point = GeoPoint::from(track.position).to_ecef();
    let (position_m, age_s) = (plane.project(point), f64::from(track.age_cycles));
    let velocity_mps = plane.map_axes_at(point).apply(track.velocity_mps());
    let mut estimate = Estimate {
        domain: track.domain,
        position_m: [0, 1].map(|axis| position_m[axis] - age_s * velocity_mps[axis]),
        velocity_mps,
        altitude_m: track.altitude_m.map(f64::from),
        position_covariance: Covariance::default(),
        velocity_variance: RESTORED_VELOCITY_VARIANCE,
        altitude_variance: RESTORED_ALTITUDE_VARIANCE,
    };
    let variance = f64::from(track.accuracy_m).powi(2);
    let prediction_variance =
        crate::add_prediction_error(&estimate, age_s).position_covariance.trace();
    estimate.position_covariance = Covariance::default()
        .add_isotropic((variance - prediction_variance).max(variance / 100.0) / 2.0);
    TrackData::new(cycle - track.age_cycles.into(), estimate)
}
