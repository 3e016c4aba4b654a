//! Which tracks of a zone show the behaviour of its rule in one picture.

use std::collections::BTreeSet;

use trackmesh_types::{
    AlertKind, AlertRule, Cycle, Domain, FixedPoint, GeoPoint, Picture, Polygon, Track, TrackId,
    TransponderStatus, ZoneFields, compute_chart_scale, project_to_chart,
};

use super::{
    circle::find_enclosing_circle,
    episode::{Course, Episode, Episodes, Subject},
    pairs::{Approach, find_approaches},
};

/// One prediction can be noise, so an approach needs another this much later.
pub const APPROACH_CONFIRMATION_CYCLES: u64 = 5;
/// The velocity of a moored ship reaches 2 m/s of noise, so only this distance shows that a track moves.
const MIN_MOVE_DISTANCE_M: f64 = 100.0;
/// A track that takes longer for that distance is at rest.
const MAX_MOVE_CYCLES: u64 = 180;
/// Each vessel of a rendezvous has travelled this far within this time. Moored neighbours have not.
const MIN_TRAVEL_DISTANCE_M: f64 = 500.0;
const MAX_TRAVEL_AGE_CYCLES: u64 = 3600;
/// Travel counts this far outside a zone, so any vessel that arrives has travelled by its border.
const TRAVEL_MARGIN_M: f64 = 2.0 * MIN_TRAVEL_DISTANCE_M;

/// The behaviour of a subject that has none of these is absent.
#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Present,
    /// Like `Present`, with a new anchor and course.
    Moved(FixedPoint, Course),
    /// Like `Present`, but it is too early for the alarm.
    Predicted,
    /// An episode goes on, but none begins or raises its alarm.
    Unknown,
    /// A new episode replaces the old one.
    Restarted {
        is_confirmed: bool,
    },
}

/// One test of a zone.
pub struct ZoneTest<'a> {
    pub picture: &'a Picture,
    pub fields: &'a ZoneFields,
    pub rule: &'a AlertRule,
    /// That of `picture`, on the clock of the zone.
    pub cycle: Cycle,
    /// The cycles between the last test and this one, in which the zone was not tested.
    pub untested_count: u64,
}

#[derive(Default)]
pub struct Conditions {
    pub subjects: Vec<(Subject, Condition)>,
    /// A track whose test a limit has cut short.
    pub omitted_track: Option<TrackId>,
}

fn measure_distance_m(first: FixedPoint, second: FixedPoint) -> f64 {
    GeoPoint::from(first).to_ecef().distance_m(GeoPoint::from(second).to_ecef())
}

fn may_be_one_target(Approach { tracks: [a, b], .. }: &Approach<'_>) -> bool {
    a.possibly.contains(&b.id) || b.possibly.contains(&a.id)
}

fn is_slow(track: &Track) -> bool {
    track.speed_mps() <= AlertRule::MAX_RENDEZVOUS_SPEED_MPS
}

fn to_subject(approach: &Approach<'_>) -> Subject {
    Subject::from_pair(approach.tracks[0].id, approach.tracks[1].id)
}

