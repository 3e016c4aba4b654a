//! What a picture states about its epoch, its time and its domains, and what it calls unknown.

use std::io;

use trackmesh_types::{Domain, EpochId, Picture, Scope, Source, Track};

use super::{Case, Example, Tally, ViolationKind, verdicts::Promises};
use crate::{
    history::{History, Step},
    matching::ResolvedTrack,
    recording::PictureStore,
    view::MatchedPicture,
};

/// A confirmed `time` may be this far ahead of the receipt of its picture.
const MAX_LEAD_S: f64 = 1.0;

/// Checks that no track has a wrong domain, or calls unknown what one of its sensors states.
pub fn check_tracks(matched: &MatchedPicture, tally: &mut Tally) {
    for (track, resolved) in matched.picture.tracks.iter().zip(&matched.matching.tracks) {
        let Some((kind, problem)) = find_track_problem(matched, track, resolved) else { continue };
        tally.add_case(Case::new(kind, matched.scene.step, track.id.0), |case| {
            let message = format!("track {} {problem}", track.id);
            Example::in_scene(matched.scene, case, message).with_track(matched, track)
        });
    }
}

fn find_track_problem(
    matched: &MatchedPicture,
    track: &Track,
    resolved: &ResolvedTrack,
) -> Option<(ViolationKind, &'static str)> {
    let truth = matched.scene.truth;
    // Every simulated sensor states its observation times.
    if track.find_known_observation_age_s().is_none() {
        return Some((ViolationKind::FalseUnknown, "has no observation_age_s"));
    }
    // The source numbers of a stale track may have been reused.
    let ([target], false) = (&resolved.targets[..], track.is_stale()) else { return None };
    let target = &truth.get_frame().find(*target)?.state;
    let states_domain = |source: &Source| {
        truth.world.get_sensor(source.radar).is_some_and(|sensor| sensor.get_config().states_domain)
    };
    match track.domain {
        Domain::Unknown => (track.altitude_m.is_some() || track.sources.iter().any(states_domain))
            .then_some((ViolationKind::FalseUnknown, "has no domain, but a source states it")),
        domain => (domain != target.domain)
            .then_some((ViolationKind::WrongDomain, "has another domain than its target")),
    }
}

/// A recording holds no command of an operator, so all its global pictures have one epoch.
#[derive(Default)]
pub struct EpochChecker {
    epoch: Option<EpochId>,
}

impl EpochChecker {
    pub fn check_global_picture(
        &mut self,
        history: &History,
        step: Step,
        picture: &Picture,
        promises: &mut Promises,
    ) {
        let add_case = |tally: &mut Tally, kind, message: String| {
            tally
                .add_case(Case::new(kind, step, 0u64), |case| Example::new(history, case, message));
        };
        let old_epoch = self.epoch.replace(picture.epoch).unwrap_or(picture.epoch);
        if old_epoch != picture.epoch || picture.has_epoch_conflict {
            let message = format!(
                "epoch {} follows {old_epoch}, and has_epoch_conflict is {}",
                picture.epoch, picture.has_epoch_conflict
            );
            add_case(&mut promises.saved_cycles, ViolationKind::UnexpectedEpoch, message);
        }
        if !picture.is_time_confirmed {
            let message = "time_confirmed is false, but a majority of the clocks is right".into();
            add_case(&mut promises.true_picture, ViolationKind::FalseUnknown, message);
        }
    }
}

/// Checks that a partial picture with a `time` in the future states that it is unconfirmed, and that
/// only unconfirmed pictures are renumbered.
pub fn check_partial_times(
    history: &History,
    store: &mut PictureStore,
    tally: &mut Tally,
) -> io::Result<()> {
    for delivery in history.clients.values().flat_map(|client| &client.deliveries) {
        if delivery.scope != Scope::Global
            && delivery.client_cycle != delivery.cycle
            && store.load(delivery.digest)?.is_time_confirmed
        {
            let case =
                Case::new(ViolationKind::FalseUnknown, delivery.time_s as Step, delivery.server.0);
            tally.add_case(case, |case| {
                let message = format!(
                    "node {} renumbers cycle {}, whose time is confirmed",
                    delivery.server, delivery.cycle
                );
                Example::new(history, case, message)
            });
        }
        let lead_s = delivery.start_s - delivery.time_s;
        if delivery.scope != Scope::Global
            && lead_s > MAX_LEAD_S
            && !history.is_time_wrong_at(delivery.time_s)
            && store.load(delivery.digest)?.is_time_confirmed
        {
            let step = delivery.time_s as Step;
            tally.add_case(
                Case::new(ViolationKind::PictureEarly, step, delivery.server.0),
                |case| {
                    let message = format!(
                        "node {} calls a time confirmed that is {lead_s:.1} s ahead",
                        delivery.server
                    );
                    Example::new(history, case, message)
                },
            );
        }
    }
    Ok(())
}
