//! Has the leader save the alarms of the segments that this root has fetched or recorded.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        mpsc::{self, Receiver, TryRecvError},
    },
};

use trackmesh_archive::ArchiveReader;
use trackmesh_node::find_late_alarms;
use trackmesh_spool::{Spool, iterate_pictures};
use trackmesh_types::{
    Author, AuthorKind, Cycle, Edit, EditResult, LateAlarm, MAX_SPAN_GAP_CYCLES, Picture, SegmentId,
};

use crate::request::{Request, RequestSender};

/// Bounds the time for which the replays of one cycle delay the recording.
const MAX_REPLAY_COUNT: usize = 8;
/// A request is repeated whole until it is answered, so it must be short enough for a slow radio.
const MAX_BATCH_LENGTH: usize = 100;

struct Report {
    id: SegmentId,
    /// Those that are not saved yet. The request is for the first.
    batches: VecDeque<Vec<LateAlarm>>,
    result: Receiver<EditResult>,
}

/// Puts the distress alarms first, and otherwise keeps the order.
fn split_into_batches(mut alarms: Vec<LateAlarm>) -> VecDeque<Vec<LateAlarm>> {
    alarms.sort_by_key(|late| late.alarm.cause.get_zone().is_some());
    alarms.chunks(MAX_BATCH_LENGTH).map(Vec::from).collect()
}

pub struct LateAlarmReporter {
    archive: ArchiveReader,
    requests: RequestSender,
    /// One at a time, so that the alarms are saved in order.
    report: Option<Report>,
}

impl LateAlarmReporter {
    pub fn new(archive: ArchiveReader, requests: RequestSender) -> Self {
        Self { archive, requests, report: None }
    }

    /// Call it once a cycle while this root is in a majority. It blocks on the disk.
    pub fn report_segments(&mut self, spool: &mut Spool) {
        if let Some(mut report) = self.report.take() {
            match report.result.try_recv() {
                Ok(Ok(_)) => _ = report.batches.pop_front(),
                Err(TryRecvError::Empty) => return self.report = Some(report),
                _ => {}
            }
            if !report.batches.is_empty() {
                return self.submit_report(report.id, report.batches);
            }
            spool.finish_report(report.id);
        }
        for id in spool.list_unreported_ids().into_iter().take(MAX_REPLAY_COUNT) {
            match self.replay_segment(spool, id) {
                Some(alarms) if alarms.is_empty() => spool.finish_report(id),
                Some(alarms) => return self.submit_report(id, split_into_batches(alarms)),
                None => {}
            }
        }
    }

    fn submit_report(&mut self, id: SegmentId, batches: VecDeque<Vec<LateAlarm>>) {
        let (sender, result) = mpsc::channel();
        let author = Author::new(AuthorKind::Operator, "trackmesh");
        self.requests.send_request(Request::Edit(
            author,
            Edit::LateAlarms(batches[0].clone()),
            sender,
        ));
        self.report = Some(Report { id, batches, result });
    }

    /// Returns `None` if the segment cannot be read.
    fn replay_segment(&self, spool: &mut Spool, id: SegmentId) -> Option<Vec<LateAlarm>> {
        let bytes = spool.read_segment(id).ok()?;
        let previous = spool.find_previous_segment(id).and_then(|id| spool.read_segment(id).ok());
        let previous = previous.unwrap_or_default();
        let mut pictures = iterate_pictures(&bytes).peekable();
        let first_cycle = pictures.peek().map(|first| first.cycle);
        // A node that restarts out of contact has an unconfirmed time, which its silence can support.
        let is_node_silent = |saved: &Picture| {
            saved.radars.iter().any(|radar| radar.id == id.node && radar.age_cycles > 0)
        };
        let saved = (first_cycle.and_then(|cycle| self.read_last_picture(cycle)))
            .filter(|saved| id.is_time_confirmed || is_node_silent(saved));
        let duration_s = id.last_time.saturating_sub(id.first_time);
        let last_saved = (first_cycle.filter(|_| saved.is_some()))
            .and_then(|cycle| self.read_last_picture(Cycle(cycle.0.saturating_add(duration_s))));
        // Without the zones of that time, the present ones are the best that this root has.
        let saved = saved.or_else(|| self.read_last_picture(Cycle(u64::MAX)));
        let earlier_pictures = iterate_pictures(&previous);
        // The radar would offer the segment to each root in turn, so a panic would end them all.
        let replay = || {
            find_late_alarms(
                saved.as_deref(),
                last_saved.as_deref(),
                |cycle| self.read_last_picture(cycle),
                earlier_pictures,
                pictures,
            )
        };
        let log_panic = |_: &_| tracing::error!(%id, "cannot evaluate the alarms of a segment");
        Some(catch_unwind(AssertUnwindSafe(replay)).inspect_err(log_panic).unwrap_or_default())
    }

    /// Returns the newest saved picture up to `cycle`.
    fn read_last_picture(&self, cycle: Cycle) -> Option<Arc<Picture>> {
        let timeline = self.archive.read_timeline_for(true, cycle - 1..cycle).ok()?;
        let span = timeline.spans.iter().rfind(|span| span.first_cycle <= cycle)?;
        let last_cycle = span.last_cycle.min(cycle);
        let first_cycle = span.first_cycle.max(last_cycle - MAX_SPAN_GAP_CYCLES);
        self.archive.iterate_pictures(first_cycle, last_cycle).last()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Alarm, AlarmCause, DistressSignal, TrackId};

    use super::*;

    #[test]
    fn a_flood_of_entries_is_sent_in_batches_after_the_distress() {
        let build_alarm = |id| {
            let cause = match id {
                250 => AlarmCause::Distress { signal: DistressSignal::Sart, is_ongoing: false },
                _ => AlarmCause::Entry { zone: 1 },
            };
            let (track, sighting) = (TrackId(id), Default::default());
            let alarm = Alarm {
                id,
                cause,
                track,
                time: 0,
                sighting,
                overflow_count: 0,
                acknowledgement_time: None,
            };
            LateAlarm { alarm, address: None, source: None, is_lasting: false }
        };
        let batches = split_into_batches((0..=250).map(build_alarm).collect());
        assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), [100, 100, 51]);
        assert!(
            batches.iter().flatten().map(|late| late.alarm.id).eq([250].into_iter().chain(0..250))
        );
    }
}
