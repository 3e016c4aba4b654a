//! The answers of `/v1/timeline`: which times are saved, and in which cycles.

use serde::Serialize;
use trackmesh_types::{Cycle, SavedSpan, Timeline};

#[derive(Serialize)]
struct TimeRange {
    first: i64,
    last: i64,
}

#[derive(Serialize)]
pub struct TimelineJson {
    first: Option<i64>,
    last: Option<i64>,
    gaps: Vec<TimeRange>,
    spans: Vec<SavedSpan>,
}

impl From<Timeline> for TimelineJson {
    fn from(timeline: Timeline) -> Self {
        // Later times than that of the newest picture come from a clock that was ahead.
        let last = timeline.spans.last().map(SavedSpan::get_last_time);
        let mut sorted = timeline.list_saved_runs();
        sorted.retain(|span| Some(span.first_time) <= last);
        let gaps = sorted.windows(2).map(|pair| TimeRange {
            first: pair[0].get_last_time() + 1,
            last: pair[1].first_time - 1,
        });
        let gaps = gaps.filter(|gap| gap.first <= gap.last).collect();
        let first = sorted.first().map(|span| span.first_time);
        Self { first, last, gaps, spans: timeline.spans }
    }
}

#[derive(Serialize)]
pub struct TimeLookup {
    pub time: i64,
    pub cycle: Option<Cycle>,
    pub previous_time: Option<i64>,
    pub next_time: Option<i64>,
    /// No later picture of the majority can show `time` instead.
    pub confirmed: bool,
}

impl TimeLookup {
    pub fn new(timeline: &Timeline, time: i64) -> Self {
        let sorted = timeline.list_saved_runs();
        let crop_spans =
            |first, last| sorted.iter().filter_map(move |span| span.crop_to(first..=last));
        let previous_span = crop_spans(i64::MIN, time.saturating_sub(1)).next_back();
        let next_span = crop_spans(time.saturating_add(1), i64::MAX).next();
        Self {
            time,
            cycle: crop_spans(time, time).next().map(|span| span.first_cycle),
            previous_time: previous_span.map(|span| span.get_last_time()),
            next_time: next_span.map(|span| span.first_time),
            confirmed: false,
        }
    }
}
