//! A reboot merges no targets that its radar held together.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{Sector, Target};
use trackmesh_types::EndReason;

#[test]
fn a_reboot_merges_no_two_ids_of_a_dense_grid() {
    let create_target = |index: i32| {
        Target::new([index % 20 - 10, index / 20 - 35].map(|n| 300.0 * f64::from(n)), [1.0, 0.0])
    };
    for seed in 0..3 {
        let mut sector = Sector::new(seed, 1, (0..400).map(create_target).collect());
        let before = sector.run_cycles(12);
        assert_eq!(before.tracks.len(), 400);
        sector.radars[0].is_silent = true;
        sector.run_cycles(2);
        sector.radars[0].is_silent = false;
        sector.radars[0].reboot();
        for ended in (0..12).flat_map(|_| sector.run_cycle().ended) {
            let is_merged = matches!(ended.reason, EndReason::Merged { .. });
            assert!(!is_merged || before.find_track(ended.id).is_none(), "seed {seed}: {ended:?}");
        }
    }
}
