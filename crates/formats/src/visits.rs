//! The results of a search of the saved cycles, in JSON and in CSV.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    Cycle, Domain, GeoPoint, Identity, SavedMoment, TransponderId, TransponderStatus, Visit,
};

use crate::{identity_json::IdentityJson, track_table::escape_formula};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct VisitsJson {
    /// The cycles that were searched.
    pub from: Cycle,
    pub to: Cycle,
    pub visits: Vec<VisitJson>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct VisitJson {
    pub id: String,
    pub domain: Domain,
    pub first_cycle: Cycle,
    pub last_cycle: Cycle,
    pub first_time: i64,
    pub last_time: i64,
    pub mmsi: Option<String>,
    pub icao: Option<String>,
    pub transponder: Vec<TransponderStatus>,
    pub name: String,
    pub callsign: String,
    pub squawk: Option<String>,
    pub ship_type: Option<u8>,
    pub length_m: Option<u16>,
    pub points: Vec<PointJson>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct PointJson {
    pub cycle: Cycle,
    pub time: i64,
    pub lat: f64,
    pub lon: f64,
}

impl From<Visit> for VisitJson {
    fn from(visit: Visit) -> Self {
        let find_address = |is_mmsi: bool| {
            let mut addresses = visit.addresses.into_iter().flatten();
            Some(addresses.find(|id| matches!(id, TransponderId::Mmsi(_)) == is_mmsi)?.to_string())
        };
        let convert_point = |(SavedMoment { cycle, time }, position)| {
            let GeoPoint { lat_deg: lat, lon_deg: lon } = GeoPoint::from(position);
            PointJson { cycle, time, lat, lon }
        };
        let identity = Identity { transponder: None, description: visit.description };
        let IdentityJson { name, callsign, squawk, ship_type, length_m, .. } = (&identity).into();
        Self {
            id: visit.track.to_string(),
            domain: visit.domain,
            first_cycle: visit.first.cycle,
            last_cycle: visit.last.cycle,
            first_time: visit.first.time,
            last_time: visit.last.time,
            mmsi: find_address(true),
            icao: find_address(false),
            transponder: visit.statuses,
            name: name.to_owned(),
            callsign: callsign.to_owned(),
            squawk,
            ship_type,
            length_m,
            points: visit.points.into_iter().map(convert_point).collect(),
        }
    }
}

/// Joins the `visits` of one track with equal addresses, from several searches.
pub fn join_visits(mut visits: Vec<VisitJson>) -> Vec<VisitJson> {
    visits.sort_by_key(|it| (it.id.clone(), it.mmsi.clone(), it.icao.clone(), it.first_cycle));
    visits.dedup_by(|later, joined| {
        if (&later.id, &later.mmsi, &later.icao) != (&joined.id, &joined.mmsi, &joined.icao) {
            return false;
        }
        // The description and the end are those of the later visit.
        std::mem::swap(later, joined);
        let earlier = later;
        (joined.first_cycle, joined.first_time) = (earlier.first_cycle, earlier.first_time);
        joined.points.splice(..0, earlier.points.drain(..));
        joined.transponder.append(&mut earlier.transponder);
        joined.transponder.sort_unstable_by_key(|&status| status as u8);
        joined.transponder.dedup();
        true
    });
    visits.sort_by_key(|visit| (visit.first_cycle, visit.id.len()));
    visits
}

const COLUMNS: [&str; 14] = [
    "id",
    "domain",
    "first_time",
    "last_time",
    "first_cycle",
    "last_cycle",
    "mmsi",
    "icao",
    "transponder",
    "name",
    "callsign",
    "squawk",
    "ship_type",
    "length_m",
];

/// Writes one row for each visit, without its points.
pub fn write_visit_table(writer: impl Write, visits: &[VisitJson]) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(writer);
    writer.write_record(COLUMNS)?;
    let format_time = |time| {
        jiff::Timestamp::from_second(time).map(|it| it.to_string()).map_err(io::Error::other)
    };
    for visit in visits {
        let statuses = visit.transponder.iter().map(|status| format!("{status:?}").to_lowercase());
        writer.serialize((
            (
                &visit.id,
                visit.domain,
                format_time(visit.first_time)?,
                format_time(visit.last_time)?,
            ),
            (visit.first_cycle, visit.last_cycle, &visit.mmsi, &visit.icao),
            statuses.collect::<Vec<_>>().join(" "),
            (escape_formula(&visit.name), escape_formula(&visit.callsign)),
            (&visit.squawk, visit.ship_type, visit.length_m),
        ))?;
    }
    writer.flush()
}
