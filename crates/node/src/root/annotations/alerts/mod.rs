//! Raises one alarm for each episode of the behaviour that the rule of a zone names.

mod conditions;
mod episode;
mod pairs;

use std::collections::BTreeMap;

use trackmesh_types::{
    AlarmCause, AlertKind, AlertRule, Annotations, Picture, Polygon, Sighting, StateTable, Track,
    Zone, ZoneKind, project_to_chart,
};

use self::{
    conditions::{Condition, list_conditions},
    episode::{Episode, Subject, build_table, read_episodes},
};
use super::alarms::raise_alarm;

pub const MAX_ALERT_ZONE_COUNT: usize = 20;
/// Each zone is tested this often, and the zones take turns.
const TEST_INTERVAL_CYCLES: u64 = 5;
/// A behaviour that returns within this time after its alarm is the same episode.
const MAX_ABSENCE_CYCLES: u64 = 120;
/// Before its alarm, an episode outlasts an absence of its duration divided by this.
const ABSENCE_DIVISOR: u64 = 10;

/// Returns the episodes that the successor of `picture` saves.
pub fn detect_alerts(annotations: &mut Annotations, picture: &Picture) -> StateTable {
    let zones = picture.annotations.zones.iter().filter_map(|zone| match &zone.fields.kind {
        ZoneKind::Alert(rule) => Some((zone, rule)),
        ZoneKind::Alarm | ZoneKind::Mask => None,
    });
    let kinds = BTreeMap::from_iter(zones.clone().map(|(zone, rule)| (zone.id, rule.kind)));
    let mut episodes = read_episodes(picture);
    episodes.retain(|episode| kinds.get(&episode.zone) == Some(&episode.kind));
    let turn = picture.cycle.0 % TEST_INTERVAL_CYCLES;
    for (zone, rule) in zones.skip(turn as usize).step_by(TEST_INTERVAL_CYCLES as usize) {
        let own = episodes.extract_if(.., |episode| episode.zone == zone.id);
        let own = BTreeMap::from_iter(own.map(|episode| (episode.subject, episode)));
        episodes.extend(test_zone(annotations, picture, zone, rule, own));
    }
    build_table(episodes)
}

fn test_zone(
    annotations: &mut Annotations,
    picture: &Picture,
    zone: &Zone,
    rule: &AlertRule,
    mut old_episodes: BTreeMap<Subject, Episode>,
) -> Vec<Episode> {
    let (polygon, suppressed_ids) =
        (Polygon::new(&zone.fields.vertices), annotations.list_suppressed_ids());
    let is_member = |track: &&Track| {
        !track.is_stale()
            && !suppressed_ids.contains(&track.id)
            && polygon.contains_point(project_to_chart(track.position.into()))
            && zone.fields.filter.is_match(track, picture.find_unit(track).is_some())
    };
    let tracks = picture.tracks.iter().filter(is_member).collect();
    let min_duration_cycles = match rule.kind {
        // One prediction can be noise.
        AlertKind::ClosestApproach => TEST_INTERVAL_CYCLES,
        _ => rule.duration_s.unwrap_or(0).into(),
    };
    let (cycle, mut episodes) = (picture.cycle, Vec::new());
    for (subject, condition) in list_conditions(picture, rule, tracks, &old_episodes) {
        let track = picture.find_track(subject.0).expect("a subject is a track of the picture");
        let create_episode = |is_confirmed| Episode {
            subject,
            zone: zone.id,
            kind: rule.kind,
            start_cycle: cycle,
            absence_cycle: None,
            is_confirmed,
            anchor: track.position,
            waypoint: (track.position, cycle),
        };
        let old = old_episodes.remove(&subject).map(|old| Episode { absence_cycle: None, ..old });
        episodes.extend(match condition {
            Condition::Unknown => old,
            Condition::Restarted { is_confirmed } => Some(create_episode(is_confirmed)),
            Condition::Present | Condition::Moved => {
                let mut episode = old.unwrap_or(create_episode(false));
                if condition == Condition::Moved {
                    episode.waypoint = (track.position, cycle);
                }
                if !episode.is_confirmed
                    && cycle.cycles_since(episode.start_cycle) >= min_duration_cycles
                {
                    let cause =
                        AlarmCause::Alert { zone: zone.id, kind: rule.kind, other: subject.1 };
                    raise_alarm(
                        annotations,
                        picture,
                        cause,
                        track.id,
                        Sighting::from_track(picture, track, 0),
                    );
                    episode.is_confirmed = true;
                }
                Some(episode)
            }
        });
    }
    for mut episode in old_episodes.into_values() {
        // Nothing is known of a stale track.
        if !episode
            .subject
            .list_tracks()
            .any(|id| picture.find_track(id).is_some_and(Track::is_stale))
        {
            episode.absence_cycle.get_or_insert(cycle);
        }
        let max_absence_cycles = match episode.is_confirmed {
            true => MAX_ABSENCE_CYCLES,
            false => MAX_ABSENCE_CYCLES.min(min_duration_cycles / ABSENCE_DIVISOR),
        };
        let has_ended =
            episode.absence_cycle.is_some_and(|it| cycle.cycles_since(it) >= max_absence_cycles);
        episodes.extend((!has_ended).then_some(episode));
    }
    episodes
}
