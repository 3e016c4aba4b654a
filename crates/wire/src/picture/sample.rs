//! Seeded sequences of plausible pictures, for tests and benchmarks of storage and transport.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{
    Cycle, Domain, EndReason, EndedTrack, FixedPoint, NodeId, Picture, RadarCoverage, Scope,
    Source, Track, TrackId,
};

const RADAR_COUNT: u16 = 600;
const SOURCES_PER_TRACK: usize = 7;

/// Returns the picture that follows `previous`, or a first one. Each has `track_count` tracks.
///
/// In a cycle, a fifth of the tracks turn, 12% gain or lose a source, and 0.1% (at least one) end.
pub fn generate_sample_picture(
    previous: Option<&Picture>,
    cycle: Cycle,
    track_count: usize,
    seed: u64,
) -> Picture {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed ^ cycle.0.rotate_left(32));
    let mut tracks = previous.map_or_else(Vec::new, |previous| previous.tracks.clone());
    let mut ended = Vec::new();
    if tracks.len() > 1 {
        let mut indexes: Vec<usize> =
            (0..tracks.len().div_ceil(1000)).map(|_| rng.random_range(1..tracks.len())).collect();
        indexes.sort_unstable();
        indexes.dedup();
        for index in indexes.into_iter().rev() {
            let merged = EndReason::Merged { into: tracks[0].id };
            let reason = if rng.random() { merged } else { EndReason::Lost };
            ended.insert(0, EndedTrack { id: tracks.remove(index).id, reason });
        }
    }
    tracks.iter_mut().for_each(|track| move_track(track, rng));
    let mut next_track_id = previous.map_or(TrackId(1), |previous| previous.next_track_id);
    while tracks.len() < track_count {
        tracks.push(draw_track(next_track_id, rng));
        next_track_id.0 += 1;
    }
    let create_radar = |id| {
        let position = FixedPoint {
            lat_e5: 6_300_000 + i32::from(id) * 200 + (cycle.0 % 1000) as i32 * 12,
            lon_e5: 400_000 + i32::from(id) * 900 + rng.random_range(-20..20),
        };
        RadarCoverage::create_watching(NodeId(id), position, 12_000)
    };
    let radar_count = (track_count / 30).min(RADAR_COUNT.into()) as u16;
    let radars = (0..=radar_count).map(create_radar).collect();
    let previous_cycle = previous.map(|previous| previous.cycle);
    let empty = Picture::create_empty(cycle, Scope::Global);
    Picture { previous_cycle, tracks, ended, radars, next_track_id, ..empty }
}

fn draw_source(rng: &mut Pcg64Mcg) -> Source {
    Source { radar: NodeId(rng.random_range(0..RADAR_COUNT)), boot: 1, number: rng.random() }
}

/// Returns a bell-shaped integer whose standard deviation is about `sigma`.
fn draw_noise(sigma: i32, rng: &mut Pcg64Mcg) -> i32 {
    (0..3).map(|_| rng.random_range(-sigma..=sigma)).sum()
}

fn draw_track(id: TrackId, rng: &mut Pcg64Mcg) -> Track {
    let is_air = rng.random_ratio(27, 100);
    let speed_limit_dm_s = if is_air { 2000 } else { 150 };
    let mut sources: Vec<Source> = (0..SOURCES_PER_TRACK).map(|_| draw_source(rng)).collect();
    sources.sort_unstable();
    Track {
        id,
        domain: if is_air { Domain::Air } else { Domain::Surface },
        position: FixedPoint {
            lat_e5: rng.random_range(6_300_000..6_435_000),
            lon_e5: rng.random_range(400_000..1_000_000),
        },
        velocity_dm_s: [(); 2].map(|()| rng.random_range(-speed_limit_dm_s..speed_limit_dm_s)),
        velocity_remainder: [0; 2],
        altitude_m: is_air.then(|| rng.random_range(100..10_000)),
        accuracy_m: rng.random_range(8..20),
        age_cycles: 0,
        observation_age_s: 0,
        sources: sources.into(),
        origin: None,
        possibly: Box::default(),
        identity: None,
    }
}

fn move_track(track: &mut Track, rng: &mut Pcg64Mcg) {
    let [east, north] = track.velocity_dm_s.map(i32::from);
    track.position.lat_e5 += north * 100 / 1113 + draw_noise(5, rng);
    track.position.lon_e5 += east * 100 / 495 + draw_noise(10, rng);
    let turn_percent = if rng.random_ratio(1, 5) { rng.random_range(-5..=5) } else { 0 };
    track.velocity_dm_s = [east + north * turn_percent / 100, north - east * turn_percent / 100]
        .map(|component| (component + draw_noise(2, rng)) as i16);
    track.altitude_m = track.altitude_m.map(|altitude_m| altitude_m + draw_noise(14, rng));
    track.age_cycles = u32::from(rng.random_ratio(1, 500));
    track.observation_age_s = track.age_cycles;
    if rng.random_ratio(12, 100) {
        let mut sources = track.sources.to_vec();
        if rng.random_range(1..2 * SOURCES_PER_TRACK) < sources.len() {
            sources.remove(rng.random_range(0..sources.len()));
        } else {
            sources.push(draw_source(rng));
            sources.sort_unstable();
        }
        track.accuracy_m = rng.random_range(8..20);
        track.sources = sources.into();
    }
}
