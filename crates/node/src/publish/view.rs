//! One area that clients of this node take, and the picture that is being fetched for it.

use std::{sync::Arc, time::Duration};

use trackmesh_types::{Area, BoundingBox, Cycle, GeoPoint, Instant, Picture, Scope};
use trackmesh_wire::{
    TileId, TileRange,
    messages::pictures::{Base, Directory, Part, Subscription, Urgency},
};

use super::{
    plan::{JUMP_PERIOD_CYCLES, Link, Planner},
    relay::Relay,
    store::Store,
};

/// An area is near if it has at most this many tiles, and lies this close to the radar.
const MAX_NEAR_TILE_COUNT: usize = 25;
const MAX_NEAR_DISTANCE_M: f64 = 50e3;
/// A larger area subscribes only to those of its tiles that have tracks.
const MAX_LISTED_TILE_COUNT: usize = 256;
/// A view stops its subscription when its fetch is this many cycles behind.
const MAX_LAG_CYCLES: u64 = 2;
/// After a jump that took longer, the deltas of single cycles would not catch up.
const MAX_JUMP_DURATION: Duration = Duration::from_millis(1500);
/// About what a track with its sources adds to a keyframe.
const TRACK_BITS: f64 = 160.0;
/// Keyframes with more airtime take cycles, so the deltas are planned once they have arrived.
const MAX_KEYFRAME_AIRTIME_S: f64 = 0.15;

pub struct Fetch {
    pub directory: Arc<Directory>,
    pub tiles: Vec<TileId>,
    /// Those of each part are in order.
    pub missing: Vec<Link>,
    /// `missing` has been extended by the marks and zones, which follow from the other parts.
    pub has_listed_records: bool,
    /// It gets only keyframes of earlier cycles, as the bases of the next fetch.
    pub is_preliminary: bool,
    has_keyframes: bool,
    started_at: Instant,
    /// The count of `missing` and the bytes of it that have arrived, and when those last changed.
    pub progress: ((usize, usize), Instant),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    /// The view subscribes to the delta of each cycle.
    Pushed,
    /// The view is behind. It requests the newest round cycle, and then those after it.
    Pulled,
    /// It requests only round cycles, which takes a third of the bytes.
    Slow,
}

pub struct View {
    pub area: Area,
    /// Otherwise the node itself takes the annotations, and the pictures are not served.
    pub has_clients: bool,
    pub expiry: Instant,
    pub urgency: Urgency,
    pub fetch: Option<Fetch>,
    /// The last picture that was complete, of any scope.
    pub last: Option<Arc<Picture>>,
    /// Of the picture before `last`, if both are global.
    pub previous_cycle: Option<Cycle>,
    pace: Pace,
    /// See [`Planner`].
    first_kept_cycle: Option<Cycle>,
    range: Option<TileRange>,
}

impl View {
    pub fn new(area: Area, has_clients: bool, expiry: Instant) -> Self {
        let range = area.as_ref().map(TileRange::from_area);
        Self {
            area,
            has_clients,
            expiry,
            urgency: Urgency::Near,
            fetch: None,
            last: None,
            previous_cycle: None,
            pace: Pace::Pushed,
            first_kept_cycle: None,
            range,
        }
    }

    pub fn reset_transfer(&mut self) {
        (self.fetch, self.pace, self.first_kept_cycle) = (None, Pace::Pushed, None);
    }

    pub fn get_last_cycle(&self, scope: Scope) -> Option<Cycle> {
        self.last.as_ref().filter(|last| last.scope == scope).map(|last| last.cycle)
    }

    pub fn update_urgency(&mut self, position: Option<GeoPoint>) {
        let is_small =
            self.range.as_ref().is_some_and(|it| it.count_tiles() <= MAX_NEAR_TILE_COUNT);
        let is_close = self.area.zip(position).is_none_or(|(area, position)| {
            let corner = GeoPoint { lat_deg: area.south_deg, lon_deg: area.west_deg };
            area == BoundingBox::EMPTY
                || area.contains(position)
                || corner.to_ecef().distance_m(position.to_ecef()) < MAX_NEAR_DISTANCE_M
        });
        self.urgency = if is_small && is_close { Urgency::Near } else { Urgency::Distant };
    }

    fn list_tiles(&self, directory: &Directory) -> Vec<TileId> {
        let is_inside =
            |&tile: &TileId| self.range.as_ref().is_none_or(|it| it.contains_tile(tile));
        directory.tiles.keys().copied().filter(is_inside).collect()
    }

    pub fn extend_subscription(&self, subscription: &mut Subscription, relay: &Relay) {
        let is_pushed = self.pace == Pace::Pushed;
        subscription.has_summary |= is_pushed;
        let tiles = match self.urgency {
            _ if !is_pushed => &mut subscription.pulled_tiles,
            Urgency::Near => &mut subscription.near_tiles,
            Urgency::Distant => &mut subscription.distant_tiles,
        };
        match &self.range {
            None if is_pushed => subscription.has_all_tiles = true,
            None => subscription.pulls_all_tiles = true,
            Some(range) if range.count_tiles() <= MAX_LISTED_TILE_COUNT => {
                tiles.extend(range.iterate_tiles())
            }
            Some(_) => tiles.extend(
                relay.directories.values().last().into_iter().flat_map(|it| self.list_tiles(it)),
            ),
        }
    }

