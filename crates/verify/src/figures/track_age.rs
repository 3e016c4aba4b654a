//! The time from the start of a cycle until a client has that cycle's data of a target.

use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use trackmesh_scenario::TargetId;
use trackmesh_types::Ecef;

use super::{
    Distribution, Percentiles,
    afloat_age::add_afloat_ages,
    region::{Region, to_region},
};
use crate::{
    history::{Client, History, Step},
    truth::Connectivity,
    view::{MatchedPicture, Scene},
};

/// Also the number of pictures that can arrive before a sample reaches the cap.
const CAP_S: Step = 10;
const MIN_REGION_SAMPLES: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TrackAge {
    #[serde(flatten)]
    pub percentiles: Percentiles,
    pub worst_region_p99: Option<u32>,
    /// The share of the samples that the picture of their own cycle did not satisfy.
    pub deferred_share: f64,
    pub regions: Vec<RegionAge>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RegionAge {
    pub corner_km: Region,
    #[serde(flatten)]
    pub percentiles: Percentiles,
}

struct Sample {
    target: TargetId,
    region: Region,
    position: Ecef,
    /// Bit `k` is set if the picture `k` cycles later has data of this cycle or newer.
    picture_mask: u16,
}

#[derive(Default)]
pub struct TrackAgeMeter {
    pending: VecDeque<(Step, Vec<Sample>)>,
    all: Distribution,
    regions: BTreeMap<Region, Distribution>,
    deferred_count: u64,
    afloat: Distribution,
}

impl TrackAgeMeter {
    /// The number of cycles after the end of a run whose pictures can still satisfy a sample.
    pub const TRAILING_CYCLES: Step = CAP_S - 1;

    /// Opens one sample for each target that an established radar holds, and does not coast.
    pub fn add_scene(&mut self, scene: &Scene) {
        while let Some((step, samples)) =
            self.pending.pop_front_if(|(step, _)| *step + CAP_S <= scene.step)
        {
            self.close_samples(scene.history, scene.connectivity, step, &samples);
        }
        let targets = (scene.list_held().filter(|&index| scene.coverage[index].has_data))
            .map(|index| &scene.truth.get_frame().targets[index].state);
        let samples = targets.map(|t| Sample {
            target: t.id,
            region: to_region(t),
            position: t.position,
            picture_mask: 0,
        });
        self.pending.push_back((scene.step, samples.collect()));
    }

    pub fn add_picture(&mut self, matched: &MatchedPicture) {
        let frame = matched.scene.truth.get_frame();
        let update_steps: Vec<_> = (0..frame.targets.len())
            .map(|index| {
                matched.find_matched_track(index).map(|track| matched.get_update_step(track))
            })
            .collect();
        let pending = self.pending.par_iter_mut().filter(|(step, _)| frame.step < *step + CAP_S);
        pending.for_each(|(step, samples)| {
            for sample in samples {
                let update_step =
                    frame.find_index(sample.target).and_then(|index| update_steps[index]);
                sample.picture_mask |=
                    u16::from(update_step >= Some(*step)) << (frame.step - *step);
            }
        });
    }

    fn close_samples(
        &mut self,
        history: &History,
        connectivity: &Connectivity,
        step: Step,
        samples: &[Sample],
    ) {
        if !history.radar_clients.is_empty() {
            let samples: Vec<_> =
                samples.iter().map(|s| (s.position.to_geo_point(), s.picture_mask)).collect();
            add_afloat_ages(
                history,
                connectivity,
                (step, CAP_S.into()),
                &samples,
                &mut self.afloat,
            );
        }
        let mut counts = FxHashMap::<(Region, u16), u64>::default();
        for sample in samples {
            *counts.entry((sample.region, sample.picture_mask)).or_default() += 1;
        }
        for client in history.clients.values().filter(|c| c.node.is_none() && c.is_active(step)) {
            let arrivals = list_arrivals(client, step);
            for (&(region, picture_mask), &count) in &counts {
                let arrival = arrivals.iter().find(|(offset, _)| picture_mask >> offset & 1 == 1);
                let age_s = arrival.map_or(f64::from(CAP_S), |&(_, delay_s)| delay_s);
                self.all.add_samples(age_s, count);
                self.regions.entry(region).or_default().add_samples(age_s, count);
                self.deferred_count += if matches!(arrival, Some((0, _))) { 0 } else { count };
            }
        }
    }

    /// Closes the samples of the last cycles.
    pub fn finish(&mut self, history: &History, connectivity: &Connectivity) {
        for (step, samples) in std::mem::take(&mut self.pending) {
            self.close_samples(history, connectivity, step, &samples);
        }
    }

    pub fn compute_afloat_age(&self) -> Option<Percentiles> {
        self.afloat.compute_percentiles()
    }

    pub fn compute_track_age(&self) -> Option<TrackAge> {
        let to_region_age = |(&corner_km, distribution): (&Region, &Distribution)| {
            Some(RegionAge { corner_km, percentiles: distribution.compute_percentiles()? })
        };
        let regions: Vec<_> = self.regions.iter().filter_map(to_region_age).collect();
        let counted =
            regions.iter().filter(|region| region.percentiles.samples >= MIN_REGION_SAMPLES);
        let percentiles = self.all.compute_percentiles()?;
        Some(TrackAge {
            percentiles,
            worst_region_p99: counted.map(|region| region.percentiles.p99).max(),
            deferred_share: self.deferred_count as f64 / percentiles.samples as f64,
            regions,
        })
    }
}

/// Returns the global pictures that `client` got within the cap, in the order of their arrival:
/// each as its number of cycles after `step`, and its delay from the start of `step`.
fn list_arrivals(client: &Client, step: Step) -> Vec<(u32, f64)> {
    let start_s = f64::from(step);
    let first_index = client.deliveries.partition_point(|delivery| delivery.time_s < start_s);
    (client.deliveries[first_index..].iter())
        .take_while(|delivery| delivery.time_s - start_s < f64::from(CAP_S))
        .filter(|delivery| delivery.scope == trackmesh_types::Scope::Global)
        .map(|delivery| (delivery.start_s - start_s, delivery.time_s - start_s))
        .filter(|&(offset, _)| (0.0..f64::from(CAP_S)).contains(&offset))
        .map(|(offset, delay_s)| (offset as u32, delay_s))
        .collect()
}
