//! The ground truth of a run as CSV, for outside checkers.

use std::{
    fmt::Arguments,
    io::{self, Write},
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
};

use trackmesh_scenario::{Network, Observation, World};
use trackmesh_types::{Cycle, Domain, GeoPoint, Instant, Interface};

use crate::{
    checker,
    deliveries::write_deliveries,
    error::VerifyError,
    history::{History, Step, join::load_history},
    recording::{FaultAction, PictureStore},
    truth::{Connectivity, Truth, Vantage, collect_link_faults},
    view::Scene,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Table {
    /// The local tracks that each radar process was fed.
    Tracks,
    Nodes,
    Links,
    /// Every target, and whether established radars hold it.
    Targets,
    /// The global pictures that the clients received.
    Pictures,
    /// The rows of `Tracks`, with the ages, measured values and true sigmas.
    Observations,
    /// The true state of every target, and its largest acceleration.
    Motion,
    /// The scan period and latency of each radar.
    Sensors,
    /// One row for each node that a fault hit.
    Faults,
    /// Every picture that a client received, as JSON lines.
    Deliveries,
}

impl Table {
    pub const NAMES: &[&str] = <Self as strum::VariantNames>::VARIANTS;
}

/// Writes the rows of `table` for the cycles of the run within `cycles`, which includes its end.
///
/// Bounds below the first cycle of the run count from the start of the run.
pub fn write_table(
    run_directories: &[PathBuf],
    external_faults: Option<&Path>,
    table: Table,
    cycles: RangeInclusive<Cycle>,
    output: &mut impl Write,
) -> Result<(), VerifyError> {
    let history = load_history(run_directories, external_faults)?;
    let to_step = |cycle: &Cycle| {
        let step = cycle.0.checked_sub(history.manifest.first_cycle.0).unwrap_or(cycle.0);
        Step::try_from(step).unwrap_or(Step::MAX)
    };
    let steps =
        to_step(cycles.start())..to_step(cycles.end()).saturating_add(1).min(history.step_count);
    let result = match table {
        Table::Tracks => write_tracks(&history, steps, output),
        Table::Nodes => write_nodes(&history, steps, output),
        Table::Links => write_links(&history, steps, output),
        Table::Targets => write_targets(&history, steps, output),
        Table::Observations => write_observations(&history, steps, output),
        Table::Motion => write_motion(&history, steps, output),
        Table::Sensors => write_sensors(&history, output),
        Table::Faults => write_faults(&history, output),
        Table::Deliveries => PictureStore::open(run_directories)
            .and_then(|store| write_deliveries(&history, store, steps, output)),
        Table::Pictures => PictureStore::open(run_directories)
            .and_then(|store| write_pictures(&history, store, steps, output)),
    };
    result.and_then(|()| output.flush()).map_err(VerifyError::Output)
}

fn format_point(point: GeoPoint) -> String {
    format!("{:.7},{:.7}", point.lat_deg, point.lon_deg)
}

fn visit_truth(
    history: &History,
    steps: Range<Step>,
    mut visit: impl FnMut(Cycle, &Truth) -> io::Result<()>,
) -> io::Result<()> {
    let mut truth = Truth::new(history);
    for step in steps {
        truth.advance_to(history, step);
        visit(history.to_cycle(step), &truth)?;
    }
    Ok(())
}

/// Calls `visit` with each local track that a radar process was fed, and its first five columns.
fn visit_local_tracks(
    history: &History,
    steps: Range<Step>,
    mut visit: impl FnMut(Arguments, &Truth, &Observation) -> io::Result<()>,
) -> io::Result<()> {
    visit_truth(history, steps, |cycle, truth| {
        for sensor in truth.world.get_sensors() {
            let radar = sensor.get_id();
            for boot in history.get_timeline(radar).list_fed_boots(truth.get_frame().step) {
                for observation in sensor.get_observations() {
                    let (track, target) =
                        (sensor.get_number(boot, observation), observation.target);
                    visit(
                        format_args!("{cycle},{radar},{boot},{track},{target}"),
                        truth,
                        observation,
                    )?;
                }
            }
        }
        Ok(())
    })
}

/// `lat,lon` is the last measurement, and `true_lat,true_lon` the target at the start of the cycle.
fn write_tracks(history: &History, steps: Range<Step>, output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "cycle,radar,boot,track,target,lat,lon,true_lat,true_lon")?;
    visit_local_tracks(history, steps, |key, truth, observation| {
        let state = truth.get_frame().find(observation.target).map(|target| target.state);
        let true_position = state.map_or(observation.true_position, |state| state.position);
        let [measured, actual] = [observation.position, true_position]
            .map(|position| format_point(position.to_geo_point()));
        writeln!(output, "{key},{measured},{actual}")
    })
}

