//! Takes in cluster reports: refreshes known tracks at once, and queues everything else.

use trackmesh_types::{Claim, ClusterReport, Cycle, LocalPlane, Source, TrackId, TrackKey};

use super::{
    Registry,
    bindings::find_most_frequent,
    claims::{PendingClaim, PendingTrack},
    referrals::Referral,
    track::{GeodeticState, TrackData},
};
use crate::PlaneTransform;

/// A partition needs longer than this to bind a new source and to tell its radar.
const MIN_GAP_CYCLES: u64 = 2;

/// A claim, resolved to its source.
#[derive(Clone, Copy)]
struct Member {
    source: Source,
    /// The track to which the source is bound.
    bound_id: Option<TrackId>,
}

impl Registry {
    /// Takes in part of a head's report, of the open cycle or of an earlier one.
    pub fn add_report(&mut self, report: &ClusterReport) {
        let plane = self.get_or_create_plane(report.origin.into());
        let transform = PlaneTransform::new(&LocalPlane::new(report.origin.into()), &plane);
        self.prefetch_report(report);
        for track in &report.tracks {
            let data = TrackData::new(report.cycle, transform.transform_estimate(&track.estimate));
            let members: Vec<Member> = track
                .claims
                .iter()
                .filter_map(|claim| self.resolve_claim(claim, report.cycle))
                .collect();
            match (track.label, &track.claims[..]) {
                (Some(label), _) => self.add_labelled_track(label, data, &members),
                (None, &[Claim { key: TrackKey::Labelled(label), .. }]) => {
                    self.queue_referral(label, data, &members);
                }
                (None, _) => self.add_unlabelled_track(data, &members),
            }
            self.pending_source_count += members.iter().filter(|m| m.bound_id.is_none()).count();
            self.apply_excess_claims();
        }
    }

    /// Loads the tracks and the bindings that `report` names into the cache.
    fn prefetch_report(&self, report: &ClusterReport) {
        let labels = report.tracks.iter().filter_map(|track| track.label);
        labels.for_each(|label| self.tracks.prefetch_track(label));
        for claim in report.tracks.iter().flat_map(|track| &track.claims) {
            if let TrackKey::Unlabelled(number) = claim.key {
                let source =
                    Source { radar: claim.reporter.radar, boot: claim.reporter.boot, number };
                std::hint::black_box(self.find_binding(source).map(|binding| binding.id));
            }
        }
    }

    /// Stops waiting for the track of `label`, because a radar has ended its source in `cycle`.
    pub fn add_ended_label(&mut self, label: TrackId, cycle: Cycle) {
        let id = self.resolve_label(label).filter(|_| cycle >= self.open_cycle);
        if let Some(track) = id.and_then(|id| self.tracks.get_mut(&id)) {
            track.stop_waiting(&mut self.progress);
        }
    }

    /// Returns `None` for a claim that is obsolete.
    fn resolve_claim(&mut self, claim: &Claim, cycle: Cycle) -> Option<Member> {
        let (radar, boot) = (claim.reporter.radar, claim.reporter.boot);
        self.observe_boot(radar, boot, cycle)?;
        match claim.key {
            TrackKey::Unlabelled(number) => {
                let source = Source { radar, boot, number };
                let binding = self.find_binding(source);
                Some(Member { source, bound_id: binding.map(|binding| binding.id) })
            }
            TrackKey::Labelled(label) => {
                let id = self.resolve_label(label)?;
                let source = self.tracks[&id].find_live_source(radar)?;
                let is_current = self.find_binding(source)?.changed <= claim.reporter.label_version;
                is_current.then_some(Member { source, bound_id: Some(id) })
            }
        }
    }

    fn add_labelled_track(&mut self, label: TrackId, data: TrackData, members: &[Member]) {
        let label = self.review.redirect_label(label, data.cycle);
        if members.is_empty()
            && (self.is_data_mixed(label, data.cycle) || self.defer_data(label, data.cycle))
        {
            return;
        }
        if let Some(track) = self.tracks.get_mut(&label)
            && track.record_dispute(&data)
        {
            self.review.record_misfit(label, data);
        }
        let id = self.refresh_track(label, data);
        self.queue_claims(id, data, members);
    }

