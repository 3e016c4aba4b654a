//! Sources whose radar finds their labels among the announcements of its neighbours.

use trackmesh_fusion::{ErrorProfile, LabelClaim, Registry, ReportingState, correlate_tracks};
use trackmesh_types::*;

use crate::network::{Network, STALE_LIMIT_CYCLES, create_labelled_report, create_report};

const TARGET_COUNT: u16 = 60;
/// The index of the radar that reaches no head.
const CLAIMANT: usize = 3;

/// Three radars have introduced every target. The fourth numbers them in reverse.
fn create_network() -> Network {
    let mut network = Network::new(4, TARGET_COUNT);
    let radar = &mut network.radars[CLAIMANT];
    radar.number_by_target.iter_mut().for_each(|(target, number)| *number = TARGET_COUNT - target);
    radar.has_dead_head = true;
    network.run_cycles(2);
    network
}

/// Returns the claims of the fourth radar, whose track with each index is `offset_m` too far east.
fn find_claims(network: &mut Network, offset_m: impl Fn(usize) -> f64) -> Vec<LabelClaim> {
    let announcement = create_labelled_report(NodeId(0), &mut network.radars[0], network.cycle);
    let radar = &network.radars[CLAIMANT];
    let mut report = create_report(NodeId(CLAIMANT as u16), radar, network.cycle);
    report.tracks.iter_mut().enumerate().for_each(|(index, t)| t.position_m[0] += offset_m(index));
    radar.labels.add_keys(&mut report);
    correlate_tracks(report, vec![announcement])
}

#[test]
fn claimed_sources_are_listed_without_any_row_or_label_change() {
    let mut network = create_network();
    let claims = find_claims(&mut network, |_| 10.0);
    assert_eq!(claims.len(), usize::from(TARGET_COUNT));
    let (cycle, labels) = (network.cycle, &mut network.radars[CLAIMANT].labels);
    labels.add_claims(claims);
    let request = labels.create_request(cycle, 0, None, Scope::Global);
    let update = network.registry.handle_sync(NodeId(CLAIMANT as u16), &request, cycle).unwrap();
    assert!(update.changes.is_empty() && update.digest.is_some());
    assert!(!labels.apply_update(&update), "the digests agree");
    let picture = network.run_cycle();
    network.assert_consistent(&picture);
}

#[test]
fn a_claimed_source_reports_only_if_its_channel_has_room() {
    let counts = [LoadLevel(0), LoadLevel::TWO_SOURCES].map(|level| {
        let (mut network, errors) = (create_network(), ErrorProfile::default());
        network.reporting = Some(ReportingState {
            is_level_outdated: false,
            offered_airtime_ms: 0,
            level,
            errors,
            has_altitude: true,
            reported_count: 0,
            withheld_count: 0,
        });
        let claims = find_claims(&mut network, |_| 10.0);
        network.radars[CLAIMANT].labels.add_claims(claims);
        network.exchange_labels();
        create_labelled_report(NodeId(3), &mut network.radars[CLAIMANT], network.cycle).tracks.len()
    });
    assert_eq!(counts, [TARGET_COUNT.into(), 0]);
}

#[test]
fn claims_survive_lost_requests_and_replies_and_ends_meanwhile() {
    for seed in 0..20 {
        let mut network = create_network();
        let claims = find_claims(&mut network, |_| 10.0);
        network.radars[CLAIMANT].labels.add_claims(claims);
        (network.loss, network.rng) = (0.4, rand::SeedableRng::seed_from_u64(seed));
        for target in 0..4 {
            network.run_cycle();
            network.radars[CLAIMANT].number_by_target.remove(&target);
        }
        network.loss = 0.0;
        let picture = network.run_cycles(3);
        network.assert_consistent(&picture);
    }
}

#[test]
fn a_new_leader_gets_the_unsaved_claims_with_its_first_exchange() {
    let mut network = create_network();
    let saved = network.run_cycle();
    let claims = find_claims(&mut network, |_| 10.0);
    network.radars[CLAIMANT].labels.add_claims(claims);
    network.exchange_labels();
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    // A change that is not saved yet withholds the digest, which would show the missing labels too.
    network.radars[CLAIMANT].has_dead_head = false;
    network.radars.iter_mut().for_each(|radar| _ = radar.number_by_target.insert(99, 99));
    network.send_reports();
    network.registry.build_picture(network.cycle);
    network.exchange_labels_of(saved.cycle);
    network.radars[CLAIMANT].has_dead_head = true;
    network.send_reports();
    let picture = network.registry.build_picture(network.cycle);
    assert!(picture.tracks.iter().all(|track| track.sources.len() == 4));
}

#[test]
fn a_claim_of_an_unknown_or_taken_label_is_rejected_and_its_source_is_reported() {
    let mut network = create_network();
    let mut claims = find_claims(&mut network, |_| 10.0);
    claims.sort_by_key(|claim| claim.number);
    (claims[1].label, claims[2].label) = (claims[0].label, TrackId(999));
    let expected = [claims[1].number, claims[2].number].map(Some);
    network.radars[CLAIMANT].labels.add_claims(claims);
    network.exchange_labels();
    let report = create_labelled_report(NodeId(3), &mut network.radars[CLAIMANT], network.cycle);
    let unlabelled = report.tracks.iter().filter(|track| track.key.get_label().is_none());
    assert!(unlabelled.map(|track| track.key.get_number()).rev().eq(expected));
}

#[test]
fn a_radar_that_matches_few_announced_tracks_claims_none() {
    let mut network = create_network();
    let counts = [10, 2].map(|period| {
        find_claims(&mut network, |index| if index % period == 0 { -500.0 } else { 0.0 }).len()
    });
    assert_eq!(counts, [54, 0]);
}

#[test]
fn a_congested_route_limits_the_claims_of_a_request() {
    let claim_counts = [false, true].map(|is_route_congested| {
        let mut network = create_network();
        let claims = find_claims(&mut network, |_| 10.0);
        let labels = &mut network.radars[CLAIMANT].labels;
        labels.add_claims(claims);
        labels.is_route_congested = is_route_congested;
        labels.create_request(network.cycle, 0, None, Scope::Global).claims.len()
    });
    assert_eq!(claim_counts, [60, 30]);
}
