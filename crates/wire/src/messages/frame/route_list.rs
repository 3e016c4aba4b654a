//! The routes of a hello, bit-packed: about 6 bytes for each.

use serde::{Deserialize, Deserializer, Serializer, de::Error};
use trackmesh_types::NodeId;

use super::records::{RouteRecord, RouteRole};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// An origin that follows the previous one by less than 2 to this power is stored as that gap.
const GAP_BITS: u32 = 6;
/// The Rice parameters, each near the logarithm of a typical value.
const AGE_PARAMETER: u32 = 9;
const COST_PARAMETER: u32 = 5;
const HOP_PARAMETER: u32 = 1;
const LOAD_PARAMETER: u32 = 6;

/// Returns the most bytes that `route` adds to a list.
pub fn compute_max_bytes(route: &RouteRecord) -> usize {
    let mut writer = BitWriter::default();
    write_route(&mut writer, route, NodeId(route.origin.0.wrapping_add(1)));
    writer.finish().len()
}

pub fn serialize<S: Serializer>(routes: &[RouteRecord], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut writer, mut previous) = (BitWriter::default(), NodeId(0));
    for route in routes {
        write_route(&mut writer, route, std::mem::replace(&mut previous, route.origin));
    }
    serializer.serialize_bytes(&writer.finish())
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<RouteRecord>, D::Error> {
    let reader = &mut BitReader::new(<&[u8]>::deserialize(deserializer)?);
    let mut routes = Vec::<RouteRecord>::with_capacity(reader.count_remaining_bits() / 40);
    // A route is longer than the padding of the last byte.
    while reader.count_remaining_bits() >= 8 {
        let previous = routes.last().map_or(NodeId(0), |route| route.origin);
        routes.push(read_route(reader, previous).map_err(D::Error::custom)?);
    }
    Ok(routes)
}

fn write_route(writer: &mut BitWriter, route: &RouteRecord, previous: NodeId) {
    let gap = route.origin.0.wrapping_sub(previous.0);
    let is_near = gap >> GAP_BITS == 0;
    writer.write_bool(is_near);
    writer.write_bits(gap.into(), if is_near { GAP_BITS } else { u16::BITS });
    writer.write_rice(route.age_ms.into(), AGE_PARAMETER);
    writer.write_rice(route.cost.into(), COST_PARAMETER);
    writer.write_rice(route.hop_count.into(), HOP_PARAMETER);
    let (times_ms, flag) = match route.role {
        RouteRole::Advertiser { version } => {
            writer.write_exp_golomb(0);
            return writer.write_bits(version.into(), u16::BITS);
        }
        RouteRole::GlobalGateway { load_ms, arrival_ms, has_backbone } => {
            writer.write_exp_golomb(1);
            ([load_ms, arrival_ms], has_backbone)
        }
        RouteRole::PartialGateway { root, is_replica, load_ms, arrival_ms } => {
            writer.write_exp_golomb(2);
            writer.write_bits(root.0.into(), u16::BITS);
            ([load_ms, arrival_ms], is_replica)
        }
        RouteRole::Replica => return writer.write_exp_golomb(3),
    };
    times_ms.into_iter().for_each(|time_ms| writer.write_rice(time_ms.into(), LOAD_PARAMETER));
    writer.write_bool(flag);
}

fn read_route(reader: &mut BitReader, previous: NodeId) -> Result<RouteRecord, DecodeError> {
    let gap_bits = if reader.read_bool()? { GAP_BITS } else { u16::BITS };
    let origin = NodeId(previous.0.wrapping_add(reader.read_bits(gap_bits)? as u16));
    let age_ms = read_field(reader, AGE_PARAMETER)?;
    let cost = read_field(reader, COST_PARAMETER)?;
    let hop_count = read_field(reader, HOP_PARAMETER)?;
    let role = match reader.read_exp_golomb()? {
        0 => RouteRole::Advertiser { version: reader.read_bits(u16::BITS)? as u16 },
        1 => RouteRole::GlobalGateway {
            load_ms: read_field(reader, LOAD_PARAMETER)?,
            arrival_ms: read_field(reader, LOAD_PARAMETER)?,
            has_backbone: reader.read_bool()?,
        },
        2 => RouteRole::PartialGateway {
            root: NodeId(reader.read_bits(u16::BITS)? as u16),
            load_ms: read_field(reader, LOAD_PARAMETER)?,
            arrival_ms: read_field(reader, LOAD_PARAMETER)?,
            is_replica: reader.read_bool()?,
        },
        3 => RouteRole::Replica,
        _ => return Err(DecodeError::InvalidField("route role")),
    };
    Ok(RouteRecord { origin, age_ms, cost, hop_count, role })
}

fn read_field<T: TryFrom<u64>>(reader: &mut BitReader, parameter: u32) -> Result<T, DecodeError> {
    reader.read_rice(parameter)?.try_into().map_err(|_| DecodeError::InvalidField("route"))
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use serde::Serialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Routes(#[serde(with = "super")] Vec<RouteRecord>);

    #[test]
    fn a_typical_route_to_a_head_takes_under_6_bytes() {
        let create_route = |index: u16| RouteRecord {
            origin: NodeId(index * 20),
            age_ms: index * 37,
            cost: 20 + index * 3,
            hop_count: 1 + index as u8 % 3,
            role: RouteRole::Advertiser { version: index * 2000 },
        };
        let routes = Routes((0..30).map(create_route).collect());
        assert!(postcard::to_extend(&routes, Vec::new()).unwrap().len() < 6 * 30);
    }

    fn generate_route() -> impl Strategy<Value = RouteRecord> {
        let number = || prop_oneof![0..100u16, any::<u16>()];
        let fields = ([number(), number(), number(), number(), number()], any::<(u8, bool)>());
        (fields, 0..4usize).prop_map(|((numbers, (hop_count, flag)), role_index)| {
            let [id, age_ms, cost, load_ms, arrival_ms] = numbers;
            let roles = [
                RouteRole::Advertiser { version: load_ms },
                RouteRole::Replica,
                RouteRole::GlobalGateway { load_ms, arrival_ms, has_backbone: flag },
                RouteRole::PartialGateway {
                    root: NodeId(cost),
                    is_replica: flag,
                    load_ms,
                    arrival_ms,
                },
            ];
            RouteRecord { origin: NodeId(id), age_ms, cost, hop_count, role: roles[role_index] }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_list_round_trips_within_its_bound(routes in prop::collection::vec(generate_route(), 0..40)) {
            let max_bytes = 2 + routes.iter().map(compute_max_bytes).sum::<usize>();
            let routes = Routes(routes);
            let bytes = postcard::to_extend(&routes, Vec::new()).unwrap();
            prop_assert!(bytes.len() <= max_bytes);
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(routes));
        }
    }
}
