//! The root merge on a sector that is large enough for each of its parallel steps to be divided.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{Picture, Scope};

/// More than the tracks of one task of a restoration, which has the largest.
const TARGET_COUNT: usize = 9000;
const ROW_LENGTH: usize = 100;

/// Four fifths of the targets belong to the head that reports first, so an early pass follows it.
fn create_sector() -> Sector {
    let create_target = |index: usize| {
        let [column, row] = [index % ROW_LENGTH, index / ROW_LENGTH].map(|value| value as f64);
        Target::new([400.0 * (column - 80.5), 400.0 * (row - 45.0)], [row % 7.0, column % 5.0])
    };
    Sector::new(1, 3, (0..TARGET_COUNT).map(create_target).collect())
}

/// Returns the pictures of a cold start, of a cycle with new sources, and of a restored registry.
fn build_pictures() -> Vec<Picture> {
    let mut sector = create_sector();
    sector.radars[0].hidden_targets.extend((0..TARGET_COUNT).step_by(31));
    let mut pictures: Vec<_> = (0..3).map(|_| sector.run_cycle()).collect();
    sector.radars[0].hidden_targets.clear();
    pictures.push(sector.run_cycle());
    let mut restored = Registry::new(Scope::Global, Some(&pictures[3]), 600);
    pictures.push(restored.build_picture(pictures[3].cycle + 1));
    pictures
}

#[test]
fn the_pictures_do_not_depend_on_the_number_of_threads() {
    let [serial, parallel] = [1, 5].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(build_pictures)
    });
    assert!(serial[3].tracks.len() >= TARGET_COUNT);
    assert!(serial == parallel);
    let list_sources = |picture: &Picture| -> Vec<_> {
        picture.tracks.iter().map(|track| (track.id, track.sources.clone())).collect()
    };
    assert!(list_sources(&serial[3]) == list_sources(&serial[4]));
}
