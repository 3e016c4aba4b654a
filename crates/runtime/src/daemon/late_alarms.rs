//! Has the leader save the alarms of the segments that this root has fetched or recorded.

use std::{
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

struct Report {
    id: SegmentId,
    alarms: Vec<LateAlarm>,
    result: Receiver<EditResult>,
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
        if let Some(report) = self.report.take() {
            match report.result.try_recv() {
                Ok(Ok(_)) => spool.finish_report(report.id),
                Err(TryRecvError::Empty) => return self.report = Some(report),
                _ => return self.submit_report(report.id, report.alarms),
            }
        }
        for id in spool.list_unreported_ids().into_iter().take(MAX_REPLAY_COUNT) {
            match self.replay_segment(spool, id) {
                Some(alarms) if alarms.is_empty() => spool.finish_report(id),
                Some(alarms) => return self.submit_report(id, alarms),
                None => {}
            }
        }
    }

    fn submit_report(&mut self, id: SegmentId, alarms: Vec<LateAlarm>) {
        let (sender, result) = mpsc::channel();
        let author = Author::new(AuthorKind::Operator, "trackmesh");
        self.requests.send_request(Request::Edit(author, Edit::LateAlarms(alarms.clone()), sender));
        self.report = Some(Report { id, alarms, result });
    }

    /// Returns `None` if the segment cannot be read.
    fn replay_segment(&self, spool: &mut Spool, id: SegmentId) -> Option<Vec<LateAlarm>> {
        let bytes = spool.read_segment(id).ok()?;
        let previous = spool.find_previous_segment(id).and_then(|id| spool.read_segment(id).ok());
        let previous = previous.unwrap_or_default();
        let mut pictures = iterate_pictures(&bytes).peekable();
        let cycle = pictures.peek().filter(|_| id.is_time_confirmed).map(|first| first.cycle);
        // Without the zones of that time, the present ones are the best that this root has.
        let saved = (cycle.into_iter().chain([Cycle(u64::MAX)]))
            .find_map(|cycle| self.read_last_picture(cycle));
        let earlier_pictures = iterate_pictures(&previous);
        // The radar would offer the segment to each root in turn, so a panic would end them all.
        let replay = || find_late_alarms(saved.as_deref(), earlier_pictures, pictures);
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
