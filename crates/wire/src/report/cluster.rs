//! The message from a head to the root merge.

use trackmesh_types::{
    Absence, ClusterReport, ClusterTrack, Covariance, Cycle, Domain, Estimate, FixedPoint, TrackKey,
};

use super::{
    codec::{Codec, Preamble},
    column::{Distribution, Scale, read_column_into, write_column},
    constants::Constants,
    fields::{
        decode_duration, decode_magnitude, encode_duration, encode_magnitude, read_labels,
        write_labels,
    },
    kinematics::{
        BaseRow, Kinematics, MinSigmas, RowSource, StepFactors, VarianceCodes, find_min,
        read_kinds, read_values, write_kinds, write_values,
    },
    members::{find_row_source, read_members, write_members},
    row_count::read_row_count,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

pub const CLUSTER_REPORT_TAG: u8 = 0xB0;

/// The two shape terms of a covariance lie in the unit disc, and have this many steps per unit.
const SHAPE_STEP_COUNT: f64 = 5.0;
const MAX_ROUND_SHAPE_CODE: u16 = 2;
const MAX_ECCENTRICITY: f64 = 0.9;

/// Steps of velocity and altitude are up to a whole sigma, twice those of position. Rounding adds
/// at most 8% to their variance.
const COARSE_STEP_FACTOR: f64 = 2.0;

/// A larger variance is mostly that of a bias, which does not change from one cycle to the next. A
/// step that followed it would round the new observation away.
const MAX_STEP_SIGMA_M: f64 = 8.0;

/// These steps follow the sigmas of their row, up to this multiple of the smallest in the message.
/// A sigma beyond that is mostly an allowance for a manoeuvre, and overstates the usual error.
const MAX_STEP_FACTOR: f64 = 2.5;

/// The codes by which a variance of a fused row may fall and rise before it is sent. Its sigma is then
/// stated up to 30% too large, or 16% too small.
const FUSED_DEADBAND: [i32; 2] = [3, 2];

const SHARED_SIGMA_UNIT_M: f64 = 8.0;

/// The indexes in `VarianceCodes` of the codes that are no variance of position or velocity.
const SHARED_CODE_INDEX: usize = 4;
const AGE_CODE_INDEX: usize = 5;
/// `is_altitude_inferred` with an altitude, and `has_slant_velocity` without one.
const SLANT_CODE_INDEX: usize = 6;
const ALTITUDE_CODE_INDEX: usize = 7;
/// Those of the variances of position, velocity and altitude.
const SIGMA_CODE_INDICES: [usize; 3] = [0, 3, ALTITUDE_CODE_INDEX];

type Variance = Scale<2>;

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct ClusterMessage {
    pub report: ClusterReport,
    /// Those of the radars, except for the coasting sources of labels that have other data.
    pub absences: Vec<Absence>,
    /// No picture waits for its rows.
    pub is_deferred: bool,
}

impl From<ClusterReport> for ClusterMessage {
    fn from(report: ClusterReport) -> Self {
        Self { report, absences: Vec::new(), is_deferred: false }
    }
}

impl Codec for ClusterMessage {
    type Track = ClusterTrack;
    const TAG: u8 = CLUSTER_REPORT_TAG;

    fn get_cycle(&self) -> Cycle {
        self.report.cycle
    }

    fn get_origin(&self) -> FixedPoint {
        self.report.origin
    }

    fn get_tracks(&self) -> &[ClusterTrack] {
        &self.report.tracks
    }

    fn get_absences(&self) -> &[Absence] {
        &self.absences
    }

    fn get_key(track: &ClusterTrack) -> TrackKey {
        match (track.label, track.members.first().and_then(|member| member.number)) {
            (Some(label), None) => TrackKey::Labelled(label),
            (Some(label), Some(number)) => TrackKey::Tentative(label, number),
            (None, _) => TrackKey::Unlabelled(0),
        }
    }

    fn count_members(track: &ClusterTrack) -> usize {
        track.members.len()
    }

    fn get_source(track: &ClusterTrack) -> RowSource {
        find_row_source(&track.members).unwrap_or_default()
    }

    fn get_kinematics(track: &ClusterTrack) -> Kinematics {
        let Estimate { domain, position_m, velocity_mps, altitude_m, is_steady, .. } =
            track.estimate;
        Kinematics { domain, position_m, velocity_mps, altitude_m, is_steady }
    }

    fn get_variance_codes(track: &ClusterTrack) -> VarianceCodes {
        let Estimate { position_covariance: covariance, altitude_m, .. } = track.estimate;
        let mean = compute_mean_variance(covariance);
        // The offset rounds toward a circle, which keeps the minor axis from vanishing.
        let quantize_shape =
            |term: f64| (term / mean * SHAPE_STEP_COUNT + 0.25f64.copysign(term)) as i16;
        [
            Variance::encode(mean) as i16,
            quantize_shape((covariance.xx - covariance.yy) / 2.0),
            quantize_shape(covariance.xy),
            Variance::encode(track.estimate.velocity_variance) as i16,
            encode_magnitude(track.estimate.shared_sigma_m, SHARED_SIGMA_UNIT_M) as i16,
            encode_duration(track.estimate.observation_age_s) as i16,
            altitude_m
                .map_or(track.estimate.has_slant_velocity, |_| track.estimate.is_altitude_inferred)
                .into(),
            altitude_m.map_or(0, |_| Variance::encode(track.estimate.altitude_variance) as i16),
        ]
    }

    fn write_body(
        &self,
        writer: &mut BitWriter,
        constants: &mut Constants,
        tracks: &[&ClusterTrack],
        predictions: &[BaseRow],
    ) -> Option<Vec<Kinematics>> {
        writer.write_bool(self.is_deferred);
        write_labels(writer, tracks[predictions.len()..].iter().filter_map(|track| track.label));
        writer.write_exp_golomb(tracks.iter().filter(|track| track.label.is_none()).count() as u64);
        write_estimates(writer, constants, tracks, predictions);
        write_members(writer, self.report.cycle, tracks, predictions);
        None
    }

    fn read_body(
        reader: &mut BitReader,
        constants: &mut Constants,
        preamble: Preamble,
    ) -> Result<Self, DecodeError> {
        let Preamble { id, origin, absences, predictions } = preamble;
        let is_deferred = reader.read_bool()?;
        let new_labels = read_labels(reader)?;
        let row_count = predictions.len() + new_labels.len() + read_row_count(reader)?;
        let estimates = read_estimates(reader, constants, &predictions, row_count)?;
        let member_lists = read_members(reader, id.cycle, row_count, &predictions)?;
        let mut labels = predictions.iter().map(|row| row.label).chain(new_labels);
        let tracks = (estimates.zip(member_lists))
            .map(|(estimate, members)| ClusterTrack { label: labels.next(), estimate, members })
            .collect();
        Ok(Self {
            report: ClusterReport { cycle: id.cycle, origin, tracks },
            absences,
            is_deferred,
        })
    }
}

fn compute_mean_variance(covariance: Covariance) -> f64 {
    (covariance.xx + covariance.yy) / 2.0
}

/// Returns each column of variance codes: the index of the code, and the rows that have it.
fn list_variance_columns(
    rows: &[Kinematics],
    predicted_count: usize,
) -> impl Iterator<Item = (usize, impl Iterator<Item = usize> + Clone)> {
    [0..predicted_count, predicted_count..rows.len()].into_iter().flat_map(move |group| {
        (0..=ALTITUDE_CODE_INDEX).map(move |code_index| {
            let has_code = move |&index: &usize| match code_index {
                SLANT_CODE_INDEX => rows[index].domain != Domain::Surface,
                ALTITUDE_CODE_INDEX => rows[index].altitude_m.is_some(),
                _ => true,
            };
            (code_index, group.clone().filter(has_code))
        })
    })
}

fn write_estimates(
    writer: &mut BitWriter,
    constants: &mut Constants,
    tracks: &[&ClusterTrack],
    predictions: &[BaseRow],
) {
    let estimates = || tracks.iter().map(|track| &track.estimate);
    let altitude_variances =
        estimates().filter_map(|estimate| estimate.altitude_m.map(|_| estimate.altitude_variance));
    let sigmas = MinSigmas {
        position_m: find_min(
            estimates().map(|estimate| compute_mean_variance(estimate.position_covariance)),
        )
        .sqrt()
        .min(MAX_STEP_SIGMA_M),
        velocity_mps: find_min(estimates().map(|estimate| estimate.velocity_variance)).sqrt()
            * COARSE_STEP_FACTOR,
        altitude_m: find_min(altitude_variances).sqrt() * COARSE_STEP_FACTOR,
    };
    let mut rows: Vec<_> =
        tracks.iter().map(|track| ClusterMessage::get_kinematics(track)).collect();
    write_kinds(writer, &rows, predictions.len());
    let mut codes: Vec<_> =
        tracks.iter().map(|track| ClusterMessage::get_variance_codes(track)).collect();
    for ((codes, row), track) in codes.iter_mut().zip(predictions).zip(tracks) {
        keep_similar_codes(codes, row.variance_codes, track.members.is_empty());
    }
    for (code_index, indices) in list_variance_columns(&rows, predictions.len()) {
        let compute_residual = |index: usize| {
            let predicted = predictions.get(index).map_or(0, |row| row.variance_codes[code_index]);
            i64::from(codes[index][code_index]) - i64::from(predicted)
        };
        write_column(writer, Distribution::Peaked, indices.map(compute_residual));
    }
    let get_factors = fit_step_factors(&rows, &codes);
    write_values(writer, constants, &mut rows, predictions, &sigmas, get_factors);
}

/// Returns the factors of a row by its index: its sigmas over the smallest ones among `rows`.
fn fit_step_factors<'a>(
    rows: &[Kinematics],
    codes: &'a [VarianceCodes],
) -> impl Fn(usize) -> StepFactors + use<'a> {
    let [_, code_indices @ ..] = SIGMA_CODE_INDICES;
    let min_variances = code_indices.map(|code_index| {
        let has_code = |(row, _): &(&Kinematics, _)| {
            code_index != ALTITUDE_CODE_INDEX || row.altitude_m.is_some()
        };
        let row_codes = rows.iter().zip(codes).filter(has_code).map(|(_, codes)| codes[code_index]);
        Variance::decode(row_codes.min().unwrap_or(0).into())
    });
    move |index| {
        [0, 1].map(|field| {
            let variance = Variance::decode(codes[index][code_indices[field]].into());
            (variance / min_variances[field]).sqrt().min(MAX_STEP_FACTOR)
        })
    }
}

