//! Adds to a base scenario what tests identity over long times: manoeuvres, groups that drift out
//! of reach, long faults and slow disks. Also draws the channel model.
//!
//! These draws have their own random stream, so each can be switched off in the saved scenario
//! without changing the rest.

use std::f64::consts::TAU;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_scenario::{
    ActionKind, Area, ChannelModel, FaultConfig, RadarGroup, Scenario, Selector, TargetGroup,
};
use trackmesh_types::Domain;

use super::generate::{
    QUIET_END_S, ROOT_SELECTORS, choose, create_fault, draw_half_plane, generate_base_scenario,
};

/// From this seed on, the scenarios repeat with a suspend in place of each pause.
const FIRST_SUSPEND_SEED: u64 = 1_000_000_000_000;
const DRIFT_DURATION_S: u32 = 150;
const DRIFTING_AREA_SIZE_KM: f64 = 3.0;

/// Returns the scenario of one seed of the fault search.
pub fn generate_scenario(seed: u64) -> Scenario {
    if seed >= FIRST_SUSPEND_SEED {
        let mut scenario = generate_scenario(seed % FIRST_SUSPEND_SEED);
        let pauses = scenario.faults.iter_mut().filter(|fault| fault.action == ActionKind::Pause);
        pauses.for_each(|fault| fault.action = ActionKind::Suspend);
        return scenario;
    }
    let mut scenario = generate_base_scenario(seed);
    let rng = &mut Pcg64Mcg::seed_from_u64(!seed);
    if rng.random_bool(0.3) {
        add_drifting_group(&mut scenario, rng);
    }
    if rng.random_bool(0.35) {
        (0..rng.random_range(1..=2)).for_each(|_| add_long_fault(&mut scenario, rng));
        scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    }
    if rng.random_bool(0.5) {
        scenario.targets.iter_mut().for_each(|group| add_manoeuvres(group, rng));
    }
    if rng.random_bool(0.5) {
        scenario.radio.channel = ChannelModel::Shared;
    }
    if rng.random_bool(0.4) {
        (0..rng.random_range(1..=3)).for_each(|_| add_slow_disks(&mut scenario, rng));
        scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    }
    scenario
}

/// Slows any number of disks from shortly before another fault, so that it interrupts their syncs.
fn add_slow_disks(scenario: &mut Scenario, rng: &mut impl Rng) {
    let at_s = (choose(rng, &scenario.faults).at_s - choose(rng, &[0.5, 2.0, 4.0])).max(0.0);
    let max_duration_s = f64::from(scenario.duration_s) - QUIET_END_S - at_s;
    let duration_s = max_duration_s.min(choose(rng, &[3.0, 10.0, 25.0]));
    scenario.faults.push(FaultConfig {
        select: Some(choose(rng, &ROOT_SELECTORS)),
        count: Some(rng.random_range(1..=scenario.roots.len() as u32)),
        delay_ms: Some(choose(rng, &[10.0, 100.0, 900.0, 3000.0])),
        ..create_fault(at_s, ActionKind::SlowDisk, duration_s)
    });
}

fn get_sector(scenario: &Scenario) -> Area {
    scenario.radars[0].area_km
}

/// Adds drones that pass a point of the sector at a random time, so that they arrive, leave, or
/// cross the gaps between the other radios. Air targets may travel with them.
fn add_drifting_group(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.duration_s = DRIFT_DURATION_S;
    let (speed_mps, course) = (rng.random_range(60.0..250.0), rng.random_range(0.0..TAU));
    let drift_mps = <[f64; 2]>::from(course.sin_cos()).map(|share| (share * speed_mps).round());
    let (sector, passing_s) = (get_sector(scenario), rng.random_range(0..DRIFT_DURATION_S));
    let [x_km, y_km] = [0, 1].map(|axis| {
        let passing_km = rng.random_range(sector[axis]..=sector[axis + 2]);
        (passing_km - drift_mps[axis] * f64::from(passing_s) / 1e3).round()
    });
    let area_km = [x_km, y_km, x_km + DRIFTING_AREA_SIZE_KM, y_km + DRIFTING_AREA_SIZE_KM];
    scenario.radars.push(RadarGroup {
        count: rng.random_range(1..=8),
        area_km,
        speed_mps: [5.0, 20.0],
        drift_mps,
        start_s: 0.0,
        radio_range_km: Some(choose(rng, &[7.0, 7.0, 12.0, 25.0])),
        sensor_range_km: choose(rng, &[5.0, 12.0]),
        ..scenario.radars[1].clone()
    });
    if rng.random() {
        scenario.targets.push(TargetGroup {
            count: Some(rng.random_range(3..=15)),
            area_km: Some(area_km),
            speed_mps: Some([5.0, 20.0]),
            drift_mps,
            ..scenario.targets[1].clone()
        });
    }
}

/// Adds an outage of the root tier, or a partition or an outage of a part of the sector. It lasts
/// long enough for aircraft to turn and to pass to other radars. Every disk is kept.
fn add_long_fault(scenario: &mut Scenario, rng: &mut impl Rng) {
    use ActionKind::{Jam, Kill, Partition, Pause};
    let action = choose(rng, &[Partition, Partition, Partition, Kill, Kill, Pause, Jam]);
    let at_s = (rng.random_range(12.0..40.0_f64) * 100.0).round() / 100.0;
    let duration_s = choose(rng, &[20.0, 35.0, 60.0, 120.0]);
    let mut fault = FaultConfig {
        one_way: (action == Partition).then(|| rng.random_bool(0.2)),
        loss: (action == Jam).then_some(1.0),
        ..create_fault(at_s, action, duration_s)
    };
    if rng.random_bool(0.35) {
        (fault.select, fault.count) = (Some(Selector::Root), Some(scenario.roots.len() as u32));
    } else {
        fault.area_km = Some(draw_half_plane(rng, get_sector(scenario)[2]));
    }
    scenario.faults.push(fault);
    scenario.duration_s = scenario.duration_s.max((at_s + duration_s + QUIET_END_S).ceil() as u32);
}

fn add_manoeuvres(group: &mut TargetGroup, rng: &mut impl Rng) {
    (group.acceleration_mps2, group.climb_mps) = match group.domain {
        Domain::Surface => (choose(rng, &[0.1, 0.3, 0.5]), 0.0),
        Domain::Air | Domain::Unknown => {
            (choose(rng, &[0.5, 1.0, 3.0]), choose(rng, &[3.0, 10.0, 20.0]))
        }
    };
}
