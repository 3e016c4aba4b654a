use std::fmt::Debug;

use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use serde::Deserialize;

use super::*;
use crate::messages::{clustering, edits, replicas};

/// Each variant has a line: the type, the bytes and the value. Its numbers differ from each other.
const FIXTURES: &str = include_str!("fixtures.txt");

/// A message type as a later build declares it.
#[derive(Debug, Serialize, Deserialize)]
struct Later<M>(M);

/// No extension of this build has these tags.
#[derive(Clone, PartialEq, Message)]
struct LaterFields {
    #[prost(uint32, tag = "1000")]
    count: u32,
    #[prost(string, tag = "1001")]
    text: String,
}

impl<M: PositionalMessage> PositionalMessage for Later<M> {
    const PREFIX: &[u8] = M::PREFIX;
    type Extension = LaterFields;
}

/// Returns the value of `bytes` and its encoding, after it has passed through a later build.
fn convert_through_later_build<M: PositionalMessage + Debug>(
    bytes: &[u8],
) -> Result<(String, Vec<u8>), DecodeError> {
    M::decode(bytes)?;
    let (later, _) = Later::<M>::decode(bytes)?;
    let fields = LaterFields { count: 300, text: "new".into() };
    let later_bytes = later.encode(&fields);
    assert_eq!(Later::<M>::decode(&later_bytes).unwrap().1, fields);
    let (message, extension) = M::decode(&later_bytes).unwrap();
    Ok((format!("{message:?}"), message.encode(&extension)))
}

type Conversion = fn(&[u8]) -> Result<(String, Vec<u8>), DecodeError>;

fn list_fixtures() -> Vec<(Conversion, Vec<u8>, &'static str)> {
    let parse_line = |line: &'static str| {
        let [name, bytes, value] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!() };
        let conversion: Conversion = match name {
            "Beacon" => convert_through_later_build::<clustering::Beacon>,
            "HeadAdvertisement" => convert_through_later_build::<clustering::HeadAdvertisement>,
            "RadarHeadAdvertisement" => {
                convert_through_later_build::<clustering::RadarHeadAdvertisement>
            }
            "LoadReport" => convert_through_later_build::<clustering::LoadReport>,
            "ZoneMessage" => convert_through_later_build::<clustering::ZoneMessage>,
            "Envelope" => convert_through_later_build::<replicas::Envelope>,
            "EditMessage" => convert_through_later_build::<edits::EditMessage>,
            _ => panic!("unknown type {name}"),
        };
        (conversion, hex::decode(bytes).unwrap(), value)
    };
    FIXTURES.lines().map(parse_line).collect()
}

#[test]
fn every_variant_keeps_its_bytes_and_passes_between_builds_with_different_fields() {
    for (convert, bytes, value) in list_fixtures() {
        assert_eq!(convert(&bytes), Ok((value.to_owned(), bytes.clone())));
        assert!((0..bytes.len()).all(|length| convert(&bytes[..length]).is_err()), "{value}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_message_is_refused_or_has_a_stable_value(
        edits in prop::collection::vec((any::<Index>(), prop::collection::vec(any::<u8>(), 0..11)), 1..3)
    ) {
        for (convert, mut bytes, _) in list_fixtures() {
            for (index, replacement) in &edits {
                let index = index.index(bytes.len());
                bytes.splice(index..=index, replacement.clone());
            }
            if let Ok((value, bytes)) = convert(&bytes) {
                prop_assert_eq!(convert(&bytes), Ok((value, bytes)));
            }
        }
    }
}
