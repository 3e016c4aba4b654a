//! The serialization of a radar's request to the root merge, with its page of the source log.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use trackmesh_fusion::SyncRequest;
use trackmesh_wire::messages::source_log::{decode_log_page, encode_log_page};

pub fn serialize<S: Serializer>(request: &SyncRequest, serializer: S) -> Result<S::Ok, S::Error> {
    (request, encode_log_page(&request.log_page, request.cycle)).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<SyncRequest>, D::Error> {
    let (mut request, page) = <(Box<SyncRequest>, &[u8])>::deserialize(deserializer)?;
    request.log_page = decode_log_page(page, request.cycle).map_err(D::Error::custom)?;
    Ok(request)
}
