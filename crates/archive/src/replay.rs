//! Positions in the pictures of segments, from which the next read of each reader continues.

use std::sync::Arc;

use trackmesh_types::{Cycle, Picture, Track};
use trackmesh_wire::decode_picture;

use crate::{ArchiveError, segment::Segment};

const MAX_REPLAY_COUNT: usize = 32;
/// The newest replay stays, whatever its size.
const MAX_CACHE_BYTES: usize = 192 << 20;

pub struct Replay {
    segment: Segment,
    decoded_count: usize,
    pub picture: Option<Arc<Picture>>,
}

impl Replay {
    pub fn new(segment: Segment) -> Self {
        Self { segment, decoded_count: 0, picture: None }
    }

    /// Moves to the first picture at or after `cycle`.
    pub fn advance_to(&mut self, cycle: Cycle) -> Result<(), ArchiveError> {
        for encoded in self.segment.iterate_pictures().skip(self.decoded_count) {
            if self.picture.as_ref().is_some_and(|picture| picture.cycle >= cycle) {
                break;
            }
            self.picture = Some(Arc::new(decode_picture(&encoded.bytes, self.picture.as_deref())?));
            self.decoded_count += 1;
        }
        Ok(())
    }

    /// Returns the cycle of its picture, if it can advance from there to `cycle`.
    fn find_start(&self, cycle: Cycle) -> Option<Cycle> {
        let start = self.picture.as_ref()?.cycle;
        (start..=self.segment.compute_span().last_cycle).contains(&cycle).then_some(start)
    }

    fn estimate_bytes(&self) -> usize {
        let track_count = self.picture.as_ref().map_or(0, |picture| picture.tracks.len());
        // The sources of a track take about as much as the track.
        self.segment.valid_length as usize + 2 * track_count * size_of::<Track>()
    }
}

/// The least recently used replay is the first.
#[derive(Default)]
pub struct ReplayCache(Vec<Replay>);

impl ReplayCache {
    /// Removes the replay that reaches `cycle` with the fewest pictures.
    pub fn take_nearest(&mut self, cycle: Cycle) -> Option<Replay> {
        let starts = self.0.iter().enumerate();
        let (_, index) =
            starts.filter_map(|(index, it)| Some((it.find_start(cycle)?, index))).max()?;
        Some(self.0.remove(index))
    }

    pub fn insert_replay(&mut self, replay: Replay) {
        // A reader that has just loaded this segment has finished with the one before.
        let first_cycle = replay.segment.compute_span().first_cycle;
        self.0.retain(|it| {
            it.picture.as_ref().is_some_and(|picture| picture.cycle != first_cycle)
                || it.segment.compute_span().last_cycle != first_cycle
        });
        let count_bytes =
            |replays: &[Replay]| replays.iter().map(Replay::estimate_bytes).sum::<usize>();
        while self.0.len() >= MAX_REPLAY_COUNT
            || !self.0.is_empty()
                && count_bytes(&self.0) + replay.estimate_bytes() > MAX_CACHE_BYTES
        {
            self.0.remove(0);
        }
        self.0.push(replay);
    }
}
