//! The messages about heads, and their conversion to and from `wire::messages::heads`.

use trackmesh_fusion::BiasStatistics;
use trackmesh_types::{BoundingBox, Cycle, NodeId};
pub use trackmesh_wire::messages::payload::Attempt;
use trackmesh_wire::{
    DecodeError, MessageId,
    messages::{WireMessage, heads::*, narrow_integer},
};

#[derive(Debug, PartialEq)]
pub struct HeadSummary {
    pub cycle: Cycle,
    pub load: u32,
    /// No table gives the head a range in `cycle`.
    pub is_fallback: bool,
    /// Sent every few cycles, since only the status page shows it.
    pub region: Option<Vec<BoundingBox>>,
    pub bias_statistics: Vec<BiasStatistics>,
}

impl WireMessage for HeadSummary {
    fn to_bytes(&self) -> Vec<u8> {
        let list_bounds = |it: &BoundingBox| [it.west_deg, it.south_deg, it.east_deg, it.north_deg];
        let encode_region = |boxes: &Vec<_>| RegionMessage {
            bounds_deg: boxes.iter().flat_map(list_bounds).collect(),
        };
        let rows = self.bias_statistics.iter();
        let message = SummaryMessage {
            cycle: self.cycle.0,
            load: self.load,
            is_fallback: self.is_fallback,
            region: self.region.as_ref().map(encode_region),
            radars: rows.clone().map(|row| row.radar.0.into()).collect(),
            track_counts: rows.clone().map(|row| row.track_count).collect(),
            bias_values: rows.flat_map(BiasStatistics::encode_values).collect(),
        };
        message.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let SummaryMessage { cycle, load, region, radars, track_counts, bias_values, is_fallback } =
            SummaryMessage::from_bytes(bytes)?;
        let decode_box = |&[west_deg, south_deg, east_deg, north_deg]: &[f64; 4]| BoundingBox {
            west_deg,
            south_deg,
            east_deg,
            north_deg,
        };
        let region = region.map(|it| it.bounds_deg.as_chunks().0.iter().map(decode_box).collect());
        let row_bytes = bias_values.len() / radars.len().max(1);
        let decode_row = |(index, (radar, track_count)): (usize, _)| {
            let values = bias_values.get(index * row_bytes..(index + 1) * row_bytes);
            let radar = NodeId(narrow_integer::<u32, _>(radar, "radar")?);
            (values.and_then(|values| BiasStatistics::decode_values(radar, track_count, values)))
                .ok_or(DecodeError::InvalidField("bias statistics"))
        };
        let rows = radars.into_iter().zip(track_counts).enumerate().map(decode_row);
        Ok(Self {
            cycle: Cycle(cycle),
            load,
            is_fallback,
            region,
            bias_statistics: rows.collect::<Result<_, _>>()?,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ResendRequest {
    pub cycle: Cycle,
    pub sequence: u32,
}

impl From<MessageId> for ResendRequest {
    fn from(id: MessageId) -> Self {
        Self { cycle: id.cycle, sequence: id.sequence }
    }
}

/// Tells a radar that its message has not been taken in by the head that it was sent to.
#[derive(Debug, PartialEq)]
pub struct Redirection(pub ResendRequest, pub Attempt);

impl WireMessage for Redirection {
    fn to_bytes(&self) -> Vec<u8> {
        let Self(ResendRequest { cycle: Cycle(cycle), sequence }, attempt) = *self;
        ReportNotice { cycle, sequence, attempt: attempt as u32, ..Default::default() }.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ReportNotice { cycle, sequence, attempt, .. } = ReportNotice::from_bytes(bytes)?;
        let attempts = [Attempt::None, Attempt::Unconfirmed, Attempt::Refused];
        let attempt = attempts.get(attempt as usize).ok_or(DecodeError::InvalidField("attempt"))?;
        Ok(Self(ResendRequest { cycle: Cycle(cycle), sequence }, *attempt))
    }
}

/// To the sink: the report `id` has arrived through the root tier.
#[derive(Debug, PartialEq)]
pub struct DetourReceipt {
    pub id: MessageId,
    pub is_head: bool,
}

impl WireMessage for DetourReceipt {
    fn to_bytes(&self) -> Vec<u8> {
        let Self { id: MessageId { cycle: Cycle(cycle), sender, sequence }, is_head } = *self;
        ReportNotice { cycle, sequence, attempt: 0, radar: sender.0.into(), is_head }.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ReportNotice { cycle, sequence, radar, is_head, .. } = ReportNotice::from_bytes(bytes)?;
        let sender = NodeId(narrow_integer(radar, "radar")?);
        Ok(Self { id: MessageId { cycle: Cycle(cycle), sender, sequence }, is_head })
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn create_summary() -> HeadSummary {
        let values = Vec::from_iter(100..162);
        let bounds = BoundingBox { west_deg: 0.0, south_deg: 2.0, east_deg: -2.0, north_deg: 8.0 };
        let row = BiasStatistics::decode_values(NodeId(17), 5, &values).unwrap();
        HeadSummary {
            cycle: Cycle(300),
            load: 9,
            is_fallback: false,
            region: Some(vec![bounds]),
            bias_statistics: vec![row],
        }
    }

    #[test]
    fn a_summary_has_the_bytes_of_its_fixture_and_may_have_longer_rows() {
        let bounds = [
            [0; 8],
            [0, 0, 0, 0, 0, 0, 0, 64],
            [0, 0, 0, 0, 0, 0, 0, 192],
            [0, 0, 0, 0, 0, 0, 32, 64],
        ];
        let head = [
            &[8, 172, 2, 16, 9, 26, 34, 10, 32],
            bounds.as_flattened(),
            &[34, 1, 17, 42, 1, 5, 50],
        ]
        .concat();
        let [bytes, longer_bytes] = [62, 64]
            .map(|length| [&head[..], &[length], &Vec::from_iter(100..100 + length)].concat());
        assert_eq!(create_summary().to_bytes(), bytes);
        assert_eq!(HeadSummary::from_bytes(&longer_bytes), Ok(create_summary()));
    }

    #[test]
    fn notices_have_the_bytes_of_their_fixtures() {
        let id = MessageId { cycle: Cycle(300), sender: NodeId(17), sequence: 1 };
        let (redirection, bytes) =
            (Redirection(id.into(), Attempt::Refused), [8, 172, 2, 16, 1, 24, 2]);
        assert_eq!(redirection.to_bytes(), bytes);
        assert_eq!(Redirection::from_bytes(&bytes), Ok(redirection));
        let (receipt, bytes) =
            (DetourReceipt { id, is_head: true }, [8, 172, 2, 16, 1, 32, 17, 40, 1]);
        assert_eq!(receipt.to_bytes(), bytes);
        assert_eq!(DetourReceipt::from_bytes(&bytes), Ok(receipt));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4096, ..Default::default() })]

        #[test]
        fn a_damaged_summary_is_refused_or_has_stable_bytes(index: prop::sample::Index, byte: u8) {
            let mut bytes = create_summary().to_bytes();
            *index.get_mut(&mut bytes) = byte;
            if let Ok(bytes) = HeadSummary::from_bytes(&bytes).map(|summary| summary.to_bytes()) {
                prop_assert_eq!(HeadSummary::from_bytes(&bytes).unwrap().to_bytes(), bytes);
            }
        }
    }
}
