//! Every local track is listed once, and every age is true. See also `ends`, `freshness` and
//! `observation_ages`.

use rayon::prelude::*;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Source, Track};

use super::{
    Case, Example, Tally, ViolationKind, ends::EndChecker, example::format_source,
    freshness::FreshnessChecker,
};
use crate::{
    history::Step,
    matching::ResolvedTrack,
    truth::{GRACE_CYCLES, SourceRecord, Vantage},
    view::MatchedPicture,
};

#[derive(Default)]
pub struct NoSilentDropChecker {
    ends: EndChecker,
    pub freshness: FreshnessChecker,
}

impl NoSilentDropChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        check_sources(matched, tally);
        check_ended_sources(matched, tally);
        check_ages(matched, tally);
        self.ends.check_picture(matched, tally);
        self.freshness.check_picture(matched, tally);
    }
}

/// Checks that each local track of the last 4 cycles is a source of exactly one track.
fn check_sources(matched: &MatchedPicture, tally: &mut Tally) {
    let scene = matched.scene;
    let truth = scene.truth;
    for target_index in scene.list_held() {
        let holdings = scene.list_established_holdings(target_index);
        for holding in holdings.filter(|holding| holding.first_step + GRACE_CYCLES <= scene.step) {
            let count = matched.listings.get_count(holding);
            tally.checked += 1;
            let kind = match count {
                0 if !scene.is_excused() => ViolationKind::SourceUnlisted,
                0 | 1 => continue,
                _ => ViolationKind::SourceListedTwice,
            };
            let target = scene.get_target_id(target_index);
            tally.add_case(Case::new(kind, scene.step, target), |case| {
                let source = format_source(truth.get_source(holding));
                let message =
                    format!("{count} tracks list source {source}, which is target {target}");
                Example::in_scene(scene, case, message).with_target(matched, target)
            });
        }
    }
}

/// Checks that a track with a live source lists none that ended over 3 cycles ago.
fn check_ended_sources(matched: &MatchedPicture, tally: &mut Tally) {
    let scene = matched.scene;
    let is_live = |(&source, record): (&Source, &Option<SourceRecord>)| {
        record.is_some_and(|record| scene.truth.sources.is_live(source, &record))
    };
    for (track, resolved) in matched.picture.tracks.iter().zip(&matched.matching.tracks) {
        let ended = (track.sources.iter().zip(&resolved.sources))
            .filter(|(_, record)| record.is_none_or(|record| record.last_step < scene.step))
            .find_map(|(&source, _)| {
                Some((source, matched.known_ends.find_end_step(scene, source, GRACE_CYCLES + 1)?))
            });
        let Some((source, end_step)) =
            ended.filter(|_| track.sources.iter().zip(&resolved.sources).any(is_live))
        else {
            continue;
        };
        let case = Case::new(ViolationKind::EndedSourceListed, scene.step, track.id.0);
        tally.add_case(case, |case| {
            let message = format!(
                "track {} has a live source, and lists {}, which had ended by step {end_step}",
                track.id,
                format_source(source)
            );
            Example::in_scene(scene, case, message).with_track(matched, track)
        });
    }
}

/// `self_reports` tests the ages of a self-reported position.
fn has_transponder_data(matched: &MatchedPicture, track: &Track) -> bool {
    matched.scene.history.scenario.has_transponders() && track.is_self_reported()
}

fn check_ages(matched: &MatchedPicture, tally: &mut Tally) {
    let scene = matched.scene;
    let tracks = matched.picture.tracks.par_iter().zip(&matched.matching.tracks).with_min_len(1024);
    let objections: Vec<_> = tracks
        .filter_map(|(track, resolved)| {
            Some((track, find_age_objection(matched, track, resolved)?))
        })
        .collect();
    tally.checked += matched.picture.tracks.len() as u64;
    for (track, objection) in objections {
        tally.add_case(Case::new(ViolationKind::WrongAge, scene.step, track.id.0), |case| {
            let message =
                format!("track {} claims age {}, but {objection}", track.id, track.age_cycles);
            (Example::in_scene(scene, case, message).with_previous_track(matched, track.id))
                .with_track(matched, track)
        });
    }
}

