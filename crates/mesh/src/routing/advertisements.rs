//! The contents of advertisements, and the test of their scopes. Their routes are in `routes`.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use trackmesh_types::{Ecef, GeoPoint, NodeId};
use trackmesh_wire::messages::frame::{AdvertisementContent, CoarsePoint};

use crate::{
    Advertisement, MAX_SCOPE_DISCS,
    time::{MILLISECOND, Micros, NEVER},
};

/// A node that hears a new version from this many neighbours does not rebroadcast it.
const SUPPRESSION_COUNT: u8 = 4;
/// A version that compares as older is accepted if it is confirmed this much later than the
/// stored one was: its origin has restarted.
const RESTART_GAP: Micros = 2000 * MILLISECOND;
const REQUEST_INTERVAL: Micros = 40 * MILLISECOND;
/// A node relays towards a disc if the way through it is at most this much longer.
const MAX_DETOUR_RATIO: f64 = 1.3;

fn to_coarse_point(point: GeoPoint) -> CoarsePoint {
    [point.lat_deg, point.lon_deg].map(|degrees| (degrees * 100.0).round() as i16)
}

fn to_ecef(point: CoarsePoint) -> Ecef {
    let [lat_deg, lon_deg] = point.map(|value| f64::from(value) / 100.0);
    GeoPoint { lat_deg, lon_deg }.to_ecef()
}

pub struct StoredAdvertisement {
    pub version: u16,
    /// `None` once it is withdrawn.
    pub content: Option<AdvertisementContent>,
    /// The last confirmation of a route record that named this version.
    pub confirmed_at: Micros,
    /// How many neighbours were heard to broadcast this version.
    copy_count: u8,
    needs_broadcast: bool,
    /// Whether this node relayed the last version that had content.
    pub is_relayed: bool,
}

impl StoredAdvertisement {
    /// Decides whether a node at `position` and `hop_count` hops from the origin relays it.
    pub fn update_scope(&mut self, hop_count: u8, position: Option<Ecef>) {
        let Some(content) = &self.content else { return };
        let leads_to_disc = |position: Ecef, &(centre, radius_km): &(CoarsePoint, u16)| {
            let centre = to_ecef(centre);
            let distance_m = position.distance_m(centre);
            distance_m <= f64::from(radius_km) * 1000.0
                || content.origin_position.map(to_ecef).is_some_and(|origin| {
                    position.distance_m(origin) + distance_m
                        <= MAX_DETOUR_RATIO * origin.distance_m(centre)
                })
        };
        self.is_relayed = hop_count < content.hop_limit
            || position.is_some_and(|position| {
                content.discs.iter().any(|disc| leads_to_disc(position, disc))
            });
    }
}

pub struct Advertisements {
    own_id: NodeId,
    /// Random, so that a restarted origin does not repeat a version with other content.
    first_version: u16,
    /// When this node last asked a neighbour for the advertisement of each origin.
    request_times: BTreeMap<NodeId, Micros>,
    /// Includes the advertisement of this node.
    stored: FxHashMap<NodeId, StoredAdvertisement>,
    /// A new version of another node has been stored since this flag was cleared.
    pub has_changed: bool,
}

impl Advertisements {
    pub fn new(own_id: NodeId, first_version: u16) -> Self {
        Self {
            own_id,
            first_version,
            request_times: BTreeMap::new(),
            stored: FxHashMap::default(),
            has_changed: false,
        }
    }

    pub fn get(&self, origin: NodeId) -> Option<&StoredAdvertisement> {
        self.stored.get(&origin)
    }

