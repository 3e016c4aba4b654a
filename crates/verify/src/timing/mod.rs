//! Tables of where the time of a cycle goes. They need only the event logs of a run.

mod phase;
mod samples;

use std::{ops::Range, path::PathBuf};

use strum::IntoEnumIterator;
use trackmesh_types::Cycle;

use self::{
    phase::{Interval, PhaseFigures},
    samples::{Phase, Samples},
};
use crate::{VerifyError, recording::Activity};

/// The times at which the nodes of a run finished each phase of `cycles`.
pub struct Timing {
    samples: Samples,
    cycles: Range<Cycle>,
}

impl Timing {
    pub fn read(run_directories: &[PathBuf], cycles: Range<Cycle>) -> Result<Self, VerifyError> {
        Ok(Self { samples: Samples::read(run_directories)?, cycles })
    }

    /// Returns a Markdown table of when half, 90% and all of the nodes had finished each phase.
    pub fn format_phases(&self) -> String {
        let rows = self.list_phases().filter_map(|(phase, figures)| {
            let [half, most, all] = figures.end_times.map(|times| times.compute_percentiles());
            let (half, most, all) = (half?, most?, all?);
            let (last, count) = figures.last_counts.into_iter().max_by_key(|&(_, count)| count)?;
            Some(format!(
                "{phase} | {} | {} | {} | {} | {} | {last}, in {count} of {} cycles",
                figures.max_node_count, half.p50, most.p50, all.p50, all.max, all.samples
            ))
        });
        format_table("phase | nodes | half | 90% | last | slowest cycle | most often last", rows)
    }

    /// Returns a Markdown table of what the first 90% of the nodes, and the others, did in each phase.
    pub fn format_activity(&self) -> String {
        let rows = self.list_phases().flat_map(|(phase, figures)| {
            let groups = ["first 90%", "last 10%"].into_iter().zip(figures.intervals);
            let is_measured = move |intervals: &[Interval]| {
                intervals
                    .iter()
                    .any(|it| it.activity.is_some() || phase.get_predecessor().is_some())
            };
            groups.filter(move |(_, intervals)| is_measured(intervals)).map(
                move |(group, intervals)| {
                    format!("{phase} | {group} | {}", format_means(&intervals))
                },
            )
        });
        format_table(
            "phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting",
            rows,
        )
    }

    /// Returns a Markdown table of when the last node finished each phase of each cycle.
    pub fn format_cycles(&self, first_cycle: Cycle) -> String {
        let rows = (self.cycles.start.0..self.cycles.end.0).map(|cycle| {
            let cells = Phase::iter().map(|phase| {
                let completions = self.samples.phases.get(&(phase, Cycle(cycle)));
                let end_times =
                    completions.into_iter().flat_map(|it| it.values().map(|it| it.end_s));
                end_times
                    .reduce(f64::max)
                    .map_or(" |".into(), |end_s| format!(" | {:.0}", 1e3 * end_s))
            });
            format!("{}{}", cycle - first_cycle.0, cells.collect::<String>())
        });
        let columns: String = Phase::iter().map(|phase| format!(" | {phase}")).collect();
        format_table(&format!("cycle{columns}"), rows)
    }

    fn list_phases(&self) -> impl Iterator<Item = (Phase, PhaseFigures)> {
        Phase::iter()
            .map(|phase| (phase, PhaseFigures::compute(&self.samples, phase, &self.cycles)))
    }
}

fn format_means(intervals: &[Interval]) -> String {
    let format_mean = |select: &dyn Fn(&Interval) -> Option<f64>| {
        let values: Vec<f64> = intervals.iter().filter_map(select).collect();
        let mean_ms = 1e3 * values.iter().sum::<f64>() / values.len() as f64;
        if values.is_empty() { String::new() } else { format!("{mean_ms:.1}") }
    };
    let format_part = |select: fn(Activity) -> f64| format_mean(&|it| it.activity.map(select));
    [
        format_mean(&|it| Some(it.start_s)),
        format_mean(&|it| Some(it.end_s - it.start_s)),
        format_part(|it| it.computing_s),
        format_part(|it| it.cpu_s),
        format_part(|it| it.radio_s),
        format_part(|it| it.backbone_s),
        format_part(|it| it.disk_s),
        format_mean(&compute_waiting_s),
    ]
    .join(" | ")
}

/// The links can overlap the computing, so this is a lower bound.
fn compute_waiting_s(interval: &Interval) -> Option<f64> {
    let Activity { computing_s, disk_s, radio_s, backbone_s, .. } = interval.activity?;
    let busy_s = computing_s + disk_s + radio_s.max(backbone_s);
    Some((interval.end_s - interval.start_s - busy_s).max(0.0))
}

fn format_table(header: &str, rows: impl Iterator<Item = String>) -> String {
    let separator = "|---".repeat(header.split('|').count());
    let rows: String = rows.map(|row| format!("| {row} |\n")).collect();
    format!("| {header} |\n{separator}|\n{rows}")
}

#[cfg(test)]
mod tests {
    use trackmesh_types::NodeId;

    use super::*;
    use crate::recording::{Entry, Record, Stage};

    const CYCLE: Cycle = Cycle(1_800_000_000);

    /// Head N reports after 10 N ms, of which it computes 2 N ms. Its report takes 5 ms.
    fn create_timing() -> Timing {
        let mut samples = Samples::default();
        let mut add_entry = |time_ms: f64, entry| {
            samples
                .add_record(Record { time: CYCLE.start_time().add_seconds(time_ms / 1e3), entry })
        };
        for id in 1..=10 {
            let (node, cycle, stage) = (NodeId(id), CYCLE, Stage::HeadReported);
            let (time_ms, computing_s) = (10.0 * f64::from(id), 0.002 * f64::from(id));
            let activity = Activity { computing_s, radio_s: 0.001, ..Activity::default() };
            add_entry(time_ms, Entry::Stage { node, cycle, stage });
            add_entry(time_ms, Entry::StageActivity { node, cycle, stage, activity });
            for delay_ms in [300.0, 5.0, 400.0] {
                add_entry(time_ms + delay_ms, Entry::HeadReportArrived { cycle, head: node });
            }
        }
        Timing { samples, cycles: CYCLE..CYCLE + 1 }
    }

    fn list_rows(table: &str) -> Vec<&str> {
        table.lines().skip(2).collect()
    }

    #[test]
    fn a_phase_ends_with_the_first_completion_of_each_node() {
        let expected = [
            "| head_reported | 10 | 50 | 90 | 100 | 100 | 10, in 1 of 1 cycles |",
            "| head_report_arrived | 10 | 55 | 95 | 105 | 105 | 10, in 1 of 1 cycles |",
        ];
        assert_eq!(list_rows(&create_timing().format_phases()), expected);
        let table = create_timing().format_cycles(CYCLE - 7);
        assert_eq!(list_rows(&table), ["| 7 | | 100 | 105 | | | | | |"]);
    }

    #[test]
    fn the_activity_of_the_last_tenth_is_separate() {
        let expected = [
            "| head_reported | first 90% | 0.0 | 50.0 | 10.0 | 0.0 | 1.0 | 0.0 | 0.0 | 39.0 |",
            "| head_reported | last 10% | 0.0 | 100.0 | 20.0 | 0.0 | 1.0 | 0.0 | 0.0 | 79.0 |",
            "| head_report_arrived | first 90% | 50.0 | 5.0 |  |  |  |  |  |  |",
            "| head_report_arrived | last 10% | 100.0 | 5.0 |  |  |  |  |  |  |",
        ];
        assert_eq!(list_rows(&create_timing().format_activity()), expected);
    }
}
