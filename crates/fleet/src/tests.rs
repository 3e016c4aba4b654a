//! Agents in a line on a lossy radio, and the rules of the edits.

use std::{collections::BTreeSet, time::Duration};

use proptest::{prelude::*, test_runner::RngSeed};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use trackmesh_types::*;
use trackmesh_wire::messages::{
    WireMessage,
    fleet::{FleetFrame, FrameBody},
};

use crate::*;

const FLEET_KEY: FleetKey = FleetKey([7; 32]);
const NETWORK_KEY: NetworkKey = NetworkKey([1; 32]);
const CYCLE: Cycle = Cycle(1_800_000_000);
const BUILD: Build = Build { version: [0, 2, 0], protocols: ProtocolRange { min: 1, max: 1 } };

struct Station {
    agent: Agent,
    sealing: Sealing,
    stored_state: Vec<u8>,
}

/// Station 0 is a root. Each station hears those within `reach` indices, and has its index as ID.
struct Network {
    now: Instant,
    stations: Vec<Station>,
    reach: usize,
    loss: f64,
    radio: LinkConfig,
    cut_indices: BTreeSet<usize>,
    recorded_frames: Vec<Frame>,
    rng: ChaCha20Rng,
}

fn issue_credentials(index: usize) -> Credentials {
    match index {
        0 => Credentials::Root(FLEET_KEY),
        _ => Credentials::Radar(FLEET_KEY.issue_unit_key(NodeId(index as u16))),
    }
}

impl Network {
    fn new(station_count: usize, reach: usize, loss: f64, mtu_bytes: usize) -> Self {
        let mut network = Self {
            now: Instant(1_000_000),
            stations: Vec::new(),
            reach,
            loss,
            radio: LinkConfig::new(1e7, mtu_bytes),
            cut_indices: BTreeSet::new(),
            recorded_frames: Vec::new(),
            rng: ChaCha20Rng::seed_from_u64(1),
        };
        for index in 0..station_count {
            let station = network.create_station(index, issue_credentials(index), Vec::new());
            network.stations.push(station);
        }
        network
    }

    fn create_station(
        &mut self,
        index: usize,
        credentials: Credentials,
        stored_state: Vec<u8>,
    ) -> Station {
        let config = AgentConfig {
            id: NodeId(index as u16),
            seed: self.rng.random(),
            build: BUILD,
            credentials,
            configured_keys: KeyRing { primary: NETWORK_KEY, secondary: None },
            radio: self.radio,
            stored_state: stored_state.clone(),
        };
        let mut agent = Agent::new(config, self.now);
        Station { sealing: agent.take_sealing().unwrap(), agent, stored_state }
    }

    fn restart_station(&mut self, index: usize) {
        let stored_state = self.stations[index].stored_state.clone();
        self.stations[index] = self.create_station(index, issue_credentials(index), stored_state);
    }

    fn commit_edit(&mut self, edit: FleetEdit) {
        let root = &mut self.stations[0].agent;
        let state = apply_fleet_edit(root.get_state(), &create_inventory(), &edit).unwrap();
        root.publish_saved_state(self.now, &state.to_bytes(), CYCLE);
    }

    fn run_for(&mut self, duration_s: u64) {
        self.run_until(self.now + Duration::from_secs(duration_s));
    }

    fn run_until(&mut self, end_time: Instant) {
        loop {
            while let Some((sender, frame)) = (self.stations.iter_mut().enumerate())
                .find_map(|(index, station)| Some((index, station.agent.poll_frame()?)))
            {
                self.deliver_frame(sender, frame);
            }
            for Station { agent, sealing, stored_state } in &mut self.stations {
                agent.take_sealing().into_iter().for_each(|new| *sealing = new);
                agent.take_stored_state().into_iter().for_each(|new| *stored_state = new);
            }
            if self.now == end_time {
                return;
            }
            let deadlines = self.stations.iter().map(|station| station.agent.next_deadline());
            self.now = deadlines.fold(end_time, Instant::min);
            self.stations.iter_mut().for_each(|station| station.agent.handle_timeout(self.now));
        }
    }

