//! The report of a node that hears transponders, and the reply of the root merge.

mod fixes;
mod integers;
#[cfg(test)]
mod tests;

use prost::Message;
use trackmesh_types::{
    Cycle, DatedDescription, Description, ReportedContact, StatementPeriod, TrackId, TransponderId,
    TransponderReply, TransponderReport, UnixTime,
};

use self::{
    fixes::{pack_fixes, unpack_fixes},
    integers::{decode_address, encode_address, narrow_integer},
};
use crate::DecodeError;

/// Each address is stated as `encode_address` returns it.
#[derive(Message)]
struct ReportMessage {
    #[prost(uint64, tag = "1")]
    cycle: u64,
    #[prost(uint32, tag = "2")]
    boot: u32,
    #[prost(fixed32, tag = "3")]
    epoch: u32,
    #[prost(uint64, tag = "4")]
    backlog_cycles: u64,
    #[prost(uint64, tag = "5")]
    dropped_count: u64,
    /// Bit-packed columns, in the order of `fixes::to_row`.
    #[prost(bytes = "vec", tag = "6")]
    fixes: Vec<u8>,
    /// Each is an address, shifted left by 8 bits, and an age in cycles.
    #[prost(uint64, repeated, tag = "7")]
    contacts: Vec<u64>,
    #[prost(message, repeated, tag = "8")]
    descriptions: Vec<DescriptionMessage>,
    #[prost(message, repeated, tag = "9")]
    statements: Vec<DescriptionMessage>,
    #[prost(bool, tag = "10")]
    is_repeating_statements: bool,
    #[prost(uint32, repeated, tag = "11")]
    unlocated_mmsis: Vec<u32>,
    /// For each of `contacts`, its digest shifted left by 3 bits, 2 bits for `has_distress` (unknown,
    /// false, true), and `is_urgent`. Trailing zeros are omitted.
    #[prost(uint32, repeated, tag = "12")]
    contact_details: Vec<u32>,
    /// Pairs of an address and the age of its emergency flag in cycles.
    #[prost(uint64, repeated, tag = "13")]
    flag_ages: Vec<u64>,
}

#[derive(Message)]
struct DescriptionMessage {
    /// An address, or the track number of a statement.
    #[prost(uint64, tag = "1")]
    subject: u64,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, tag = "3")]
    callsign: String,
    #[prost(uint32, optional, tag = "4")]
    squawk: Option<u32>,
    /// See `Description::encode_type_code`.
    #[prost(uint32, optional, tag = "5")]
    ship_type: Option<u32>,
    #[prost(uint32, optional, tag = "6")]
    length_m: Option<u32>,
    #[prost(message, repeated, tag = "7")]
    periods: Vec<PeriodMessage>,
}

#[derive(Message)]
struct PeriodMessage {
    /// The bits of the fields that have this period, from bit 0 for the name.
    #[prost(uint32, tag = "1")]
    field_bits: u32,
    /// The cycle of the report minus the first cycle.
    #[prost(sint64, tag = "2")]
    age_cycles: i64,
    #[prost(uint32, tag = "3")]
    duration_cycles: u32,
    #[prost(bool, tag = "4")]
    is_change: bool,
}

#[derive(Message)]
struct ReplyMessage {
    #[prost(fixed32, tag = "1")]
    epoch: u32,
    #[prost(uint64, repeated, tag = "2")]
    requested_descriptions: Vec<u64>,
    #[prost(uint64, repeated, tag = "3")]
    paused: Vec<u64>,
    #[prost(uint64, repeated, tag = "4")]
    resumed: Vec<u64>,
    /// Pairs of an address and a Unix time in microseconds.
    #[prost(uint64, repeated, tag = "5")]
    superseded: Vec<u64>,
    /// Pairs of an address and a track ID, which is 0 for none.
    #[prost(uint64, repeated, tag = "6")]
    labels: Vec<u64>,
    /// Pairs of a track number and a digest.
    #[prost(uint64, repeated, tag = "7")]
    received_statements: Vec<u64>,
    #[prost(uint64, repeated, tag = "8")]
    requested_statements: Vec<u64>,
    #[prost(uint32, tag = "9")]
    refused_count: u32,
}

