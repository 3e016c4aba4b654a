//! The serialization of a radar's request to the root merge, with its ends packed for the radio.

use std::cmp::Reverse;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use trackmesh_fusion::{EndedSource, SyncRequest};
use trackmesh_types::UnobservedTracks;
use trackmesh_wire::{
    decode_track_ends, decode_track_numbers, encode_track_ends, encode_track_numbers,
};

/// The packed numbers and `is_incomplete` of `UnobservedTracks`. Most requests end before them.
struct Trailer(Vec<u8>, bool);

impl<'de> Deserialize<'de> for Trailer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (packed_numbers, is_incomplete) =
            Deserialize::deserialize(deserializer).unwrap_or_default();
        Ok(Self(packed_numbers, is_incomplete))
    }
}

pub fn serialize<S: Serializer>(request: &SyncRequest, serializer: S) -> Result<S::Ok, S::Error> {
    let ends = request.ended.iter().map(|end| (end.number, end.cycles_ago));
    let packed_ends = encode_track_ends(ends.collect());
    let UnobservedTracks { numbers, is_incomplete } = &request.unobserved;
    if numbers.is_empty() && !is_incomplete {
        return (request, packed_ends).serialize(serializer);
    }
    (request, packed_ends, (encode_track_numbers(numbers), is_incomplete)).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<SyncRequest>, D::Error> {
    let (mut request, packed_ends, Trailer(packed_numbers, is_incomplete)) =
        <(Box<SyncRequest>, Vec<u8>, Trailer)>::deserialize(deserializer)?;
    let numbers = decode_track_numbers(&packed_numbers).map_err(D::Error::custom)?;
    request.unobserved = UnobservedTracks { numbers, is_incomplete };
    let ends = decode_track_ends(&packed_ends).map_err(D::Error::custom)?.into_iter();
    request.ended = ends.map(|(number, cycles_ago)| EndedSource { number, cycles_ago }).collect();
    request.ended.sort_by_key(|end| Reverse(end.cycles_ago));
    Ok(request)
}

#[cfg(test)]
mod tests {
    use trackmesh_fusion::LabelTable;
    use trackmesh_types::{Cycle, Scope};

    use super::*;
    use crate::message::{Message, Payload};

    #[test]
    fn unobserved_tracks_round_trip() {
        for (numbers, is_incomplete) in [(vec![], false), (vec![], true), (vec![0, 7], false)] {
            let mut expected =
                LabelTable::default().create_request(Cycle(9), 1, None, Scope::Global);
            expected.unobserved = UnobservedTracks { numbers, is_incomplete };
            let bytes = Message::SyncRequest(Box::new(expected.clone())).encode();
            let Some(Payload::Message(Message::SyncRequest(actual))) = Payload::parse(&bytes)
            else {
                panic!("cannot parse {expected:?}")
            };
            assert_eq!(*actual, expected);
        }
    }
}
