//! One area that clients of this node take, and the picture that is being fetched for it.

use std::{sync::Arc, time::Duration};

use trackmesh_types::{Area, BoundingBox, Cycle, GeoPoint, Instant, Picture, Scope};
use trackmesh_wire::{
    TileId, TileRange,
    messages::pictures::{Directory, Part, Subscription, Urgency},
};

use super::{
    plan::{Link, Planner},
    relay::Relay,
    store::Store,
};

/// An area is near if it has at most this many tiles, and lies this close to the radar.
const MAX_NEAR_TILE_COUNT: usize = 25;
const MAX_NEAR_DISTANCE_M: f64 = 50e3;
/// A larger area subscribes only to those of its tiles that have tracks.
const MAX_LISTED_TILE_COUNT: usize = 256;
/// A slow view takes only the cycles that are multiples of this, which costs under half the bytes.
const SLOW_PERIOD_CYCLES: u64 = 4;
/// A view is slow while its fetches take longer than this, by urgency. A near one rather catches up
/// through the deltas that its neighbours take too.
const MAX_FETCH_DURATIONS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(2)];

pub struct Fetch {
    pub directory: Arc<Directory>,
    pub tiles: Vec<TileId>,
    /// Those of each part are in order.
    pub missing: Vec<Link>,
    /// `missing` has been extended by the marks and zones, which follow from the other parts.
    pub has_listed_records: bool,
    started_at: Instant,
    /// The count of `missing` and the bytes of it that have arrived, and when those last changed.
    pub progress: ((usize, usize), Instant),
}

pub struct View {
    pub area: Area,
    pub expiry: Instant,
    pub urgency: Urgency,
    pub fetch: Option<Fetch>,
    /// The last picture that was complete, of any scope.
    pub last: Option<Arc<Picture>>,
    pub is_slow: bool,
    range: Option<TileRange>,
}

impl View {
    pub fn new(area: Area, expiry: Instant) -> Self {
        let range = area.as_ref().map(TileRange::from_area);
        Self {
            area,
            expiry,
            urgency: Urgency::Near,
            fetch: None,
            last: None,
            is_slow: false,

            range,
        }
    }

    pub fn reset_transfer(&mut self) {
        (self.fetch, self.is_slow) = (None, false);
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
        directory.tiles.iter().copied().filter(is_inside).collect()
    }

    pub fn extend_subscription(&self, subscription: &mut Subscription, relay: &Relay) {
        if self.is_slow {
            return;
        }
        subscription.has_summary = true;
        let tiles = match self.urgency {
            Urgency::Near => &mut subscription.near_tiles,
            Urgency::Distant => &mut subscription.distant_tiles,
        };
        match &self.range {
            None => subscription.has_all_tiles = true,
            Some(range) if range.count_tiles() <= MAX_LISTED_TILE_COUNT => {
                tiles.extend(range.iterate_tiles())
            }
            Some(_) => tiles.extend(
                relay.directories.values().last().into_iter().flat_map(|it| self.list_tiles(it)),
            ),
        }
    }

    /// Starts to fetch the newest picture, if that is due.
    pub fn start_fetch(&mut self, now: Instant, relay: &Relay, store: &Store) -> Option<&Fetch> {
        let (newest_cycle, last_cycle) =
            (relay.get_newest_cycle(), self.get_last_cycle(relay.scope));
        // A round cycle that is any older would be too late for the clients.
        let mut recent = relay.directories.range(newest_cycle - (SLOW_PERIOD_CYCLES / 2)..).rev();
        let takes_any = !self.is_slow
            || last_cycle.is_none_or(|last| newest_cycle > last + 4 * SLOW_PERIOD_CYCLES);
        let (&cycle, directory) =
            recent.find(|(cycle, _)| takes_any || cycle.0.is_multiple_of(SLOW_PERIOD_CYCLES))?;
        if last_cycle >= Some(cycle) {
            return None;
        }
        let tiles = self.list_tiles(directory);
        let planner = Planner { now, relay, store, directory, is_slow: self.is_slow };
        let parts = [Part::Summary].into_iter().chain(tiles.iter().copied().map(Part::Tile));
        Some(self.fetch.insert(Fetch {
            missing: parts.flat_map(|part| planner.plan_part(part)).collect(),
            directory: directory.clone(),
            tiles,
            has_listed_records: false,
            started_at: now,
            progress: (Default::default(), now),
        }))
    }

    /// Call it while a fetch runs, and before it ends if it `is_complete`.
    pub fn adapt_period(&mut self, now: Instant, newest_cycle: Cycle, is_complete: bool) {
        let Some(Fetch { started_at, ref directory, .. }) = self.fetch else { return };
        let is_late = now - started_at > MAX_FETCH_DURATIONS[self.urgency as usize];
        self.is_slow = match is_complete {
            // A few deltas arrive sooner than the next round cycle.
            true => is_late && newest_cycle >= directory.cycle + SLOW_PERIOD_CYCLES,
            false => is_late || self.is_slow,
        };
    }
}
