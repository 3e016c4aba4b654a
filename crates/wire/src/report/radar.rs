//! The message from a radar to a head.

use trackmesh_types::{
    Bias, BiasEstimate, NodeId, RadarReport, ReportedTrack, Reporter, TrackId, TrackKey,
};

use super::{
    column::{Distribution, Scale, read_column, read_sorted, write_column, write_sorted},
    get_key_value,
    kinematics::{
        Kinematics, MinSigmas, find_min, read_altitude_scales, read_kinematics, write_kinematics,
    },
    read_header, read_labels, sort_labels, split_into_messages, write_header, write_labels,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, decode_zigzag, encode_zigzag},
};

pub const RADAR_REPORT_TAG: u8 = 0xA0;

const PREDICTION_STEP_S: f64 = 0.25;
const MAX_PREDICTION_S: f64 = 600.0;
/// The resolution of heading in degrees, of east and north in metres, and of clock in seconds.
const BIAS_STEPS: [f32; 4] = [0.001, 0.25, 0.25, 0.001];

type Sigma = Scale<3>;

#[derive(Clone, Debug, PartialEq)]
pub struct RadarMessage {
    pub report: RadarReport,
    /// The labels of the local tracks that ended in this cycle.
    pub ended_labels: Vec<TrackId>,
}

/// Returns messages of at most `max_bytes` that together hold `report` and `ended_labels`.
pub fn encode_radar_report(
    mut report: RadarReport,
    ended_labels: &[TrackId],
    max_bytes: usize,
) -> Vec<Vec<u8>> {
    report.tracks.sort_unstable_by_key(|track| track.key);
    split_into_messages(
        &report.tracks,
        &sort_labels(ended_labels),
        max_bytes,
        |_, tracks, ended_labels| {
            let mut writer = write_header(RADAR_REPORT_TAG, report.cycle, report.origin);
            writer.write_bits(report.reporter.radar.0.into(), 16);
            writer.write_exp_golomb(report.reporter.boot.into());
            writer.write_exp_golomb(report.cycle.cycles_since(report.reporter.label_version));
            write_bias(&mut writer, &report.bias);
            write_labels(&mut writer, ended_labels.iter().copied());
            write_tracks(&mut writer, tracks);
            writer.finish()
        },
    )
}

pub fn decode_radar_message(bytes: &[u8]) -> Result<RadarMessage, DecodeError> {
    let reader = &mut BitReader::new(bytes);
    let (cycle, origin) = read_header(RADAR_REPORT_TAG, reader)?;
    let reporter = Reporter {
        radar: NodeId(reader.read_bits(16)? as u16),
        boot: reader.read_integer("boot")?,
        label_version: cycle - reader.read_exp_golomb()?,
    };
    let bias = read_bias(reader)?;
    let ended_labels = read_labels(reader)?;
    let report = RadarReport { cycle, reporter, origin, bias, tracks: read_tracks(reader)? };
    Ok(RadarMessage { report, ended_labels })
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
    Ok(BiasEstimate { mean, sigma })
}

/// The cross-range sigma of an ordinary radar: in proportion to the range, above a floor.
/// Tracks store only their ratio to it, which takes no bits if the model fits.
struct CrossRangeModel {
    floor_code: i64,
    slope_code: i64,
}

impl CrossRangeModel {
    fn fit(tracks: &[ReportedTrack]) -> Self {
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

/// `tracks` are sorted by key, so the labelled ones come first.
fn write_tracks(writer: &mut BitWriter, tracks: &[ReportedTrack]) {
    let labelled_count = tracks.partition_point(|track| matches!(track.key, TrackKey::Labelled(_)));
    for group in [&tracks[..labelled_count], &tracks[labelled_count..]] {
        write_sorted(writer, group.iter().map(|track| get_key_value(track.key)));
    }
    let with_altitude = || tracks.iter().filter(|track| track.altitude_m.is_some());
    let sigmas = MinSigmas {
        position_m: find_min(
            tracks.iter().map(|track| track.range_sigma_m.min(track.cross_range_sigma_m)),
        ),
        velocity_mps: find_min(tracks.iter().map(|track| track.velocity_sigma_mps)),
        altitude_m: find_min(with_altitude().map(|track| track.altitude_sigma_m)),
    };
    let to_row = |&ReportedTrack { domain, position_m, velocity_mps, altitude_m, .. }| Kinematics {
        domain,
        position_m,
        velocity_mps,
        altitude_m,
    };
    write_kinematics(writer, &tracks.iter().map(to_row).collect::<Vec<_>>(), &sigmas);
    let predictions =
        tracks.iter().map(|track| (track.prediction_s / PREDICTION_STEP_S).round() as i64);
    write_column(writer, Distribution::Uniform, predictions);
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

fn read_tracks(reader: &mut BitReader) -> Result<Vec<ReportedTrack>, DecodeError> {
    let mut keys: Vec<TrackKey> =
        read_labels(reader)?.into_iter().map(TrackKey::Labelled).collect();
    keys.extend(read_sorted(reader)?.into_iter().map(|number| TrackKey::Unlabelled(number as u16)));
    let rows = read_kinematics(reader, keys.len())?;
    let predictions = read_column(reader, Distribution::Uniform, keys.len())?;
    let mut read_code = || reader.read_bits(12).map(|bits| (bits as i64) << 52 >> 52);
    let model = CrossRangeModel { floor_code: read_code()?, slope_code: read_code()? };
    let cross_range_ratios = Sigma::read_column(reader, keys.len())?;
    let range_sigmas = Sigma::read_column(reader, keys.len())?;
    let velocity_sigmas = Sigma::read_column(reader, keys.len())?;
    let altitude_sigmas = read_altitude_scales::<3>(reader, &rows)?;
    let tracks = rows.iter().enumerate().map(|(index, row)| ReportedTrack {
        key: keys[index],
        domain: row.domain,
        position_m: row.position_m,
        velocity_mps: row.velocity_mps,
        altitude_m: row.altitude_m,
        prediction_s: (predictions[index] as f64 * PREDICTION_STEP_S)
            .clamp(-MAX_PREDICTION_S, MAX_PREDICTION_S),
        range_sigma_m: range_sigmas[index],
        cross_range_sigma_m: cross_range_ratios[index] * model.predict_sigma_m(row.position_m),
        velocity_sigma_mps: velocity_sigmas[index],
        altitude_sigma_m: altitude_sigmas[index],
    });
    Ok(tracks.collect())
}