/// Encodes a report of up to 4,096 fixes.
pub fn encode_transponder_report(report: &TransponderReport) -> Vec<u8> {
    let to_contact = |c: &ReportedContact| encode_address(c.id) << 8 | u64::from(c.age_cycles);
    let to_details = |c: &ReportedContact| {
        let distress_code = c.has_distress.map_or(0, |has_distress| 1 + u32::from(has_distress));
        u32::from(c.description_digest) << 3 | distress_code << 1 | u32::from(c.is_urgent)
    };
    let mut contact_details = Vec::from_iter(report.contacts.iter().map(to_details));
    while contact_details.pop_if(|details| *details == 0).is_some() {}
    let describe = |subject, description| encode_description(subject, description, report.cycle);
    let message = ReportMessage {
        cycle: report.cycle.0,
        boot: report.boot,
        epoch: report.epoch,
        backlog_cycles: report.backlog_cycles,
        dropped_count: report.dropped_count,
        unlocated_mmsis: report.unlocated_mmsis.clone(),
        fixes: pack_fixes(&report.fixes),
        contacts: report.contacts.iter().map(to_contact).collect(),
        contact_details,
        flag_ages: (report.flag_cycles.iter())
            .flat_map(|&(id, cycle)| [encode_address(id), report.cycle.cycles_since(cycle)])
            .collect(),
        descriptions: report
            .descriptions
            .iter()
            .map(|(id, d)| describe(encode_address(*id), d))
            .collect(),
        statements: report.statements.iter().map(|(n, d)| describe((*n).into(), d)).collect(),
        is_repeating_statements: !report.has_repeated_statements,
    };
    message.encode_to_vec()
}

pub fn decode_transponder_report(bytes: &[u8]) -> Result<TransponderReport, DecodeError> {
    let message = ReportMessage::decode(bytes)
        .map_err(|_| DecodeError::InvalidField("transponder report"))?;
    let cycle = Cycle(message.cycle);
    let details = message.contact_details.into_iter().chain(std::iter::repeat(0));
    let parse_contact = |(code, details): (u64, u32)| {
        Ok(ReportedContact {
            id: decode_address(code >> 8)?,
            age_cycles: code as u8,
            is_urgent: details & 1 == 1,
            description_digest: narrow_integer(u64::from(details >> 3), "description digest")?,
            has_distress: (details >> 1 & 3).checked_sub(1).map(|code| code > 0),
        })
    };
    let parse_description =
        |d: DescriptionMessage| Ok((decode_address(d.subject)?, decode_description(d, cycle)?));
    let parse_statement = |d: DescriptionMessage| {
        Ok((narrow_integer(d.subject, "track number")?, decode_description(d, cycle)?))
    };
    Ok(TransponderReport {
        cycle,
        boot: message.boot,
        epoch: message.epoch,
        backlog_cycles: message.backlog_cycles,
        dropped_count: message.dropped_count,
        unlocated_mmsis: message.unlocated_mmsis,
        fixes: unpack_fixes(&message.fixes)?,
        contacts: parse_list(message.contacts.into_iter().zip(details), parse_contact)?,
        flag_cycles: parse_pairs(&message.flag_ages, |[address, age_cycles]| {
            Ok((decode_address(address)?, Cycle(cycle.0.saturating_sub(age_cycles))))
        })?,
        descriptions: parse_list(message.descriptions, parse_description)?,
        statements: parse_list(message.statements, parse_statement)?,
        has_repeated_statements: !message.is_repeating_statements,
    })
}

pub fn encode_transponder_reply(reply: &TransponderReply) -> Vec<u8> {
    let encode_addresses =
        |ids: &[TransponderId]| ids.iter().copied().map(encode_address).collect();
    let to_label =
        |&(id, label): &(_, Option<TrackId>)| [encode_address(id), label.map_or(0, |l| l.0)];
    let message = ReplyMessage {
        epoch: reply.epoch,
        requested_descriptions: encode_addresses(&reply.requested_descriptions),
        paused: encode_addresses(&reply.paused),
        resumed: encode_addresses(&reply.resumed),
        superseded: (reply.superseded.iter())
            .flat_map(|&(id, time)| [encode_address(id), time.0 as u64])
            .collect(),
        labels: reply.labels.iter().flat_map(to_label).collect(),
        received_statements: (reply.received_statements.iter())
            .flat_map(|&(number, digest)| [number.into(), u64::from(digest)])
            .collect(),
        requested_statements: reply.requested_statements.iter().map(|&n| n.into()).collect(),
        refused_count: reply.refused_count,
    };
    message.encode_to_vec()
}

