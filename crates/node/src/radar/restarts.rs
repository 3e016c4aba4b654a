//! Finds the new local tracks that may continue a track which has ended, for the request to carry their rows.
//!
//! The root merge ends a track once the source log has passed its restart window. A report can be paced
//! or lost for longer, so the request that passes the window carries the row. See journal/late-rows.md.

use std::collections::BTreeMap;

use trackmesh_fusion::{Combiner, LabelTable, RESTART_WINDOW_CYCLES, Restarts};
use trackmesh_types::{
    Cycle, LocalTrack, RadarReport, ReportedTrack, Scope, TrackKey, TrackNumber,
};

/// The rows of one request, which then still fits in a frame.
const MAX_ROW_COUNT: usize = 24;
/// The root merge waits until each row has been in this many requests. Labels can take far longer.
const MIN_REQUEST_COUNT: u32 = 2;
/// Bounds the comparisons of one list.
const MAX_ENDED_COUNT: usize = 512;
const GATE_SIGMA_COUNT: f64 = 5.0;

#[derive(Default)]
pub struct RestartFinder {
    /// The last states of the ended tracks whose windows are open, each with the first cycle without it.
    ended: Vec<(Cycle, LocalTrack)>,
    /// The unlabelled tracks that have begun in a closed window near its track, each with the number of
    /// requests that have carried it.
    request_counts: BTreeMap<TrackNumber, u32>,
    /// Their rows in the last report.
    report: Option<RadarReport>,
    /// The requests with rows since the last reply, and the scope of the last request.
    unanswered_count: u32,
    scope: Option<Scope>,
}

impl RestartFinder {
    /// Takes the `tracks` of the list of `cycle`, which `labels` has recorded, and the last states of the
    /// `ended` tracks on which a track of the root merge may depend.
    pub fn record_list(
        &mut self,
        cycle: Cycle,
        tracks: &[LocalTrack],
        ended: impl Iterator<Item = LocalTrack>,
        labels: &LabelTable,
    ) {
        let capacity = MAX_ENDED_COUNT - self.ended.len();
        self.ended.extend(ended.take(capacity).map(|track| (cycle, track)));
        let find_first_cycle =
            |number| labels.get_first_cycle(number).filter(|_| labels.get_label(number).is_none());
        self.request_counts.retain(|&n, _| find_first_cycle(n).is_some_and(|first| first < cycle));
        let is_closed = |(end, _): &mut (Cycle, _)| *end + RESTART_WINDOW_CYCLES <= cycle;
        let closed = Vec::from_iter(self.ended.extract_if(.., is_closed));
        // A tracker may list both numbers for one cycle.
        let is_restart = |track: &&LocalTrack| {
            find_first_cycle(track.number).is_some_and(|first| {
                closed.iter().any(|(end, last)| *end <= first + 1 && is_in_reach(last, track))
            })
        };
        for track in tracks.iter().take_while(|_| !closed.is_empty()).filter(is_restart) {
            self.request_counts.entry(track.number).or_default();
        }
    }

    /// Takes the labelled `report` of the last list, and its `direct_tracks`.
    pub fn record_report(&mut self, report: &RadarReport, direct_tracks: &[ReportedTrack]) {
        let is_restart = |track: &&ReportedTrack| matches!(track.key, TrackKey::Unlabelled(n) if self.request_counts.contains_key(&n));
        self.report = self.has_restarts().then(|| {
            let tracks = report.tracks.iter().chain(direct_tracks).filter(is_restart);
            RadarReport { tracks: tracks.copied().collect(), ..*report }
        });
    }

    /// Call it before each request to `scope`. Another root merge has none of the rows.
    pub fn set_scope(&mut self, scope: Scope) {
        if self.scope.replace(scope) != Some(scope) {
            self.reset_counts();
        }
    }

    /// Call it for each reply. The requests of an outage have delivered no row.
    pub fn record_reply(&mut self) {
        if std::mem::take(&mut self.unanswered_count) > MIN_REQUEST_COUNT {
            self.reset_counts();
        }
    }

    fn reset_counts(&mut self) {
        self.request_counts.values_mut().for_each(|count| *count = 0);
    }

    pub fn has_restarts(&self) -> bool {
        !self.request_counts.is_empty()
    }

