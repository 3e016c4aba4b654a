//! What the root merge knows of one radar's alignment, and the exchange of its correction.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Alignment, Boot, Cycle, Ecef, GeoPoint, LocalPlane, NodeId, SavedCorrection, TrackNumber,
};

use super::{
    track::{Handle, Input, TrackData},
    uncorrected_bias::{CommonBias, RangeBias},
};
use crate::{
    bias::{
        registration::{MAX_OFFSET_M, MIN_MATCH_COUNT},
        rigid::RigidTransform,
    },
    estimate::split_vector,
    known_errors::{Displacement, KnownErrors},
};

/// Fewer tracks than this neither contradict nor corroborate a radar.
pub const MIN_TRACK_COUNT: usize = 4;
/// Chance gives a misaligned radar fewer shared tracks than this, except in a crowd.
const MAX_CHANCE_SHARED_COUNT: usize = 20;
const MAX_SHARED_PER_DISPUTED_TRACK: usize = 4;
/// A contradiction that no transform has explained for this long raises an alarm.
pub const ALARM_DELAY_CYCLES: u32 = 10;
/// Smaller errors are left to the bias solver. A correction below half of both is removed.
pub const MIN_GROSS_HEADING_DEG: f64 = 2.5;
pub const MIN_GROSS_OFFSET_M: f64 = 200.0;
/// The associator has this long to merge the duplicate tracks that a correction has resolved.
pub const MERGE_CYCLES: u64 = 4;
/// An older track is no reference for a jump. This outlasts a failover.
pub const MAX_PREDICTION_CYCLES: u64 = 8;
/// The jumps that have led to a suspected error arrive again within this time, and are then used.
const SUSPECTED_JUMP_CYCLES: u64 = 2;
/// The position of a radar has jumped if it has moved by this distance more than this speed explains.
const MIN_POSITION_JUMP_M: f64 = 700.0;
const MAX_RADAR_SPEED_MPS: f64 = 300.0;
const MIN_UNDER_WAY_SPEED_MPS: f64 = 2.5;
/// An uncorrected position is right if it is within this share of the offset from the corrected one.
const MAX_REPAIR_ERROR_SHARE: f64 = 0.1;
/// A further jump is a return only if it leaves less than this share of the displacement.
const MAX_RETURN_SHARE: f64 = 0.5;
const MAX_EARLIER_TRACK_COUNT: usize = 4096;

pub fn is_gross(transform: &RigidTransform, radar_position_m: [f64; 2]) -> bool {
    transform.get_rotation_deg().abs() > MIN_GROSS_HEADING_DEG
        || transform.measure_shift_m(radar_position_m) > MIN_GROSS_OFFSET_M
}

/// Returns whether `correction` exceeds `share` of a limit of the bias solver.
pub fn is_gross_correction(correction: Alignment, share: f64) -> bool {
    f64::from(correction.heading_deg).abs() > share * MIN_GROSS_HEADING_DEG
        || split_vector(correction.offset_m.map(f64::from)).0 > share * MIN_GROSS_OFFSET_M
}

/// The last state of a track before a source of the radar has ended in it, or has jumped.
#[derive(Debug)]
pub struct EarlierTrack {
    pub data: TrackData,
    /// The cycles in which the radar has held tracks since.
    pub tested_cycles: u64,
    pub is_of_earlier_boot: bool,
}

/// The position that a working feed has stated, with the correction that it includes.
#[derive(Clone, Copy, Debug)]
struct StatedPosition {
    position: Ecef,
    applied: Option<Alignment>,
    cycle: Cycle,
    is_corroborated: bool,
}

pub fn add_alignment(applied: Option<Alignment>, bias: Alignment) -> Alignment {
    let [codes, bias_codes] = [applied.unwrap_or_default(), bias].map(Alignment::to_codes);
    Alignment::from_codes([0, 1, 2].map(|index| codes[index].saturating_add(bias_codes[index])))
}

