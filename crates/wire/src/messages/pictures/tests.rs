use std::collections::BTreeSet;

use proptest::{prelude::*, test_runner::RngSeed};
use trackmesh_types::{AmbiguousCycles, ChangeLog, Cycle, NodeId};

use super::*;
use crate::{TileId, generate_sample_picture};

fn any_tiles() -> impl Strategy<Value = BTreeSet<TileId>> {
    prop::collection::btree_set((0..1_300_000u32).prop_map(TileId), 0..8)
}

fn any_name() -> impl Strategy<Value = ObjectName> {
    let part = prop_oneof![
        Just(Part::Directory),
        Just(Part::Changes),
        Just(Part::Summary),
        (0..1_300_000u32).prop_map(|index| Part::Tile(TileId(index))),
    ];
    let base =
        prop_oneof![Just(Base::Previous), Just(Base::None), (1..=u16::MAX).prop_map(Base::Earlier)];
    let cycle = prop_oneof![0..3u64, any::<u64>()].prop_map(Cycle);
    prop_oneof![
        4 => (cycle, part, base).prop_map(|(cycle, part, base)| ObjectName { cycle, part, base }),
        1 => any::<u64>().prop_map(ObjectName::from_record),
    ]
}

fn any_chunk() -> impl Strategy<Value = Chunk> {
    let object = prop::collection::vec(any::<u8>(), 1..300);
    (any_name(), object, any::<[u8; 2]>()).prop_map(|(name, object, [start, end])| {
        let offset = usize::from(start.saturating_sub(128)) % object.len();
        let end = object.len().min(offset + 1 + usize::from(end));
        Chunk {
            name,
            version: ObjectVersion::from_bytes(&object),
            offset: offset as u32,
            bytes: object[offset..end].to_vec(),
        }
    })
}

fn any_need() -> impl Strategy<Value = Need> {
    let bounds = prop::collection::btree_set(any::<u32>(), 2..7).prop_map(Vec::from_iter);
    (prop_oneof![Just(vec![0, u32::MAX]), bounds], any::<bool>()).prop_map(|(bounds, is_near)| {
        Need {
            urgency: if is_near { Urgency::Near } else { Urgency::Distant },
            ranges: bounds.as_chunks().0.iter().map(|&[start, end]| start..end).collect(),
        }
    })
}

