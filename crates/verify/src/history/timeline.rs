//! When each node ran.

use trackmesh_types::Boot;

use super::index::Step;

/// A launcher acts slightly after the cycle boundary that it aims for. An event within this time
/// of a boundary counts as being at the boundary.
const BOUNDARY_TOLERANCE_S: f64 = 0.01;

/// Returns the step that contains `time_s`, or 0 before the first.
pub fn to_step(time_s: f64) -> Step {
    (time_s + BOUNDARY_TOLERANCE_S) as Step
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Interval {
    pub start_s: f64,
    /// Infinite if the interval never ends.
    pub end_s: f64,
}

impl Default for Interval {
    fn default() -> Self {
        Self::starting_at(0.0)
    }
}

impl Interval {
    pub fn starting_at(start_s: f64) -> Self {
        Self { start_s, end_s: f64::INFINITY }
    }

    pub fn contains(&self, time_s: f64) -> bool {
        (self.start_s..self.end_s).contains(&time_s)
    }

    /// Returns whether the interval contains the whole of `step`.
    pub fn covers(&self, step: Step) -> bool {
        let (start_s, end_s) = shrink_step(step);
        self.start_s <= start_s && end_s <= self.end_s
    }

    /// Returns whether the interval contains some of `step`.
    pub fn overlaps(&self, step: Step) -> bool {
        let (start_s, end_s) = shrink_step(step);
        self.start_s < end_s && start_s < self.end_s
    }
}

fn shrink_step(step: Step) -> (f64, f64) {
    (f64::from(step) + BOUNDARY_TOLERANCE_S, f64::from(step) + 1.0 - BOUNDARY_TOLERANCE_S)
}

/// Ordered as simultaneous events apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeEvent {
    Resumed,
    Died,
    Started(Boot),
    Paused,
}

#[derive(Clone, Debug, Default)]
pub struct NodeTimeline {
    /// One entry for each process of the node, sorted.
    boots: Vec<(Boot, Interval)>,
    pauses: Vec<Interval>,
}

impl NodeTimeline {
    pub fn from_events(mut events: Vec<(f64, NodeEvent)>) -> Self {
        events.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let mut timeline = Self::default();
        // The death of a node that is already dead belongs to a start at the same instant.
        let mut unmatched_death_s = None;
        for (time_s, event) in events {
            let is_dead = timeline.boots.last().is_none_or(|(_, boot)| boot.end_s <= time_s);
            if event == NodeEvent::Died && is_dead {
                unmatched_death_s = Some(time_s);
            }
            let close = |interval: &mut Interval| interval.end_s = interval.end_s.min(time_s);
            timeline.pauses.last_mut().map(close);
            if matches!(event, NodeEvent::Died | NodeEvent::Started(_)) {
                timeline.boots.last_mut().map(|(_, interval)| interval).map(close);
            }
            let interval = Interval::starting_at(time_s);
            match event {
                NodeEvent::Started(boot) if unmatched_death_s == Some(time_s) => {
                    timeline.boots.push((boot, Interval { end_s: time_s, ..interval }));
                }
                NodeEvent::Started(boot) => timeline.boots.push((boot, interval)),
                NodeEvent::Paused => timeline.pauses.push(interval),
                NodeEvent::Resumed | NodeEvent::Died => {}
            }
        }
        timeline
    }

    /// Returns whether one process ran for the whole of `step`.
    pub fn is_running(&self, step: Step) -> bool {
        self.is_alive(step) && !self.pauses.iter().any(|pause| pause.overlaps(step))
    }

    /// Returns whether the node ran at some time in `step`.
    pub fn is_ever_running(&self, step: Step) -> bool {
        self.boots.iter().any(|(_, interval)| interval.overlaps(step))
            && !self.pauses.iter().any(|pause| pause.covers(step))
    }

    /// Returns whether one process existed for the whole of `step`, running or paused.
    pub fn is_alive(&self, step: Step) -> bool {
        self.boots.iter().any(|(_, interval)| interval.covers(step))
    }

    /// Returns the newest boot that was alive in the second up to the start of `step`.
    pub fn find_recent_boot(&self, step: Step) -> Option<Boot> {
        let start_s = f64::from(step);
        let is_recent = |span: &Interval| span.start_s <= start_s && start_s - 1.0 < span.end_s;
        self.boots.iter().rfind(|(_, span)| is_recent(span)).map(|&(boot, _)| boot)
    }

    /// Returns the boots that can have received the track list of `step`, oldest first.
    pub fn list_fed_boots(&self, step: Step) -> impl Iterator<Item = Boot> {
        let start_s = f64::from(step);
        let is_fed = move |span: &Interval| span.start_s < start_s + 1.0 && start_s < span.end_s;
        self.boots.iter().filter(move |(_, interval)| is_fed(interval)).map(|&(boot, _)| boot)
    }

    /// Returns the number of processes that have started by the end of `step`.
    pub fn count_starts(&self, step: Step) -> usize {
        self.boots.iter().filter(|(_, interval)| to_step(interval.start_s) <= step).count()
    }

    /// Returns each step in which the node starts, dies, pauses or resumes.
    pub fn list_change_steps(&self) -> impl Iterator<Item = Step> {
        let intervals = self.boots.iter().map(|(_, interval)| interval).chain(&self.pauses);
        intervals.flat_map(|interval| [interval.start_s, interval.end_s]).map(to_step)
    }
}

#[cfg(test)]
mod tests {
    use super::{NodeEvent::*, *};

    #[test]
    fn a_simultaneous_start_and_death_leave_the_node_in_its_previous_state() {
        let events = vec![(0.0, Started(1)), (5.0, Died), (5.0, Started(2))];
        assert!(NodeTimeline::from_events(events).is_running(6));
        let events = vec![(0.0, Started(1)), (3.0, Died), (5.0, Started(2)), (5.0, Died)];
        assert!(!NodeTimeline::from_events(events).is_running(6));
    }
}