fn write_observations(
    history: &History,
    steps: Range<Step>,
    output: &mut impl Write,
) -> io::Result<()> {
    writeln!(
        output,
        "cycle,radar,boot,track,target,lat,lon,age_s,east_mps,north_mps,alt_m,sigma_m,\
         velocity_sigma_mps,altitude_sigma_m,innovation_east_m,innovation_north_m"
    )?;
    visit_local_tracks(history, steps, |key, truth, observation| {
        let position = format_point(observation.position.to_geo_point());
        write!(output, "{key},{position}")?;
        let values = [
            f64::from(truth.get_frame().step) - observation.time_s,
            observation.velocity_mps[0],
            observation.velocity_mps[1],
            observation.altitude_m.unwrap_or(f64::NAN),
            observation.sigma_m,
            observation.velocity_sigma_mps,
            observation.altitude_sigma_m.unwrap_or(f64::NAN),
            observation.innovation_m[0],
            observation.innovation_m[1],
        ];
        values.iter().try_for_each(|value| write!(output, ",{value:.3}"))?;
        writeln!(output)
    })
}

fn write_motion(history: &History, steps: Range<Step>, output: &mut impl Write) -> io::Result<()> {
    writeln!(
        output,
        "cycle,target,is_air,is_clutter,lat,lon,alt_m,east_mps,north_mps,max_acceleration_mps2"
    )?;
    visit_truth(history, steps, |cycle, truth| {
        truth.get_frame().targets.iter().map(|target| &target.state).try_for_each(|state| {
            let (id, [east_mps, north_mps]) = (state.id, state.velocity_mps);
            let [is_air, is_clutter] = [state.domain == Domain::Air, state.group.is_none()].map(u8::from);
            let position = format_point(state.position.to_geo_point());
            let (alt_m, limit_mps2) = (state.altitude_m.unwrap_or(f64::NAN), state.max_acceleration_mps2);
            writeln!(
                output,
                "{cycle},{id},{is_air},{is_clutter},{position},{alt_m:.1},{east_mps:.3},{north_mps:.3},{limit_mps2:.3}"
            )
        })
    })
}

fn write_sensors(history: &History, output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "radar,scan_period_s,latency_s")?;
    World::new(&history.scenario).get_sensors().iter().try_for_each(|sensor| {
        let profile = sensor.get_profile();
        writeln!(output, "{},{},{}", sensor.get_id(), profile.scan_period_s, profile.latency_s)
    })
}

/// Times count from the start of the run. `amount_ms` is the offset of a clock or the delay of a
/// sync.
fn write_faults(history: &History, output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "action,node,start_s,end_s,amount_ms")?;
    for fault in &history.faults {
        let (action, amount_ms) = match fault.action {
            FaultAction::Kill => ("kill", 0.0),
            FaultAction::Pause => ("pause", 0.0),
            FaultAction::Partition { .. } => ("partition", 0.0),
            FaultAction::Jam { .. } => ("jam", 0.0),
            FaultAction::ClockSkew { offset_ms } => ("clock_skew", offset_ms),
            FaultAction::DiskFull => ("disk_full", 0.0),
            FaultAction::SlowDisk { delay_ms } => ("slow_disk", delay_ms),
            FaultAction::Misalign { .. } => ("misalign", 0.0),
        };
        let (start_s, end_s) = (fault.interval.start_s, fault.interval.end_s);
        for node in &fault.nodes {
            writeln!(output, "{action},{node},{start_s},{end_s},{amount_ms}")?;
        }
    }
    Ok(())
}

