//! Decides which picture the clients of this node get when its scope changes.
//!
//! A new root merge hears its radars one by one, so its first pictures can lack most tracks. One
//! rule covers every such case: **a partition's picture is withheld while it lacks tracks that the
//! clients can have without it.** Those are the tracks of their last picture until that is overdue,
//! and always the local tracks of this radar, which an overdue client gets as its own picture.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use trackmesh_types::{
    BoundingBox, Cycle, DomainSet, FeedFault, GeoPoint, Instant, NewestByArea, NodeId, Picture,
    Publication, Scope, TrackList,
};

/// A picture or a track is overdue when it is older than this.
const MAX_AGE_CYCLES: u64 = 3;
/// The limit if the global picture is out of reach, which clients learn at once. It is also the limit
/// for a picture from before the clients came, since a new client gets only a live one.
const MAX_LIVE_AGE_CYCLES: u64 = 1;
/// A picture lacks the tracks of a radar if it lists less than this share of them.
const MIN_LISTED_SHARE: f64 = 0.9;
/// A partition that still lacks the local tracks after this many cycles is not forming, but
/// overloaded or rejecting them. Its picture then says more than that of one radar, and shows this
/// radar as not watching.
const MAX_WITHHELD_CYCLES: u64 = 5;
const TRACK_LIST_LIFETIME: Duration = Duration::from_secs(2);

pub struct Selection {
    own_id: NodeId,
    /// The local tracks that are not coasting.
    own_positions: Vec<GeoPoint>,
    own_positions_expiry: Instant,
    own_domains: DomainSet,
    has_barometric_altitude: bool,
    /// The newest of any area.
    published: Option<Arc<Picture>>,
    area_cycles: NewestByArea<Cycle>,
    published_at: Instant,
    /// The newest partition, and the cycle of the first picture that it has offered.
    partition_start: Option<(Scope, Cycle)>,
}

impl Selection {
    pub fn new(own_id: NodeId) -> Self {
        Self {
            own_id,
            own_positions: Vec::new(),
            own_positions_expiry: Instant(0),
            own_domains: DomainSet::ALL,
            has_barometric_altitude: false,
            published: None,
            area_cycles: NewestByArea::default(),
            published_at: Instant(0),
            partition_start: None,
        }
    }

    pub fn record_track_list(&mut self, now: Instant, list: &TrackList) {
        let max_age_s = list.profile.compute_coasting_age_s();
        let tracks = list.tracks.iter().filter(|t| list.time.seconds_since(t.time) <= max_age_s);
        self.own_positions = tracks.map(|track| track.position).collect();
        self.own_positions_expiry = now + TRACK_LIST_LIFETIME;
        self.own_domains = list.profile.domains;
        self.has_barometric_altitude = list.profile.has_barometric_altitude;
    }

    /// Limits the coverage in this radar's own picture to what its sensor watches now.
    pub fn limit_own_coverage(&self, picture: &mut Picture, feed_fault: Option<FeedFault>) {
        for radar in picture.radars.iter_mut().filter(|radar| radar.id == self.own_id) {
            radar.domains = self.own_domains;
            radar.has_barometric_altitude = self.has_barometric_altitude;
            (radar.feed_ok, radar.feed_fault) =
                (feed_fault.is_none_or(FeedFault::is_warning), feed_fault);
        }
    }

    /// Returns the newest cycle of `scope` that is published for all of `area`.
    pub fn find_cycle(&self, scope: Scope, area: Option<BoundingBox>) -> Option<Cycle> {
        self.get_published_picture().filter(|last| last.scope == scope)?;
        self.area_cycles.find_value(area).copied()
    }

    fn get_published_picture(&self) -> Option<&Picture> {
        self.published.as_deref()
    }

    /// Returns whether the clients lack a recent picture in `cycle`. They came at `subscribed_at`.
    pub fn is_overdue(&self, cycle: Cycle, is_sink_global: bool, subscribed_at: Instant) -> bool {
        self.get_published_picture().is_none_or(|last| {
            let has_lost_global = last.scope == Scope::Global && !is_sink_global;
            let needs_live_picture = has_lost_global || self.published_at < subscribed_at;
            let limit = if needs_live_picture { MAX_LIVE_AGE_CYCLES } else { MAX_AGE_CYCLES };
            cycle.cycles_since(last.cycle) > limit
        })
    }

