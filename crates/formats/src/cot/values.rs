//! The values that the events of tracks and of emergencies share.

use trackmesh_types::{Classification, Domain, Picture, Track};

use crate::display_label::find_mark;

/// The value of a height or an error that is not known.
pub const UNKNOWN: i32 = 9_999_999;

/// XML has no form of the two noncharacters. The text of a mark has no control character that it lacks.
pub fn escape_text(text: &str) -> String {
    quick_xml::escape::escape(text.replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")).into_owned()
}

pub fn format_type(picture: &Picture, track: &Track) -> String {
    let affiliation =
        match find_mark(picture, track).map(|mark| mark.classification).unwrap_or_default() {
            Classification::Unknown if picture.find_unit(track).is_none() => 'u',
            Classification::Unknown | Classification::Friendly => 'f',
            Classification::Neutral => 'n',
            Classification::Suspect => 's',
            Classification::Hostile => 'h',
        };
    let dimension = match track.domain {
        Domain::Surface => 'S',
        Domain::Air => 'A',
        Domain::Unknown => 'Z',
    };
    format!("a-{affiliation}-{dimension}")
}
