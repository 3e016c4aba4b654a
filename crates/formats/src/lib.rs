//! ASTERIX, NMEA, AIS, ADS-B, Cursor on Target, GeoJSON and CSV.
//!
//! Nothing here opens a socket or reads a clock.

pub mod annotations_json;
pub mod asterix;
pub mod audit_json;
pub mod correction_json;
pub mod cot;
pub mod csv_table;
mod display_label;
pub mod geojson;
mod identity_json;
pub mod json;
pub mod mavlink;
pub mod native_feed;
pub mod nmea;
pub mod plotter;
mod send_order;
pub mod text;
pub mod toml_document;
pub mod track_table;
pub mod transponder;
pub mod users_json;
pub mod visits;