    /// Returns the rows for a request: those without a label that the fewest requests have carried.
    pub fn create_restarts(&mut self, labels: &LabelTable) -> Option<Restarts> {
        let mut report = self.report.clone()?;
        self.request_counts.retain(|&number, _| labels.get_label(number).is_none());
        let (cycle, tracks) = (report.cycle, &mut report.tracks);
        let get_count =
            |it: &ReportedTrack| self.request_counts.get(&it.key.get_number()?).copied();
        tracks.retain(|track| get_count(track).is_some());
        tracks.sort_by_key(get_count);
        let has_more =
            tracks.get(MAX_ROW_COUNT).and_then(get_count).is_some_and(|n| n < MIN_REQUEST_COUNT);
        tracks.truncate(MAX_ROW_COUNT);
        for number in tracks.iter().filter_map(|track| track.key.get_number()) {
            self.request_counts.entry(number).and_modify(|count| *count += 1);
        }
        self.unanswered_count += 1;
        let mut combiner = Combiner::default();
        combiner.add_report(&mut report);
        Some(Restarts { report: combiner.flush(cycle)?, has_more })
    }
}

/// Returns whether the target of `last` can have reached `track`, on any course.
fn is_in_reach(last: &LocalTrack, track: &LocalTrack) -> bool {
    let [speeds_mps, variances_m2] = [
        [last, track].map(|it| libm::hypot(it.velocity_mps[0], it.velocity_mps[1])),
        [last, track].map(|it| it.position_covariance.xx + it.position_covariance.yy),
    ];
    let reach_m = speeds_mps[0].max(speeds_mps[1]) * track.time.seconds_since(last.time).abs()
        + GATE_SIGMA_COUNT * (variances_m2[0] + variances_m2[1]).sqrt();
    last.position.to_ecef().distance_m(track.position.to_ecef()) < reach_m
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;
    use crate::radar::admission::tests::create_report;

    fn create_track(number: TrackNumber, east_m: f64) -> LocalTrack {
        LocalTrack {
            number,
            generation: 0,
            time: UnixTime(0),
            domain: Domain::Surface,
            position: LocalPlane::new(GeoPoint::default()).unproject([east_m, 0.0]).to_geo_point(),
            velocity_mps: [0.0; 2],
            altitude_m: None,
            position_covariance: Covariance { xx: 200.0, xy: 0.0, yy: 200.0 },
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 1.0,
        }
    }

    /// The track 0 ends in the fourth list, in which `births` begin. Returns the track numbers in the
    /// request of each list, and its `has_more`.
    fn list_requests(births: &[LocalTrack]) -> [(Vec<TrackNumber>, bool); 10] {
        let (mut finder, mut labels) = (RestartFinder::default(), LabelTable::default());
        let (ended, neighbour) = (create_track(0, 0.0), create_track(1, 50.0));
        std::array::from_fn(|index| {
            let cycle = Cycle(100 + index as u64);
            let mut tracks = if index < 3 { vec![ended] } else { births.to_vec() };
            tracks.push(neighbour);
            labels.record_list(cycle, tracks.iter().map(|track| track.number));
            finder.record_list(cycle, &tracks, (index == 3).then_some(ended).into_iter(), &labels);
            let keys = tracks.iter().map(|track| TrackKey::Unlabelled(track.number));
            finder.record_report(&create_report(cycle, keys), &[]);
            finder.create_restarts(&labels).map_or((Vec::new(), false), |restarts| {
                let rows = restarts.report.tracks.iter();
                (rows.filter_map(|row| row.members[0].number).collect(), restarts.has_more)
            })
        })
    }

    #[test]
    fn requests_carry_a_birth_near_an_ended_track_from_the_end_of_its_window() {
        let requests = list_requests(&[create_track(2, 60.0), create_track(3, 900.0)]);
        assert!(requests[..6].iter().all(|request| request.0.is_empty()));
        assert_eq!(requests[6..8], [(vec![2], false), (vec![2], false)]);
    }

    #[test]
    fn the_requests_of_an_outage_or_to_another_scope_carry_no_row() {
        let mut finder = RestartFinder::default();
        finder.set_scope(Scope::Global);
        let counts = [2, 3].map(|unanswered_count| {
            (finder.request_counts, finder.unanswered_count) = ([(7, 2)].into(), unanswered_count);
            finder.record_reply();
            finder.request_counts[&7]
        });
        assert_eq!(counts, [2, 0]);
        finder.request_counts.insert(7, 2);
        finder.set_scope(Scope::Partial { root: NodeId(1), since: Cycle(1) });
        assert_eq!(finder.request_counts[&7], 0);
    }

    #[test]
    fn many_restarts_take_turns_and_are_awaited_until_each_has_had_two() {
        let births = Vec::from_iter((2..42).map(|number| create_track(number, 60.0)));
        let [.., first, second, third, fourth] = list_requests(&births);
        assert_eq!(first.0.len(), MAX_ROW_COUNT);
        assert_eq!([first.1, second.1, third.1, fourth.1], [true, true, true, false]);
        assert!((2..42).all(|number| first.0.contains(&number) || second.0.contains(&number)));
    }
}
