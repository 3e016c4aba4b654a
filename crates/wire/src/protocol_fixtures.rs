//! Recorded messages, with which each crate tests that it still reads and writes protocol 1.

/// Panics if there is no fixture of `kind`.
pub fn list_protocol_fixtures(kind: &str) -> Vec<Vec<u8>> {
    let lines = include_str!("protocol-1.txt").lines().filter_map(|line| line.split_once(' '));
    let texts = lines.filter(|&(label, _)| label == kind).map(|(_, text)| text);
    let fixtures = Vec::from_iter(texts.map(|text| hex::decode(text).expect("it is hexadecimal")));
    assert!(!fixtures.is_empty(), "no fixture has the kind {kind}");
    fixtures
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterMessage, DecodeError, RadarMessage, Report, ReportDecoder};

    /// Returns the number of tracks of each report, and a checksum of all their positions and velocities.
    fn decode_reports<M: Report>(
        kind: &str,
        list_values: fn(&M) -> Vec<[f64; 4]>,
    ) -> (Vec<usize>, i64) {
        let mut decoder = ReportDecoder::<M>::default();
        let decode = |bytes: &Vec<u8>| decoder.decode(bytes).map(|message| list_values(&message));
        let reports: Result<Vec<_>, DecodeError> =
            list_protocol_fixtures(kind).iter().map(decode).collect();
        let reports = reports.unwrap();
        let values = reports.iter().flatten().flatten();
        (
            reports.iter().map(Vec::len).collect(),
            values.map(|value| (value * 10.0).round() as i64).sum(),
        )
    }

    #[test]
    fn the_reports_of_protocol_1_keep_their_tracks() {
        let radar = decode_reports("radar_report", |message: &RadarMessage| {
            let tracks = message.report.tracks.iter();
            tracks
                .map(|it| {
                    [it.position_m[0], it.position_m[1], it.velocity_mps[0], it.velocity_mps[1]]
                })
                .collect()
        });
        let cluster = decode_reports("cluster_report", |message: &ClusterMessage| {
            let estimates = message.report.tracks.iter().map(|track| &track.estimate);
            estimates
                .map(|it| {
                    [it.position_m[0], it.position_m[1], it.velocity_mps[0], it.velocity_mps[1]]
                })
                .collect()
        });
        assert_eq!(
            [radar, cluster],
            [(vec![21, 22, 22, 22], -9_719_887), (vec![20, 66, 6, 0], -10_079_336)]
        );
    }
}
