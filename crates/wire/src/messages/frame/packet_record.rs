//! The encoding of a packet in a frame body. It omits what the frame states, and usual values.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | `MARKER`, the flags below, and the priority in the two low bits |
//! | 4, 1 | the sequence number, and the cycle |
//! | 2 | the lifetime in the low 13 bits, and the length of the path |
//! | varints | the origin, the target, the waypoint, the path and the `Extension`, as far as flagged |
//! | varint, rest | the length of the payload, and the payload |

use serde::{Deserialize, Serialize};
use trackmesh_types::NodeId;

use super::records::{
    MAX_PATH_LENGTH, PacketHeader, PacketName, PayloadKind, Priority, Target, encode_into,
};

/// The longest encoding of a packet with an empty payload.
pub const MAX_PACKET_OVERHEAD_BYTES: usize = 46;

/// Set in the first byte of a packet, and in that of no other record.
const MARKER: u8 = 0x80;
const IS_FROM_SENDER: u8 = 0x40;
const IS_FOR_RECEIVER: u8 = 0x20;
const IS_FOR_SINK: u8 = 0x10;
const HAS_WAYPOINT: u8 = 0x08;
const HAS_EXTENSION: u8 = 0x04;
const PRIORITY_MASK: u8 = 0x03;
const PRIORITIES: [Priority; 3] = [Priority::Control, Priority::Tracks, Priority::Background];
const LIFETIME_BITS: u32 = 13;
const MAX_LIFETIME_MS: u16 = (1 << LIFETIME_BITS) - 1;

/// The two ends of the frame.
#[derive(Clone, Copy, Debug)]
pub struct Hop {
    pub sender: NodeId,
    pub receiver: NodeId,
}

/// The fields that most packets have the usual values of.
#[derive(PartialEq, Serialize, Deserialize)]
struct Extension {
    kind: PayloadKind,
    hop_count: u8,
    detour_count: u8,
    retarget_count: u8,
    abandoned: Option<NodeId>,
}

impl Extension {
    fn create_usual(is_from_sender: bool, path_length: usize) -> Self {
        let hop_count = path_length as u8 + u8::from(!is_from_sender);
        let kind = PayloadKind::Message;
        Self { kind, hop_count, detour_count: 0, retarget_count: 0, abandoned: None }
    }
}

pub fn starts_with_packet(body: &[u8]) -> bool {
    body.first().is_some_and(|flags| flags & MARKER != 0)
}

pub fn encode_packet(body: &mut Vec<u8>, hop: Hop, header: &PacketHeader, payload: &[u8]) {
    let PacketHeader { name, kind, hop_count, detour_count, ref path, .. } = *header;
    let (target, waypoint, retarget_count, abandoned) = match header.target {
        Target::Node(node) => (node, None, 0, None),
        Target::NodeVia { node, waypoint } => (node, Some(waypoint), 0, None),
        Target::Sink { gateway, retarget_count, abandoned } => {
            (gateway, None, retarget_count, abandoned)
        }
    };
    let origin = Some(name.origin).filter(|&origin| origin != hop.sender);
    let target = Some(target).filter(|&target| target != hop.receiver);
    let extension = Some(Extension { kind, hop_count, detour_count, retarget_count, abandoned })
        .filter(|extension| *extension != Extension::create_usual(origin.is_none(), path.len()));
    let flags = [
        (IS_FROM_SENDER, origin.is_none()),
        (IS_FOR_RECEIVER, target.is_none()),
        (IS_FOR_SINK, matches!(header.target, Target::Sink { .. })),
        (HAS_WAYPOINT, waypoint.is_some()),
        (HAS_EXTENSION, extension.is_some()),
    ];
    let flags: u8 = flags.into_iter().map(|(flag, is_set)| flag * u8::from(is_set)).sum();
    body.push(MARKER | flags | header.priority as u8);
    body.extend(name.sequence.to_le_bytes());
    body.push(header.cycle);
    let lifetime_ms = header.lifetime_ms.min(MAX_LIFETIME_MS);
    body.extend((lifetime_ms | (path.len() as u16) << LIFETIME_BITS).to_le_bytes());
    for node in [origin, target, waypoint].iter().flatten().chain(path) {
        encode_into(body, node);
    }
    if let Some(extension) = extension {
        encode_into(body, &extension);
    }
    encode_into(body, &payload.len());
    body.extend_from_slice(payload);
}

