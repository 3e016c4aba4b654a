//! The message from a head to the root merge.

use trackmesh_types::{
    Claim, ClusterReport, ClusterTrack, Covariance, Cycle, Estimate, NodeId, Reporter, TrackId,
    TrackKey,
};

use super::{
    MAX_ROW_COUNT,
    column::{Distribution, Scale, read_column, read_sorted, write_column, write_sorted},
    get_key_value,
    kinematics::{
        Kinematics, MinSigmas, find_min, read_altitude_scales, read_kinematics, write_kinematics,
    },
    read_header, read_labels, read_row_count, sort_labels, split_into_messages, write_header,
    write_labels,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

pub const CLUSTER_REPORT_TAG: u8 = 0xB0;

/// The two shape terms of a covariance lie in the unit disc, and have this many steps per unit.
const SHAPE_STEP_COUNT: f64 = 5.0;
const MAX_ECCENTRICITY: f64 = 0.95;

type Variance = Scale<2>;

#[derive(Clone, Debug, PartialEq)]
pub struct ClusterMessage {
    /// Counts the messages of one head and cycle, so that the root can drop a duplicate.
    pub sequence: u32,
    pub report: ClusterReport,
    /// Labels of which the head has seen an end and no track, so the root need not wait for them.
    pub ended_labels: Vec<TrackId>,
}

/// Returns messages of at most `max_bytes`, numbered from `first_sequence`.
pub fn encode_cluster_report(
    mut report: ClusterReport,
    ended_labels: &[TrackId],
    first_sequence: u32,
    max_bytes: usize,
) -> Vec<Vec<u8>> {
    report.tracks.sort_by_key(|track| track.label);
    split_into_messages(
        &report.tracks,
        &sort_labels(ended_labels),
        max_bytes,
        |index, tracks, ended_labels| {
            let mut writer = write_header(CLUSTER_REPORT_TAG, report.cycle, report.origin);
            writer.write_exp_golomb(u64::from(first_sequence) + index as u64);
            write_labels(&mut writer, ended_labels.iter().copied());
            writer.write_exp_golomb(tracks.partition_point(|track| track.label.is_none()) as u64);
            write_labels(&mut writer, tracks.iter().filter_map(|track| track.label));
            write_estimates(&mut writer, tracks);
            write_claims(&mut writer, report.cycle, tracks);
            writer.finish()
        },
    )
}

pub fn decode_cluster_message(bytes: &[u8]) -> Result<ClusterMessage, DecodeError> {
    let reader = &mut BitReader::new(bytes);
    let (cycle, origin) = read_header(CLUSTER_REPORT_TAG, reader)?;
    let sequence = reader.read_integer("sequence")?;
    let ended_labels = read_labels(reader)?;
    let mut labels = vec![None; read_row_count(reader)?];
    labels.extend(read_labels(reader)?.into_iter().map(Some));
    let estimates = read_estimates(reader, labels.len())?;
    let claim_lists = read_claims(reader, cycle, labels.len())?;
    let tracks = (labels.into_iter().zip(estimates).zip(claim_lists))
        .map(|((label, estimate), claims)| ClusterTrack { label, estimate, claims })
        .collect();
    Ok(ClusterMessage { sequence, report: ClusterReport { cycle, origin, tracks }, ended_labels })
}

fn compute_mean_variance(covariance: Covariance) -> f64 {
    (covariance.xx + covariance.yy) / 2.0
}

fn write_estimates(writer: &mut BitWriter, tracks: &[ClusterTrack]) {
    let estimates = || tracks.iter().map(|track| &track.estimate);
    let covariances = || estimates().map(|estimate| estimate.position_covariance);
    let velocity_variances = || estimates().map(|estimate| estimate.velocity_variance);
    let altitude_variances = || {
        estimates().filter_map(|estimate| estimate.altitude_m.map(|_| estimate.altitude_variance))
    };
    let sigmas = MinSigmas {
        position_m: find_min(covariances().map(compute_mean_variance)).sqrt(),
        velocity_mps: find_min(velocity_variances()).sqrt(),
        altitude_m: find_min(altitude_variances()).sqrt(),
    };
    let to_row = |&Estimate { domain, position_m, velocity_mps, altitude_m, .. }| Kinematics {
        domain,
        position_m,
        velocity_mps,
        altitude_m,
    };
    write_kinematics(writer, &estimates().map(to_row).collect::<Vec<_>>(), &sigmas);
    Variance::write_column(writer, covariances().map(compute_mean_variance));
    let shape_terms: [fn(Covariance) -> f64; 2] = [|c| (c.xx - c.yy) / 2.0, |c| c.xy];
    for get_term in shape_terms {
        // Truncation makes the ellipse rounder, so the minor axis is never understated by it.
        let quantize = |covariance| {
            (get_term(covariance) / compute_mean_variance(covariance) * SHAPE_STEP_COUNT) as i64
        };
        write_column(writer, Distribution::Peaked, covariances().map(quantize));
    }
    Variance::write_column(writer, velocity_variances());
    Variance::write_column(writer, altitude_variances());
}

fn read_estimates(reader: &mut BitReader, row_count: usize) -> Result<Vec<Estimate>, DecodeError> {
    let rows = read_kinematics(reader, row_count)?;
    let mean_variances = Variance::read_column(reader, row_count)?;
    let differences = read_column(reader, Distribution::Peaked, row_count)?;
    let cross_terms = read_column(reader, Distribution::Peaked, row_count)?;
    let velocity_variances = Variance::read_column(reader, row_count)?;
    let altitude_variances = read_altitude_scales::<2>(reader, &rows)?;
    let estimates = rows.iter().enumerate().map(|(index, row)| {
        let [difference, cross_term] =
            [differences[index], cross_terms[index]].map(|code| code as f64 / SHAPE_STEP_COUNT);
        let eccentricity = (difference * difference + cross_term * cross_term).sqrt();
        let mean = mean_variances[index];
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
            velocity_variance: velocity_variances[index],
            altitude_variance: altitude_variances[index],
        }
    });
    Ok(estimates.collect())
}

/// Writes a table of the distinct reporters, then each claim as an index into it and a key.
fn write_claims(writer: &mut BitWriter, cycle: Cycle, tracks: &[ClusterTrack]) {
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
    let indices =
        claims().map(|claim| reporters.partition_point(|other| *other < claim.reporter) as i64);
    write_column(writer, Distribution::Uniform, indices);
    for claim in claims() {
        let is_labelled = matches!(claim.key, TrackKey::Labelled(_));
        writer.write_bool(is_labelled);
        if is_labelled {
            writer.write_exp_golomb(get_key_value(claim.key));
        } else {
            writer.write_bits(get_key_value(claim.key), 16);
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
    let mut indices = read_column(reader, Distribution::Uniform, total_count)?.into_iter();
    let mut read_claim = |index: i64| {
        let index = index as usize;
        let radar =
            NodeId(*radars.get(index).ok_or(DecodeError::InvalidField("reporter index"))? as u16);
        let reporter = Reporter {
            radar,
            boot: boots[index] as u32,
            label_version: cycle - version_lags[index] as u64,
        };
        let key = if reader.read_bool()? {
            TrackKey::Labelled(TrackId(reader.read_exp_golomb()?))
        } else {
            TrackKey::Unlabelled(reader.read_bits(16)? as u16)
        };
        Ok(Claim { reporter, key })
    };
    (claim_counts.into_iter())
        .map(|count| indices.by_ref().take(count as usize).map(&mut read_claim).collect())
        .collect()
}