    fn deliver_frame(&mut self, sender: usize, frame: Frame) {
        assert!(frame.bytes.len() <= self.radio.mtu_bytes, "{} bytes", frame.bytes.len());
        for (index, station) in self.stations.iter_mut().enumerate() {
            if (1..=self.reach).contains(&index.abs_diff(sender))
                && self.cut_indices.contains(&index) == self.cut_indices.contains(&sender)
                && frame.receiver.is_none_or(|id| usize::from(id.0) == index)
                && !self.rng.random_bool(self.loss)
            {
                station.agent.handle_frame(self.now, Interface::Radio, &frame.bytes);
            }
        }
        self.recorded_frames.push(frame);
    }

    fn can_open(&self, receiver: usize, sender: usize) -> bool {
        self.stations[receiver].sealing.keys.contains(&self.stations[sender].sealing.keys[0])
    }

    fn list_revisions(&self) -> Vec<u32> {
        self.stations.iter().map(|station| station.agent.get_state().revision).collect()
    }
}

/// Node 0 is the root, and 1 to 99 are radars. All have reported unit keys and protocols 1 to 2.
fn create_inventory() -> Inventory {
    let build = Build { protocols: ProtocolRange { min: 1, max: 2 }, ..BUILD };
    let create_report =
        |id| (id, UnitReport { id, build, authority_id: Some(5), ..Default::default() });
    Inventory {
        cycle: CYCLE,
        roots: [NodeId(0)].into(),
        radars: (1..100).map(NodeId).collect(),
        retired_radars: BTreeSet::new(),
        reports: (0..100).map(NodeId).map(create_report).collect(),
    }
}

fn create_revocation(ids: &[u16]) -> FleetEdit {
    let revoked_units = ids.iter().copied().map(NodeId).collect();
    FleetEdit::ChangeKey { revoked_units, duration_s: DEFAULT_KEY_CHANGE_S, is_forced: false }
}

fn create_settings(units: &[u16], value: &str) -> FleetEdit {
    let values = vec![("unit.name".to_owned(), Some(value.to_owned()))];
    FleetEdit::Configure {
        units: units.iter().copied().map(NodeId).collect(),
        values,
        revert_timeout_s: 60,
    }
}

/// Returns the state after `edits`, of which the first is in `cycle`.
fn apply_edits(cycle: Cycle, edits: impl IntoIterator<Item = FleetEdit>) -> FleetState {
    (0..).zip(edits).fold(FleetState::default(), |state, (index, edit)| {
        let inventory = Inventory { cycle: cycle + index, ..create_inventory() };
        apply_fleet_edit(&state, &inventory, &edit).unwrap()
    })
}

fn create_removal(units: &[u16]) -> FleetEdit {
    let (units, values) = (units.iter().copied().map(NodeId), vec![("unit.name".to_owned(), None)]);
    FleetEdit::Configure { units: units.collect(), values, revert_timeout_s: 60 }
}

/// Returns a line in which stations 1 and 2 have the revocation of 9, and the root has lost it.
fn restore_root_with_edits(edits: Vec<FleetEdit>) -> Network {
    let mut network = Network::new(3, 1, 0.0, 1200);
    network.commit_edit(create_revocation(&[9]));
    network.run_for(50);
    network.stations[0] = network.create_station(0, issue_credentials(0), Vec::new());
    edits.into_iter().for_each(|edit| network.commit_edit(edit));
    network.run_for(20);
    network
}

#[test]
fn no_count_of_edits_after_a_restore_outranks_a_revocation() {
    let edits = vec![create_settings(&[], "'a'"), create_revocation(&[]), create_revocation(&[])];
    for Station { agent, .. } in restore_root_with_edits(edits).stations {
        assert_eq!(agent.get_state().revoked, [NodeId(9)].into());
    }
}

