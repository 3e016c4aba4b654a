//! Drives the failover logic on virtual time, against three scripted replicas.

use std::time::Duration;

use trackmesh_client::{Announcement, Failover};
use trackmesh_types::{Cursor, Cycle, EpochId, Instant, NodeId, PictureId, Scope};

const ENDPOINT_COUNT: usize = 3;
const PARTIAL: Scope = Scope::Partial { root: NodeId(1), since: Cycle(0) };
/// The time in each cycle at which a picture reaches the replicas.
const PICTURE_MS: u64 = 150;

#[derive(Clone, Copy)]
enum Behaviour {
    Healthy,
    /// Paused or cut off from the client: the connections stay open and carry nothing.
    Silent,
    Dead,
    /// Sends heartbeats but no pictures.
    Stalled,
    /// Answers but has no new pictures.
    Idle,
    /// Serves partial pictures, 50 ms before the global ones, with this error in the cycle.
    Partial(u64),
}

#[derive(Debug, PartialEq)]
struct Delivery {
    cycle: u64,
    scope: Scope,
    endpoint_index: usize,
    age_ms: u64,
}

/// A cycle that is an hour ahead is that of an unconfirmed clock.
fn build_id(cycle: Cycle, scope: Scope) -> PictureId {
    PictureId { cycle, scope, epoch: EpochId::RELEASED, is_time_confirmed: cycle < Cycle(3600) }
}

/// Numbers the picture as a node does, and returns whether the client accepts it.
fn accept_picture(failover: &mut Failover, now: Instant, cycle: Cycle, scope: Scope) -> bool {
    let id = build_id(cycle, scope);
    let next = Cursor::compute_next(failover.get_cursor(), id);
    failover.accept_picture(now, id, next.map_or(cycle, |next| next.cycle))
}

/// Runs 20 cycles. `script` gives the behaviour of a replica at a time in milliseconds.
fn run_script(script: impl Fn(usize, u64) -> Behaviour) -> Vec<Delivery> {
    let mut failover = Failover::new(Instant(0), ENDPOINT_COUNT);
    let mut newest = [None; ENDPOINT_COUNT];
    let mut deliveries = Vec::new();
    for time_ms in 0..20_000 {
        let now = Instant(time_ms * 1000);
        for (index, newest) in newest.iter_mut().enumerate() {
            let picture = match (script(index, time_ms), time_ms % 1000) {
                (Behaviour::Silent, _) => continue,
                (Behaviour::Dead, _) => {
                    failover.handle_disconnect(now, index);
                    continue;
                }
                (Behaviour::Healthy | Behaviour::Stalled, PICTURE_MS) => Some((0, Scope::Global)),
                (Behaviour::Partial(error), 100) => Some((error, PARTIAL)),
                _ => None,
            };
            if let Some((error, scope)) = picture {
                *newest = Some((Cycle(time_ms / 1000 + error), scope, time_ms));
            }
            if picture.is_some() || time_ms % 600 == 0 {
                let announcement = newest.map(|(cycle, scope, since_ms)| Announcement {
                    id: build_id(cycle, scope),
                    age_ms: (time_ms - since_ms) as u32,
                });
                failover.handle_heartbeat(now, index, announcement);
            }
        }
        let Some(route) = failover.update_route(now) else { continue };
        let endpoint_index = route.endpoint_index;
        let behaviour = script(endpoint_index, time_ms);
        if let (Behaviour::Healthy | Behaviour::Partial(_), Some((cycle, scope, _))) =
            (behaviour, newest[endpoint_index])
            && accept_picture(&mut failover, now, cycle, scope)
        {
            let cycle = failover.get_cursor().unwrap().cycle;
            let age_ms = time_ms - cycle.0 * 1000;
            deliveries.push(Delivery { cycle: cycle.0, scope, endpoint_index, age_ms });
        }
    }
    assert!(deliveries.windows(2).all(|pair| pair[0].cycle < pair[1].cycle));
    deliveries
}

