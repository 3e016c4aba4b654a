//! Chooses the objects that bring one part of a picture up to date.
//!
//! A relay sends each object once for all its children, and each further object costs airtime. So a
//! node prefers the objects that its neighbours need too: the deltas between successive pictures,
//! and the keyframes and longer deltas of round cycles.

use trackmesh_types::Cycle;
use trackmesh_wire::messages::pictures::{Base, Directory, ObjectName, Part};

use super::{relay::Relay, source::KEYFRAME_PERIOD_CYCLES, store::Store};

/// An object, and the cycle of the version that it is decoded against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub name: ObjectName,
    pub base_cycle: Option<Cycle>,
}

/// A view that is behind skips to a multiple of this. So few distinct deltas exist, whatever the
/// cycles at which the views are.
pub const JUMP_PERIOD_CYCLES: u64 = 4;

pub struct Planner<'a> {
    pub relay: &'a Relay,
    pub store: &'a Store,
    /// Of the picture that is to be fetched.
    pub directory: &'a Directory,
    /// The view is behind, and takes no pushes.
    pub is_pulled: bool,
    pub is_near: bool,
    /// Of the last picture of the view.
    pub last_cycle: Option<Cycle>,
    /// The oldest cycle that the sink kept when the view began to fetch from it.
    pub first_kept_cycle: Cycle,
}

