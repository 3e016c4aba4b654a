//! The items of a CAT065 record that Trackmesh reads and writes.

use super::{
    cat062::encode_time,
    common::{AsterixError, CATEGORY_SERVICE, DataSource, decode_source},
    layout::{Fields, join_fields},
};

// Field reference numbers of a record.
const SOURCE_010: usize = 1;
const TYPE_000: usize = 2;
const SERVICE_015: usize = 3;
const TIME_030: usize = 4;
const BATCH_020: usize = 5;
const STATUS_040: usize = 6;
const REPORT_050: usize = 7;

// The values of I065/000.
const MESSAGE_STATUS: u8 = 1;
const MESSAGE_END_OF_BATCH: u8 = 2;

// The bits of I065/040.
const NOGO_MASK: u8 = 0xc0;
pub const STATUS_DEGRADED: u8 = 0x40;
pub const STATUS_NOT_CONNECTED: u8 = 0x80;
pub const STATUS_OVERLOAD: u8 = 0x20;
/// STTN, which changes its value whenever the track numbers start afresh.
pub const STATUS_RENUMBERING: u8 = 0x02;

/// The values of I065/050 for a service that is interrupted or ended, or whose radars have failed.
const STOP_REPORTS: [u8; 4] = [4, 5, 7, 16];
/// Those for a service that has restarted, or has a radar again.
const START_REPORTS: [u8; 4] = [9, 10, 14, 15];

/// One CAT065 record. A field is `None` if the message does not state it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServiceStatus {
    pub source: DataSource,
    /// The tracker is not connected, or does not know whether it is. A degraded one still works.
    pub is_nogo: Option<bool>,
    pub renumbering_bit: Option<bool>,
}

pub(super) fn decode_record(fields: &Fields<'_>) -> Result<ServiceStatus, AsterixError> {
    let [status, report] = [STATUS_040, REPORT_050].map(|n| fields.get_array(n).map(|[byte]| byte));
    let report = report.filter(|r| STOP_REPORTS.contains(r) || START_REPORTS.contains(r));
    Ok(ServiceStatus {
        source: decode_source(CATEGORY_SERVICE, fields)?,
        is_nogo: (status.map(|status| status & NOGO_MASK >= STATUS_NOT_CONNECTED))
            .or(report.map(|report| STOP_REPORTS.contains(&report))),
        renumbering_bit: status.map(|status| status & STATUS_RENUMBERING != 0),
    })
}

/// Encodes a status message, or without `status` the end of the cycle's only batch.
pub(super) fn encode_record(source: DataSource, time_of_day_s: f64, status: Option<u8>) -> Vec<u8> {
    let message_type = if status.is_some() { MESSAGE_STATUS } else { MESSAGE_END_OF_BATCH };
    join_fields(&[
        (SOURCE_010, Some(vec![source.sac, source.sic])),
        (TYPE_000, Some(vec![message_type])),
        (SERVICE_015, Some(vec![0])),
        (TIME_030, Some(encode_time(time_of_day_s))),
        (BATCH_020, status.is_none().then(|| vec![0])),
        (STATUS_040, status.map(|status| vec![status])),
    ])
}