/// Applies `fault` to the first `faulty_count` replicas from 5 s to 10 s.
fn run_fault(faulty_count: usize, fault: Behaviour) -> Vec<Delivery> {
    run_script(|index, time_ms| match index < faulty_count && (5000..10_000).contains(&time_ms) {
        true => fault,
        false => Behaviour::Healthy,
    })
}

#[test]
fn a_faulty_replica_costs_no_cycle_and_little_age() {
    for (fault, max_delay_ms) in [
        (Behaviour::Dead, 0),
        (Behaviour::Silent, 50),
        (Behaviour::Idle, 50),
        (Behaviour::Partial(0), 50),
        (Behaviour::Stalled, 500),
    ] {
        let deliveries = run_fault(1, fault);
        assert_eq!(deliveries.len(), 20);
        for delivery in &deliveries {
            assert_eq!(delivery.scope, Scope::Global);
            assert!(delivery.age_ms <= PICTURE_MS + max_delay_ms, "{delivery:?}");
        }
    }
}

#[test]
fn the_client_returns_to_its_preferred_replica() {
    let deliveries = run_fault(1, Behaviour::Silent);
    let indexes = [4, 7, 12, 19].map(|cycle| deliveries[cycle].endpoint_index);
    assert_eq!(indexes, [0, 1, 1, 0]);
}

#[test]
fn the_client_returns_only_between_two_pictures() {
    let mut failover = Failover::new(Instant(0), 2);
    let return_time_ms = (0..10_000).find(|time_ms| {
        let (now, cycle) = (Instant(time_ms * 1000), Cycle(time_ms / 1000));
        if time_ms % 1000 == 0 {
            let newest = Some(Announcement { id: build_id(cycle, Scope::Global), age_ms: 0 });
            let first_index = usize::from(cycle == Cycle(0));
            (first_index..2).for_each(|index| failover.handle_heartbeat(now, index, newest));
            assert!(accept_picture(&mut failover, now, cycle, Scope::Global));
        }
        failover.update_route(now).is_some_and(|route| route.endpoint_index == 0)
    });
    assert_eq!(return_time_ms, Some(6200));
}

#[test]
fn partial_pictures_are_taken_only_after_two_seconds_without_a_global_one() {
    let deliveries = run_fault(ENDPOINT_COUNT, Behaviour::Partial(0));
    let partial_cycles: Vec<_> =
        deliveries.iter().filter(|d| d.scope == PARTIAL).map(|d| d.cycle).collect();
    assert_eq!(partial_cycles, [6, 7, 8, 9]);
    assert_eq!(deliveries[5].age_ms, PICTURE_MS);
    assert_eq!(deliveries.len(), 19);
}

#[test]
#[should_panic(expected = "the partial picture blocks the global one")]
fn a_deposed_leader_does_not_hide_the_first_picture_of_its_successor() {
    let mut failover = Failover::new(Instant(0), 2);
    let announce =
        |cycle, scope| Some(Announcement { id: build_id(Cycle(cycle), scope), age_ms: 0 });
    (0..2).for_each(|i| failover.handle_heartbeat(Instant(60_000), i, announce(0, Scope::Global)));
    assert!(accept_picture(&mut failover, Instant(60_000), Cycle(0), Scope::Global));
    let now = Instant(2_450_000);
    failover.handle_heartbeat(now, 0, announce(2, PARTIAL));
    failover.handle_heartbeat(now, 1, announce(0, Scope::Global));
    accept_picture(&mut failover, now, Cycle(2), PARTIAL);
    let is_accepted = accept_picture(&mut failover, Instant(2_500_000), Cycle(2), Scope::Global);
    assert!(is_accepted, "the partial picture blocks the global one");
}

#[test]
fn an_idle_replica_delays_the_partial_pictures_of_another_by_three_seconds_at_most() {
    let deliveries = run_script(|index, time_ms| match (index, time_ms) {
        (_, ..5000) => Behaviour::Healthy,
        (0, _) => Behaviour::Partial(0),
        _ => Behaviour::Idle,
    });
    let first = deliveries.iter().find(|delivery| delivery.scope == PARTIAL).unwrap();
    assert!(first.cycle * 1000 + first.age_ms <= 7000 + PICTURE_MS, "{first:?}");
}

