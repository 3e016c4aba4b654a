//! The callsigns and squawks that radars state for their local tracks.

use std::{collections::BTreeMap, sync::Arc};

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, Description, Identity, NodeId, Picture, Source, Track, TrackId};

use super::receiver::Receiver;
use crate::{registry::store::Store, transponder::DatedDescription};

/// A track keeps its description for this long after the last source that stated it, which covers
/// a break of that source, and the time in which the radars repeat their statements to a new merge.
const HOLD_CYCLES: u64 = 10;

#[derive(Debug, Default)]
pub struct Statements {
    /// Sorted, so that of two statements of one cycle the same one wins in each picture.
    by_source: BTreeMap<Source, DatedDescription>,
    by_track: FxHashMap<TrackId, TrackStatement>,
}

#[derive(Debug, Default)]
struct TrackStatement {
    /// The last cycle in which a source stated it, and the later pictures in which the track was fresh.
    cycle: Cycle,
    unstated_count: u64,
    description: DatedDescription,
    identity: Arc<Identity>,
}

impl Statements {
    pub fn restore_track(&mut self, track: &Track, cycle: Cycle) {
        let Some(identity) = track.identity.clone() else { return };
        let description = DatedDescription::new(identity.description.clone(), Cycle(0));
        self.by_track
            .insert(track.id, TrackStatement { cycle, unstated_count: 0, description, identity });
    }

    /// Each field keeps the cycle in which its value was first stated.
    pub fn set_statement(&mut self, source: Source, description: &Description, cycle: Cycle) {
        let old = self.by_source.remove(&source).unwrap_or_default();
        let [mut statement, _] = old.partition_fields(description);
        let [_, changed] =
            DatedDescription::new(description.clone(), cycle).partition_fields(&old.fields);
        statement.merge_from(&changed);
        self.by_source.extend((!description.is_empty()).then_some((source, statement)));
    }

    pub fn find_description(&self, id: TrackId) -> Option<&DatedDescription> {
        self.by_track.get(&id).map(|statement| &statement.description)
    }

    pub fn remove_radar(&mut self, radar: NodeId) {
        self.by_source.retain(|source, _| source.radar != radar);
    }

    /// Gives each track of `picture` the description that its sources state.
    pub fn describe_tracks(
        &mut self,
        store: &Store,
        receivers: &FxHashMap<NodeId, Receiver>,
        listening_cycle: Cycle,
        picture: &mut Picture,
    ) {
        let mut stated = FxHashMap::<TrackId, DatedDescription>::default();
        for (&source, description) in &self.by_source {
            let receiver =
                receivers.get(&source.radar).filter(|r| r.is_in_contact(listening_cycle));
            // Until the radar reports again, the statement can be of an earlier source with that number.
            let heard_cycle = receiver.map(|receiver| receiver.heard_cycle + 1);
            let binding = store.find_binding(source).filter(|b| Some(b.first_cycle) <= heard_cycle);
            if let Some(id) = binding.and_then(|binding| store.tracks[binding.track].id) {
                stated.entry(id).or_default().merge_from(description);
            }
        }
        for (id, description) in stated {
            let statement = self.by_track.entry(id).or_default();
            if statement.identity.description != description.fields {
                let description = description.fields.clone();
                statement.identity = Arc::new(Identity { transponder: None, description });
            }
            (statement.cycle, statement.description) = (picture.cycle, description);
            statement.unstated_count = 0;
        }
        self.by_track.retain(|id, TrackStatement { cycle, unstated_count, identity, .. }| {
            let index = picture.tracks.binary_search_by_key(id, |track| track.id);
            // A partition lists a track only once its radars have reported it.
            let Ok(index) = index else { return listening_cycle <= *cycle + HOLD_CYCLES };
            let track = &mut picture.tracks[index];
            *unstated_count += u64::from(*cycle < picture.cycle && !track.is_stale());
            let is_held = *unstated_count <= HOLD_CYCLES;
            track.identity = is_held.then(|| identity.clone());
            is_held
        });
    }
}
