//! The local tracks that the rows of a head's message name.

use rustc_hash::FxHashMap;
use trackmesh_types::{ClusterTrack, Cycle, Member, NodeId, Reporter, SourceAges, TrackNumber};

use super::{
    column::{Distribution, read_column, read_sorted, write_column, write_sorted},
    fields::{read_ages, write_ages},
    kinematics::{BaseRow, RowSource},
    row_count::MAX_ROW_COUNT,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, count_significant_bits},
};

/// Returns `None` unless `members` are those of a fused row, or one source that is neither new nor coasting.
pub fn find_row_source(members: &[Member]) -> Option<RowSource> {
    match *members {
        [] => Some(RowSource::default()),
        [Member { reporter, number, ages }] if ages == SourceAges::default() => {
            Some(RowSource { radar: Some((reporter.radar, reporter.boot)), number })
        }
        _ => None,
    }
}

/// Writes which rows repeat the source of their base row, the label versions of those, and the members
/// of the others.
pub fn write_members(
    writer: &mut BitWriter,
    cycle: Cycle,
    tracks: &[&ClusterTrack],
    predictions: &[BaseRow],
) {
    let (mut versions, mut others) = (FxHashMap::default(), Vec::new());
    let mut repeat_flags = Vec::with_capacity(predictions.len());
    for (&track, row) in tracks.iter().zip(predictions) {
        let is_repeat = find_row_source(&track.members) == Some(row.source)
            && track.members.iter().all(|&Member { reporter, .. }| {
                *versions.entry(reporter.radar).or_insert(reporter.label_version)
                    == reporter.label_version
            });
        others.extend((!is_repeat).then_some(track));
        repeat_flags.push(i64::from(!is_repeat));
    }
    write_column(writer, Distribution::Geometric, repeat_flags.into_iter());
    let mut versions = Vec::from_iter(versions);
    versions.sort_unstable();
    let lags = versions.into_iter().map(|(_, version)| cycle.cycles_since(version) as i64);
    write_column(writer, Distribution::Geometric, lags);
    others.extend(&tracks[predictions.len()..]);
    if !others.is_empty() {
        write_member_lists(writer, cycle, &others);
    }
}

/// Returns the members of each of `row_count` rows.
pub fn read_members<'a>(
    reader: &mut BitReader,
    cycle: Cycle,
    row_count: usize,
    predictions: &'a [BaseRow],
) -> Result<impl Iterator<Item = Vec<Member>> + use<'a>, DecodeError> {
    let flags = read_column(reader, Distribution::Geometric, predictions.len())?;
    let (mut lags, mut other_count) = (FxHashMap::default(), row_count);
    for (row, _) in predictions.iter().zip(&flags).filter(|&(_, &flag)| flag == 0) {
        other_count -= 1;
        if let Some((radar, _)) = row.source.radar {
            lags.insert(radar, 0);
        }
    }
    let mut radars = Vec::from_iter(lags.keys().copied());
    radars.sort_unstable();
    let values = read_column(reader, Distribution::Geometric, radars.len())?;
    lags.extend(radars.into_iter().zip(values));
    let mut others = match other_count {
        0 => Vec::new(),
        other_count => read_member_lists(reader, cycle, other_count)?,
    }
    .into_iter();
    Ok((0..row_count).map(move |index| match flags.get(index) {
        Some(0) => {
            let RowSource { radar, number } = predictions[index].source;
            radar.map_or_else(Vec::new, |(radar, boot)| {
                let reporter = Reporter { radar, boot, label_version: cycle - lags[&radar] as u64 };
                vec![Member { reporter, number, ages: SourceAges::default() }]
            })
        }
        _ => others.next().unwrap_or_default(),
    }))
}

/// Writes a table of the distinct reporters, then each member as an index into it and a number.
///
/// An index is the cyclic gap from the previous one. The track numbers of a reporter share a width.
fn write_member_lists(writer: &mut BitWriter, cycle: Cycle, tracks: &[&ClusterTrack]) {
    let members = || tracks.iter().flat_map(|track| &track.members);
    let mut reporters: Vec<Reporter> = members().map(|member| member.reporter).collect();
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
        tracks.iter().map(|track| track.members.len() as i64),
    );
    let indices: Vec<usize> = members()
        .map(|member| reporters.partition_point(|other| *other < member.reporter))
        .collect();
    let previous_indices = std::iter::once(&0).chain(&indices);
    let gaps = (indices.iter().zip(previous_indices)).map(|(index, previous)| {
        ((index + reporters.len() - previous - 1) % reporters.len()) as i64
    });
    write_column(writer, Distribution::Geometric, gaps);
    let mut widths = vec![0; reporters.len()];
    for (member, &index) in members().zip(&indices) {
        if let Some(number) = member.number {
            widths[index] = count_significant_bits(number.into()).max(widths[index]);
        }
    }
    write_column(writer, Distribution::Peaked, widths.iter().map(|&width| width.into()));
    let flags = members().map(|member| member.number.is_none().into());
    write_column(writer, Distribution::Geometric, flags);
    write_ages(writer, indices.iter().zip(members()).map(|(&index, m)| (index as u64, m.ages)));
    for (member, &index) in members().zip(&indices) {
        if let Some(number) = member.number {
            writer.write_bits(number.into(), widths[index]);
        }
    }
}

fn read_member_lists(
    reader: &mut BitReader,
    cycle: Cycle,
    row_count: usize,
) -> Result<Vec<Vec<Member>>, DecodeError> {
    let radars = read_sorted(reader)?;
    let boots = read_column(reader, Distribution::Geometric, radars.len())?;
    let version_lags = read_column(reader, Distribution::Geometric, radars.len())?;
    let member_counts = read_column(reader, Distribution::Geometric, row_count)?;
    let total_count =
        member_counts.iter().fold(0usize, |sum, &count| sum.saturating_add(count as usize));
    if total_count > MAX_ROW_COUNT {
        return Err(DecodeError::InvalidField("member count"));
    }
    let gaps = read_column(reader, Distribution::Geometric, total_count)?;
    let widths = read_column(reader, Distribution::Peaked, radars.len())?;
    let flags = read_column(reader, Distribution::Geometric, total_count)?;
    if gaps.iter().any(|&gap| gap as u64 >= radars.len() as u64) {
        return Err(DecodeError::InvalidField("reporter index"));
    }
    if widths.iter().any(|&width| width as u64 > TrackNumber::BITS.into()) {
        return Err(DecodeError::InvalidField("track number width"));
    }
    let advance_index = |index: &mut u64, &gap: &i64| {
        *index = (*index + gap as u64 + 1) % radars.len() as u64;
        Some(*index)
    };
    let indices: Vec<u64> = gaps.iter().scan(0, advance_index).collect();
    let ages = read_ages(reader, &indices)?;
    let mut rows = indices.into_iter().map(|index| index as usize).zip(flags).zip(ages);
    let mut read_member = |((index, flag), ages): ((usize, i64), _)| {
        let radar = NodeId(radars[index] as u16);
        let reporter = Reporter {
            radar,
            boot: boots[index] as u32,
            label_version: cycle - version_lags[index] as u64,
        };
        let number = (flag == 0).then(|| reader.read_bits(widths[index] as u32)).transpose()?;
        Ok(Member { reporter, number: number.map(|number| number as TrackNumber), ages })
    };
    (member_counts.into_iter())
        .map(|count| {
            let mut members = Vec::with_capacity(count as usize);
            for row in rows.by_ref().take(count as usize) {
                members.push(read_member(row)?);
            }
            Ok(members)
        })
        .collect()
}