/// Replaces each code that is near its prediction by the prediction. Variances flicker with
/// the radars that arrive in time, and their changes would take a quarter of a report.
fn keep_similar_codes(codes: &mut VarianceCodes, predicted: VarianceCodes, is_fused: bool) {
    // One step of a shape term can double the minor axis of a flat ellipse.
    let is_round = |codes: &VarianceCodes| {
        codes[1].unsigned_abs().max(codes[2].unsigned_abs()) <= MAX_ROUND_SHAPE_CODE
    };
    let may_keep_shape = is_round(codes) && is_round(&predicted);
    for (index, (code, predicted)) in codes.iter_mut().zip(predicted).enumerate() {
        let [max_fall, max_rise] = match index {
            1 | 2 => [may_keep_shape.into(); 2],
            AGE_CODE_INDEX | SLANT_CODE_INDEX => [0; 2],
            _ if is_fused && SIGMA_CODE_INDICES.contains(&index) => FUSED_DEADBAND,
            _ => [1; 2],
        };
        if (-max_fall..=max_rise).contains(&(i32::from(*code) - i32::from(predicted))) {
            *code = predicted;
        }
    }
}

fn read_estimates(
    reader: &mut BitReader,
    constants: &mut Constants,
    predictions: &[BaseRow],
    row_count: usize,
) -> Result<impl Iterator<Item = Estimate> + use<>, DecodeError> {
    let mut rows = read_kinds(reader, predictions, row_count - predictions.len())?;
    let mut codes = Vec::with_capacity(row_count);
    codes.extend(predictions.iter().map(|row| row.variance_codes));
    codes.resize(row_count, VarianceCodes::default());
    let mut residuals = Vec::with_capacity(row_count);
    for (code_index, indices) in list_variance_columns(&rows, predictions.len()) {
        read_column_into(reader, Distribution::Peaked, indices.clone().count(), &mut residuals)?;
        for (index, &residual) in indices.zip(&residuals) {
            codes[index][code_index] = codes[index][code_index].wrapping_add(residual as i16);
        }
    }
    let get_factors = fit_step_factors(&rows, &codes);
    read_values(reader, constants, &mut rows, predictions.len(), get_factors)?;
    Ok(rows.into_iter().zip(codes).map(|(row, codes)| build_estimate(row, codes)))
}

