//! Joins the parts of a list.

use std::collections::BTreeMap;

use trackmesh_types::LocalTrack;

use super::codec::{FeedError, ListHeader, MAX_TRACK_COUNT, Part};

/// Joins datagrams, in any order, into lists. A datagram of another list discards an incomplete one.
#[derive(Default)]
pub struct ListAssembler {
    header: Option<ListHeader>,
    parts: BTreeMap<u16, Vec<LocalTrack>>,
    track_count: usize,
    incomplete_list_count: u64,
}

impl ListAssembler {
    /// Returns the tracks of the list that the part completes, if any.
    pub fn add_part(
        &mut self,
        Part { header, index, tracks }: Part,
    ) -> Result<Option<Vec<LocalTrack>>, FeedError> {
        if self.header.replace(header) != Some(header) && !self.take_parts().is_empty() {
            self.incomplete_list_count += 1;
        }
        self.track_count += tracks.len();
        self.track_count -= self.parts.insert(index, tracks).map_or(0, |copy| copy.len());
        if self.track_count > MAX_TRACK_COUNT {
            self.take_parts();
            return Err(FeedError::TrackCount);
        }
        if self.parts.len() < usize::from(header.part_count) {
            return Ok(None);
        }
        let track_count = self.track_count;
        let mut parts = self.take_parts().into_values();
        let mut tracks = parts.next().unwrap_or_default();
        tracks.reserve_exact(track_count - tracks.len());
        parts.for_each(|part| tracks.extend(part));
        check_unique_numbers(&tracks)?;
        Ok(Some(tracks))
    }

    /// Returns the number of lists that were discarded because a part was missing.
    pub fn get_incomplete_list_count(&self) -> u64 {
        self.incomplete_list_count
    }

    fn take_parts(&mut self) -> BTreeMap<u16, Vec<LocalTrack>> {
        self.track_count = 0;
        std::mem::take(&mut self.parts)
    }
}

fn check_unique_numbers(tracks: &[LocalTrack]) -> Result<(), FeedError> {
    let mut seen = [0u64; MAX_TRACK_COUNT / 64];
    for track in tracks {
        let (word, bit) = (usize::from(track.number / 64), 1 << (track.number % 64));
        if seen[word] & bit != 0 {
            return Err(FeedError::DuplicateNumber(track.number));
        }
        seen[word] |= bit;
    }
    Ok(())
}