pub fn negate_alignment(alignment: Alignment) -> Alignment {
    Alignment::from_codes(alignment.to_codes().map(i32::saturating_neg))
}

impl StatedPosition {
    /// Returns the position that the radar would have stated with `bias` as part of its correction.
    fn include_bias(self, bias: Alignment) -> Self {
        let plane = LocalPlane::new(self.position.to_geo_point());
        let position = plane.unproject(bias.offset_m.map(|value| -f64::from(value)));
        Self { position, applied: Some(add_alignment(self.applied, bias)), ..self }
    }

    fn is_reachable_from(self, start: Ecef, start_cycle: Cycle) -> bool {
        let travel_m = MAX_RADAR_SPEED_MPS * self.cycle.cycles_since(start_cycle) as f64;
        self.position.distance_m(start) < MIN_POSITION_JUMP_M + travel_m
    }

    /// Returns `AlignmentState::displaced_from` after the step from `last`.
    fn update_displacement(
        self,
        last: Self,
        displaced_from: Option<(Ecef, Cycle)>,
    ) -> Option<(Ecef, Cycle)> {
        let is_jump = !self.is_reachable_from(last.position, last.cycle);
        let Some((origin, jump_cycle)) = displaced_from else {
            return (is_jump && last.is_corroborated).then_some((last.position, last.cycle));
        };
        let remaining_share = origin.distance_m(self.position) / origin.distance_m(last.position);
        if is_jump {
            let is_return =
                self.is_reachable_from(origin, last.cycle) && remaining_share < MAX_RETURN_SHARE;
            return (!is_return).then_some((origin, last.cycle));
        }
        // A gap in the statements can hide a return. Any other step is travel, and keeps the error.
        let moved = [0, 1, 2].map(|i| origin.0[i] + self.position.0[i] - last.position.0[i]);
        (remaining_share >= MAX_REPAIR_ERROR_SHARE)
            .then(|| (Ecef(moved).to_geo_point().to_ecef(), jump_cycle))
    }

    /// Returns whether `last` was corrected in position only, and is now stated without a correction.
    fn is_repair_of(self, last: Self) -> bool {
        let Some(correction) = last.applied else { return false };
        let offset_m = self.applied.unwrap_or_default().offset_m.map(f64::from);
        let reported = LocalPlane::new(self.position.to_geo_point()).unproject(offset_m);
        let error_m = split_vector(correction.offset_m.map(f64::from)).0;
        !is_gross_correction(Alignment { offset_m: [0.0; 2], ..correction }, 1.0)
            && reported.distance_m(last.position) < MAX_REPAIR_ERROR_SHARE * error_m
    }
}

/// An input that is far from the prediction of its track, and waits for the close of the cycle.
#[derive(Debug)]
pub struct Jump {
    pub track: Handle,
    pub cycle: Cycle,
    pub input: Input,
    /// Its source is a part of a merge by hand. Many of those can be far from their tracks at the
    /// same offset, so it is no evidence of a misalignment, and shares the outcome of the other jumps.
    pub is_merged: bool,
}

/// The current tracks in the coverage of one radar.
#[derive(Clone, Copy, Debug, Default)]
pub struct Agreement {
    /// Those that it shares with another radar.
    pub shared_count: usize,
    /// Its single-sensor tracks that another radar covers.
    pub disputed_count: usize,
    /// Those that it lacks.
    pub missed_count: usize,
    /// Those of them that several radars agree on.
    pub missed_shared_count: usize,
}

impl Agreement {
    /// Returns whether a search for a transform is worth its time. In dense traffic, chance can give a
    /// misaligned radar more shared tracks than disputed ones.
    pub fn is_doubtful(self) -> bool {
        let count = self.disputed_count.min(self.missed_count);
        count >= MIN_MATCH_COUNT.max(self.shared_count / MAX_SHARED_PER_DISPUTED_TRACK)
            && count + self.shared_count >= MIN_TRACK_COUNT
    }

