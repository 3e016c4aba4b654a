//! A transponder that is heard is on one track, that of its target, and has a true mark.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_scenario::{TargetId, TransponderSpec};
use trackmesh_types::{Description, EndReason, NodeId, Track, TrackId, TransponderStatus};

use super::{
    Case, Example, Tally, ViolationKind, ambiguity,
    confirmations::ConfirmationChecker,
    ends,
    transmitter_ids::TransmitterIdChecker,
    transponder_truth::{find_status, find_transponder_target},
};
use crate::{
    history::Step,
    truth::GRACE_CYCLES,
    view::{MatchedPicture, Scene},
};

/// A transponder is due until this long after its last reception, which is below every timeout.
const DUE_CYCLES: Step = 25;
/// A problem counts once it has lasted for so many pictures and receptions. A mark takes more,
/// because a jump cannot be told from a second transmitter until the first is overdue.
const PERSISTENCE: (u32, u32) = (4, 2);
const MARK_PERSISTENCE: (u32, u32) = (25, 4);
/// No transmitter is shown as heard after this long: six of the longest intervals of a moving ship.
const MAX_HEARD_CYCLES: Step = 190;
/// What a self-reported position may be off by, beyond what its target's fastest turn explains.
const POSITION_TOLERANCE_M: f64 = 60.0;
const LATENCY_TOLERANCE_S: f64 = 1.0;
/// Another target within this distance can keep a binding probable.
const RIVAL_RADIUS_M: f64 = 1000.0;

/// What is known of the transponder of one target.
#[derive(Default)]
struct Record {
    /// The last steps in which it sent a fix, and in which an established node heard one.
    sent_step: Option<Step>,
    heard_step: Option<Step>,
    /// The last node that heard its description, and when, while that node stays established.
    description_reception: Option<(NodeId, Step)>,
    problem: Option<Problem>,
    /// Its only track in the last picture, and whether that had no sources.
    track: Option<(TrackId, bool)>,
}

struct Problem {
    kind: ViolationKind,
    first_step: Step,
    picture_count: u32,
    reception_count: u32,
    is_counted: bool,
}

struct Reception {
    node: NodeId,
    target: TargetId,
    has_fix: bool,
    has_description: bool,
}

#[derive(Default)]
pub struct TransponderChecker {
    records: FxHashMap<TargetId, Record>,
    ids: TransmitterIdChecker,
    confirmations: ConfirmationChecker,
    /// Those of the last steps. They count once their nodes have stayed connected for 3 cycles.
    receptions: VecDeque<(Step, Vec<Reception>)>,
}

impl TransponderChecker {
    /// Must be called in every cycle, also in one without a picture.
    pub fn observe_scene(&mut self, scene: &Scene) {
        let world = &scene.truth.world;
        for sent in world.get_transponders().get_transmissions() {
            let record = self.records.entry(sent.target).or_default();
            record.sent_step = sent.fix.map(|_| scene.step).or(record.sent_step);
        }
        for record in self.records.values_mut() {
            (record.description_reception).take_if(|(node, step)| {
                !scene.is_established(*node) || *step + DUE_CYCLES < scene.step
            });
        }
        let list_receptions = |node| {
            world.list_receptions(node).map(move |sent| {
                let (has_fix, has_description) = (sent.fix.is_some(), sent.has_description);
                Reception { node, target: sent.target, has_fix, has_description }
            })
        };
        let receptions = scene.history.list_nodes().flat_map(list_receptions).collect();
        self.receptions.push_back((scene.step, receptions));
        while let Some((step, receptions)) =
            self.receptions.pop_front_if(|(step, _)| *step + GRACE_CYCLES <= scene.step)
        {
            for reception in receptions.iter().filter(|r| scene.is_established(r.node)) {
                let record = self.records.entry(reception.target).or_default();
                if reception.has_description && reception.has_fix {
                    record.description_reception = Some((reception.node, step));
                }
                if reception.has_fix && record.heard_step.replace(step) != Some(step) {
                    let problem = record.problem.iter_mut().filter(|p| p.first_step <= step);
                    problem.for_each(|problem| problem.reception_count += 1);
                }
            }
        }
    }

    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let (scene, transponders) = (matched.scene, matched.scene.truth.world.get_transponders());
        self.ids.check_picture(matched, tally);
        let sent_steps =
            self.records.iter().filter_map(|(&id, record)| Some((id, record.sent_step?)));
        self.confirmations.check_picture(matched, &sent_steps.collect(), tally);
        let mut tracks = FxHashMap::<TargetId, SmallVec<[usize; 1]>>::default();
        for (index, track) in matched.picture.tracks.iter().enumerate() {
            let target = find_transponder_target(scene.truth, track);
            target.into_iter().for_each(|target| tracks.entry(target).or_default().push(index));
            let record = target.and_then(|target| self.records.get(&target));
            if let Some(problem) = find_untrue_statement(scene, track, target, record) {
                let case = Case::new(ViolationKind::UntrueTransponder, scene.step, track.id.0);
                tally.add_case(case, |case| {
                    let message = format!("track {} {problem}", track.id);
                    Example::in_scene(scene, case, message).with_track(matched, track)
                });
            }
        }
        for (&target, record) in &mut self.records {
            let Some(spec) = transponders.get_spec(target) else { continue };
            let subject = Subject {
                matched,
                target,
                spec,
                tracks: tracks.remove(&target).unwrap_or_default(),
            };
            let id_change = subject.find_id_change(record);
            let is_due = record.heard_step.is_some_and(|step| step + DUE_CYCLES >= scene.step)
                && scene.truth.get_frame().find(target).is_some()
                && !scene.is_excused();
            tally.checked += u64::from(is_due);
            let problem = subject.find_problem(record).filter(|_| is_due);
            let lasting = problem.filter(|&(kind, _)| record.extend_problem(kind, scene.step));
            record.problem.take_if(|_| problem.is_none());
            for (kind, text) in lasting.into_iter().chain(id_change.filter(|_| is_due)) {
                subject.add_case(kind, text, record, tally);
            }
        }
    }
}

