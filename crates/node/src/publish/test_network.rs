//! Replicas and radars that run only the mesh and the distribution of pictures.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use trackmesh_mesh::{Mesh, MeshConfig, MeshEvent, SinkOffer};
use trackmesh_types::{
    Area, ClusteringPolicy, Cycle, FrameKind, Instant, KeyRing, LinkConfig, NetworkKey, NodeId,
    Now, Picture, Publication, Scope, SendQueue, UnixTime,
};

use super::Pictures;
use crate::{Input, Node, NodeConfig, Output, context::Context};

pub const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const STEP_US: u64 = 2000;
/// When in its cycle the replica saves a picture.
const SAVING_PHASE_US: u64 = 100_000;

pub struct Station {
    mesh: Mesh,
    outputs: VecDeque<Output>,
    pub pictures: Pictures,
    /// The stations that hear this one.
    pub listeners: Vec<usize>,
    /// The area and the `after` of each client.
    pub clients: Vec<(Area, Option<Cycle>)>,
    pub publications: Vec<Publication>,
    pub ready_reads: Vec<u64>,
    pub sent_picture_bytes: usize,
    /// The part of `sent_picture_bytes` in broadcasts of at most `max_frame_bytes`.
    pub broadcast_picture_bytes: usize,
}

/// The first `replica_count` stations are replicas.
pub struct Network {
    replica_count: usize,
    pub stations: Vec<Station>,
    time_us: u64,
    /// Each link loses one in this many frames.
    pub loss_period: u64,
    frame_count: u64,
    /// Longer frames are lost.
    pub max_frame_bytes: usize,
    pub confirms_reads: bool,
    /// A whole node without a sensor, which has a link to station 0 while `is_radar_linked`.
    radar: Option<Node>,
    pub is_radar_linked: bool,
    pub radar_pictures: Vec<Arc<Picture>>,
}

fn create_link_settings() -> (KeyRing, LinkConfig) {
    (KeyRing { primary: NetworkKey([1; 32]), secondary: None }, LinkConfig::new(1e7, 1200))
}

impl Network {
    /// Returns a network whose routes have formed, at the start of cycle `FIRST_CYCLE`.
    pub fn new(links: &[[usize; 2]]) -> Self {
        Self::with_replicas(links, 1)
    }

    pub fn with_replicas(links: &[[usize; 2]], replica_count: usize) -> Self {
        let (stations, loss_period) = (Vec::new(), u64::MAX);
        let mut network = Self {
            replica_count,
            stations,
            time_us: 0,
            loss_period,
            frame_count: 0,
            max_frame_bytes: usize::MAX,
            confirms_reads: true,
            radar: None,
            is_radar_linked: true,
            radar_pictures: Vec::new(),
        };
        for index in 0..=links.iter().flatten().copied().max().unwrap() {
            let (id, is_replica) = (NodeId(index as u16 + 1), index < replica_count);
            let (keys, radio) = create_link_settings();
            let config =
                MeshConfig { id, seed: [index as u8; 32], keys, radio, backbone: None, is_replica };
            let mut mesh = Mesh::new(config, network.get_now());
            if is_replica {
                mesh.set_sink_offer(SinkOffer::Global);
            }
            let ends = links.iter().filter(|link| link.contains(&index)).flatten().copied();
            network.stations.push(Station {
                mesh,
                outputs: VecDeque::new(),
                pictures: Pictures::new(id, Default::default()),
                listeners: ends.filter(|&end| end != index).collect(),
                clients: Vec::new(),
                publications: Vec::new(),
                ready_reads: Vec::new(),
                sent_picture_bytes: 0,
                broadcast_picture_bytes: 0,
            });
        }
        network.run_for(4_000_000);
        network
    }

    pub fn start_radar(&mut self, id: NodeId) {
        let (keys, radio) = create_link_settings();
        let config = NodeConfig {
            id,
            boot: 1,
            seed: [u8::MAX; 32],
            keys,
            radio,
            backbone: None,
            position: None,
            clustering: ClusteringPolicy::Balanced,
            stale_limit: Duration::from_secs(600),
            declared_radars: Vec::new(),
            alignment: None,
        };
        self.radar = Some(Node::new_radar(config, self.get_now()));
    }

