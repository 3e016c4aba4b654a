//! The message from a head to the root merge.

use trackmesh_types::{
    Claim, ClusterReport, ClusterTrack, Covariance, Cycle, Estimate, FixedPoint, NodeId, Reporter,
    TrackId, TrackKey, TrackNumber,
};

use super::{
    MAX_ROW_COUNT,
    base::{BaseRow, VarianceCodes},
    codec::{Codec, Preamble},
    column::{Distribution, Scale, read_column, read_sorted, write_column, write_sorted},
    kinematics::{Kinematics, MinSigmas, find_min, read_kinematics, write_kinematics},
    read_labels, read_row_count, write_labels,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, count_significant_bits},
};

pub const CLUSTER_REPORT_TAG: u8 = 0xB0;

/// The two shape terms of a covariance lie in the unit disc, and have this many steps per unit.
const SHAPE_STEP_COUNT: f64 = 5.0;
const MAX_ROUND_SHAPE_CODE: u16 = 2;
const MAX_ECCENTRICITY: f64 = 0.9;

/// Steps of velocity and altitude are up to a whole sigma, twice those of position. Rounding adds
/// at most 8% to their variance.
const COARSE_STEP_FACTOR: f64 = 2.0;

const ALTITUDE_CODE_INDEX: usize = 4;

type Variance = Scale<2>;

#[derive(Clone, Debug, PartialEq)]
pub struct ClusterMessage {
    pub report: ClusterReport,
    /// Labels of which the head has seen an end and no track, so the root need not wait for them.
    pub ended_labels: Vec<TrackId>,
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

    fn get_ended_labels(&self) -> &[TrackId] {
        &self.ended_labels
    }

    fn get_key(track: &ClusterTrack) -> TrackKey {
        track.label.map_or(TrackKey::Unlabelled(0), TrackKey::Labelled)
    }

    fn get_kinematics(track: &ClusterTrack) -> Kinematics {
        let Estimate { domain, position_m, velocity_mps, altitude_m, .. } = track.estimate;
        Kinematics { domain, position_m, velocity_mps, altitude_m }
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
            altitude_m.map_or(0, |_| Variance::encode(track.estimate.altitude_variance) as i16),
        ]
    }

    fn write_body(
        &self,
        writer: &mut BitWriter,
        tracks: &[&ClusterTrack],
        predictions: &[BaseRow],
    ) {
        write_labels(writer, tracks[predictions.len()..].iter().filter_map(|track| track.label));
        writer.write_exp_golomb(tracks.iter().filter(|track| track.label.is_none()).count() as u64);
        write_estimates(writer, tracks, predictions);
        write_claims(writer, self.report.cycle, tracks);
    }

    fn read_body(reader: &mut BitReader, preamble: Preamble) -> Result<Self, DecodeError> {
        let Preamble { id, origin, ended_labels, predictions } = preamble;
        let labels = predictions.iter().map(|row| row.label).chain(read_labels(reader)?);
        let labels: Vec<_> = labels.map(Some).chain(vec![None; read_row_count(reader)?]).collect();
        let estimates = read_estimates(reader, &predictions, labels.len())?;
        let claim_lists = read_claims(reader, id.cycle, labels.len())?;
        let tracks = (labels.into_iter().zip(estimates).zip(claim_lists))
            .map(|((label, estimate), claims)| ClusterTrack { label, estimate, claims })
            .collect();
        Ok(Self { report: ClusterReport { cycle: id.cycle, origin, tracks }, ended_labels })
    }
}

fn compute_mean_variance(covariance: Covariance) -> f64 {
    (covariance.xx + covariance.yy) / 2.0
}

/// Returns each column of variance codes: the index of the code, and the rows that have it.
fn list_variance_columns(
    rows: &[Kinematics],
    predicted_count: usize,
) -> impl Iterator<Item = (usize, Vec<usize>)> {
    [0..predicted_count, predicted_count..rows.len()].into_iter().flat_map(move |group| {
        (0..=ALTITUDE_CODE_INDEX).map(move |code_index| {
            let has_code = |&index: &usize| {
                code_index != ALTITUDE_CODE_INDEX || rows[index].altitude_m.is_some()
            };
            (code_index, group.clone().filter(has_code).collect())
        })
    })
}