impl Record {
    /// Returns whether the problem has lasted long enough to count.
    fn extend_problem(&mut self, kind: ViolationKind, step: Step) -> bool {
        self.problem.take_if(|problem| problem.kind != kind);
        let problem = Problem {
            kind,
            first_step: step,
            picture_count: 0,
            reception_count: 0,
            is_counted: false,
        };
        let problem = self.problem.get_or_insert(problem);
        problem.picture_count += 1;
        let (picture_count, reception_count) =
            if kind == ViolationKind::WrongMark { MARK_PERSISTENCE } else { PERSISTENCE };
        problem.picture_count >= picture_count && problem.reception_count >= reception_count
    }
}

/// One transponder in one picture.
struct Subject<'a> {
    matched: &'a MatchedPicture<'a>,
    target: TargetId,
    spec: &'a TransponderSpec,
    /// The indexes of the tracks that show it.
    tracks: SmallVec<[usize; 1]>,
}

impl Subject<'_> {
    fn find_problem(&self, record: &Record) -> Option<(ViolationKind, &'static str)> {
        use TransponderStatus::*;
        use ViolationKind::*;
        let (matched, scene) = (self.matched, self.matched.scene);
        let index = match self.tracks[..] {
            [] => return Some((MissingTransponder, "is on no track")),
            [index] => index,
            // The track that it has left shows it until it times out.
            _ if self.spec.is_false_at(scene.step) => return None,
            _ => return Some((WrongIdentity, "is on several tracks")),
        };
        let identity = matched.picture.tracks[index].identity.as_ref()?;
        let status = identity.transponder?.status;
        let is_own = matched.matching.tracks[index].targets.contains(&self.target);
        let target_index = scene.truth.get_frame().find_index(self.target)?;
        let is_held = scene.coverage[target_index].is_due
            && matched.find_matched_track(target_index).is_some();
        let is_false = self.spec.is_false_at(scene.step);
        Some(match status {
            Silent => (MissingTransponder, "is shown as silent"),
            Confirmed | Probable if is_false && is_own => {
                (WrongMark, "is false, and shown as agreeing")
            }
            Confirmed | Probable | Disagrees if !is_own => {
                (WrongIdentity, "is on the track of another target")
            }
            Disagrees if !is_false => (WrongMark, "is true, and marked as disagreeing"),
            Unverified | Unseen if is_held && !is_false => {
                (WrongIdentity, "is not on its radar track")
            }
            _ if record.description_reception.is_some() && identity.description.is_empty() => {
                (MissingTransponder, "lacks its description")
            }
            Probable if is_held && is_isolated(scene, target_index) => {
                (WrongMark, "is true and has no rival, but is not confirmed")
            }
            _ => return None,
        })
    }

    /// Tests the changes that the rule for radar tracks does not see: to or from a track without sources.
    fn find_id_change(&self, record: &mut Record) -> Option<(ViolationKind, &'static str)> {
        let matched = self.matched;
        let is_heard = |&&index: &&usize| matched.picture.tracks[index].is_transmitting();
        let track = self.tracks.first().filter(is_heard).map(|&i| &matched.picture.tracks[i]);
        // A first binding that is only probable gives the transponder no ID yet.
        let has_id = |track: &&Track| {
            record.track.is_some() || find_status(track) != Some(TransponderStatus::Probable)
        };
        let track = track.filter(|_| self.tracks.len() == 1).filter(has_id);
        let current = track.map(|track| (track.id, track.sources.is_empty()));
        let (old_id, was_alone) = std::mem::replace(&mut record.track, current)?;
        let (new_id, is_alone) = current.filter(|_| matched.previous.is_some())?;
        let is_kept = || {
            ends::has_unobserved_ends(matched)
                || matches!(ends::collect_ends(matched).get(&old_id), Some(&EndReason::Merged { into }) if into.is_older_than(old_id))
        };
        let is_changed = new_id != old_id && (was_alone || is_alone) && !is_kept();
        (is_changed && !self.spec.is_false_at(matched.scene.step))
            .then_some((ViolationKind::TransponderIdChanged, "has moved to another ID"))
    }

    fn add_case(&self, kind: ViolationKind, text: &str, record: &mut Record, tally: &mut Tally) {
        let (matched, scene, target) = (self.matched, self.matched.scene, self.target);
        let first_step = record.problem.as_ref().map_or(scene.step, |problem| problem.first_step);
        let step = first_step.max(record.heard_step.unwrap_or(0));
        let ambiguous = kind != ViolationKind::MissingTransponder
            && ambiguity::list_confusable(scene, target, step).next().is_some();
        // No later picture can tell two vessels apart that are moored side by side.
        let problem = record.problem.as_mut().filter(|problem| problem.kind == kind);
        if problem.is_some_and(|p| std::mem::replace(&mut p.is_counted, true)) && ambiguous {
            return;
        }
        tally.add_case(Case { ambiguous, ..Case::new(kind, scene.step, target) }, |case| {
            let message = format!(
                "since step {first_step}, transponder {} of target {target} {text}",
                self.spec.id
            );
            let example = Example::in_scene(scene, case, message).with_target(matched, target);
            let tracks = self.tracks.iter().map(|&index| &matched.picture.tracks[index]);
            tracks.fold(example, |example, track| example.with_track(matched, track))
        });
    }
}