    /// Returns whether to leave out the first data of a track after a gap. A partition may have given
    /// the label to other sources, which the picture cannot list until their radars have synced.
    fn defer_data(&mut self, label: TrackId, cycle: Cycle) -> bool {
        let Some(track) = self.tracks.get_mut(&label) else { return false };
        let Some(data) = track.data.filter(|data| data.cycle + MIN_GAP_CYCLES < cycle) else {
            return false;
        };
        let has_synced = |source: &Source| {
            self.radars.get(&source.radar).is_some_and(|radar| radar.sync_cycle + 1 >= cycle)
        };
        // After a burst, requests wait until its picture is saved.
        if track.live_sources().iter().any(has_synced) || self.review.is_after_burst(cycle) {
            return false;
        }
        track.deferred_cycle.take_if(|deferred| *deferred <= data.cycle);
        *track.deferred_cycle.get_or_insert(cycle) >= cycle
    }

    fn add_unlabelled_track(&mut self, data: TrackData, members: &[Member]) {
        // A source whose label has not reached its radar yet still identifies its track.
        let known_ids: Vec<TrackId> = members.iter().filter_map(|member| member.bound_id).collect();
        let Some(id) = find_most_frequent(&known_ids) else {
            if !members.is_empty() {
                let sources = members.iter().map(|member| member.source).collect();
                self.pending_tracks.push(PendingTrack { data, sources });
                self.progress.new_count += 1;
            }
            return;
        };
        if self.tracks[&id].is_consistent_with(&data) {
            self.refresh_track(id, data);
            self.queue_claims(id, data, members);
        } else {
            self.queue_referral(id, data, members);
        }
    }

    /// Queues `data` as that of those `members` that are sources of the track of `label`.
    fn queue_referral(&mut self, label: TrackId, data: TrackData, members: &[Member]) {
        let Some(id) = self.resolve_label(label) else { return };
        let Some(track) = self.tracks.get_mut(&id) else { return };
        let own_count = members.iter().filter(|member| member.bound_id == Some(id)).count();
        let referral = Referral { id, data, is_current: own_count > 0 };
        if data.cycle >= self.open_cycle {
            track.add_referred_sources(own_count.max(1), &mut self.progress);
        }
        self.referrals.push(referral);
    }

    fn queue_claims(&mut self, id: TrackId, data: TrackData, members: &[Member]) {
        for member in members {
            let other_id =
                member.bound_id.filter(|&other| other != id && data.cycle >= self.open_cycle);
            if let Some(track) = other_id.and_then(|other| self.tracks.get_mut(&other)) {
                track.add_referred_sources(1, &mut self.progress);
            }
            match member.bound_id {
                Some(bound_id) => {
                    if bound_id != id && self.tracks[&bound_id].is_consistent_with(&data) {
                        self.refresh_track(bound_id, TrackData { is_borrowed: true, ..data });
                    }
                }
                None => self.pending_claims.push(PendingClaim {
                    source: member.source,
                    from: None,
                    to: id,
                    cycle: data.cycle,
                }),
            }
        }
    }

    /// Adds `data` to the track of `label`. Returns its ID.
    fn refresh_track(&mut self, label: TrackId, data: TrackData) -> TrackId {
        let Some(track) = self.tracks.get_mut(&label) else {
            let id = self.adopt_label(label, data.cycle);
            return self.refresh_track(id, data);
        };
        track.add_data(data);
        if data.cycle >= self.open_cycle {
            track.stop_waiting(&mut self.progress);
            let inputs = self.plane.as_ref().zip(track.data.as_ref());
            track.geodetic =
                inputs.map(|(plane, data)| GeodeticState::compute(plane, &data.estimate));
        } else if track.data.is_some_and(|data| data.cycle + 1 == self.open_cycle) {
            // Otherwise a track that missed one picture would never be waited for again.
            track.start_waiting(&mut self.progress);
        }
        label
    }
}
