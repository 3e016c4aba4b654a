use std::ops::Range;

use trackmesh_fusion::TileCredit;
use trackmesh_types::*;

use super::{samples::SAMPLE_WEIGHT, *};

/// Returns a row of tracks 96 m apart.
pub fn create_report(cycle: Cycle, keys: impl Iterator<Item = TrackKey>) -> RadarReport {
    let create_track = |(index, key)| ReportedTrack {
        key,
        domain: Domain::Surface,
        position_m: [96.0 * index as f64, 100.0],
        velocity_mps: [0.0; 2],
        altitude_m: None,
        prediction_s: 0.0,
        acceleration_mps2: 0.0,
        is_steady: false,
        is_redundant: false,
        ages: SourceAges::default(),
        range_sigma_m: 15.0,
        cross_range_sigma_m: 15.0,
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 1.0,
    };
    RadarReport {
        cycle,
        reporter: Reporter { radar: NodeId(1), boot: 1, label_version: Cycle(0) },
        origin: FixedPoint::default(),
        bias: BiasEstimate::default(),
        tracker_lag_s: 0.0,
        has_slant_velocities: false,
        is_realigned: false,
        tracks: keys.enumerate().map(create_track).collect(),
    }
}

const FIRST_CYCLE: u64 = 100;
/// Of `NUMBERS`, those that are nearer to three other radars.
const NUMBERS: Range<u16> = 0..1000;
const SECONDARY_NUMBERS: Range<u16> = 501..1000;

fn create_limits(backlog_cycles: u8, cycle: Cycle) -> Limits {
    let position_m = [2.0 * 96.0 * 500.0 - 50.0, 100.0];
    let neighbour = LocalPlane::new(GeoPoint::default()).unproject(position_m).to_geo_point();
    Limits {
        load: SinkLoad { backlog_cycles, merge_cycles: 1, ..SinkLoad::default() },
        level: LoadLevel(20),
        is_channel_shared: true,
        is_channel_free: false,
        has_bulk: true,
        busy_share: 0.2,
        rate_bit_s: 1e6,
        source_limit: 2.0,
        label_version: cycle - 2,
        track_count: NUMBERS.len(),
        hears_labels: false,
        has_just_joined: false,
        claimed_numbers: Vec::new(),
        neighbours: vec![neighbour; PRIMARY_SOURCE_COUNT],
    }
}

/// Returns the new tracks that pass in each cycle. A label returns `label_delay` cycles after its source.
fn admit_tracks(
    cycle_count: u64,
    label_delay: u64,
    create_limits: impl Fn(Cycle) -> Limits,
) -> Vec<Vec<u16>> {
    let (mut admission, mut turns) = (Admission::default(), Vec::<Vec<u16>>::new());
    for index in 0..cycle_count {
        let labelled = turns[..(index + 1).saturating_sub(label_delay) as usize].concat();
        let to_key = |number| match labelled.contains(&number) {
            true => TrackKey::Labelled(TrackId(number.into())),
            false => TrackKey::Unlabelled(number),
        };
        let cycle = Cycle(FIRST_CYCLE + index);
        let mut report = create_report(cycle, NUMBERS.map(to_key));
        admission.limit_report(&mut report, Some(&create_limits(cycle)));
        turns.push(report.tracks.iter().filter_map(|track| track.key.get_number()).collect());
    }
    turns
}

fn count_secondary(turns: &[Vec<u16>]) -> Vec<usize> {
    turns.iter().map(|turn| turn.iter().filter(|n| SECONDARY_NUMBERS.contains(n)).count()).collect()
}

#[test]
fn each_track_leaves_once_and_the_primary_sources_first() {
    let turns = admit_tracks(16, 2, |cycle| create_limits(6, cycle));
    let mut numbers = turns.concat();
    assert!(turns[0].len().abs_diff(290) < 20, "{}", turns[0].len());
    assert!(numbers.iter().is_sorted_by_key(|number| SECONDARY_NUMBERS.contains(number)));
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(NUMBERS));
}

