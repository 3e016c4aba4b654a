//! How many tracks of one picture list each current local track.

use trackmesh_types::{NodeId, Source};

use crate::{
    history::{History, to_index},
    truth::{Holding, SourceRecord, Truth},
};

/// By node index, then by the index of the observation.
pub struct ListingCounts(Vec<Vec<u8>>);

impl ListingCounts {
    /// `sources` holds each listed source with its record.
    pub fn compute(
        history: &History,
        truth: &Truth,
        sources: impl Iterator<Item = (Source, Option<SourceRecord>)>,
    ) -> Self {
        let count_observations =
            |node| truth.world.get_sensor(node).map_or(0, |sensor| sensor.get_observations().len());
        let mut counts: Vec<Vec<u8>> =
            history.list_nodes().map(|node| vec![0; count_observations(node)]).collect();
        for (Source { radar, .. }, record) in sources {
            if let Some(record) = record.filter(|record| record.last_step == truth.get_frame().step)
            {
                let count = &mut counts[to_index(radar)][record.observation_index as usize];
                *count = count.saturating_add(1);
            }
        }
        Self(counts)
    }

    pub fn get_count(&self, holding: &Holding) -> u8 {
        self.get_radar_counts(holding.radar)[holding.observation_index as usize]
    }

    pub fn get_radar_counts(&self, radar: NodeId) -> &[u8] {
        &self.0[to_index(radar)]
    }
}
