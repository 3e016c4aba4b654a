//! One track of the root merge: its sources, and the data of its newest cycle.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{
    Cycle, Domain, Estimate, FixedPoint, NodeId, Source, Track, TrackId, TrackOrigin,
};

use super::{
    hints::{Hints, MixingError},
    pin::Pin,
    projection::Projection,
};
use crate::{
    association::{
        element::{BoundaryData, Vacancy},
        history::History,
    },
    estimate::{CovarianceExt, Measurement},
    model::{
        domain::DomainEvidence,
        fuse::{
            Fusion, Measurements, REASSOCIATION_GATE, fuse_consistent, fuse_measurements,
            project_plot,
        },
        motion::{CLIMB_RATE_SIGMA_MPS, predict_straight},
        score::compute_rough_distance,
        slant::SquaredAltitude,
    },
    prefetch::{CACHE_LINE_BYTES, prefetch_value},
};

/// A track coasts once it has had no data for more cycles than a lost report explains.
pub const MAX_LATE_CYCLES: u64 = 2;
/// A track whose radars state that they still observe its target is late for at most this long.
const MAX_DELAYED_CYCLES: u64 = 10;
/// A `KeptRow` is evidence for this many cycles.
const MAX_KEPT_CYCLES: u64 = 5;
/// An input with a larger chi-square from the others does not count in the picture.
const EXCLUSION_GATE: f64 = 60.0;

slotmap::new_key_type! {
    /// Names a track inside one registry, also before it has an ID.
    pub struct Handle;
}

/// One estimate that a head has sent for a track.
#[derive(Clone, Copy, Debug)]
pub struct Input {
    /// `None` if the head has fused it from several sources.
    pub source: Option<Source>,
    pub measurement: Measurement,
}

/// The newest estimate of one source, if that is no part of the data of its track. Pacing spreads the
/// rows of one target over several cycles, and the repair of a binding needs those of both rivals.
#[derive(Clone, Copy, Debug)]
pub struct KeptRow {
    pub source: Source,
    pub data: TrackData,
    /// It has been scored, so it is no new evidence for the binding.
    pub is_counted: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct TrackData {
    pub cycle: Cycle,
    pub fused: Measurement,
}

impl TrackData {
    pub fn to_boundary_data(self) -> Arc<BoundaryData> {
        Arc::new(BoundaryData { cycle: self.cycle, measurement: self.fused })
    }

    pub fn predict_to(&self, cycle: Cycle) -> Measurement {
        let seconds = cycle.0 as f64 - self.cycle.0 as f64;
        Measurement { estimate: predict_straight(&self.fused.estimate, seconds), ..self.fused }
    }
}

/// An altitude that a radar has measured.
#[derive(Clone, Copy, Debug)]
pub struct MeasuredAltitude {
    pub cycle: Cycle,
    pub metres: f64,
    variance: f64,
}

impl MeasuredAltitude {
    fn find(cycle: Cycle, Measurement { estimate, .. }: &Measurement) -> Option<Self> {
        let metres = estimate.altitude_m.filter(|_| !estimate.is_altitude_inferred)?;
        Some(Self { cycle, metres, variance: estimate.altitude_variance })
    }