    /// Returns the cycle of the clients' picture, if that is global and overdue only after `cycle`.
    pub fn find_expiring_cycle(&self, cycle: Cycle) -> Option<Cycle> {
        let last = self.get_published_picture().filter(|last| last.scope == Scope::Global)?;
        (cycle.cycles_since(last.cycle) == MAX_AGE_CYCLES).then_some(last.cycle)
    }

    /// Returns whether the clients get `publication`, which comes from a root merge.
    pub fn select_publication(&mut self, now: Instant, publication: &Publication) -> bool {
        let Publication { ref picture, area, .. } = *publication;
        let last = self.get_published_picture().filter(|last| last.scope == picture.scope);
        let last_cycle = last.map(|last| last.cycle);
        // An area without tracks passes at once, so each area is tested by itself.
        let area_cycle = self.find_cycle(picture.scope, area);
        if area_cycle >= Some(picture.cycle) {
            return false;
        }
        if picture.scope != Scope::Global {
            let start = self.partition_start.filter(|&(scope, _)| scope == picture.scope);
            let (_, first_cycle) =
                *self.partition_start.insert(start.unwrap_or((picture.scope, picture.cycle)));
            if area_cycle.is_none()
                && picture.cycle < first_cycle + MAX_WITHHELD_CYCLES
                && self.lacks_tracks(now, picture, area)
            {
                return false;
            }
        }
        self.area_cycles.insert_value(picture, area, picture.cycle);
        if last_cycle <= Some(picture.cycle) {
            (self.published, self.published_at) = (Some(picture.clone()), now);
        }
        true
    }

    pub fn record_own_picture(&mut self, now: Instant, picture: Arc<Picture>) {
        self.area_cycles.insert_value(&picture, None, picture.cycle);
        (self.published, self.published_at) = (Some(picture), now);
    }

    fn lacks_tracks(&self, now: Instant, picture: &Picture, area: Option<BoundingBox>) -> bool {
        // The last picture counts while the next one of the partition would still be in time.
        let last = self
            .get_published_picture()
            .filter(|_| !self.is_overdue(picture.cycle + 1, false, Instant(0)));
        let mut expected_counts =
            last.map_or_else(BTreeMap::new, |last| count_sources(last, area, 0));
        if now < self.own_positions_expiry {
            let positions = self.own_positions.iter().filter(|&&point| is_in_area(point, area));
            expected_counts.insert(self.own_id, positions.count());
        }
        let listed_counts = count_sources(picture, area, MAX_AGE_CYCLES);
        expected_counts.into_iter().any(|(radar, expected_count)| {
            let listed_count = listed_counts.get(&radar).copied().unwrap_or(0);
            (listed_count as f64) < MIN_LISTED_SHARE * expected_count as f64
        })
    }
}

fn is_in_area(point: GeoPoint, area: Option<BoundingBox>) -> bool {
    area.is_none_or(|area| area.contains(point))
}

