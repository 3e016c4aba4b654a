//! Converts node events and faults to entries of the event log. The harness shares these.

use trackmesh_archive::SyncedPicture;
use trackmesh_node::{Event, Stage};
use trackmesh_scenario::{FaultAction, ScheduledFault};
use trackmesh_types::NodeId;
use trackmesh_verify::recording::{self, Entry, FaultId};

use crate::load_meter::LoadMeter;

pub fn convert_event(node: NodeId, event: Event, meter: &mut LoadMeter) -> Option<Entry> {
    Some(match event {
        Event::HeadLoad { cycle, load } => Entry::HeadDeclared { node, cycle, load },
        Event::ReportDelivered { origin, payload } => {
            meter.count_payload(node, origin, &payload)?
        }
        Event::OwnTracksCombined { cycle, track_count } => {
            Entry::ReportDelivered { node, cycle, track_count }
        }
        Event::HeadlessTracks { cycle, track_count } => {
            Entry::HeadlessTracks { node, cycle, track_count }
        }
        Event::RootInput { cycle, is_global, track_count } => {
            Entry::RootInput { node, cycle, is_global, track_count }
        }
        Event::HeadReportArrived { cycle, head } => Entry::HeadReportArrived { cycle, head },
        Event::Stage { cycle, stage } => Entry::Stage { node, cycle, stage: convert_stage(stage) },
    })
}

fn convert_stage(stage: Stage) -> recording::Stage {
    match stage {
        Stage::RadarReported => recording::Stage::RadarReported,
        Stage::HeadReported => recording::Stage::HeadReported,
        Stage::RootClosed => recording::Stage::RootClosed,
        Stage::RootFused => recording::Stage::RootFused,
        Stage::Saved => recording::Stage::Saved,
    }
}

/// The digest covers the term and the index, which name a log entry whatever its encoding.
pub fn create_synced(node: NodeId, synced: &SyncedPicture) -> Entry {
    let entry_digest = synced.term.rotate_left(32) ^ synced.index;
    Entry::Synced { node, cycle: synced.cycle, entry_digest }
}

pub fn create_fault_started(fault: &ScheduledFault, nodes: Vec<NodeId>) -> Entry {
    let action = match fault.action {
        FaultAction::Kill { .. } => recording::FaultAction::Kill,
        FaultAction::Pause => recording::FaultAction::Pause,
        FaultAction::Partition { one_way } => recording::FaultAction::Partition { one_way },
        FaultAction::Jam { loss } => recording::FaultAction::Jam { loss },
        FaultAction::ClockSkew { offset_ms } => recording::FaultAction::ClockSkew { offset_ms },
        FaultAction::DiskFull => recording::FaultAction::DiskFull,
        FaultAction::SlowDisk { delay_ms } => recording::FaultAction::SlowDisk { delay_ms },
        FaultAction::Misalign { heading_deg, offset_m } => {
            recording::FaultAction::Misalign { heading_deg, offset_m }
        }
    };
    Entry::FaultStarted { fault: get_fault_id(fault), action, nodes }
}

pub fn create_fault_ended(fault: &ScheduledFault) -> Entry {
    Entry::FaultEnded { fault: get_fault_id(fault) }
}

fn get_fault_id(fault: &ScheduledFault) -> FaultId {
    FaultId { index: fault.config_index, repetition: fault.repetition }
}
