//! Messages with fixed fields in postcard, followed by a protobuf message of later fields.
//!
//! The fixed fields have no tags, which keeps frequent messages short, and so they never change.
//! A new field goes into the `Extension`. Earlier builds skip it, and it has its default value in
//! their messages. They drop a message with a variant that they do not know.

use prost::Message;
use serde::{Serialize, de::DeserializeOwned};

use crate::DecodeError;

pub trait PositionalMessage: Serialize + DeserializeOwned {
    /// The first bytes, which name the type.
    const PREFIX: &[u8];
    /// `()` while there is no later field.
    type Extension: Message + Default;

    fn encode(&self, extension: &Self::Extension) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, Self::PREFIX.to_vec())
            .expect("every list has a known length");
        extension.encode(&mut bytes).expect("a Vec can always grow");
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<(Self, Self::Extension), DecodeError> {
        let body = bytes.strip_prefix(Self::PREFIX).ok_or(DecodeError::InvalidField("prefix"))?;
        let (message, rest) =
            postcard::take_from_bytes(body).map_err(|_| DecodeError::InvalidField("message"))?;
        let extension =
            Message::decode(rest).map_err(|_| DecodeError::InvalidField("extension"))?;
        Ok((message, extension))
    }
}

#[cfg(test)]
mod tests;
