//! Pictures as Cursor on Target events.

mod emergencies;
mod values;

use std::{collections::BTreeSet, str::FromStr};

use jiff::Timestamp;
use trackmesh_types::{GeoPoint, Identity, Picture, Scope, Track, TrackId, UnixTime};

use self::{
    emergencies::Emergencies,
    values::{UNKNOWN, escape_text, format_type},
};
use crate::{
    display_label::{find_mark, find_name, list_warnings},
    identity_json::IdentityJson,
    json::get_scope_name,
    send_order::rotate_items,
};

/// An event that is not renewed expires after this time, so a dead feed shows.
const VALID_TIME_S: f64 = 5.0;

/// The part of each UID before `.ID`. A display keys its markers by UID, so it names the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UidPrefix(String);

impl UidPrefix {
    fn from_network_id(id: u32) -> Self {
        Self(if id == 0 { "trackmesh".to_owned() } else { format!("trackmesh.{id:08x}") })
    }
}

impl FromStr for UidPrefix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let is_valid = (1..=64).contains(&text.len()) && text.bytes().all(is_allowed);
        is_valid.then(|| Self(text.to_owned())).ok_or("expected 1 to 64 letters, digits or . _ -")
    }
}

/// Encodes successive pictures.
#[derive(Default)]
pub struct EventEncoder {
    configured_prefix: Option<UidPrefix>,
    /// That of the last global picture, since a partial one has none.
    network_id: u32,
    previous: Option<(UidPrefix, BTreeSet<TrackId>)>,
    emergencies: Emergencies,
}

impl EventEncoder {
    /// Without `uid_prefix`, the UIDs hold `Picture::network_id`.
    pub fn new(uid_prefix: Option<UidPrefix>) -> Self {
        Self { configured_prefix: uid_prefix, ..Self::default() }
    }

    /// Returns one XML document for each track and emergency, and an end of each that `picture` now lacks.
    pub fn encode_picture(&mut self, picture: &Picture) -> Vec<Vec<u8>> {
        if picture.scope == Scope::Global {
            self.network_id = picture.network_id;
        }
        let prefix = self.configured_prefix.clone();
        let prefix = prefix.unwrap_or_else(|| UidPrefix::from_network_id(self.network_id));
        let (start, stale) =
            (format_time(picture.time), format_time(picture.time.add_seconds(VALID_TIME_S)));
        let times = format!(r#"time="{start}" start="{start}" stale="{stale}""#);
        let ids: BTreeSet<_> = picture.tracks.iter().map(|track| track.id).collect();
        let mut events = self.emergencies.encode_events(&prefix.0, picture, &times);
        if let Some((old_prefix, old_ids)) = &self.previous {
            let ended_ids = old_ids.iter().filter(|id| *old_prefix != prefix || !ids.contains(id));
            events.extend(ended_ids.map(|&id| format_deletion(old_prefix, id, &times)));
        }
        let deletion_count = events.len();
        events.extend(picture.tracks.iter().map(|t| format_track(&prefix, t, picture, &times)));
        rotate_items(&mut events[deletion_count..], picture.cycle);
        self.previous = Some((prefix, ids));
        let declaration = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;
        events.iter().map(|event| format!("{declaration}\n{event}").into_bytes()).collect()
    }
}

fn format_time(time: UnixTime) -> String {
    format!("{:.3}", Timestamp::from_microsecond(time.0).unwrap_or(Timestamp::MAX))
}

fn format_track(
    UidPrefix(prefix): &UidPrefix,
    track: &Track,
    picture: &Picture,
    times: &str,
) -> String {
    let scope = picture.scope;
    let Track { id, accuracy_m, .. } = track;
    let age = track.find_known_observation_age_s().map_or("unknown".into(), |s| format!("{s} s"));
    let GeoPoint { lat_deg, lon_deg } = track.position.into();
    let event_type = format_type(picture, track);
    // `m-p` is machine-predicted and `m-f` is machine-fused.
    let how = if track.is_stale() { "m-p" } else { "m-f" };
    let scope_name = get_scope_name(scope);
    // `hae` is the height above the ellipsoid.
    let (height_m, altitude_remark) = match track.altitude_m {
        Some(altitude_m) if picture.is_altitude_barometric(track) => {
            (UNKNOWN, format!("; barometric altitude {altitude_m} m"))
        }
        altitude_m => (altitude_m.unwrap_or(UNKNOWN), String::new()),
    };
    let (course_deg, speed_mps) = (track.course_deg(), track.speed_mps());
    let source_count = track.sources.len();
    let label = escape_text(&find_name(picture, track));
    let mark = find_mark(picture, track);
    let note =
        mark.filter(|mark| !mark.note.is_empty()).map(|mark| format!("; note {}", mark.note));
    let identity = track.identity.as_deref().map(|identity| format_identity(*id, identity));
    let text_remarks = [identity.or(mark.map(|_| format!("; track {id}"))), note];
    let text_remarks = escape_text(&String::from_iter(text_remarks.into_iter().flatten()));
    let warnings: String = list_warnings(picture, track).map(|word| format!(" {word}")).collect();
    let hints: String = track.possibly.iter().map(|id| format!("; possibly track {id}")).collect();
    [
        format!(r#"<event version="2.0" uid="{prefix}.{id}" type="{event_type}" how="{how}" "#),
        format!(r#"{times}><point lat="{lat_deg}" lon="{lon_deg}" hae="{height_m}" "#),
        format!(r#"ce="{accuracy_m}" le="{UNKNOWN}"/><detail>"#),
        format!(r#"<contact callsign="{label}{warnings}"/>"#),
        format!(r#"<track course="{course_deg:.1}" speed="{speed_mps:.2}"/>"#),
        format!("<remarks>{scope_name} picture; age {age}; sources {source_count}{hints}"),
        format!("{altitude_remark}{text_remarks}</remarks></detail></event>"),
    ]
    .concat()
}

/// Lists the ID, which the label no longer shows, and each member that the JSON of `identity` has.
fn format_identity(id: TrackId, identity: &Identity) -> String {
    let json = serde_json::to_value(IdentityJson::from(identity)).unwrap_or_default();
    let members = json.as_object().into_iter().flatten().map(|(key, value)| {
        format!("; {key} {}", value.as_str().map_or_else(|| value.to_string(), str::to_owned))
    });
    format!("; track {id}{}", members.collect::<String>())
}

fn format_deletion(UidPrefix(prefix): &UidPrefix, id: TrackId, times: &str) -> String {
    [
        format!(r#"<event version="2.0" uid="{prefix}.{id}.end" type="t-x-d-d" how="m-g" "#),
        format!(r#"{times}><point lat="0" lon="0" hae="0" ce="{UNKNOWN}" le="{UNKNOWN}"/>"#),
        format!(r#"<detail><link uid="{prefix}.{id}" type="none" relation="none"/>"#),
        "<__forcedelete/></detail></event>".to_owned(),
    ]
    .concat()
}
