//! The episodes of one zone, and their records in its table of the root state.
//!
//! Each episode has a record of its own, so no record is longer than `MAX_FIELD_COUNT`. The key of a
//! single track is its ID, and that of a pair is a hash of both IDs with the top bit set.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, FixedPoint, StateRecord, StateTable, TrackId};

const MAX_FIELD_COUNT: usize = 12;
const PAIR_FLAG: u64 = 1 << 63;
/// Of each episode in a record of `StateTableId::AlertEpisodes`.
const RELEASED_FIELD_COUNT: usize = 11;
/// The zones share it equally. It keeps their tables below half of the limit of a log entry.
const MAX_EPISODE_COUNT: usize = 600_000;

pub fn compute_max_episode_count(zone_count: usize) -> usize {
    MAX_EPISODE_COUNT / zone_count.max(1)
}

/// A track, or a pair of tracks in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject(pub TrackId, pub Option<TrackId>);

impl Subject {
    pub fn from_pair(first: TrackId, second: TrackId) -> Self {
        Self(first.min(second), Some(first.max(second)))
    }

    pub fn list_tracks(self) -> impl Iterator<Item = TrackId> {
        [Some(self.0), self.1].into_iter().flatten()
    }

    fn compute_key(self) -> u64 {
        let Self(TrackId(first), Some(TrackId(second))) = self else { return self.0.0 };
        let hash = first.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ second;
        PAIR_FLAG | hash
    }
}

/// One period in which a subject shows the behaviour of the rule of a zone. Its cycles are on the
/// clock of the zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Episode {
    pub start_cycle: Cycle,
    /// Since when the behaviour has been absent.
    pub absence_cycle: Option<Cycle>,
    /// Its alarm has been raised. For a single track of a rendezvous: it has left an earlier anchor.
    pub is_confirmed: bool,
    /// Where a single track was in `start_cycle`.
    pub anchor: FixedPoint,
    /// Of a loitering track. In a rendezvous, the waypoint is where both speeds were last low, and
    /// the extremes are the position in `start_cycle`.
    pub course: Option<Course>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Course {
    /// Where the track was at its last move, or else at the start, and when.
    pub waypoint: (FixedPoint, Cycle),
    /// With the anchor, the waypoints that determine the smallest circle around the course so far.
    pub extremes: [FixedPoint; 2],
}

pub type Episodes = BTreeMap<Subject, Episode>;

fn to_point(lat_e5: i64, lon_e5: i64) -> FixedPoint {
    FixedPoint { lat_e5: lat_e5 as i32, lon_e5: lon_e5 as i32 }
}

fn to_optional_cycle(field: i64) -> Option<Cycle> {
    (field != 0).then_some(Cycle(field as u64))
}

fn list_fields(subject: Subject, episode: &Episode) -> impl Iterator<Item = i64> + use<> {
    let list_coordinates = |point: FixedPoint| [point.lat_e5.into(), point.lon_e5.into()];
    let mut fields = [0; MAX_FIELD_COUNT];
    fields[0] = episode.start_cycle.0 as i64;
    fields[1] = episode.absence_cycle.map_or(0, |cycle| cycle.0 as i64);
    fields[2] = episode.is_confirmed.into();
    [fields[3], fields[4]] = match subject {
        Subject(first, Some(second)) => [first.0 as i64, second.0 as i64],
        Subject(_, None) => list_coordinates(episode.anchor),
    };
    let Some(Course { waypoint: (point, cycle), extremes }) = episode.course else {
        return fields.into_iter().take(5);
    };
    fields[5] = cycle.0 as i64;
    let points = [point, extremes[0], extremes[1]].map(list_coordinates);
    fields[6..].copy_from_slice(points.as_flattened());
    fields.into_iter().take(MAX_FIELD_COUNT)
}

/// Inverts `list_fields`.
fn parse_record(record: StateRecord) -> (Subject, Episode) {
    let get_point = |index| to_point(record.get(index), record.get(index + 1));
    let get_id = |index| TrackId(record.get(index) as u64);
    let (subject, anchor) = match record.key & PAIR_FLAG {
        0 => (Subject(TrackId(record.key), None), get_point(3)),
        _ => (Subject(get_id(3), Some(get_id(4))), FixedPoint::default()),
    };
    let episode = Episode {
        start_cycle: Cycle(record.get(0) as u64),
        absence_cycle: to_optional_cycle(record.get(1)),
        is_confirmed: record.get(2) != 0,
        anchor,
        course: to_optional_cycle(record.get(5)).map(|cycle| Course {
            waypoint: (get_point(6), cycle),
            extremes: [8, 10].map(get_point),
        }),
    };
    (subject, episode)
}

/// Returns the episodes of `table` under the IDs that `find_survivor` gives their tracks. Of two that
/// become one, that with an alarm remains, or else the older.
pub fn read_episodes(
    table: &StateTable,
    find_survivor: impl Fn(TrackId) -> Option<TrackId>,
) -> Episodes {
    let follow_tracks = |(subject, episode): (Subject, Episode)| {
        let first = find_survivor(subject.0)?;
        let Some(other) = subject.1 else { return Some((Subject(first, None), episode)) };
        Some((Subject::from_pair(first, find_survivor(other).filter(|&id| id != first)?), episode))
    };
    let mut episodes = Vec::from_iter(table.iter().map(parse_record).filter_map(follow_tracks));
    episodes.sort_by_key(|(subject, it)| (*subject, !it.is_confirmed, it.start_cycle));
    episodes.dedup_by_key(|(subject, _)| *subject);
    episodes.into_iter().collect()
}

pub fn build_table(mut episodes: Vec<(Subject, Episode)>) -> StateTable {
    episodes.sort_by_key(|(subject, _)| subject.compute_key());
    let to_record =
        |(subject, it): &(Subject, _)| (subject.compute_key(), list_fields(*subject, it));
    episodes.iter().map(to_record).collect()
}

/// Returns the episodes of `released`, a `StateTableId::AlertEpisodes`, by zone ID and `AlertKind`.
pub fn migrate_episodes(released: &StateTable) -> BTreeMap<[i64; 2], Vec<(Subject, Episode)>> {
    let mut episodes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for record in released.iter() {
        for fields in record.fields.as_chunks::<RELEASED_FIELD_COUNT>().0 {
            let [other, zone, kind, start, absence, is_confirmed, .., waypoint_cycle] = *fields;
            let [anchor, waypoint] = [6, 8].map(|index| to_point(fields[index], fields[index + 1]));
            let course = Course {
                waypoint: (waypoint, Cycle(waypoint_cycle as u64)),
                extremes: [waypoint; 2],
            };
            let episode = Episode {
                start_cycle: Cycle(start as u64),
                absence_cycle: to_optional_cycle(absence),
                is_confirmed: is_confirmed != 0,
                anchor,
                course: (kind == trackmesh_types::AlertKind::Loitering as i64).then_some(course),
            };
            let other = (other != 0).then_some(TrackId(other as u64));
            episodes
                .entry([zone, kind])
                .or_default()
                .push((Subject(TrackId(record.key), other), episode));
        }
    }
    episodes
}
