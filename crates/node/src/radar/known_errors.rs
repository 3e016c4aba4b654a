//! Keeps what the last root merge has known of the errors of this radar, also across a restart.

use trackmesh_fusion::KnownErrors;
use trackmesh_wire::messages::{WireMessage, sync::KnownErrorsMessage};

use crate::sync_messages::known_errors::{decode_known_errors, encode_known_errors};

#[derive(Default)]
pub struct KnownErrorStore {
    /// `None` if no root merge has ever stated an error.
    pub newest: Option<KnownErrors>,
    /// The content of `stored_bytes`, which omits small changes.
    stored: KnownErrors,
    pub stored_bytes: Vec<u8>,
}

impl KnownErrorStore {
    /// Ignores `bytes` that are empty or invalid.
    pub fn restore(bytes: &[u8]) -> Self {
        let errors = KnownErrorsMessage::from_bytes(bytes).and_then(|it| decode_known_errors(&it));
        let newest = errors.ok().filter(|_| !bytes.is_empty());
        Self { newest, stored: newest.unwrap_or_default(), stored_bytes: bytes.to_vec() }
    }

    /// `errors` is from a reply of a root merge.
    pub fn record_errors(&mut self, errors: KnownErrors) {
        if errors.has_error() || self.newest.is_some() {
            self.newest = Some(errors);
            if errors.differs_from(&self.stored) {
                (self.stored, self.stored_bytes) =
                    (errors, encode_known_errors(&errors).to_bytes());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Alignment;

    use super::*;

    #[test]
    fn an_error_and_its_removal_are_stored_and_a_small_change_is_not() {
        let create_errors = |heading_deg: Option<f32>| KnownErrors {
            boot: 1,
            bias: heading_deg.map(|heading_deg| Alignment { heading_deg, offset_m: [0.0; 2] }),
            ..KnownErrors::default()
        };
        let mut store = KnownErrorStore::default();
        let mut record_and_restart = |heading_deg| {
            store.record_errors(create_errors(heading_deg));
            KnownErrorStore::restore(&store.stored_bytes).newest
        };
        assert_eq!(record_and_restart(None), None);
        assert_eq!(record_and_restart(Some(2.0)), Some(create_errors(Some(2.0))));
        assert_eq!(record_and_restart(Some(2.1)), Some(create_errors(Some(2.0))));
        assert_eq!(record_and_restart(None), Some(create_errors(None)));
    }
}