    /// Clutter gives only disputed tracks, and a weak radar only missed ones. The clutter of a
    /// neighbour is missed too, so it does not count against a radar with many shared tracks.
    pub fn is_contradiction(self) -> bool {
        let has_support = self.shared_count > MAX_CHANCE_SHARED_COUNT;
        let missed_count = if has_support { self.missed_shared_count } else { self.missed_count };
        self.disputed_count.min(missed_count) >= MIN_TRACK_COUNT.max(self.shared_count + 1)
    }
}

#[derive(Debug, Default)]
pub struct AlignmentState {
    /// It is far from the rest of the network, and nothing confirms its position.
    pub is_remote: bool,
    /// The correction of the radar's newest list, and the boot that has stated it.
    pub applied: Option<Alignment>,
    boot: Boot,
    /// The correction that the radar has yet to apply. `Alignment::default()` removes one.
    pub commanded: Option<Alignment>,
    /// From `BiasSolver::get_unsolved_heading_sigma_deg`.
    pub unsolved_heading_sigma_deg: Option<f32>,
    /// The bias solver still has its estimate from a picture that `discard_inherited_state` has refuted.
    pub has_outdated_estimate: bool,
    /// From `adopt_known_errors`, until the bias solver has it.
    pub adopted_bias: Option<Alignment>,
    /// A gross error that the bias solver corrects.
    pub gross_bias: Option<Alignment>,
    /// While `gross_bias` of it or of the only other platform that it overlaps is a guess at their
    /// shares: the whole error, if it is that of this radar.
    pub pair_error: Option<Alignment>,
    /// The correction in its configuration. It precedes its lists, and it accepts no other.
    pub declared: Option<Alignment>,
    /// The correction that its tracks may need, for which two independent references are lacking.
    pub suspected_error: Option<Alignment>,
    /// The cycle in which a jump of its tracks last changed `suspected_error`.
    suspected_jump_cycle: Cycle,
    /// The last cycle in which a search has given `suspected_error`.
    pub finding_cycle: Cycle,
    /// The scale of a lasting contradiction that no transform explains, or 0.
    pub disagreement_m: f64,
    pub common_bias: CommonBias,
    pub range_bias: RangeBias,
    /// Data before this cycle was made with another correction.
    pub applied_since: Cycle,
    pub jumps: FxHashMap<TrackNumber, Jump>,
    /// Since when one transform explains the jumps of its sources.
    pub jumping_since: Option<Cycle>,
    /// How many jumps it has explained in the last cycle.
    pub jump_count: usize,
    /// The value of `jumping_since` that led to the correction, which does not suit older data.
    pub fault_cycle: Cycle,
    /// The transform of the jumps, once it explains most sources, and the tracks that have jumped.
    pub jump_transform: Option<(RigidTransform, Vec<Handle>)>,
    /// Other radars have agreed with it, and no fault can have begun unnoticed since. So its tracks
    /// are right and a jump is wrong.
    pub is_corroborated: bool,
    pub agreement: Agreement,
    /// The successive cycles in which `agreement` has been a contradiction.
    pub contradiction_cycles: u32,
    /// The same for `Agreement::is_doubtful`, and their number at the last search.
    pub doubt_cycles: u32,
    pub searched_doubt_cycles: u32,
    pub earlier_tracks: VecDeque<EarlierTrack>,
    last_position: Option<StatedPosition>,
    /// The cycle of the last change of its position, if the radar was under way then.
    under_way_cycle: Option<Cycle>,
    /// Its position has stopped at once, and has not changed since.
    is_frozen: bool,
    /// While nothing has resolved a jump from a corroborated position: where the radar would be without
    /// its jumps, which follows its travel, and the cycle before the last one.
    pub displaced_from: Option<(Ecef, Cycle)>,
}

