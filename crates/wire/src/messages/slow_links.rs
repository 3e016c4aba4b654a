//! A leader's list of the followers that cannot keep up.

use prost::Message;
use trackmesh_types::{NodeId, SlowLink};

use crate::DecodeError;

#[derive(Message)]
struct ListMessage {
    #[prost(message, repeated, tag = "1")]
    links: Vec<LinkMessage>,
}

#[derive(Message)]
struct LinkMessage {
    #[prost(uint32, tag = "1")]
    node: u32,
    #[prost(uint64, tag = "2")]
    delay_s: u64,
    #[prost(uint64, tag = "3")]
    delivered_bit_s: u64,
    #[prost(uint64, tag = "4")]
    required_bit_s: u64,
}

pub fn encode_slow_links(links: &[SlowLink]) -> Vec<u8> {
    let convert = |&SlowLink { id, delay_s, delivered_bit_s, required_bit_s }| LinkMessage {
        node: id.0.into(),
        delay_s,
        delivered_bit_s,
        required_bit_s,
    };
    ListMessage { links: links.iter().map(convert).collect() }.encode_to_vec()
}

pub fn decode_slow_links(bytes: &[u8]) -> Result<Vec<SlowLink>, DecodeError> {
    let convert = |LinkMessage { node, delay_s, delivered_bit_s, required_bit_s }| {
        Some(SlowLink {
            id: NodeId(node.try_into().ok()?),
            delay_s,
            delivered_bit_s,
            required_bit_s,
        })
    };
    let message = ListMessage::decode(bytes).ok();
    (message.and_then(|message| message.links.into_iter().map(convert).collect()))
        .ok_or(DecodeError::InvalidField("slow links"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_has_the_bytes_of_its_fixture() {
        let link =
            SlowLink { id: NodeId(3), delay_s: 5, delivered_bit_s: 100, required_bit_s: 300 };
        let bytes = [10, 9, 8, 3, 16, 5, 24, 100, 32, 172, 2];
        assert_eq!(encode_slow_links(&[link]), bytes);
        assert_eq!(decode_slow_links(&bytes), Ok(vec![link]));
        assert!((1..bytes.len()).all(|length| decode_slow_links(&bytes[..length]).is_err()));
    }
}