fn write_estimates(writer: &mut BitWriter, tracks: &[&ClusterTrack], predictions: &[BaseRow]) {
    let estimates = || tracks.iter().map(|track| &track.estimate);
    let altitude_variances =
        estimates().filter_map(|estimate| estimate.altitude_m.map(|_| estimate.altitude_variance));
    let sigmas = MinSigmas {
        position_m: find_min(
            estimates().map(|estimate| compute_mean_variance(estimate.position_covariance)),
        )
        .sqrt(),
        velocity_mps: find_min(estimates().map(|estimate| estimate.velocity_variance)).sqrt()
            * COARSE_STEP_FACTOR,
        altitude_m: find_min(altitude_variances).sqrt() * COARSE_STEP_FACTOR,
    };
    let rows: Vec<_> = tracks.iter().map(|track| ClusterMessage::get_kinematics(track)).collect();
    write_kinematics(writer, &rows, predictions, &sigmas);
    let mut codes: Vec<_> =
        tracks.iter().map(|track| ClusterMessage::get_variance_codes(track)).collect();
    for (codes, row) in codes.iter_mut().zip(predictions) {
        keep_similar_codes(codes, row.variance_codes);
    }
    for (code_index, indices) in list_variance_columns(&rows, predictions.len()) {
        let compute_residual = |index: usize| {
            let predicted = predictions.get(index).map_or(0, |row| row.variance_codes[code_index]);
            i64::from(codes[index][code_index]) - i64::from(predicted)
        };
        write_column(writer, Distribution::Peaked, indices.into_iter().map(compute_residual));
    }
}

/// Replaces each code that is one step from its prediction by the prediction. Variances flicker with
/// the radars that arrive in time, and their changes would take a quarter of a report.
fn keep_similar_codes(codes: &mut VarianceCodes, predicted: VarianceCodes) {
    // One step of a shape term can double the minor axis of a flat ellipse.
    let is_round = |codes: &VarianceCodes| {
        codes[1].unsigned_abs().max(codes[2].unsigned_abs()) <= MAX_ROUND_SHAPE_CODE
    };
    let may_keep_shape = is_round(codes) && is_round(&predicted);
    for (index, (code, predicted)) in codes.iter_mut().zip(predicted).enumerate() {
        if code.abs_diff(predicted) <= 1 && (may_keep_shape || !matches!(index, 1 | 2)) {
            *code = predicted;
        }
    }
}

fn read_estimates(
    reader: &mut BitReader,
    predictions: &[BaseRow],
    row_count: usize,
) -> Result<Vec<Estimate>, DecodeError> {
    let rows = read_kinematics(reader, predictions, row_count - predictions.len())?;
    let mut codes: Vec<VarianceCodes> = predictions.iter().map(|row| row.variance_codes).collect();
    codes.resize(row_count, VarianceCodes::default());
    for (code_index, indices) in list_variance_columns(&rows, predictions.len()) {
        for (&index, residual) in
            indices.iter().zip(read_column(reader, Distribution::Peaked, indices.len())?)
        {
            codes[index][code_index] = codes[index][code_index].wrapping_add(residual as i16);
        }
    }
    Ok(rows.into_iter().zip(codes).map(|(row, codes)| build_estimate(row, codes)).collect())
}

fn build_estimate(row: Kinematics, codes: VarianceCodes) -> Estimate {
    let [mean, velocity_variance, altitude_variance] =
        [0, 3, ALTITUDE_CODE_INDEX].map(|index| Variance::decode(codes[index].into()));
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
    }
}

