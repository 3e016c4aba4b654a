//! ASTERIX, NMEA, Cursor on Target, GeoJSON and CSV.

pub mod geojson;
pub mod json;
pub mod native_feed;
pub mod track_table;
