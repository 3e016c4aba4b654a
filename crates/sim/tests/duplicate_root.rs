//! Two running roots with one ID, as when a machine is exchanged and the old one stays on.

use std::{sync::Arc, time::Duration};

use trackmesh_archive::{Archive, MemoryFileSystem};
use trackmesh_fleet::{AgentConfig, Credentials, FleetKey};
use trackmesh_node::{Input, Node, NodeConfig, Output};
use trackmesh_replication::{Replica, ReplicaConfig};
use trackmesh_types::{
    Author, AuthorKind, Build, ClusteringPolicy, Edit, FleetEdit, Instant, KeyRing, LinkConfig,
    MemberFault, MemberFaultKind, NetworkKey, NodeId, Now, SendQueue, UnixTime,
};

fn create_now(time_ms: u64) -> Now {
    let time_us = time_ms * 1000;
    Now { monotonic: Instant(time_us), wall: UnixTime(1_800_000_000_000_000 + time_us as i64) }
}

fn create_root(id: NodeId, seed: u8) -> Node {
    let radio = LinkConfig::new(1e7, 1200);
    let config = NodeConfig {
        id,
        boot: 0,
        seed: [seed; 32],
        keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
        radio,
        backbone: None,
        position: None,
        clustering: ClusteringPolicy::Balanced,
        stale_limit: Duration::from_secs(600),
        declared_radars: Vec::new(),
        alignment: None,
    };
    let members = [1, 2, 3].map(NodeId).to_vec();
    let replica_config = ReplicaConfig {
        id,
        members,
        seed: seed.into(),
        link_rate_bit_s: radio.rate_bit_s,
        has_backbone: false,
    };
    let archive = Archive::create(Arc::new(MemoryFileSystem::new())).unwrap();
    let replica = Replica::new(replica_config, Box::new(archive), Instant(0));
    Node::new_root(config, replica, create_now(0))
}

/// Runs roots with `ids` on one radio for 8 s, and returns the faults that the first reports.
fn list_member_faults(ids: &[u16]) -> Vec<MemberFault> {
    run_roots(ids, 8000, |_, _| {})
}

/// Calls `intervene` in each millisecond.
fn run_roots(
    ids: &[u16],
    duration_ms: u64,
    intervene: impl Fn(u64, &mut [Node]),
) -> Vec<MemberFault> {
    let mut nodes: Vec<Node> =
        ids.iter().zip(1..).map(|(&id, seed)| create_root(NodeId(id), seed)).collect();
    for time_ms in 0..duration_ms {
        intervene(time_ms, &mut nodes);
        let now = create_now(time_ms);
        for sender in 0..nodes.len() {
            let node = &mut nodes[sender];
            node.handle_input(now, Input::Timeout);
            while let Some(output) = node.poll_output() {
                if let Output::ReplicaJob(job) = output {
                    node.replica_mut().unwrap().finish_job(now.monotonic, job.run());
                }
            }
            while let Some(frame) = nodes[sender].poll_transmit(now, SendQueue::default()) {
                let is_receiver = |&index: &usize| {
                    index != sender && frame.receiver.is_none_or(|id| id.0 == ids[index])
                };
                for index in (0..ids.len()).filter(is_receiver) {
                    let input = Input::Frame { interface: frame.interface, bytes: &frame.bytes };
                    nodes[index].handle_input(now, input);
                }
            }
        }
    }
    nodes[0].get_status(create_now(duration_ms)).replica.unwrap().member_faults.unwrap()
}

#[test]
fn the_status_of_a_root_names_a_member_whose_id_two_nodes_use() {
    assert_eq!(list_member_faults(&[1, 2, 3]), []);
    let expected = MemberFault { id: NodeId(3), kind: MemberFaultKind::DuplicateId };
    assert!(list_member_faults(&[1, 2, 3, 3]).contains(&expected));
}

const FLEET_KEY: FleetKey = FleetKey([3; 32]);

fn create_config(id: u16, credentials: Credentials) -> AgentConfig {
    AgentConfig {
        id: NodeId(id),
        seed: [id as u8; 32],
        build: Build::get_current(),
        credentials,
        configured_keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
        radio: LinkConfig::new(1e7, 1200),
        stored_state: Vec::new(),
    }
}

#[test]
fn a_root_does_not_repeat_the_lockout_time_of_an_old_picture() {
    run_roots(&[1, 2, 3], 26_000, |time_ms, nodes| match time_ms {
        0 => nodes.iter_mut().zip(1..).for_each(|(node, id)| {
            node.start_fleet_agent(create_config(id, Credentials::Root(FLEET_KEY)))
        }),
        8000 => {
            let edit = FleetEdit::ChangeKey {
                revoked_units: Vec::new(),
                duration_s: 10,
                is_forced: false,
            };
            let (author, edit) = (Author::new(AuthorKind::Operator, "test"), Edit::Fleet(edit));
            let input = Input::Edit { request_id: 1, author, authorization: None, edit };
            nodes[0].handle_input(create_now(time_ms), input);
        }
        // Saving ends during the key change, as in a backup.
        11_000 => (2..=3).for_each(|id| nodes[usize::from(id) - 1] = create_root(NodeId(id), 9)),
        24_000 => nodes[0].start_fleet_agent(create_config(1, Credentials::Root(FLEET_KEY))),
        25_999 => {
            assert!(nodes[0].get_fleet_state().unwrap().key_change.is_some());
            assert!(!nodes[0].get_status(create_now(time_ms)).has_secondary_key);
        }
        _ => {}
    });
}

#[test]
fn a_node_with_the_group_key_but_without_the_fleet_key_cannot_act_as_a_root() {
    let unreachable = MemberFault { id: NodeId(3), kind: MemberFaultKind::Unreachable };
    let radar_credentials = Credentials::Radar(FLEET_KEY.issue_unit_key(NodeId(3)));
    for (credentials, expected) in
        [(Credentials::Root(FLEET_KEY), None), (radar_credentials, Some(unreachable))]
    {
        let faults = run_roots(&[1, 2, 3], 25_000, |time_ms, nodes| match time_ms {
            0 => nodes.iter_mut().zip(1..).for_each(|(node, id)| {
                node.start_fleet_agent(create_config(id, Credentials::Root(FLEET_KEY)))
            }),
            8000 => {
                let edit = FleetEdit::ChangeKey {
                    revoked_units: Vec::new(),
                    duration_s: 2,
                    is_forced: false,
                };
                let (author, edit) = (Author::new(AuthorKind::Operator, "test"), Edit::Fleet(edit));
                nodes[0].handle_input(
                    create_now(time_ms),
                    Input::Edit { request_id: 1, author, authorization: None, edit },
                );
            }
            13_000 => {
                nodes[2].start_fleet_agent(create_config(3, credentials.clone()));
            }
            24_999 => assert_eq!(nodes[2].get_status(create_now(time_ms)).neighbours.len(), 2),
            _ => {}
        });
        assert_eq!(faults, Vec::from_iter(expected));
    }
}
