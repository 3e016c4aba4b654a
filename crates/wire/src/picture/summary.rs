//! What every area of a picture shares, and the marks and zones that it names by their hashes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_types::{Annotations, Mark, Picture, Record, Table, TrackId, TrackOrigin, Zone};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    annotations::{apply_delta, compute_delta},
    checksum::compute_picture_checksum,
    decoder::decode_picture,
    encoder::encode_picture,
    header::read_picture_header,
};
use crate::DecodeError;

/// A mark or a zone. These can be many times the size of the tracks and rarely change, so a
/// receiver fetches each one once, whatever the cycle and the scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnnotationRecord {
    Mark(Arc<Mark>),
    Zone(Arc<Zone>),
}

impl AnnotationRecord {
    pub fn list_records(annotations: &Annotations) -> impl Iterator<Item = Self> {
        let marks = annotations.marks.iter().cloned().map(Self::Mark);
        marks.chain(annotations.zones.iter().cloned().map(Self::Zone))
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every list has a known length")
    }

    /// Fails unless `bytes` are the record of `hash`.
    pub fn decode(bytes: &[u8], hash: u64) -> Result<Self, DecodeError> {
        let record = postcard::from_bytes(bytes).ok().filter(|_| xxh3_64(bytes) == hash);
        record.ok_or(DecodeError::InvalidField("annotation record"))
    }

    pub fn to_reference(&self) -> RecordReference {
        let track = match self {
            Self::Mark(mark) if mark.end.is_none() => Some(mark.track),
            _ => None,
        };
        RecordReference { hash: xxh3_64(&self.encode()), track }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordReference {
    pub hash: u64,
    /// Set for the mark of a live track, which only the areas with that track need.
    pub track: Option<TrackId>,
}

impl Record for RecordReference {
    fn get_key(&self) -> u64 {
        self.hash
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The picture without its tracks, marks, zones, control state and root state.
    pub outline: Picture,
    /// Of the tracks in all tiles, since a new track can enter an area later.
    pub origins: Vec<(TrackId, TrackOrigin)>,
    pub references: Table<RecordReference>,
}

impl Summary {
    /// `references` names the marks and zones of `picture`.
    pub fn from_picture(picture: &Picture, references: Table<RecordReference>) -> Self {
        let mut outline = picture.filter_tracks(|_| false);
        (outline.annotations.marks, outline.annotations.zones) = Default::default();
        let origins = picture.tracks.iter().filter_map(|track| Some((track.id, track.origin?)));
        Self { outline, origins: origins.collect(), references }
    }

    pub fn encode(&self, base: Option<&Self>) -> Vec<u8> {
        let base_references = base.map(|base| base.references.clone()).unwrap_or_default();
        let fields = (
            self.compute_checksum().to_le_bytes(),
            encode_picture(&self.outline, base.map(|base| &base.outline)),
            &self.origins,
            compute_delta(&self.references, &base_references),
        );
        postcard::to_stdvec(&fields).expect("every list has a known length")
    }

    /// A keyframe ignores `base`, and a delta fails on another one than its own.
    pub fn decode(bytes: &[u8], base: Option<&Self>) -> Result<Self, DecodeError> {
        let (checksum, outline, origins, references): (_, &[u8], _, _) =
            postcard::from_bytes(bytes).map_err(|_| DecodeError::InvalidField("summary"))?;
        let is_delta = read_picture_header(outline)?.base_cycle.is_some();
        let base = base.filter(|_| is_delta);
        let base_references = base.map(|base| base.references.clone()).unwrap_or_default();
        let summary = Self {
            outline: decode_picture(outline, base.map(|base| &base.outline))?,
            origins,
            references: apply_delta(references, &base_references)?,
        };
        let is_valid = summary.compute_checksum() == u32::from_le_bytes(checksum);
        is_valid.then_some(summary).ok_or(DecodeError::InvalidField("summary checksum"))
    }

    fn compute_checksum(&self) -> u32 {
        let mut hasher =
            crc32fast::Hasher::new_with_initial(compute_picture_checksum(&self.outline));
        self.references.iter().for_each(|reference| hasher.update(&reference.hash.to_le_bytes()));
        hasher.finalize()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use trackmesh_types::Cycle;

    use super::*;
    use crate::{generate_sample_annotations, generate_sample_picture};

    fn generate_summaries(seed: u64) -> [(Summary, Vec<AnnotationRecord>); 2] {
        let mut previous: Option<Picture> = None;
        [100, 101].map(Cycle).map(|cycle| {
            let mut picture = generate_sample_picture(previous.as_ref(), cycle, 200, seed);
            let base = previous.take().map(|it| it.annotations).unwrap_or_default();
            picture.annotations = generate_sample_annotations(&base, cycle);
            picture.control_state.changed_zone_bits = 1;
            let records = Vec::from_iter(AnnotationRecord::list_records(&picture.annotations));
            let mut references = Table::default();
            records.iter().for_each(|record| references.insert_record(record.to_reference()));
            (Summary::from_picture(previous.insert(picture), references), records)
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_summary_round_trips_only_on_its_own_base_and_has_no_control_state(seed: u64) {
            let [(mut base, _), (summary, records)] = generate_summaries(seed);
            prop_assert!(summary.outline.control_state == Default::default() && !records.is_empty());
            let delta = summary.encode(Some(&base));
            prop_assert_eq!(&Summary::decode(&delta, Some(&base)).unwrap(), &summary);
            base.outline.radars.iter_mut().for_each(|radar| radar.range_m += 1);
            prop_assert!(Summary::decode(&delta, Some(&base)).is_err());
            prop_assert_eq!(Summary::decode(&summary.encode(None), Some(&base)), Ok(summary));
            for record in records {
                let (bytes, hash) = (record.encode(), record.to_reference().hash);
                prop_assert!(AnnotationRecord::decode(&bytes, hash ^ 1).is_err());
                prop_assert_eq!(AnnotationRecord::decode(&bytes, hash), Ok(record));
            }
        }

        #[test]
        fn a_corrupt_summary_gives_no_other_outline(index: prop::sample::Index, byte: u8) {
            let [(base, _), (summary, _)] = generate_summaries(1);
            let mut bytes = summary.encode(Some(&base));
            *index.get_mut(&mut bytes) = byte;
            let decoded = Summary::decode(&bytes, Some(&base)).ok();
            prop_assert!(decoded.is_none_or(|decoded| decoded.outline == summary.outline));
        }
    }
}
