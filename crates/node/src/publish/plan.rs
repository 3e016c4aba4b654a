//! Chooses the objects that bring one part of a picture up to date.
//!
//! A relay sends each object once for all its children, and each further object costs airtime. So a
//! node prefers the objects that its neighbours need too: the deltas between successive pictures,
//! and the keyframes and longer deltas of round cycles.

use trackmesh_types::{Cycle, Instant};
use trackmesh_wire::messages::pictures::{Base, Directory, ObjectName, Part};

use super::{
    relay::Relay,
    source::{KEYFRAME_PERIOD_CYCLES, USE_LIFETIME},
    store::Store,
};

/// An object, and the cycle of the version that it is decoded against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub name: ObjectName,
    pub base_cycle: Option<Cycle>,
}

pub struct Planner<'a> {
    pub now: Instant,
    pub relay: &'a Relay,
    pub store: &'a Store,
    /// Of the picture that is to be fetched.
    pub directory: &'a Directory,
    /// The view takes only round cycles.
    pub is_slow: bool,
}

impl Planner<'_> {
    /// Returns the objects to decode in turn.
    pub fn plan_part(&self, part: Part) -> Vec<Link> {
        let Directory { cycle, previous_cycle, ref kept_cycles, .. } = *self.directory;
        let held = self.store.find_version(self.relay.scope, part, cycle);
        let start_cycle = held.map(|(cycle, _)| cycle).max(self.find_last_empty_cycle(part));
        let is_kept = |start: &Cycle| kept_cycles.contains(start) || Some(*start) == previous_cycle;
        let mut links = Vec::new();
        let mut base_cycle = match start_cycle.filter(is_kept) {
            Some(start) if self.is_slow && Some(start) < previous_cycle => {
                return vec![create_link(part, cycle, Some(start))];
            }
            Some(start) => start,
            // Every subscriber gets these unasked.
            None if let Some(&first) = kept_cycles.first()
                && self.directory.starts_with_keyframes
                && cycle < first + KEYFRAME_PERIOD_CYCLES =>
            {
                links.push(Link { name: ObjectName::from_step(first, part), base_cycle: None });
                first
            }
            None => {
                // The sink keeps the picture of a keyframe that is slow to arrive.
                let base_cycle = held
                    .filter(|&(cycle, time)| {
                        (self.is_slow || cycle.0 % KEYFRAME_PERIOD_CYCLES == 0)
                            && self.now - time < USE_LIFETIME / 2
                    })
                    .map(|(cycle, _)| cycle);
                let round_cycle = self.select_round_cycle(part);
                links.push(create_link(
                    part,
                    round_cycle,
                    base_cycle.filter(|&it| it < round_cycle),
                ));
                round_cycle
            }
        };
        for &next in kept_cycles.iter().filter(move |&&next| next > base_cycle) {
            let name = ObjectName::from_step(next, part);
            links.push(Link { name, base_cycle: Some(std::mem::replace(&mut base_cycle, next)) });
        }
        links
    }

    /// Returns the last earlier cycle in which a tile is known to have had no tracks.
    fn find_last_empty_cycle(&self, part: Part) -> Option<Cycle> {
        let Part::Tile(tile) = part else { return None };
        let mut earlier = self.relay.directories.range(..self.directory.cycle).rev();
        earlier.find(|(_, directory)| !directory.tiles.contains(&tile)).map(|(&cycle, _)| cycle)
    }

    /// Prefers a keyframe that is already on the air.
    fn select_round_cycle(&self, part: Part) -> Cycle {
        let Directory { cycle, ref kept_cycles, .. } = *self.directory;
        let is_cached = |&cycle: &Cycle| {
            self.relay.cache.count_held_bytes(create_link(part, cycle, None).name) > 0
        };
        let is_round = |cycle: &Cycle| cycle.0.is_multiple_of(KEYFRAME_PERIOD_CYCLES);
        let mut cycles = kept_cycles.iter().rev().copied();
        (cycles.clone().find(is_cached).or_else(|| cycles.find(is_round)))
            .or(kept_cycles.first().copied())
            .unwrap_or(cycle)
    }
}

fn create_link(part: Part, cycle: Cycle, base_cycle: Option<Cycle>) -> Link {
    let distance = base_cycle.and_then(|base| u16::try_from(cycle.cycles_since(base)).ok());
    let name = ObjectName { cycle, part, base: distance.map_or(Base::None, Base::Earlier) };
    Link { name, base_cycle: distance.and(base_cycle) }
}