fn build_estimate(row: Kinematics, codes: VarianceCodes) -> Estimate {
    let [mean, velocity_variance, altitude_variance] =
        SIGMA_CODE_INDICES.map(|index| Variance::decode(codes[index].into()));
    let [difference, cross_term] = [1, 2].map(|index| f64::from(codes[index]) / SHAPE_STEP_COUNT);
    let eccentricity = (difference * difference + cross_term * cross_term).sqrt();
    let scale = mean * (MAX_ECCENTRICITY / eccentricity).min(1.0);
    Estimate {
        domain: row.domain,
        position_m: row.position_m,
        velocity_mps: row.velocity_mps,
        altitude_m: row.altitude_m,
        position_covariance: Covariance {
            xx: mean + scale * difference,
            xy: scale * cross_term,
            yy: mean - scale * difference,
        },
        velocity_variance,
        altitude_variance,
        shared_sigma_m: decode_magnitude(codes[SHARED_CODE_INDEX].into(), SHARED_SIGMA_UNIT_M),
        observation_age_s: decode_duration(codes[AGE_CODE_INDEX].into()),
        is_altitude_inferred: row.altitude_m.is_some() && codes[SLANT_CODE_INDEX] != 0,
        has_slant_velocity: row.altitude_m.is_none() && codes[SLANT_CODE_INDEX] != 0,
        is_steady: row.is_steady,
    }
}