#[test]
fn a_radar_keeps_a_revocation_that_an_outranking_state_lacks_until_the_roots_merge_it() {
    let mut network = restore_root_with_edits(vec![create_revocation(&[7, 8])]);
    network.restart_station(2);
    let message = network.stations[2].agent.iterate_unmerged_states().next().unwrap().clone();
    let (root, mut forged) = (&mut network.stations[0].agent, message.clone());
    forged.state = apply_edits(CYCLE, [create_revocation(&[6])]).to_bytes();
    [forged, message].into_iter().for_each(|message| root.accept_unmerged_state(message));
    let merge = |state, other| merge_states(&state, &other, CYCLE).unwrap_or(state);
    let merged = root.list_known_states().into_iter().reduce(merge).unwrap();
    assert_eq!(merged.revoked, [7, 8, 9].map(NodeId).into());
    root.publish_saved_state(network.now, &merged.to_bytes(), CYCLE);
    network.run_for(20);
    assert!(network.stations.iter().all(|it| it.agent.list_known_states() == [merged.clone()]));
}

#[test]
#[should_panic(expected = "the revoked radar is admitted")]
fn restored_roots_refuse_a_revoked_radar_before_they_hear_another() {
    let mut network = Network::new(3, 2, 0.0, 1200);
    network.commit_edit(create_revocation(&[2]));
    network.run_for(50);
    network.cut_indices = [1].into();
    network.stations[0] = network.create_station(0, issue_credentials(0), Vec::new());
    network.run_for(20);
    assert!(!network.can_open(0, 2), "the revoked radar is admitted");
}

#[test]
#[should_panic(expected = "the flood blocks the handshake")]
fn a_node_gets_a_new_key_during_a_flood_of_forged_requests() {
    let mut network = Network::new(2, 1, 0.0, 1200);
    let body = Some(FrameBody::Request(Default::default()));
    let request = FleetFrame { sender: 77, body }.to_bytes();
    network.commit_edit(create_revocation(&[]));
    for _ in 0..4000 {
        let root = &mut network.stations[0].agent;
        (0..20).for_each(|_| root.handle_frame(network.now, Interface::Radio, &request));
        network.run_until(network.now + Duration::from_millis(1));
    }
    assert!(network.list_revisions() == [1, 1], "the flood blocks the handshake");
}

#[test]
fn a_merge_takes_the_latest_change_of_each_setting_whatever_the_revisions() {
    let distributed = apply_edits(CYCLE, [1, 2, 3, 4].map(|id| create_settings(&[id], "'old'")));
    let saved = apply_edits(CYCLE + 100, [create_settings(&[1, 5], "'new'"), create_removal(&[2])]);
    for (left, right) in [(&saved, &distributed), (&distributed, &saved)] {
        let merged = merge_states(left, right, CYCLE + 200).unwrap();
        let values =
            Vec::from_iter(merged.settings.iter().map(|it| (it.unit.unwrap().0, &*it.value)));
        assert_eq!(values, [(1, "'new'"), (3, "'old'"), (4, "'old'"), (5, "'new'")]);
        assert!([left, right].iter().all(|it| merge_states(&merged, it, CYCLE + 201).is_none()));
    }
}

#[test]
fn a_setting_whose_removal_is_forgotten_does_not_return() {
    let edits = [
        create_settings(&[1], "'a'"),
        create_removal(&[1]),
        create_settings(&[], &"x".repeat(8160)),
    ];
    let (early, late) = (apply_edits(CYCLE, edits[..1].to_vec()), apply_edits(CYCLE, edits));
    assert_eq!(
        (&late.removed_settings[..], merge_states(&late, &early, CYCLE + 9)),
        (&[][..], None)
    );
}

