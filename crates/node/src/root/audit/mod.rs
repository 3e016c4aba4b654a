//! Appends to the audit log, in the picture that holds the change. So a change and its record are
//! saved together or not at all.

mod differences;
#[cfg(test)]
mod tests;

use trackmesh_types::{AuditEvent, AuditPage, AuditRecord, Author, NodeId, Picture};

pub use self::differences::{describe_annotation_changes, describe_roster_changes, list_duties};

/// Each checkpoint repeats the page, and a reader decodes one picture for each page.
const MAX_PAGE_BYTES: usize = 32 << 10;
/// About the encoded size of the numbers and lengths of a record.
const RECORD_OVERHEAD_BYTES: usize = 24;

/// Who issued a command, and where.
#[derive(Clone, Copy)]
pub struct Issuer<'a> {
    pub author: &'a Author,
    pub node: NodeId,
    /// See `AuditRecord::event_time_ms`.
    pub event_time_ms: Option<i64>,
}

pub fn append_records(picture: &mut Picture, issuer: Issuer, events: Vec<AuditEvent>) {
    let Issuer { author, node, event_time_ms } = issuer;
    let (cycle, time) = (picture.cycle, picture.time.to_seconds());
    let page = &mut picture.root_state.access.audit;
    let record_count = page.records.len();
    for event in events {
        // A root repeats an event from its disk until it has seen the confirmation.
        let is_repeated = event_time_ms.is_some()
            && page.records.iter().any(|known| {
                (known.event_time_ms, known.node, &known.event) == (event_time_ms, node, &event)
                    && known.author == *author
            });
        if !is_repeated {
            let sequence = page.records.last().map_or(1, |last| last.sequence + 1);
            let author = author.clone();
            let record = AuditRecord { sequence, cycle, time, event_time_ms, author, node, event };
            page.records.insert_record(record.into());
        }
    }
    if page.records.len() > record_count {
        trim_page(page);
    }
}

/// Drops the records of the oldest cycles, which the pictures of those cycles still hold.
fn trim_page(page: &mut AuditPage) {
    let (newest_cycle, mut byte_count) = (page.records.last().map(|last| last.cycle), 0);
    let excess = page.records.iter().rfind(|record| {
        byte_count +=
            RECORD_OVERHEAD_BYTES + record.author.name.len() + record.event.count_text_bytes();
        byte_count > MAX_PAGE_BYTES && Some(record.cycle) != newest_cycle
    });
    if let Some(cycle) = excess.map(|record| record.cycle) {
        page.earlier_cycle = Some(cycle);
        page.records.retain_records(|record| record.cycle > cycle);
    }
}
