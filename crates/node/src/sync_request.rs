//! The serialization of a radar's request to the root merge, with its page of the source log.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use trackmesh_fusion::{LabelClaim, SyncRequest};
use trackmesh_wire::messages::source_log::{decode_log_page, encode_log_page};
use trackmesh_wire::{decode_label_changes, encode_label_changes};

pub fn serialize<S: Serializer>(request: &SyncRequest, serializer: S) -> Result<S::Ok, S::Error> {
    let claims = [false, true].map(|is_doubtful| {
        let claims = request.claims.iter().filter(|claim| claim.is_doubtful == is_doubtful);
        encode_label_changes(&claims.map(|claim| (claim.number, claim.label)).collect::<Vec<_>>())
    });
    (request, encode_log_page(&request.log_page, request.cycle), claims).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<SyncRequest>, D::Error> {
    let (mut request, page, claims) =
        <(Box<SyncRequest>, &[u8], [&[u8]; 2])>::deserialize(deserializer)?;
    for (bytes, is_doubtful) in claims.into_iter().zip([false, true]) {
        let labels = decode_label_changes(bytes).map_err(D::Error::custom)?;
        request.claims.extend(labels.into_iter().map(|(number, label)| LabelClaim {
            number,
            label,
            is_doubtful,
        }));
    }
    request.log_page = decode_log_page(page, request.cycle).map_err(D::Error::custom)?;
    Ok(request)
}
