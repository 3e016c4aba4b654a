//! What officers add to the picture: marks on tracks, zones, and the alarms that these raise.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    AlertKind, AlertRule, BoundingBox, Cycle, DistressSignal, Domain, EndReason, FixedPoint,
    Record, Table, Track, TrackCorrection, TrackId, UnlocatedBeacon, meets_bounds,
};

/// Part of every picture, so it is saved, replayed and backed up with it.
///
/// The picture encoding holds the records in postcard: a new field changes the archive format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Annotations {
    /// Increases with each change of `marks`, `zones`, `alarms` or `corrections`.
    pub revision: u64,
    pub marks: Table<Arc<Mark>>,
    pub zones: Table<Arc<Zone>>,
    pub alarms: Table<Alarm>,
    pub occupants: Table<Occupant>,
    /// The picture encoding and its checksum append them, unless there are none.
    #[serde(skip)]
    pub corrections: Table<Arc<TrackCorrection>>,
}

impl Annotations {
    /// Revisions start from the cycle, so those that a restore has lost are not issued again.
    /// They stay below 2^53.
    pub const REVISIONS_PER_CYCLE: u64 = 1 << 14;

    /// Returns the new revision, for a change in `cycle`.
    pub fn advance_revision(&mut self, cycle: Cycle) -> u64 {
        self.revision = (self.revision + 1).max(cycle.0 * Self::REVISIONS_PER_CYCLE);
        self.revision
    }

    /// Moves past every revision that the root tier issues in `cycle`, so that the ID of an alarm
    /// that a partition raises names no saved alarm.
    pub fn skip_saved_revisions(&mut self, cycle: Cycle) {
        let first_unsaved = cycle.0 * Self::REVISIONS_PER_CYCLE + Self::REVISIONS_PER_CYCLE * 3 / 4;
        self.revision = self.revision.max(first_unsaved);
    }

    /// Returns those of `area`, whose tracks are `tracks`. Distress and overload concern every area, and an
    /// alarm keeps its zone.
    pub fn crop_to(&self, area: &BoundingBox, tracks: &[Track]) -> Self {
        let has_track = |id| tracks.binary_search_by_key(&id, |track| track.id).is_ok();
        let is_inside = |sighting: Sighting| area.contains(sighting.position.into());
        let mut cropped = self.clone();
        cropped.alarms.retain_records(|alarm| match alarm.cause {
            AlarmCause::Distress { .. } | AlarmCause::UnlocatedDistress { .. } => true,
            cause if cause.is_overload() => true,
            _ => alarm.list_tracks().any(has_track) || is_inside(alarm.sighting),
        });
        let alarms = &cropped.alarms;
        cropped.marks.retain_records(|mark| {
            has_track(mark.track) || mark.end.is_some_and(|(_, sighting)| is_inside(sighting))
        });
        cropped.zones.retain_records(|zone| {
            meets_bounds(area, &zone.fields.vertices)
                || alarms.iter().any(|alarm| alarm.cause.get_zone() == Some(zone.id))
        });
        cropped.occupants.retain_records(|occupant| has_track(occupant.track));
        (cropped.corrections)
            .retain_records(|correction| correction.parts.iter().any(|part| has_track(part.track)));
        cropped
    }

    /// Returns the mark, the open alarms and the drop of track `id`, or `None` if it has none of them.
    pub fn select_track(&self, id: TrackId) -> Option<Self> {
        let mut own = Self { revision: self.revision, ..Self::default() };
        let alarms = self.alarms.iter().filter(|it| {
            it.acknowledgement_time.is_none() && it.list_tracks().any(|track| track == id)
        });
        let drops = self.corrections.iter().filter(|it| it.find_dropped_track() == Some(id));
        self.marks.find_record(id.0).into_iter().for_each(|it| own.marks.insert_record(it.clone()));
        alarms.for_each(|&alarm| own.alarms.insert_record(alarm));
        drops.for_each(|it| own.corrections.insert_record(it.clone()));
        (own.marks.len() + own.alarms.len() + own.corrections.len() > 0).then_some(own)
    }

    /// Returns the tracks that officers have dropped.
    pub fn list_suppressed_ids(&self) -> BTreeSet<TrackId> {
        self.corrections.iter().filter_map(|correction| correction.find_dropped_track()).collect()
    }

    /// Returns the cycle of the last change.
    pub fn get_revision_cycle(&self) -> Cycle {
        Cycle(self.revision / Self::REVISIONS_PER_CYCLE)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Classification {
    #[default]
    Unknown,
    Friendly,
    Neutral,
    Suspect,
    Hostile,
}

/// What officers have stated about a track. The default states nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MarkFields {
    pub name: String,
    pub classification: Classification,
    pub note: String,
    pub watched: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub track: TrackId,
    pub fields: MarkFields,
    /// The Unix second of the last edit.
    pub edit_time: i64,
    /// An alarm has reported the present period in which the track is stale.
    pub has_stale_alarm: bool,
    /// Set once the track has left the picture. After a merge the mark remains only if it
    /// contradicts that of the surviving track.
    pub end: Option<(EndReason, Sighting)>,
}

/// Where a track was at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    /// A Unix second.
    pub time: i64,
    pub position: FixedPoint,
    pub speed_cm_s: u32,
    pub course_deg: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ZoneKind {
    /// Raises an alarm for each track that enters.
    Alarm,
    /// Hides its tracks from the console.
    Mask,
    /// Raises an alarm for each episode of a behaviour inside it.
    Alert(AlertRule),
}

/// The tracks that a zone applies to. The default passes all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ZoneFilter {
    pub domain: Option<Domain>,
    pub min_speed_cm_s: Option<u32>,
    pub max_speed_cm_s: Option<u32>,
    /// Passes only tracks without a transponder that has been heard lately.
    pub not_transmitting: bool,
}

