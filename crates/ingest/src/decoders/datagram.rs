//! What a feed learns from an ASTERIX datagram that has no usable record.

use trackmesh_formats::asterix::AsterixError;
use trackmesh_types::FeedFault;

use crate::message::{Content, SenderKey};

/// Returns the records of `result`, which is that of `datagram`. Without any, it emits the cause.
pub fn report_datagram_error<T>(
    result: Result<Vec<T>, AsterixError>,
    datagram: &[u8],
    target_category: u8,
    mut emit: impl FnMut(SenderKey, Content),
) -> Vec<T> {
    let mut emit = |content| emit(SenderKey::Unknown, content);
    match result {
        Ok(records) if !records.is_empty() => return records,
        Ok(_) => emit(Content::Ignored { cause: FeedFault::UnsupportedData }),
        Err(error) if error.is_in_category(target_category, datagram) => {
            emit(Content::Invalid { number: None, error: error.into() });
        }
        Err(error) => {
            emit(Content::Ignored { cause: FeedFault::UndecodableData });
            emit(Content::Error(error.into()));
        }
    }
    Vec::new()
}