/// Removes a packet from the start of `body`, and returns its header and payload.
pub fn take_packet<'a>(body: &mut &'a [u8], hop: Hop) -> Option<(PacketHeader, &'a [u8])> {
    let (flags, sequence, cycle, lengths) = take_value::<(u8, [u8; 4], u8, [u8; 2])>(body)?;
    let (is_set, lengths) = (|flag: u8| flags & flag != 0, u16::from_le_bytes(lengths));
    let path_length = Some(usize::from(lengths >> LIFETIME_BITS));
    let path_length = path_length.filter(|&length| length <= MAX_PATH_LENGTH)?;
    let origin = if is_set(IS_FROM_SENDER) { hop.sender } else { take_value(body)? };
    let node = if is_set(IS_FOR_RECEIVER) { hop.receiver } else { take_value(body)? };
    let waypoint = if is_set(HAS_WAYPOINT) { Some(take_value(body)?) } else { None };
    let path = (0..path_length).map(|_| take_value(body)).collect::<Option<_>>()?;
    let Extension { kind, hop_count, detour_count, retarget_count, abandoned } =
        match is_set(HAS_EXTENSION) {
            true => take_value(body)?,
            false => Extension::create_usual(is_set(IS_FROM_SENDER), path_length),
        };
    let header = PacketHeader {
        name: PacketName { origin, sequence: u32::from_le_bytes(sequence) },
        target: match (is_set(IS_FOR_SINK), waypoint) {
            (true, _) => Target::Sink { gateway: node, retarget_count, abandoned },
            (false, Some(waypoint)) => Target::NodeVia { node, waypoint },
            (false, None) => Target::Node(node),
        },
        priority: *PRIORITIES.get(usize::from(flags & PRIORITY_MASK))?,
        kind,
        cycle,
        lifetime_ms: lengths & MAX_LIFETIME_MS,
        hop_count,
        detour_count,
        path,
    };
    let payload_length: usize = take_value(body)?;
    Some((header, body.split_off(..payload_length)?))
}

pub(super) fn take_value<'a, T: Deserialize<'a>>(body: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(body).ok()?;
    *body = rest;
    Some(value)
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select, test_runner::RngSeed};

    use super::*;

    const HOP: Hop = Hop { sender: NodeId(300), receiver: NodeId(7) };

    fn create_direct_header() -> PacketHeader {
        PacketHeader {
            name: PacketName { origin: HOP.sender, sequence: 0x0403_0201 },
            target: Target::Node(HOP.receiver),
            priority: Priority::Tracks,
            kind: PayloadKind::Message,
            cycle: 9,
            lifetime_ms: 1200,
            hop_count: 0,
            detour_count: 0,
            path: Default::default(),
        }
    }

    fn encode_body(header: &PacketHeader, payload: &[u8]) -> Vec<u8> {
        let mut body = Vec::new();
        encode_packet(&mut body, HOP, header, payload);
        body
    }

    #[test]
    fn a_direct_and_a_relayed_packet_have_the_bytes_of_their_fixtures() {
        let direct = create_direct_header();
        assert_eq!(encode_body(&direct, &[77]), [0xE1, 1, 2, 3, 4, 9, 0xB0, 0x04, 1, 77]);
        let relayed = PacketHeader {
            name: PacketName { origin: NodeId(20), ..direct.name },
            target: Target::Sink { gateway: NodeId(2), retarget_count: 0, abandoned: None },
            hop_count: 2,
            path: [NodeId(21)].into_iter().collect(),
            ..direct
        };
        assert_eq!(encode_body(&relayed, &[]), [0x91, 1, 2, 3, 4, 9, 0xB0, 0x24, 20, 2, 21, 0]);
    }

    fn generate_header() -> impl Strategy<Value = PacketHeader> {
        let node = || select(vec![HOP.sender, HOP.receiver, NodeId(u16::MAX)]);
        let count = || prop_oneof![0..3u8, any::<u8>()];
        let target = prop_oneof![
            node().prop_map(Target::Node),
            (node(), node()).prop_map(|(node, waypoint)| Target::NodeVia { node, waypoint }),
            (node(), count(), prop::option::of(node())).prop_map(
                |(gateway, retarget_count, abandoned)| Target::Sink {
                    gateway,
                    retarget_count,
                    abandoned
                }
            ),
        ];
        let kind = select(vec![PayloadKind::Message, PayloadKind::TimeProbe]);
        let path = prop::collection::vec(node(), 0..=MAX_PATH_LENGTH);
        let name = (node(), any::<u32>());
        let times = (any::<u8>(), 0..=5000u16);
        (name, target, select(&PRIORITIES[..]), kind, times, [count(), count()], path).prop_map(
            |((origin, sequence), target, priority, kind, (cycle, lifetime_ms), counts, path)| {
                PacketHeader {
                    name: PacketName { origin, sequence },
                    target,
                    priority,
                    kind,
                    cycle,
                    lifetime_ms,
                    hop_count: counts[0],
                    detour_count: counts[1],
                    path: path.into(),
                }
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

        #[test]
        fn any_packet_round_trips_within_the_overhead_and_no_prefix_of_it_decodes(
            header in generate_header(),
            payload_length in select(vec![0, 200, 60_000]),
        ) {
            let payload = vec![5; payload_length];
            let body = encode_body(&header, &payload);
            prop_assert!(starts_with_packet(&body));
            prop_assert!(body.len() - payload_length <= MAX_PACKET_OVERHEAD_BYTES);
            let mut rest = &body[..];
            prop_assert_eq!(take_packet(&mut rest, HOP), Some((header, &payload[..])));
            prop_assert!(rest.is_empty());
            for length in 0..body.len().min(60) {
                prop_assert_eq!(take_packet(&mut &body[..length], HOP), None);
            }
        }
    }
}
