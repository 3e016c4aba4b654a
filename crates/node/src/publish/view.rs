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
/// A view becomes slow once its pictures have been this late for this long, by urgency. Until then
/// it may be catching up, through the deltas that the others take too.
const MAX_DELAY: Duration = Duration::from_secs(2);
const MAX_LATE_DURATIONS: [Duration; 2] = [Duration::from_secs(16), Duration::from_secs(8)];
/// A slow view whose picture is at most this late takes every cycle again.
const MAX_RECOVERED_DELAY: Duration = Duration::from_secs(1);

pub struct Fetch {
    pub directory: Arc<Directory>,
    pub tiles: Vec<TileId>,
    /// Those of each part are in order.
    pub missing: Vec<Link>,
    /// `missing` has been extended by the marks and zones, which follow from the other parts.
    pub has_listed_records: bool,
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
    /// Since when each picture has been late.
    late_since: Option<Instant>,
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
            late_since: None,
            range,
        }
    }

    pub fn reset_transfer(&mut self) {
        (self.fetch, self.is_slow, self.late_since) = (None, false, None);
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
        let (&cycle, directory) = relay.directories.last_key_value()?;
        let last_cycle = self.get_last_cycle(relay.scope);
        let is_skipped = self.is_slow
            && cycle.0 % SLOW_PERIOD_CYCLES != 0
            && last_cycle.is_some_and(|last| cycle < last + 3 * SLOW_PERIOD_CYCLES);
        if last_cycle >= Some(cycle) || is_skipped {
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
            progress: (Default::default(), now),
        }))
    }

    /// Takes the `delay` of a complete picture since the start of its cycle.
    pub fn adapt_period(&mut self, now: Instant, delay: Duration) {
        self.late_since = (delay > MAX_DELAY).then(|| self.late_since.unwrap_or(now));
        self.is_slow = match self.late_since {
            Some(time) if now - time > MAX_LATE_DURATIONS[self.urgency as usize] => true,
            _ => self.is_slow && delay > MAX_RECOVERED_DELAY,
        };
    }
}
