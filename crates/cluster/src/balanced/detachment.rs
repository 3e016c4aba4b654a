//! A small zone that is the only one in its part of the network is *detached*.
//!
//! Its radars may have moved far from its site, so a border with a zone that comes into reach would
//! move much load, at a different time for each radar. Instead each zone keeps its own radars, until
//! the lighter one advertises the cycle of its end (`journal/clustering-marginal-links.md`).

use super::{context::Context, limits::LEAD_CYCLES, messages::ZoneRecord};
use crate::region::{RangeTable, Site};

/// A zone with more heads is never detached, because no neighbour should absorb that much load.
const MAX_HEAD_COUNT: usize = 4;
/// A zone that finds no successor for this many cycles after its part has joined another stops
/// being detached.
const TIMEOUT_CYCLES: u32 = 30;
/// A detached zone ends after this many successive cycles with a good route to a successor.
const CONTACT_CYCLES: u32 = 3;

/// Moves the site of a detached zone to its only head, once that is over a hop away.
///
/// A group that leaves takes a copy of its zone along. With the old site, the nodes that it meets
/// later would take that copy for the original, or give it the area around the original.
/// While another side advertises the old site, a move would send the radars of this side to that one.
pub(super) fn move_site(context: &Context, record: &mut ZoneRecord) {
    let Context { local, zone, view, .. } = context;
    let is_only_head = |table: &RangeTable| table.get_heads().eq([local.id]);
    if let Some(position) = local.position
        && record.is_detached
        && zone.get_tables().chain([&record.table]).all(is_only_head)
        && view.get_zones().count() == 1
        && view.is_sole_advertiser(local.id)
        && zone.site_ecef.distance_m(position.to_ecef()) > local.estimate_hop_length_m()
    {
        record.site = Site::new(position);
    }
}

pub(super) struct Detachment {
    remaining_cycles: u32,
    contact_cycles: u32,
}

impl Detachment {
    pub fn new(record: &ZoneRecord) -> Self {
        let remaining_cycles = if record.is_detached { TIMEOUT_CYCLES } else { 0 };
        Self { remaining_cycles, contact_cycles: 0 }
    }

    /// Returns whether the zone is detached. Call it once a cycle.
    pub fn revise_state(&mut self, context: &Context) -> bool {
        let (record, cycle) = (&context.zone.record, context.local.cycle);
        let has_border =
            context.view.get_other_zones(record.site).any(|z| z.has_entered(cycle + LEAD_CYCLES));
        let is_only_zone = context.zone_list.is_some_and(|list| {
            list.entries.iter().all(|entry| entry.site_hash == record.site.compute_hash())
        });
        self.remaining_cycles = if has_border || record.table.get_head_count() > MAX_HEAD_COUNT {
            0
        } else if is_only_zone {
            TIMEOUT_CYCLES
        } else {
            self.remaining_cycles.saturating_sub(1)
        };
        self.remaining_cycles > 0
    }

    /// Returns whether `has_successor` has been true in the last `CONTACT_CYCLES` calls.
    pub fn record_contact(&mut self, has_successor: bool) -> bool {
        self.contact_cycles = if has_successor { self.contact_cycles.saturating_add(1) } else { 0 };
        self.contact_cycles >= CONTACT_CYCLES
    }
}