/// Counts the sources of each radar in the tracks of `area` that are at most `max_age_cycles` old.
fn count_sources(
    picture: &Picture,
    area: Option<BoundingBox>,
    max_age_cycles: u64,
) -> BTreeMap<NodeId, usize> {
    let tracks = picture.tracks.iter().filter(|track| {
        u64::from(track.age_cycles) <= max_age_cycles && is_in_area(track.position.into(), area)
    });
    let mut counts = BTreeMap::new();
    for source in tracks.flat_map(|track| track.sources.iter()) {
        *counts.entry(source.radar).or_default() += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{
        ChangeLog, Domain, RadarCoverage, SensorProfile, Source, Track, TrackId,
    };

    use super::*;

    const OWN_ID: NodeId = NodeId(1);

    fn to_scope(root: u16) -> Scope {
        Scope::Partial { root: NodeId(root), since: Cycle(0) }
    }

    fn to_instant(cycle: u64) -> Instant {
        Instant(cycle * 1_000_000)
    }

    /// Offers a picture in which radars 1 and 2 have `track_counts`, while radar 1 holds 20 tracks.
    fn offer_picture(
        selection: &mut Selection,
        (scope, cycle): (Scope, u64),
        track_counts: [u16; 2],
    ) -> bool {
        selection.own_positions = vec![GeoPoint::default(); 20];
        selection.own_positions_expiry = Instant::NEVER;
        let create_track = |radar, number| Track {
            id: TrackId(number as u64),
            domain: Domain::Surface,
            position: Default::default(),
            velocity_dm_s: [0; 2],
            velocity_remainder: [0; 2],
            altitude_m: None,
            accuracy_m: 10,
            age_cycles: 0,
            observation_age_s: 0,
            sources: [Source { radar: NodeId(radar), boot: 1, number }].into(),
            origin: None,
            possibly: Box::default(),
            identity: None,
        };
        let counts = (1..).zip(track_counts);
        let tracks =
            counts.flat_map(|(radar, count)| (0..count).map(move |n| create_track(radar, n)));
        let picture =
            Picture { tracks: tracks.collect(), ..Picture::create_empty(Cycle(cycle), scope) };
        let publication = Publication {
            picture: Arc::new(picture),
            area: None,
            change_log: ChangeLog::default(),
            pulled_after: None,
            saved_revision_cycle: None,
        };
        selection.select_publication(to_instant(cycle), &publication)
    }

    /// Returns the first cycle after 10 in which a new partition with `track_counts` is served.
    fn find_first_served_cycle(last_scope: Scope, track_counts: [u16; 2]) -> Option<u64> {
        let mut selection = Selection::new(OWN_ID);
        assert!(offer_picture(&mut selection, (last_scope, 10), [20, 20]));
        (11..30).find(|&cycle| offer_picture(&mut selection, (to_scope(2), cycle), track_counts))
    }

    #[test]
    fn a_new_partition_is_withheld_while_the_clients_can_have_more() {
        for (last_scope, track_counts, expected_cycle) in [
            (to_scope(3), [19, 19], 11),
            (to_scope(3), [20, 5], 13),
            (Scope::Global, [20, 5], 11),
            (Scope::Global, [0, 20], 11 + MAX_WITHHELD_CYCLES),
            (to_scope(2), [0, 0], 11),
        ] {
            let cycle = find_first_served_cycle(last_scope, track_counts);
            assert_eq!(cycle, Some(expected_cycle), "{track_counts:?} after {last_scope}");
        }
    }

    #[test]
    fn the_own_picture_shows_the_domains_and_the_fault_of_the_feed() {
        let domains = DomainSet { surface: false, air: true };
        let list = TrackList {
            time: Cycle(10).start_time(),
            unobserved_numbers: Vec::new(),
            sensor_position: GeoPoint::default(),
            sensor_range_m: 9e3,
            profile: SensorProfile { domains, has_barometric_altitude: true, ..Default::default() },
            tracks: Vec::new(),
        };
        let mut selection = Selection::new(OWN_ID);
        selection.record_track_list(to_instant(10), &list);
        let watching = RadarCoverage::create_watching(OWN_ID, Default::default(), 9000);
        let mut picture =
            Picture { radars: vec![watching], ..Picture::create_empty(Cycle(10), to_scope(1)) };
        let feed_fault = Some(FeedFault::TrackerNogo);
        selection.limit_own_coverage(&mut picture, feed_fault);
        assert_eq!(
            picture.radars,
            [RadarCoverage {
                domains,
                has_barometric_altitude: true,
                feed_ok: false,
                feed_fault,
                ..watching
            }]
        );
    }

    #[test]
    fn an_area_without_tracks_does_not_end_the_withholding_of_another() {
        let mut selection = Selection::new(OWN_ID);
        assert!(offer_picture(&mut selection, (Scope::Global, 10), [20, 20]));
        let publication = Publication {
            picture: Picture::create_empty(Cycle(11), to_scope(2)).into(),
            area: Some("50,50,51,51".parse().unwrap()),
            change_log: ChangeLog::default(),
            pulled_after: None,
            saved_revision_cycle: None,
        };
        assert!(selection.select_publication(to_instant(11), &publication));
        assert!(!offer_picture(&mut selection, (to_scope(2), 11), [0, 0]));
        assert!(offer_picture(&mut selection, (to_scope(2), 12), [20, 0]));
    }

    #[test]
    fn a_global_picture_is_never_withheld() {
        let mut selection = Selection::new(OWN_ID);
        assert!(offer_picture(&mut selection, (to_scope(2), 10), [20, 20]));
        assert!(offer_picture(&mut selection, (Scope::Global, 11), [0, 0]));
    }

    #[test]
    fn a_picture_from_before_the_clients_came_is_overdue_once_it_is_not_live() {
        let mut selection = Selection::new(OWN_ID);
        assert!(offer_picture(&mut selection, (to_scope(2), 10), [20, 20]));
        let is_overdue =
            |subscribed| selection.is_overdue(Cycle(13), false, to_instant(subscribed));
        assert_eq!([9, 12].map(is_overdue), [false, true]);
    }
}