#[test]
fn a_removal_is_repeated_only_after_a_radar_has_reverted() {
    let state = apply_edits(CYCLE, [create_settings(&[1], "'a'"), create_removal(&[1])]);
    let mut inventory = create_inventory();
    assert_eq!(apply_fleet_edit(&state, &inventory, &create_removal(&[1])).as_ref(), Ok(&state));
    inventory.reports.get_mut(&NodeId(1)).unwrap().settings.outcome = SettingsOutcome::Reverted;
    let repeated = apply_fleet_edit(&state, &inventory, &create_removal(&[1])).unwrap();
    assert_eq!([1, 2].map(|id| repeated.find_removal_revision(NodeId(id))), [3, 0]);
}

#[test]
fn a_radar_with_a_report_of_its_own_is_revocable_whatever_a_host_has_reported() {
    let mut inventory = create_inventory();
    inventory.reports.get_mut(&NodeId(3)).unwrap().hosted_radars = vec![NodeId(4)];
    let state = apply_fleet_edit(&FleetState::default(), &inventory, &create_revocation(&[4]));
    assert_eq!(state.unwrap().revoked, [NodeId(4)].into());
}

#[test]
fn an_authenticated_root_requires_a_mac_before_any_group_key() {
    let mut network = Network::new(1, 1, 0.0, 1200);
    let station = network.create_station(0, Credentials::AuthenticatedRoot(FLEET_KEY), Vec::new());
    let authenticator = station.agent.create_root_authenticator();
    let message = authenticator.wrap_payload(NodeId(0), NodeId(1), vec![7]);
    assert_eq!(authenticator.unwrap_payload(NodeId(0), NodeId(1), &message), Some(&[7][..]));
    assert!(authenticator.requires_mac());
}

#[test]
fn two_revocations_lock_their_units_out_and_never_separate_the_others() {
    let mut network = Network::new(60, 2, 0.3, 1200);
    let members = Vec::from_iter((0..60).filter(|index| ![10, 30].contains(index)));
    network.commit_edit(create_revocation(&[10]));
    for time_s in 0..50 {
        if time_s == 10 {
            network.commit_edit(create_revocation(&[30]));
        }
        network.run_for(1);
        for pair in members.windows(2) {
            assert!(network.can_open(pair[0], pair[1]), "{pair:?} at {time_s} s");
            assert!(network.can_open(pair[1], pair[0]), "{pair:?} at {time_s} s");
        }
    }
    for (&member, revoked) in members.iter().flat_map(|member| [(member, 10), (member, 30)]) {
        assert!(!network.can_open(member, revoked) && !network.can_open(revoked, member));
    }
    let group_key = network.stations[0].sealing.keys[0].0;
    let holds_key = |frame: &Frame| frame.bytes.windows(32).any(|bytes| bytes == group_key);
    assert!(!network.recorded_frames.iter().any(holds_key));
}

#[test]
fn a_unit_returns_after_thirty_key_changes_and_passes_the_state_on_without_a_root() {
    let mut network = Network::new(5, 2, 0.1, 1200);
    network.cut_indices = [3, 4].into();
    for _ in 0..30 {
        network.commit_edit(create_revocation(&[]));
        network.run_for(50);
    }
    assert_eq!(network.list_revisions(), [30, 30, 30, 0, 0]);
    network.cut_indices = [0].into();
    (1..3).for_each(|index| network.restart_station(index));
    network.run_for(10);
    assert_eq!(network.list_revisions(), [30; 5]);
    assert!(network.stations.iter().all(|it| it.sealing == network.stations[0].sealing));
    assert_ne!(network.stations[0].sealing.keys, [NETWORK_KEY]);
}

#[test]
fn a_unit_that_restarts_during_a_key_change_regains_the_earlier_key_until_the_lockout() {
    let mut network = Network::new(3, 2, 0.0, 1200);
    network.commit_edit(create_revocation(&[]));
    network.run_for(3);
    network.restart_station(1);
    assert!(!network.can_open(1, 0));
    network.run_for(6);
    assert!(network.can_open(1, 0));
    network.run_for(31);
    assert!(!network.stations[1].sealing.keys.contains(&NETWORK_KEY));
}