impl AlignmentState {
    pub fn restore(saved: &SavedCorrection) -> Self {
        let applied = saved.codes.map(Alignment::from_codes);
        Self {
            applied,
            boot: saved.boot,
            commanded: applied.filter(|_| saved.applied_since.is_none()),
            applied_since: saved.applied_since.unwrap_or_default(),
            gross_bias: saved.bias_codes.map(Alignment::from_codes),
            displaced_from: (saved.displaced_from)
                .map(|(position, cycle)| (GeoPoint::from(position).to_ecef(), cycle)),
            ..Self::default()
        }
    }

    pub fn restore_position(
        &mut self,
        boot: Boot,
        position: Ecef,
        cycle: Cycle,
        is_corroborated: bool,
    ) {
        self.boot = if self.boot == 0 { boot } else { self.boot };
        self.is_corroborated = is_corroborated;
        self.last_position =
            Some(StatedPosition { position, applied: self.applied, cycle, is_corroborated });
    }

    /// Returns `None` for a radar without a known error.
    pub fn to_saved_correction(&self, radar: NodeId) -> Option<SavedCorrection> {
        let correction = self.commanded.or(self.applied).filter(|_| !self.is_removing());
        let has_error = correction.or(self.gross_bias).or(self.suspected_error).is_some()
            || self.displaced_from.is_some();
        has_error.then(|| SavedCorrection {
            radar,
            boot: self.boot,
            applied_since: self.commanded.is_none().then_some(self.applied_since),
            codes: correction.map(Alignment::to_codes),
            bias_codes: self.gross_bias.map(Alignment::to_codes),
            displaced_from: (self.displaced_from)
                .map(|(position, cycle)| (position.to_geo_point().into(), cycle)),
        })
    }

    /// `bias` is the estimate of the bias solver.
    pub fn to_known_errors(&self, bias: Option<Alignment>) -> KnownErrors {
        let to_fixed = |position: Ecef, cycle| (position.to_geo_point().into(), cycle);
        let to_displacement = |((origin, cycle), last): (_, StatedPosition)| Displacement {
            origin: to_fixed(origin, cycle),
            stated: to_fixed(last.position, last.cycle),
        };
        let bias = self.gross_bias.or(bias.filter(|&bias| is_gross_correction(bias, 0.5)));
        KnownErrors {
            boot: self.boot,
            declared: self.declared,
            correction: self.commanded.or(self.applied).filter(|_| !self.is_removing()),
            bias: bias.filter(|_| !self.is_removing()),
            suspected_error: self.suspected_error,
            displacement: self.displaced_from.zip(self.last_position).map(to_displacement),
            range_sigma_m: self.range_bias.sigma_m,
            common_heading_cdeg: self.common_bias.heading_cdeg,
            common_offset_m: self.common_bias.offset_m,
        }
    }

    /// Takes over `errors`, which the radar has from another root merge, unless this one knows an
    /// error itself. Call it before `record_applied`, which handles a restart since `errors.boot`.
    pub fn adopt_known_errors(&mut self, errors: &KnownErrors) {
        if !errors.has_error() || self.is_removing() || self.to_known_errors(None).has_error() {
            return;
        }
        (self.boot, self.declared, self.applied) =
            (errors.boot, errors.declared, errors.correction);
        self.gross_bias = errors.bias.filter(|&bias| is_gross_correction(bias, 1.0));
        (self.adopted_bias, self.suspected_error) = (errors.bias, errors.suspected_error);
        self.range_bias.sigma_m = errors.range_sigma_m;
        self.common_bias = CommonBias {
            heading_cdeg: errors.common_heading_cdeg,
            offset_m: errors.common_offset_m,
        };
        self.adopt_displacement(errors);
    }