fn any_message() -> impl Strategy<Value = PictureMessage> {
    let subscription = (any_tiles(), any_tiles(), any_tiles(), any::<[bool; 3]>()).prop_map(
        |(
            near_tiles,
            distant_tiles,
            pulled_tiles,
            [has_all_tiles, has_summary, pulls_all_tiles],
        )| Subscription {
            pulled_tiles,
            pulls_all_tiles,
            near_tiles,
            distant_tiles,
            has_all_tiles,
            has_summary,
        },
    );
    let needs = prop::collection::btree_map(any_name(), any_need(), 0..12);
    let request = (prop::option::of(subscription), needs, any::<[bool; 2]>()).prop_map(
        |(subscription, needs, [needs_answer, is_routed])| {
            PictureBody::Request(Request {
                subscription,
                needs,
                needs_answer,
                is_routed,
                max_datagram_bytes: is_routed.then_some(300),
                failed_gateway: needs_answer.then_some(NodeId(3)),
            })
        },
    );
    let tile_counts =
        prop::collection::btree_map((0..1_300_000u32).prop_map(TileId), any::<u32>(), 0..8);
    let status = (any::<(Option<Vec<u16>>, Vec<u16>, u32)>(), tile_counts).prop_map(
        |((ancestors, children, whole_child_count), tile_child_counts)| {
            let ancestors = ancestors.map(|ids| ids.into_iter().map(NodeId).collect());
            PictureBody::Status(RelayStatus {
                ancestors,
                children: children.into_iter().map(NodeId).collect(),
                whole_child_count,
                tile_child_counts,
            })
        },
    );
    let body = prop_oneof![
        request,
        status,
        prop::collection::vec(any_chunk(), 0..4).prop_map(PictureBody::Chunks),
        any::<u64>().prop_map(|sequence| PictureBody::ConfirmationRequest { sequence }),
        any::<u64>().prop_map(|sequence| PictureBody::Confirmation { sequence }),
    ];
    (any::<(u32, u64, Option<u8>)>(), body).prop_map(
        |((scope_id, cycle, broadcast_number), body)| PictureMessage {
            broadcast_number,
            scope_id,
            cycle: Cycle(cycle),
            body,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_message_round_trips_within_its_stated_size(message in any_message()) {
        let bytes = message.encode();
        if let PictureBody::Chunks(chunks) = &message.body {
            let sizes = Vec::from_iter(chunks.iter().map(|it| it.count_encoded_bytes(message.cycle)));
            prop_assert!(bytes.len() <= MAX_HEADER_BYTES + sizes.iter().sum::<usize>());
            for (chunk, size) in chunks.iter().zip(sizes) {
                prop_assert!(size <= chunk.bytes.len() + MAX_CHUNK_OVERHEAD_BYTES);
            }
        }
        prop_assert_eq!(PictureMessage::decode(&bytes), Ok(message));
    }

    #[test]
    fn a_corrupt_message_has_no_chunk_outside_its_object_and_no_empty_range(
        message in any_message(),
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = message.encode();
        edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
        let _ = (Directory::decode(&bytes[1..]), decode_changes(&bytes[1..]));
        match PictureMessage::decode(&bytes).map(|message| message.body) {
            Ok(PictureBody::Chunks(chunks)) => prop_assert!(chunks.iter().all(|chunk| {
                chunk.offset as usize + chunk.bytes.len() <= chunk.version.length as usize
            }), "a chunk ends after its object"),
            Ok(PictureBody::Request(request)) => prop_assert!(
                request.needs.values().flat_map(|need| &need.ranges).all(|it| !it.is_empty())
            ),
            _ => {}
        }
    }
}

#[test]
fn messages_have_the_bytes_of_their_fixtures() {
    let name = ObjectName::from_step(Cycle(99), Part::Tile(TileId(7)));
    let version = ObjectVersion { length: 5, checksum: 1 };
    let chunk = Chunk { name, version, offset: 3, bytes: vec![8, 9] };
    let need = Need { urgency: Urgency::Distant, ranges: vec![1..3, 4..5] };
    let request = Request {
        subscription: Some(Subscription { near_tiles: [TileId(7)].into(), ..Default::default() }),
        needs: [(name, need)].into(),
        needs_answer: true,
        is_routed: false,
        max_datagram_bytes: None,
        failed_gateway: None,
    };
    for (body, expected) in [
        (
            PictureBody::Chunks(vec![chunk]),
            &[26, 17, 8, 11, 16, 2, 42, 2, 8, 9, 48, 5, 61, 1, 0, 0, 0, 64, 3][..],
        ),
        (
            PictureBody::Request(request),
            &[34, 21, 10, 3, 10, 1, 226, 18, 12, 8, 11, 16, 2, 74, 4, 1, 3, 4, 5, 80, 1, 24, 1],
        ),
        (PictureBody::Confirmation { sequence: 6 }, &[48, 6]),
    ] {
        let bytes = PictureMessage { scope_id: 0, cycle: Cycle(100), broadcast_number: None, body }
            .encode();
        assert_eq!(bytes, [&[PICTURE_MESSAGE_TAG, 16, 100], expected].concat());
    }
}

#[test]
fn a_directory_and_the_changes_round_trip() {
    let directory = Directory {
        cycle: Cycle(100),
        previous_cycle: Some(Cycle(98)),
        kept_cycles: [37, 97, 98, 100].map(Cycle).into(),
        starts_with_keyframes: true,
        inherited_cycle: None,
        tiles: [(0, 1), (1, 9), (2, 3), (1_200_000, 3)]
            .map(|(index, bit_length)| (TileId(index), bit_length))
            .into(),
        ambiguous_cycles: AmbiguousCycles { last_partial: Some(Cycle(0)), last_foreign: None },
    };
    assert_eq!(Directory::decode(&directory.encode()), Ok(directory));
    let first = generate_sample_picture(None, Cycle(100), 500, 1);
    let second = generate_sample_picture(Some(&first), Cycle(101), 500, 1);
    let mut log = ChangeLog::default();
    [&first, &second].into_iter().for_each(|picture| log.record_picture(picture));
    let entries = decode_changes(&encode_changes(log.iterate_entries(Cycle(99), &second))).unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.cycle.0)), [101, 100]);
    assert_eq!(entries[0].changes, trackmesh_types::Changes::from_picture(&second));
    assert!(!entries[0].changes.ended.is_empty());
}
