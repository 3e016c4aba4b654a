//! Draws a small scenario with overlapping faults that stay within the fault budget.

use std::path::Path;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_scenario::{
    ActionKind, Area, DiskState, FaultConfig, Scenario, Selector, StressConfig,
};

/// Every fault ends this long before the run does, so that the promises test the convergence.
pub(super) const QUIET_END_S: f64 = 18.0;
const ORIGINS: [[f64; 2]; 4] = [[63.0, 4.0], [0.0, -0.1], [-41.0, 179.8], [78.0, -120.0]];
pub(super) const ROOT_SELECTORS: [Selector; 3] =
    [Selector::RootLeader, Selector::RootFollower, Selector::Root];
const RADAR_SELECTORS: [Selector; 4] =
    [Selector::BusiestHead, Selector::Head, Selector::BusiestRelay, Selector::Radar];

pub(super) fn generate_base_scenario(seed: u64) -> Scenario {
    let mut generator = Generator::new(seed);
    let text = [
        generator.format_header(seed),
        generator.format_roots(),
        generator.format_radars(),
        generator.format_targets(),
    ];
    let mut scenario = Scenario::parse(&text.concat(), Path::new("generated.toml"))
        .expect("the generator draws only values within the limits of the format");
    let last_end_s = f64::from(scenario.duration_s) - QUIET_END_S;
    for _ in 0..generator.rng.random_range(2..=8) {
        scenario.faults.push(generator.draw_fault(last_end_s));
    }
    scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario.stress = Some(StressConfig {
        duplicate_share: generator.choose(&[0.0, 0.01, 0.05]),
        reorder_share: generator.choose(&[0.0, 0.01, 0.05]),
        max_reorder_delay_ms: generator.choose(&[20, 200, 2500]),
        has_torn_writes: true,
        probes_reads: true,
    });
    scenario
}

pub(super) fn choose<T: Copy>(rng: &mut impl Rng, values: &[T]) -> T {
    *values.choose(rng).expect("every list of values is non-empty")
}

/// Returns everything west or east of a random meridian of a sector that is `width_km` wide.
pub(super) fn draw_half_plane(rng: &mut impl Rng, width_km: f64) -> Area {
    let split_km = (width_km * rng.random_range(0.2..0.8)).round();
    let (west_km, east_km) = choose(rng, &[(-99.0, split_km), (split_km, 999.0)]);
    [west_km, -99.0, east_km, 999.0]
}

/// Returns a fault without a selection of nodes, and without the keys of its `action`.
pub(super) fn create_fault(at_s: f64, action: ActionKind, duration_s: f64) -> FaultConfig {
    FaultConfig {
        at_s,
        action,
        duration_s: Some(duration_s),
        repeat: None,
        every_s: None,
        select: None,
        count: None,
        area_km: None,
        disk: None,
        one_way: None,
        loss: None,
        offset_ms: None,
        delay_ms: None,
        heading_deg: None,
        offset_m: None,
    }
}

struct Generator {
    rng: Pcg64Mcg,
    root_count: u32,
    radar_count: u32,
    size_km: [f64; 2],
    /// How many more replicas may lose or roll back their disks, and have wrong clocks.
    disk_budget: u32,
    clock_budget: u32,
}

impl Generator {
    fn new(seed: u64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let root_count = [1, 3, 3, 3, 5, 5][rng.random_range(0..6)];
        let radar_count = rng.random_range(3..=40);
        // The reference has 75 km² for each radar. Thin networks split and rejoin as units move.
        let area_km2 = f64::from(radar_count) * rng.random_range(30.0..130.0);
        let width_km = (area_km2 * rng.random_range(1.0..4.0)).sqrt().round();
        Self {
            rng,
            root_count,
            radar_count,
            size_km: [width_km, (area_km2 / width_km).round()],
            disk_budget: root_count / 2,
            clock_budget: root_count / 2,
        }
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        choose(&mut self.rng, values)
    }

    fn get_sector(&self) -> Area {
        [0.0, 0.0, self.size_km[0], self.size_km[1]]
    }

    fn format_header(&mut self, seed: u64) -> String {
        format!(
            "seed = {seed}\nduration_s = {}\norigin = {:?}\nclients = 3\n\
             [radio]\nloss = {:?}\noutage_share = {:?}\nrate_mbit_s = {}\ndelay_ms = {}\n",
            self.choose(&[50, 60, 80]),
            self.choose(&ORIGINS),
            self.choose(&[0.0, 0.1, 0.1, 0.15]),
            self.choose(&[0.0, 0.03, 0.03, 0.1]),
            self.choose(&[2, 10, 10]),
            self.choose(&[2, 5, 5, 10]),
        )
    }

