//! Embeds an explicit wire message in a `Message`, for `#[serde(with)]`.

use serde::{Deserialize, Deserializer, Serializer, de::Error};
use trackmesh_wire::messages::WireMessage;

pub fn serialize<S: Serializer>(
    message: &impl WireMessage,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&message.to_bytes())
}

pub fn deserialize<'de, M: WireMessage, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<M, D::Error> {
    M::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
}
