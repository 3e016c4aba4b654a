//! Has the leader save the alarms of the segments that this root has fetched or recorded.

use std::{
    collections::{BTreeSet, VecDeque},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        mpsc::{self, Receiver, TryRecvError},
    },
};

use trackmesh_archive::ArchiveReader;
use trackmesh_node::find_late_alarms;
use trackmesh_spool::{MAX_HANDOVER_S, Spool, iterate_pictures};
use trackmesh_types::{
    Author, AuthorKind, Cycle, Edit, EditResult, LateAlarm, MAX_SPAN_GAP_CYCLES, NodeId, Picture,
    SegmentId,
};

use crate::request::{Request, RequestSender};

/// Bounds the time for which the replays of one cycle delay the recording.
const MAX_REPLAY_COUNT: usize = 8;
/// A request is repeated whole until it is answered, so it must be short enough for a slow radio.
const MAX_BATCH_LENGTH: usize = 100;

/// The first pictures of a partition can lack radars, so its radars are taken from this many.
const FORMING_PICTURE_COUNT: usize = 5;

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

/// Returns the recording node of `id`, and the radars that it heard in `pictures`.
fn list_heard_nodes(
    id: SegmentId,
    pictures: impl Iterator<Item = Arc<Picture>>,
) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::from([id.node]);
    for picture in pictures {
        nodes.extend(picture.radars.iter().filter(|it| it.age_cycles == 0).map(|it| it.id));
    }
    nodes
}

fn iterate_pictures_until(segment: &[u8], cycle: Cycle) -> impl Iterator<Item = Arc<Picture>> {
    iterate_pictures(segment).take_while(move |picture| picture.cycle <= cycle)
}

/// Returns the segments that precede `id`, which has `bytes`, in order: the previous one of its node,
/// and those of former roots of its partition. They raise their own alarms, so a track that stays in
/// its zone or in distress raises none again. `saved` is the last global picture before `id`.
fn read_earlier_segments(
    spool: &mut Spool,
    id: SegmentId,
    bytes: &[u8],
    saved: Option<&Picture>,
) -> Vec<Vec<u8>> {
    let previous_id = spool.find_previous_segment(id);
    let mut segments = Vec::new();
    if previous_id.is_none_or(|it| it.first_time + MAX_HANDOVER_S > id.first_time)
        && let Some((first, saved)) = iterate_pictures(bytes).next().zip(saved)
    {
        let nodes = list_heard_nodes(id, iterate_pictures(bytes).take(FORMING_PICTURE_COUNT));
        for other_id in
            spool.list_recent_segments(id).into_iter().filter(|&it| Some(it) != previous_id)
        {
            let segment = spool.read_segment(other_id).unwrap_or_default();
            let Some(last) = iterate_pictures_until(&segment, first.cycle).last() else { continue };
            // A radar that has returned to the global picture since has left newer data there.
            let has_returned = |node: &NodeId| {
                let radar = saved.radars.iter().find(|radar| radar.id == *node);
                radar.is_some_and(|it| saved.cycle.cycles_since(last.cycle) > it.age_cycles.into())
            };
            let other_nodes = list_heard_nodes(other_id, [last.clone()].into_iter());
            if !nodes.is_disjoint(&other_nodes)
                && !nodes.intersection(&other_nodes).any(has_returned)
            {
                segments.push((other_id.last_time, segment));
            }
        }
    }
    segments.extend(previous_id.and_then(|id| Some((id.last_time, spool.read_segment(id).ok()?))));
    segments.sort_by_key(|(time, _)| *time);
    segments.into_iter().map(|(_, segment)| segment).collect()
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
        let earlier_segments = read_earlier_segments(spool, id, &bytes, saved.as_deref());
        // Without the zones of that time, the present ones are the best that this root has.
        let saved = saved.or_else(|| self.read_last_picture(Cycle(u64::MAX)));
        let earlier_pictures = (earlier_segments.iter())
            .flat_map(|segment| iterate_pictures_until(segment, first_cycle.unwrap_or_default()));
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
    use trackmesh_archive::MemoryFileSystem;
    use trackmesh_spool::{SpoolRole, copy_segments, list_segments};
    use trackmesh_types::{Alarm, AlarmCause, DistressSignal, RadarCoverage, Scope, TrackId};

    use super::*;

    fn build_picture(cycle: u64, scope: Scope, radars: &[u16], age_cycles: u32) -> Picture {
        let build_radar =
            |&id| RadarCoverage { age_cycles, ..RadarCoverage::create_unheard(NodeId(id)) };
        Picture {
            radars: radars.iter().map(build_radar).collect(),
            ..Picture::create_empty(Cycle(cycle), scope)
        }
    }

    #[test]
    fn a_replay_continues_from_the_former_root_of_its_partition_and_from_no_other() {
        let (disk, role) = (Arc::new(MemoryFileSystem::new()), SpoolRole::Root);
        let partitions = [(1000..1020, [13, 12]), (1001..1020, [21, 22]), (1023..1030, [12, 11])];
        for (cycles, radars) in partitions {
            let (own_disk, root) = (Arc::new(MemoryFileSystem::new()), NodeId(radars[0]));
            let mut spool = Spool::open(root, role, own_disk.clone()).unwrap();
            let scope = Scope::Partial { root, since: Cycle(cycles.start) };
            cycles.for_each(|cycle| spool.record_picture(&build_picture(cycle, scope, &radars, 0)));
            (0..5).for_each(|_| spool.begin_cycle(Default::default()));
            copy_segments(&*own_disk, &*disk).unwrap();
        }
        let ids = list_segments(&*disk, 0..=u64::MAX).unwrap();
        let mut spool = Spool::open(NodeId(1), role, disk).unwrap();
        let [former, bytes] = [0, 2].map(|index| spool.read_segment(ids[index]).unwrap());
        // The copies have no marker, like the segments of c7adeaa, whose alarms nothing raises.
        let saved = build_picture(1023, Scope::Global, &[11, 12, 13], 25);
        assert!(read_earlier_segments(&mut spool, ids[2], &bytes, Some(&saved)).is_empty());
        ids[..2].iter().for_each(|&id| spool.finish_report(id));
        for (age_cycles, expected) in [(25, vec![former]), (2, Vec::new())] {
            let saved = build_picture(1023, Scope::Global, &[11, 12, 13], age_cycles);
            assert_eq!(read_earlier_segments(&mut spool, ids[2], &bytes, Some(&saved)), expected);
        }
    }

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
