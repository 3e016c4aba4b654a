//! Raises one alarm for each episode of the behaviour that the rule of a zone names.

mod circle;
mod conditions;
mod episode;
mod pairs;
mod state;

use std::collections::BTreeMap;

use trackmesh_types::{
    AlarmCause, AlertKind, Annotations, Cycle, Picture, Sighting, StateTableId, Track, TrackId,
    ZoneKind,
};

pub use self::state::AlertState;
use self::{
    conditions::{APPROACH_CONFIRMATION_CYCLES, Condition, Conditions, ZoneTest},
    episode::{
        Course, Episode, Episodes, Subject, build_table, compute_max_episode_count, read_episodes,
    },
};
use super::alarms::raise_alarm;

pub const MAX_ALERT_ZONE_COUNT: usize =
    (StateTableId::ZONE_EPISODE_CODES.end - StateTableId::ZONE_EPISODE_CODES.start) as usize;
/// Each zone is tested at least this often, and the zones take turns.
const TEST_INTERVAL_CYCLES: u64 = 5;
/// A picture tests further zones than that needs, while these cover at most this many tracks in all.
const MAX_PROMPT_TRACK_COUNT: usize = 100_000;
/// A behaviour that returns within this time after its alarm is the same episode. So is an overload.
const MAX_ABSENCE_CYCLES: u64 = 120;
/// Before its alarm, an episode outlasts an absence of its duration divided by this.
const ABSENCE_DIVISOR: u64 = 10;

/// Returns the state that the successor of `picture` saves.
pub fn detect_alerts(annotations: &mut Annotations, picture: &Picture) -> AlertState {
    let rules = picture.annotations.zones.iter().filter_map(|zone| match &zone.fields.kind {
        ZoneKind::Alert(rule) => Some((zone.id, (&zone.fields, rule))),
        ZoneKind::Alarm | ZoneKind::Mask => None,
    });
    let rules = BTreeMap::from_iter(rules);
    let kinds = rules.iter().map(|(&id, (_, rule))| (id, rule.kind)).collect();
    let mut state = AlertState::read(picture, &kinds);
    let max_count = compute_max_episode_count(rules.len());
    for id in select_zones(picture, &state, &kinds) {
        let ((fields, rule), mut zone) = (rules[&id], state.zones[&id].clone());
        let cycle = zone.convert_cycle(picture.cycle);
        let untested_count = cycle.cycles_since(zone.test_cycle + 1).min(TEST_INTERVAL_CYCLES - 1);
        let test = ZoneTest { picture, fields, rule, cycle, untested_count };
        let old_episodes = read_episodes(&zone.episodes, |id| state.find_survivor(picture, id));
        let mut raise = |cause, id| {
            let track = picture.find_track(id).expect("a subject is a track of the picture");
            raise_alarm(annotations, picture, cause, id, Sighting::from_track(picture, track, 0));
        };
        let (episodes, omitted_track) = test_zone(&test, old_episodes, max_count, |subject| {
            raise(AlarmCause::Alert { zone: id, kind: rule.kind, other: subject.1 }, subject.0)
        });
        if let Some(track) = omitted_track {
            if zone.overload_cycle == Cycle(0)
                || cycle.cycles_since(zone.overload_cycle) > MAX_ABSENCE_CYCLES
            {
                raise(AlarmCause::create_overload(id, rule.kind), track);
            }
            zone.overload_cycle = cycle;
        }
        (zone.episodes, zone.test_cycle) = (build_table(episodes).into(), cycle);
        state.zones.insert(id, zone);
    }
    state.remove_followed_merges();
    state
}