#[test]
fn a_unit_that_gets_a_key_from_a_restarted_neighbour_still_asks_for_the_earlier_key() {
    let mut network = Network::new(3, 2, 0.0, 1200);
    network.cut_indices = [2].into();
    network.commit_edit(create_revocation(&[]));
    network.run_for(1);
    network.cut_indices = [0].into();
    network.restart_station(1);
    network.run_for(6);
    assert_eq!(network.list_revisions(), [1; 3]);
    network.cut_indices.clear();
    network.run_for(10);
    assert!(network.can_open(1, 0) && network.can_open(2, 0));
}

#[test]
fn a_root_that_skips_a_key_in_its_log_gets_it_from_a_neighbour() {
    let mut network = Network::new(2, 1, 0.0, 1200);
    network.stations[1] = network.create_station(1, Credentials::Root(FLEET_KEY), Vec::new());
    network.cut_indices = [1].into();
    network.commit_edit(create_revocation(&[]));
    network.run_for(15);
    network.commit_edit(create_revocation(&[]));
    let bytes = network.stations[0].agent.get_state().to_bytes();
    network.stations[1].agent.publish_saved_state(network.now, &bytes, CYCLE);
    network.cut_indices.clear();
    network.run_for(10);
    assert_eq!(network.stations[1].sealing, network.stations[0].sealing);
}

#[test]
fn a_revoked_unit_gets_no_state_under_the_id_or_the_certificate_of_another() {
    let [own_key, other_key] = [1, 2].map(|id| FLEET_KEY.issue_unit_key(NodeId(id)));
    let stolen_certificate = UnitKey { private_key: own_key.private_key, ..other_key.clone() };
    let foreign_key =
        UnitKey { authority: own_key.authority, ..FleetKey([8; 32]).issue_unit_key(NodeId(2)) };
    for (key, expected_revision) in
        [(other_key, 1), (own_key, 0), (stolen_certificate, 0), (foreign_key, 0)]
    {
        let mut network = Network::new(3, 2, 0.0, 1200);
        network.stations[2] = network.create_station(2, Credentials::Radar(key), Vec::new());
        network.commit_edit(create_revocation(&[1]));
        network.run_for(20);
        assert_eq!(network.list_revisions(), [1, 0, expected_revision]);
    }
}

#[test]
fn a_state_or_a_group_key_that_a_member_has_altered_is_refused() {
    let state =
        apply_fleet_edit(&FleetState::default(), &create_inventory(), &create_revocation(&[9]));
    let signed = signed_state::SignedState::sign(&FLEET_KEY, &state.unwrap().to_bytes()).unwrap();
    let grant = signed
        .to_grant(key_schedule::KeySchedule::new(signed.group_key.clone()).encode(Instant(0)));
    let mut grants = [grant.clone(), grant.clone(), grant];
    *grants[1].state.last_mut().unwrap() = 8;
    grants[2].keys[0].key[0] ^= 1;
    let unit_key = FLEET_KEY.issue_unit_key(NodeId(1));
    let results =
        grants.map(|grant| signed_state::SignedState::verify(&unit_key, &grant).is_some());
    assert_eq!(results, [true, false, false]);
}

#[test]
fn the_largest_state_crosses_a_lossy_line_at_the_smallest_mtu() {
    let mut network = Network::new(4, 1, 0.2, 256);
    network.commit_edit(create_settings(&[], &"x".repeat(8150)));
    let revoked_units = (60_000..61_500).map(NodeId).collect();
    network.commit_edit(FleetEdit::ChangeKey { revoked_units, duration_s: 600, is_forced: true });
    (0..9).for_each(|_| network.commit_edit(create_revocation(&[])));
    network.run_for(20);
    assert_eq!(network.list_revisions(), [11; 4]);
}

