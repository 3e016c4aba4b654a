//! The JSON form of the marks, zones and alarms of a picture.

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    Alarm, AlarmCause, AlertKind, AlertRule, Cycle, DistressSignal, Domain, EndedTrack, FixedPoint,
    GeoPoint, Mark, MarkFields, Picture, Sighting, TransponderId, Zone, ZoneFields, ZoneFilter,
    ZoneKind, convert_to_cm_s,
};

use crate::{
    correction_json::CorrectionJson,
    identity_json::IdentityJson,
    json::{EndJson, IdText, get_scope_name},
};

#[derive(Serialize)]
pub struct AnnotationsJson<'a> {
    cycle: Cycle,
    time: i64,
    scope: &'static str,
    revision: u64,
    marks: Vec<MarkJson<'a>>,
    zones: Vec<ZoneJson>,
    alarms: Vec<AlarmJson>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    corrections: Vec<CorrectionJson>,
}

impl<'a> AnnotationsJson<'a> {
    pub fn new(picture: &'a Picture) -> Self {
        let annotations = &picture.annotations;
        Self {
            cycle: picture.cycle,
            time: picture.time.to_seconds(),
            scope: get_scope_name(picture.scope),
            revision: annotations.revision,
            marks: annotations.marks.iter().map(|mark| MarkJson::new(mark)).collect(),
            zones: annotations.zones.iter().map(|zone| ZoneJson::new(zone)).collect(),
            alarms: annotations.alarms.iter().map(AlarmJson::new).collect(),
            corrections: annotations.corrections.iter().map(|it| it.as_ref().into()).collect(),
        }
    }
}

#[derive(Serialize)]
struct MarkJson<'a> {
    track: IdText,
    #[serde(flatten)]
    fields: &'a MarkFields,
    edit_time: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<EndJson>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sighting: Option<SightingJson>,
}

