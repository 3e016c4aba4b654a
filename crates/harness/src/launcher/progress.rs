//! What the launcher prints while it runs, and the narration that it shares with the console.

use std::{
    fs,
    io::{IsTerminal, Write, stdout},
    path::PathBuf,
};

use trackmesh_api::Tour;
use trackmesh_types::{NodeId, Scope};

use super::{clients::PictureSummary, faults::FaultChange, options::RunOptions, tour, tour_zones};
use crate::{child_channel::NodeReport, plan::Plan, schedule::Schedule};

/// The interval of progress lines when the output is not a terminal.
const PLAIN_INTERVAL_STEPS: u32 = 5;
const CLEAR_LINE: &str = "\r\x1b[K";

pub struct Progress {
    is_terminal: bool,
    is_tour: bool,
    /// `None` for an endless run.
    duration_s: Option<u32>,
    tour_file: PathBuf,
    replica_urls: Vec<String>,
    write_token: String,
    first_replica_directory: PathBuf,
}

impl Progress {
    pub fn new(plan: &Plan, options: &RunOptions) -> Self {
        let progress = Self {
            is_terminal: stdout().is_terminal(),
            is_tour: options.is_tour,
            duration_s: plan.is_recorded.then_some(options.scenario.duration_s),
            tour_file: plan.get_tour_file(),
            write_token: plan.api_write_token.clone(),
            first_replica_directory: plan.get_replica_directory(NodeId(1)),
            replica_urls: plan.list_replicas().map(|id| plan.placement.get_api_url(id)).collect(),
        };
        let nodes = plan.network.list_nodes();
        let local_count = nodes.iter().filter(|node| plan.placement.is_local(node.id)).count();
        let directory = options.run_directory.display();
        progress.print_line(&format!("Starting {local_count} node processes in {directory}"));
        progress.write_tour_file(None);
        progress
    }

    pub fn announce_start(&self, schedule: &Schedule) {
        let fragment = format!("#write_token={}", self.write_token);
        self.print_line(&format!("Console: {}/{fragment}", self.replica_urls[0]));
        for (index, url) in self.replica_urls.iter().enumerate().skip(1) {
            self.print_line(&format!("         {url}/{fragment} on replica {}", index + 1));
        }
        if let Some(requirement) = trackmesh_api::get_console_requirement() {
            self.print_line(requirement);
        }
        let first_cycle = schedule.first_cycle;
        self.print_line(&format!("The first cycle is {first_cycle}. Ctrl-C ends the run."));
    }

    /// Ignores errors, so that a closed output does not end the run.
    pub fn print_line(&self, text: &str) {
        let _ = writeln!(stdout(), "{}{text}", if self.is_terminal { CLEAR_LINE } else { "" });
    }

    pub fn show_step(&self, step: u32, picture: Option<PictureSummary>, reports: &[NodeReport]) {
        if let Some(text) = tour::get_step_narration(step).filter(|_| self.is_tour) {
            self.narrate_text(text, step.into());
        }
        if self.is_tour && step == tour::ZONES_STEP {
            tour_zones::start_drawing(self.first_replica_directory.clone());
        }
        let limit = self.duration_s.map(|duration_s| format!("/{duration_s}")).unwrap_or_default();
        let line = format!(
            "{:>4}{limit} s  {}  {}",
            step + 1,
            picture.map_or("no picture".into(), describe_picture),
            describe_heads(reports)
        );
        if self.is_terminal {
            let _ = write!(stdout(), "{CLEAR_LINE}{line}").and_then(|()| stdout().flush());
        } else if (step + 1).is_multiple_of(PLAIN_INTERVAL_STEPS) {
            self.print_line(&line);
        }
    }

    pub fn narrate_fault(&self, change: &FaultChange, time_s: f64) {
        let mut text = tour::describe_fault(change);
        if let Some(explanation) = tour::explain_fault(change).filter(|_| self.is_tour) {
            text = format!("{text} {explanation}");
        }
        self.narrate_text(&text, time_s);
    }

    fn narrate_text(&self, text: &str, time_s: f64) {
        self.print_line(&format!("[{time_s:.0} s] {text}"));
        self.write_tour_file(Some(text.to_owned()));
    }

    fn write_tour_file(&self, narration: Option<String>) {
        let tour = Tour { replica_urls: self.replica_urls.clone(), narration };
        let temporary_path = self.tour_file.with_extension("tmp");
        let write = || {
            fs::write(&temporary_path, serde_json::to_vec(&tour)?)?;
            fs::rename(&temporary_path, &self.tour_file)
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot write {}", self.tour_file.display());
        }
    }
}

fn describe_picture(picture: PictureSummary) -> String {
    let PictureSummary { scope, track_count, stale_count, age_ms } = picture;
    let label = if scope == Scope::Global { "GLOBAL" } else { "PARTIAL" };
    let age = if age_ms < 0.0 {
        format!("with a time {:.1} s ahead", -age_ms / 1e3)
    } else {
        format!("after {age_ms:.0} ms")
    };
    format!("{label} {track_count} tracks ({stale_count} stale) {age}")
}

fn describe_heads(reports: &[NodeReport]) -> String {
    let loads: Vec<_> = reports.iter().filter_map(|report| report.head_load).collect();
    let total_load: f64 = loads.iter().copied().map(f64::from).sum();
    match loads.iter().max() {
        Some(&max_load) if max_load > 0 => {
            let ratio = f64::from(max_load) * loads.len() as f64 / total_load;
            format!("{} heads, max/mean {ratio:.2}", loads.len())
        }
        _ => format!("{} heads", loads.len()),
    }
}
