//! AIS and ADS-B receivers, from their bytes to the reports.

use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{clock::TimeBase, transponder::TransponderInput};
use trackmesh_types::GeoPoint;

use crate::{
    sensors::{START_TIME, create_chunk},
    steps::{NEXT_SECOND, decode_interval_s, join_hex_steps, join_steps, split_steps},
};

/// Returns the number of reports. `complete` adds what a fuzzer cannot guess to each payload.
fn run_receiver(format: TransponderFormat, input: &[u8], complete: fn(&[u8]) -> Vec<u8>) -> usize {
    let mut receiver = TransponderInput::new(format, TimeBase::default());
    let (mut now, mut report_count) = (START_TIME, 0);
    for (control, bytes) in split_steps(input) {
        now = now.add_seconds(decode_interval_s(control));
        let _ = receiver.add_chunk(now, create_chunk(control, &complete(bytes)));
        for report in receiver.take_reports() {
            let position = report.fix.map(|fix| GeoPoint::from(fix.position));
            assert!(position.is_none_or(|position| position.is_valid()), "{position:?}");
            report_count += 1;
        }
    }
    report_count
}

pub fn list_cat021_seeds() -> Vec<Vec<u8>> {
    vec![join_hex_steps(&["15001cc5190308000100200000c00000478a31a8bf00052807c74000"; 2])]
}

pub fn feed_cat021(input: &[u8]) -> usize {
    let formats = [TransponderFormat::Cat021, TransponderFormat::LegacyCat021];
    formats.into_iter().map(|format| run_receiver(format, input, <[u8]>::to_vec)).sum()
}

pub fn list_ais_seeds() -> Vec<Vec<u8>> {
    let sentences = [
        "!AIVDM,1,1,,A,15MrVH0000KH<:V:NtBLoqFP2H9:,0*",
        "\\c:1800057600*55\\!AIVDM,1,1,,B,15MrVH0000KH<:V:NtBLoqFP2H9:,0*,1800057601",
        "!AIVDM,2,1,1,A,55?MbV02;H;s<HtKR20EHE:0@T4@Dn2222222216L961O5Gf0NSQEp6ClRp8,0*",
        "!AIVDM,2,2,1,A,88888888880,2*",
        "!AIVDM,1,1,,A,E>jFJ0dQ00000000000000000000:C;PB1T8000000vP00,4*",
    ];
    vec![join_steps(sentences.map(|sentence| (NEXT_SECOND, sentence)))]
}

/// Inserts the checksum after the first `*` that follows a `!`, and ends the line.
fn complete_sentence(bytes: &[u8]) -> Vec<u8> {
    let start = bytes.iter().position(|&byte| byte == b'!').map_or(0, |index| index + 1);
    let Some(length) = bytes[start..].iter().position(|&byte| byte == b'*') else {
        return bytes.to_vec();
    };
    let checksum = bytes[start..][..length].iter().fold(0, |sum, byte| sum ^ byte);
    let (head, tail) = bytes.split_at(start + length + 1);
    [head, format!("{checksum:02X}").as_bytes(), tail, b"\r\n"].concat()
}

pub fn feed_ais(input: &[u8]) -> usize {
    run_receiver(TransponderFormat::Ais, input, complete_sentence)
}

pub fn list_base_station_seeds() -> Vec<Vec<u8>> {
    let lines = [
        "MSG,1,1,1,47A001,1,,,,,SAS123,,,,,,,,,,,\n",
        "MSG,3,1,1,47A001,1,2027/01/16,00:00:01.000,2027/01/16,00:00:01.000,,3000,,,63.0,4.0,,,0,0,0,0\n",
        "MSG,4,1,1,47A001,1,,,,,,,400,90.0,,,64,,,,,\n",
        "MSG,6,1,1,47A001,1,,,,,,,,,,,,7700,0,-1,0,0\n",
    ];
    vec![join_steps(lines.map(|line| (NEXT_SECOND, line)))]
}

pub fn feed_base_station(input: &[u8]) -> usize {
    run_receiver(TransponderFormat::BaseStation, input, <[u8]>::to_vec)
}
