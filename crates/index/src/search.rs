//! Answers a query from the legs, and decodes pictures only where their errors leave a doubt.

use std::{
    ops::RangeInclusive,
    sync::LazyLock,
    time::{Duration, Instant},
};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use rustc_hash::FxHashMap;
use trackmesh_archive::SegmentKey;
use trackmesh_types::{
    Cycle, Domain, FixedPoint, SavedMoment, Track, TrackId, TransponderId, VISIT_TOLERANCE_CYCLES,
    Visit, VisitQuery,
};
use trackmesh_wire::{TrackCursor, read_picture_header};

use crate::{
    IndexError,
    builder::{SegmentIndex, visit_pictures},
    file::Selection,
    leg::{CircleTest, Crossing, Leg, list_statuses},
    store::{ArchiveIndex, lower_thread_priority},
};

const MAX_VISIT_COUNT: usize = 200_000;
/// A search builds missing files for this long. They remain for its repetition.
const BUILD_TIMEOUT: Duration = Duration::from_secs(20);
/// The segments whose matches are held in memory at once.
const BATCH_SEGMENT_COUNT: usize = 128;
/// A cursor decodes one block of 256 tracks, and the outline of the picture.
const TRACKS_PER_CURSOR: usize = 400;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2));
    let builder = ThreadPoolBuilder::new().num_threads(thread_count.min(8));
    let builder =
        builder.thread_name(|_| "search".into()).start_handler(|_| lower_thread_priority());
    builder.build().expect("the process can start threads")
});

/// A leg that matches in some of the pictures `possible`, if in any.
struct Match {
    leg: Leg,
    certain: Option<[SavedMoment; 2]>,
    possible: RangeInclusive<Cycle>,
    points: Vec<(SavedMoment, FixedPoint)>,
}

struct SegmentMatches {
    matches: Vec<Match>,
    leg_count: usize,
}

type VisitKey = (TrackId, [Option<TransponderId>; 2]);

pub struct Draft {
    pub visit: Visit,
    pub has_description: bool,
    status_bits: u8,
}

impl ArchiveIndex {
    /// Returns the matching tracks in the order of their first match. Fails if a cycle is missing.
    pub fn find_visits(&self, query: &VisitQuery) -> Result<Vec<Visit>, IndexError> {
        POOL.install(|| self.search_segments(query))
    }

    fn search_segments(&self, query: &VisitQuery) -> Result<Vec<Visit>, IndexError> {
        let keys = self.reader.list_segments_for(&query.cycles)?;
        let (circle, deadline) =
            (query.circle.map(CircleTest::new), Instant::now() + BUILD_TIMEOUT);
        let mut drafts = FxHashMap::default();
        for batch in keys.chunks(BATCH_SEGMENT_COUNT) {
            let match_segment = |key| self.match_segment(key, query, circle.as_ref(), deadline);
            let mut segments: Vec<SegmentMatches> =
                batch.par_iter().map(match_segment).collect::<Result<_, _>>()?;
            add_matches(&mut drafts, &mut segments)?;
            let Some(circle) = &circle else { continue };
            let resolve_segment = |(key, segment): (_, &mut SegmentMatches)| {
                segment.matches.retain(|candidate| is_undecided(&drafts, candidate));
                self.resolve_matches(key, segment, circle)
            };
            batch.par_iter().zip(&mut segments).try_for_each(resolve_segment)?;
            add_matches(&mut drafts, &mut segments)?;
        }
        let mut drafts: Vec<Draft> = drafts.into_values().collect();
        self.add_descriptions(&keys, &mut drafts)?;
        let mut visits: Vec<Visit> = drafts.into_iter().map(finish_visit).collect();
        visits.sort_unstable_by_key(|visit| (visit.first, visit.track, visit.addresses));
        Ok(visits)
    }

    fn load_index(
        &self,
        key: &SegmentKey,
        selection: Selection,
        deadline: Instant,
    ) -> Result<SegmentIndex, IndexError> {
        if let Some(index) = self.read_file(key, selection) {
            return Ok(index);
        } else if key.is_sealed && Instant::now() >= deadline {
            return Err(IndexError::Unindexed);
        }
        let index = self.build_index(key)?;
        if key.is_sealed
            && let Err(error) = self.write_file(key, &index)
        {
            tracing::debug!(%error, ?key, "cannot write an index file");
        }
        Ok(index)
    }

