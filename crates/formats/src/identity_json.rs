//! The identity of a track as clients read it, in JSON and in CSV.

use serde::Serialize;
use trackmesh_types::{Description, Distress, Identity, TransponderId, TransponderStatus};

/// An unknown member is left out.
#[derive(Default, Serialize)]
pub struct IdentityJson<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mmsi: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub icao: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transponder: Option<TransponderStatus>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub duplicate: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset_m: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub distress: Option<Distress>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub military_emergency: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub on_ground: bool,
    #[serde(skip_serializing_if = "str::is_empty")]
    pub name: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    pub callsign: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub squawk: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub radar_squawk: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ship_type: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub length_m: Option<u16>,
}

impl<'a> From<&'a Identity> for IdentityJson<'a> {
    fn from(Identity { transponder, description }: &'a Identity) -> Self {
        let Description { name, callsign, squawk, ship_type, length_m, has_military_emergency } =
            description;
        let find_address = |is_mmsi: bool| {
            let mut addresses = transponder.as_ref()?.list_addresses();
            let id = addresses.find(|id| matches!(id, TransponderId::Mmsi(_)) == is_mmsi)?;
            Some(id.to_string())
        };
        Self {
            mmsi: find_address(true),
            icao: find_address(false),
            transponder: transponder.map(|transponder| transponder.status),
            duplicate: transponder.is_some_and(|transponder| transponder.is_duplicate),
            offset_m: transponder.map(|transponder| transponder.offset_m).filter(|&m| m > 0),
            distress: (has_military_emergency.then_some(Distress::Active))
                .or(transponder.and_then(|transponder| transponder.distress)),
            military_emergency: *has_military_emergency,
            on_ground: transponder.is_some_and(|transponder| transponder.is_on_ground),
            name,
            callsign,
            squawk: squawk.map(|code| format!("{code:04o}")),
            radar_squawk: transponder.is_some_and(|transponder| transponder.has_radar_squawk),
            ship_type: *ship_type,
            length_m: *length_m,
        }
    }
}
