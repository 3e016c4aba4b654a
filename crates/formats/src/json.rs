//! The JSON form of a picture.

use std::{
    collections::BTreeSet,
    io::{self, Write},
};

use serde::{Serialize, Serializer};
use trackmesh_types::{
    Changes, Cycle, Domain, Duty, EndReason, EndedTrack, FeedFault, GeoPoint, NodeId, Picture,
    RadarCoverage, Scope, Source, Track, TrackId, TrackOrigin,
};

use crate::identity_json::IdentityJson;

/// Writes `picture` as one line of JSON, with the ends and origins of `changes`.
pub fn write_picture(writer: impl Write, picture: &Picture, changes: &Changes) -> io::Result<()> {
    #[derive(Serialize)]
    struct PictureJson<'a, T> {
        #[serde(flatten)]
        header: PictureHeader<'a>,
        #[serde(flatten)]
        radars: RadarLists,
        tracks: T,
    }
    let converter = TrackConverter::new(picture);
    let convert = |track| converter.convert_track(track, changes.find_origin(track.id));
    let tracks = Sequence(picture.tracks.iter().map(convert));
    let (header, radars) = (PictureHeader::new(picture, changes), RadarLists::new(picture));
    Ok(serde_json::to_writer(writer, &PictureJson { header, radars, tracks })?)
}

/// Returns `global` or `partial`.
pub fn get_scope_name(scope: Scope) -> &'static str {
    match scope {
        Scope::Global => "global",
        Scope::Partial { .. } => "partial",
    }
}

/// Serializes an iterator as an array without collecting it.
pub(crate) struct Sequence<I>(pub I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Sequence<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

/// A track ID as a string, because JavaScript numbers cannot hold 64 bits.
#[derive(Clone, Copy)]
pub struct IdText(pub TrackId);

impl Serialize for IdText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// Every member of a picture except its radars and tracks.
#[derive(Serialize)]
pub(crate) struct PictureHeader<'a> {
    cycle: Cycle,
    time: i64,
    time_confirmed: bool,
    scope: &'static str,
    epoch: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    epoch_conflict: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    partition: Option<PartitionJson>,
    reset: bool,
    cursor: String,
    #[serde(serialize_with = "serialize_ends")]
    ended: &'a [EndedTrack],
}

#[derive(Serialize)]
pub(crate) struct RadarLists {
    radars: Vec<RadarJson>,
    /// Apart from `radars`, whose members all have `lat`, `lon` and `range_km`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unlocated_radars: Vec<RadarJson>,
}

impl RadarLists {
    pub fn new(picture: &Picture) -> Self {
        let (radars, unlocated_radars) =
            picture.radars.iter().map(RadarJson::from).partition(|radar| radar.circle.is_some());
        Self { radars, unlocated_radars }
    }
}

impl<'a> PictureHeader<'a> {
    pub fn new(picture: &'a Picture, changes: &'a Changes) -> Self {
        let cursor = changes.get_cursor(picture);
        let partition = match picture.scope {
            Scope::Global => None,
            Scope::Partial { root, since } => Some(PartitionJson { root, since }),
        };
        Self {
            cycle: cursor.cycle,
            time: picture.time.to_seconds(),
            time_confirmed: picture.is_time_confirmed,
            scope: get_scope_name(picture.scope),
            epoch: picture.epoch.to_string(),
            epoch_conflict: picture.has_epoch_conflict,
            partition,
            reset: changes.reset,
            cursor: cursor.to_string(),
            ended: &changes.ended,
        }
    }
}

#[derive(Serialize)]
struct PartitionJson {
    root: NodeId,
    since: Cycle,
}

#[derive(Serialize)]
pub struct TrackJson<'a> {
    pub id: IdText,
    pub domain: Domain,
    pub lat: f64,
    pub lon: f64,
    pub alt_m: Option<i32>,
    pub speed_mps: f64,
    pub course_deg: f64,
    pub accuracy_m: u32,
    pub stale: bool,
    pub age_cycles: u32,
    pub observation_age_s: Option<u32>,
    #[serde(serialize_with = "serialize_sources")]
    pub sources: &'a [Source],
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split_from: Option<IdText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<IdText>,
    #[serde(skip_serializing_if = "<[_]>::is_empty", serialize_with = "serialize_ids")]
    pub possibly: &'a [TrackId],
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identity: Option<IdentityJson<'a>>,
    /// The radar whose platform this is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<trackmesh_types::NodeId>,
    /// An officer has dropped it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub suppressed: bool,
}

