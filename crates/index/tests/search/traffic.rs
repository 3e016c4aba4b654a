//! Seeded traffic with noise, turns, identities and changing IDs, written to an archive.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::Archive;
use trackmesh_replication::{Checkpoint, EncodedPicture, Entry, LogPosition, Payload, Storage};
use trackmesh_types::{
    Cycle, Description, Domain, EndReason, EndedTrack, GeoPoint, Identity, Picture, Track,
    Transponder, TransponderId, TransponderStatus,
};
use trackmesh_wire::{encode_picture, generate_sample_picture};

pub const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
pub const FIRST_MMSI: u32 = 257_000_000;
const SEGMENT_LENGTH: u64 = 60;
const DEGREE_M: f64 = 111_000.0;

pub struct Sector {
    pub center: GeoPoint,
    /// East and north.
    pub size_m: [f64; 2],
    pub target_count: usize,
    /// The chance in one cycle that a target gets a new ID, and that its transponder toggles.
    pub change_rate: f64,
}

struct Target {
    position_m: [f64; 2],
    velocity_mps: [f64; 2],
    identity: Option<Arc<Identity>>,
    track: Track,
}

pub struct Traffic {
    sector: Sector,
    rng: Pcg64Mcg,
    targets: Vec<Target>,
    picture: Picture,
    entry_count: u64,
}

impl Sector {
    pub fn locate_point(&self, [east_m, north_m]: [f64; 2]) -> GeoPoint {
        let lon_deg =
            self.center.lon_deg + east_m / DEGREE_M / self.center.lat_deg.to_radians().cos();
        let lat_deg = self.center.lat_deg + north_m / DEGREE_M;
        GeoPoint { lat_deg, lon_deg: (lon_deg + 180.0).rem_euclid(360.0) - 180.0 }
    }
}

impl Traffic {
    /// A quarter of the targets are in a lane of 20 by 2 km about the centre, and a tenth are moored.
    pub fn new(sector: Sector, seed: u64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let picture = generate_sample_picture(None, FIRST_CYCLE - 1, sector.target_count, seed);
        let create_target = |(index, track): (usize, &Track)| {
            let is_air = track.domain == Domain::Air;
            let speed_mps = if is_air { 150.0 } else { 12.0 * f64::from(index % 10 != 1) };
            let mmsi = TransponderId::Mmsi(FIRST_MMSI + index as u32);
            let status = TransponderStatus::ALL[index % 6];
            let other_address = is_air.then_some(TransponderId::Icao(index as u32));
            let identity = Identity {
                transponder: Some(Transponder { other_address, ..Transponder::new(mmsi, status) }),
                description: Description { name: format!("VESSEL {index}"), ..Default::default() },
            };
            let identity = (index % 3 != 0).then(|| Arc::new(identity));
            Target {
                position_m: get_size_m(&sector, index).map(|m| m * rng.random_range(-0.5..0.5)),
                velocity_mps: [1.0, 0.5].map(|it| it * speed_mps * rng.random_range(-1.0..1.0)),
                track: Track { identity: identity.clone(), ..track.clone() },
                identity,
            }
        };
        let targets = picture.tracks.iter().enumerate().map(create_target).collect();
        Self { sector, rng, targets, picture, entry_count: 0 }
    }

    pub fn get_sector(&self) -> &Sector {
        &self.sector
    }

    /// Sets the squawk of each target that has an identity.
    #[allow(dead_code, reason = "the benchmark shares this file")]
    pub fn set_squawks(&mut self, squawk: u16) {
        for identity in self.targets.iter_mut().filter_map(|it| it.track.identity.as_mut()) {
            Arc::make_mut(identity).description.squawk = Some(squawk);
        }
    }

    /// Saves the picture that is `elapsed_cycles` after the last.
    pub fn save_picture(&mut self, archive: &mut Archive, elapsed_cycles: u64) -> &Picture {
        let picture = self.generate_picture(elapsed_cycles);
        let base = (self.entry_count > 0).then_some(&self.picture);
        self.entry_count += 1;
        let position = LogPosition { term: 1, index: self.entry_count };
        let encode = |base| EncodedPicture {
            cycle: picture.cycle,
            bytes: encode_picture(&picture, base).into(),
        };
        let entry = Entry { position, payload: Payload::Picture(encode(base)) };
        archive.append_entries(1, &[entry]).unwrap();
        archive.mark_committed(self.entry_count);
        if self.entry_count.is_multiple_of(SEGMENT_LENGTH) {
            let checkpoint =
                Checkpoint { position, picture: Some(encode(None)), ..Default::default() };
            archive.save_checkpoint(&checkpoint).unwrap();
            archive.seal_previous_log();
        }
        self.picture = picture;
        &self.picture
    }

    fn generate_picture(&mut self, elapsed_cycles: u64) -> Picture {
        let Self { sector, rng, targets, picture: previous, .. } = self;
        let mut picture = Picture::create_empty(previous.cycle + elapsed_cycles, previous.scope);
        picture.next_track_id = previous.next_track_id;
        for (index, target) in targets.iter_mut().enumerate() {
            let Target { position_m, velocity_mps, identity, track } = target;
            if rng.random_bool(0.003) {
                let ((sine, cosine), [east, north]) =
                    (rng.random_range(-1.0..1.0f64).sin_cos(), *velocity_mps);
                *velocity_mps = [east * cosine - north * sine, east * sine + north * cosine];
            }
            for (axis, size_m) in get_size_m(sector, index).into_iter().enumerate() {
                position_m[axis] += velocity_mps[axis] * elapsed_cycles as f64;
                if position_m[axis].abs() > size_m / 2.0 {
                    velocity_mps[axis] = -velocity_mps[axis].abs() * position_m[axis].signum();
                }
            }
            if rng.random_bool(sector.change_rate) && self.entry_count > 0 {
                picture.ended.push(EndedTrack { id: track.id, reason: EndReason::Lost });
                track.id = picture.next_track_id;
                picture.next_track_id.0 += 1;
            }
            if rng.random_bool(sector.change_rate) {
                track.identity = identity.clone().xor(track.identity.take());
            }
            track.position =
                sector.locate_point(position_m.map(|m| m + rng.random_range(-15.0..15.0))).into();
            track.velocity_dm_s =
                velocity_mps.map(|mps| (10.0 * mps + rng.random_range(-4.0..4.0)) as i16);
            picture.tracks.push(track.clone());
        }
        picture.tracks.sort_by_key(|track| track.id);
        picture.ended.sort_by_key(|ended| ended.id);
        picture
    }
}

fn get_size_m(sector: &Sector, target_index: usize) -> [f64; 2] {
    if target_index.is_multiple_of(4) { [20_000.0, 2000.0] } else { sector.size_m }
}
