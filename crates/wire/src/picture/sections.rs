//! The version byte and the length-prefixed sections of an encoded picture.

use crate::{DecodeError, bits::BitWriter};

/// The versions of the picture encoding that can be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    One = 1,
    Two = 2,
    Three = 3,
}

impl Version {
    /// The only version that is encoded.
    pub const CURRENT: Self = Self::Three;
}

pub fn append_section(bytes: &mut Vec<u8>, write_contents: impl FnOnce(&mut BitWriter)) {
    bytes.extend([0; 4]);
    let start = bytes.len();
    let mut writer = BitWriter::new(std::mem::take(bytes));
    write_contents(&mut writer);
    *bytes = writer.finish();
    let length = (bytes.len() - start) as u32;
    bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Appends the count, and each section with its tag.
pub fn append_tagged_sections(bytes: &mut Vec<u8>, sections: &[(u8, &[u8])]) {
    bytes.push(sections.len() as u8);
    for &(tag, contents) in sections {
        bytes.push(tag);
        bytes.extend((contents.len() as u32).to_le_bytes());
        bytes.extend_from_slice(contents);
    }
}

/// The unread sections of an encoded picture.
pub struct Sections<'a> {
    pub version: Version,
    bytes: &'a [u8],
}

impl<'a> Sections<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Truncated),
            Some((1, bytes)) => Ok(Self { version: Version::One, bytes }),
            Some((2, bytes)) => Ok(Self { version: Version::Two, bytes }),
            Some((3, bytes)) => Ok(Self { version: Version::Three, bytes }),
            Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn count_remaining_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn take_byte(&mut self) -> Result<u8, DecodeError> {
        self.bytes.split_off_first().copied().ok_or(DecodeError::Truncated)
    }

    pub fn take_tagged_sections(&mut self) -> Result<Vec<(u8, &'a [u8])>, DecodeError> {
        (0..self.take_byte()?).map(|_| Ok((self.take_byte()?, self.take_section()?))).collect()
    }

    pub fn take_section(&mut self) -> Result<&'a [u8], DecodeError> {
        let (length, rest) = self.bytes.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (section, rest) = rest.split_at_checked(length).ok_or(DecodeError::Truncated)?;
        self.bytes = rest;
        Ok(section)
    }
}
