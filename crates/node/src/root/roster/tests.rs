use trackmesh_types::{DomainSet, Duty, FeedFault, FixedPoint, RosterAction};

use super::*;

const PARTITION: Scope = Scope::Partial { root: NodeId(1), since: Cycle(0) };
const RADAR: NodeId = NodeId(7);

fn create_radar() -> RadarCoverage {
    let position = FixedPoint { lat_e5: 6_300_000, lon_e5: 400_000 };
    let domains = DomainSet { surface: false, air: true };
    RadarCoverage { domains, ..RadarCoverage::create_watching(RADAR, position, 12_000) }
}

fn build_picture(
    keeper: &mut RosterKeeper,
    saved: Option<&Picture>,
    (scope, cycle): (Scope, u64),
    heard: &[RadarCoverage],
) -> Picture {
    let previous_cycle = saved.filter(|_| scope == Scope::Global).map(|saved| saved.cycle);
    let empty = Picture::create_empty(Cycle(cycle), scope);
    let mut picture = Picture { previous_cycle, radars: heard.to_vec(), ..empty };
    keeper.complete_picture(&mut picture, saved);
    picture
}

/// Builds a global picture on a new leader, which knows nothing but `saved`.
fn build_after_failover(saved: Option<&Picture>, cycle: u64, heard: &[RadarCoverage]) -> Picture {
    build_picture(&mut RosterKeeper::default(), saved, (Scope::Global, cycle), heard)
}

/// Returns the picture of cycle 110, in which `RADAR` has been silent for 10 cycles.
fn build_silent_picture() -> Picture {
    build_after_failover(Some(&build_picture_after_outage()), 110, &[])
}

/// Returns the picture of cycle 109. Its predecessor is of cycle 100, in which `RADAR` was heard.
fn build_picture_after_outage() -> Picture {
    build_after_failover(Some(&build_after_failover(None, 100, &[create_radar()])), 109, &[])
}

#[test]
fn an_outage_of_the_roots_does_not_permit_retiring_a_radar() {
    let result = apply_action(&mut build_picture_after_outage(), RosterAction::Retire, &[RADAR]);
    assert!(result.unwrap_err().contains("outage"));
}

#[test]
fn a_radar_that_the_merge_has_forgotten_stays_listed_and_ages() {
    let radar = RadarCoverage {
        feed_ok: false,
        feed_fault: Some(FeedFault::TrackerNogo),
        ..create_radar()
    };
    let first = build_after_failover(None, 100, &[radar]);
    let picture = build_after_failover(Some(&first), 1_000_100, &[]);
    assert_eq!(picture.radars, [RadarCoverage { age_cycles: 1_000_000, ..radar }]);
}

#[test]
fn what_a_new_merge_restored_of_a_radar_replaces_nothing() {
    let first = build_after_failover(None, 100, &[create_radar()]);
    for age_cycles in [1, 20] {
        let restored = RadarCoverage { age_cycles, domains: DomainSet::ALL, ..create_radar() };
        let picture = build_after_failover(Some(&first), 100 + u64::from(age_cycles), &[restored]);
        assert_eq!(picture.radars, [RadarCoverage { age_cycles, ..create_radar() }]);
    }
}

#[test]
fn a_radar_that_restarts_without_a_feed_keeps_its_coverage() {
    let feed_fault = Some(FeedFault::NoData);
    let heard = RadarCoverage { age_cycles: 0, feed_fault, ..RadarCoverage::create_unheard(RADAR) };
    let picture = build_after_failover(Some(&build_silent_picture()), 111, &[heard]);
    assert_eq!(picture.radars, [RadarCoverage { feed_ok: false, feed_fault, ..create_radar() }]);
}

#[test]
fn a_declared_radar_is_listed_until_it_is_retired() {
    let mut keeper = RosterKeeper::new(vec![RADAR]);
    let first = build_picture(&mut keeper, None, (Scope::Global, 100), &[]);
    let mut second = build_picture(&mut keeper, Some(&first), (Scope::Global, 101), &[]);
    assert_eq!(second.radars, [RadarCoverage::create_unheard(RADAR)]);
    apply_action(&mut second, RosterAction::Retire, &[RADAR]).unwrap();
    assert_eq!(build_picture(&mut keeper, Some(&second), (Scope::Global, 102), &[]).radars, []);
}