impl ZoneTest<'_> {
    pub fn list_conditions(&self, episodes: &Episodes) -> Conditions {
        let Self { picture, fields, rule, .. } = *self;
        let polygon = Polygon::new_for_points(&fields.vertices, picture.tracks.len());
        let suppressed_ids = picture.annotations.list_suppressed_ids();
        let addresses = BTreeSet::from_iter(rule.addresses.iter().copied());
        let has_pairs = matches!(rule.kind, AlertKind::ClosestApproach | AlertKind::Rendezvous);
        let (mut members, mut conditions) = (Vec::new(), Conditions::default());
        for track in picture.tracks.iter().filter(|track| !track.is_stale()) {
            let point = project_to_chart(track.position.into());
            let is_inside = polygon.contains_point(point);
            let is_near =
                || polygon.is_near_border(point, TRAVEL_MARGIN_M * compute_chart_scale(point));
            if !(is_inside || (rule.kind == AlertKind::Rendezvous && is_near())) {
                continue;
            }
            // Own units patrol and board on purpose.
            let is_unit = picture.find_unit(track).is_some();
            if (is_unit && rule.kind != AlertKind::ClosestApproach)
                || (has_pairs && track.domain == Domain::Air)
                || suppressed_ids.contains(&track.id)
            {
                continue;
            }
            let is_member = is_inside && fields.filter.is_match(track, is_unit);
            members.extend(Some(track).filter(|_| is_member && has_pairs));
            if !is_member && rule.kind != AlertKind::Rendezvous {
                continue;
            }
            let subject = Subject(track.id, None);
            let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
            let is_listed =
                transponder.is_some_and(|it| it.list_addresses().any(|id| addresses.contains(&id)));
            let condition = self.find_condition(track, episodes.get(&subject), is_listed);
            conditions.subjects.extend(condition.map(|condition| (subject, condition)));
        }
        match rule.kind {
            AlertKind::ClosestApproach => self.add_closest_approaches(members, &mut conditions),
            AlertKind::Rendezvous => self.add_rendezvous(members, episodes, &mut conditions),
            _ => {}
        }
        conditions
    }

    fn get_distance_m(&self) -> f64 {
        self.rule.distance_m.unwrap_or(0).into()
    }

    fn find_condition(
        &self,
        track: &Track,
        episode: Option<&Episode>,
        is_listed: bool,
    ) -> Option<Condition> {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        let is_near_anchor = |radius_m: f64| {
            episode.is_some_and(|it| measure_distance_m(it.anchor, track.position) <= radius_m)
        };
        match self.rule.kind {
            AlertKind::ClosestApproach => None,
            AlertKind::Dwell => Some(Condition::Present),
            AlertKind::WatchList => is_listed.then_some(Condition::Present),
            AlertKind::FalsePosition => {
                let is_false = matches!(
                    transponder?.status,
                    TransponderStatus::Disagrees | TransponderStatus::Unseen
                );
                is_false.then_some(Condition::Present)
            }
            // A vessel may switch its transponder off at its berth.
            AlertKind::GoingDark => {
                (transponder.is_some() && !track.is_transmitting()).then(|| {
                    if is_near_anchor(MIN_MOVE_DISTANCE_M) {
                        Condition::Unknown
                    } else {
                        Condition::Present
                    }
                })
            }
            AlertKind::Loitering => self.find_loitering(track.position, episode),
            AlertKind::Rendezvous => Some(match is_near_anchor(MIN_TRAVEL_DISTANCE_M) {
                true => Condition::Unknown,
                false => Condition::Restarted { is_confirmed: episode.is_some() },
            }),
        }
    }

    /// The point of the definition is the centre of the smallest circle around the course.
    fn find_loitering(&self, position: FixedPoint, episode: Option<&Episode>) -> Option<Condition> {
        let restart = Some(Condition::Restarted { is_confirmed: false });
        let Some(&Episode { anchor, is_confirmed, course: Some(course), .. }) = episode else {
            return restart;
        };
        let (Course { waypoint, extremes }, distance_m) = (course, self.get_distance_m());
        let (radius_m, [anchor, extremes @ ..]) =
            find_enclosing_circle([anchor, extremes[0], extremes[1], position]);
        let is_at_rest = self.cycle.cycles_since(waypoint.1) > MAX_MOVE_CYCLES;
        if radius_m > distance_m || (is_at_rest && !is_confirmed) {
            return restart.filter(|_| !is_confirmed);
        }
        let has_moved =
            measure_distance_m(waypoint.0, position) > MIN_MOVE_DISTANCE_M.min(distance_m / 2.0);
        let course = Course { waypoint: (position, self.cycle), extremes };
        Some(if has_moved { Condition::Moved(anchor, course) } else { Condition::Unknown })
    }

    /// The search looks further ahead than `duration_s`, so that an approach is confirmed by then.
    fn add_closest_approaches(&self, mut tracks: Vec<&Track>, conditions: &mut Conditions) {
        let warning_s = f64::from(self.rule.duration_s.unwrap_or(0)) + self.untested_count as f64;
        let duration_s = warning_s + APPROACH_CONFIRMATION_CYCLES as f64;
        tracks.retain(|track| track.speed_mps() >= AlertRule::MIN_APPROACH_SPEED_MPS);
        let search = find_approaches(tracks, self.get_distance_m(), duration_s, |it| {
            it.time_s > 0.0
                && it.relative_speed_mps >= AlertRule::MIN_APPROACH_SPEED_MPS
                && !may_be_one_target(it)
        });
        conditions.omitted_track = search.omitted_track;
        conditions.subjects.extend(search.approaches.iter().map(|approach| {
            let is_due = approach.entry_time_s <= warning_s;
            (to_subject(approach), if is_due { Condition::Present } else { Condition::Predicted })
        }));
    }

    fn add_rendezvous(
        &self,
        mut tracks: Vec<&Track>,
        episodes: &Episodes,
        conditions: &mut Conditions,
    ) {
        let has_travelled = |track: &&Track| {
            episodes.get(&Subject(track.id, None)).is_some_and(|it| {
                it.is_confirmed && self.cycle.cycles_since(it.start_cycle) <= MAX_TRAVEL_AGE_CYCLES
            })
        };
        let pairs = episodes.keys().filter(|subject| subject.1.is_some());
        let paired_ids = BTreeSet::from_iter(pairs.flat_map(|pair| pair.list_tracks()));
        tracks.retain(|track| {
            is_slow(track) && has_travelled(track) || paired_ids.contains(&track.id)
        });
        let search = find_approaches(tracks, self.get_distance_m(), 0.0, |it| {
            (episodes.contains_key(&to_subject(it)) || it.tracks.iter().all(has_travelled))
                && !may_be_one_target(it)
        });
        conditions.omitted_track = search.omitted_track;
        conditions.subjects.extend(search.approaches.iter().filter_map(|approach| {
            let subject = to_subject(approach);
            Some((subject, self.find_rendezvous(approach.tracks, episodes.get(&subject))?))
        }));
    }

    /// A high speed can be noise, so it ends an episode only if the displacement confirms it.
    /// So can a low one, so the alarm also needs a low mean speed since the start of the episode.
    fn find_rendezvous(&self, tracks: [&Track; 2], episode: Option<&Episode>) -> Option<Condition> {
        let Track { position, accuracy_m, .. } = *tracks.into_iter().min_by_key(|it| it.id)?;
        let error_m = MIN_MOVE_DISTANCE_M.min(3.0 * f64::from(accuracy_m));
        let compute_excess_m = |(point, cycle): (FixedPoint, Cycle)| {
            measure_distance_m(point, position)
                - AlertRule::MAX_RENDEZVOUS_SPEED_MPS * self.cycle.cycles_since(cycle) as f64
        };
        let course = episode.and_then(|it| it.course);
        if !tracks.into_iter().all(is_slow) {
            return (compute_excess_m(course?.waypoint) <= error_m).then_some(Condition::Unknown);
        }
        let start_position = course.map_or(position, |it| it.extremes[0]);
        let unconfirmed = episode.filter(|it| !it.is_confirmed);
        let excess_m =
            unconfirmed.map_or(0.0, |it| compute_excess_m((start_position, it.start_cycle)));
        if excess_m > 0.0 {
            return (excess_m <= error_m).then_some(Condition::Unknown);
        }
        let course = Course { waypoint: (position, self.cycle), extremes: [start_position; 2] };
        Some(Condition::Moved(FixedPoint::default(), course))
    }
}
