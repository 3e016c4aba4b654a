//! Random starts, clock errors, corrections and cuts among nodes without a confirmed time.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_mesh::SinkOffer;
use trackmesh_types::{Cursor, Cycle, EpochId, PictureId, Scope};

use crate::{
    network::{Conditions, EPOCH, MILLISECOND, Network, SECOND},
    time::{get_errors, get_errors_s},
};

const SEED_COUNT: u64 = 300;
const STEP: u64 = 500 * MILLISECOND;
/// A partition serves a picture every second, and can repeat 2 cycles in a step of its time.
const MAX_PICTURE_GAP_STEPS: u32 = 6;
/// The cycles of a partition have one phase: half a second, and the error of its measurement.
const MAX_PHASE_ERROR: u64 = 550 * MILLISECOND;

struct Host {
    /// Only then is the wall clock ever wrong. No two wrong clocks agree.
    is_faulty: bool,
    stored: Cycle,
    /// That of a client that accepts every later picture of this node.
    cursor: Option<Cursor>,
    /// The successive steps in which the node had a sink, and that client refused its picture.
    refused_count: u32,
}

struct Run {
    network: Network,
    hosts: Vec<Host>,
    rng: Pcg64Mcg,
    events: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let (station_count, spacing_km) = (rng.random_range(2..7), [1.0, 15.0][seed as usize % 2]);
        let positions_km =
            Vec::from_iter((0..station_count).map(|index| [index as f64 * spacing_km, 0.0]));
        let conditions = Conditions { outage_share: 0.0, seed, ..Conditions::default() };
        let mut network = Network::new(conditions, 1, &positions_km);
        (0..station_count).for_each(|index| network.kill(index));
        let create_host = |_| {
            let downtime_s = *[None, Some(30), Some(28_800)].choose(&mut rng).unwrap();
            let cycle = downtime_s.map(|seconds| Cycle(EPOCH as u64 / SECOND - seconds));
            let stored = cycle.unwrap_or_default();
            Host { is_faulty: rng.random_bool(0.4), stored, cursor: None, refused_count: 0 }
        };
        let hosts = (0..station_count).map(create_host).collect();
        Self { network, hosts, rng, events: vec![format!("seed {seed}")] }
    }

    fn draw_wall_error(&mut self, index: usize) {
        let errors_s = [0.0, 0.0, 5.3, -5.3, 47.0, -47.0, 500.6, 3600.0, -3600.0, -2e8];
        let error_s = errors_s.choose(&mut self.rng).unwrap() * (index + 1) as f64;
        if self.hosts[index].is_faulty {
            self.network.stations[index].wall_error = (error_s * 1e6) as i64;
            self.events.push(format!("clock {index} {error_s}"));
        }
    }

    fn start_station(&mut self, index: usize) {
        self.draw_wall_error(index);
        self.network.start_with_offer(index, SinkOffer::Candidate { rank: index as u32 });
        self.network.call(index, |mesh, _| mesh.restore_cycle(self.hosts[index].stored));
        self.events.push(format!("start {index}"));
    }

    fn apply_random_event(&mut self) {
        let index = self.rng.random_range(0..self.hosts.len());
        match self.rng.random_range(0..6) {
            0 => self.draw_wall_error(index),
            1 => {
                self.network.kill(index);
                self.events.push(format!("kill {index}"));
            }
            2 => {
                self.network.stations[index].group ^= 1;
                self.events.push(format!("cut or heal {index}"));
            }
            _ => self.start_station(index),
        }
    }

    fn run_steps(&mut self, step_count: u32) {
        let Self { network, hosts, events, .. } = self;
        for _ in 0..step_count {
            network.run_for(STEP);
            for (index, host) in hosts.iter_mut().enumerate() {
                if network.stations[index].mesh.is_none() {
                    continue;
                }
                let mesh = network.get_mesh(index);
                host.stored = mesh.get_stored_cycle();
                if let Some((scope, cycle)) = find_picture(network, index) {
                    let (epoch, is_time_confirmed) = (EpochId::RELEASED, mesh.is_time_confirmed());
                    let id = PictureId { cycle, scope, epoch, is_time_confirmed };
                    let next = Cursor::compute_next(host.cursor, id);
                    host.refused_count = if next.is_some() { 0 } else { host.refused_count + 1 };
                    host.cursor = next.or(host.cursor);
                    let true_cycle = Cycle((EPOCH as u64 + network.time) / SECOND);
                    assert!(
                        host.cursor.unwrap().cycle < true_cycle,
                        "{index} is ahead: {events:?}"
                    );
                    assert!(host.refused_count <= MAX_PICTURE_GAP_STEPS, "{index}: {events:?}");
                }
                let errors = get_errors(network, index);
                let is_right = errors[0].unsigned_abs() < MAX_PHASE_ERROR;
                assert!(host.is_faulty || is_right, "{index} is off by {errors:?} µs: {events:?}");
            }
        }
    }

    fn list_scopes(&self) -> Vec<Option<Scope>> {
        (0..self.hosts.len()).map(|index| self.network.get_scope(index)).collect()
    }
}

/// Returns the scope of station `index` and the cycle of its root, while that serves it.
fn find_picture(network: &Network, index: usize) -> Option<(Scope, Cycle)> {
    let scope @ Scope::Partial { root, .. } = network.get_scope(index)? else { return None };
    let root_index = usize::from(root.0);
    let mesh = network.stations[root_index].mesh.as_ref()?;
    let cycle = mesh.get_network_time(network.get_now(root_index)).to_cycle();
    (network.get_scope(root_index) == Some(scope)).then_some((scope, cycle))
}

fn check_seed(seed: u64) {
    let mut run = Run::new(seed);
    for _ in 0..16 {
        run.apply_random_event();
        let step_count = run.rng.random_range(0..12);
        run.run_steps(step_count);
    }
    for index in 0..run.hosts.len() {
        run.network.stations[index].group = 0;
        if run.network.stations[index].mesh.is_none() {
            run.start_station(index);
        }
    }
    run.run_steps(30);
    let scopes = run.list_scopes();
    let is_one_partition = scopes.iter().all(|scope| scope.is_some() && *scope == scopes[0]);
    assert!(is_one_partition, "{scopes:?}: {:?}", run.events);

    run.network.stations[0].wall_error = 0;
    run.network.run_for(SECOND);
    run.network.call(0, |mesh, _| mesh.set_sink_offer(SinkOffer::Global));
    run.network.run_for(6 * SECOND);
    for (index, scope) in run.list_scopes().into_iter().enumerate() {
        let state = (scope, get_errors_s(&run.network, index));
        assert_eq!(state, (Some(Scope::Global), [0, 0]), "{index}: {:?}", run.events);
    }
}

#[test]
fn wrong_clocks_move_no_other_node_repeat_no_cycles_and_split_no_partition() {
    (0..SEED_COUNT).for_each(check_seed);
}