impl ZoneFilter {
    /// A unit passes `not_transmitting` without an alarm. It is then an occupant, and raises none
    /// either while a restart of its radar leaves only its echo.
    pub fn is_match(&self, track: &Track, is_unit: bool) -> bool {
        let speeds = self.min_speed_cm_s.unwrap_or(0)..=self.max_speed_cm_s.unwrap_or(u32::MAX);
        self.domain.is_none_or(|domain| [domain, Domain::Unknown].contains(&track.domain))
            && speeds.contains(&convert_to_cm_s(track.speed_mps()))
            && !(self.not_transmitting && !is_unit && track.is_transmitting())
    }
}

pub fn convert_to_cm_s(speed_mps: f64) -> u32 {
    (speed_mps * 100.0).round() as u32
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ZoneFields {
    pub name: String,
    pub kind: ZoneKind,
    /// The corners of a [`crate::Polygon`].
    pub vertices: Vec<FixedPoint>,
    pub filter: ZoneFilter,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Zone {
    /// Chosen by the client that created the zone, which makes the creation safe to repeat.
    pub id: u64,
    /// The revision of the last edit.
    pub revision: u64,
    pub fields: ZoneFields,
    /// The bit of this alarm zone in `Occupant::zone_bits`. Unset until its first evaluation, which
    /// records the tracks inside without alarms.
    pub bit_index: Option<u8>,
}

/// A track that has entered alarm zones and has not left them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Occupant {
    pub track: TrackId,
    pub zone_bits: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AlarmCause {
    Entry {
        zone: u64,
    },
    /// A watched track has gone stale.
    Stale,
    /// A watched track was lost or has expired.
    Ended,
    /// While `is_ongoing`, the track still sends `signal`, which raises no further alarm.
    Distress {
        signal: DistressSignal,
        is_ongoing: bool,
    },
    /// Like `Distress`, but the alarm has neither a track nor a sighting.
    UnlocatedDistress {
        beacon: UnlocatedBeacon,
        is_ongoing: bool,
    },
    /// `other` is the second track of a pair, under the ID that it had then. See also `create_overload`.
    Alert {
        zone: u64,
        kind: AlertKind,
        other: Option<TrackId>,
    },
}

impl AlarmCause {
    /// A limit has left tracks of `zone` untested, and the alarm names one of them. It is an `Alert`
    /// whose `other` is no track, because a released replica refuses a further variant.
    pub fn create_overload(zone: u64, kind: AlertKind) -> Self {
        Self::Alert { zone, kind, other: Some(TrackId(0)) }
    }

    pub fn is_overload(self) -> bool {
        matches!(self, Self::Alert { other: Some(TrackId(0)), .. })
    }

    /// Returns the second track of a pair.
    pub fn get_other_track(self) -> Option<TrackId> {
        match self {
            Self::Alert { other, .. } if !self.is_overload() => other,
            _ => None,
        }
    }

    pub fn get_zone(self) -> Option<u64> {
        match self {
            Self::Entry { zone } | Self::Alert { zone, .. } => Some(zone),
            _ => None,
        }
    }

    /// Returns the name that clients read.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Entry { .. } => "entry",
            Self::Stale => "stale",
            Self::Ended => "ended",
            Self::Distress { .. } => "distress",
            Self::UnlocatedDistress { .. } => "unlocated_distress",
            Self::Alert { .. } if self.is_overload() => "overload",
            Self::Alert { kind, .. } => kind.get_name(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Alarm {
    /// The revision that raised it.
    pub id: u64,
    pub cause: AlarmCause,
    /// Follows merges.
    pub track: TrackId,
    /// The Unix second of the picture that showed the cause.
    pub time: i64,
    /// For a watched track, its last observation.
    pub sighting: Sighting,
    /// The earlier open alarms of the same zone, or of the watch list, that overflowed into this one.
    pub overflow_count: u32,
    /// Unset while the alarm is open.
    pub acknowledgement_time: Option<i64>,
}

impl Alarm {
    /// Returns its track, and the second one of a pair.
    pub fn list_tracks(&self) -> impl Iterator<Item = TrackId> + use<> {
        std::iter::once(self.track).chain(self.cause.get_other_track())
    }

    pub fn is_ongoing(&self) -> bool {
        matches!(
            self.cause,
            AlarmCause::Distress { is_ongoing: true, .. }
                | AlarmCause::UnlocatedDistress { is_ongoing: true, .. }
        )
    }
}

impl Record for Mark {
    fn get_key(&self) -> u64 {
        self.track.0
    }
}

impl Record for Zone {
    fn get_key(&self) -> u64 {
        self.id
    }
}

impl Record for Alarm {
    fn get_key(&self) -> u64 {
        self.id
    }
}

impl Record for Occupant {
    fn get_key(&self) -> u64 {
        self.track.0
    }
}
