//! What a node that hears transponders tells the root merge, and what that replies.

use crate::{Boot, Cycle, DatedDescription, Fix, TrackId, TrackNumber, TransponderId, UnixTime};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransponderReport {
    pub cycle: Cycle,
    pub boot: Boot,
    /// That of the last reply.
    pub epoch: u32,
    /// The longest time for which a fix has waited without being sent.
    pub backlog_cycles: u64,
    /// As in `TransponderLoss`.
    pub dropped_count: u64,
    pub unlocated_mmsis: Vec<u32>,
    pub fixes: Vec<ReportedFix>,
    pub contacts: Vec<ReportedContact>,
    /// For the aircraft of `fixes` and `contacts` whose emergency flag was last received before `cycle`.
    pub flag_cycles: Vec<(TransponderId, Cycle)>,
    /// Those that the last reply asked for, and those of urgent contacts.
    pub descriptions: Vec<(TransponderId, DatedDescription)>,
    /// What the radar states of its local tracks. An empty description withdraws an earlier one.
    pub statements: Vec<(TrackNumber, DatedDescription)>,
    /// The root has acknowledged each statement that the node held when `epoch` began.
    pub has_repeated_statements: bool,
}

impl TransponderReport {
    /// Returns the cycle of the last message behind a `Distress::Active` of `id` in this report.
    pub fn find_flag_cycle(&self, id: TransponderId) -> Cycle {
        self.flag_cycles.iter().find(|entry| entry.0 == id).map_or(self.cycle, |entry| entry.1)
    }

    pub fn is_urgent(&self) -> bool {
        self.fixes.iter().any(|reported| reported.is_urgent)
            || self.contacts.iter().any(|contact| contact.is_urgent)
    }
}

/// An address that is heard although its fixes have stopped.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReportedContact {
    pub id: TransponderId,
    /// Of its last message.
    pub age_cycles: u8,
    /// As in `ReportedFix`.
    pub is_urgent: bool,
    pub description_digest: u16,
    /// The node holds `Distress::Active` for it. `None` for a ship, and from an earlier release.
    pub has_distress: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReportedFix {
    pub id: TransponderId,
    pub fix: Fix,
    /// From the fix to the end of the report's cycle, in units of 0.1 s.
    pub age_ds: u32,
    /// From the fix to its arrival at the node. It is 0 for a fix that a receiver has heard live.
    pub delay_s: u32,
    /// The transmitter is a distress beacon, or states an emergency. No limit for other fixes applies.
    pub is_urgent: bool,
    pub description_digest: u16,
    /// As in the last `TransponderReply::labels` of any scope.
    pub label: Option<TrackId>,
}

impl ReportedFix {
    pub fn compute_time(&self, cycle: Cycle) -> UnixTime {
        (cycle + 1).start_time().add_seconds(-f64::from(self.age_ds) / 10.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransponderReply {
    /// Names what the root merge knows of this node. After a change, the node sends all it holds.
    pub epoch: u32,
    pub requested_descriptions: Vec<TransponderId>,
    /// Another node reports these, so this one omits them for a while.
    pub paused: Vec<TransponderId>,
    pub resumed: Vec<TransponderId>,
    /// The root has a newer fix than the one of this address and time, so the node forgets that.
    pub superseded: Vec<(TransponderId, UnixTime)>,
    /// Each address with the ID of its track, if one is where it says. Only changes are sent.
    pub labels: Vec<(TransponderId, Option<TrackId>)>,
    /// Each with the digest of its description.
    pub received_statements: Vec<(TrackNumber, u16)>,
    /// The root needs the time of their last observation.
    pub requested_statements: Vec<TrackNumber>,
    /// The fixes of the report for which the root merge has no room.
    pub refused_count: u32,
}