#[test]
fn a_replica_that_stays_cut_off_does_not_hide_the_return_of_the_majority() {
    let deliveries = run_script(|index, time_ms| match (index, time_ms) {
        (_, ..5000) | (1.., 10_000..) => Behaviour::Healthy,
        (0, _) => Behaviour::Partial(0),
        _ => Behaviour::Dead,
    });
    let late_deliveries: Vec<_> = deliveries.iter().filter(|d| d.cycle > 10).collect();
    assert_eq!(late_deliveries.len(), 9);
    assert!(late_deliveries.iter().all(|d| d.scope == Scope::Global && d.age_ms == PICTURE_MS));
}

#[test]
fn a_partial_picture_from_a_wrong_clock_does_not_block_global_pictures() {
    let deliveries = run_fault(ENDPOINT_COUNT, Behaviour::Partial(3600));
    let list_cycles =
        |scope| Vec::from_iter(deliveries.iter().filter(|d| d.scope == scope).map(|d| d.cycle));
    assert_eq!(list_cycles(PARTIAL), [5, 6, 7, 8]);
    assert_eq!(list_cycles(Scope::Global), Vec::from_iter((0..5).chain(10..20)));
}

#[test]
fn without_a_majority_the_client_finds_the_replica_that_has_pictures() {
    let script = |index, _| if index == 2 { Behaviour::Partial(0) } else { Behaviour::Idle };
    assert!(run_script(script).len() >= 19);
}

/// Each stream takes 1.2 s to deliver its first bytes, and a new connection starts that time again.
#[test]
fn overloaded_replicas_are_not_abandoned_before_they_can_deliver() {
    for endpoint_count in [1, ENDPOINT_COUNT] {
        let mut failover = Failover::new(Instant(0), endpoint_count);
        let has_delivered = (0..5000).any(|time_ms| {
            let now = Instant(time_ms * 1000);
            for index in (0..endpoint_count).filter(|_| time_ms % 1000 == 0) {
                let newest =
                    Announcement { id: build_id(Cycle(time_ms / 1000), Scope::Global), age_ms: 0 };
                failover.handle_heartbeat(now, index, Some(newest));
            }
            let route = failover.update_route(now);
            route.is_some_and(|route| (now - route.opened_at).as_millis() >= 1200)
        });
        assert!(has_delivered, "{endpoint_count} endpoints");
    }
}

#[test]
fn the_first_global_picture_does_not_interrupt_the_stream_that_carries_it() {
    let mut failover = Failover::new(Instant(0), 1);
    failover.handle_heartbeat(Instant(1), 0, None);
    let first_route = failover.update_route(Instant(1));
    let newest = Announcement { id: build_id(Cycle(5), Scope::Global), age_ms: 0 };
    failover.handle_heartbeat(Instant(2), 0, Some(newest));
    assert_eq!(failover.update_route(Instant(2)), first_route);
    assert!(accept_picture(&mut failover, Instant(3), Cycle(5), Scope::Global));
    assert!(failover.update_route(Instant(3)).is_some_and(|route| !route.accepts_partial));
}

#[test]
fn a_partial_picture_that_was_not_requested_is_no_sign_of_a_stall() {
    let mut failover = Failover::new(Instant(0), 1);
    let announce =
        |cycle, scope| Some(Announcement { id: build_id(Cycle(cycle), scope), age_ms: 0 });
    failover.handle_heartbeat(Instant(0), 0, announce(0, Scope::Global));
    failover.update_route(Instant(0));
    assert!(accept_picture(&mut failover, Instant(0), Cycle(0), Scope::Global));
    failover.handle_heartbeat(Instant(1_300_000), 0, announce(1, PARTIAL));
    assert!(failover.update_route(Instant(2_000_000)).is_some_and(|route| route.accepts_partial));
}

