//! The message from a radar to a head.

use trackmesh_types::{
    Absence, Boot, Cycle, FixedPoint, RadarReport, ReportedTrack, Reporter, TrackKey, TrackNumber,
};

use super::{
    bias::{decode_bias, encode_bias},
    codec::{Codec, Preamble},
    column::{Distribution, Scale, read_column, read_sorted, write_column, write_sorted},
    constants::Constants,
    fields::{
        decode_duration, decode_magnitude, encode_duration, encode_magnitude, read_ages,
        read_labels, write_ages, write_labels,
    },
    kinematics::{
        BaseRow, Kinematics, MinSigmas, RowSource, VarianceCodes, find_min, read_kinds,
        read_values, write_kinds, write_values,
    },
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

pub const RADAR_REPORT_TAG: u8 = 0xA0;

const ACCELERATION_UNIT_MPS2: f64 = 0.5;
/// A tracker smooths its noise, so a coarser step would hold a slow target at its prediction.
const MAX_STEP_SIGMA_M: f64 = 16.0;

type Sigma = Scale<3>;

#[derive(Clone, Debug, PartialEq)]
pub struct RadarMessage {
    pub report: RadarReport,
    pub absences: Vec<Absence>,
    /// Its tracks are redundant sources, for which no picture waits.
    pub is_deferred: bool,
}

impl From<RadarReport> for RadarMessage {
    fn from(report: RadarReport) -> Self {
        Self { report, absences: Vec::new(), is_deferred: false }
    }
}

impl Codec for RadarMessage {
    type Track = ReportedTrack;
    const TAG: u8 = RADAR_REPORT_TAG;

    fn get_cycle(&self) -> Cycle {
        self.report.cycle
    }

    fn get_origin(&self) -> FixedPoint {
        self.report.origin
    }

    fn get_tracks(&self) -> &[ReportedTrack] {
        &self.report.tracks
    }

    fn get_absences(&self) -> &[Absence] {
        &self.absences
    }

    fn get_key(track: &ReportedTrack) -> TrackKey {
        track.key
    }

    fn get_source(track: &ReportedTrack) -> RowSource {
        RowSource { radar: None, number: track.key.get_number() }
    }

    fn get_kinematics(track: &ReportedTrack) -> Kinematics {
        let ReportedTrack { domain, position_m, velocity_mps, altitude_m, is_steady, .. } = *track;
        Kinematics { domain, position_m, velocity_mps, altitude_m, is_steady }
    }

    /// The sigmas of a radar are nearly constant, and need no prediction.
    fn get_variance_codes(_: &ReportedTrack) -> VarianceCodes {
        VarianceCodes::default()
    }

    fn write_body(
        &self,
        writer: &mut BitWriter,
        constants: &mut Constants,
        tracks: &[&ReportedTrack],
        predictions: &[BaseRow],
    ) -> Option<Vec<Kinematics>> {
        let RadarReport { cycle, reporter, has_slant_velocities, is_realigned, .. } = self.report;
        constants.write_group(writer, [reporter.boot.into()]);
        let lag_code = encode_duration(self.report.tracker_lag_s.max(0.0));
        constants.write_group(writer, [lag_code, has_slant_velocities.into(), is_realigned.into()]);
        writer.write_bool(self.is_deferred);
        writer.write_exp_golomb(cycle.cycles_since(reporter.label_version));
        let (mean_codes, error_codes) = encode_bias(&self.report.bias);
        constants.write_group(writer, mean_codes);
        constants.write_group(writer, error_codes);
        Some(write_tracks(writer, constants, tracks, predictions))
    }

    fn read_body(
        reader: &mut BitReader,
        constants: &mut Constants,
        preamble: Preamble,
    ) -> Result<Self, DecodeError> {
        let Preamble { id, origin, absences, predictions } = preamble;
        let [boot] = constants.read_group(reader)?;
        let [lag_code, slant_flag, realigned_flag] = constants.read_group(reader)?;
        let is_deferred = reader.read_bool()?;
        let label_version = id.cycle - reader.read_exp_golomb()?;
        let reporter = Reporter { radar: id.sender, boot: boot as Boot, label_version };
        let bias = decode_bias((constants.read_group(reader)?, constants.read_group(reader)?));
        let tracks = read_tracks(reader, constants, &predictions)?;
        Ok(Self {
            report: RadarReport {
                cycle: id.cycle,
                reporter,
                origin,
                bias,
                tracker_lag_s: decode_duration(lag_code.max(0)),
                has_slant_velocities: slant_flag != 0,
                is_realigned: realigned_flag != 0,
                tracks,
            },
            absences,
            is_deferred,
        })
    }
}

/// The cross-range sigma of an ordinary radar: in proportion to the range, above a floor.
/// Tracks store only their ratio to it, which takes no bits if the model fits.
struct CrossRangeModel {
    floor_code: i64,
    slope_code: i64,
}

impl CrossRangeModel {
    fn fit(tracks: &[&ReportedTrack]) -> Self {
        let slopes = tracks
            .iter()
            .map(|track| track.cross_range_sigma_m / compute_range_m(track.position_m));
        Self {
            floor_code: Scale::<6>::encode(find_min(
                tracks.iter().map(|track| track.cross_range_sigma_m),
            )),
            slope_code: Scale::<6>::encode(find_min(slopes)),
        }
    }

    fn predict_sigma_m(&self, position_m: [f64; 2]) -> f64 {
        let proportional = Scale::<6>::decode(self.slope_code) * compute_range_m(position_m);
        proportional.max(Scale::<6>::decode(self.floor_code))
    }
}

fn compute_range_m([east, north]: [f64; 2]) -> f64 {
    (east * east + north * north).sqrt()
}

/// Writes the labels that the base lacks, the unlabelled numbers, and the tentative numbers that differ
/// from those in the base.
fn write_keys(writer: &mut BitWriter, tracks: &[&ReportedTrack], predictions: &[BaseRow]) {
    let (labelled, unlabelled) =
        tracks.split_at(tracks.partition_point(|track| track.key.get_label().is_some()));
    write_labels(writer, labelled[predictions.len()..].iter().filter_map(|t| t.key.get_label()));
    write_sorted(writer, unlabelled.iter().filter_map(|t| t.key.get_number()).map(u64::from));
    let changes = labelled.iter().enumerate().filter(|&(index, track)| {
        track.key.get_number() != predictions.get(index).and_then(|row| row.source.number)
    });
    write_sorted(writer, changes.clone().map(|(index, _)| index as u64));
    let codes = changes.map(|(_, track)| track.key.get_number().map_or(-1, i64::from));
    write_column(writer, Distribution::Uniform, codes);
}

fn read_keys(
    reader: &mut BitReader,
    predictions: &[BaseRow],
) -> Result<Vec<TrackKey>, DecodeError> {
    let create_key = |label, number: Option<TrackNumber>| {
        number.map_or(TrackKey::Labelled(label), |number| TrackKey::Tentative(label, number))
    };
    let (labels, numbers) = (read_labels(reader)?, read_sorted(reader)?);
    let mut keys = Vec::with_capacity(predictions.len() + labels.len() + numbers.len());
    keys.extend(predictions.iter().map(|row| create_key(row.label, row.source.number)));
    keys.extend(labels.into_iter().map(TrackKey::Labelled));
    keys.extend(numbers.into_iter().map(|number| TrackKey::Unlabelled(number as u16)));
    let rows = read_sorted(reader)?;
    for (&row, number) in rows.iter().zip(read_column(reader, Distribution::Uniform, rows.len())?) {
        let label = keys.get(row as usize).and_then(|key| key.get_label());
        let label = label.ok_or(DecodeError::InvalidField("tentative row"))?;
        keys[row as usize] = create_key(label, number.try_into().ok());
    }
    Ok(keys)
}

/// Returns the kinematics of `tracks` as they decode.
fn write_tracks(
    writer: &mut BitWriter,
    constants: &mut Constants,
    tracks: &[&ReportedTrack],
    predictions: &[BaseRow],
) -> Vec<Kinematics> {
    write_keys(writer, tracks, predictions);
    let with_altitude = || tracks.iter().filter(|track| track.altitude_m.is_some());
    let sigmas = MinSigmas {
        position_m: find_min(
            tracks.iter().map(|track| track.range_sigma_m.min(track.cross_range_sigma_m)),
        )
        .min(MAX_STEP_SIGMA_M),
        velocity_mps: find_min(tracks.iter().map(|track| track.velocity_sigma_mps)),
        altitude_m: find_min(with_altitude().map(|track| track.altitude_sigma_m)),
    };
    let mut rows: Vec<_> = tracks.iter().map(|track| RadarMessage::get_kinematics(track)).collect();
    write_kinds(writer, &rows, predictions.len());
    write_values(writer, constants, &mut rows, predictions, &sigmas, |_| [1.0; 2]);
    let durations = tracks.iter().map(|track| encode_duration(track.prediction_s));
    write_column(writer, Distribution::Uniform, durations);
    let accelerations = tracks
        .iter()
        .map(|track| encode_magnitude(track.acceleration_mps2, ACCELERATION_UNIT_MPS2));
    write_column(writer, Distribution::Geometric, accelerations);
    write_ages(writer, tracks.iter().map(|track| (0, track.ages)));
    let model = CrossRangeModel::fit(tracks);
    constants.write_group(writer, [model.floor_code]);
    constants.write_group(writer, [model.slope_code]);
    let ratios = tracks
        .iter()
        .map(|track| track.cross_range_sigma_m / model.predict_sigma_m(track.position_m));
    Sigma::write_column(writer, ratios);
    write_sigmas(writer, constants, tracks.iter().map(|track| track.range_sigma_m));
    write_sigmas(writer, constants, tracks.iter().map(|track| track.velocity_sigma_mps));
    write_sigmas(writer, constants, with_altitude().map(|track| track.altitude_sigma_m));
    let redundant_rows = (0..tracks.len() as u64).filter(|&row| tracks[row as usize].is_redundant);
    let has_redundant_rows = redundant_rows.clone().next().is_some();
    writer.write_bool(has_redundant_rows);
    if has_redundant_rows {
        write_sorted(writer, redundant_rows);
    }
    rows
}

/// Writes the smallest of `sigmas` as a constant, and each of them as its excess over that.
fn write_sigmas(
    writer: &mut BitWriter,
    constants: &mut Constants,
    sigmas: impl Iterator<Item = f64> + Clone,
) {
    let min_code = sigmas.clone().map(Sigma::encode).min().unwrap_or(0);
    constants.write_group(writer, [min_code]);
    write_column(writer, Distribution::Peaked, sigmas.map(|sigma| Sigma::encode(sigma) - min_code));
}

fn read_sigmas(
    reader: &mut BitReader,
    constants: &mut Constants,
    row_count: usize,
) -> Result<Vec<f64>, DecodeError> {
    let [min_code] = constants.read_group(reader)?;
    let excesses = read_column(reader, Distribution::Peaked, row_count)?.into_iter();
    Ok(excesses.map(|excess| Sigma::decode(min_code.saturating_add(excess))).collect())
}

fn read_tracks(
    reader: &mut BitReader,
    constants: &mut Constants,
    predictions: &[BaseRow],
) -> Result<Vec<ReportedTrack>, DecodeError> {
    let keys = read_keys(reader, predictions)?;
    let mut rows = read_kinds(reader, predictions, keys.len() - predictions.len())?;
    read_values(reader, constants, &mut rows, predictions.len(), |_| [1.0; 2])?;
    let durations = read_column(reader, Distribution::Uniform, keys.len())?;
    let accelerations = read_column(reader, Distribution::Geometric, keys.len())?;
    let ages = read_ages(reader, &vec![0; keys.len()])?;
    let ([floor_code], [slope_code]) =
        (constants.read_group(reader)?, constants.read_group(reader)?);
    let model = CrossRangeModel { floor_code, slope_code };
    let cross_range_ratios = Sigma::read_column(reader, keys.len())?;
    let range_sigmas = read_sigmas(reader, constants, keys.len())?;
    let velocity_sigmas = read_sigmas(reader, constants, keys.len())?;
    let altitude_count = rows.iter().filter(|row| row.altitude_m.is_some()).count();
    let mut altitude_sigmas = read_sigmas(reader, constants, altitude_count)?.into_iter();
    // Release c7adeaa omits a flag that is `false`.
    let has_redundant_rows = reader.count_remaining_bits() > 0 && reader.read_bool()?;
    let redundant_rows = if has_redundant_rows { read_sorted(reader)? } else { Vec::new() };
    let tracks = rows.iter().enumerate().map(|(index, row)| ReportedTrack {
        key: keys[index],
        domain: row.domain,
        position_m: row.position_m,
        velocity_mps: row.velocity_mps,
        altitude_m: row.altitude_m,
        prediction_s: decode_duration(durations[index]),
        acceleration_mps2: decode_magnitude(accelerations[index], ACCELERATION_UNIT_MPS2),
        is_steady: row.is_steady,
        is_redundant: redundant_rows.binary_search(&(index as u64)).is_ok(),
        ages: ages[index],
        range_sigma_m: range_sigmas[index],
        cross_range_sigma_m: cross_range_ratios[index] * model.predict_sigma_m(row.position_m),
        velocity_sigma_mps: velocity_sigmas[index],
        altitude_sigma_m: row.altitude_m.and_then(|_| altitude_sigmas.next()).unwrap_or(1.0),
    });
    Ok(tracks.collect())
}
