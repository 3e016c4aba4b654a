//! The answer to a report message whose base its receiver lacks.

use prost::Message;
use trackmesh_types::Cycle;

use super::WireMessage;
use crate::{
    BaseReference, DecodeError,
    bits::{BitReader, BitWriter},
    report::base::{read_references, write_references},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportReceipt {
    /// That of the undecodable message.
    pub cycle: Cycle,
    /// The sequence number of that message, if its tracks are still of use.
    pub resend_sequence: Option<u32>,
    /// The messages of the same sender that the receiver holds, sorted. Ages count from `cycle + 1`.
    pub held: Vec<BaseReference>,
}

#[derive(Message)]
struct ReceiptMessage {
    #[prost(uint64, tag = "1")]
    cycle: u64,
    #[prost(uint32, optional, tag = "2")]
    resend_sequence: Option<u32>,
    #[prost(bytes, tag = "3")]
    held: Vec<u8>,
}

impl WireMessage for ReportReceipt {
    fn to_bytes(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        write_references(&mut writer, &self.held);
        let Self { cycle: Cycle(cycle), resend_sequence, .. } = *self;
        ReceiptMessage { cycle, resend_sequence, held: writer.finish() }.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ReceiptMessage { cycle, resend_sequence, held } =
            ReceiptMessage::decode(bytes).map_err(|_| DecodeError::InvalidField("receipt"))?;
        let held = read_references(&mut BitReader::new(&held))?;
        Ok(Self { cycle: Cycle(cycle), resend_sequence, held })
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn create_receipt(held: impl IntoIterator<Item = (u8, u32)>) -> ReportReceipt {
        let create_reference = |(age_cycles, sequence)| BaseReference { age_cycles, sequence };
        let held = held.into_iter().map(create_reference).collect();
        ReportReceipt { cycle: Cycle(300), resend_sequence: Some(0), held }
    }

    #[test]
    fn a_receipt_has_the_bytes_of_its_fixture() {
        let receipt = create_receipt([(1, 2), (3, 0), (3, 1)]);
        let bytes = [8, 172, 2, 16, 0, 26, 2, 156, 232];
        assert_eq!(receipt.to_bytes(), bytes);
        assert_eq!(ReportReceipt::from_bytes(&bytes), Ok(receipt));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_receipt_round_trips(
            held in prop::collection::btree_set((1..=8u8, prop_oneof![0..9u32, any::<u32>()]), 0..40),
        ) {
            let receipt = create_receipt(held);
            prop_assert_eq!(ReportReceipt::from_bytes(&receipt.to_bytes()), Ok(receipt));
        }

        #[test]
        fn any_packed_list_is_refused_or_sorted(held in prop::collection::vec(any::<u8>(), 0..12)) {
            let bytes = ReceiptMessage { held, ..Default::default() }.encode_to_vec();
            if let Ok(ReportReceipt { held, .. }) = ReportReceipt::from_bytes(&bytes) {
                prop_assert!(held.is_sorted() && held.iter().all(|it| (1..=8).contains(&it.age_cycles)));
            }
        }
    }
}