    /// Returns whether `advertisement` differs from the last one, and so has to be broadcast.
    pub fn set_own(
        &mut self,
        advertisement: Option<Advertisement>,
        position: Option<GeoPoint>,
    ) -> bool {
        let content = advertisement.map(|Advertisement { payload, scope }| {
            let discs = scope.discs.iter().take(MAX_SCOPE_DISCS);
            let discs: Vec<_> = discs
                .map(|disc| (to_coarse_point(disc.centre), (disc.radius_m / 1000.0).ceil() as u16))
                .collect();
            let origin_position = position.filter(|_| !discs.is_empty()).map(to_coarse_point);
            AdvertisementContent { hop_limit: scope.hop_limit, origin_position, discs, payload }
        });
        let old = self.stored.get(&self.own_id);
        let is_unchanged = match (old.and_then(|old| old.content.as_ref()), &content) {
            (Some(old), Some(new)) => {
                (old.hop_limit, &old.discs, &old.payload)
                    == (new.hop_limit, &new.discs, &new.payload)
                    && !has_moved_far(old.origin_position, new.origin_position)
            }
            (old, new) => old.is_none() && new.is_none(),
        };
        if !is_unchanged {
            let version = old.map_or(self.first_version, |old| old.version.wrapping_add(1));
            self.store(self.own_id, version, content, NEVER).is_relayed = true;
        }
        !is_unchanged
    }

    /// Compares a version that a neighbour names with the stored one. Returns whether it is newer.
    pub fn check_version(&mut self, origin: NodeId, version: u16, confirmed_at: Micros) -> bool {
        let Some(stored) = self.stored.get_mut(&origin) else { return true };
        if version == stored.version {
            stored.confirmed_at = stored.confirmed_at.max(confirmed_at);
            return false;
        }
        let is_successor = version.wrapping_sub(stored.version) as i16 > 0;
        let min_advance = if is_successor { -RESTART_GAP } else { RESTART_GAP };
        confirmed_at - stored.confirmed_at > min_advance
    }

    pub fn store(
        &mut self,
        origin: NodeId,
        version: u16,
        content: Option<AdvertisementContent>,
        confirmed_at: Micros,
    ) -> &mut StoredAdvertisement {
        let is_relayed = self.stored.get(&origin).is_some_and(|old| old.is_relayed);
        self.has_changed |= origin != self.own_id;
        let new = StoredAdvertisement {
            version,
            content,
            confirmed_at,
            copy_count: 0,
            needs_broadcast: true,
            is_relayed,
        };
        self.stored.entry(origin).insert_entry(new).into_mut()
    }

    /// Returns whether the advertisement of `origin` may be requested now, and notes that it is.
    pub fn start_request(&mut self, now: Micros, origin: NodeId) -> bool {
        self.request_times.retain(|_, requested_at| now - *requested_at < REQUEST_INTERVAL);
        let is_allowed = !self.request_times.contains_key(&origin);
        self.request_times.entry(origin).or_insert(now);
        is_allowed
    }

    pub fn count_copy(&mut self, origin: NodeId, version: u16) {
        if let Some(stored) =
            self.stored.get_mut(&origin).filter(|stored| stored.version == version)
        {
            stored.copy_count = stored.copy_count.saturating_add(1);
        }
    }

    /// Returns the origins whose new versions this node has to broadcast.
    pub fn take_broadcasts(&mut self) -> Vec<NodeId> {
        let mut origins = Vec::new();
        for (&origin, stored) in &mut self.stored {
            let is_needed = stored.is_relayed && stored.copy_count < SUPPRESSION_COUNT;
            if is_needed && std::mem::take(&mut stored.needs_broadcast) {
                origins.push(origin);
            }
        }
        origins
    }

    /// Tests each scope again, and drops the advertisements for which `get_hop_count` has none.
    pub fn refresh(
        &mut self,
        position: Option<Ecef>,
        get_hop_count: impl Fn(NodeId) -> Option<u8>,
    ) {
        self.stored.retain(|&origin, stored| {
            origin == self.own_id
                || get_hop_count(origin)
                    .map(|hop_count| stored.update_scope(hop_count, position))
                    .is_some()
        });
    }
}

fn has_moved_far(old: Option<CoarsePoint>, new: Option<CoarsePoint>) -> bool {
    match (old, new) {
        (Some(old), Some(new)) => to_ecef(old).distance_m(to_ecef(new)) > 10_000.0,
        _ => old != new,
    }
}