/// Writes a table of the distinct reporters, then each claim as an index into it and a key.
///
/// An index is the cyclic gap from the previous one. The track numbers of a reporter share a width.
fn write_claims(writer: &mut BitWriter, cycle: Cycle, tracks: &[&ClusterTrack]) {
    let claims = || tracks.iter().flat_map(|track| &track.claims);
    let mut reporters: Vec<Reporter> = claims().map(|claim| claim.reporter).collect();
    reporters.sort_unstable();
    reporters.dedup();
    write_sorted(writer, reporters.iter().map(|reporter| reporter.radar.0.into()));
    write_column(
        writer,
        Distribution::Geometric,
        reporters.iter().map(|reporter| reporter.boot.into()),
    );
    let version_lags =
        reporters.iter().map(|reporter| cycle.cycles_since(reporter.label_version) as i64);
    write_column(writer, Distribution::Geometric, version_lags);
    write_column(
        writer,
        Distribution::Geometric,
        tracks.iter().map(|track| track.claims.len() as i64),
    );
    let indices: Vec<usize> =
        claims().map(|claim| reporters.partition_point(|other| *other < claim.reporter)).collect();
    let previous_indices = std::iter::once(&0).chain(&indices);
    let gaps = (indices.iter().zip(previous_indices)).map(|(index, previous)| {
        ((index + reporters.len() - previous - 1) % reporters.len()) as i64
    });
    write_column(writer, Distribution::Geometric, gaps);
    let mut widths = vec![0; reporters.len()];
    for (claim, &index) in claims().zip(&indices) {
        if let TrackKey::Unlabelled(number) = claim.key {
            widths[index] = count_significant_bits(number.into()).max(widths[index]);
        }
    }
    write_column(writer, Distribution::Peaked, widths.iter().map(|&width| width.into()));
    let kinds = claims().map(|claim| matches!(claim.key, TrackKey::Labelled(_)).into());
    write_column(writer, Distribution::Geometric, kinds);
    for (claim, &index) in claims().zip(&indices) {
        match claim.key {
            TrackKey::Labelled(label) => writer.write_exp_golomb(label.0),
            TrackKey::Unlabelled(number) => writer.write_bits(number.into(), widths[index]),
        }
    }
}

fn read_claims(
    reader: &mut BitReader,
    cycle: Cycle,
    row_count: usize,
) -> Result<Vec<Vec<Claim>>, DecodeError> {
    let radars = read_sorted(reader)?;
    let boots = read_column(reader, Distribution::Geometric, radars.len())?;
    let version_lags = read_column(reader, Distribution::Geometric, radars.len())?;
    let claim_counts = read_column(reader, Distribution::Geometric, row_count)?;
    let total_count =
        claim_counts.iter().fold(0usize, |sum, &count| sum.saturating_add(count as usize));
    if total_count > MAX_ROW_COUNT {
        return Err(DecodeError::InvalidField("claim count"));
    }
    let gaps = read_column(reader, Distribution::Geometric, total_count)?;
    let widths = read_column(reader, Distribution::Peaked, radars.len())?;
    let kinds = read_column(reader, Distribution::Geometric, total_count)?;
    if gaps.iter().any(|&gap| gap as u64 >= radars.len() as u64) {
        return Err(DecodeError::InvalidField("reporter index"));
    }
    if widths.iter().any(|&width| width as u64 > TrackNumber::BITS.into()) {
        return Err(DecodeError::InvalidField("track number width"));
    }
    let mut rows = gaps.into_iter().zip(kinds);
    let mut index = 0;
    let mut read_claim = |(gap, kind): (i64, i64)| {
        index = (index + gap as usize + 1) % radars.len();
        let radar = NodeId(radars[index] as u16);
        let reporter = Reporter {
            radar,
            boot: boots[index] as u32,
            label_version: cycle - version_lags[index] as u64,
        };
        let key = if kind != 0 {
            TrackKey::Labelled(TrackId(reader.read_exp_golomb()?))
        } else {
            TrackKey::Unlabelled(reader.read_bits(widths[index] as u32)? as TrackNumber)
        };
        Ok(Claim { reporter, key })
    };
    (claim_counts.into_iter())
        .map(|count| rows.by_ref().take(count as usize).map(&mut read_claim).collect())
        .collect()
}