    fn match_segment(
        &self,
        key: &SegmentKey,
        query: &VisitQuery,
        circle: Option<&CircleTest>,
        deadline: Instant,
    ) -> Result<SegmentMatches, IndexError> {
        let selection = query.address.map_or(Selection::AllLegs, Selection::Address);
        let SegmentIndex { moments, legs } = self.load_index(key, selection, deadline)?;
        let start = moments.partition_point(|it| it.cycle < *query.cycles.start()) as u32;
        let end = moments.partition_point(|it| it.cycle <= *query.cycles.end()) as u32;
        let to_moments = |indexes: RangeInclusive<u32>| {
            [indexes.start(), indexes.end()].map(|&index| moments[index as usize])
        };
        let match_leg = |&leg: &Leg| {
            let (first, last) = leg.get_indexes().into_inner();
            let indexes = first.max(start)..=last.min(end.checked_sub(1)?);
            let is_selected = !indexes.is_empty()
                && query.address.is_none_or(|address| leg.label.addresses.contains(&Some(address)))
                && query.domain.is_none_or(|it| [it, Domain::Unknown].contains(&leg.label.domain));
            is_selected.then_some(())?;
            let (Crossing { certain, possible }, points) = match circle {
                Some(circle) => (leg.find_crossing(circle, indexes), Vec::new()),
                None => {
                    let ends = to_moments(first..=last).into_iter().zip(leg.ends);
                    let points = ends.filter(|(it, _)| query.cycles.contains(&it.cycle)).collect();
                    (Crossing { certain: Some(indexes.clone()), possible: Some(indexes) }, points)
                }
            };
            let [first, last] = to_moments(possible?).map(|moment| moment.cycle);
            Some(Match { leg, certain: certain.map(to_moments), possible: first..=last, points })
        };
        Ok(SegmentMatches {
            matches: legs.iter().filter_map(match_leg).collect(),
            leg_count: legs.len(),
        })
    }

    /// Sets `certain` of each match from the saved positions.
    fn resolve_matches(
        &self,
        key: &SegmentKey,
        SegmentMatches { matches, leg_count }: &mut SegmentMatches,
        circle: &CircleTest,
    ) -> Result<(), IndexError> {
        if matches.is_empty() {
            return Ok(());
        }
        let pictures = self.reader.read_segment(key)?;
        let list_until = |last: Cycle| pictures.iter().take_while(move |it| it.cycle <= last);
        let test_track = |candidate: &mut Match, moment: SavedMoment, track: Option<&Track>| {
            if candidate.possible.contains(&moment.cycle)
                && track.is_some_and(|track| circle.measure_excess_m(track.position) <= 0.0)
            {
                let [first, last] = candidate.certain.unwrap_or([moment; 2]);
                candidate.certain = Some([first.min(moment), last.max(moment)]);
            }
        };
        if (matches.len() - 1) * TRACKS_PER_CURSOR > *leg_count {
            let last = matches.iter().map(|it| *it.possible.end()).max().unwrap_or_default();
            return Ok(visit_pictures(list_until(last).map(|it| &it.bytes[..]), |picture| {
                let moment = SavedMoment { cycle: picture.cycle, time: picture.time.to_seconds() };
                for candidate in matches.iter_mut() {
                    test_track(candidate, moment, picture.find_track(candidate.leg.track));
                }
            })?);
        }
        for candidate in matches {
            let mut cursor = TrackCursor::new(candidate.leg.track);
            for encoded in list_until(*candidate.possible.end()) {
                cursor.advance(&encoded.bytes)?;
                let time = read_picture_header(&encoded.bytes)?.time.to_seconds();
                test_track(
                    candidate,
                    SavedMoment { cycle: encoded.cycle, time },
                    cursor.get_track(),
                );
            }
        }
        Ok(())
    }
}

/// Returns whether the pictures of `candidate` could extend its visit by more than the tolerance.
fn is_undecided(drafts: &FxHashMap<VisitKey, Draft>, candidate: &Match) -> bool {
    let Match { leg, possible, .. } = candidate;
    drafts.get(&(leg.track, leg.label.addresses)).is_none_or(|Draft { visit, .. }| {
        *possible.start() + VISIT_TOLERANCE_CYCLES < visit.first.cycle
            || visit.last.cycle + VISIT_TOLERANCE_CYCLES < *possible.end()
    })
}

fn add_matches(
    drafts: &mut FxHashMap<VisitKey, Draft>,
    segments: &mut [SegmentMatches],
) -> Result<(), IndexError> {
    for Match { leg, certain, points, .. } in segments.iter_mut().flat_map(|it| &mut it.matches) {
        let (Some([first, last]), Leg { track, label, .. }) = (*certain, *leg) else { continue };
        let draft = drafts.entry((track, label.addresses)).or_insert_with(|| {
            let (statuses, description, points) = Default::default();
            let (addresses, domain) = (label.addresses, label.domain);
            let visit =
                Visit { track, addresses, domain, first, last, statuses, description, points };
            Draft { visit, has_description: label.has_description, status_bits: 0 }
        });
        if draft.visit.last < last {
            (draft.visit.last, draft.visit.domain) = (last, label.domain);
            draft.has_description = label.has_description;
        }
        draft.visit.first = draft.visit.first.min(first);
        draft.visit.points.append(points);
        draft.status_bits |= leg.status_bits;
        if drafts.len() > MAX_VISIT_COUNT {
            return Err(IndexError::TooManyVisits(MAX_VISIT_COUNT));
        }
    }
    Ok(())
}

fn finish_visit(Draft { mut visit, status_bits, .. }: Draft) -> Visit {
    visit.points.sort_by_key(|&(moment, _)| moment);
    visit.points.dedup();
    Visit { statuses: list_statuses(status_bits), ..visit }
}
