//! Times the picture encoding and the archive on an hour of sample pictures with 20,000 tracks.
//!
//! Run with `cargo bench -p trackmesh-archive`. It writes 300 MB to the temporary directory.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use trackmesh_archive::{Archive, ArchiveError, DiskFileSystem, FileSystem};
use trackmesh_replication::{
    Checkpoint, EncodedPicture, Entry, LogPosition, Payload, Replica, ReplicaConfig, Storage,
};
use trackmesh_types::{Cycle, NodeId, Picture, TrackId};
use trackmesh_wire::{decode_picture, encode_picture, generate_sample_picture};

const TRACK_COUNT: usize = 20_000;
const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const SEGMENT_LENGTH: u64 = 60;
const SEGMENTS_PER_MONTH: u64 = 30 * 86_400 / SEGMENT_LENGTH;
/// The log segment is then as long as it gets, which is the worst case for a restart.
const CYCLE_COUNT: u64 = 3600 + SEGMENT_LENGTH - 1;

#[derive(Default)]
struct Timings(BTreeMap<&'static str, Vec<Duration>>);

impl Timings {
    fn measure<T>(&mut self, name: &'static str, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = operation();
        self.0.entry(name).or_default().push(start_time.elapsed());
        result
    }
}

fn write_pictures(
    archive: &mut Archive,
    timings: &mut Timings,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut base: Option<Picture> = None;
    for index in 1..=CYCLE_COUNT {
        let (cycle, position) = (FIRST_CYCLE + index, LogPosition { term: 1, index });
        let picture = generate_sample_picture(base.as_ref(), cycle, TRACK_COUNT, 1);
        let bytes = timings.measure("encode a delta", || encode_picture(&picture, base.as_ref()));
        let decoded =
            timings.measure("decode a delta", || decode_picture(&bytes, base.as_ref()))?;
        assert_eq!(decoded, picture);
        let payload = Payload::Picture(EncodedPicture { cycle, bytes: bytes.into() });
        timings.measure("append and sync", || {
            archive.append_entries(1, &[Entry { position, payload }])
        })?;
        archive.mark_committed(index);
        if index % SEGMENT_LENGTH == 0 {
            timings.measure("save a checkpoint", || {
                let bytes = encode_picture(&picture, None).into();
                let picture = Some(EncodedPicture { cycle, bytes });
                archive
                    .save_checkpoint(&Checkpoint { position, picture, ..Default::default() })
                    .map(|()| archive.seal_previous_log())
            })?;
        }
        base = Some(picture);
    }
    Ok(())
}

fn start_replica(disk: &Arc<DiskFileSystem>) -> Result<Replica, ArchiveError> {
    let config = ReplicaConfig {
        id: NodeId(1),
        members: vec![NodeId(1)],
        seed: 1,
        link_rate_bit_s: 1e9,
        has_backbone: true,
    };
    Ok(Replica::new(config, Box::new(Archive::open(disk.clone())?), Default::default()))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(DiskFileSystem::new(directory.path()));
    let mut timings = Timings::default();
    let mut archive = Archive::create(disk.clone())?;
    write_pictures(&mut archive, &mut timings)?;
    let reader = archive.create_reader();
    for repetition in (1..=10).rev() {
        let last_of_segment = FIRST_CYCLE + repetition * SEGMENT_LENGTH;
        let picture =
            timings.measure("read a cycle, worst case", || reader.read_picture(last_of_segment))?;
        assert!(picture.is_some());
        let history = timings.measure("read an hour of one track", || {
            reader.read_track_history(TrackId(1), FIRST_CYCLE + 1, FIRST_CYCLE + 3600)
        })?;
        assert_eq!(history.points.len(), 3600);
        timings.measure("restart with one hour", || start_replica(&disk))?;
    }
    // A restart sees only the names of sealed segments, so empty files stand in for them.
    for first_index in (1..=SEGMENTS_PER_MONTH).map(|count| CYCLE_COUNT + count * SEGMENT_LENGTH) {
        let name = format!("{first_index:012}-{:012}-1-1.seg", first_index + SEGMENT_LENGTH);
        disk.write_tail(&format!("history/{:08}/{name}", first_index >> 16), 0, &[])?;
    }
    for _ in 0..10 {
        timings.measure("restart with 30 days", || start_replica(&disk))?;
    }
    for (name, mut durations) in timings.0 {
        durations.sort_unstable();
        let [median, max] =
            [durations.len() / 2, durations.len() - 1].map(|index| durations[index]);
        println!("{name:<28} median {median:>9.2?}  max {max:>9.2?}");
    }
    let track_cycles = (CYCLE_COUNT * TRACK_COUNT as u64) as f64;
    println!(
        "{:.2} bytes per track and cycle",
        reader.get_statistics().byte_count as f64 / track_cycles
    );
    Ok(())
}