#[test]
fn a_build_without_the_finalized_protocol_relays_the_state_and_is_named_by_its_neighbours() {
    let mut network = Network::new(3, 1, 0.0, 1200);
    assert_eq!(network.stations[1].sealing.protocol, Some(1));
    network.commit_edit(FleetEdit::Finalize { protocol: 2, is_forced: false });
    network.run_for(2);
    assert_eq!(network.list_revisions(), [1; 3]);
    assert_eq!(network.stations[2].agent.take_incompatible_neighbour(), Some((NodeId(1), BUILD)));
    network.restart_station(1);
    assert_eq!(network.stations[1].sealing.protocol, None);
}

#[test]
fn nodes_with_only_a_network_key_share_a_state_and_keep_their_key() {
    let mut network = Network::new(3, 1, 0.0, 1200);
    for index in 0..3 {
        network.stations[index] =
            network.create_station(index, Credentials::NetworkKeyOnly, Vec::new());
    }
    network.cut_indices = [2].into();
    network.commit_edit(create_settings(&[], "'a'"));
    network.run_for(2);
    let keys = KeyRing { primary: NetworkKey([2; 32]), secondary: None };
    network
        .stations
        .iter_mut()
        .for_each(|it| it.agent.set_configured_keys(network.now, keys.clone()));
    network.cut_indices.clear();
    network.run_for(10);
    assert_eq!(network.list_revisions(), [1; 3]);
    assert_eq!(network.stations[2].sealing.keys, [keys.primary]);
}

#[test]
fn repeated_requests_take_a_bounded_share_of_the_airtime() {
    let mut network = Network::new(2, 1, 0.0, 1200);
    network.commit_edit(create_settings(&[], "'a'"));
    network.run_for(1);
    let is_request = |frame: &&Frame| {
        matches!(FleetFrame::from_bytes(&frame.bytes).unwrap().body, Some(FrameBody::Request(_)))
    };
    let request = network.recorded_frames.iter().find(is_request).unwrap().bytes.clone();
    let root = &mut network.stations[0].agent;
    for time_us in (0..1_000_000).step_by(100) {
        root.handle_frame(Instant(network.now.0 + time_us), Interface::Radio, &request);
    }
    assert!((1..=65).contains(&std::iter::from_fn(|| root.poll_frame()).count()));
}

/// Keys that are issued and stored outlive a build, and any two builds must complete a handshake.
#[test]
fn the_derived_keys_and_a_handshake_have_the_digests_of_their_fixtures() {
    let mut network = Network::new(1, 1, 0.0, 1200);
    let state = apply_edits(CYCLE, [create_revocation(&[9])]);
    let released_bytes = FleetState { settings_horizon: None, ..state }.to_bytes();
    network.stations[0].agent.publish_saved_state(network.now, &released_bytes, CYCLE);
    network.run_for(1);
    let Station { agent, stored_state, .. } = &network.stations[0];
    let [root_key, radar_key] = [0, 1].map(|id| FLEET_KEY.issue_unit_key(NodeId(id)));
    let request = handshake::Initiator::start(&radar_key, [1; 32]).unwrap().1;
    let grant = WireMessage::from_bytes(stored_state).unwrap();
    let response =
        handshake::write_response(&root_key, [2; 32], NodeId(1), &request, grant).unwrap();
    let message = agent.create_root_authenticator().wrap_payload(NodeId(0), NodeId(1), vec![7]);
    let digests =
        [stored_state, &request, &response, &message].map(|it| credentials::compute_digest(it));
    assert_eq!(digests, [1_038_308_131, 3_878_879_107, 435_125_163, 587_663_183]);
}