    fn predict_to(self, cycle: Cycle) -> SquaredAltitude {
        let climb_m = CLIMB_RATE_SIGMA_MPS * cycle.cycles_since(self.cycle) as f64;
        SquaredAltitude::new(self.metres, self.variance + climb_m * climb_m)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GeodeticState {
    pub position: FixedPoint,
    pub velocity_dm_s: [i16; 2],
    pub velocity_remainder: [i8; 2],
}

impl GeodeticState {
    pub fn compute(projection: &Projection, estimate: &Estimate) -> Option<Self> {
        let tangent_plane = projection.get_plane(estimate.position_m)?;
        let point = tangent_plane.unproject(estimate.position_m);
        let velocity_mps =
            tangent_plane.local.map_axes_at(point).invert().apply(estimate.velocity_mps);
        let (velocity_dm_s, velocity_remainder) =
            Track::quantize_velocity(velocity_mps, estimate.is_steady);
        Some(Self { position: point.to_geo_point().into(), velocity_dm_s, velocity_remainder })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct EndedSource {
    pub source: Source,
    /// The first cycle without it.
    pub end_cycle: Cycle,
    /// Its boot still runs, and can give its number to another target.
    pub is_reusable: bool,
}

/// A track between the end of its sources and its resumption in `resumed_cycle`.
#[derive(Debug)]
pub struct EndedState {
    pub resumed_cycle: Cycle,
    pub data: TrackData,
    pub sources: Arc<[Source]>,
    /// Those of `TrackState` with the same names.
    pub fresh_since: Cycle,
    pub absent_since: Cycle,
}

#[derive(Debug, Default)]
pub struct TrackState {
    /// `None` until its first picture, unless another scope has issued it.
    pub id: Option<TrackId>,
    /// The other labels that stand for it, each with the cycle since which it does.
    pub aliases: Vec<(TrackId, Cycle)>,
    pub origin: Option<TrackOrigin>,
    pub is_published: bool,
    /// Its transmitter, with which it needs neither `sources` nor `data`.
    pub pin: Option<Pin>,
    /// It may be a duplicate, so its first picture waits for more evidence.
    pub is_doubtful: bool,
    /// Several of its sources are still under way, so its first picture waits for them.
    pub is_incomplete: bool,
    /// The cycle of the last data by which it was probably a duplicate, while it was unpublished.
    pub duplicate_cycle: Cycle,
    /// Sorted, with at most one source of each radar. With `has_ended`, those of its last data.
    pub sources: Arc<[Source]>,
    pub has_ended: bool,
    /// The last cycle in which one of its sources ended, or the one in which it was created.
    pub end_cycle: Cycle,
    /// The sources that have ended since the cycle of `data`, and may be part of it.
    pub ended_sources: SmallVec<[EndedSource; 1]>,
    /// The last cycle in which a source got its ID as the label later than in its first cycle.
    pub label_cycle: Cycle,
    /// While this is the cycle of `data`, the time of its observation is only an upper bound.
    pub undated_cycle: Option<Cycle>,
    /// `None` while only an upload of labels has named the track.
    pub data: Option<TrackData>,
    /// The data of `fresh_since`, once `data` is newer.
    pub first_data: Option<Arc<BoundaryData>>,
    /// What it was before it last resumed after the end of its sources.
    pub ended_state: Option<Box<EndedState>>,
    /// The cycle in which reboots began to end its sources, and its data until then.
    pub before_reboot: Option<Box<(Cycle, TrackData)>>,
    /// The first picture after its resumption was undone, which must show it as stale.
    pub undo_cycle: Cycle,
    pub domain_evidence: DomainEvidence,
    /// The newest one before the cycle of `data`. Its source may only be coasting, or late.
    pub earlier_altitude: Option<MeasuredAltitude>,
    /// What `data` is fused from.
    pub inputs: SmallVec<[Input; 1]>,
    /// At most one for each source, and none that is older than its entry in `inputs`.
    pub kept_rows: Vec<KeptRow>,
    /// The last data of the sources that have moved to other tracks, and may still use its label.
    pub departures: Vec<TrackData>,
    /// The last cycle after that of `data` in which a source log has had one of its sources as current.
    pub observed_cycle: Cycle,
    /// The conversion of `data`, made on arrival so that closing the cycle is quick.
    pub geodetic: Option<GeodeticState>,
    /// The root merge had none of its data before this cycle, which is 0 if unknown. The data of a
    /// source that is already coasting in its first report has an earlier cycle.
    pub known_since: Cycle,
    /// Since when it has had data without coasting.
    pub fresh_since: Cycle,
    /// The cycle of its last data before that.
    pub absent_since: Cycle,
    /// The last source of some radars that has ended.
    pub vacancies: SmallVec<[Vacancy; 1]>,
    pub hints: Hints,
    pub mixing_error: MixingError,
    /// The least variance that its accuracy states, since it may be a long ship.
    pub min_variance_m2: f32,
    /// It has ended, and a new track that may be its target has failed to prove that.
    pub is_superseded: bool,
    /// The last cycle in which a new track has first been found likely to continue it.
    pub claimed_cycle: Cycle,
    /// The evidence that its confirmed sources belong to other tracks.
    pub history: History<Handle>,
    /// The last cycle for which a retest of one of its sources is scheduled.
    pub retest_cycle: Cycle,
    /// The cycle for which a radar was asked to send its data directly.
    pub awaited_cycle: Cycle,
}

impl TrackState {
    /// Loads the lists that it has on the heap.
    pub fn prefetch_lists(&self) {
        if self.inputs.spilled() {
            prefetch_value(&self.inputs[..self.inputs.len().min(2)]);
        }
        self.kept_rows.iter().for_each(|row| prefetch_value(&row.data.cycle));
        // The reference count precedes the list.
        let list = self.sources.as_ptr().cast::<usize>().wrapping_sub(2);
        branches::prefetch_read_data::<_, 0>(list);
        branches::prefetch_read_data::<_, 0>(list.wrapping_byte_add(CACHE_LINE_BYTES));
    }

    pub fn get_live_sources(&self) -> &[Source] {
        if self.has_ended { &[] } else { &self.sources }
    }

    pub fn find_live_source(&self, radar: NodeId) -> Option<Source> {
        self.get_live_sources().iter().find(|source| source.radar == radar).copied()
    }

    /// Returns whether no radar has a live source in both this track and `other`.
    pub fn has_disjoint_radars(&self, other: &Self) -> bool {
        self.get_live_sources().iter().all(|it| other.find_live_source(it.radar).is_none())
    }

    /// Returns the earliest cycle in which it can have had its first data.
    pub fn get_earliest_cycle(&self) -> Cycle {
        if self.absent_since == Cycle(0) { self.fresh_since } else { Cycle(0) }
    }

    /// Returns whether it has no recent data, because it is lost or late.
    pub fn is_coasting(&self, cycle: Cycle) -> bool {
        self.has_ended || self.data.is_none_or(|data| data.cycle + MAX_LATE_CYCLES < cycle)
    }

    /// Returns whether its radars may have lost the target. Otherwise its rows are at most late, and
    /// it is associated like a current track.
    pub fn is_lost(&self, cycle: Cycle) -> bool {
        // The request of the last cycle can still be under way.
        let is_late = |data: &TrackData| {
            data.cycle < self.observed_cycle
                && cycle <= self.observed_cycle + MAX_LATE_CYCLES + 1
                && cycle <= data.cycle + MAX_DELAYED_CYCLES
        };
        self.is_coasting(cycle) && (self.has_ended || !self.data.as_ref().is_some_and(is_late))
    }

    pub fn find_kept_row(&self, source: Source, cycle: Cycle) -> Option<&KeptRow> {
        let mut rows = self.kept_rows.iter();
        rows.find(|row| row.source == source && cycle <= row.data.cycle + MAX_KEPT_CYCLES)
    }

    /// Returns whether `source` can move in `cycle`: the data is current, or is late and older than the
    /// kept row of `source`.
    pub fn is_testable(&self, source: Source, cycle: Cycle) -> bool {
        let is_newer = |row: &KeptRow| self.data.is_some_and(|data| data.cycle < row.data.cycle);
        !self.is_coasting(cycle)
            || (!self.is_lost(cycle) && self.find_kept_row(source, cycle).is_some_and(is_newer))
    }

    /// Returns the sources whose kept rows have yet to be scored, and do not fit its data.
    pub fn list_kept_misfits(&self) -> impl Iterator<Item = Source> {
        let is_misfit = |row: &&KeptRow| {
            self.data.as_ref().filter(|_| !row.is_counted).is_some_and(|data| {
                let [own, other] =
                    [&row.data, data].map(|it| it.predict_to(data.cycle.max(row.data.cycle)));
                compute_rough_distance(&own, &other) > REASSOCIATION_GATE
            })
        };
        self.kept_rows.iter().filter(is_misfit).map(|row| row.source)
    }

    /// Keeps `input` of `cycle`, if it is the newest estimate of a single source.
    pub fn keep_row(&mut self, cycle: Cycle, input: Input, is_counted: bool) {
        let Some(source) = input.source else { return };
        let is_newer = |row: &KeptRow| row.source == source && row.data.cycle >= cycle;
        if self.kept_rows.iter().any(is_newer) {
            return;
        }
        self.kept_rows.retain(|row| row.source != source);
        let data = TrackData { cycle, fused: input.measurement };
        self.kept_rows.push(KeptRow { source, data, is_counted });
    }

    /// Replaces data whose sources have all left by the newest kept row of the others.
    pub fn restore_kept_row(&mut self) {
        let indices = 0..self.kept_rows.len();
        let listed = indices.filter(|&index| self.sources.contains(&self.kept_rows[index].source));
        if let Some(index) = listed.max_by_key(|&index| self.kept_rows[index].data.cycle) {
            let KeptRow { source, data, .. } = self.kept_rows.remove(index);
            self.data = Some(data);
            self.inputs.push(Input { source: Some(source), measurement: data.fused });
        }
    }

    /// Returns whether it has an ID, and its data has stopped. A track whose first report was already
    /// coasting has yet to be compared with the current tracks, like any new one.
    pub fn is_predecessor(&self, cycle: Cycle) -> bool {
        let was_current =
            self.data.is_some_and(|data| self.has_ended || data.cycle >= self.known_since);
        self.id.is_some() && self.is_lost(cycle) && was_current && self.is_associable(cycle)
    }

    pub fn add_sources(&mut self, added: &[Source]) {
        let mut sources: SmallVec<[Source; 16]> = self.get_live_sources().into();
        sources.extend_from_slice(added);
        sources.sort_unstable();
        debug_assert!(sources.windows(2).all(|pair| pair[0].radar != pair[1].radar));
        if self.has_ended {
            self.history = History::default();
        }
        (self.sources, self.has_ended, self.is_superseded) = (sources[..].into(), false, false);
    }

    pub fn remove_sources(&mut self, removed: &[Source]) {
        self.sources = self.sources.iter().filter(|s| !removed.contains(s)).copied().collect();
    }

    /// Removes a source. The last one ends the track.
    pub fn end_source(&mut self, ended: EndedSource) {
        let EndedSource { source, end_cycle, .. } = ended;
        let is_last = self.sources.len() == 1;
        if is_last || self.data.is_some_and(|data| data.cycle < end_cycle) {
            self.ended_sources.retain(|other| other.source.radar != source.radar);
            self.ended_sources.push(ended);
        }
        if is_last {
            self.ended_sources.sort_unstable_by_key(|ended| ended.source);
            self.sources = self.ended_sources.iter().map(|ended| ended.source).collect();
            self.has_ended = true;
        } else {
            self.remove_sources(&[source]);
        }
    }

    /// Drops some ended sources, whose radars may have gone on to other targets.
    pub fn forget_ended_sources(&mut self, is_forgotten: impl Fn(&EndedSource) -> bool) {
        self.ended_sources.retain(|ended| !is_forgotten(ended));
    }

    /// Returns the newest measured altitude.
    pub fn find_altitude(&self) -> Option<MeasuredAltitude> {
        let data = self.data.as_ref().filter(|data| data.fused.estimate.domain == Domain::Air);
        let current = data.and_then(|data| {
            let inputs = self.inputs.iter().map(|input| &input.measurement);
            let mut measurements = std::iter::once(&data.fused).chain(inputs);
            measurements.find_map(|measurement| MeasuredAltitude::find(data.cycle, measurement))
        });
        current.or(self.earlier_altitude)
    }

    pub fn keep_altitude(&mut self, altitude: Option<MeasuredAltitude>) {
        let altitudes = self.earlier_altitude.into_iter().chain(altitude);
        self.earlier_altitude = altitudes.max_by_key(|altitude| altitude.cycle);
    }

    /// Keeps `input` if it is of the newest cycle. Returns whether it does.
    ///
    /// The first input of a cycle becomes `data`. Further ones need `fuse_inputs`.
    pub fn add_input(&mut self, cycle: Cycle, input: Input) -> bool {
        let last_cycle = self.data.map(|data| data.cycle);
        if last_cycle > Some(cycle) {
            self.keep_altitude(MeasuredAltitude::find(cycle, &input.measurement));
            if self.inputs.iter().all(|other| other.source != input.source) {
                self.keep_row(cycle, input, false);
            }
            return false;
        }
        if last_cycle < Some(cycle) {
            self.earlier_altitude = self.find_altitude();
            let has_gap = last_cycle.is_none_or(|last| last + MAX_LATE_CYCLES + 1 < cycle);
            if has_gap && self.is_lost(cycle - 1) {
                (self.fresh_since, self.history) = (cycle, self.history.continue_after_gap());
                (self.absent_since, self.first_data) = (last_cycle.unwrap_or_default(), None);
            } else if last_cycle == Some(self.fresh_since) {
                self.first_data = self.data.map(TrackData::to_boundary_data);
            }
            self.kept_rows.retain(|row| cycle <= row.data.cycle + MAX_KEPT_CYCLES);
            self.prune_departures(cycle);
            if let Some(last_cycle) = last_cycle.filter(|_| self.sources.len() > 1) {
                for index in 0..self.inputs.len() {
                    if self.inputs[index].source != input.source {
                        self.keep_row(last_cycle, self.inputs[index], true);
                    }
                }
            }
            // A heap buffer costs each later row a cache miss.
            match self.inputs.len() {
                ..=1 if self.inputs.spilled() => self.inputs = SmallVec::new(),
                _ => self.inputs.clear(),
            }
            self.ended_sources.retain(|ended| cycle < ended.end_cycle);
            self.data = Some(TrackData { cycle, fused: input.measurement });
        }
        self.inputs.retain(|other| other.source.is_none() || other.source != input.source);
        self.inputs.push(input);
        if input.source.is_some() {
            self.kept_rows.retain(|row| Some(row.source) != input.source);
        }
        self.geodetic = None;
        true
    }

    /// Returns whether `open_cycle` waits for it after data of `cycle`, with which it has missed one picture.
    pub fn is_awaited_after(&self, cycle: Cycle, open_cycle: Cycle) -> bool {
        cycle + 1 == open_cycle && self.is_published && !self.has_ended
    }

    /// Updates `data` from `inputs`, and returns the sources of those that do not fit the others.
    pub fn fuse_inputs(&mut self, projection: &Projection) -> SmallVec<[Source; 4]> {
        let mut misfits = SmallVec::new();
        let Some(data) = &mut self.data else { return misfits };
        if let [input] = self.inputs[..] {
            data.fused = input.measurement;
        } else if !self.inputs.is_empty() {
            // Of two that disagree the first is kept, which is the better supported one.
            self.inputs.sort_by_key(|input| input.source.is_some());
            let measurements: Measurements = self.inputs.iter().map(|i| i.measurement).collect();
            // At the boundary of two heads each radar's error picks the head, so their estimates
            // differ by about a chi-square of 1 for each source.
            let is_divided = self.inputs[1].source.is_none();
            let gate =
                REASSOCIATION_GATE + if is_divided { self.sources.len() as f64 } else { 0.0 };
            let (mut fusion, outliers) = fuse_consistent(&measurements, gate);
            for &outlier in &outliers {
                match self.inputs[outlier].source {
                    Some(source) => misfits.push(source),
                    None if self.has_ended => {}
                    None => misfits.extend_from_slice(&self.sources),
                }
            }
            if !outliers.is_empty() {
                fusion = fuse_majority(&self.inputs, &measurements, self.sources.len());
            }
            data.fused = fusion.fused;
        }
        let estimate = &mut data.fused.estimate;
        estimate.domain = self.domain_evidence.add_estimate(estimate, data.cycle);
        let altitude = self.earlier_altitude.map(|altitude| altitude.predict_to(data.cycle));
        data.fused = altitude.and_then(|a| project_plot(&data.fused, a)).unwrap_or(data.fused);
        self.geodetic = GeodeticState::compute(projection, &data.fused.estimate);
        misfits
    }
}

/// Fuses the `measurements` of `inputs`, without those beyond `EXCLUSION_GATE` from the majority of
/// the track's `source_count` sources.
///
/// `fuse_consistent` counts a head's fused input as one source, so two wrongly bound sources can
/// exclude it. An input states no count, so the most precise fused one stands for the remaining sources.
fn fuse_majority(inputs: &[Input], measurements: &[Measurement], source_count: usize) -> Fusion {
    let (fusion, outliers) = fuse_consistent(measurements, EXCLUSION_GATE);
    let get_variance = |&index: &usize| measurements[index].estimate.position_covariance.trace();
    let main_index = (0..inputs.len())
        .filter(|&index| inputs[index].source.is_none())
        .min_by(|a, b| get_variance(a).total_cmp(&get_variance(b)));
    let Some(main_index) = main_index.filter(|index| outliers.contains(index)) else {
        return fusion;
    };
    let (mut main_source_count, mut kept_source_count) = (source_count, 0);
    for (index, input) in inputs.iter().enumerate().filter(|&(index, _)| index != main_index) {
        let min_source_count = if input.source.is_some() { 1 } else { 2 };
        main_source_count = main_source_count.saturating_sub(min_source_count);
        kept_source_count += if outliers.contains(&index) { 0 } else { min_source_count };
    }
    if main_source_count <= kept_source_count {
        return fusion;
    }
    let fits_main_input = |&measurement: &Measurement| {
        fuse_consistent(&[measurements[main_index], measurement], EXCLUSION_GATE).1.is_empty()
    };
    let kept: Measurements = measurements.iter().copied().filter(fits_main_input).collect();
    fuse_measurements(&kept)
}
