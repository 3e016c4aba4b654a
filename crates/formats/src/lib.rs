//! ASTERIX, NMEA, Cursor on Target, GeoJSON and CSV.

pub mod native_feed;
