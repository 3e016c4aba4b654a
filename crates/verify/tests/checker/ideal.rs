//! A system that reads the ground truth, and so keeps every promise. Tests alter its recording.

use std::{ops::Range, path::Path, sync::Arc};

use trackmesh_scenario::{Scenario, World};
use trackmesh_types::{
    Changes, ClusteringPolicy, Cycle, LocalPlane, NodeId, Picture, Role, Scope, Track, TrackId,
    UnixTime,
};
use trackmesh_verify::{
    Report, VerifyOptions, ViolationKind,
    recording::{
        ClientId, Entry, EventLog, FaultAction, FaultId, Manifest, Mode, PictureDigest,
        PictureRecorder, Receipt,
    },
    verify_run,
};

use crate::fusion::Registry;

pub const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
pub const ROOTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub const HEADS: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];
pub const PARTITION_CLIENT: ClientId = 9;
/// A picture whose `time` is this far ahead is still delivered in its own step.
pub const CLOCK_ERROR_S: f64 = 3600.0;
pub const SYNC_DELAY_S: f64 = 0.15;
pub const DELIVERY_DELAY_S: f64 = 0.2;

const ROOTS_TOML: &str = "
    clients = 2
    roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
";

/// 30 radars and 120 moving targets, with breaks and clutter.
pub const BUSY_SECTOR: &str = "
    duration_s = 80
    radars = [{ kind = 'boat', count = 30, area_km = [0, 0, 25, 25], speed_mps = [5, 20] }]
    targets = [
        { domain = 'surface', count = 80, area_km = [0, 0, 25, 25], speed_mps = [1, 20] },
        { domain = 'air', count = 40, area_km = [0, 0, 25, 25], speed_mps = [30, 280] },
    ]
";

/// Returns 5 still radars that hold `targets` throughout, for 10 cycles after the warm-up.
pub fn describe_still_sector(targets: &str) -> String {
    format!(
        "duration_s = 20
        targets = [{targets}]
        [[radars]]
        kind = 'truck'
        count = 5
        area_km = [0, 0, 1, 1]
        speed_mps = [0, 0]
        track_break_rate = 0
        false_track_rate = 0"
    )
}

pub fn to_time(time_s: f64) -> UnixTime {
    FIRST_CYCLE.start_time().add_seconds(time_s)
}

pub fn to_cycle(step: usize) -> Cycle {
    FIRST_CYCLE + step as u64
}

/// Moves `track` east by `east_m`.
pub fn shift_track(track: &mut Track, east_m: f64) {
    let plane = LocalPlane::new(track.position.into());
    track.position = plane.unproject([east_m, 0.0]).to_geo_point().into();
}

/// Moves `track` along its velocity for one cycle.
pub fn predict_track(track: &mut Track) {
    let plane = LocalPlane::new(track.position.into());
    track.position = plane.unproject(track.velocity_mps()).to_geo_point().into();
}

/// The radars that are cut off, and when.
#[derive(Default)]
pub struct Partition {
    pub nodes: Vec<NodeId>,
    pub steps: Range<usize>,
}

/// A run before its pictures are saved and delivered.
#[derive(Clone)]
pub struct Run {
    pub scenario: Scenario,
    /// By step.
    pub pictures: Vec<Picture>,
    pub partial_pictures: Vec<Picture>,
    pub events: Vec<(f64, Entry)>,
}

impl Run {
    pub fn new(scenario_toml: &str) -> Self {
        Self::with_partition(scenario_toml, &Partition::default())
    }

    pub fn with_partition(scenario_toml: &str, partition: &Partition) -> Self {
        let text = format!("{ROOTS_TOML}{scenario_toml}\n[radio]\noutage_share = 0");
        let scenario = Scenario::parse(&text, Path::new("test.toml")).unwrap();
        Self::from_scenario(scenario, partition, usize::MAX)
    }

