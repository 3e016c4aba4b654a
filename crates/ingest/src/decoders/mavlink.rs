//! The own position, velocity and heading that an autopilot sends in MAVLink.

use trackmesh_formats::mavlink::{MavlinkScanner, VehiclePosition};
use trackmesh_types::UnixTime;

use super::interface::Decoder;
use crate::{
    chunk::Chunk,
    message::{Content, Message, SenderKey},
};

#[derive(Default)]
pub struct MavlinkDecoder(MavlinkScanner);

impl Decoder for MavlinkDecoder {
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>) {
        let build_message = |VehiclePosition { system_id, navigation }| Message {
            sender: SenderKey::Mavlink { system_id },
            port: 0,
            arrival: now,
            content: Content::Navigation { navigation, rank: 1 },
        };
        messages.extend(self.0.add_bytes(chunk.bytes).into_iter().map(build_message));
    }

    fn flush_input(&mut self, _: UnixTime, _: &mut Vec<Message>) {}
}