#[test]
fn a_few_ordinary_births_are_sent_in_every_cycle_until_their_labels_arrive() {
    let mut admission = Admission::default();
    let sent_counts = [(0, 6), (1, 6), (2, 12), (3, 12)].map(|(index, track_count)| {
        let cycle = Cycle(FIRST_CYCLE + index);
        let mut report = create_report(cycle, (0..track_count).map(TrackKey::Unlabelled));
        admission.limit_report(&mut report, Some(&create_limits(2, cycle)));
        report.tracks.len()
    });
    assert_eq!(sent_counts, [6, 6, 12, 6]);
}

#[test]
fn on_an_overloaded_channel_only_the_nearest_radar_introduces_a_target() {
    let count_turns = |level| {
        count_secondary(&admit_tracks(3, 2, |cycle| {
            let mut limits = Limits { level: LoadLevel(level), ..create_limits(2, cycle) };
            limits.neighbours.truncate(1);
            limits
        }))
    };
    assert_eq!([20, 90].map(count_turns), [[SECONDARY_NUMBERS.len(), 0, 0], [0; 3]]);
}

#[test]
fn a_distant_birth_follows_the_picture_once_and_precedes_it_if_its_label_is_overdue() {
    let cycle = Cycle(FIRST_CYCLE);
    let counts = [0, 1, 2].map(|held_cycles| {
        let mut report = create_report(cycle, NUMBERS.map(TrackKey::Unlabelled));
        report.tracks.iter_mut().for_each(|track| track.ages.held_cycles = held_cycles);
        let deferred = take_secondary_births(&mut report, &create_limits(0, cycle).neighbours);
        (report.tracks.len(), deferred.len())
    });
    assert_eq!(counts, [(501, 499), (501, 0), (1000, 0)]);
}

#[test]
fn a_primary_source_is_repeated_when_its_label_is_overdue() {
    let turns = admit_tracks(4, 100, |cycle| create_limits(2, cycle));
    assert!(turns[0].iter().copied().eq(0..SECONDARY_NUMBERS.start));
    assert!(turns[1].is_empty() && turns[2].is_empty());
    assert!(turns[3].starts_with(&turns[0]));
}

#[test]
fn a_secondary_source_is_repeated_only_if_later_labels_lack_it_or_after_the_timeout() {
    let count_turns = |version_lag| {
        let create_limits =
            |cycle| Limits { label_version: cycle - version_lag, ..create_limits(1, cycle) };
        count_secondary(&admit_tracks(12, 100, create_limits))
    };
    let count = SECONDARY_NUMBERS.len();
    assert_eq!(count_turns(1)[..7], [0, 0, 0, count, 0, 0, count]);
    assert_eq!(count_turns(50)[4..11], [0; 7]);
}

#[test]
fn secondary_sources_wait_while_neighbours_announce_labels() {
    let create_limits = |cycle: Cycle| Limits {
        hears_labels: cycle.0 < FIRST_CYCLE + 6,
        ..create_limits(SHORT_BACKLOG_CYCLES + 1, cycle)
    };
    let counts = count_secondary(&admit_tracks(7, 2, create_limits));
    assert_eq!(counts, [0, 0, 0, 0, 0, 0, 131]);
}

#[test]
fn the_wait_for_an_announcement_times_out_in_a_short_backlog() {
    let create_limits = |cycle| Limits { hears_labels: true, ..create_limits(1, cycle) };
    let counts = count_secondary(&admit_tracks(6, 2, create_limits));
    assert_eq!(counts, [0, 0, 0, 0, 0, SECONDARY_NUMBERS.len()]);
}

