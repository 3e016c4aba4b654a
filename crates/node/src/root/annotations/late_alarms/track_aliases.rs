//! Gives the tracks of a replayed partition the IDs that they had before a restart of their node.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Cycle, EndReason, GeoPoint, NodeId, Picture, Track, TrackId, TrackNumber, TransponderId,
};

/// The tolerance for the position of a target at rest.
const MIN_MATCH_DISTANCE_M: f64 = 100.0;

/// What a restart of a node leaves unchanged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TargetKey {
    Address(TransponderId),
    Number(NodeId, TrackNumber),
}

pub fn find_address(track: &Track) -> Option<TransponderId> {
    Some(track.identity.as_ref()?.transponder?.id)
}

fn iterate_keys(track: &Track) -> impl Iterator<Item = TargetKey> {
    let numbers = track.sources.iter().map(|source| TargetKey::Number(source.radar, source.number));
    find_address(track).map(TargetKey::Address).into_iter().chain(numbers)
}

/// A sensor can reuse a number, and two transmitters can share an address.
fn is_same_target(old: &Track, new: &Track, elapsed_s: f64) -> bool {
    let [from, to] = [old, new].map(|track| GeoPoint::from(track.position).to_ecef());
    let error_m = 3.0 * f64::from(old.accuracy_m.max(new.accuracy_m));
    let travel_m = old.speed_mps().max(new.speed_mps()) * elapsed_s;
    let addresses = find_address(old).zip(find_address(new));
    addresses.is_none_or(|(old, new)| old == new)
        && from.distance_m(to) <= error_m.max(MIN_MATCH_DISTANCE_M) + travel_m
}

#[derive(Default)]
pub struct TrackAliases {
    /// From the last picture of each earlier scope, with the cycle of that picture.
    old_tracks: BTreeMap<TargetKey, (Cycle, Track)>,
    known_ids: BTreeSet<TrackId>,
    /// By the ID in the partition.
    old_ids: BTreeMap<TrackId, TrackId>,
}

impl TrackAliases {
    /// `picture` is the last one of its scope, after `restore_ids`.
    pub fn record_tracks(&mut self, picture: &Picture) {
        for track in &picture.tracks {
            self.known_ids.insert(track.id);
            let entries = iterate_keys(track).map(|key| (key, (picture.cycle, track.clone())));
            self.old_tracks.extend(entries);
        }
    }

    pub fn get_old_id(&self, id: TrackId) -> TrackId {
        self.old_ids.get(&id).copied().unwrap_or(id)
    }

    /// Renames each new track that continues a recorded one, unless `picture` lists that too.
    pub fn restore_ids(&mut self, picture: &mut Picture) {
        let mut used_ids = BTreeSet::from_iter(picture.tracks.iter().map(|track| track.id));
        for track in &mut picture.tracks {
            let find_old_id = |key| {
                let (cycle, old) = self.old_tracks.get(&key)?;
                let elapsed_s = picture.cycle.cycles_since(*cycle) as f64;
                is_same_target(old, track, elapsed_s).then_some(old.id)
            };
            let old_id = match self.old_ids.get(&track.id) {
                None if !self.known_ids.contains(&track.id) => {
                    iterate_keys(track).find_map(find_old_id)
                }
                old_id => old_id.copied(),
            };
            if let Some(old_id) = old_id.filter(|&id| used_ids.insert(id)) {
                self.old_ids.insert(track.id, old_id);
                track.id = old_id;
            }
        }
        let restore_id = |id: &mut TrackId| *id = self.get_old_id(*id);
        for ended in &mut picture.ended {
            restore_id(&mut ended.id);
            if let EndReason::Merged { into } = &mut ended.reason {
                restore_id(into);
            }
        }
        picture.tracks.sort_by_key(|track| track.id);
        picture.ended.sort_by_key(|ended| ended.id);
    }
}
