//! The message from a radar to a head.

use trackmesh_types::{
    Absence, Bias, BiasEstimate, Boot, Cycle, FixedPoint, RadarReport, ReportedTrack, Reporter,
    TrackKey,
};

use super::{
    codec::{Codec, Preamble},
    column::{
        Distribution, Scale, read_column, read_large, read_sorted, write_column, write_large,
        write_sorted,
    },
    fields::{
        decode_duration, decode_magnitude, encode_duration, encode_magnitude, read_ages,
        read_labels, write_ages, write_labels,
    },
    kinematics::{
        BaseRow, Kinematics, MinSigmas, VarianceCodes, find_min, read_kinds, read_values,
        write_kinds, write_values,
    },
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, decode_zigzag, encode_zigzag},
};

pub const RADAR_REPORT_TAG: u8 = 0xA0;

const ACCELERATION_UNIT_MPS2: f64 = 0.5;
/// A tracker smooths its noise, so a coarser step would hold a slow target at its prediction.
const MAX_STEP_SIGMA_M: f64 = 16.0;
const LOG_ERROR_SCALE_STEP: f32 = 1.0 / 32.0;
/// The resolution of heading in degrees, of east and north in metres, and of clock in seconds.
const BIAS_STEPS: [f32; 4] = [0.001, 0.25, 0.25, 0.001];

type Sigma = Scale<3>;

#[derive(Clone, Debug, PartialEq)]
pub struct RadarMessage {
    pub report: RadarReport,
    pub absences: Vec<Absence>,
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
        tracks: &[&ReportedTrack],
        predictions: &[BaseRow],
    ) {
        write_large(writer, self.report.reporter.boot.into());
        writer.write_exp_golomb(self.report.cycle.cycles_since(self.report.reporter.label_version));
        write_bias(writer, &self.report.bias);
        // No lag is negative, so its sign holds `is_realigned`, which is rare, at no cost.
        let lag_code = encode_duration(self.report.tracker_lag_s.max(0.0));
        writer.write_signed(if self.report.is_realigned { !lag_code } else { lag_code });
        writer.write_bits(self.report.has_slant_velocities.into(), 1);
        write_tracks(writer, tracks, predictions);
    }

    fn read_body(reader: &mut BitReader, preamble: Preamble) -> Result<Self, DecodeError> {
        let Preamble { id, origin, absences, predictions } = preamble;
        let reporter = Reporter {
            radar: id.sender,
            boot: read_large(reader)? as Boot,
            label_version: id.cycle - reader.read_exp_golomb()?,
        };
        let bias = read_bias(reader)?;
        let lag_code = reader.read_signed()?;
        let (tracker_lag_s, is_realigned) =
            (decode_duration(lag_code.max(!lag_code)), lag_code < 0);
        let has_slant_velocities = reader.read_bits(1)? != 0;
        let tracks = read_tracks(reader, &predictions)?;
        Ok(Self {
            report: RadarReport {
                cycle: id.cycle,
                reporter,
                origin,
                bias,
                tracker_lag_s,
                has_slant_velocities,
                is_realigned,
                tracks,
            },
            absences,
        })
    }
}

fn write_bias(writer: &mut BitWriter, estimate: &BiasEstimate) {
    let flatten =
        |bias: Bias| [bias.heading_deg, bias.position_m[0], bias.position_m[1], bias.clock_s];
    for ((mean, sigma), step) in
        flatten(estimate.mean).into_iter().zip(flatten(estimate.sigma)).zip(BIAS_STEPS)
    {
        writer.write_rice(encode_zigzag((mean / step).round() as i64), 4);
        writer.write_bits(Sigma::encode((sigma / step).into()).clamp(0, 127) as u64, 7);
    }
    for log_scale in estimate.log_error_scale {
        writer.write_signed((log_scale / LOG_ERROR_SCALE_STEP).round() as i64);
    }
}

