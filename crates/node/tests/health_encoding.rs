//! The binary form of the health in a radar's request.

use trackmesh_types::{FeedFault, NodeId, RadarHealth};

#[test]
fn the_flags_of_the_health_share_its_first_byte() {
    for flags in 0..8u8 {
        let health = RadarHealth {
            feed_ok: flags & 1 != 0,
            feed_fault: Some(FeedFault::NoData),
            version: [1, 2, 3],
            key_id: 7,
            has_secondary_key: flags & 2 != 0,
            has_unit_track: flags & 4 != 0,
            clock_offset_ms: -4,
            next_hop: Some(NodeId(9)),
        };
        let bytes = postcard::to_stdvec(&health).unwrap();
        assert_eq!((bytes[0], bytes.len()), (flags, 10));
        assert_eq!(postcard::from_bytes(&bytes), Ok(health));
    }
}