impl<'a> TrackJson<'a> {
    pub fn new(track: &'a Track, origin: Option<TrackOrigin>) -> Self {
        let position = GeoPoint::from(track.position);
        let (split_from, replaces) = match origin {
            Some(TrackOrigin::SplitFrom(id)) => (Some(IdText(id)), None),
            Some(TrackOrigin::Replaces(id)) => (None, Some(IdText(id))),
            None => (None, None),
        };
        Self {
            id: IdText(track.id),
            domain: track.domain,
            lat: position.lat_deg,
            lon: position.lon_deg,
            alt_m: track.altitude_m,
            speed_mps: (track.speed_mps() * 100.0).round() / 100.0,
            course_deg: f64::from((track.course_deg() * 10.0 + 0.5) as u32 % 3600) / 10.0,
            accuracy_m: track.accuracy_m,
            stale: track.is_stale(),
            age_cycles: track.age_cycles,
            observation_age_s: track.find_known_observation_age_s(),
            sources: &track.sources,
            split_from,
            replaces,
            possibly: &track.possibly,
            identity: track.identity.as_deref().map(IdentityJson::from),
            unit: None,
            suppressed: false,
        }
    }
}

/// The mark and the open alarms of a track, as columns of a table.
#[derive(Serialize)]
pub struct MarkColumns<'a> {
    #[serde(skip_serializing_if = "str::is_empty")]
    pub mark_name: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub classification: Option<trackmesh_types::Classification>,
    #[serde(skip_serializing_if = "str::is_empty")]
    pub note: &'a str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub watched: bool,
    /// The causes, separated by spaces.
    #[serde(skip_serializing_if = "str::is_empty")]
    pub alarms: String,
}

/// Adds to a track what only its picture states of it.
#[derive(Clone)]
pub struct TrackConverter<'a> {
    pub picture: &'a Picture,
    suppressed_ids: BTreeSet<TrackId>,
    open_alarms: BTreeSet<(TrackId, &'static str)>,
}

impl<'a> TrackConverter<'a> {
    pub fn new(picture: &'a Picture) -> Self {
        let alarms =
            picture.annotations.alarms.iter().filter(|it| it.acknowledgement_time.is_none());
        let open_alarms =
            alarms.flat_map(|it| it.list_tracks().map(|id| (id, it.cause.get_name()))).collect();
        Self { picture, suppressed_ids: picture.annotations.list_suppressed_ids(), open_alarms }
    }

    pub fn find_mark_columns(&self, id: TrackId) -> MarkColumns<'a> {
        let mark = self.picture.annotations.marks.find_record(id.0).map(|mark| &mark.fields);
        let alarms = self.open_alarms.range((id, "")..).take_while(|alarm| alarm.0 == id);
        MarkColumns {
            mark_name: mark.map_or("", |mark| &mark.name),
            classification: mark.map(|mark| mark.classification),
            note: mark.map_or("", |mark| &mark.note),
            watched: mark.is_some_and(|mark| mark.watched),
            alarms: Vec::from_iter(alarms.map(|alarm| alarm.1)).join(" "),
        }
    }

    pub fn convert_track<'t>(
        &self,
        track: &'t Track,
        origin: Option<TrackOrigin>,
    ) -> TrackJson<'t> {
        TrackJson {
            unit: self.picture.find_unit(track),
            suppressed: self.suppressed_ids.contains(&track.id),
            ..TrackJson::new(track, origin)
        }
    }
}

#[derive(Serialize)]
pub struct EndJson {
    id: IdText,
    reason: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    into: Option<IdText>,
}

impl From<&EndedTrack> for EndJson {
    fn from(ended: &EndedTrack) -> Self {
        let (reason, into) = match ended.reason {
            EndReason::Merged { into } => ("merged", Some(IdText(into))),
            EndReason::Lost => ("lost", None),
            EndReason::Expired => ("expired", None),
        };
        Self { id: IdText(ended.id), reason, into }
    }
}

fn serialize_ends<S: Serializer>(ended: &[EndedTrack], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(ended.iter().map(EndJson::from))
}

fn serialize_ids<S: Serializer>(ids: &[TrackId], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(ids.iter().copied().map(IdText))
}

fn serialize_sources<S: Serializer>(sources: &[Source], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(sources.iter().map(|source| (source.radar, source.boot, source.number)))
}

#[derive(Serialize)]
struct RadarJson {
    id: NodeId,
    #[serde(flatten)]
    circle: Option<CircleJson>,
    domains: Vec<Domain>,
    age_cycles: u32,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    never_heard: bool,
    feed_ok: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    feed_fault: Option<FeedFault>,
    duty: Duty,
}

#[derive(Serialize)]
struct CircleJson {
    lat: f64,
    lon: f64,
    range_km: f64,
}

impl From<&RadarCoverage> for RadarJson {
    fn from(radar: &RadarCoverage) -> Self {
        let circle = radar.position.map(GeoPoint::from).map(|position| CircleJson {
            lat: position.lat_deg,
            lon: position.lon_deg,
            range_km: f64::from(radar.range_m) / 1000.0,
        });
        let domains = [Domain::Air, Domain::Surface].into_iter();
        Self {
            id: radar.id,
            circle,
            domains: domains.filter(|&domain| radar.domains.contains(domain)).collect(),
            age_cycles: radar.age_cycles,
            never_heard: radar.age_cycles == RadarCoverage::NEVER_HEARD_AGE,
            feed_ok: radar.feed_ok,
            feed_fault: radar.feed_fault,
            duty: radar.duty,
        }
    }
}
