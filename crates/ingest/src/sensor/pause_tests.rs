//! Tracks across a pause in which input was discarded.

use serde_json::json;
use trackmesh_types::{Description, GeoPoint, LocalTrack, METRES_PER_DEGREE, UnixTime};

use super::state::Sensor;

#[test]
fn a_long_pause_ends_the_description_and_a_source_at_another_altitude() {
    for (east_m, altitude_m, expected_count) in
        [(0.0, 300.0, 1), (0.0, 1500.0, 0), (1500.0, 300.0, 0)]
    {
        let config =
            json!({"range_km": 20, "scan_period_s": 2, "position": [0, 0], "domain": "air"});
        let mut sensor = Sensor::new(serde_json::from_value(config).unwrap());
        let key = (Default::default(), 5);
        let add_update = |sensor: &mut Sensor, time_s: f64, east_m: f64, altitude_m| {
            let time = UnixTime(0).add_seconds(time_s);
            let [lat_deg, lon_deg] = [60.0 * time_s, east_m].map(|m| m / METRES_PER_DEGREE);
            let (site, position) =
                (GeoPoint { lat_deg: 0.0, lon_deg: 0.0 }, GeoPoint { lat_deg, lon_deg });
            let track = sensor.build_track(5, time, site, position, [0.0, 60.0]);
            sensor
                .update_track(time, key, LocalTrack { altitude_m: Some(altitude_m), ..track })
                .unwrap();
        };
        add_update(&mut sensor, 0.0, 0.0, 300.0);
        let description = Description { squawk: Some(0o1234), ..Description::default() };
        sensor.tracks.describe_track(UnixTime(0), key, &description);
        let expected = trackmesh_types::TrackDescription { number: 5, description, age_s: 2.0 };
        assert_eq!(sensor.list_descriptions(UnixTime(0).add_seconds(2.0)), [expected]);
        sensor.record_pause(30.0);
        add_update(&mut sensor, 30.0, east_m, altitude_m);
        assert_eq!(sensor.list_descriptions(UnixTime(0)), []);
        // A number that names a new source is absent from one list.
        let list = sensor.take_list(UnixTime(0).add_seconds(30.0)).unwrap();
        assert_eq!(list.tracks.len(), expected_count);
    }
}
