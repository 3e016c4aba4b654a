//! `trackmesh audit`.

use std::{io::Write, time::Duration};

use tabwriter::TabWriter;
use trackmesh_client::NodeClient;
use trackmesh_formats::audit_json::{AuditRecordJson, format_unix_second, write_audit_table};
use trackmesh_types::{AuthorKind, EpochId, FieldChange};

use super::{
    connection::ConnectionArguments,
    export_range::{Bound, parse_bound, parse_last_bound},
    outcome::Outcome,
    output::write_stdout,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(after_help = "--token-file must hold the token of an officer or an administrator.")]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Only records saved since this cycle, or this time such as 2027-01-15T08:00:00
    #[arg(long, value_parser = parse_bound)]
    from: Option<Bound>,
    /// Only records saved until this cycle or time; a date includes its day
    #[arg(long, value_parser = parse_last_bound)]
    to: Option<Bound>,
    /// Only records of this author
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only actions that begin with this, such as `zone` or `alarm.acknowledge`
    #[arg(long)]
    action: Option<String>,
    /// Only the newest N records that match [default: all]
    #[arg(long, value_name = "N")]
    last: Option<usize>,
    /// The epoch to read [default: the one in which the replica saves]
    #[arg(long)]
    epoch: Option<EpochId>,
    #[arg(long, ignore_case = true, default_value = "table")]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Csv,
    /// One record a line
    Json,
}

fn compare_to_bound(record: &AuditRecordJson, bound: Bound) -> std::cmp::Ordering {
    match bound {
        Bound::Cycle(cycle) => record.cycle.cmp(&cycle),
        Bound::Time(time) => record.time.cmp(&time),
    }
}

impl Arguments {
    fn is_before_range(&self, record: &AuditRecordJson) -> bool {
        self.from.is_some_and(|from| compare_to_bound(record, from).is_lt())
    }

    fn is_match(&self, record: &AuditRecordJson) -> bool {
        !self.is_before_range(record)
            && self.to.is_none_or(|to| compare_to_bound(record, to).is_le())
            && self.author.iter().all(|name| name.to_lowercase() == record.author.to_lowercase())
            && self.action.iter().all(|action| record.action.starts_with(&action.to_lowercase()))
    }

    /// Returns the oldest first.
    fn fetch_records(&self) -> anyhow::Result<Vec<AuditRecordJson>> {
        let mut client = NodeClient::new(&self.connection.build_config(None)?, REQUEST_TIMEOUT)?;
        client.epoch = self.epoch;
        let max_count = self.last.unwrap_or(usize::MAX);
        let mut page = client.select_newest_audit_page()?;
        if !page.confirmed {
            print_diagnostic!(
                "warning: no root confirms its last cycle, so newer records may exist"
            );
        }
        let mut records = Vec::new();
        loop {
            let is_complete = page.records.last().is_some_and(|it| self.is_before_range(it));
            records.extend(page.records.into_iter().filter(|record| self.is_match(record)));
            let Some(cycle) =
                page.earlier_cycle.filter(|_| !is_complete && records.len() < max_count)
            else {
                break;
            };
            let Some(earlier) = client.fetch_audit_page(cycle)? else {
                print_diagnostic!("warning: the records up to cycle {cycle} have expired");
                break;
            };
            anyhow::ensure!(
                earlier.earlier_cycle < Some(cycle),
                "the page of cycle {cycle} links to no earlier cycle, so the log is damaged"
            );
            page = earlier;
        }
        records.truncate(max_count);
        records.reverse();
        Ok(records)
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let records = arguments.fetch_records()?;
    write_stdout(|output| match arguments.format {
        Format::Table => write_table(output, &records),
        Format::Csv => Ok(write_audit_table(output, &records)?),
        Format::Json => (records.iter())
            .try_for_each(|record| Ok(writeln!(output, "{}", serde_json::to_string(record)?)?)),
    })?;
    Ok(Outcome::Success)
}

/// Escapes control characters, so that no text of a user adds a row or drives the terminal.
fn write_table(output: impl Write, records: &[AuditRecordJson]) -> anyhow::Result<()> {
    let mut table = TabWriter::new(output);
    writeln!(table, "NUMBER\tTIME\tAUTHOR\tNODE\tACTION\tSUBJECT\tVALUES")?;
    for record in records {
        let AuditRecordJson { sequence, node, action, .. } = record;
        let fields = record.fields.iter().map(|FieldChange { name, old, new }| match &**old {
            "" => format!("{name}: {new:?}"),
            _ => format!("{name}: {old:?} -> {new:?}"),
        });
        let kind = match record.author_kind {
            AuthorKind::Operator => " (operator)",
            AuthorKind::Crew => " (crew)",
            AuthorKind::User | AuthorKind::Anonymous => "",
        };
        let (author, subject) = (record.author.escape_debug(), record.subject.escape_debug());
        let issued = record.event_time.filter(|time| time.abs_diff(record.time) > 5);
        let issued = issued.map(|time| format!("issued at {}", format_unix_second(time)));
        let time = format_unix_second(record.time);
        let values = Vec::from_iter(fields.chain(issued)).join(", ");
        writeln!(
            table,
            "{sequence}\t{time}\t{author}{kind}\t{node}\t{action}\t{subject}\t{values}"
        )?;
    }
    Ok(table.flush()?)
}
