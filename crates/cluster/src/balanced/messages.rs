//! The advertisement and the messages of the balanced policy.

use trackmesh_types::{Cycle, NodeId};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use super::limits::BASE_HOP_LIMIT;
use crate::{
    codec::Payload,
    region::{LoadReport, RangeTable, Site},
};

/// How far the load of a zone is known. A later variant outranks an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// The load is the score of the founder.
    Founded,
    /// The load is that which the previous coordinator measured.
    TakenOver,
    Measured,
}

impl_wire_form!(enum Phase => wire::Phase { Founded, TakenOver, Measured });

/// The whole state of a zone, as its coordinator advertises it.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct ZoneRecord {
    /// Names the zone. A position belongs to the zone with the nearest site.
    pub site: Site,
    pub coordinator: NodeId,
    pub phase: Phase,
    pub load: u32,
    /// The zone shares no border with a zone that comes into reach. See `detachment.rs`.
    pub is_detached: bool,
    /// The coordinator is fast, and so are all heads as a rule. They may soon be out of reach.
    pub is_fast: bool,
    /// The zone owns no position before this cycle. In the cycle before, radars survey its load.
    pub start_cycle: Cycle,
    /// `table` applies from this cycle on. An empty table ends the zone.
    pub effective_cycle: Cycle,
    /// Before this cycle, heads are exchanged freely for better placed ones.
    pub settled_cycle: Cycle,
    /// How far this record spreads.
    pub hop_limit: u8,
    /// The longest sensor range of a radar that sees into the zone.
    pub sensor_range_km: u16,
    pub table: RangeTable,
}

impl_wire_form!(struct ZoneRecord => wire::ZoneRecord {
    site, coordinator, phase, load, is_detached, is_fast, start_cycle, effective_cycle,
    settled_cycle, hop_limit, sensor_range_km, table,
});

impl ZoneRecord {
    pub fn end(&mut self, cycle: Cycle) {
        self.table = RangeTable::new(self.table.grid, &[], &[]);
        self.effective_cycle = cycle;
    }

    pub fn is_surveyed_in(&self, cycle: Cycle) -> bool {
        cycle + 1 == self.start_cycle
    }

    /// Returns the hops from the coordinator to the farthest radar with tracks in the zone.
    pub fn estimate_radius(&self) -> u8 {
        self.hop_limit.saturating_sub(BASE_HOP_LIMIT / 2)
    }

    pub fn is_ending(&self) -> bool {
        self.table.get_head_count() == 0
    }
}

/// Gives radars a route to a head. That of a coordinator also carries the record of its zone.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct HeadAdvertisement(pub Option<ZoneRecord>);

impl_wire_form!(newtype HeadAdvertisement => wire::HeadAdvertisement);

impl Payload for HeadAdvertisement {
    fn is_valid(&self) -> bool {
        self.0.iter().all(|record| record.table.is_valid() && record.site.to_geo_point().is_valid())
    }
}

/// A message to the coordinator of the zone at `site`.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct ZoneMessage {
    pub site: Site,
    pub body: MessageBody,
}

impl_wire_form!(struct ZoneMessage => wire::ZoneMessage { site, body });

#[derive(Clone, Debug, PartialEq)]
pub(super) enum MessageBody {
    /// From a head, or from any radar during the survey.
    Load(LoadReport),
    /// The sender cannot be a head: it does not use the zone, or is a head of another.
    Resignation,
    /// A radar with tracks in the zone needs at least these values in the record.
    Coverage {
        hop_limit: u8,
        sensor_range_km: u16,
    },
    Transfer(Transfer),
}

impl_wire_form!(enum MessageBody => wire::MessageBody {
    Load(value), Resignation, Coverage { hop_limit, sensor_range_km }, Transfer(value),
});

/// The tracks of one radar that enter and leave a zone in `effective_cycle`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Transfer {
    pub effective_cycle: Cycle,
    pub added: LoadReport,
    pub removed: LoadReport,
}

impl_wire_form!(struct Transfer => wire::Transfer { effective_cycle, added, removed });

impl Payload for ZoneMessage {
    fn is_valid(&self) -> bool {
        match &self.body {
            MessageBody::Load(report) => report.is_valid(),
            MessageBody::Transfer(transfer) => {
                transfer.added.is_valid() && transfer.removed.is_valid()
            }
            MessageBody::Resignation | MessageBody::Coverage { .. } => true,
        }
    }
}
