//! Runs clusterers among moving targets, without a radio or fusion. One cycle takes milliseconds.

mod network;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_cluster::{Clusterer, RelayClient, UndeliverableReport, ZoneRelay};
use trackmesh_types::{
    ClusteringPolicy, Cycle, Ecef, GeoPoint, Instant, LocalPlane, NetworkTotals, NodeId,
};

use self::network::{Message, Station, StationNetwork, UNREACHABLE};

const RADIO_RANGE_M: f64 = 21_000.0;
const SENSOR_RANGE_M: f64 = 12_000.0;
const MESSAGE_LOSS: f64 = 0.03;
const TICK_MS: u64 = 20;
const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);

/// `[x_min, y_min, x_max, y_max]` in km.
pub type Area = [f64; 4];

#[derive(Clone, Copy)]
pub struct Body {
    pub position: [f64; 2],
    pub velocity: [f64; 2],
}

pub struct Radar {
    pub body: Body,
    pub is_running: bool,
    /// Radars of different sides do not hear each other.
    pub side: u8,
    /// The route between two radars costs the difference of their values more than its hops.
    pub excess_cost: f32,
    clusterer: Clusterer,
    totals: VecDeque<NetworkTotals>,
}

/// One connected part of the network in one cycle.
#[derive(Debug, Default)]
pub struct Part {
    pub totals: NetworkTotals,
    pub loads: BTreeMap<usize, u32>,
}

impl Part {
    pub fn compute_ratio(&self) -> f64 {
        let max_load = self.loads.values().copied().max().unwrap_or(0);
        let sum: u32 = self.loads.values().sum();
        f64::from(max_load) * self.loads.len() as f64 / f64::from(sum.max(1))
    }

    /// Applies the three conditions of the `balance` promise.
    pub fn is_balanced(&self) -> bool {
        let sum: u32 = self.loads.values().sum();
        self.compute_ratio() <= 1.5
            && self.loads.len() as u32 >= self.totals.radar_count / 25
            && f64::from(sum) >= 0.99 * f64::from(self.totals.track_count)
    }
}

pub struct Model {
    pub radars: Vec<Radar>,
    pub targets: Vec<Body>,
    pub rng: Pcg64Mcg,
    pub cycle_index: u64,
    pub message_delay: Duration,
    policy: ClusteringPolicy,
    plane: LocalPlane,
    stations: Vec<Station>,
    messages: Vec<Message>,
    last_heads: BTreeSet<usize>,
    /// The relay of each connected part, by the lowest index in it.
    relays: BTreeMap<usize, ZoneRelay>,
}

impl Model {
    /// The sector lies across the antimeridian.
    pub fn new(policy: ClusteringPolicy, seed: u64) -> Self {
        Self {
            radars: Vec::new(),
            targets: Vec::new(),
            rng: Pcg64Mcg::seed_from_u64(seed),
            cycle_index: 0,
            message_delay: Duration::ZERO,
            policy,
            plane: LocalPlane::new(GeoPoint { lat_deg: -55.0, lon_deg: 179.0 }),
            stations: Vec::new(),
            messages: Vec::new(),
            last_heads: BTreeSet::new(),
            relays: BTreeMap::new(),
        }
    }

    pub fn draw_bodies(&mut self, count: usize, area: Area, max_speed_mps: f64) -> Vec<Body> {
        let mut draw_body = |_| {
            let position = [0, 1].map(|i| self.rng.random_range(area[i]..area[i + 2]) * 1000.0);
            let (sin, cos) = libm::sincos(self.rng.random_range(0.0..std::f64::consts::TAU));
            let speed_mps = self.rng.random::<f64>() * max_speed_mps;
            Body { position, velocity: [sin * speed_mps, cos * speed_mps] }
        };
        (0..count).map(&mut draw_body).collect()
    }

    pub fn add_radars(&mut self, count: usize, area: Area, max_speed_mps: f64) {
        for body in self.draw_bodies(count, area, max_speed_mps) {
            let id = NodeId(self.radars.len() as u16);
            let clusterer = Clusterer::new(id, self.policy, self.rng.random(), false);
            let totals = VecDeque::new();
            self.radars.push(Radar {
                body,
                is_running: true,
                side: 0,
                excess_cost: 0.0,
                clusterer,
                totals,
            });
            self.stations.push(Station::default());
        }
    }

    pub fn add_targets(&mut self, count: usize, area: Area, max_speed_mps: f64) {
        let bodies = self.draw_bodies(count, area, max_speed_mps);
        self.targets.extend(bodies);
    }