pub fn decode_transponder_reply(bytes: &[u8]) -> Result<TransponderReply, DecodeError> {
    let message =
        ReplyMessage::decode(bytes).map_err(|_| DecodeError::InvalidField("transponder reply"))?;
    let parse_number = |number| narrow_integer(number, "track number");
    Ok(TransponderReply {
        epoch: message.epoch,
        requested_descriptions: parse_list(message.requested_descriptions, decode_address)?,
        paused: parse_list(message.paused, decode_address)?,
        resumed: parse_list(message.resumed, decode_address)?,
        superseded: parse_pairs(&message.superseded, |[address, time]| {
            Ok((decode_address(address)?, UnixTime(narrow_integer(time, "fix time")?)))
        })?,
        labels: parse_pairs(&message.labels, |[address, label]| {
            Ok((decode_address(address)?, (label != 0).then_some(TrackId(label))))
        })?,
        received_statements: parse_pairs(&message.received_statements, |[number, digest]| {
            Ok((parse_number(number)?, narrow_integer(digest, "description digest")?))
        })?,
        requested_statements: parse_list(message.requested_statements, parse_number)?,
        refused_count: message.refused_count,
    })
}

fn encode_description(subject: u64, dated: &DatedDescription, cycle: Cycle) -> DescriptionMessage {
    let Description { name, callsign, squawk, length_m, .. } = dated.fields.clone();
    let mut periods = Vec::new();
    for (index, period) in dated.periods.iter().enumerate() {
        let Some(period) = period.filter(|&period| !dated.periods[..index].contains(&Some(period)))
        else {
            continue;
        };
        let indexes = (0..Description::FIELD_COUNT).filter(|&i| dated.periods[i] == Some(period));
        periods.push(PeriodMessage {
            field_bits: indexes.map(|index| 1 << index).sum(),
            age_cycles: cycle.0.wrapping_sub(period.first_cycle.0) as i64,
            duration_cycles: period.duration_cycles,
            is_change: period.is_change,
        });
    }
    let [squawk, length_m] = [squawk, length_m].map(|value| value.map(u32::from));
    let ship_type = dated.fields.encode_type_code().map(u32::from);
    DescriptionMessage { subject, name, callsign, squawk, ship_type, length_m, periods }
}

fn decode_description(
    message: DescriptionMessage,
    cycle: Cycle,
) -> Result<DatedDescription, DecodeError> {
    let find_period = |index: usize| {
        let period = message.periods.iter().find(|period| period.field_bits >> index & 1 == 1)?;
        Some(StatementPeriod {
            first_cycle: Cycle(cycle.0.wrapping_sub(period.age_cycles as u64)),
            duration_cycles: period.duration_cycles,
            is_change: period.is_change,
        })
    };
    let type_code = message.ship_type.map(|code| narrow_integer(code, "ship type")).transpose()?;
    let fields = Description {
        name: Description::clean_text(&message.name),
        callsign: Description::clean_text(&message.callsign),
        squawk: message.squawk.map(|code| narrow_integer(code, "squawk")).transpose()?,
        length_m: message.length_m.map(|metres| narrow_integer(metres, "length")).transpose()?,
        ..Description::from_type_code(type_code)
    };
    Ok(DatedDescription { fields, periods: std::array::from_fn(find_period) })
}

fn parse_list<W, T>(
    values: impl IntoIterator<Item = W>,
    parse_value: impl Fn(W) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    values.into_iter().map(parse_value).collect()
}

fn parse_pairs<T>(
    values: &[u64],
    parse_pair: impl Fn([u64; 2]) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let (pairs, []) = values.as_chunks() else {
        return Err(DecodeError::InvalidField("list of pairs"));
    };
    pairs.iter().copied().map(parse_pair).collect()
}
