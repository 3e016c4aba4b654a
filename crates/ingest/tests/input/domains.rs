//! The domain of a track is stated by its record, declared for its sensor, or unknown.

use serde_json::{Value, json};
use trackmesh_types::Domain::{self, Air, Surface, Unknown};

use crate::{record::Record, support::*};

/// Returns the domain of a track after each of `records`. Its sensor has a track at `other_altitude_ft`.
fn list_domains(mut settings: Value, other_altitude_ft: i16, records: &[Record]) -> Vec<Domain> {
    settings["position"] = json!([63, 4]);
    let mut sensor = create_sensor(settings);
    Record { number: 1, altitude_ft: Some(other_altitude_ft), ..Record::default() }
        .add_to(&mut sensor, 0);
    let run_scan = |(seconds, record): (u32, &Record)| {
        record.add_to(&mut sensor, seconds);
        list_tracks(&mut sensor, seconds.into())[0].domain
    };
    (0..).zip(records).map(run_scan).collect()
}

/// Each sequence is that of a ship whose tracker converges, and of an aircraft.
#[test]
fn no_speed_decides_the_domain() {
    for speeds_mps in [[85, 6, 6, 6, 6], [30; 5], [6, 85, 85, 85, 6], [200; 5]] {
        let records = speeds_mps.map(|speed_mps| Record {
            speed_mps,
            altitude_ft: Some(0),
            ..Record::default()
        });
        for (settings, other_altitude_ft, expected) in [
            (json!({}), 9000, Unknown),
            (json!({}), 0, Surface),
            (json!({"domains": ["surface", "air"]}), 0, Unknown),
            (json!({"domains": ["air"]}), 0, Air),
            (json!({"domains": ["surface"]}), 9000, Surface),
            (json!({"domain": "air"}), 0, Air),
        ] {
            assert_eq!(
                list_domains(settings.clone(), other_altitude_ft, &records),
                [expected; 5],
                "{settings}"
            );
        }
    }
}

/// The record is that of a low helicopter, and of a ship with a Mode C transponder.
#[test]
fn a_squawk_with_a_low_pressure_altitude_has_an_unknown_domain() {
    for feet in [-100, 75] {
        let record = Record {
            speed_mps: 20,
            squawk: Some(0o7000),
            pressure_altitude_ft: Some(feet),
            ..Record::default()
        };
        assert_eq!(list_domains(json!({}), 9000, &[record]), [Unknown]);
    }
}

#[test]
fn an_aircraft_with_two_heights_stays_one_when_it_descends_or_loses_its_altitude() {
    for (altitudes_ft, expected) in [
        ([Some(2000), Some(2000), None, Some(25)], [Air; 4]),
        ([None, Some(2000), None, None], [Surface, Air, Surface, Surface]),
    ] {
        let records = altitudes_ft.map(|altitude_ft| Record { altitude_ft, ..Record::default() });
        assert_eq!(list_domains(json!({"domain": "surface"}), 0, &records), expected);
    }
}
