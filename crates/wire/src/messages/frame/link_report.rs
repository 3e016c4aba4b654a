//! How a node hears its neighbours, in two bytes for each.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trackmesh_types::NodeId;

/// Microseconds: a time on the clock of one node, or a difference of two such times.
pub type Micros = i64;

const MILLISECOND: Micros = 1_000;

/// An age is rounded up to one of these. They are dense near one beacon interval, which decides
/// whether a link is known to work both ways.
const AGES_MS: [Micros; 16] =
    [64, 160, 256, 352, 432, 480, 512, 608, 768, 1024, 1280, 1536, 2048, 2560, 3072, 4080];

/// How the sender hears `node`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    pub node: NodeId,
    /// The reception in sixteenths in the high four bits, and an index into `AGES_MS`.
    levels: u8,
}

impl LinkReport {
    pub const MAX_AGE: Micros = AGES_MS[15] * MILLISECOND;

    /// Returns `None` if `age` exceeds [`Self::MAX_AGE`].
    pub fn new(node: NodeId, reception: f32, age: Micros) -> Option<Self> {
        let age_index = AGES_MS.iter().position(|&age_ms| age <= age_ms * MILLISECOND)?;
        Some(Self { node, levels: ((reception * 16.0) as u8).min(15) << 4 | age_index as u8 })
    }

    /// Returns the share of frames that arrive.
    pub fn get_reception(self) -> f32 {
        (f32::from(self.levels >> 4) + 0.5) / 16.0
    }

    /// Returns an upper bound of the age of the newest frame.
    pub fn get_age(self) -> Micros {
        AGES_MS[usize::from(self.levels & 15)] * MILLISECOND
    }
}

/// Writes each ID as the difference to the one before it. `reports` must ascend by ID.
pub fn serialize<S: Serializer>(reports: &[LinkReport], serializer: S) -> Result<S::Ok, S::Error> {
    let mut previous = 0;
    serializer.collect_seq(reports.iter().map(|&report| {
        let gap = report.node.0.wrapping_sub(std::mem::replace(&mut previous, report.node.0));
        LinkReport { node: NodeId(gap), ..report }
    }))
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<LinkReport>, D::Error> {
    let (mut reports, mut id) = (Vec::<LinkReport>::deserialize(deserializer)?, 0u16);
    for report in &mut reports {
        id = id.wrapping_add(report.node.0);
        report.node = NodeId(id);
    }
    Ok(reports)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Reports(#[serde(with = "super")] Vec<LinkReport>);

    #[test]
    fn nearby_ids_take_two_bytes_and_no_age_is_understated() {
        let make_report = |index: u16| {
            let (age, reception) = (Micros::from(index) * 100_001, f32::from(index) / 39.0);
            let report = LinkReport::new(NodeId(60_000 + 100 * index), reception, age).unwrap();
            assert!(report.get_age() >= age && (report.get_reception() - reception).abs() < 0.032);
            report
        };
        let reports = Reports((0..40).map(make_report).collect());
        let bytes = postcard::to_extend(&reports, Vec::new()).unwrap();
        assert_eq!(bytes.len(), 3 + 2 * 40);
        assert_eq!(postcard::from_bytes(&bytes), Ok(reports));
    }
}
