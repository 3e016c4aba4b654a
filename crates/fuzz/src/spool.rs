//! The messages with which a root fetches the segments of a radar and compares its own with another root's.

use std::{collections::VecDeque, sync::Arc};

use trackmesh_archive::MemoryFileSystem;
use trackmesh_spool::{Spool, SpoolRole, list_segments, read_segment};
use trackmesh_types::{Cycle, NodeId, Picture, Scope, SpoolContact};
use trackmesh_wire::{generate_sample_picture, segment::iterate_records};

use crate::steps::{join_steps, split_steps};

const ROOT_COUNT: u8 = 2;
const RADAR: u8 = ROOT_COUNT;
const NEW_CYCLE_FLAG: u8 = 0x10;

/// Two roots, and a radar that has recorded one picture.
struct Network {
    disks: [Arc<MemoryFileSystem>; 3],
    spools: [Spool; 3],
}

impl Network {
    fn new() -> Self {
        let disks = [(); 3].map(|()| Arc::new(MemoryFileSystem::new()));
        let mut spools = [0, 1, RADAR].map(|index| {
            let radar_role = SpoolRole::Radar { limit_bytes: 100_000 };
            let role = if index == RADAR { radar_role } else { SpoolRole::Root };
            Spool::open(NodeId(index.into()), role, disks[usize::from(index)].clone()).unwrap()
        });
        let scope = Scope::Partial { root: NodeId(RADAR.into()), since: Cycle(1) };
        let picture = Picture { scope, ..generate_sample_picture(None, Cycle(100), 2, 1) };
        spools[usize::from(RADAR)].record_picture(&picture);
        Self { disks, spools }
    }

    /// `control` has two bits for the receiver of `bytes`, two for their origin, and `NEW_CYCLE_FLAG`.
    /// Returns the steps that would deliver the resulting packets.
    fn apply_step(&mut self, control: u8, bytes: &[u8]) -> Vec<(u8, Vec<u8>)> {
        let origin = NodeId((control >> 2 & 3).into());
        self.spools[usize::from(control & 3) % 3].handle_message(origin, bytes);
        let mut steps = Vec::new();
        for (index, spool) in (0..).zip(&mut self.spools) {
            if control & NEW_CYCLE_FLAG != 0 {
                let peers = (0..ROOT_COUNT).filter(|&peer| index != RADAR && peer != index);
                let peers = Vec::from_iter(peers.map(|peer| NodeId(peer.into())));
                spool.list_unreported_ids().into_iter().for_each(|id| spool.finish_report(id));
                spool.begin_cycle(SpoolContact {
                    is_global: true,
                    is_voter: index != RADAR,
                    replica_budgets: peers.iter().map(|&peer| (peer, 1 << 20)).collect(),
                    heard_roots: peers.clone(),
                    other_members: peers,
                    radio_budget_bytes: 4000,
                    ..SpoolContact::default()
                });
            }
            steps.extend(spool.take_packets().into_iter().map(|packet| {
                (packet.destination.map_or(0, |node| node.0 as u8) | index << 2, packet.bytes)
            }));
        }
        steps
    }

    fn count_uploaded_pictures(&self) -> usize {
        let count_pictures = |disk: &Arc<MemoryFileSystem>| -> usize {
            let ids = list_segments(&**disk, 0..=u64::MAX).unwrap().into_iter();
            ids.map(|id| iterate_records(&read_segment(&**disk, id).unwrap()).count()).sum()
        };
        self.disks[..ROOT_COUNT.into()].iter().map(count_pictures).sum()
    }
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let (mut network, mut steps, mut pending_steps) = (Network::new(), Vec::new(), VecDeque::new());
    while !network.spools[usize::from(RADAR)].is_idle() {
        let (control, bytes) = pending_steps.pop_front().unwrap_or((NEW_CYCLE_FLAG, Vec::new()));
        pending_steps.extend(network.apply_step(control, &bytes));
        steps.push((control, bytes));
        assert!(steps.len() < 1000, "the upload does not finish");
    }
    vec![join_steps(steps)]
}

/// Every segment that a root lists afterwards must be readable.
pub fn deliver_messages(input: &[u8]) -> usize {
    let mut network = Network::new();
    split_steps(input).for_each(|(control, bytes)| _ = network.apply_step(control, bytes));
    network.count_uploaded_pictures()
}
