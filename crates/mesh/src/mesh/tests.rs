//! Authentic frames with damaged bodies, which only a test inside the crate can seal.

use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use trackmesh_types::{FrameKind, GeoPoint, KeyRing, LinkConfig, UnixTime};

use super::*;
use crate::{Advertisement, AdvertisementScope, Disc, SinkOffer};

/// Two replicas and a radar, all in reach of each other on a radio without loss or delay.
struct Trio {
    meshes: [Mesh; 3],
    time: u64,
    /// The plain bodies of the frames from the second replica to the first.
    bodies: Vec<Vec<u8>>,
}

impl Trio {
    fn new() -> Self {
        let make_mesh = |index: usize| {
            let config = MeshConfig {
                id: NodeId(index as u16),
                seed: [index as u8; 32],
                keys: KeyRing { primary: NetworkKey([1; 32]), secondary: None },
                radio: LinkConfig::new(10e6, 300),
                backbone: None,
                is_replica: index < 2,
            };
            let mut mesh = Mesh::new(config, make_now(0));
            mesh.set_position(GeoPoint::default());
            if index < 2 {
                mesh.set_replicas(&[NodeId(0), NodeId(1)]);
                mesh.set_sink_offer(SinkOffer::Global);
            }
            mesh
        };
        let mut trio = Self { meshes: std::array::from_fn(make_mesh), time: 0, bodies: Vec::new() };
        trio.run_for(600_000);
        let discs = vec![Disc { centre: GeoPoint::default(), radius_m: 1e4 }];
        let scope = AdvertisementScope { hop_limit: 3, discs };
        trio.meshes[1].set_advertisement(Some(Advertisement { payload: vec![1], scope }));
        let (now, lifetime) = (make_now(trio.time), Duration::from_secs(1));
        for (from, to, byte_count) in [(1, 0, 5), (1, 0, 500), (0, 1, 500)] {
            let destination = Destination::Node(NodeId(to));
            trio.meshes[from].send(
                now,
                destination,
                Priority::Tracks,
                lifetime,
                vec![7; byte_count],
            );
        }
        trio.run_for(100_000);
        trio
    }

    fn run_for(&mut self, duration: u64) {
        for _ in 0..duration / 10_000 {
            self.time += 10_000;
            let now = make_now(self.time);
            for sender in 0..3 {
                self.meshes[sender].handle_timeout(now);
                while let Some(frame) = self.meshes[sender].poll_transmit(now, SendQueue::default())
                {
                    let opened =
                        self.meshes[0].borrow_admitter().open_frame(frame.interface, &frame.bytes);
                    self.bodies.extend(opened.ok().filter(|_| sender == 1).map(|(_, body)| body));
                    let is_receiver =
                        |mesh: &&mut Mesh| frame.receiver.is_none_or(|id| id == mesh.id);
                    for mesh in self.meshes.iter_mut().filter(is_receiver) {
                        mesh.handle_frame(now, frame.interface, &frame.bytes);
                    }
                }
                let mesh = &self.meshes[sender];
                assert!(
                    mesh.next_deadline() > now.monotonic,
                    "node {sender} has a deadline in the past"
                );
                assert!(
                    mesh.get_neighbours().count() <= 2 && mesh.get_advertisements().count() <= 1024
                );
                mesh.get_sink();
            }
        }
    }

    /// Returns whether the first replica took the frame for authentic and fresh.
    fn inject(&mut self, body: &[u8], is_broadcast: bool) -> bool {
        let count_rejections = |mesh: &Mesh| {
            mesh.counters.frames_forged
                + mesh.counters.frames_unverified
                + mesh.counters.frames_replayed
        };
        let previous_count = count_rejections(&self.meshes[0]);
        let receiver = (!is_broadcast).then_some(NodeId(0));
        self.meshes[1].borrow_transmitter().queue_control_frame(
            Interface::Radio,
            receiver,
            FrameKind::Control,
            body,
        );
        self.run_for(10_000);
        count_rejections(&self.meshes[0]) == previous_count
    }
}

fn make_now(time: u64) -> Now {
    Now { monotonic: Instant(time), wall: UnixTime(1_800_000_000_000_000 + time as i64) }
}

/// Replaces one byte with a run that can decode as any integer.
fn make_edit() -> impl Strategy<Value = (Index, Vec<u8>)> {
    let long_integer =
        (0..10usize, 0..128u8).prop_map(|(length, last)| [vec![0xff; length], vec![last]].concat());
    (
        any::<Index>(),
        prop_oneof![
            any::<u8>().prop_map(|byte| vec![byte]),
            (0..4u8).prop_map(|byte| vec![byte]),
            long_integer
        ],
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn mutated_bodies_cause_no_panic(
        frames in prop::collection::vec((any::<Index>(), prop::collection::vec(make_edit(), 1..3), any::<bool>()), 100)
    ) {
        let mut trio = Trio::new();
        let bodies = trio.bodies.clone();
        for (index, edits, is_broadcast) in frames {
            let mut body = index.get(&bodies).clone();
            for (position, bytes) in edits {
                let position = position.index(body.len().min(80));
                body.splice(position..=position, bytes);
            }
            prop_assert!(trio.inject(&body, is_broadcast));
        }
        trio.run_for(2_000_000);
    }

    #[test]
    fn arbitrary_bodies_cause_no_panic(
        bodies in prop::collection::vec((prop_oneof![0..9u8, 0x80..=0xFFu8], prop::collection::vec(any::<u8>(), 0..60)), 20)
    ) {
        let mut trio = Trio::new();
        for (tag, rest) in bodies {
            prop_assert!(trio.inject(&[vec![tag], rest].concat(), false));
        }
    }
}
