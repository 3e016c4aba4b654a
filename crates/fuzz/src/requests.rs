//! The bodies and parameters of API requests.

use std::{fmt::Debug, str::FromStr};

use trackmesh_formats::{annotations_json::ZoneJson, correction_json::RequestJson};
use trackmesh_types::{AnnotationEdit, Circle, Cursor, EpochId, Scope, SegmentId, TrackId};

pub fn list_seeds() -> Vec<Vec<u8>> {
    let create_zone = |members| {
        let vertices = r#"[{"lat":63.7,"lon":7.5},{"lat":63.8,"lon":7.5},{"lat":63.8,"lon":7.6}]"#;
        format!(r#"{{"name":"A","kind":"alarm","vertices":{vertices},{members}}}"#)
    };
    let zones = [
        r#""trigger":"watch_list","addresses":["257000001","4CA2D6"]"#,
        r#""trigger":"rendezvous","distance_m":50,"duration_s":900"#,
        r#""domain":"air","min_speed_mps":1.5,"max_speed_mps":9,"not_transmitting":true"#,
    ];
    let texts = [
        r#"{"action":"merge","track":"48211","other":"48190"}"#,
        r#"{"action":"split","track":"48190","sources":[[17,1,4012]]}"#,
        r#"{"action":"rebind","track":"48211","mmsi":"257000001"}"#,
        "00000000000000a1.global.1800000042.1800000042",
        "0000000000000000.17-1800000000.5.1800000042",
        "p17-48211",
        "63.71,4.25,2000",
        "100-159-1-17-4000-12345",
    ];
    zones.map(create_zone).into_iter().chain(texts.map(String::from)).map(Vec::from).collect()
}

/// Returns whether `text` is valid.
fn check_round_trip<T: FromStr + ToString + Debug + PartialEq>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else { return false };
    assert_eq!(value.to_string().parse().ok(), Some(value));
    true
}

/// Gives `bytes` to every parser.
pub fn parse_request(bytes: &[u8]) -> usize {
    let Ok(text) = str::from_utf8(bytes) else { return 0 };
    let zone = serde_json::from_str::<ZoneJson>(text).ok().and_then(|zone| {
        let fields = Some(zone.to_fields().ok()?);
        Some(AnnotationEdit::Zone { id: 1, fields, expected_revision: None })
    });
    let correction = serde_json::from_str::<RequestJson>(text)
        .ok()
        .and_then(|json| Some(AnnotationEdit::Correct { id: 1, request: json.to_request().ok()? }));
    let results = [
        zone.or(correction).is_some_and(|edit| edit.validate().is_ok()),
        check_round_trip::<Cursor>(text),
        check_round_trip::<EpochId>(text),
        check_round_trip::<Scope>(text),
        check_round_trip::<SegmentId>(text),
        check_round_trip::<TrackId>(text),
        text.parse::<Circle>().is_ok(),
    ];
    results.into_iter().filter(|&is_valid| is_valid).count()
}