#[test]
fn a_retired_radar_returns_whole_when_it_is_reinstated_or_heard() {
    let mut saved = build_silent_picture();
    apply_action(&mut saved, RosterAction::SetDuty(Duty::OffDuty), &[RADAR]).unwrap();
    apply_action(&mut saved, RosterAction::Retire, &[RADAR]).unwrap();
    let off_duty = RadarCoverage { duty: Duty::OffDuty, ..create_radar() };
    assert_eq!(build_after_failover(Some(&saved), 111, &[create_radar()]).radars, [off_duty]);

    let remembered = RadarCoverage { age_cycles: 20, ..create_radar() };
    let mut picture = build_after_failover(Some(&saved), 120, &[remembered]);
    assert_eq!(picture.radars, []);
    apply_action(&mut picture, RosterAction::Reinstate, &[RADAR]).unwrap();
    assert_eq!(picture.radars, [RadarCoverage { age_cycles: 20, ..off_duty }]);
    assert_eq!(picture.roster.retired, []);
}

#[test]
fn a_refused_action_changes_no_radar() {
    let running = RadarCoverage { id: NodeId(8), ..create_radar() };
    let saved = build_after_failover(Some(&build_silent_picture()), 111, &[running]);
    for (id, reason) in [(8, "radar 8 is running"), (9, "radar 9 is not in the roster")] {
        let mut picture = saved.clone();
        let result = apply_action(&mut picture, RosterAction::Retire, &[RADAR, NodeId(id)]);
        assert!(result.unwrap_err().starts_with(reason));
        assert_eq!(picture, saved);
    }
}

#[test]
fn a_proposal_that_was_not_saved_leaves_no_trace() {
    let (mut keeper, saved) = (RosterKeeper::default(), build_silent_picture());
    let other = RadarCoverage { id: NodeId(8), ..create_radar() };
    build_picture(&mut keeper, Some(&saved), (Scope::Global, 111), &[other]);
    let picture = build_picture(&mut keeper, Some(&saved), (Scope::Global, 112), &[]);
    assert_eq!(picture.radars, [RadarCoverage { age_cycles: 12, ..create_radar() }]);
}

#[test]
fn a_partition_lists_the_last_global_roster_and_the_radars_that_it_has_heard() {
    let mut keeper = RosterKeeper::default();
    keeper.record_picture(&build_silent_picture());
    let other = RadarCoverage { id: NodeId(8), ..create_radar() };
    build_picture(&mut keeper, None, (PARTITION, 115), &[other]);
    let picture = build_picture(&mut keeper, None, (PARTITION, 120), &[]);
    let ages = picture.radars.iter().map(|radar| (radar.id.0, radar.age_cycles));
    assert_eq!(ages.collect::<Vec<_>>(), [(7, 20), (8, 5)]);
}

#[test]
fn a_new_leader_shows_the_last_status_of_a_silent_radar() {
    let mut status = RadarStatus {
        id: RADAR,
        position: create_radar().position.map(Into::into),
        track_count: 65,
        health: RadarHealth {
            feed_ok: true,
            version: [1, 2, 3],
            key_id: 0xABCD,
            clock_offset_ms: -40,
            ..Default::default()
        },
        residual_m: 12.0,
        unconfirmed_share: 0.25,
        ..Default::default()
    };
    status.bias.mean.heading_deg = 0.5;
    let mut leader = RosterKeeper::default();
    let first = build_picture(&mut leader, None, (Scope::Global, 101), &[create_radar()]);
    leader.refresh_records(first.cycle, || vec![status.clone()]);
    let saved = build_picture(&mut leader, Some(&first), (Scope::Global, 102), &[]);

    let mut successor = RosterKeeper::default();
    build_picture(&mut successor, Some(&saved), (Scope::Global, 110), &[]);
    let restored = RadarStatus { id: RADAR, age_cycles: 9, ..Default::default() };
    for statuses in [vec![], vec![restored]] {
        let expected = RadarStatus { age_cycles: 9, ..status.clone() };
        assert_eq!(successor.complete_statuses(statuses), [expected]);
    }
}
