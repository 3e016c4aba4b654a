//! What a feed learns from an ASTERIX datagram with a malformed record, or without any.

use trackmesh_formats::asterix::DatagramResult;
use trackmesh_types::FeedFault;

use crate::message::{Content, SenderKey};

/// Returns the records of `result`, which is that of `datagram`. It emits the cause of any loss.
pub fn report_datagram_error<T>(
    result: DatagramResult<T>,
    datagram: &[u8],
    target_category: u8,
    mut emit: impl FnMut(SenderKey, Content),
) -> Vec<T> {
    let mut emit = |content| emit(SenderKey::Unknown, content);
    let error = match result {
        Ok(records) => {
            if records.is_empty() {
                emit(Content::Ignored { cause: FeedFault::UnsupportedData });
            }
            return records;
        }
        Err(error) => error,
    };
    if error.cause.is_in_category(target_category, datagram) {
        emit(Content::Invalid { number: None, error: error.cause.into() });
    } else {
        emit(Content::Ignored { cause: FeedFault::UndecodableData });
        emit(Content::Error(error.cause.into()));
    }
    error.records
}
