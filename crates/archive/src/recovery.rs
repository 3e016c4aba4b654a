//! Finds the segment with which the log continues after a start.

use std::io::ErrorKind;

use crate::{
    ArchiveError,
    catalog::{
        LOG_COPY_SUFFIX, SegmentFile, Store, UnreadableLog, format_log_path, list_log_paths,
        list_unreadable_logs, read_unreadable_logs,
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
                // A copy has not extended the archive, so it supersedes no kept log.
                match path.ends_with(LOG_COPY_SUFFIX) {
                    true => history.quarantine_file(&path),
                    false => unreadable_paths.push(path),
                }
            }
            result => logs.extend(result?.map(|segment| (path, segment))),
        }
    }
    logs.sort_by_key(|(_, segment)| segment.compute_recency_key());
    logs.extend(take_later_segment(store, history, logs.last().map(|(_, segment)| segment))?);
    let last_index = logs.last().map_or(0, |(_, segment)| segment.get_last_position().index);
    let file_system = store.file_system.as_ref();
    let sequence = list_unreadable_logs(file_system)?.last().map_or(0, |log| log.sequence);
    for path in unreadable_paths {
        tracing::warn!(path, "the log of the archive is unreadable, and counts as a lost disk");
        let new_path = UnreadableLog::format_path(&path, sequence.saturating_add(1), last_index);
        file_system.rename_file(&path, &new_path)?;
    }
    // Until a leader has extended the archive, these files can hold the only copy of a saved cycle.
    let mut kept_logs: Vec<(Segment, String)> = Vec::new();
    read_unreadable_logs(file_system, last_index, |path| {
        let Ok(segment) = store.read_segment(path) else { return Ok(None) };
        let last_index = segment.get_last_position().index;
        kept_logs.push((segment, path.to_owned()));
        Ok(Some(last_index))
    })?;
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