#[test]
fn secondary_sources_wait_for_no_announcement_once_there_is_no_backlog() {
    let create_limits = |cycle: Cycle| Limits {
        hears_labels: true,
        busy_share: 0.9,
        ..create_limits(if cycle.0 < FIRST_CYCLE + 7 { SHORT_BACKLOG_CYCLES + 1 } else { 0 }, cycle)
    };
    let counts = count_secondary(&admit_tracks(8, 2, create_limits));
    assert!(counts[6] == 0 && counts[7] >= REMAINDER_RATE as usize, "{counts:?}");
}

#[test]
fn without_a_backlog_every_source_leaves_before_it_is_due() {
    let (mut admission, mut sent_numbers) = (Admission::default(), Vec::new());
    for held_cycles in 0..=2 {
        let cycle = Cycle(FIRST_CYCLE + u64::from(held_cycles));
        let mut report = create_report(cycle, NUMBERS.map(TrackKey::Unlabelled));
        report.tracks.iter_mut().for_each(|track| track.ages.held_cycles = held_cycles);
        let limits = Limits { level: LoadLevel::BACKLOG, ..create_limits(0, cycle) };
        admission.limit_report(&mut report, Some(&limits));
        sent_numbers.extend(report.tracks.iter().filter_map(|track| track.key.get_number()));
    }
    sent_numbers.sort_unstable();
    assert!(sent_numbers.iter().copied().eq(NUMBERS), "{} have left", sent_numbers.len());
}

