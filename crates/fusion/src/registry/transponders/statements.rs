//! The callsigns and squawks that radars state for their local tracks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Cycle, DatedDescription, DatedField, Description, Identity, NodeId, Picture, Source, Track,
    TrackId, TrackNumber,
};

use super::{receiver::Receiver, transmitter::Transmitter};
use crate::registry::store::Store;

/// A track keeps a field for this long after the last source that stated it, which covers a break
/// of that source, and the time in which the radars find a new merge.
const HOLD_CYCLES: u64 = 10;

#[derive(Debug, Default)]
pub struct Statements {
    /// Sorted, so that of two statements of one cycle the same one wins in each picture.
    by_source: BTreeMap<Source, DatedDescription>,
    by_track: FxHashMap<TrackId, TrackStatement>,
    /// The sources of the tracks on which a silent transponder hid a statement in the last picture.
    hidden_sources: BTreeSet<Source>,
}

#[derive(Debug, Default)]
struct TrackStatement {
    /// By field: the last cycle in which a source stated it, and the later pictures in which the
    /// track was fresh.
    stated_cycles: [Cycle; Description::FIELD_COUNT],
    unstated_counts: [u64; Description::FIELD_COUNT],
    /// No radar of the track is still repeating its statements after a new epoch.
    is_complete: bool,
    description: DatedDescription,
    identity: Arc<Identity>,
}

impl Statements {
    pub fn restore_track(&mut self, track: &Track, saved: &Picture) {
        let Some(identity) = &track.identity else { return };
        let Description { callsign, squawk, has_military_emergency, .. } =
            identity.description.clone();
        let shown = match identity.transponder {
            // The other fields are restored with the transmitter.
            Some(_) => {
                Description { callsign, squawk, has_military_emergency, ..Default::default() }
            }
            None => identity.description.clone(),
        };
        let description = match saved.control_state.statements.find_record(track.id.0) {
            Some(record) => DatedDescription::restore_fields(&shown, record.radar_periods),
            None if identity.transponder.is_none() => DatedDescription::new(shown, Cycle(0)),
            None if has_military_emergency => DatedDescription::restore_fields(&shown, [None; 2]),
            None => return,
        };
        let stated_cycles = [saved.cycle; Description::FIELD_COUNT];
        let statement = TrackStatement { stated_cycles, description, ..Default::default() };
        self.by_track.insert(track.id, statement);
    }

    pub fn set_statement(&mut self, source: Source, description: &DatedDescription) {
        match description.fields.is_empty() {
            true => self.by_source.remove(&source),
            false => self.by_source.insert(source, description.clone()),
        };
    }

    pub fn find_description(&self, id: TrackId) -> Option<&DatedDescription> {
        self.by_track.get(&id).map(|statement| &statement.description)
    }

    pub fn remove_radar(&mut self, radar: NodeId) {
        self.by_source.retain(|source, _| source.radar != radar);
    }

    /// Returns the local tracks of `radar` of whose statements the last observation is needed.
    pub fn take_requests(&mut self, radar: NodeId) -> Vec<TrackNumber> {
        let sources = self.hidden_sources.extract_if(.., |source| source.radar == radar);
        sources.filter(|source| self.by_source.contains_key(source)).map(|s| s.number).collect()
    }