    fn format_roots(&mut self) -> String {
        let has_backbone = self.rng.random_bool(0.8);
        // Without a backbone, each replica is within reliable radio reach of the next.
        let spacing_km = self.size_km[0] / f64::from(self.root_count);
        let spacing_km = if has_backbone { spacing_km } else { spacing_km.min(9.0) };
        let mut text = format!("[backbone]\nenabled = {has_backbone}\n");
        for index in 0..self.root_count {
            let x_km = ((f64::from(index) + 0.5) * spacing_km).round();
            text += &format!("[[roots]]\nposition_km = [{x_km}, {}]\n", self.size_km[1] / 4.0);
        }
        text
    }

    fn format_radars(&mut self) -> String {
        let drone_count = self.radar_count / 4;
        let groups =
            [("boat", self.radar_count - drone_count, [5, 20]), ("drone", drone_count, [30, 70])];
        let is_biased = self.rng.random_bool(0.15);
        let mut text = String::new();
        for (kind, count, speeds_mps) in groups {
            text += &format!(
                "[[radars]]\nkind = '{kind}'\ncount = {count}\narea_km = {:?}\n\
                 speed_mps = {speeds_mps:?}\nscan_period_s = {:?}\nradio_range_km = {}\n",
                self.get_sector(),
                self.choose(&[1.0, 1.0, 1.0, 2.5]),
                self.choose(&[25, 25, 25, 18, 35]),
            );
            if is_biased {
                text += "heading_bias_deg = 0.2\nposition_bias_m = 10\n";
            }
            if kind == "drone" && self.rng.random_bool(0.2) {
                text += &format!("start_s = {}\n", self.rng.random_range(5..30));
            }
        }
        text
    }

    fn format_targets(&mut self) -> String {
        let count = self.radar_count * self.rng.random_range(2..=12);
        let mut text = String::new();
        for (domain, count, speeds_mps) in
            [("surface", count, [1, 20]), ("air", count / 3, [30, 280])]
        {
            text += &format!(
                "[[targets]]\ndomain = '{domain}'\ncount = {count}\narea_km = {:?}\n\
                 speed_mps = {speeds_mps:?}\n",
                self.get_sector(),
            );
        }
        if self.rng.random_bool(0.4) {
            let [x_km, y_km] = self.size_km.map(|km| self.rng.random_range(0.0..km).round());
            let start_s = self.choose(&[0, 0, 15, 25]);
            text += &format!(
                "[[targets]]\ndomain = 'surface'\ncount = {}\narea_km = {:?}\nspeed_mps = [2, 20]\n\
                 motion = '{}'\nstart_s = {start_s}\nramp_s = {}\nend_s = {}\n",
                count / 2,
                [x_km, y_km, x_km + 8.0, y_km + 2.0],
                self.choose(&["lane", "formation"]),
                self.choose(&[0, 5]),
                start_s + self.choose(&[20, 1000]),
            );
        }
        text
    }

    fn draw_fault(&mut self, last_end_s: f64) -> FaultConfig {
        use ActionKind::*;
        let action = self.choose(&[
            Kill, Kill, Kill, Pause, Pause, Partition, Partition, Jam, ClockSkew, DiskFull,
        ]);
        let duration_s = self.choose(&[0.2, 0.7, 1.5, 3.0, 6.0, 10.0, 15.0]);
        let at_s = (self.rng.random_range(4.0..last_end_s - duration_s) * 100.0).round() / 100.0;
        let mut fault = FaultConfig {
            one_way: (action == Partition).then(|| self.rng.random_bool(0.3)),
            loss: (action == Jam).then(|| self.choose(&[0.15, 0.5, 0.9, 1.0])),
            offset_ms: (action == ClockSkew)
                .then(|| self.choose(&[400.0, 2500.0, 3_600_000.0]) * self.choose(&[-1.0, 1.0])),
            ..create_fault(at_s, action, duration_s)
        };
        let hits_roots = match action {
            DiskFull => true,
            ClockSkew => self.clock_budget > 0 && self.rng.random(),
            _ => self.rng.random(),
        };
        if !matches!(action, DiskFull | ClockSkew) && self.rng.random_bool(0.3) {
            fault.area_km = Some(draw_half_plane(&mut self.rng, self.size_km[0]));
        } else if hits_roots {
            self.select_roots(&mut fault);
        } else {
            fault.select = Some(self.choose(&RADAR_SELECTORS));
            fault.count = Some(self.rng.random_range(1..=self.radar_count.div_ceil(3)));
        }
        fault
    }

    fn select_roots(&mut self, fault: &mut FaultConfig) {
        let mut count = self.rng.random_range(1..=self.root_count);
        if fault.action == ActionKind::ClockSkew {
            count = count.min(self.clock_budget);
            self.clock_budget -= count;
        }
        if fault.action == ActionKind::Kill && self.disk_budget > 0 && self.rng.random() {
            count = count.min(self.disk_budget);
            self.disk_budget -= count;
            fault.disk = Some(self.choose(&[DiskState::Empty, DiskState::Old]));
        }
        fault.select = Some(self.choose(&ROOT_SELECTORS));
        fault.count = Some(count);
    }
}
