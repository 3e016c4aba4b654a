//! Two running roots with one ID, as when a machine is exchanged and the old one stays on.

use std::{sync::Arc, time::Duration};

use trackmesh_archive::{Archive, MemoryFileSystem};
use trackmesh_node::{Input, Node, NodeConfig, Output};
use trackmesh_replication::{Replica, ReplicaConfig};
use trackmesh_types::{
    ClusteringPolicy, Instant, KeyRing, LinkConfig, MemberFault, MemberFaultKind, NetworkKey,
    NodeId, Now, SendQueue, UnixTime,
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
    let mut nodes: Vec<Node> =
        ids.iter().zip(1..).map(|(&id, seed)| create_root(NodeId(id), seed)).collect();
    for now in (0..8000).map(create_now) {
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
    nodes[0].get_status(create_now(8000)).replica.unwrap().member_faults.unwrap()
}

#[test]
fn the_status_of_a_root_names_a_member_whose_id_two_nodes_use() {
    assert_eq!(list_member_faults(&[1, 2, 3]), []);
    let expected = MemberFault { id: NodeId(3), kind: MemberFaultKind::DuplicateId };
    assert!(list_member_faults(&[1, 2, 3, 3]).contains(&expected));
}
