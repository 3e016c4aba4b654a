//! Updates the states of many radars on all cores. No result depends on the number of threads.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_types::NodeId;

use super::{radar::RadarState, store::Store, track_table::MIN_PARALLEL_COUNT};

/// Fewer requests take under a millisecond, which does not pay for waking other threads.
pub const MIN_PARALLEL_REQUEST_COUNT: usize = 16;

impl Store {
    /// Calls `update` for each of `items`, and returns the results in their order. Their radars must
    /// exist, and must differ.
    pub fn map_radars<T: Send, R: Send>(
        &mut self,
        items: Vec<(NodeId, T)>,
        is_parallel: bool,
        update: impl Fn(NodeId, &mut RadarState, T) -> R + Sync,
    ) -> Vec<R> {
        const MESSAGE: &str = "`items` name an unknown radar, or one radar twice";
        if !is_parallel {
            let update_item =
                |(id, item)| update(id, self.radars.get_mut(&id).expect(MESSAGE), item);
            return items.into_iter().map(update_item).collect();
        }
        let mut radars = FxHashMap::from_iter(&mut self.radars);
        let attach_radar = |(id, item)| (id, radars.remove(&id).expect(MESSAGE), item);
        let items: Vec<_> = items.into_iter().map(attach_radar).collect();
        items.into_par_iter().map(|(id, radar, item)| update(id, radar, item)).collect()
    }

    /// Calls `update` for each radar of `items`, which must exist, with its items in their order.
    pub fn update_by_radar<T: Send>(
        &mut self,
        items: impl Iterator<Item = (NodeId, T)>,
        update: impl Fn(&mut RadarState, Vec<T>) + Sync,
    ) {
        let mut buckets = FxHashMap::<NodeId, Vec<T>>::default();
        items.for_each(|(id, item)| buckets.entry(id).or_default().push(item));
        let is_parallel = buckets.values().map(Vec::len).sum::<usize>() >= MIN_PARALLEL_COUNT;
        self.map_radars(Vec::from_iter(buckets), is_parallel, |_, radar, items| {
            update(radar, items)
        });
    }
}
