//! ASTERIX, NMEA, Cursor on Target, GeoJSON and CSV.