fn read_bias(reader: &mut BitReader) -> Result<BiasEstimate, DecodeError> {
    let (mut means, mut sigmas) = ([0.0; 4], [0.0; 4]);
    for (index, step) in BIAS_STEPS.into_iter().enumerate() {
        means[index] = decode_zigzag(reader.read_rice(4)?).clamp(-1 << 24, 1 << 24) as f32 * step;
        sigmas[index] = Sigma::decode(reader.read_bits(7)? as i64) as f32 * step;
    }
    let [mean, sigma] = [means, sigmas].map(|[heading_deg, east, north, clock_s]| Bias {
        heading_deg,
        position_m: [east, north],
        clock_s,
    });
    let mut read_scale =
        || reader.read_signed().map(|code| code.clamp(-128, 128) as f32 * LOG_ERROR_SCALE_STEP);
    Ok(BiasEstimate { mean, sigma, log_error_scale: [read_scale()?, read_scale()?] })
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

/// Writes the labels that the base lacks, the unlabelled numbers, and the tentative rows.
fn write_keys(writer: &mut BitWriter, tracks: &[&ReportedTrack], predicted_count: usize) {
    let (labelled, unlabelled) =
        tracks.split_at(tracks.partition_point(|track| track.key.get_label().is_some()));
    let list_numbers = |tracks: &[&ReportedTrack]| -> Vec<_> {
        (0..).zip(tracks).filter_map(|(row, track)| Some((row, track.key.get_number()?))).collect()
    };
    write_labels(writer, labelled[predicted_count..].iter().filter_map(|t| t.key.get_label()));
    write_sorted(writer, list_numbers(unlabelled).into_iter().map(|(_, number)| number.into()));
    let tentative = list_numbers(labelled);
    write_sorted(writer, tentative.iter().map(|&(row, _)| row));
    write_column(writer, Distribution::Uniform, tentative.iter().map(|&(_, number)| number.into()));
}

fn read_keys(
    reader: &mut BitReader,
    predictions: &[BaseRow],
) -> Result<Vec<TrackKey>, DecodeError> {
    let labels = predictions.iter().map(|row| row.label).chain(read_labels(reader)?);
    let mut keys: Vec<TrackKey> = labels.map(TrackKey::Labelled).collect();
    keys.extend(read_sorted(reader)?.into_iter().map(|number| TrackKey::Unlabelled(number as u16)));
    let rows = read_sorted(reader)?;
    for (&row, number) in rows.iter().zip(read_column(reader, Distribution::Uniform, rows.len())?) {
        let Some(&TrackKey::Labelled(label)) = keys.get(row as usize) else {
            return Err(DecodeError::InvalidField("tentative row"));
        };
        keys[row as usize] = TrackKey::Tentative(label, number as u16);
    }
    Ok(keys)
}

fn write_tracks(writer: &mut BitWriter, tracks: &[&ReportedTrack], predictions: &[BaseRow]) {
    write_keys(writer, tracks, predictions.len());
    let with_altitude = || tracks.iter().filter(|track| track.altitude_m.is_some());
    let sigmas = MinSigmas {
        position_m: find_min(
            tracks.iter().map(|track| track.range_sigma_m.min(track.cross_range_sigma_m)),
        )
        .min(MAX_STEP_SIGMA_M),
        velocity_mps: find_min(tracks.iter().map(|track| track.velocity_sigma_mps)),
        altitude_m: find_min(with_altitude().map(|track| track.altitude_sigma_m)),
    };
    let rows: Vec<_> = tracks.iter().map(|track| RadarMessage::get_kinematics(track)).collect();
    write_kinds(writer, &rows, predictions.len());
    write_values(writer, &rows, predictions, &sigmas, |_| [1.0; 2]);
    let durations = tracks.iter().map(|track| encode_duration(track.prediction_s));
    write_column(writer, Distribution::Uniform, durations);
    let accelerations = tracks
        .iter()
        .map(|track| encode_magnitude(track.acceleration_mps2, ACCELERATION_UNIT_MPS2));
    write_column(writer, Distribution::Geometric, accelerations);
    write_ages(writer, tracks.iter().map(|track| (0, track.ages)));
    let model = CrossRangeModel::fit(tracks);
    writer.write_bits(model.floor_code as u64, 12);
    writer.write_bits(model.slope_code as u64, 12);
    let ratios = tracks
        .iter()
        .map(|track| track.cross_range_sigma_m / model.predict_sigma_m(track.position_m));
    Sigma::write_column(writer, ratios);
    Sigma::write_column(writer, tracks.iter().map(|track| track.range_sigma_m));
    Sigma::write_column(writer, tracks.iter().map(|track| track.velocity_sigma_mps));
    Sigma::write_column(writer, with_altitude().map(|track| track.altitude_sigma_m));
}

fn read_tracks(
    reader: &mut BitReader,
    predictions: &[BaseRow],
) -> Result<Vec<ReportedTrack>, DecodeError> {
    let keys = read_keys(reader, predictions)?;
    let mut rows = read_kinds(reader, predictions, keys.len() - predictions.len())?;
    read_values(reader, &mut rows, predictions.len(), |_| [1.0; 2])?;
    let durations = read_column(reader, Distribution::Uniform, keys.len())?;
    let accelerations = read_column(reader, Distribution::Geometric, keys.len())?;
    let ages = read_ages(reader, &vec![0; keys.len()])?;
    let mut read_code = || reader.read_bits(12).map(|bits| (bits as i64) << 52 >> 52);
    let model = CrossRangeModel { floor_code: read_code()?, slope_code: read_code()? };
    let cross_range_ratios = Sigma::read_column(reader, keys.len())?;
    let range_sigmas = Sigma::read_column(reader, keys.len())?;
    let velocity_sigmas = Sigma::read_column(reader, keys.len())?;
    let altitude_count = rows.iter().filter(|row| row.altitude_m.is_some()).count();
    let mut altitude_sigmas = Sigma::read_column(reader, altitude_count)?.into_iter();
    let tracks = rows.iter().enumerate().map(|(index, row)| ReportedTrack {
        key: keys[index],
        domain: row.domain,
        position_m: row.position_m,
        velocity_mps: row.velocity_mps,
        altitude_m: row.altitude_m,
        prediction_s: decode_duration(durations[index]),
        acceleration_mps2: decode_magnitude(accelerations[index], ACCELERATION_UNIT_MPS2),
        is_steady: row.is_steady,
        ages: ages[index],
        range_sigma_m: range_sigmas[index],
        cross_range_sigma_m: cross_range_ratios[index] * model.predict_sigma_m(row.position_m),
        velocity_sigma_mps: velocity_sigmas[index],
        altitude_sigma_m: row.altitude_m.and_then(|_| altitude_sigmas.next()).unwrap_or(1.0),
    });
    Ok(tracks.collect())
}
