//! A virtual radio network: distance loss, outages, half-duplex airtime, cuts and pauses.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_mesh::{Destination, Mesh, MeshConfig, MeshEvent, Priority, SinkOffer};
use trackmesh_types::{
    ChannelModel, Frame, GeoPoint, Instant, Interface, KeyRing, LinkConfig, NetworkKey, NodeId,
    Now, Scope, SendQueue, UnixTime,
};

pub const MILLISECOND: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
/// The true Unix time at the start of a test.
pub const EPOCH: i64 = 1_800_000_000 * SECOND as i64;
const RANGE_KM: f64 = 25.0;
const QUEUE_FRAMES: usize = 256;

#[derive(Clone, Copy)]
pub struct Conditions {
    pub loss: f64,
    pub outage_share: f64,
    pub outage_duration: u64,
    pub rate_bit_s: f64,
    /// What the stations are configured for. No frames collide in any case.
    pub channel: ChannelModel,
    /// `None` disables the backbone.
    pub backbone_loss: Option<f64>,
    pub backbone_mtu_bytes: usize,
    pub backbone_delay: u64,
    pub seed: u64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            loss: 0.1,
            outage_share: 0.03,
            outage_duration: 2 * SECOND,
            rate_bit_s: 10e6,
            channel: ChannelModel::Separate,
            backbone_loss: Some(0.0),
            backbone_mtu_bytes: 1200,
            backbone_delay: 2 * MILLISECOND,
            seed: 1,
        }
    }
}

pub fn make_keys(primary: u8, secondary: Option<u8>) -> KeyRing {
    let make_key = |byte| NetworkKey([byte; 32]);
    KeyRing { primary: make_key(primary), secondary: secondary.map(make_key) }
}

pub fn to_geo_point([x_km, y_km]: [f64; 2]) -> GeoPoint {
    GeoPoint { lat_deg: y_km / 110.574, lon_deg: x_km / 111.32 }
}

pub struct Station {
    /// Equal to the index, unless a test makes a duplicate.
    pub id: NodeId,
    pub position_km: [f64; 2],
    pub mesh: Option<Box<Mesh>>,
    pub wall_error: i64,
    /// How far the monotonic clock has gained on the true time.
    pub monotonic_error: i64,
    /// The inputs that wait while the process is paused.
    paused_inputs: Option<Vec<(Interface, Vec<u8>)>>,
    /// Frames pass only between equal groups, or to a higher group if the cut is one-way.
    pub group: u8,
    /// The station loses 90% of the radio frames that it would receive.
    pub is_jammed: bool,
    /// The station receives no longer radio frame.
    pub max_frame_bytes: usize,
    /// With the time of each.
    pub events: Vec<(u64, MeshEvent)>,
    pub sent_bytes: u64,
    pub airtime: u64,
    busy_until: u64,
    backbone_busy_until: u64,
    /// The end times of the queued frames that it sends, and that it receives.
    queues: [VecDeque<u64>; 2],
    last_departure: u64,
    deadline: u64,
}