    /// Takes over the displacement in `errors`, unless other radars have confirmed a newer position,
    /// or the radar has declared its error since.
    pub fn adopt_displacement(&mut self, errors: &KnownErrors) {
        let Some(Displacement { origin, stated: (position, cycle) }) = errors.displacement else {
            return;
        };
        if errors.declared != self.declared
            || (self.last_position.is_some_and(|last| last.cycle > cycle) && self.is_corroborated)
        {
            return;
        }
        let [origin_position, position] =
            [origin.0, position].map(|it| GeoPoint::from(it).to_ecef());
        (self.displaced_from, self.is_corroborated) = (Some((origin_position, origin.1)), false);
        let applied = errors.correction;
        self.last_position =
            Some(StatedPosition { position, applied, cycle, is_corroborated: false });
    }

    /// Returns whether the radar counts as not watching, and may bind no new source.
    pub fn is_suspended(&self) -> bool {
        self.commanded.is_some() || self.jumping_since.is_some()
    }

    /// Returns whether the radar is known not to watch the area around its stated position.
    pub fn has_wrong_coverage(&self) -> bool {
        self.is_suspended() || self.measure_jump_m() > MAX_OFFSET_M
    }

    /// Returns the length of an unresolved jump of its position, or 0.
    pub fn measure_jump_m(&self) -> f64 {
        let jump = self.displaced_from.zip(self.last_position);
        jump.map_or(0.0, |((start, _), last)| start.distance_m(last.position))
    }

    /// Returns whether a jump in `cycle` is the effect of a change that is already recorded.
    pub fn expects_jumps(&self, cycle: Cycle) -> bool {
        cycle <= self.suspected_jump_cycle + SUSPECTED_JUMP_CYCLES
            || self.is_frozen
            || (!self.is_corroborated
                && (self.commanded.is_some() || cycle <= self.applied_since + MERGE_CYCLES))
    }

    pub fn has_recent_jump(&self, cycle: Cycle) -> bool {
        cycle <= self.suspected_jump_cycle + MAX_PREDICTION_CYCLES
    }

    /// Records that its tracks have jumped in `cycle`, and that `error` would move them back.
    pub fn suspect_jump(&mut self, error: Alignment, cycle: Cycle) {
        let mut sum = add_alignment(self.suspected_error, error);
        sum.heading_deg = libm::remainderf(sum.heading_deg, 360.0);
        self.suspected_error = is_gross_correction(sum, 1.0).then_some(sum);
        (self.jumping_since, self.jump_count, self.suspected_jump_cycle) = (None, 0, cycle);
        self.is_corroborated = false;
    }

    pub fn is_contradicted(&self) -> bool {
        self.suspected_error.or(self.pair_error).is_some()
            || self.range_bias.sigma_m > 0
            || self.is_remote
            || self.jumping_since.is_some()
            || self.displaced_from.is_some()
            || self.contradiction_cycles >= ALARM_DELAY_CYCLES
    }

    /// Returns the gross error that is known to be its own.
    pub fn get_misalignment(&self) -> Option<Alignment> {
        self.applied.or(self.gross_bias.filter(|_| self.pair_error.is_none()))
    }

    /// Returns whether the radar has yet to remove its correction.
    pub fn is_removing(&self) -> bool {
        self.commanded == Some(Alignment::default())
    }

    pub fn command_correction(&mut self, correction: Alignment) {
        // The radar and a restored root merge must have exactly the same value.
        let [heading_code, east_code, north_code] = correction.to_codes();
        // The radar must reset its bias also for a small correction, and acknowledges only a change.
        // An odd code is never that of no correction. `record_applied` then removes a small one.
        let correction = Alignment::from_codes([heading_code | 1, east_code, north_code]);
        let is_needed = is_gross_correction(correction, 0.5) || self.applied.is_none();
        self.replace_command(if is_needed { correction } else { Alignment::default() });
    }

    fn replace_command(&mut self, correction: Alignment) {
        self.commanded = Some(correction);
        (self.displaced_from, self.gross_bias, self.suspected_error) = (None, None, None);
        self.earlier_tracks.clear();
    }