    pub fn send_radar_input(&mut self, input: Input) {
        let now = self.get_now();
        let Some(radar) = &mut self.radar else { return };
        radar.handle_input(now, input);
        while let Some(frame) = radar.poll_transmit(now, SendQueue::default()) {
            if self.is_radar_linked {
                self.stations[0].mesh.handle_frame(now, frame.interface, &frame.bytes);
            }
        }
        while let Some(output) = radar.poll_output() {
            if let Output::Picture(publication) = output {
                self.radar_pictures.push(publication.picture);
            }
        }
    }

    fn get_now(&self) -> Now {
        let wall = UnixTime((FIRST_CYCLE - 4).start_time().0 + self.time_us as i64);
        Now { monotonic: Instant(self.time_us), wall }
    }

    pub fn call_station(&mut self, index: usize, action: impl FnOnce(&mut Pictures, &mut Context)) {
        let (id, now) = (NodeId(index as u16 + 1), self.get_now());
        let Station { mesh, outputs, pictures, .. } = &mut self.stations[index];
        action(pictures, &mut Context { id, now, mesh, outputs });
    }

    /// Runs one cycle for each of `pictures`, in which the replicas save it.
    pub fn run_cycles(&mut self, pictures: &[Picture]) {
        for picture in pictures {
            assert_eq!(picture.cycle, self.get_now().wall.to_cycle());
            self.run_for(SAVING_PHASE_US);
            let picture = Arc::new(picture.clone());
            for index in 0..self.replica_count {
                self.call_station(index, |pictures, context| {
                    pictures.add_local_picture(context, picture.clone())
                });
            }
            self.run_for(1_000_000 - SAVING_PHASE_US);
        }
    }

    /// Makes station `index` a partition root, which takes 3 cycles, and returns its scope.
    pub fn form_partition(&mut self, index: usize) -> Scope {
        self.stations[index].mesh.set_sink_offer(SinkOffer::Candidate { rank: 1 });
        self.run_for(3_000_000);
        self.stations[index].mesh.get_sink().expect("the station has no sink").scope
    }

    pub fn run_for(&mut self, duration_us: u64) {
        for _ in 0..duration_us / STEP_US {
            (0..self.stations.len()).for_each(|index| self.step_station(index));
            self.send_radar_input(Input::Timeout);
            self.time_us += STEP_US;
        }
    }

    fn step_station(&mut self, index: usize) {
        let (now, clients) = (self.get_now(), self.stations[index].clients.clone());
        let (is_renewal_due, confirms_reads) =
            (self.time_us.is_multiple_of(500_000), self.confirms_reads);
        self.call_station(index, |pictures, context| {
            for (area, after) in clients.into_iter().filter(|_| is_renewal_due) {
                pictures.subscribe(now.monotonic, area, after);
            }
            context.mesh.handle_timeout(now);
            while let Some(event) = context.mesh.poll_event() {
                if let MeshEvent::Delivered { origin, payload } = event {
                    pictures.handle_message(context, origin, &payload);
                }
            }
            let token = pictures.reads.take_confirmation_request(context);
            token
                .into_iter()
                .filter(|_| confirms_reads)
                .for_each(|it| pictures.reads.confirm_token(it));
            pictures.advance(context);
        });
        let station = &mut self.stations[index];
        for output in station.outputs.drain(..) {
            match output {
                Output::Picture(publication) => station.publications.push(publication),
                Output::ReadReady { request_id } => station.ready_reads.push(request_id),
                _ => {}
            }
        }
        while let Some(frame) = self.stations[index].mesh.poll_transmit(now, SendQueue::default()) {
            if frame.kind == FrameKind::Picture {
                self.stations[index].sent_picture_bytes += frame.bytes.len();
                if frame.receiver.is_none() && frame.bytes.len() <= self.max_frame_bytes {
                    self.stations[index].broadcast_picture_bytes += frame.bytes.len();
                }
            }
            if index == 0 && self.is_radar_linked {
                self.send_radar_input(Input::Frame {
                    interface: frame.interface,
                    bytes: &frame.bytes,
                });
            }
            for listener in self.stations[index].listeners.clone() {
                self.frame_count += 1;
                if !self.frame_count.is_multiple_of(self.loss_period)
                    && frame.bytes.len() <= self.max_frame_bytes
                    && frame.receiver.is_none_or(|id| usize::from(id.0) == listener + 1)
                {
                    self.stations[listener].mesh.handle_frame(now, frame.interface, &frame.bytes);
                }
            }
        }
    }

    pub fn get_last_publication(&self, index: usize) -> &Publication {
        self.stations[index].publications.last().expect("the station has published no picture")
    }
}