impl Station {
    fn read_send_queue(&mut self, time: u64) -> SendQueue {
        while let Some(end) = self.queues[0].pop_front_if(|end| *end <= time) {
            self.last_departure = end;
        }
        SendQueue {
            depth: self.queues[0].len(),
            last_departure: Instant(
                self.last_departure.saturating_add_signed(self.monotonic_error),
            ),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Timeout,
    Arrive(Vec<u8>),
    Deliver(Interface, Vec<u8>),
}

pub struct Network {
    pub conditions: Conditions,
    pub stations: Vec<Station>,
    /// The stations with the lowest indices are the replicas.
    pub replica_count: usize,
    pub time: u64,
    pub is_cut_one_way: bool,
    /// Links that lose everything, each with the lower index first.
    pub broken_links: Vec<(usize, usize)>,
    /// The senders and receivers between which the backbone loses everything.
    pub backbone_cuts: Vec<(usize, usize)>,
    /// If set, collects every frame with the index of its sender.
    pub recorded_frames: Option<Vec<(usize, Frame)>>,
    pub rng: Pcg64Mcg,
    agenda: BinaryHeap<Reverse<(u64, usize, Action)>>,
}

impl Network {
    /// Starts all stations, with the replicas offering the global sink.
    pub fn new(conditions: Conditions, replica_count: usize, positions_km: &[[f64; 2]]) -> Self {
        let make_station = |(index, &position_km)| Station {
            id: NodeId(index as u16),
            position_km,
            mesh: None,
            wall_error: 0,
            monotonic_error: 0,
            paused_inputs: None,
            group: 0,
            is_jammed: false,
            max_frame_bytes: usize::MAX,
            events: Vec::new(),
            sent_bytes: 0,
            airtime: 0,
            busy_until: 0,
            backbone_busy_until: 0,
            queues: Default::default(),
            last_departure: 0,
            deadline: u64::MAX,
        };
        let mut network = Self {
            conditions,
            stations: positions_km.iter().enumerate().map(make_station).collect(),
            replica_count,
            time: 0,
            is_cut_one_way: false,
            broken_links: Vec::new(),
            backbone_cuts: Vec::new(),
            recorded_frames: None,
            rng: Pcg64Mcg::seed_from_u64(conditions.seed),
            agenda: BinaryHeap::new(),
        };
        (0..positions_km.len()).for_each(|index| network.start(index));
        network
    }

    /// Three replicas along one side of a grid of 10 by 6 radars, 11 km apart.
    pub fn new_grid(conditions: Conditions) -> Self {
        let radars =
            (0..60).map(|index| [f64::from(index % 10) * 11.0, f64::from(index / 10 + 1) * 11.0]);
        let positions: Vec<_> =
            [[5.0, 0.0], [50.0, 0.0], [95.0, 0.0]].into_iter().chain(radars).collect();
        Self::new(conditions, 3, &positions)
    }

    /// Stations in a line, each in reach of the next only.
    pub fn new_chain(conditions: Conditions, replica_count: usize, station_count: u32) -> Self {
        let positions: Vec<_> =
            (0..station_count).map(|index| [f64::from(index) * 18.0, 0.0]).collect();
        Self::new(conditions, replica_count, &positions)
    }

    pub fn get_now(&self, index: usize) -> Now {
        let wall = UnixTime(EPOCH + self.time as i64 + self.stations[index].wall_error);
        let monotonic = self.time.saturating_add_signed(self.stations[index].monotonic_error);
        Now { monotonic: Instant(monotonic), wall }
    }

    /// Starts or restarts a station.
    pub fn start(&mut self, index: usize) {
        let candidate = SinkOffer::Candidate { rank: index as u32 };
        self.start_with_offer(
            index,
            if index < self.replica_count { SinkOffer::Global } else { candidate },
        );
    }

    pub fn start_with_offer(&mut self, index: usize, offer: SinkOffer) {
        let is_replica = index < self.replica_count;
        let has_backbone = is_replica && self.conditions.backbone_loss.is_some();
        let config = MeshConfig {
            id: self.stations[index].id,
            seed: self.rng.random(),
            keys: make_keys(1, None),
            radio: LinkConfig {
                channel: self.conditions.channel,
                ..LinkConfig::new(self.conditions.rate_bit_s, 1200)
            },
            backbone: has_backbone
                .then_some(LinkConfig::new(1e9, self.conditions.backbone_mtu_bytes)),
            is_replica,
        };
        let mut mesh = Mesh::new(config, self.get_now(index));
        mesh.set_position(to_geo_point(self.stations[index].position_km));
        if is_replica {
            mesh.set_replicas(&(0..self.replica_count as u16).map(NodeId).collect::<Vec<_>>());
        }
        mesh.set_sink_offer(offer);
        self.stations[index].mesh = Some(Box::new(mesh));
        self.call(index, |_, _| {});
    }

    pub fn kill(&mut self, index: usize) {
        self.stations[index].mesh = None;
    }

    pub fn pause(&mut self, index: usize) {
        self.stations[index].paused_inputs = Some(Vec::new());
    }

    pub fn resume(&mut self, index: usize) {
        for (interface, bytes) in self.stations[index].paused_inputs.take().unwrap_or_default() {
            self.call(index, |mesh, now| mesh.handle_frame(now, interface, &bytes));
        }
        self.call(index, |mesh, now| mesh.handle_timeout(now));
    }

    pub fn get_mesh(&self, index: usize) -> &Mesh {
        self.stations[index].mesh.as_ref().expect("the station runs")
    }

    pub fn get_scope(&self, index: usize) -> Option<Scope> {
        self.get_mesh(index).get_sink().map(|sink| sink.scope)
    }

    pub fn get_counter(&self, index: usize, name: &str) -> u64 {
        self.get_mesh(index).get_counters().collect::<BTreeMap<_, _>>()[name]
    }

    /// Sends a message with a lifetime of 2 s.
    pub fn send(
        &mut self,
        index: usize,
        destination: Destination,
        priority: Priority,
        payload: Vec<u8>,
    ) {
        self.call(index, |mesh, now| {
            mesh.send(now, destination, priority, Duration::from_secs(2), payload)
        });
    }

    /// Removes the events of a station, and returns the time and payload of each delivery.
    pub fn take_deliveries(&mut self, index: usize) -> Vec<(u64, Vec<u8>)> {
        let get_delivery = |(time, event)| match event {
            MeshEvent::Delivered { payload, .. } => Some((time, payload)),
            MeshEvent::Undeliverable { .. } => None,
        };
        self.stations[index].events.drain(..).filter_map(get_delivery).collect()
    }

    /// Calls the mesh of a running station, and then drives it as a node does.
    pub fn call(&mut self, index: usize, action: impl FnOnce(&mut Mesh, Now)) {
        let now = self.get_now(index);
        let Some(mut mesh) = self.stations[index].mesh.take() else { return };
        action(&mut mesh, now);
        loop {
            let queue = self.stations[index].read_send_queue(self.time);
            let Some(frame) = mesh.poll_transmit(now, queue) else { break };
            self.transmit(index, frame);
        }
        let station = &mut self.stations[index];
        station
            .events
            .extend(std::iter::from_fn(|| mesh.poll_event()).map(|event| (self.time, event)));
        let deadline =
            mesh.next_deadline().0.saturating_add_signed(-station.monotonic_error).max(self.time);
        if std::mem::replace(&mut station.deadline, deadline) != deadline {
            self.agenda.push(Reverse((deadline, index, Action::Timeout)));
        }
        station.mesh = Some(mesh);
    }

    pub fn run_for(&mut self, duration: u64) {
        let end_time = self.time + duration;
        while self.agenda.peek().is_some_and(|Reverse((time, ..))| *time <= end_time) {
            let Reverse((time, index, action)) =
                self.agenda.pop().expect("the agenda has an entry");
            self.time = time;
            let station = &mut self.stations[index];
            match (action, &mut station.paused_inputs) {
                (Action::Timeout, None) if station.deadline == time => {
                    station.deadline = u64::MAX;
                    self.call(index, |mesh, now| mesh.handle_timeout(now));
                    assert!(
                        self.stations[index].deadline > time,
                        "station {index} spins at {time}"
                    );
                }
                (Action::Timeout, _) => {}
                (Action::Arrive(bytes), _) => {
                    if let Some((_, end)) = self.reserve_airtime(index, 1, bytes.len()) {
                        self.agenda.push(Reverse((
                            end,
                            index,
                            Action::Deliver(Interface::Radio, bytes),
                        )));
                    }
                }
                (Action::Deliver(interface, bytes), Some(inputs)) => {
                    inputs.push((interface, bytes))
                }
                (Action::Deliver(interface, bytes), None) => {
                    self.call(index, |mesh, now| mesh.handle_frame(now, interface, &bytes));
                }
            }
        }
        self.time = end_time;
    }

    /// Returns how long it took until `condition` held, to within 10 ms. Panics after `timeout`.
    #[track_caller]
    pub fn run_until(&mut self, timeout: u64, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let start_time = self.time;
        while !condition(self) {
            assert!(
                self.time - start_time < timeout,
                "the condition did not hold within {timeout} µs (seed {})",
                self.conditions.seed
            );
            self.run_for(10 * MILLISECOND);
        }
        self.time - start_time
    }

    fn reserve_airtime(
        &mut self,
        index: usize,
        direction: usize,
        byte_count: usize,
    ) -> Option<(u64, u64)> {
        let airtime = ((byte_count + 40) as f64 * 8e6 / self.conditions.rate_bit_s) as u64;
        let station = &mut self.stations[index];
        station.queues[direction].retain(|&end| end > self.time);
        if station.queues[direction].len() >= QUEUE_FRAMES {
            return None;
        }
        let start = station.busy_until.max(self.time);
        station.busy_until = start + airtime;
        station.airtime += airtime;
        station.queues[direction].push_back(station.busy_until);
        Some((start, station.busy_until))
    }

    fn transmit(&mut self, sender: usize, frame: Frame) {
        assert!(
            frame.bytes.len() <= 1200,
            "a frame of {} bytes exceeds the MTU",
            frame.bytes.len()
        );
        if let Some(frames) = &mut self.recorded_frames {
            frames.push((sender, frame.clone()));
        }
        let mut start_time = self.time;
        if frame.interface == Interface::Radio {
            let Some((start, _)) = self.reserve_airtime(sender, 0, frame.bytes.len()) else {
                return;
            };
            self.stations[sender].sent_bytes += frame.bytes.len() as u64 + 40;
            start_time = start;
        } else {
            let busy_until = &mut self.stations[sender].backbone_busy_until;
            *busy_until = start_time.max(*busy_until) + (frame.bytes.len() as u64 + 40) * 8 / 1000;
            start_time = *busy_until;
        }
        for receiver in 0..self.stations.len() {
            if receiver == sender
                || frame.receiver.is_some_and(|id| id != self.stations[receiver].id)
            {
                continue;
            }
            let loss = self.get_loss(frame.interface, sender, receiver);
            let is_too_long = frame.interface == Interface::Radio
                && frame.bytes.len() > self.stations[receiver].max_frame_bytes;
            if is_too_long || loss >= 1.0 || self.rng.random_bool(loss) {
                continue;
            }
            let (delay, action) = match frame.interface {
                Interface::Radio => {
                    (self.rng.random_range(3000..7000), Action::Arrive(frame.bytes.clone()))
                }
                Interface::Backbone => (
                    self.conditions.backbone_delay,
                    Action::Deliver(Interface::Backbone, frame.bytes.clone()),
                ),
            };
            self.agenda.push(Reverse((start_time + delay, receiver, action)));
        }
    }

    fn get_loss(&self, interface: Interface, sender: usize, receiver: usize) -> f64 {
        let [from, to] = [sender, receiver].map(|index| &self.stations[index]);
        if from.group != to.group && !(self.is_cut_one_way && from.group < to.group) {
            return 1.0;
        }
        if interface == Interface::Backbone {
            let is_cut = self.backbone_cuts.contains(&(sender, receiver));
            return self.conditions.backbone_loss.filter(|_| !is_cut).unwrap_or(1.0);
        }
        let [dx, dy] = [0, 1].map(|axis| from.position_km[axis] - to.position_km[axis]);
        let reach_share = (dx * dx + dy * dy).sqrt() / RANGE_KM;
        let link = (sender.min(receiver), sender.max(receiver));
        if reach_share >= 1.0 || self.broken_links.contains(&link) || self.is_in_outage(link) {
            return 1.0;
        }
        let loss = if to.is_jammed { 0.9 } else { self.conditions.loss };
        loss + (1.0 - loss) * ((reach_share - 0.8) * 5.0).max(0.0)
    }

    fn is_in_outage(&self, (low, high): (usize, usize)) -> bool {
        let Conditions { outage_share, outage_duration, seed, .. } = self.conditions;
        let link_seed = seed << 48 ^ (low as u64) << 36 ^ (high as u64) << 24;
        let phase = Pcg64Mcg::seed_from_u64(link_seed).random_range(0..outage_duration);
        Pcg64Mcg::seed_from_u64(link_seed + 1 + (self.time + phase) / outage_duration)
            .random_bool(outage_share)
    }
}