    pub fn from_scenario(
        scenario: Scenario,
        partition: &Partition,
        fused_source_limit: usize,
    ) -> Self {
        let nodes = scenario.list_nodes();
        let mut events: Vec<_> =
            nodes.iter().map(|node| (0.0, Entry::NodeStarted { node: node.id, boot: 1 })).collect();
        events.extend(
            (0..scenario.clients).map(|client| (0.0, Entry::ClientStarted { client, node: None })),
        );
        events.push((scenario.duration_s.into(), Entry::RunEnded));
        let mut run = Self { scenario, pictures: Vec::new(), partial_pictures: Vec::new(), events };

        let mut world = World::new(&run.scenario);
        let mut global = Registry::new(Scope::Global, TrackId(1), fused_source_limit);
        let mut partial = partition.nodes.first().map(|&root| {
            run.add_partition_events(partition);
            let since = to_cycle(partition.steps.start);
            Registry::new(
                Scope::Partial { root, since },
                TrackId::first_partial(root, since),
                fused_source_limit,
            )
        });
        for step in 0..run.scenario.duration_s as usize {
            world.advance();
            let is_cut_off =
                |node| partition.steps.contains(&step) && partition.nodes.contains(&node);
            run.pictures.push(global.build_picture(&world, |node| !is_cut_off(node)));
            if let Some(partial) = partial.as_mut().filter(|_| partition.steps.contains(&step)) {
                run.partial_pictures.push(partial.build_picture(&world, is_cut_off));
            }
            let radars =
                nodes.iter().filter(|node| node.role == Role::Radar && !is_cut_off(node.id));
            let sensors = radars.filter_map(|node| world.get_sensor(node.id));
            let track_count: usize = sensors.map(|sensor| sensor.get_observations().len()).sum();
            let (cycle, load) = (to_cycle(step), (track_count / HEADS.len()) as u32);
            for node in HEADS {
                run.events.extend([
                    (step as f64 + 0.1, Entry::ReportDelivered { node, cycle, track_count: load }),
                    (step as f64 + 1.5, Entry::HeadDeclared { node, cycle, load }),
                ]);
            }
        }
        run
    }

    fn add_partition_events(&mut self, Partition { nodes, steps }: &Partition) {
        self.add_fault(FaultAction::Partition { one_way: false }, nodes, steps.clone());
        let client = PARTITION_CLIENT;
        self.events.extend([
            (steps.start as f64, Entry::ClientStarted { client, node: Some(nodes[0]) }),
            (steps.end as f64, Entry::ClientStopped { client }),
        ]);
    }

    /// Logs a fault, and leaves the pictures as they are.
    pub fn add_fault(&mut self, action: FaultAction, nodes: &[NodeId], steps: Range<usize>) {
        let fault = FaultId { index: self.events.len() as u32, repetition: 0 };
        self.events.extend([
            (steps.start as f64, Entry::FaultStarted { fault, action, nodes: nodes.to_vec() }),
            (steps.end as f64, Entry::FaultEnded { fault }),
        ]);
    }

    /// Returns the ID of a track that is fresh, with at least 2 sources, in every picture.
    pub fn find_steady_id(&self, skip_count: usize) -> TrackId {
        let is_steady = |id: &TrackId| {
            let mut tracks = self.pictures.iter().map(|picture| picture.find_track(*id));
            tracks.all(|track| track.is_some_and(|t| !t.is_stale() && t.sources.len() >= 2))
        };
        self.pictures[0]
            .tracks
            .iter()
            .map(|track| track.id)
            .filter(is_steady)
            .nth(skip_count)
            .unwrap()
    }

    /// Applies `edit` to track `id` in the pictures of `steps`.
    pub fn edit_track(
        &mut self,
        id: TrackId,
        steps: Range<usize>,
        mut edit: impl FnMut(&mut Track),
    ) {
        for picture in &mut self.pictures[steps] {
            picture.tracks.iter_mut().filter(|track| track.id == id).for_each(&mut edit);
            picture.tracks.sort_by_key(|track| track.id);
        }
    }