fn find_age_objection(
    matched: &MatchedPicture,
    track: &Track,
    resolved: &ResolvedTrack,
) -> Option<&'static str> {
    let scene = matched.scene;
    let previous = matched.previous.as_ref().and_then(|picture| {
        Some((picture.find_track(track.id)?, matched.picture.cycle.cycles_since(picture.cycle)))
    });
    if has_transponder_data(matched, track) {
        return None;
    }
    if let Some((previous_track, elapsed_cycles)) = previous {
        let coasting_age = u64::from(previous_track.age_cycles) + elapsed_cycles;
        if u64::from(track.age_cycles) == coasting_age {
            return None;
        }
        // A fix is fresh for longer than radar data, so a newer radar observation can be more stale.
        let fix_age_s = u64::from(previous_track.observation_age_s) + elapsed_cycles;
        let replaces_older_fix = has_transponder_data(matched, previous_track)
            && (u64::from(track.age_cycles)..=fix_age_s).contains(&track.observation_age_s.into());
        if u64::from(track.age_cycles) > coasting_age
            && previous_track.sources == track.sources
            && !replaces_older_fix
        {
            return Some("it was already shown with newer data");
        }
    }
    let Some(data_step) = scene.step.checked_sub(track.age_cycles) else {
        return Some("that is before the run began");
    };
    (!could_have_data(matched, track, resolved, data_step))
        .then_some("no radar could deliver data of that cycle for it")
}

fn could_have_data(
    matched: &MatchedPicture,
    track: &Track,
    resolved: &ResolvedTrack,
    data_step: Step,
) -> bool {
    let (scene, truth) = (matched.scene, matched.scene.truth);
    // A cut just after a boundary counts for that whole cycle, yet its first frames get through.
    let delivery_step = (matched.deliveries[0].current.time_s as Step).max(scene.step);
    let could_deliver = |radar| {
        let mut steps = data_step.saturating_sub(1)..=delivery_step;
        let connectivity = scene.connectivity;
        let Vantage::Partition(server) = scene.vantage else {
            // A replica outside the majority can hold the data, and pass it on in a later step.
            return steps.any(|step| {
                connectivity.can_exchange_frames(Vantage::Global, radar, step)
                    || scene.history.list_roots().any(|root| {
                        connectivity.can_reach_node(radar, root, step)
                            && (step..=delivery_step)
                                .any(|later| connectivity.can_reach_majority(root, later))
                    })
            }) || delivery_step >= scene.history.step_count;
        };
        // A node that joined the partition since `data_step` may have brought the data along.
        steps.any(|step| connectivity.can_reach_node(radar, server, step))
            || !(data_step..=scene.step)
                .all(|step| connectivity.is_partition_unchanged(server, step))
    };
    let could_supply = |source: &Source, record: Option<SourceRecord>| {
        let has_data = |record: SourceRecord| {
            record.has_data(data_step) || record.is_last_data_before_listing(data_step)
        };
        record.is_some_and(has_data) && could_deliver(source.radar)
    };
    // A source that supplied the data may have ended since, and then need not be listed.
    let previous_track = || matched.previous.as_ref()?.find_track(track.id);
    // A new source may supply data for 3 cycles before it has to be listed.
    let is_target_held = |&target: &TargetId| match truth.find_holdings(target, data_step) {
        Some(holdings) => {
            holdings.iter().any(|holding| !holding.is_coasting() && could_deliver(holding.radar))
        }
        // No picture since `data_step` has reached a client, so none has shown that data before.
        None => {
            let data_cycle = matched.picture.cycle - track.age_cycles.into();
            matched.previous.as_ref().is_none_or(|previous| previous.cycle < data_cycle)
                && (truth.sources.list_records(target)).any(|(source, record)| {
                    record.has_data(data_step) && could_deliver(source.radar)
                })
        }
    };
    track
        .sources
        .iter()
        .zip(&resolved.sources)
        .any(|(source, record)| could_supply(source, *record))
        || previous_track().is_some_and(|track| {
            track.sources.iter().any(|source| could_supply(source, truth.sources.find(*source)))
        })
        || resolved.targets.iter().any(is_target_held)
}