#[test]
fn a_radar_that_has_just_joined_waits_for_no_announcement() {
    let results = [false, true].map(|has_just_joined| {
        let create_limits = |cycle| Limits {
            level: LoadLevel::BACKLOG,
            has_just_joined,
            ..create_limits(1, cycle)
        };
        admit_tracks(2, 2, create_limits).concat().iter().any(|it| SECONDARY_NUMBERS.contains(it))
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn a_track_with_a_pending_claim_does_not_leave() {
    let create_limits =
        |cycle| Limits { claimed_numbers: Vec::from_iter(400..900), ..create_limits(1, cycle) };
    assert!(admit_tracks(6, 2, create_limits).concat().into_iter().eq((0..400).chain(900..1000)));
}

#[test]
fn a_few_births_leave_at_once_on_a_saturated_channel() {
    let limits = Limits { busy_share: 1.0, ..create_limits(8, Cycle(FIRST_CYCLE)) };
    let to_key = |number| match number {
        ..980 => TrackKey::Labelled(TrackId(number.into())),
        _ => TrackKey::Unlabelled(number),
    };
    let mut report = create_report(Cycle(FIRST_CYCLE), NUMBERS.map(to_key));
    Admission::default().limit_report(&mut report, Some(&limits));
    assert_eq!(report.tracks.len(), NUMBERS.len());
}

#[test]
fn the_head_counts_the_waiting_tracks_that_it_will_get() {
    for (source_limit, expected) in [(2.0, SECONDARY_NUMBERS.start.into()), (200.0, NUMBERS.len())]
    {
        let limits = Limits { source_limit, ..create_limits(12, Cycle(FIRST_CYCLE)) };
        let mut report = create_report(Cycle(FIRST_CYCLE), NUMBERS.map(TrackKey::Unlabelled));
        let outcome = Admission::default().limit_report(&mut report, Some(&limits));
        let mut absences = outcome.samples.into_iter().map(|(absence, _)| absence).collect();
        let waiting_count = take_waiting_positions(&mut absences, report.origin).len();
        assert!((report.tracks.len() + waiting_count).abs_diff(expected) <= SAMPLE_WEIGHT / 2);
        assert_eq!(outcome.spare_count as usize, NUMBERS.len() - expected);
    }
}

#[test]
fn the_credit_admits_neighbours_together_whatever_their_numbers_are() {
    let keys = (0..400).map(|index| TrackKey::Unlabelled(index * 7 % 400));
    let mut report = create_report(Cycle(FIRST_CYCLE), keys);
    // All lie in one tile, 2 km east of the radar.
    report.tracks.iter_mut().for_each(|t| t.position_m[0] = 2e3 + t.position_m[0] / 96.0);
    Admission::default().limit_report(&mut report, Some(&create_limits(6, Cycle(FIRST_CYCLE))));
    let admitted: Vec<_> = report.tracks.iter().map(|t| t.position_m[0] as usize).collect();
    assert!(admitted.len() < 400);
    assert_eq!(admitted, Vec::from_iter(2000..2000 + admitted.len()));
}

#[test]
fn the_remainder_of_the_claims_leaves_at_once_only_on_a_free_channel() {
    let count_sent = |is_channel_free, remaining_count: u16| {
        let (mut admission, mut sent_count) = (Admission::default(), 0);
        for (index, claimed_count) in [(0, 0), (1, NUMBERS.end - remaining_count)] {
            let cycle = Cycle(FIRST_CYCLE + index);
            let claimed_numbers = (0..claimed_count).collect();
            let limits = Limits { is_channel_free, claimed_numbers, ..create_limits(6, cycle) };
            let mut report = create_report(cycle, NUMBERS.map(TrackKey::Unlabelled));
            admission.limit_report(&mut report, Some(&limits));
            sent_count = report.tracks.len();
        }
        sent_count
    };
    assert_eq!([count_sent(true, 40), count_sent(true, 200), count_sent(false, 40)], [40, 0, 0]);
}

#[test]
fn with_a_tile_credit_two_radars_introduce_each_target_in_the_same_cycle() {
    let credit = TileCredit {
        cycle: Cycle(FIRST_CYCLE - 1),
        position: 0,
        step: TileCredit::END / 4,
        postpones_claims: false,
    };
    let turns = [0, PRIMARY_SOURCE_COUNT].map(|neighbour_count| {
        admit_tracks(3, 2, |cycle| {
            let mut limits = create_limits(4, cycle);
            (limits.load.merge_cycles, limits.load.tile_credit) = (12, Some(credit));
            limits.neighbours.truncate(neighbour_count);
            limits
        })
    });
    for (all_numbers, near_numbers) in turns[0].iter().zip(&turns[1]) {
        assert!(all_numbers.iter().filter(|n| !SECONDARY_NUMBERS.contains(n)).eq(near_numbers));
    }
    let counts = Vec::from_iter(turns[0].iter().map(Vec::len));
    assert!(counts[..2].iter().all(|count| count.abs_diff(250) < 40), "{counts:?}");
    assert_eq!(counts[2], 0, "the credit has not been renewed");
}

#[test]
fn with_a_tile_credit_announcements_and_secondary_sources_follow_all_primary_sources() {
    let (mut admission, mut labelled) = (Admission::default(), Vec::new());
    let counts: [_; 8] = std::array::from_fn(|index| {
        let (cycle, step) = (Cycle(FIRST_CYCLE + index as u64), TileCredit::END / 4);
        let mut limits = create_limits(4, cycle);
        limits.load.tile_credit = Some(TileCredit {
            cycle: cycle - 1,
            position: index as u32 * step,
            step,
            postpones_claims: true,
        });
        let to_key = |number: u16| match labelled.contains(&number) {
            true => TrackKey::Labelled(TrackId(number.into())),
            false => TrackKey::Unlabelled(number),
        };
        let mut report = create_report(cycle, NUMBERS.map(to_key));
        let outcome = admission.limit_report(&mut report, Some(&limits));
        let sent = Vec::from_iter(report.tracks.iter().filter_map(|it| it.key.get_number()));
        labelled.extend(&sent);
        [outcome.introduced_numbers.len(), count_secondary(&[sent])[0]]
    });
    assert_eq!(counts[..3], [[0, 0]; 3]);
    assert_eq!(counts[3][1], 0);
    assert!(counts[3..7].iter().all(|count| count[0].abs_diff(125) < 40), "{counts:?}");
    assert_eq!(counts.iter().map(|count| count[0]).sum::<usize>(), 501);
}