    /// Saves each picture on every replica, and delivers it to every client.
    pub fn deliver(self) -> Recording {
        let Self { scenario, pictures, partial_pictures, mut events } = self;
        let mut receipts = Vec::new();
        for picture in pictures.into_iter().chain(partial_pictures).map(Arc::new) {
            let (cycle, digest) = (picture.cycle, Some(PictureDigest::compute(&picture)));
            let start_s = (picture.time.seconds_since(FIRST_CYCLE.start_time())) % CLOCK_ERROR_S;
            let (clients, server) = match picture.scope {
                Scope::Global => (0..scenario.clients, ROOTS[0]),
                Scope::Partial { root, .. } => (PARTITION_CLIENT..PARTITION_CLIENT + 1, root),
            };
            for node in ROOTS.into_iter().filter(|_| picture.scope == Scope::Global) {
                events
                    .push((start_s + SYNC_DELAY_S, Entry::Synced { node, cycle, entry_digest: 1 }));
                events.push((scenario.duration_s.into(), Entry::ReadBack { node, cycle, digest }));
            }
            receipts.extend(clients.map(|client| Receipt {
                client,
                time: to_time(start_s + DELIVERY_DELAY_S),
                server,
                picture: picture.clone(),
                changes: Changes::from_picture(&picture),
            }));
        }
        Recording { scenario, events, receipts }
    }

    pub fn verify(self) -> Report {
        self.deliver().verify()
    }
}

pub struct Recording {
    pub scenario: Scenario,
    pub events: Vec<(f64, Entry)>,
    pub receipts: Vec<Receipt>,
}

impl Recording {
    pub fn find_receipt(&mut self, client: ClientId, step: usize) -> &mut Receipt {
        let mut receipts = self.receipts.iter_mut();
        receipts.find(|r| r.client == client && r.picture.cycle == to_cycle(step)).unwrap()
    }

    /// Makes `client` skip the pictures of `steps`, and learn their ends with the next picture.
    pub fn skip_pictures(&mut self, client: ClientId, steps: Range<usize>) {
        let mut changes = Changes::default();
        for step in steps.start..=steps.end {
            changes.append(&self.find_receipt(client, step).changes);
        }
        self.find_receipt(client, steps.end).changes = changes;
        let cycles = to_cycle(steps.start)..to_cycle(steps.end);
        self.receipts.retain(|r| r.client != client || !cycles.contains(&r.picture.cycle));
    }

    pub fn write(self, directory: &Path) {
        self.scenario.save(directory).unwrap();
        Manifest::new(Mode::Simulated, ClusteringPolicy::Balanced, FIRST_CYCLE)
            .write(directory)
            .unwrap();
        let mut log = EventLog::create(directory, "ideal").unwrap();
        for (time_s, entry) in self.events {
            log.append(to_time(time_s), entry).unwrap();
        }
        let mut recorder = PictureRecorder::create(directory).unwrap();
        for receipt in self.receipts {
            recorder.record(receipt).unwrap();
        }
    }

    pub fn verify(self) -> Report {
        let directory = tempfile::tempdir().unwrap();
        self.write(directory.path());
        verify_run(&[directory.path()], &VerifyOptions::default()).unwrap()
    }
}

/// Asserts that the run has exactly the `expected` kinds of violation, under these promises.
#[track_caller]
pub fn assert_violations(report: &Report, expected: &[(&str, ViolationKind)]) {
    let actual: Vec<_> = (report.promises.list_tallies().into_iter())
        .flat_map(|(name, tally)| {
            tally.kinds.iter().map(move |(kind, counts)| (name, kind, counts))
        })
        .filter(|(_, _, counts)| counts.violations > 0)
        .map(|(name, &kind, _)| (name, kind))
        .collect();
    assert_eq!(actual, expected, "\n{}", report.format_summary());
    assert_eq!(report.has_passed(), expected.is_empty(), "\n{}", report.format_summary());
}
