//! The tagged sections at the end of a picture. A decoder skips those whose tag it does not know.
//!
//! To add one, take the next tag, and list it in `docs/archive-format.md`.

use trackmesh_types::{Annotations, ControlState, Cycle, Picture, RootState, Roster, TrackId};

use super::{
    access_state::read_access_state,
    alignment::read_list_length,
    annotations::{
        read_annotations, read_control_state, write_annotations, write_control_state,
        write_postcard,
    },
    root_state::read_root_state,
    roster::{read_roster, write_roster},
    sections::{Sections, Version, append_section},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const ENDING_TAG: u8 = 1;
const ROSTER_TAG: u8 = 2;
const ANNOTATIONS_TAG: u8 = 3;
pub const CONTROL_STATE_TAG: u8 = 4;
const NETWORK_ID_TAG: u8 = 5;
const UNLOCATED_BEACONS_TAG: u8 = 6;

pub fn append_optional_sections(
    bytes: &mut Vec<u8>,
    picture: &Picture,
    base: Option<&Picture>,
    elapsed_cycles: u32,
) {
    let count_offset = bytes.len();
    bytes.push(0);
    let mut append_tagged_section = |tag, write_contents: &dyn Fn(&mut BitWriter)| {
        bytes[count_offset] += 1;
        bytes.push(tag);
        append_section(bytes, write_contents);
    };
    if !picture.ending.is_empty() {
        append_tagged_section(ENDING_TAG, &|writer| write_ending(writer, picture));
    }
    let empty_roster = Roster::default();
    if picture.roster != empty_roster {
        let base = base.map_or(&empty_roster, |base| &base.roster);
        append_tagged_section(ROSTER_TAG, &|writer| {
            write_roster(writer, &picture.roster, base, elapsed_cycles)
        });
    }
    if picture.annotations.revision > 0 {
        let base = base.map(|base| base.annotations.clone()).unwrap_or_default();
        append_tagged_section(ANNOTATIONS_TAG, &|writer| {
            write_annotations(writer, &picture.annotations, &base)
        });
    }
    let empty_state = ControlState::default();
    if picture.control_state != empty_state {
        let base = base.map_or(&empty_state, |base| &base.control_state);
        append_tagged_section(CONTROL_STATE_TAG, &|writer| {
            write_control_state(writer, &picture.control_state, base)
        });
    }
    if picture.network_id != 0 {
        append_tagged_section(NETWORK_ID_TAG, &|writer| {
            writer.write_bits(picture.network_id.into(), u32::BITS)
        });
    }
    if !picture.unlocated_beacons.is_empty() {
        append_tagged_section(UNLOCATED_BEACONS_TAG, &|writer| {
            write_postcard(writer, &picture.unlocated_beacons)
        });
    }
}

/// Reads the rest of `sections` into `picture`.
pub fn read_optional_sections(
    mut sections: Sections,
    picture: &mut Picture,
    base_roster: &Roster,
    base_annotations: &Annotations,
    base_control_state: &ControlState,
    base_root_state: &RootState,
    elapsed_cycles: u32,
) -> Result<(), DecodeError> {
    // Version 1 has neither a count nor tags, and at most the section of the ending tracks.
    let is_tagged = sections.version != Version::One;
    let section_count =
        if is_tagged { sections.take_byte()? } else { (!sections.is_empty()).into() };
    for _ in 0..section_count {
        let tag = if is_tagged { sections.take_byte()? } else { ENDING_TAG };
        let bytes = sections.take_section()?;
        let reader = &mut BitReader::new(bytes);
        match tag {
            ENDING_TAG => picture.ending = read_ending(reader, picture.cycle)?,
            ROSTER_TAG => picture.roster = read_roster(reader, base_roster, elapsed_cycles)?,
            ANNOTATIONS_TAG => picture.annotations = read_annotations(bytes, base_annotations)?,
            CONTROL_STATE_TAG => {
                picture.control_state = read_control_state(bytes, base_control_state)?
            }
            NETWORK_ID_TAG => picture.network_id = reader.read_bits(u32::BITS)? as u32,
            UNLOCATED_BEACONS_TAG => {
                picture.unlocated_beacons = postcard::from_bytes(bytes)
                    .map_err(|_| DecodeError::InvalidField("unlocated beacons"))?
            }
            _ => {}
        }
    }
    if is_tagged && !sections.is_empty() {
        let reader = &mut BitReader::new(sections.take_section()?);
        picture.root_state = read_root_state(reader, base_root_state, picture.cycle)?;
        if !sections.is_empty() {
            let bytes = sections.take_section()?;
            picture.root_state.access = read_access_state(bytes, &base_root_state.access)?;
        }
    }
    if !sections.is_empty() {
        return Err(DecodeError::InvalidField("section count"));
    }
    Ok(())
}

/// Like `read_optional_sections`, for the annotations alone.
pub fn read_annotations_section(
    mut sections: Sections,
    base: &Annotations,
) -> Result<Annotations, DecodeError> {
    let tagged = if sections.version == Version::One {
        Vec::new()
    } else {
        sections.take_tagged_sections()?
    };
    let section = tagged.into_iter().find(|&(tag, _)| tag == ANNOTATIONS_TAG);
    section.map_or(Ok(Annotations::default()), |(_, bytes)| read_annotations(bytes, base))
}

fn write_ending(writer: &mut BitWriter, picture: &Picture) {
    writer.write_exp_golomb(picture.ending.len() as u64);
    let mut previous_id = 0;
    for &(id, end_cycle) in &picture.ending {
        writer.write_exp_golomb(id.0.wrapping_sub(previous_id));
        writer.write_exp_golomb(picture.cycle.0.wrapping_sub(end_cycle.0));
        previous_id = id.0;
    }
}

fn read_ending(reader: &mut BitReader, cycle: Cycle) -> Result<Vec<(TrackId, Cycle)>, DecodeError> {
    let mut ending = Vec::new();
    let mut id = 0u64;
    for _ in 0..read_list_length(reader)? {
        id = id.wrapping_add(reader.read_exp_golomb()?);
        ending.push((TrackId(id), Cycle(cycle.0.wrapping_sub(reader.read_exp_golomb()?))));
    }
    Ok(ending)
}
