//! The evidence for one violation.

use serde::Serialize;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Cycle, Domain, NodeId, Source, Track, TrackId};

use super::Case;
use crate::{
    history::History,
    matching::ResolvedTrack,
    truth::{Holding, SourceRecord, Vantage},
    view::{MatchedPicture, Scene},
};

const MAX_TRACKS_PER_TARGET: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Example {
    #[serde(flatten)]
    pub case: Case,
    pub cycle: Cycle,
    pub message: String,
    /// The node that served the picture, if it is partial.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_node: Option<NodeId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub targets: Vec<TargetEvidence>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tracks: Vec<TrackEvidence>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TargetEvidence {
    pub target: TargetId,
    /// `None` for clutter.
    pub group: Option<u32>,
    pub domain: Domain,
    pub position_km: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub sigma_m: f64,
    /// The local tracks of running radars, as `radar/boot/number`.
    pub held_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TrackEvidence {
    pub id: String,
    /// The step of the picture that this state of the track is from.
    pub step: i64,
    pub age_cycles: u32,
    pub accuracy_m: u32,
    pub velocity_mps: [f64; 2],
    pub matched_target: Option<TargetId>,
    pub is_settled: bool,
    /// To the present position of each target of its sources.
    pub distances: Vec<String>,
    /// Each as `radar/boot/number`, with its true target.
    pub sources: Vec<String>,
}

impl Example {
    pub fn new(history: &History, case: Case, message: String) -> Self {
        let cycle = history.to_cycle(case.step);
        Self { case, cycle, message, partition_node: None, targets: Vec::new(), tracks: Vec::new() }
    }

    pub fn in_scene(scene: &Scene, case: Case, message: String) -> Self {
        let partition_node = match scene.vantage {
            Vantage::Global => None,
            Vantage::Partition(node) => Some(node),
        };
        Self { partition_node, ..Self::new(scene.history, case, message) }
    }

    /// Adds the target, if it exists now, and the tracks that list one of its sources.
    pub fn with_target(mut self, matched: &MatchedPicture, id: TargetId) -> Self {
        let Some(index) = matched.scene.truth.get_frame().find_index(id) else { return self };
        self.targets.push(describe_target(matched.scene, index));
        let tracks = matched.picture.tracks.iter().zip(&matched.matching.tracks);
        let listing = tracks.filter(|(_, resolved)| resolved.targets.contains(&id));
        let tracks = listing.take(MAX_TRACKS_PER_TARGET).map(|(track, _)| track);
        tracks.fold(self, |example, track| example.with_track(matched, track))
    }

    /// Adds a track of the current picture.
    pub fn with_track(mut self, matched: &MatchedPicture, track: &Track) -> Self {
        let scene = matched.scene;
        let mut tracks = matched.picture.tracks.iter();
        let Some(index) = tracks.position(|other| other.id == track.id) else { return self };
        let target_index = matched.matching.pairs.target_of_track[index];
        let evidence = TrackEvidence {
            matched_target: target_index.map(|index| scene.get_target_id(index)),
            is_settled: matched.matching.is_settled[index],
            ..describe_track(scene, track, &matched.matching.tracks[index], scene.step.into())
        };
        if !self.tracks.contains(&evidence) {
            self.tracks.push(evidence);
        }
        self
    }

    /// Adds the state that track `id` had in the previous picture, if any.
    pub fn with_previous_track(mut self, matched: &MatchedPicture, id: TrackId) -> Self {
        if let Some(previous) = &matched.previous {
            let step = matched.scene.history.to_run_time_s(previous.time) as i64;
            let track = previous.find_track(id);
            self.tracks.extend(track.map(|track| {
                let resolved = ResolvedTrack::resolve(track, matched.scene.truth);
                describe_track(matched.scene, track, &resolved, step)
            }));
        }
        self
    }
}

pub fn format_source(source: Source) -> String {
    format!("{}/{}/{}", source.radar, source.boot, source.number)
}

fn describe_target(scene: &Scene, target_index: usize) -> TargetEvidence {
    let truth = scene.truth;
    let target = &truth.get_frame().targets[target_index];
    let describe_holding = |holding: &Holding| {
        let source = truth.get_source(holding);
        let observation = truth.get_observation(holding.radar, holding.observation_index);
        format!(
            "{} since step {}, error {:.0} m, sigma {:.0} m{}{}",
            format_source(source),
            holding.first_step,
            observation.position.distance_m(observation.true_position),
            observation.sigma_m,
            if holding.is_coasting() { ", coasting" } else { "" },
            if scene.is_established(holding.radar) { "" } else { ", not established" },
        )
    };
    let round = |value: f64| (value * 1e3).round() / 1e3;
    TargetEvidence {
        target: target.state.id,
        group: target.state.group,
        domain: target.state.domain,
        position_km: target.state.sector_position_m.map(|metres| round(metres / 1e3)),
        velocity_mps: target.state.velocity_mps.map(round),
        altitude_m: target.state.altitude_m.map(f64::round),
        sigma_m: target.compute_sigma_m(0.0).round(),
        held_by: truth.get_holdings(target_index).iter().map(describe_holding).collect(),
    }
}

fn describe_track(
    scene: &Scene,
    track: &Track,
    resolved: &ResolvedTrack,
    step: i64,
) -> TrackEvidence {
    let truth = scene.truth;
    let describe_distance = |&id: &TargetId| match truth.get_frame().find_index(id) {
        None => format!("target {id} has vanished"),
        Some(index) => {
            let distance_m =
                resolved.position.distance_m(truth.get_frame().targets[index].state.position);
            let sigmas = distance_m / resolved.compute_sigma_m(track, truth, index);
            format!("target {id}: {distance_m:.0} m, {sigmas:.1} sigma")
        }
    };
    let describe_source = |(&source, record): (&Source, &Option<SourceRecord>)| {
        let name = format_source(source);
        let Some(record) = record else { return format!("{name} is unknown") };
        let steps = if record.last_step == scene.step {
            format!("since step {}", record.first_step)
        } else {
            format!("in steps {} to {}", record.first_step, record.last_step)
        };
        let remark = if scene.is_established(source.radar) { "" } else { ", not established" };
        format!("{name} is target {} {steps}{remark}", record.target)
    };
    TrackEvidence {
        id: track.id.to_string(),
        step,
        age_cycles: track.age_cycles,
        accuracy_m: track.accuracy_m,
        velocity_mps: track.velocity_mps(),
        matched_target: None,
        is_settled: false,
        distances: resolved.targets.iter().map(describe_distance).collect(),
        sources: track.sources.iter().zip(&resolved.sources).map(describe_source).collect(),
    }
}