    pub fn run_cycle(&mut self) -> Vec<Part> {
        let start = Instant(self.cycle_index * 1_000_000);
        let cycle = FIRST_CYCLE + self.cycle_index;
        self.update_paths(start);
        let parts = self.deliver_tracks(start, cycle);
        self.last_heads = collect_heads(&parts);
        for time_ms in (0..1000).step_by(TICK_MS as usize) {
            let now = Instant(start.0 + time_ms * 1000);
            self.deliver_messages(now);
            self.run_relays(now, cycle, time_ms == 520);
            for (index, radar) in self.radars.iter_mut().enumerate().filter(|(_, r)| r.is_running) {
                let (stations, messages) = (&mut self.stations[..], &mut self.messages);
                let network = &mut StationNetwork { index, now, stations, messages };
                if time_ms == 520 {
                    radar.clusterer.handle_cycle(now, network, cycle);
                } else if time_ms == 640 {
                    // The root passes down what it learned in the cycle before.
                    radar.clusterer.set_totals(radar.totals[0]);
                    radar.totals.drain(..radar.totals.len() - 1);
                }
                radar.clusterer.handle_timeout(now, network);
                assert!(radar.clusterer.next_deadline() >= now);
                let is_starting = self.cycle_index == 0 && time_ms < 200;
                if is_starting || time_ms % 500 == 260 + index as u64 % 8 * TICK_MS {
                    self.stations[index].beacon = self.stations[index].pending_beacon.clone();
                }
            }
        }
        for body in self.targets.iter_mut().chain(self.radars.iter_mut().map(|r| &mut r.body)) {
            body.position = [0, 1].map(|axis| body.position[axis] + body.velocity[axis]);
        }
        self.cycle_index += 1;
        parts
    }

    /// Lets the radar nearest to `centre` reassign tracks all around it, as if one head had not
    /// confirmed its share of them. Returns how many of those each head gets.
    pub fn reassign_share(&mut self, centre: [f64; 2]) -> BTreeMap<NodeId, usize> {
        let get_distance = |index: &usize| {
            self.stations[*index].ecef.distance_m(self.plane.unproject(centre)) as u64
        };
        let index = (0..self.radars.len()).min_by_key(get_distance).unwrap();
        let area = [-9e3, -9e3, 9e3, 9e3];
        let area = std::array::from_fn(|i| (centre[i % 2] + area[i]) / 1000.0);
        let bodies = self.draw_bodies(300, area, 0.0);
        let all: Vec<_> = bodies.iter().map(|body| self.plane.unproject(body.position)).collect();
        let (now, cycle) = (Instant(self.cycle_index * 1_000_000), FIRST_CYCLE + self.cycle_index);
        let radar = self.stations[index].position;
        let (stations, messages) = (&mut self.stations[..], &mut self.messages);
        let network = &mut StationNetwork { index, now, stations, messages };
        let clusterer = &mut self.radars[index].clusterer;
        let heads = clusterer.assign_heads(now, network, cycle, radar, &all);
        let head = heads[0].unwrap();
        let share = all.iter().zip(&heads).filter(|(_, other)| **other == Some(head));
        let positions: Vec<_> = share.map(|(&position, _)| position).collect();
        let report =
            UndeliverableReport { cycle, head, may_have_arrived: true, positions: &positions };
        let mut counts = BTreeMap::new();
        for substitute in clusterer.reassign_heads(now, network, report).unwrap() {
            *counts.entry(substitute).or_default() += 1;
        }
        counts
    }

    fn update_paths(&mut self, now: Instant) {
        let radars = &self.radars;
        let is_linked = |a: &Radar, b: &Radar| {
            a.is_running
                && b.is_running
                && a.side == b.side
                && is_within(a.body, b.body, RADIO_RANGE_M)
        };
        let neighbours: Vec<Vec<usize>> = (0..radars.len())
            .map(|a| {
                (0..radars.len()).filter(|&b| a != b && is_linked(&radars[a], &radars[b])).collect()
            })
            .collect();
        for (index, station) in self.stations.iter_mut().enumerate() {
            station.ecef = self.plane.unproject(radars[index].body.position);
            station.excess_cost = radars[index].excess_cost;
            station.position = station.ecef.to_geo_point();
            station.neighbours.clone_from(&neighbours[index]);
            station.hop_counts = vec![UNREACHABLE; radars.len()];
            station.last_paths.resize(radars.len(), None);
            station.hop_counts[index] = 0;
            let mut queue = VecDeque::from([index]);
            while let Some(node) = queue.pop_front() {
                let hop_count = station.hop_counts[node];
                station.last_paths[node] = Some((Instant(now.0 + 999_999), hop_count));
                for &next in &neighbours[node] {
                    if station.hop_counts[next] == UNREACHABLE {
                        station.hop_counts[next] = hop_count + 1;
                        queue.push_back(next);
                    }
                }
            }
        }
    }

