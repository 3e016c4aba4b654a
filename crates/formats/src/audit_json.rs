//! The audit log in JSON and CSV.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use trackmesh_types::{AuditPage, AuditRecord, AuthorKind, Cycle, FieldChange, NodeId};

use crate::track_table::escape_formula;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditPageJson {
    /// Newest first.
    pub records: Vec<AuditRecordJson>,
    /// The `cycle` with which to ask for the next older page.
    pub earlier_cycle: Option<Cycle>,
    /// False if newer records may exist.
    pub confirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditRecordJson {
    pub sequence: u64,
    pub cycle: Cycle,
    pub time: i64,
    pub event_time: Option<i64>,
    pub author: String,
    pub author_kind: AuthorKind,
    pub node: NodeId,
    pub action: String,
    pub subject: String,
    pub fields: Vec<FieldChange>,
}

impl AuditPageJson {
    pub fn new(page: &AuditPage, confirmed: bool) -> Self {
        let records = page.records.iter().rev().map(|record| AuditRecord::clone(record));
        let records = records.map(|record| AuditRecordJson {
            sequence: record.sequence,
            cycle: record.cycle,
            time: record.time,
            event_time: record.event_time_ms.map(|time_ms| time_ms.div_euclid(1000)),
            author: record.author.name,
            author_kind: record.author.kind,
            node: record.node,
            action: record.event.action,
            subject: record.event.subject,
            fields: record.event.fields,
        });
        Self { records: records.collect(), earlier_cycle: page.earlier_cycle, confirmed }
    }
}

/// Returns a Unix second in ISO 8601, or as a number if it is beyond the year 9999.
pub fn format_unix_second(time: i64) -> String {
    jiff::Timestamp::from_second(time).map_or(time.to_string(), |time| time.to_string())
}

/// Writes one row for each field of a record, or one without a field.
pub fn write_audit_table(output: impl Write, records: &[AuditRecordJson]) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    let header =
        "sequence,cycle,time,event_time,author,author_kind,node,action,subject,field,old,new";
    writer.write_record(header.split(','))?;
    for record in records {
        let fields = record.fields.iter().map(|it| [&*it.name, &it.old, &it.new]);
        for [name, old, new] in fields.chain(record.fields.is_empty().then_some([""; 3])) {
            writer.serialize((
                (record.sequence, record.cycle, format_unix_second(record.time)),
                record.event_time.map(format_unix_second),
                (escape_formula(&record.author), record.author_kind, record.node),
                [&*record.action, &record.subject, name, old, new].map(escape_formula),
            ))?;
        }
    }
    writer.flush()
}