fn is_isolated(scene: &Scene, target_index: usize) -> bool {
    let frame = scene.truth.get_frame();
    let target = &frame.targets[target_index].state;
    frame.list_near(target, RIVAL_RADIUS_M).all(|other| other.id == target.id)
}

/// Tests what `track` states of its transponder, which needs no time to become true.
fn find_untrue_statement(
    scene: &Scene,
    track: &Track,
    target: Option<TargetId>,
    record: Option<&Record>,
) -> Option<&'static str> {
    let Some(target) = target else {
        let has_transponder = track.identity.as_ref().is_some_and(|i| i.transponder.is_some());
        return (has_transponder || track.sources.is_empty())
            .then_some("shows a transponder that does not exist, or has neither one nor a source");
    };
    let (spec, identity) =
        (scene.truth.world.get_transponders().get_spec(target)?, track.identity.as_ref()?);
    let mut completed: Description = spec.description.clone();
    completed.update_from(&identity.description);
    if completed != spec.description {
        return Some("has the description of another transponder");
    }
    let silent_cycles = scene.step - record.and_then(|r| r.sent_step).unwrap_or(scene.step);
    if track.is_transmitting() && silent_cycles > MAX_HEARD_CYCLES {
        return Some("is shown as transmitting long after its last fix");
    }
    // A radar observation can be newer than the fix that gives the position.
    let age_s = f64::from(track.observation_age_s.max(silent_cycles.saturating_sub(1)));
    // The turn of a target that has since slowed down exceeds what its present limit explains.
    let is_tested = identity.is_self_reported() && !track.is_stale();
    let truth = scene.truth.get_frame().find(target).filter(|_| is_tested)?;
    let position = trackmesh_types::GeoPoint::from(track.position).to_ecef();
    let [east_mps, north_mps] = track.velocity_mps();
    let turn_m = 0.5 * truth.state.max_acceleration_mps2 * (age_s + LATENCY_TOLERANCE_S).powi(2);
    let tolerance_m =
        POSITION_TOLERANCE_M + turn_m + east_mps.hypot(north_mps) * LATENCY_TOLERANCE_S + age_s;
    (!spec.is_false_at(scene.step) && position.distance_m(truth.state.position) > tolerance_m)
        .then_some("is far from the position that its transponder reports")
}