impl<'a> MarkJson<'a> {
    fn new(mark: &'a Mark) -> Self {
        Self {
            track: IdText(mark.track),
            fields: &mark.fields,
            edit_time: mark.edit_time,
            end: mark.end.map(|(reason, _)| EndJson::from(&EndedTrack { id: mark.track, reason })),
            sighting: mark.end.map(|(_, sighting)| sighting.into()),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PositionJson {
    lat: f64,
    lon: f64,
}

impl From<FixedPoint> for PositionJson {
    fn from(point: FixedPoint) -> Self {
        let GeoPoint { lat_deg, lon_deg } = point.into();
        Self { lat: lat_deg, lon: lon_deg }
    }
}

#[derive(Serialize)]
struct SightingJson {
    time: i64,
    #[serde(flatten)]
    position: PositionJson,
    speed_mps: f64,
    course_deg: u16,
}

impl From<Sighting> for SightingJson {
    fn from(Sighting { time, position, speed_cm_s, course_deg }: Sighting) -> Self {
        Self { time, position: position.into(), speed_mps: convert_to_mps(speed_cm_s), course_deg }
    }
}

fn convert_to_mps(speed_cm_s: u32) -> f64 {
    f64::from(speed_cm_s) / 100.0
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindJson {
    Alarm,
    Mask,
}

/// An MMSI has at least seven digits, also without its leading zeros.
fn parse_address(text: &str) -> Result<TransponderId, String> {
    match text.trim().len() {
        ..=6 => TransponderId::parse_icao(text),
        _ => TransponderId::parse_mmsi(text),
    }
}

/// A zone as it is read, and as it is written back.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneJson {
    pub id: Option<u64>,
    pub revision: Option<u64>,
    name: String,
    kind: KindJson,
    /// Absent for a zone that reports entries.
    #[serde(skip_serializing_if = "Option::is_none")]
    trigger: Option<AlertKind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    distance_m: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    duration_s: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    addresses: Vec<String>,
    vertices: Vec<PositionJson>,
    domain: Option<Domain>,
    min_speed_mps: Option<f64>,
    max_speed_mps: Option<f64>,
    #[serde(default)]
    not_transmitting: bool,
}

impl ZoneJson {
    fn new(zone: &Zone) -> Self {
        let ZoneFields { name, kind, vertices, filter } = &zone.fields;
        let rule = if let ZoneKind::Alert(rule) = kind { Some(rule) } else { None };
        Self {
            id: Some(zone.id),
            revision: Some(zone.revision),
            name: name.clone(),
            kind: if *kind == ZoneKind::Mask { KindJson::Mask } else { KindJson::Alarm },
            trigger: rule.map(|rule| rule.kind),
            distance_m: rule.and_then(|rule| rule.distance_m),
            duration_s: rule.and_then(|rule| rule.duration_s),
            addresses: rule
                .iter()
                .flat_map(|rule| &rule.addresses)
                .map(ToString::to_string)
                .collect(),
            vertices: vertices.iter().map(|&vertex| vertex.into()).collect(),
            domain: filter.domain,
            min_speed_mps: filter.min_speed_cm_s.map(convert_to_mps),
            max_speed_mps: filter.max_speed_cm_s.map(convert_to_mps),
            not_transmitting: filter.not_transmitting,
        }
    }

    /// Drops each vertex that repeats the next, such as the closing one of a GeoJSON ring.
    pub fn to_fields(&self) -> Result<ZoneFields, String> {
        let convert_vertex = |&PositionJson { lat, lon }| {
            let point = Some(GeoPoint { lat_deg: lat, lon_deg: lon }).filter(|p| p.is_valid());
            point.map(FixedPoint::from).ok_or(format!("lat {lat}, lon {lon} is not a position"))
        };
        let mut vertices =
            self.vertices.iter().map(convert_vertex).collect::<Result<Vec<_>, _>>()?;
        vertices.dedup();
        let first = vertices.first().copied();
        vertices.pop_if(|last| Some(*last) == first);
        let convert_speed = |name, speed_mps: Option<f64>| match speed_mps {
            Some(speed_mps) if speed_mps < 0.0 => Err(format!("{name} {speed_mps} is negative")),
            _ => Ok(speed_mps.map(convert_to_cm_s)),
        };
        let filter = ZoneFilter {
            domain: self.domain,
            min_speed_cm_s: convert_speed("min_speed_mps", self.min_speed_mps)?,
            max_speed_cm_s: convert_speed("max_speed_mps", self.max_speed_mps)?,
            not_transmitting: self.not_transmitting,
        };
        Ok(ZoneFields { name: self.name.trim().into(), kind: self.to_kind()?, vertices, filter })
    }

    fn to_kind(&self) -> Result<ZoneKind, String> {
        let has_limits =
            self.distance_m.or(self.duration_s).is_some() || !self.addresses.is_empty();
        match (self.kind, self.trigger.map(AlertRule::new)) {
            (_, None) if has_limits => {
                Err("distance_m, duration_s and addresses need a trigger".into())
            }
            (KindJson::Alarm, None) => Ok(ZoneKind::Alarm),
            (KindJson::Mask, None) => Ok(ZoneKind::Mask),
            (KindJson::Mask, Some(_)) => Err("a mask takes no trigger".into()),
            (KindJson::Alarm, Some(default)) => Ok(ZoneKind::Alert(AlertRule {
                distance_m: self.distance_m.or(default.distance_m),
                duration_s: self.duration_s.or(default.duration_s),
                addresses: self
                    .addresses
                    .iter()
                    .map(|text| parse_address(text))
                    .collect::<Result<_, _>>()?,
                ..default
            })),
        }
    }
}

#[derive(Serialize)]
struct AlarmJson {
    id: u64,
    cause: &'static str,
    zone: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signal: Option<DistressSignal>,
    #[serde(flatten)]
    beacon: Option<BeaconJson>,
    track: Option<IdText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    other: Option<IdText>,
    time: i64,
    sighting: Option<SightingJson>,
    overflow_count: u32,
    acknowledgement_time: Option<i64>,
}

#[derive(Serialize)]
struct BeaconJson {
    #[serde(skip_serializing_if = "Option::is_none")]
    mmsi: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    icao: Option<String>,
    receiver: u16,
}

impl AlarmJson {
    fn new(alarm: &Alarm) -> Self {
        let Alarm { id, track, time, sighting, overflow_count, acknowledgement_time, .. } = *alarm;
        let mut beacon = None;
        let signal = match alarm.cause {
            AlarmCause::Distress { signal, .. } => Some(signal),
            AlarmCause::UnlocatedDistress { beacon: unlocated, .. } => {
                let id = unlocated.get_address();
                let (mmsi, icao) = match id {
                    TransponderId::Mmsi(_) => (Some(id.to_string()), None),
                    TransponderId::Icao(_) => (None, Some(id.to_string())),
                };
                beacon = Some(BeaconJson { mmsi, icao, receiver: unlocated.receiver.0 });
                Some(unlocated.get_signal())
            }
            _ => None,
        };
        let (track, sighting) = beacon.is_none().then(|| (IdText(track), sighting.into())).unzip();
        Self {
            id,
            cause: alarm.cause.get_name(),
            zone: alarm.cause.get_zone(),
            other: alarm.cause.get_other_track().map(IdText),
            signal,
            beacon,
            track,
            time,
            sighting,
            overflow_count,
            acknowledgement_time,
        }
    }
}

/// Returns `alarm` of `picture`, with the names that a receiver without the picture needs.
pub fn build_notification(picture: &Picture, alarm: &Alarm) -> serde_json::Value {
    let zone = alarm.cause.get_zone().and_then(|id| picture.annotations.zones.find_record(id));
    let track = picture.find_track(alarm.track);
    let mark = picture.annotations.marks.find_record(alarm.track.0);
    serde_json::json!({
        "alarm": AlarmJson::new(alarm),
        "cycle": picture.cycle,
        "zone_name": zone.map(|zone| &zone.fields.name),
        "mark": mark.map(|mark| &mark.fields),
        "identity": track.and_then(|track| track.identity.as_deref()).map(IdentityJson::from),
    })
}