impl Planner<'_> {
    /// Returns the objects to decode in turn.
    pub fn plan_part(&self, part: Part) -> Vec<Link> {
        let Directory { cycle, previous_cycle, ref kept_cycles, .. } = *self.directory;
        let held_cycle = self.store.find_version(self.relay.scope, part, cycle);
        let is_kept = |start: &Cycle| kept_cycles.contains(start) || Some(*start) == previous_cycle;
        // The sink also keeps the picture of a fetch that was slow.
        let held_cycle = held_cycle
            .filter(|held| is_kept(held) || (self.is_pulled && *held >= self.first_kept_cycle));
        let mut links = Vec::new();
        let start_cycle = match self.find_first_cycle(part) {
            Some(first) if held_cycle.is_none_or(|held| held + 1 < first) => {
                links.push(Link { name: ObjectName::from_step(first, part), base_cycle: None });
                first
            }
            _ => held_cycle.unwrap_or_else(|| {
                let round_cycle = self.select_round_cycle(part);
                links.push(create_link(part, round_cycle, None));
                round_cycle
            }),
        };
        let mut base_cycle = start_cycle;
        while let Some(link) = self.select_delta(part, base_cycle) {
            base_cycle = link.name.cycle;
            links.push(link);
        }
        links
    }

    /// Returns the next object after the version of `base_cycle`, unless that is the last one.
    fn select_delta(&self, part: Part, base_cycle: Cycle) -> Option<Link> {
        let Directory { cycle, previous_cycle, ref kept_cycles, .. } = *self.directory;
        let later_cycles = &kept_cycles[kept_cycles.partition_point(|&it| it <= base_cycle)..];
        let name = ObjectName::from_step(*later_cycles.first()?, part);
        let step = Link { name, base_cycle: Some(base_cycle) };
        if Some(base_cycle) == previous_cycle {
            return Some(step);
        }
        let is_cached = |name| self.relay.cache.get_bytes(name).is_some();
        if !kept_cycles.contains(&base_cycle) {
            let round_cycle = base_cycle + (JUMP_PERIOD_CYCLES - base_cycle.0 % JUMP_PERIOD_CYCLES);
            let cached = Some(create_link(part, round_cycle, Some(base_cycle)))
                .filter(|link| round_cycle <= cycle && is_cached(link.name));
            return cached.or(Some(create_link(part, cycle, Some(base_cycle))));
        }
        if !self.is_pulled && self.last_cycle.is_some_and(|last| last <= base_cycle) {
            // It has been pushed.
            return Some(step);
        }
        let create_jump = |&end: &Cycle| match end == name.cycle {
            true => step,
            false => create_link(part, end, Some(base_cycle)),
        };
        let mut round_cycles = later_cycles.iter().filter(|it| it.0 % JUMP_PERIOD_CYCLES == 0);
        let cached = round_cycles.clone().rev().map(create_jump).find(|link| is_cached(link.name));
        // Many near views share a tile, and few distant ones.
        let end = if self.is_near { round_cycles.next() } else { round_cycles.next_back() };
        let skipped_cycles = later_cycles.iter().take_while(|&it| Some(it) <= end);
        let has_steps = skipped_cycles.map(|&it| ObjectName::from_step(it, part)).all(is_cached);
        cached.or(end.filter(|_| !has_steps).map(create_jump)).or(Some(step))
    }

    /// Returns a recent cycle whose delta of `part` is a keyframe, which every subscriber gets unasked.
    fn find_first_cycle(&self, part: Part) -> Option<Cycle> {
        let Directory { cycle, ref kept_cycles, starts_with_keyframes, inherited_cycle, .. } =
            *self.directory;
        let mut earlier = self.relay.directories.range(..cycle).rev();
        let empty = match part {
            Part::Tile(tile) => earlier.find(|(_, it)| !it.tiles.contains_key(&tile)),
            _ => None,
        };
        let first_cycle = match empty {
            Some((empty_cycle, _)) if kept_cycles.contains(empty_cycle) => {
                kept_cycles.iter().find(|&kept| kept > empty_cycle)
            }
            _ if inherited_cycle.is_some() => {
                self.directory.get_own_cycles().first().filter(|_| part == Part::Summary)
            }
            _ => kept_cycles.first().filter(|_| starts_with_keyframes),
        };
        first_cycle.copied().filter(|&first| cycle < first + KEYFRAME_PERIOD_CYCLES)
    }

    /// Prefers a keyframe that is already on the air.
    fn select_round_cycle(&self, part: Part) -> Cycle {
        let (cycle, kept_cycles) = (self.directory.cycle, self.directory.get_own_cycles());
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

#[cfg(test)]
mod tests {
    use trackmesh_types::{Instant, Scope};
    use trackmesh_wire::{TileId, encode_tile};

    use super::*;

    const TILE: TileId = TileId(7);

    /// Returns the cycle and the base of each object that takes a view that is behind to cycle 110.
    fn plan_tile(held_cycle: u64, is_near: bool) -> Vec<(u64, Base)> {
        let (mut store, part) = (Store::default(), Part::Tile(TILE));
        let name = ObjectName { cycle: Cycle(held_cycle), part, base: Base::None };
        let bytes = encode_tile(TILE, &[], &[], 0);
        store.decode_object(Instant(0), (Scope::Global, name), None, &bytes).unwrap();
        let directory = Directory {
            cycle: Cycle(110),
            previous_cycle: Some(Cycle(109)),
            kept_cycles: (98..=110).map(Cycle).collect(),
            starts_with_keyframes: false,
            inherited_cycle: None,
            tiles: [(TILE, 1)].into(),
            ambiguous_cycles: Default::default(),
        };
        let planner = Planner {
            relay: &Relay::new(Scope::Global),
            store: &store,
            directory: &directory,
            is_pulled: true,
            is_near,
            last_cycle: Some(Cycle(held_cycle)),
            first_kept_cycle: Cycle(95),
        };
        planner.plan_part(part).iter().map(|link| (link.name.cycle.0, link.name.base)).collect()
    }

    #[test]
    fn a_view_that_is_behind_skips_to_round_cycles() {
        let steps = [(109, Base::Previous), (110, Base::Previous)];
        let jumps = [(104, Base::Earlier(3)), (108, Base::Earlier(4))];
        assert_eq!(plan_tile(101, true), [jumps, steps].concat());
        assert_eq!(plan_tile(101, false), [&[(108, Base::Earlier(7))], &steps[..]].concat());
    }

    #[test]
    fn a_version_from_before_a_long_partition_is_replaced_by_the_shared_keyframe() {
        assert_eq!(plan_tile(96, false), [(110, Base::Earlier(14))]);
        assert_eq!(plan_tile(90, false)[0], (104, Base::None));
    }
}