    /// Gives each track of `picture` the description that its sources state.
    pub fn describe_tracks(
        &mut self,
        store: &Store,
        receivers: &FxHashMap<NodeId, Receiver>,
        listening_cycle: Cycle,
        picture: &mut Picture,
    ) {
        self.hidden_sources.clear();
        let find_receiver = |source: &Source| {
            receivers.get(&source.radar).filter(|receiver| receiver.is_in_contact(listening_cycle))
        };
        let mut stated = FxHashMap::<TrackId, DatedDescription>::default();
        for (&source, description) in &self.by_source {
            // Until the radar reports again, the statement can be of an earlier source with that number.
            let heard_cycle = find_receiver(&source).map(|receiver| receiver.heard_cycle + 1);
            let binding = store.find_binding(source).filter(|b| Some(b.first_cycle) <= heard_cycle);
            if let Some(id) = binding.and_then(|binding| store.tracks[binding.track].id) {
                let newest = stated.entry(id).or_default();
                *newest = newest.combine_fields(description, |_, first, second| {
                    let fields = first.into_iter().chain(second);
                    fields.max_by_key(|field| (field.period.is_change, field.period.first_cycle))
                });
                self.by_track.entry(id).or_default();
            }
        }
        self.by_track.retain(|id, statement| {
            let index = picture.tracks.binary_search_by_key(id, |track| track.id);
            // A partition lists a track only once its radars have reported it.
            let Ok(index) = index else {
                return (0..Description::FIELD_COUNT)
                    .any(|i| listening_cycle <= statement.get_deadline(i));
            };
            let track = &mut picture.tracks[index];
            statement.is_complete =
                track.sources.iter().filter_map(find_receiver).all(|r| r.has_repeated_statements);
            let stated = stated.remove(id).unwrap_or_default();
            statement.update_fields(&stated, track, picture.cycle);
            let is_held = !statement.description.fields.is_empty();
            track.identity = is_held.then(|| statement.identity.clone());
            is_held
        });
    }

    pub fn list_described_tracks(&self) -> impl Iterator<Item = TrackId> {
        self.by_track.keys().copied()
    }

    /// Combines what radars state of `track`, if anything, with what `transmitter` has sent.
    ///
    /// Of two values the one that began later is shown, until the other is observed after its end.
    /// Repeats do not cross the radio, so the sender of a hidden value is asked for its last one.
    pub fn combine_descriptions(
        &mut self,
        track: &Track,
        transmitter: &Transmitter,
        listening_cycle: Cycle,
    ) -> Option<DatedDescription> {
        let statement = self.by_track.get(&track.id)?;
        let combined =
            statement.description.combine_fields(&transmitter.description, |index, stated, own| {
                let (stated, own) = match (stated, own) {
                    (Some(stated), _) if stated.value.has_military_emergency => {
                        return Some(stated);
                    }
                    (Some(stated), Some(own)) if stated.value != own.value => (stated, own),
                    (stated, own) => return own.or(stated),
                };
                // A radar's first value can be of any age, so each later transmission is newer.
                let stated_until = match stated.period.is_change {
                    true => Some(statement.get_deadline(index))
                        .filter(|&cycle| statement.is_complete && cycle < listening_cycle),
                    false => Some(stated.period.first_cycle),
                };
                let is_own_newer = own.period.first_cycle >= stated.period.first_cycle
                    || stated_until.is_some_and(|cycle| own.period.get_last_cycle() > cycle);
                let has_own_ended = transmitter.is_silent()
                    && transmitter.has_timed_out(stated.period.get_last_cycle());
                if !is_own_newer || has_own_ended {
                    return Some(stated);
                }
                self.hidden_sources
                    .extend(track.sources.iter().filter(|_| transmitter.is_silent()));
                Some(own)
            });
        Some(combined)
    }
}

impl TrackStatement {
    fn get_deadline(&self, field_index: usize) -> Cycle {
        self.stated_cycles[field_index] + HOLD_CYCLES
    }

    fn update_fields(&mut self, stated: &DatedDescription, track: &Track, cycle: Cycle) {
        let select_field = |index: usize, held: Option<DatedField>, stated: Option<DatedField>| {
            let current = match (&held, stated.clone()) {
                (Some(held), Some(new)) if held.value == new.value => {
                    Some(held.clone().continue_with(new))
                }
                (Some(held), new) => {
                    new.filter(|new| new.period.first_cycle >= held.period.first_cycle)
                }
                (None, new) => Some(new?),
            };
            if current.is_some() {
                (self.stated_cycles[index], self.unstated_counts[index]) = (cycle, 0);
                return current;
            }
            self.unstated_counts[index] += u64::from(!track.is_stale());
            if self.unstated_counts[index] <= HOLD_CYCLES || !self.is_complete {
                held
            } else {
                stated
            }
        };
        self.description = self.description.combine_fields(stated, select_field);
        if self.identity.description != self.description.fields {
            let description = self.description.fields.clone();
            self.identity = Arc::new(Identity { transponder: None, description });
        }
    }
}