#[test]
fn a_late_global_picture_does_not_postpone_the_partial_ones() {
    let mut failover = Failover::new(Instant(0), 1);
    assert!(accept_picture(&mut failover, Instant(5_300_000), Cycle(4), Scope::Global));
    let (now, cycle) = (Instant(6_500_000), Cycle(6));
    failover.handle_heartbeat(
        now,
        0,
        Some(Announcement { id: build_id(cycle, PARTIAL), age_ms: 0 }),
    );
    assert!(accept_picture(&mut failover, Instant(6_700_000), cycle, PARTIAL));
}

#[test]
fn a_partition_goes_on_after_the_clock_of_the_client_stood_still() {
    let mut failover = Failover::new(Instant(0), 1);
    let other = |since| Scope::Partial { root: NodeId(2), since: Cycle(since) };
    let pictures = [
        (1, 100, Scope::Global),
        (4, 103, PARTIAL),
        (5, 114, PARTIAL),
        (6, 3715, other(3715)),
        (7, 116, other(116)),
    ];
    let results = pictures.map(|(time_s, cycle, scope)| {
        accept_picture(&mut failover, Instant(time_s * 1_000_000), Cycle(cycle), scope)
    });
    assert_eq!(results, [true; 5]);
}

#[test]
fn only_a_client_without_global_pictures_asks_a_radar_that_has_announced_none() {
    for (scope, expected) in [(PARTIAL, Some(1)), (Scope::Global, None)] {
        let mut failover = Failover::new(Instant(0), 2);
        for second in 0..30 {
            let (now, cycle) = (Instant(second * 1_000_000), Cycle(second));
            failover.handle_heartbeat(
                now,
                0,
                Some(Announcement { id: build_id(cycle, scope), age_ms: 0 }),
            );
            failover.handle_heartbeat(now, 1, None);
            assert_eq!(failover.update_route(now).unwrap().endpoint_index, 0);
            assert!(accept_picture(&mut failover, now, cycle, scope));
            assert_eq!([failover.take_probe(now), failover.take_probe(now)], [expected, None]);
        }
    }
}

#[test]
fn a_keyframe_on_a_slow_link_completes_although_it_delays_the_heartbeats() {
    const KEYFRAME_DURATION: Duration = Duration::from_secs(10);
    let mut failover = Failover::new(Instant(0), 2);
    let mut current_index = None;
    let is_complete = (0..13_000).step_by(10).any(|time_ms| {
        let (now, cycle) = (Instant(time_ms * 1000), Cycle(time_ms / 1000));
        for index in 0..2 {
            if time_ms % 1000 == if current_index == Some(index) { 300 } else { 0 } {
                let announcement = Announcement { id: build_id(cycle, Scope::Global), age_ms: 0 };
                failover.handle_heartbeat(now, index, Some(announcement));
            }
        }
        failover.handle_progress(now);
        let route = failover.update_route(now).unwrap();
        current_index = Some(route.endpoint_index);
        now - route.opened_at >= KEYFRAME_DURATION
    });
    assert!(is_complete, "each keyframe was abandoned");
}

/// Both epochs save, and the pictures of the second come 200 ms earlier. The first stops at 10 s.
#[test]
fn the_client_keeps_its_epoch_while_that_has_pictures() {
    let mut failover = Failover::new(Instant(0), 2);
    let mut newest = [None; 2];
    let mut epochs = Vec::new();
    for time_ms in (300..20_000).step_by(10) {
        let now = Instant(time_ms * 1000);
        for (index, phase_ms) in [(0, 300), (1, 100)] {
            if time_ms % 1000 == phase_ms && (index == 1 || time_ms < 10_000) {
                let id = build_id(Cycle(time_ms / 1000), Scope::Global);
                let id = PictureId { epoch: EpochId(index as u64), ..id };
                newest[index] = Some(id);
                failover.handle_heartbeat(now, index, Some(Announcement { id, age_ms: 0 }));
            }
        }
        let id = failover.update_route(now).and_then(|route| newest[route.endpoint_index]);
        epochs.extend(
            id.filter(|&id| failover.accept_picture(now, id, id.cycle)).map(|id| id.epoch.0),
        );
    }
    assert_eq!(epochs, [[0; 10].as_slice(), &[1; 10]].concat());
}