    fn deliver_tracks(&mut self, now: Instant, cycle: Cycle) -> Vec<Part> {
        let running: Vec<_> =
            (0..self.radars.len()).filter(|&i| self.radars[i].is_running).collect();
        let mut loads = vec![0; self.radars.len()];
        let mut track_counts = loads.clone();
        for &index in &running {
            let body = self.radars[index].body;
            let seen = self.targets.iter().filter(|&&t| is_within(t, body, SENSOR_RANGE_M));
            let positions: Vec<Ecef> =
                seen.clone().map(|t| self.plane.unproject(t.position)).collect();
            track_counts[index] = positions.len() as u32;
            let radar = self.stations[index].position;
            let (stations, messages) = (&mut self.stations[..], &mut self.messages);
            let network = &mut StationNetwork { index, now, stations, messages };
            let heads =
                self.radars[index].clusterer.assign_heads(now, network, cycle, radar, &positions);
            for ((head, position), target) in heads.into_iter().zip(positions).zip(seen) {
                let own_id = NodeId(index as u16);
                let is_alone = self.stations[index].neighbours.is_empty();
                if is_alone {
                    self.radars[index].clusterer.become_fallback_head(cycle);
                }
                let Some(head) = head.or(is_alone.then_some(own_id)) else { continue };
                let hop_counts = &self.stations[index].hop_counts;
                let is_joined = |other: usize| hop_counts[other] != UNREACHABLE;
                let mut head_index = usize::from(head.0);
                if !is_joined(head_index) && self.radars[index].clusterer.needs_detour(cycle, head)
                {
                    // The root tier passes the track to a substitute.
                    let substitutes = self.last_heads.iter().copied().filter(|&i| is_joined(i));
                    let Some(substitute) = substitutes.choose(&mut self.rng) else { continue };
                    head_index = substitute;
                } else if !is_joined(head_index) {
                    let (stations, messages) = (&mut self.stations[..], &mut self.messages);
                    let network = &StationNetwork { index, now, stations, messages };
                    let report =
                        UndeliverableReport { cycle, head, may_have_arrived: true, positions: &[] };
                    self.radars[index].clusterer.reassign_heads(now, network, report);
                    continue;
                }
                loads[head_index] += 1;
                let velocity = target.velocity.map(|value| value as f32);
                self.radars[head_index].clusterer.record_load(cycle, &[position], &[velocity]);
            }
        }
        let mut parts = BTreeMap::<usize, Part>::new();
        let find_part = |index: usize| self.stations[index].find_part();
        for &index in &running {
            let part = parts.entry(find_part(index)).or_default();
            part.totals.radar_count += u32::from(track_counts[index] > 0);
            part.totals.track_count += track_counts[index];
            if self.radars[index].clusterer.is_head(cycle) {
                part.totals.head_count += 1;
                part.loads.insert(index, loads[index]);
            }
        }
        for &index in &running {
            self.radars[index].totals.push_back(parts[&find_part(index)].totals);
        }
        parts.into_values().collect()
    }

    fn run_relays(&mut self, now: Instant, cycle: Cycle, publishes_lists: bool) {
        let mut replies = Vec::new();
        for (index, station) in self.stations.iter_mut().enumerate() {
            let (node, part) = (NodeId(index as u16), station.find_part());
            station.relay_requests.retain(|_| !self.rng.random_bool(MESSAGE_LOSS));
            for request in station.relay_requests.drain(..) {
                let client = RelayClient { node, gateway: NodeId(part as u16) };
                let relay = self.relays.entry(part).or_default();
                replies.extend(relay.handle_request(now, cycle, client, &request));
            }
        }
        if publishes_lists {
            replies.extend(self.relays.values_mut().flat_map(|relay| relay.publish_list(cycle)));
        }
        for (client, reply) in replies {
            let index = usize::from(client.node.0);
            let is_joined = self.stations[index].find_part() == usize::from(client.gateway.0);
            if self.radars[index].is_running && is_joined && !self.rng.random_bool(MESSAGE_LOSS) {
                let (stations, messages) = (&mut self.stations[..], &mut self.messages);
                let network = &mut StationNetwork { index, now, stations, messages };
                self.radars[index].clusterer.handle_relay_reply(now, network, &reply);
            }
        }
    }

    fn deliver_messages(&mut self, now: Instant) {
        let is_due = |message: &mut Message| now >= message.send_time + self.message_delay;
        for Message { origin, destination, payload, .. } in self.messages.extract_if(.., is_due) {
            let is_joined = self.stations[origin].hop_counts[destination] != UNREACHABLE;
            if is_joined && !self.rng.random_bool(MESSAGE_LOSS) {
                let clusterer = &mut self.radars[destination].clusterer;
                clusterer.handle_message(now, NodeId(origin as u16), &payload);
            }
        }
    }
}

pub fn collect_heads(parts: &[Part]) -> BTreeSet<usize> {
    parts.iter().flat_map(|part| part.loads.keys().copied()).collect()
}

fn is_within(a: Body, b: Body, range_m: f64) -> bool {
    let (east, north) = (a.position[0] - b.position[0], a.position[1] - b.position[1]);
    east * east + north * north <= range_m * range_m
}