/// Returns the zones that `picture` tests: of those that are due, the ones that have waited longest.
fn select_zones(
    picture: &Picture,
    state: &AlertState,
    kinds: &BTreeMap<u64, AlertKind>,
) -> Vec<u64> {
    let due_zones = state.zones.iter().filter_map(|(&id, zone)| {
        let elapsed_count = zone.convert_cycle(picture.cycle).cycles_since(zone.test_cycle);
        // The other behaviours last for minutes.
        let is_urgent = matches!(kinds[&id], AlertKind::ClosestApproach | AlertKind::WatchList);
        (is_urgent || elapsed_count >= TEST_INTERVAL_CYCLES).then_some((elapsed_count, id))
    });
    let mut due_zones = Vec::from_iter(due_zones);
    due_zones.sort_by_key(|&(elapsed_count, _)| std::cmp::Reverse(elapsed_count));
    let [min_count, max_count] =
        [kinds.len(), MAX_ALERT_ZONE_COUNT].map(|it| it.div_ceil(TEST_INTERVAL_CYCLES as usize));
    let count =
        (MAX_PROMPT_TRACK_COUNT / picture.tracks.len().max(1)).max(min_count).min(max_count);
    due_zones.into_iter().take(count).map(|(_, id)| id).collect()
}

/// Returns at most `max_count` episodes, and a track that a limit has left without its test.
fn test_zone(
    test: &ZoneTest,
    mut old_episodes: Episodes,
    max_count: usize,
    mut raise_alarm: impl FnMut(Subject),
) -> (Vec<(Subject, Episode)>, Option<TrackId>) {
    let ZoneTest { picture, rule, cycle, .. } = *test;
    let (min_duration_cycles, max_early_absence_cycles) = match rule.kind {
        AlertKind::ClosestApproach => {
            (APPROACH_CONFIRMATION_CYCLES, APPROACH_CONFIRMATION_CYCLES - 1)
        }
        _ => {
            let duration_cycles = u64::from(rule.duration_s.unwrap_or(0));
            (duration_cycles, MAX_ABSENCE_CYCLES.min(duration_cycles / ABSENCE_DIVISOR))
        }
    };
    let Conditions { subjects, mut omitted_track } = test.list_conditions(&old_episodes);
    // An episode keeps its record, since a new one would raise its alarm again.
    let (mut free_count, mut episodes) = (max_count.saturating_sub(old_episodes.len()), Vec::new());
    for (subject, condition) in subjects {
        let old = old_episodes.remove(&subject).map(|old| Episode { absence_cycle: None, ..old });
        if old.is_none() && free_count == 0 {
            omitted_track.get_or_insert(subject.0);
            continue;
        }
        free_count -= usize::from(old.is_none());
        let create_episode = |is_confirmed| {
            let anchor = picture.find_track(subject.0).map(|it| it.position).unwrap_or_default();
            let course = Course { waypoint: (anchor, cycle), extremes: [anchor; 2] };
            let course = (rule.kind == AlertKind::Loitering).then_some(course);
            Episode { start_cycle: cycle, absence_cycle: None, is_confirmed, anchor, course }
        };
        let mut episode = match (condition, old) {
            (Condition::Restarted { is_confirmed }, _) => create_episode(is_confirmed),
            (Condition::Moved(anchor, course), old) => Episode {
                anchor,
                course: Some(course),
                ..old.unwrap_or_else(|| create_episode(false))
            },
            (_, old) => old.unwrap_or_else(|| create_episode(false)),
        };
        if matches!(condition, Condition::Present | Condition::Moved(..))
            && !episode.is_confirmed
            && cycle.cycles_since(episode.start_cycle) >= min_duration_cycles
        {
            raise_alarm(subject);
            episode.is_confirmed = true;
        }
        episodes.push((subject, episode));
    }
    for (subject, mut episode) in old_episodes {
        // Nothing is known of a stale track.
        if !subject.list_tracks().any(|id| picture.find_track(id).is_some_and(Track::is_stale)) {
            episode.absence_cycle.get_or_insert(cycle);
        }
        let max_absence_cycles =
            if episode.is_confirmed { MAX_ABSENCE_CYCLES } else { max_early_absence_cycles };
        let has_ended =
            episode.absence_cycle.is_some_and(|it| cycle.cycles_since(it) >= max_absence_cycles);
        episodes.extend((!has_ended).then_some((subject, episode)));
    }
    // A further zone has lowered the limit.
    omitted_track = omitted_track.or(episodes.get(max_count).map(|(subject, _)| subject.0));
    episodes.truncate(max_count);
    (episodes, omitted_track)
}
