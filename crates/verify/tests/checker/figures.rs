//! Figures of runs that are small enough to compute by hand.

use trackmesh_types::{EndReason, EndedTrack, Source, TrackId};
use trackmesh_verify::recording::{Entry, FrameTotals, RadioUsage};

use crate::{defects::add_duplicate, ideal::*};

/// 4 targets with the IDs 1 to 4, so 40 target-cycles are measured.
fn make_run() -> Run {
    Run::new(&describe_still_sector(
        "{ domain = 'surface', count = 1, area_km = [2, 2, 2.1, 2.1], speed_mps = [0, 0] },
        { domain = 'surface', count = 3, area_km = [3, 3, 8, 8], speed_mps = [0, 0] }",
    ))
}

#[test]
fn a_perfect_picture_has_perfect_siap_metrics() {
    let report = make_run().verify();
    let siap = report.siap.total;
    assert_eq!([siap.completeness, siap.ambiguity], [Some(1.0); 2]);
    assert_eq!(
        [siap.spuriousness, siap.id_changes_per_target_hour, siap.impure_share],
        [Some(0.0); 3]
    );
    assert_eq!(report.formation_cycles, Some(0));
}

#[test]
fn siap_metrics_match_a_calculation_by_hand() {
    let mut run = make_run();
    // Target 0 is unmatched twice, and its track is spurious then. The warm-up does not count.
    run.edit_track(TrackId(1), 9..12, |track| shift_track(track, 1000.0));
    // Target 1 has an extra track 3 times.
    add_duplicate(&mut run.pictures, TrackId(2), TrackId(50), 12..15);
    // The ID of target 2 changes once.
    run.edit_track(TrackId(3), 16..20, |track| track.id = TrackId(60));
    let reason = EndReason::Merged { into: TrackId(60) };
    run.pictures[16].ended.push(EndedTrack { id: TrackId(3), reason });
    // The track of target 3 lists a source of target 0 once.
    let foreign_source = run.pictures[0].tracks[0].sources[0];
    run.edit_track(TrackId(4), 19..20, |track| {
        let sources = track.sources[1..].iter().copied();
        track.sources = [foreign_source].into_iter().chain(sources).collect::<Vec<Source>>().into();
    });

    let siap = run.verify().siap;
    assert_eq!(siap.total.completeness, Some(38.0 / 40.0));
    assert_eq!(siap.total.ambiguity, Some(41.0 / 38.0));
    assert_eq!(siap.total.spuriousness, Some(2.0 / 43.0));
    assert_eq!(siap.total.id_changes_per_target_hour, Some(3600.0 / 40.0));
    assert_eq!(siap.total.impure_share, Some(1.0 / 43.0));
    let [first, second] = [0, 1].map(|group| &siap.groups[group].siap);
    assert_eq!([first.completeness, first.ambiguity], [Some(0.8), Some(1.0)]);
    assert_eq!([second.completeness, second.ambiguity], [Some(1.0), Some(1.1)]);
}

#[test]
fn a_sample_of_track_age_waits_for_the_next_picture_that_has_the_data() {
    let mut run = make_run();
    // 2 samples of cycle 12 wait for cycle 13, and 2 samples of cycle 19 reach the cap.
    run.edit_track(TrackId(1), 12..13, |track| track.age_cycles = 1);
    run.edit_track(TrackId(1), 19..20, |track| track.age_cycles = 1);
    let mut recording = run.deliver();
    // 4 samples wait for 2.2 s, and 4 for 1.2 s.
    recording.skip_pictures(0, 15..17);
    let report = recording.verify();
    let age = report.track_age_ms.unwrap();
    let times = age.percentiles;
    assert_eq!((times.samples, times.p50, times.max), (80, 200, 10_000));
    assert_eq!(age.deferred_share, 12.0 / 80.0);
    assert_eq!(age.worst_region_p99, None, "a square needs 1,000 samples");
    assert_eq!(report.longest_gap_ms, Some(3000.0));
}

#[test]
fn five_equal_radars_fuse_to_one_over_root_five() {
    let targets = "{ domain = 'surface', count = 500, area_km = [7, 7, 8, 8], speed_mps = [0, 0] }";
    let report = Run::new(&describe_still_sector(targets)).verify();
    let (ratio, honesty) = (report.accuracy_ratio.unwrap(), report.accuracy_honesty.unwrap());
    assert!((ratio - 0.2f64.sqrt()).abs() < 0.04, "accuracy_ratio is {ratio}");
    assert!((honesty - 1.0).abs() < 0.07, "accuracy_honesty is {honesty}");
}

#[test]
fn resource_figures_leave_out_the_warmup() {
    let mut run = make_run();
    let (node, root) = (HEADS[0], ROOTS[0]);
    let usage = RadioUsage { beacon_bytes: 30, control_bytes: 50, data_bytes: 920, airtime_s: 0.5 };
    let totals = [(trackmesh_types::FrameKind::Beacon, FrameTotals { frame_count: 2, bytes: 30 })];
    for step in [5, 12, 13] {
        let (time_s, cycle) = (step as f64 + 0.5, to_cycle(step));
        run.events.extend([
            (time_s, Entry::RadioUsage { node, cycle, usage }),
            (time_s, Entry::RadioFrames { node, cycle, totals: totals.into() }),
            (time_s, Entry::ProcessUsage { node, cpu_s: 0.25, peak_rss_bytes: 8_000_000 }),
            (time_s, Entry::RootInput { node: root, cycle, is_global: true, track_count: 30 }),
        ]);
    }
    run.events.push((
        16.0,
        Entry::HeadLoad { node: trackmesh_types::NodeId(7), cycle: to_cycle(15), load: 0 },
    ));
    run.events.push((21.0, Entry::ArchiveSize { node: root, bytes: 400 }));
    let report = run.verify();
    let resources = report.resources;
    assert_eq!(resources.radio_bytes_per_cycle, Some(200.0));
    assert_eq!(resources.control_bytes_per_node, Some(160.0 / 80.0));
    assert_eq!(resources.busiest_radio_share, Some(0.1));
    assert_eq!(resources.airtime.busiest_channel_share, Some(200.0 / 1.25e6));
    let beacons = resources.airtime.on_air_per_cycle[&trackmesh_types::FrameKind::Beacon];
    assert_eq!((beacons.frames, beacons.bytes), (0.4, 6.0));
    assert_eq!((resources.cpu_cores, resources.radar_peak_rss_mb), (Some(0.05), Some(8.0)));
    assert_eq!(resources.disk_bytes_per_track, Some(5.0));
    assert_eq!(report.root_input_per_target, Some(1.5));
    assert_eq!((report.head_count, report.head_change_share), (Some(3.1), Some(2.0 / 31.0)));
}