#[test]
fn an_invalid_edit_is_refused_with_its_cause() {
    let mut inventory = create_inventory();
    inventory.reports.get_mut(&NodeId(3)).unwrap().hosted_radars = vec![NodeId(4)];
    inventory.reports.remove(&NodeId(4));
    inventory.reports.remove(&NodeId(5));
    inventory
        .reports
        .insert(NodeId(6), UnitReport { id: NodeId(6), build: BUILD, ..Default::default() });
    let finalize = |protocol, is_forced| FleetEdit::Finalize { protocol, is_forced };
    let apply = |state: &FleetState, edit| apply_fleet_edit(state, &inventory, &edit);
    let initial = FleetState::default();
    for (edit, expected) in [
        (create_revocation(&[0]), "node 0 is a root"),
        (create_revocation(&[1, 100]), "radar 100 is not in the roster"),
        (create_revocation(&[4]), "radar 4 runs on node 3"),
        (create_revocation(&[5]), "radars have not reported a key of this fleet: 6."),
        (finalize(2, false), "radars have not reported a build with protocol 2: 5, 6."),
        (finalize(3, true), "roots have not reported a build with protocol 3: 0"),
        (create_settings(&[100], "'a'"), "radar 100 is not in the roster"),
        (create_settings(&[], &"x".repeat(9000)), "the limit is 8192"),
        (create_settings(&[], "'a'"), "settings cannot reach or pass the nodes 6,"),
    ] {
        let error = apply(&initial, edit).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let finalized = apply(&initial, finalize(2, true)).unwrap();
    assert_eq!(apply(&finalized, finalize(2, false)).as_ref(), Ok(&finalized));
    assert!(apply(&finalized, finalize(1, true)).unwrap_err().contains("cannot be lowered"));
    let revoked = apply(&initial, create_revocation(&[5, 6])).unwrap();
    assert_eq!(apply(&revoked, create_revocation(&[5])).as_ref(), Ok(&revoked));
}

#[test]
fn the_group_key_is_renewed_daily_after_its_first_change() {
    assert_eq!(renew_group_key(&FleetState::default(), CYCLE), None);
    let state =
        apply_fleet_edit(&FleetState::default(), &create_inventory(), &create_revocation(&[]))
            .unwrap();
    assert_eq!(renew_group_key(&state, CYCLE + 86_399), None);
    let renewed = renew_group_key(&state, CYCLE + 86_400).unwrap();
    assert_eq!(renewed.revision, 2);
    assert_ne!(FLEET_KEY.derive_group_key(&renewed), FLEET_KEY.derive_group_key(&state));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_merge_of_two_histories_reverts_nothing_and_ends(
        histories in prop::array::uniform2(prop::collection::vec(0..6u16, 0..5)),
    ) {
        let [saved, distributed] = histories.map(|codes| {
            codes.into_iter().fold(FleetState::default(), |state, code| {
                let edit = match code {
                    0 => FleetEdit::Finalize { protocol: 2, is_forced: false },
                    1 => create_settings(&[], "'a'"),
                    _ => create_revocation(&[code]),
                };
                apply_fleet_edit(&state, &create_inventory(), &edit).unwrap()
            })
        });
        let merged = merge_states(&saved, &distributed, CYCLE).unwrap_or(saved.clone());
        for input in [&saved, &distributed] {
            prop_assert!(merged.revoked.is_superset(&input.revoked) && merged.protocol >= input.protocol);
            prop_assert!(merged == *input || merged.revision > input.revision);
            let keeps_key = FLEET_KEY.derive_group_key(&merged) == FLEET_KEY.derive_group_key(input);
            prop_assert!(merged.revoked == input.revoked || !keeps_key);
        }
        prop_assert_eq!(merge_states(&merged, &distributed, CYCLE), None);
    }

    #[test]
    fn a_damaged_frame_causes_no_panic_and_delays_no_state_for_long(
        edits in prop::collection::vec(any::<(prop::sample::Index, prop::sample::Index, u8)>(), 1..20),
    ) {
        let mut network = Network::new(2, 1, 0.0, 256);
        network.commit_edit(create_revocation(&[]));
        network.run_for(1);
        network.commit_edit(create_revocation(&[]));
        for (frame_index, byte_index, byte) in edits {
            let mut bytes = frame_index.get(&network.recorded_frames).bytes.clone();
            *byte_index.get_mut(&mut bytes) = byte;
            for station in &mut network.stations {
                station.agent.handle_frame(network.now, Interface::Radio, &bytes);
            }
        }
        network.run_for(10);
        prop_assert_eq!(network.list_revisions(), [2, 2]);
    }
}
