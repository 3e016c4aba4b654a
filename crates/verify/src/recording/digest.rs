//! Fingerprints of pictures.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use trackmesh_types::{DomainSet, Duty, EpochId, Picture, RadarCoverage, Track};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CHUNK_BYTES: usize = 16 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PictureDigest(pub u64);

impl PictureDigest {
    /// A field that picture encoding 1 lacks counts only if it differs from the value that such a
    /// picture decodes to. The digests in recordings of that encoding therefore stay valid.
    pub fn compute(picture: &Picture) -> Self {
        let mut hasher = ChunkHasher { chunk: Vec::with_capacity(2 * CHUNK_BYTES), hash: 0 };
        let Picture {
            cycle,
            time,
            is_time_confirmed,
            scope,
            network_id,
            epoch,
            has_epoch_conflict,
            previous_cycle,
            tracks,
            ended,
            ending,
            radars,
            roster,
            unlocated_beacons,
            annotations,
            control_state,
            root_state: _,
            next_track_id,
        } = picture;
        (cycle, scope, previous_cycle, tracks.len()).hash(&mut hasher);
        tracks.iter().for_each(|track| hash_track(track, &mut hasher));
        (ended, ending, radars.len()).hash(&mut hasher);
        radars.iter().for_each(|radar| hash_radar(radar, &mut hasher));
        next_track_id.hash(&mut hasher);
        hash_unless_default(*time, cycle.start_time(), &mut hasher);
        hash_unless_default(roster, &Default::default(), &mut hasher);
        hash_unless_default(annotations, &Default::default(), &mut hasher);
        hash_unless_default(control_state, &Default::default(), &mut hasher);
        hash_unless_default(*network_id, 0, &mut hasher);
        let states = (*epoch, *has_epoch_conflict, *is_time_confirmed);
        hash_unless_default(states, (EpochId::RELEASED, false, true), &mut hasher);
        hash_unless_default(&**unlocated_beacons, &[], &mut hasher);
        Self(hasher.finish())
    }
}

/// The digest of a set of tracks is the wrapping sum of these.
pub fn compute_track_digest(track: &Track) -> u64 {
    let mut hasher = ChunkHasher { chunk: Vec::with_capacity(256), hash: 0 };
    hash_track(track, &mut hasher);
    hasher.finish()
}

/// Covers what a client of any box relies on beside the tracks.
pub fn compute_context_digest(picture: &Picture) -> u64 {
    let mut hasher = ChunkHasher { chunk: Vec::new(), hash: 0 };
    (picture.time, picture.epoch, &picture.roster, &picture.unlocated_beacons).hash(&mut hasher);
    picture.radars.iter().for_each(|radar| hash_radar(radar, &mut hasher));
    hasher.finish()
}

fn hash_track(track: &Track, hasher: &mut ChunkHasher) {
    let Track {
        id,
        domain,
        position,
        velocity_dm_s,
        velocity_remainder,
        altitude_m,
        accuracy_m,
        age_cycles,
        observation_age_s,
        sources,
        origin,
        possibly,
        identity,
    } = track;
    (id, domain, position, velocity_dm_s, altitude_m, accuracy_m).hash(hasher);
    (age_cycles, sources, origin).hash(hasher);
    hash_unless_default(observation_age_s, age_cycles, hasher);
    hash_unless_default(*velocity_remainder, [0; 2], hasher);
    hash_unless_default(identity, &None, hasher);
    hash_unless_default(&**possibly, &[], hasher);
}

fn hash_radar(radar: &RadarCoverage, hasher: &mut ChunkHasher) {
    let RadarCoverage {
        id,
        position,
        range_m,
        domains,
        has_barometric_altitude,
        has_unit_track,
        age_cycles,
        feed_ok,
        feed_fault,
        duty,
    } = *radar;
    (id, position.unwrap_or_default(), range_m, age_cycles, feed_ok).hash(hasher);
    let defaults = (true, DomainSet::ALL, None, Duty::OnDuty);
    hash_unless_default((position.is_some(), domains, feed_fault, duty), defaults, hasher);
    hash_unless_default(has_barometric_altitude, false, hasher);
    hash_unless_default(u16::from(has_unit_track), 0, hasher);
}

fn hash_unless_default<T: Hash + PartialEq>(value: T, default: T, hasher: &mut ChunkHasher) {
    if value != default {
        value.hash(hasher);
    }
}

/// Collects the many small fields of a picture, so that XXH3 runs on long slices.
struct ChunkHasher {
    chunk: Vec<u8>,
    hash: u64,
}

impl Hasher for ChunkHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.chunk.extend_from_slice(bytes);
        if self.chunk.len() >= CHUNK_BYTES {
            self.hash = self.finish();
            self.chunk.clear();
        }
    }

    fn finish(&self) -> u64 {
        xxh3_64_with_seed(&self.chunk, self.hash)
    }
}
