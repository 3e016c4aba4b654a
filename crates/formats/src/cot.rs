//! Pictures as Cursor on Target events.

use std::collections::BTreeSet;

use jiff::Timestamp;
use quick_xml::escape::escape;
use trackmesh_types::{
    Domain, GeoPoint, Identity, Picture, Scope, Track, TrackId, TransponderStatus, UnixTime,
};

use crate::{identity_json::IdentityJson, json::get_scope_name};

/// An event that is not renewed expires after this time, so a dead feed shows.
const VALID_TIME_S: f64 = 5.0;
/// The value of a height or an error that is not known.
const UNKNOWN: i32 = 9_999_999;

/// Encodes successive pictures.
#[derive(Default)]
pub struct EventEncoder {
    previous_ids: BTreeSet<TrackId>,
}

impl EventEncoder {
    /// Returns one XML document for each track, and a deletion for each that `picture` now lacks.
    pub fn encode_picture(&mut self, picture: &Picture) -> Vec<Vec<u8>> {
        let (start, stale) =
            (format_time(picture.time), format_time(picture.time.add_seconds(VALID_TIME_S)));
        let times = format!(r#"time="{start}" start="{start}" stale="{stale}""#);
        let ids: BTreeSet<_> = picture.tracks.iter().map(|track| track.id).collect();
        let deletions = self.previous_ids.difference(&ids).map(|&id| format_deletion(id, &times));
        let updates = picture.tracks.iter().map(|track| format_track(track, picture, &times));
        let prefix = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;
        let events =
            deletions.chain(updates).map(|event| format!("{prefix}\n{event}").into_bytes());
        let events = events.collect();
        self.previous_ids = ids;
        events
    }
}

fn format_time(time: UnixTime) -> String {
    format!("{:.3}", Timestamp::from_microsecond(time.0).unwrap_or(Timestamp::MAX))
}

fn format_track(track: &Track, picture: &Picture, times: &str) -> String {
    let scope = picture.scope;
    let Track { id, accuracy_m, observation_age_s, .. } = track;
    let GeoPoint { lat_deg, lon_deg } = track.position.into();
    let event_type = match track.domain {
        Domain::Surface => "a-u-S",
        Domain::Air => "a-u-A",
        Domain::Unknown => "a-u-Z",
    };
    // `m-p` is machine-predicted and `m-f` is machine-fused.
    let (how, stale_label) = if track.is_stale() { ("m-p", " STALE") } else { ("m-f", "") };
    let scope_label = if scope == Scope::Global { "" } else { " PARTIAL" };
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
    let identity = track.identity.as_deref();
    let label = escape(identity.and_then(Identity::find_label).unwrap_or_else(|| id.to_string()));
    let identity_remarks = escape(identity.map(|i| format_identity(*id, i)).unwrap_or_default());
    let warning =
        identity.and_then(|identity| identity.transponder).map_or("", |t| match t.status {
            TransponderStatus::Disagrees => " DISAGREES",
            TransponderStatus::Unseen => " UNSEEN",
            _ => "",
        });
    [
        format!(r#"<event version="2.0" uid="trackmesh.{id}" type="{event_type}" how="{how}" "#),
        format!(r#"{times}><point lat="{lat_deg}" lon="{lon_deg}" hae="{height_m}" "#),
        format!(r#"ce="{accuracy_m}" le="{UNKNOWN}"/><detail>"#),
        format!(r#"<contact callsign="{label}{warning}{stale_label}{scope_label}"/>"#),
        format!(r#"<track course="{course_deg:.1}" speed="{speed_mps:.2}"/>"#),
        format!("<remarks>{scope_name} picture; age {observation_age_s} s; sources {source_count}"),
        format!("{altitude_remark}{identity_remarks}</remarks></detail></event>"),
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

fn format_deletion(id: TrackId, times: &str) -> String {
    [
        format!(r#"<event version="2.0" uid="trackmesh.{id}.end" type="t-x-d-d" how="m-g" "#),
        format!(r#"{times}><point lat="0" lon="0" hae="0" ce="{UNKNOWN}" le="{UNKNOWN}"/>"#),
        format!(r#"<detail><link uid="trackmesh.{id}" type="none" relation="none"/>"#),
        "<__forcedelete/></detail></event>".to_owned(),
    ]
    .concat()
}
