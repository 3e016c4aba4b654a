//! The state of the alerts between two evaluations.
//!
//! `StateTableId::AlertEpisodes` has a record for each track with episodes, which holds
//! `FIELD_COUNT` fields for each.

use trackmesh_types::{AlertKind, Cycle, FixedPoint, Picture, StateTable, StateTableId, TrackId};

const FIELD_COUNT: usize = 11;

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
}

/// One period in which a subject shows the behaviour of the rule of a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Episode {
    pub subject: Subject,
    pub zone: u64,
    pub kind: AlertKind,
    pub start_cycle: Cycle,
    /// Since when the behaviour has been absent.
    pub absence_cycle: Option<Cycle>,
    /// Its alarm has been raised. For a single track of a rendezvous: it has left an earlier anchor.
    pub is_confirmed: bool,
    /// Where the first track was in `start_cycle`.
    pub anchor: FixedPoint,
    /// Where it was at the last `Condition::Moved`, or else at the start, and when.
    pub waypoint: (FixedPoint, Cycle),
}

impl Episode {
    pub fn get_key(&self) -> (Subject, u64) {
        (self.subject, self.zone)
    }

    fn to_fields(self) -> [i64; FIELD_COUNT] {
        [
            self.subject.1.map_or(0, |other| other.0 as i64),
            self.zone as i64,
            self.kind as i64,
            self.start_cycle.0 as i64,
            self.absence_cycle.map_or(0, |cycle| cycle.0 as i64),
            self.is_confirmed.into(),
            self.anchor.lat_e5.into(),
            self.anchor.lon_e5.into(),
            self.waypoint.0.lat_e5.into(),
            self.waypoint.0.lon_e5.into(),
            self.waypoint.1.0 as i64,
        ]
    }

    fn from_fields(track: u64, fields: [i64; FIELD_COUNT]) -> Option<Self> {
        let [other, zone, kind, start, absence, is_confirmed, .., waypoint_cycle] = fields;
        let read_point = |index: usize| FixedPoint {
            lat_e5: fields[index] as i32,
            lon_e5: fields[index + 1] as i32,
        };
        Some(Self {
            subject: Subject(TrackId(track), (other != 0).then_some(TrackId(other as u64))),
            zone: zone as u64,
            kind: *AlertKind::ALL.get(kind as usize)?,
            start_cycle: Cycle(start as u64),
            absence_cycle: (absence != 0).then_some(Cycle(absence as u64)),
            is_confirmed: is_confirmed != 0,
            anchor: read_point(6),
            waypoint: (read_point(8), Cycle(waypoint_cycle as u64)),
        })
    }
}

/// Returns the episodes that `picture` has saved, sorted by key, under the IDs that they have after
/// its merges. Of two that become one, that with an alarm remains, or else the older.
pub fn read_episodes(picture: &Picture) -> Vec<Episode> {
    let records = picture.root_state.get_table(StateTableId::AlertEpisodes).iter();
    let saved = records.flat_map(|record| {
        record
            .fields
            .as_chunks()
            .0
            .iter()
            .filter_map(move |&it| Episode::from_fields(record.key, it))
    });
    let follow_tracks = |episode: Episode| {
        let find_survivor =
            |id| picture.find_track(picture.follow_merges(id)).map(|track| track.id);
        let first = find_survivor(episode.subject.0)?;
        let subject = match episode.subject.1 {
            None => Subject(first, None),
            Some(other) => {
                Subject::from_pair(first, find_survivor(other).filter(|&id| id != first)?)
            }
        };
        Some(Episode { subject, ..episode })
    };
    let mut episodes = Vec::from_iter(saved.filter_map(follow_tracks));
    episodes.sort_by_key(|episode| (episode.get_key(), !episode.is_confirmed, episode.start_cycle));
    episodes.dedup_by_key(|episode| episode.get_key());
    episodes
}

pub fn build_table(mut episodes: Vec<Episode>) -> StateTable {
    episodes.sort_by_key(Episode::get_key);
    let groups = episodes.chunk_by(|left, right| left.subject.0 == right.subject.0);
    groups.map(|group| (group[0].subject.0.0, group.iter().flat_map(|it| it.to_fields()))).collect()
}