/// A node is `running` only if it ran for the whole cycle.
fn write_nodes(history: &History, steps: Range<Step>, output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "cycle,node,state,lat,lon")?;
    let mut network = Network::new(&history.scenario);
    for step in steps {
        network.advance_to(step);
        for node in history.list_nodes() {
            let timeline = history.get_timeline(node);
            let state = match (timeline.is_running(step), timeline.is_alive(step)) {
                (true, _) => "running",
                (false, true) => "paused",
                (false, false) => "dead",
            };
            let position = format_point(network.get_position(node));
            writeln!(output, "{},{node},{state},{position}", history.to_cycle(step))?;
        }
    }
    Ok(())
}

/// `loss` is the worst during the cycle, on the better of radio and backbone. Links beyond the
/// reach have no row.
fn write_links(history: &History, steps: Range<Step>, output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "cycle,from,to,loss")?;
    let mut network = Network::new(&history.scenario);
    // One sample in each outage window, and one at each end of the cycle.
    let interval_us = (history.scenario.radio.outage_ms * 1e3).clamp(1e3, 1e6) as usize;
    let offsets_us: Vec<u64> = (0..1_000_000).step_by(interval_us).chain([999_999]).collect();
    for step in steps {
        network.advance_to(step);
        let faults = collect_link_faults(history, |interval| interval.overlaps(step));
        for from in history.list_nodes() {
            let mut receivers = network.list_in_reach(from);
            if history.scenario.backbone.enabled && history.list_roots().any(|root| root == from) {
                receivers.extend(history.list_roots().filter(|&root| root != from));
                receivers.sort_unstable();
                receivers.dedup();
            }
            for to in receivers {
                let [radio_loss, backbone_loss] =
                    [Interface::Radio, Interface::Backbone].map(|interface| {
                        let times =
                            offsets_us.iter().map(|us| Instant(u64::from(step) * 1_000_000 + us));
                        times
                            .map(|time| network.compute_loss(interface, from, to, time, &faults))
                            .fold(0.0, f64::max)
                    });
                writeln!(
                    output,
                    "{},{from},{to},{:.6}",
                    history.to_cycle(step),
                    radio_loss.min(backbone_loss)
                )?;
            }
        }
    }
    Ok(())
}

fn write_targets(history: &History, steps: Range<Step>, output: &mut impl Write) -> io::Result<()> {
    writeln!(
        output,
        "cycle,target,group,lat,lon,east_mps,north_mps,sigma_m,established_radars,due"
    )?;
    let connectivity = Connectivity::compute(history, steps.end);
    visit_truth(history, steps, |cycle, truth| {
        let scene = Scene::new(history, &connectivity, truth, Vantage::Global, &[]);
        for (target, coverage) in truth.get_frame().targets.iter().zip(&scene.coverage) {
            let (id, [east_mps, north_mps]) = (target.state.id, target.state.velocity_mps);
            let group = target.state.group.map_or("clutter".into(), |group| group.to_string());
            let position = format_point(target.state.position.to_geo_point());
            let (sigma_m, radar_count, is_due) =
                (target.compute_sigma_m(0.0), coverage.established_count, coverage.is_due);
            writeln!(
                output,
                "{cycle},{id},{group},{position},{east_mps:.2},{north_mps:.2},{sigma_m:.1},{radar_count},{is_due}"
            )?;
        }
        Ok(())
    })
}

fn write_pictures(
    history: &History,
    mut store: PictureStore,
    steps: Range<Step>,
    output: &mut impl Write,
) -> io::Result<()> {
    writeln!(output, "cycle,id,lat,lon,east_mps,north_mps,accuracy_m,age_cycles,sources")?;
    let deliveries = checker::index_deliveries(history);
    for step in steps {
        let cycle = history.to_cycle(step);
        let picture = checker::load_picture(&mut store, &deliveries, None, step)?;
        for track in picture.iter().flat_map(|(picture, _)| &picture.tracks) {
            let (id, [east_mps, north_mps]) = (track.id, track.velocity_mps());
            let position = format_point(track.position.into());
            let sources: Vec<_> =
                track.sources.iter().copied().map(crate::promises::format_source).collect();
            let (accuracy_m, age_cycles, sources) =
                (track.accuracy_m, track.age_cycles, sources.join(" "));
            writeln!(
                output,
                "{cycle},{id},{position},{east_mps},{north_mps},{accuracy_m},{age_cycles},{sources}"
            )?;
        }
    }
    Ok(())
}