    /// The tracks that the correction has displaced will jump back, which is no fault.
    pub fn remove_correction(&mut self) {
        self.command_correction(Alignment::default());
        self.is_corroborated = false;
    }

    /// Keeps `data` if it is in the present frame of the radar, for the test of a repair, or of a fault
    /// that no other radar would show.
    pub fn keep_earlier_track(&mut self, data: Option<TrackData>) {
        let is_alone = (self.is_corroborated || self.suspected_error.is_some())
            && self.agreement.shared_count < MIN_TRACK_COUNT;
        let is_corrected = self.applied.or(self.gross_bias).is_some();
        let Some(data) = data.filter(|_| is_corrected || is_alone) else { return };
        if data.cycle > self.applied_since + MERGE_CYCLES && self.commanded.is_none() {
            self.add_earlier_track(data);
        }
    }

    pub fn add_earlier_track(&mut self, data: TrackData) {
        self.earlier_tracks.truncate(MAX_EARLIER_TRACK_COUNT - 1);
        self.earlier_tracks.push_front(EarlierTrack {
            data,
            tested_cycles: 0,
            is_of_earlier_boot: false,
        });
    }

    /// Returns the earlier tracks that are recent enough to show a sudden fault in `cycle`.
    pub fn list_recent_tracks(&self, cycle: Cycle) -> impl Iterator<Item = &TrackData> {
        let tracks = self.earlier_tracks.iter().map(|track| &track.data);
        let first_cycle = (cycle - MAX_PREDICTION_CYCLES).max(self.suspected_jump_cycle + 1);
        tracks.filter(move |data| data.cycle >= first_cycle)
    }

    pub fn record_boot(&mut self, boot: Boot) {
        if std::mem::replace(&mut self.boot, boot) != boot {
            self.earlier_tracks.iter_mut().for_each(|track| track.is_of_earlier_boot = true);
            // A radar keeps no correction across a restart.
            (self.commanded, self.is_corroborated) = (self.commanded.or(self.applied), false);
            // The radar may have been repaired while it was off.
            let correction = self.commanded.filter(|&kept| is_gross_correction(kept, 0.5));
            let removal = correction.or(self.gross_bias).map(negate_alignment);
            self.suspected_error = self.suspected_error.or(removal);
        }
    }

    /// Forgets what a partition has restored from a picture that is older than the knowledge of `boot`.
    /// Unless the radar `states_errors`, a displacement remains, since its next position tests it.
    pub fn discard_inherited_state(&mut self, boot: Boot, states_errors: bool) {
        self.displaced_from.take_if(|_| states_errors);
        *self = Self {
            declared: self.declared,
            boot,
            displaced_from: self.displaced_from,
            last_position: self.displaced_from.and(self.last_position),
            has_outdated_estimate: true,
            ..Self::default()
        };
    }

    /// Starts afresh if `declared` differs from the last declaration, and returns whether it does.
    pub fn record_declaration(&mut self, declared: Option<Alignment>) -> bool {
        let declared = declared.map(|alignment| Alignment::from_codes(alignment.to_codes()));
        let has_changed = self.declared != declared;
        if has_changed {
            *self = Self { declared, boot: self.boot, ..Self::default() };
        }
        has_changed
    }

    /// Returns the gross error that its radar removes, as a correction or as a bias.
    pub fn get_total_correction(&self) -> Option<Alignment> {
        self.gross_bias.map(|bias| add_alignment(self.applied, bias)).or(self.applied)
    }