    /// A view that is behind takes the round cycles that others in its place take too.
    fn select_directory<'a>(&self, relay: &'a Relay) -> Option<&'a Arc<Directory>> {
        let (newest_cycle, last_cycle) =
            (relay.get_newest_cycle(), self.get_last_cycle(relay.scope));
        let round_cycle = find_round_cycle(newest_cycle);
        let cycle = match self.pace {
            Pace::Pushed => newest_cycle,
            _ if last_cycle < Some(round_cycle) && relay.directories.contains_key(&round_cycle) => {
                round_cycle
            }
            Pace::Slow if last_cycle >= Some(round_cycle) => return None,
            _ => newest_cycle,
        };
        relay.directories.get(&cycle).filter(|_| last_cycle < Some(cycle))
    }

    /// Starts to fetch the newest picture, if that is due.
    pub fn start_fetch(
        &mut self,
        now: Instant,
        (relay, rate_bit_s): (&Relay, f64),
        store: &Store,
    ) -> Option<&Fetch> {
        let directory = self.select_directory(relay)?;
        let tiles = self.list_tiles(directory);
        let last_cycle = self.get_last_cycle(relay.scope);
        let planner = Planner {
            relay,
            store,
            directory,
            is_pulled: self.pace != Pace::Pushed,
            is_near: self.urgency == Urgency::Near,
            last_cycle,
            first_kept_cycle: *self
                .first_kept_cycle
                .get_or_insert(directory.kept_cycles.first().copied().unwrap_or(directory.cycle)),
        };
        let parts = [Part::Summary].into_iter().chain(tiles.iter().copied().map(Part::Tile));
        let mut missing = Vec::from_iter(parts.flat_map(|part| planner.plan_part(part)));
        let is_keyframe = |link: &Link| link.base_cycle.is_none();
        let count_tracks = |link: &Link| match link.name.part {
            Part::Tile(tile) if is_keyframe(link) => directory.estimate_track_count(tile),
            _ => 0.0,
        };
        let keyframe_bits = TRACK_BITS * f64::from(missing.iter().map(count_tracks).sum::<f32>());
        let is_long = keyframe_bits > MAX_KEYFRAME_AIRTIME_S * rate_bit_s;
        let is_preliminary = is_long && missing.iter().any(|it| it.name.cycle < directory.cycle);
        if is_long {
            self.pace = Pace::Pulled;
        }
        missing.retain(|link| !is_preliminary || is_keyframe(link));
        Some(self.fetch.insert(Fetch {
            has_keyframes: missing.iter().any(is_keyframe),
            started_at: now,
            missing,
            directory: directory.clone(),
            tiles,
            has_listed_records: is_preliminary,
            is_preliminary,
            progress: (Default::default(), now),
        }))
    }

    /// Call it while a fetch runs, and before it ends if it `is_complete`.
    pub fn update_pace(&mut self, now: Instant, relay: &Relay, is_complete: bool) {
        let Some(fetch) = &self.fetch else { return };
        let newest_cycle = relay.get_newest_cycle();
        let is_behind = newest_cycle >= fetch.directory.cycle + MAX_LAG_CYCLES;
        let cycle = fetch.directory.cycle;
        // In a partition, the own picture of the radar would fill each gap of a near view.
        let is_slow = (relay.scope == Scope::Global || self.urgency == Urgency::Distant)
            && !fetch.has_keyframes
            && cycle.0.is_multiple_of(JUMP_PERIOD_CYCLES)
            && self.pace != Pace::Pushed
            && now - fetch.started_at > MAX_JUMP_DURATION;
        self.pace = match (is_behind, is_complete) {
            (_, true) if is_slow => Pace::Slow,
            (false, true) => Pace::Pushed,
            (true, true) => Pace::Pulled,
            (true, false) if self.pace == Pace::Pushed => {
                self.fetch.iter_mut().for_each(|fetch| fetch.started_at = now);
                Pace::Pulled
            }
            (_, false) => self.pace,
        };
        // A delta that skips to the round cycle replaces those of single cycles.
        let is_step = |link: &Link| link.name.base == Base::Previous && link.base_cycle.is_some();
        self.fetch.take_if(|fetch| {
            is_behind
                && !is_complete
                && cycle < find_round_cycle(newest_cycle)
                && fetch.missing.iter().any(is_step)
                && !fetch.has_keyframes
                && !cycle.0.is_multiple_of(JUMP_PERIOD_CYCLES)
        });
    }
}

fn find_round_cycle(newest_cycle: Cycle) -> Cycle {
    newest_cycle - newest_cycle.0 % JUMP_PERIOD_CYCLES
}
