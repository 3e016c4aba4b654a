//! Which tracks of a zone show the behaviour of its rule in one picture.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    AlertKind, AlertRule, Domain, FixedPoint, GeoPoint, Picture, Track, TransponderStatus,
};

use super::{
    episode::{Episode, Subject},
    pairs::{Approach, find_approaches},
};

/// The velocity of a moored ship reaches 2 m/s of noise, so only this distance shows that a track moves.
const MIN_MOVE_DISTANCE_M: f64 = 100.0;
/// A track that takes longer for that distance is at rest.
const MAX_MOVE_CYCLES: u64 = 180;
/// Vessels that are slower, or that close more slowly, come near each other on purpose.
const MIN_APPROACH_SPEED_MPS: f64 = 2.5;
const MAX_RENDEZVOUS_SPEED_MPS: f64 = 1.5;
/// Each vessel of a rendezvous has travelled this far within this time. Moored neighbours have not.
const MIN_TRAVEL_DISTANCE_M: f64 = 500.0;
const MAX_TRAVEL_AGE_CYCLES: u64 = 3600;

/// The behaviour of a subject that has none of these is absent.
#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Present,
    /// Like `Present`, with a new waypoint.
    Moved,
    /// An episode goes on, but none begins or raises its alarm.
    Unknown,
    /// A new episode replaces the old one.
    Restarted {
        is_confirmed: bool,
    },
}

fn measure_distance_m(first: FixedPoint, second: FixedPoint) -> f64 {
    GeoPoint::from(first).to_ecef().distance_m(GeoPoint::from(second).to_ecef())
}

/// `tracks` are fresh, are inside the zone and pass its filter. `episodes` are those of the zone.
pub fn list_conditions(
    picture: &Picture,
    rule: &AlertRule,
    mut tracks: Vec<&Track>,
    episodes: &BTreeMap<Subject, Episode>,
) -> Vec<(Subject, Condition)> {
    let [distance_m, duration_s] =
        [rule.distance_m, rule.duration_s].map(|it| it.unwrap_or(0).into());
    let find_episode = |track: &Track| episodes.get(&Subject(track.id, None));
    let has_left_anchor = |track: &Track, radius_m: f64| {
        find_episode(track)
            .is_some_and(|it| measure_distance_m(it.anchor, track.position) > radius_m)
    };
    let addresses = BTreeSet::from_iter(rule.addresses.iter().copied());
    let has_pairs = matches!(rule.kind, AlertKind::ClosestApproach | AlertKind::Rendezvous);
    // Own units patrol and board on purpose.
    tracks.retain(|track| {
        (rule.kind == AlertKind::ClosestApproach || picture.find_unit(track).is_none())
            && !(has_pairs && track.domain == Domain::Air)
    });
    let find_condition = |track: &Track| {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        match rule.kind {
            AlertKind::ClosestApproach => None,
            AlertKind::Dwell => Some(Condition::Present),
            AlertKind::WatchList => {
                (transponder?.list_addresses().any(|id| addresses.contains(&id)))
                    .then_some(Condition::Present)
            }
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
                    match find_episode(track).is_none()
                        || has_left_anchor(track, MIN_MOVE_DISTANCE_M)
                    {
                        true => Condition::Present,
                        false => Condition::Unknown,
                    }
                })
            }
            AlertKind::Loitering => match (find_episode(track), has_left_anchor(track, distance_m))
            {
                (Some(episode), has_left) if episode.is_confirmed => {
                    (!has_left).then_some(Condition::Present)
                }
                (Some(&Episode { waypoint: (point, cycle), .. }), false)
                    if picture.cycle.cycles_since(cycle) <= MAX_MOVE_CYCLES =>
                {
                    let has_moved = measure_distance_m(point, track.position)
                        > MIN_MOVE_DISTANCE_M.min(distance_m / 2.0);
                    Some(if has_moved { Condition::Moved } else { Condition::Unknown })
                }
                _ => Some(Condition::Restarted { is_confirmed: false }),
            },
            AlertKind::Rendezvous => Some(match find_episode(track) {
                Some(_) if !has_left_anchor(track, MIN_TRAVEL_DISTANCE_M) => Condition::Unknown,
                episode => Condition::Restarted { is_confirmed: episode.is_some() },
            }),
        }
    };
    let mut conditions = Vec::from_iter(
        tracks.iter().filter_map(|track| Some((Subject(track.id, None), find_condition(track)?))),
    );
    let to_subject =
        |approach: &Approach<'_>| Subject::from_pair(approach.tracks[0].id, approach.tracks[1].id);
    let may_be_one_target = |Approach { tracks: [a, b], .. }: &Approach<'_>| {
        a.possibly.contains(&b.id) || b.possibly.contains(&a.id)
    };
    let approaches = match rule.kind {
        AlertKind::ClosestApproach => {
            tracks.retain(|track| track.speed_mps() >= MIN_APPROACH_SPEED_MPS);
            find_approaches(tracks, distance_m, duration_s, |it| {
                it.time_s > 0.0
                    && it.relative_speed_mps >= MIN_APPROACH_SPEED_MPS
                    && !may_be_one_target(it)
            })
        }
        AlertKind::Rendezvous => {
            let has_travelled = |track: &&Track| {
                find_episode(track).is_some_and(|it| {
                    it.is_confirmed
                        && picture.cycle.cycles_since(it.start_cycle) <= MAX_TRAVEL_AGE_CYCLES
                })
            };
            tracks.retain(|track| track.speed_mps() <= MAX_RENDEZVOUS_SPEED_MPS);
            find_approaches(tracks, distance_m, 0.0, |it| {
                (episodes.contains_key(&to_subject(it)) || it.tracks.iter().all(has_travelled))
                    && !may_be_one_target(it)
            })
        }
        _ => Vec::new(),
    };
    conditions.extend(approaches.iter().map(|approach| (to_subject(approach), Condition::Present)));
    conditions
}