    /// Records that `boot` has corrected its list of `cycle` by `applied`.
    pub fn record_applied(&mut self, boot: Boot, applied: Option<Alignment>, cycle: Cycle) {
        self.record_boot(boot);
        let has_changed = std::mem::replace(&mut self.applied, applied) != applied;
        if self.commanded.take_if(|commanded| *commanded == applied.unwrap_or_default()).is_some() {
            (self.applied_since, self.jump_count) = (cycle, 0);
            self.fault_cycle = self.jumping_since.take().unwrap_or_default();
        } else if has_changed && (applied.is_some() || self.commanded.is_none()) {
            // Another root merge has commanded it, from newer data.
            (self.commanded, self.applied_since, self.is_corroborated) = (None, cycle, false);
            self.earlier_tracks.clear();
        }
        if applied.is_some_and(|applied| !is_gross_correction(applied, 0.5)) {
            self.commanded.get_or_insert_default();
        }
    }

    /// Records the corrected `position` of a working feed. Call it after `record_applied`.
    pub fn record_position(&mut self, position: Ecef, cycle: Cycle) {
        let stated = StatedPosition {
            position,
            applied: self.applied,
            cycle,
            is_corroborated: self.is_corroborated,
        };
        let Some(last) = self.last_position.replace(stated) else {
            self.displaced_from.take_if(|(origin, _)| stated.is_reachable_from(*origin, cycle));
            return;
        };
        let stationary_bias = self.gross_bias.filter(|_| self.under_way_cycle.is_none());
        if self.declared.is_none()
            && (stated.is_repair_of(last)
                || stationary_bias.is_some_and(|bias| stated.is_repair_of(last.include_bias(bias))))
        {
            self.remove_correction();
        } else if last.applied == self.applied {
            self.displaced_from = stated.update_displacement(last, self.displaced_from);
        }
        if position != last.position {
            if std::mem::take(&mut self.is_frozen) {
                self.suspected_jump_cycle = cycle;
            }
            let min_step_m = MIN_UNDER_WAY_SPEED_MPS * cycle.cycles_since(last.cycle) as f64;
            let is_under_way = last.applied == self.applied
                && position.distance_m(last.position) > min_step_m
                && stated.is_reachable_from(last.position, last.cycle);
            self.under_way_cycle = is_under_way.then_some(cycle);
        }
        // No vehicle stops at once. If its receiver has frozen, the next jump is a repair.
        let frozen_cycle =
            self.under_way_cycle.take_if(|last| *last + MAX_PREDICTION_CYCLES < cycle);
        self.is_frozen |= frozen_cycle.is_some();
        self.is_corroborated &=
            frozen_cycle.is_none() && cycle <= last.cycle + MAX_PREDICTION_CYCLES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_root_adopts_the_correction_and_restores_it_after_a_restart() {
        let correction = Some(Alignment { heading_deg: 90.0, offset_m: [0.0; 2] });
        let mut state = AlignmentState::default();
        state.record_applied(1, correction, Cycle(10));
        assert!(!state.is_suspended());
        state.record_applied(2, None, Cycle(20));
        assert_eq!(state.commanded, correction);
        state.record_applied(2, correction, Cycle(21));
        assert!(!state.is_suspended());
    }

    #[test]
    fn a_repeated_request_revives_no_displacement_that_a_declaration_has_cleared() {
        let create_position =
            |lat_e5| (trackmesh_types::FixedPoint { lat_e5, lon_e5: 0 }, Cycle(10));
        let displacement =
            Some(Displacement { origin: create_position(0), stated: create_position(50_000) });
        let mut state = AlignmentState::default();
        for _ in 0..2 {
            state.adopt_displacement(&KnownErrors { displacement, ..KnownErrors::default() });
            state.record_declaration(Some(Alignment::default()));
            assert_eq!(state.measure_jump_m(), 0.0);
        }
    }

    #[test]
    fn neither_clutter_nor_misses_alone_are_a_contradiction() {
        let is_contradiction = |shared_count, disputed_count, missed_count| {
            Agreement { shared_count, disputed_count, missed_count, missed_shared_count: 5 }
                .is_contradiction()
        };
        assert!(is_contradiction(10, 90, 100) && !is_contradiction(100, 1500, 1500));
        assert!(!is_contradiction(100, 5000, 10) && !is_contradiction(10, 2, 100));
    }
}
