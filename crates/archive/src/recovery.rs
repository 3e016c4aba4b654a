//! Finds the segment with which the log continues after a start.

use std::io::ErrorKind;

use crate::{
    ArchiveError,
    catalog::{
        SegmentFile, Store, format_log_path, format_unreadable_suffix, list_log_paths,
        list_unreadable_logs,
    },
    history::History,
    segment::Segment,
};

/// Returns the newest segment whose checkpoint is intact, with its path. Seals the rest of the log.
pub fn recover_log(
    store: &Store,
    history: &History,
    has_peers: bool,
) -> Result<Option<(String, Segment)>, ArchiveError> {
    let (mut logs, mut unreadable_paths) = (Vec::new(), Vec::new());
    for path in list_log_paths(store.file_system.as_ref())? {
        match history.salvage_segment(&path) {
            Err(ArchiveError::Io(error))
                if has_peers && error.kind() != ErrorKind::PermissionDenied =>
            {
                unreadable_paths.push(path);
            }
            result => logs.extend(result?.map(|segment| (path, segment))),
        }
    }
    logs.sort_by_key(|(_, segment)| segment.compute_recency_key());
    logs.extend(take_later_segment(store, history, logs.last().map(|(_, segment)| segment))?);
    let last_index = logs.last().map_or(0, |(_, segment)| segment.get_last_position().index);
    let file_system = store.file_system.as_ref();
    for path in unreadable_paths {
        tracing::warn!(path, "the log of the archive is unreadable, and counts as a lost disk");
        // An earlier start can have kept a log of the same name, which a rename would replace.
        let kept_paths = list_unreadable_logs(file_system, last_index)?;
        let suffix = format_unreadable_suffix(last_index);
        let (mut new_path, mut copy_number) = (format!("{path}{suffix}"), 0);
        while kept_paths.contains(&new_path) {
            copy_number += 1;
            new_path = format!("{path}.{copy_number}{suffix}");
        }
        file_system.rename_file(&path, &new_path)?;
    }
    // Until a leader has extended the archive, these files can hold the only copy of a saved cycle.
    let kept_logs: Vec<(Segment, String)> = list_unreadable_logs(file_system, last_index)?
        .into_iter()
        .filter_map(|path| Some((store.read_segment(&path).ok()?, path)))
        .collect();
    let kept_term = kept_logs.iter().map(|(segment, _)| segment.term).fold(0, u64::max);
    for (mut segment, path) in kept_logs {
        let log_path = format_log_path(segment.checkpoint.position.index);
        segment.term = logs.iter().map(|(_, log)| log.term).fold(kept_term, u64::max);
        logs.retain(|(path, log)| *path != log_path || !log.entries.is_empty());
        logs.push((path, segment));
        logs.sort_by_key(|(_, segment)| segment.compute_recency_key());
    }
    let newest = logs.pop();
    for (path, segment) in logs {
        let span = segment.compute_span();
        if store.lock_catalog().contains_entries(span.first_index, span.last_index) {
            history.remove_redundant_file(&path);
        } else {
            history.seal_segment(SegmentFile::describe(path, &segment));
        }
    }
    Ok(newest)
}

/// Takes the segment that ends last out of the history, if it ends after `log`, as it does when
/// the true log is lost.
fn take_later_segment(
    store: &Store,
    history: &History,
    log: Option<&Segment>,
) -> Result<Option<(String, Segment)>, ArchiveError> {
    if log.is_none() {
        store.list_all_shards()?;
    } else if let Err(error) = store.list_next_shard() {
        tracing::warn!(%error, "cannot list the newest history of the archive");
    }
    let log_span = log.map(Segment::compute_span).unwrap_or_default();
    loop {
        let last = store.lock_catalog().iterate_outer_segments().last().map(|(_, it)| it.clone());
        let is_later = |SegmentFile { span, .. }: &SegmentFile| {
            span.last_index > log_span.last_index && span.last_cycle >= log_span.last_cycle
        };
        let Some(file) = last.filter(is_later) else { return Ok(None) };
        store.lock_catalog().segments.remove(&file.span.first_index);
        store.lock_catalog().unchecked.remove(&file.span.first_index);
        let Some(mut segment) = history.salvage_segment(&file.path)? else { continue };
        if segment.compute_span().last_index < file.span.last_index && log.is_some() {
            history.seal_segment(SegmentFile::describe(file.path, &segment));
            continue;
        }
        segment.term = segment.term.max(log.map_or(0, |log| log.term));
        return Ok(Some((file.path, segment)));
    }
}
