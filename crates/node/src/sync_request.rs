//! The serialization of a radar's request to the root merge, with its ends packed for the radio.

use std::cmp::Reverse;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use trackmesh_fusion::{EndedSource, SyncRequest};
use trackmesh_wire::{decode_track_ends, encode_track_ends};

pub fn serialize<S: Serializer>(request: &SyncRequest, serializer: S) -> Result<S::Ok, S::Error> {
    let ends = request.ended.iter().map(|end| (end.number, end.cycles_ago));
    (request, encode_track_ends(ends.collect())).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<SyncRequest>, D::Error> {
    let (mut request, packed_ends) = <(Box<SyncRequest>, Vec<u8>)>::deserialize(deserializer)?;
    let ends = decode_track_ends(&packed_ends).map_err(D::Error::custom)?.into_iter();
    request.ended = ends.map(|(number, cycles_ago)| EndedSource { number, cycles_ago }).collect();
    request.ended.sort_by_key(|end| Reverse(end.cycles_ago));
    Ok(request)
}
