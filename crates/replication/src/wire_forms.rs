//! Maps the parts of a message to their types in `wire`.

use trackmesh_wire::{impl_wire_form, messages::replicas as wire};

use crate::{
    admin::Command,
    chunks::Chunk,
    epoch::{EpochBranch, EpochState},
    lineage::Lineage,
    log::{
        Checkpoint, EncodedPicture, Entry, GroupState, Incarnation, LogPosition, Membership,
        Payload,
    },
    peers::{DiskSpeed, Echo, LeaderSettings, PendingLimit, Status},
    recovery::{Proposal, RoundId, Standing},
    relation::{CycleSample, HistoryReport},
    storage::{HistoryChunk, HistoryGap},
    topology::{Distances, Hop},
};

impl_wire_form!(newtype Incarnation => wire::Incarnation);
impl_wire_form!(struct LogPosition => wire::LogPosition { term, index });
impl_wire_form!(struct Entry => wire::Entry { position, payload });
impl_wire_form!(enum Payload => wire::Payload {
    Empty, Picture(value), Membership(value), Retention(value), Expiry(value), EpochStart(value),
    Retirement, Supersession(value),
});
impl_wire_form!(struct EncodedPicture => wire::EncodedPicture { cycle, bytes });
impl_wire_form!(struct Membership => wire::Membership { voters, outgoing_voters });
impl_wire_form!(struct EpochBranch => wire::EpochBranch { id, min_cycle, members, omitted });
impl_wire_form!(struct Checkpoint => wire::Checkpoint { position, group, picture });
impl_wire_form!(struct GroupState => wire::GroupState {
    membership, retention_cycles, expired_before, term_starts, epoch,
});
impl_wire_form!(struct EpochState => wire::EpochState {
    id, min_cycle, is_retired, superseded, former_members,
});
impl_wire_form!(struct Hop => wire::Hop { parent, receiver, depth });
impl_wire_form!(struct Status => wire::Status {
    sent_at, echo, standing, history, measured_round_trip, distances, majority_age, is_backlogged,
    deletion_limit, has_degraded_link, promise, is_term_synced, disk_speed, settings, pending_limit,
    is_saving, rival_epoch, earlier_epochs,
} without epoch, extension);
impl_wire_form!(struct Echo => wire::Echo { incarnation, sent_at, held_for });
impl_wire_form!(struct Standing => wire::Standing {
    incarnation, term, position, is_voter, knows_leader, can_write, is_blank,
});
impl_wire_form!(struct HistoryReport => wire::HistoryReport {
    lineage, is_truncated, members, is_restored, sample,
});
impl_wire_form!(struct Lineage => wire::Lineage {
    term_starts, last_index, committed_index, newest_cycle,
});
impl_wire_form!(struct CycleSample => wire::CycleSample { index, cycle, expired_before });
impl_wire_form!(newtype Distances => wire::Distances);
impl_wire_form!(struct RoundId => wire::RoundId { coordinator, term });
impl_wire_form!(enum DiskSpeed => wire::DiskSpeed { Fast, Slow, Stalled });
impl_wire_form!(struct LeaderSettings => wire::LeaderSettings {
    members, is_membership_changing, inactive_members, retention_cycles, is_retention_changing,
    retention_index, is_retired,
});
impl_wire_form!(struct PendingLimit => wire::PendingLimit {
    retention_cycles, applied_index, is_requested, is_stored,
});
impl_wire_form!(struct Proposal => wire::Proposal {
    round, position, participants, superseded, members, former_members,
});
impl_wire_form!(struct HistoryGap => wire::HistoryGap { after_index, last_index });
impl_wire_form!(struct HistoryChunk => wire::HistoryChunk { checkpoint, entries });
impl_wire_form!(enum Command => wire::Command {
    ReplaceMember { old, new }, SetRetention(value), Retire,
});
impl_wire_form!(struct Chunk => wire::Chunk { message_id, index, count, bytes });
