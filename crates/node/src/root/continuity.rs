//! Joins the pictures of a new global merge to the saved ones, across outages and clock steps.

use std::{ops::Range, sync::Arc};

use trackmesh_replication::Replica;
use trackmesh_types::{Cycle, EpochId, Picture, Scope, TrackId, UnixTime};

use crate::context::Context;

/// A new leader takes over within this many cycles of the last saved picture.
const MAX_FAILOVER_CYCLES: u64 = 2;

#[derive(Default)]
pub struct Continuity {
    /// The last clock step as of the start of the global merge.
    skipped_cycles: Range<Cycle>,
    /// The cycle of the picture that the global merge started from: as given to it, and as saved.
    base_cycles: Option<(Cycle, Option<Cycle>)>,
    /// The term and the cycle of the last proposal.
    proposal: Option<(u64, Cycle)>,
    /// The cycle in which this replica began to lead in an epoch without a picture.
    resumption_cycle: Option<Cycle>,
    /// A picture of the global merge has stated a conflict with another epoch.
    has_stated_conflict: bool,
}

impl Continuity {
    /// Returns false while the present cycle can be the last one of a lost history. Call it on the
    /// leader `replica`, before the start of a global merge.
    pub fn is_cycle_unused(&mut self, context: &Context, replica: &Replica) -> bool {
        let cycle = context.get_cycle();
        !replica.may_lack_saved_cycles() || *self.resumption_cycle.get_or_insert(cycle) != cycle
    }

    /// Returns the picture from which a new merge of `scope` continues.
    pub fn prepare_base(
        &mut self,
        context: &Context,
        scope: Scope,
        replica: &Replica,
    ) -> Option<Arc<Picture>> {
        if scope != Scope::Global {
            // Cycles that omit the downtime would make the saved tracks look recent.
            let counts_downtime = |saved: &Arc<Picture>| {
                context.mesh.to_unix_time(saved.cycle.start_time()) <= saved.time
            };
            return replica.get_newest_saved().filter(counts_downtime);
        }
        *self = Self { skipped_cycles: context.mesh.get_skipped_cycles(), ..Self::default() };
        let Some(mut base) = replica.get_newest_saved() else {
            return self.create_empty_base(context, replica);
        };
        let saved_cycle = base.cycle;
        // The tracks have not aged in the cycles that a clock step passed over.
        let Range { start, end } = self.skipped_cycles;
        let mut skipped_count = end.cycles_since(start.max(saved_cycle + 1));
        if !context.mesh.has_corrected_cycle_offset() {
            let cycle = context.get_cycle();
            let time = context.mesh.to_unix_time(cycle.start_time());
            skipped_count = skipped_count.max(count_offset_cycles(&base, cycle, time));
        }
        // After a gap, any later cycle may have been saved and lost, and the log cannot show that.
        // Its IDs stay reserved, and so do those of another epoch.
        let missing_count = context.get_cycle().cycles_since(saved_cycle + skipped_count);
        let is_failover = missing_count <= MAX_FAILOVER_CYCLES
            && replica.get_status().members.len() > 1
            && !replica.may_lack_saved_cycles()
            && !base.has_epoch_conflict;
        if !is_failover {
            let base = Arc::make_mut(&mut base);
            base.next_track_id.0 +=
                missing_count.max(1).saturating_mul(TrackId::RESERVED_PER_CYCLE);
            skip_to_time_based_id(base, context.get_cycle(), replica);
        }
        if skipped_count > 0 {
            let Picture { cycle, ending, .. } = Arc::make_mut(&mut base);
            let cycles = ending.iter_mut().map(|(_, end_cycle)| end_cycle).chain([cycle]);
            cycles.for_each(|cycle| *cycle = *cycle + skipped_count);
            self.base_cycles = Some((base.cycle, Some(saved_cycle)));
        }
        Some(base)
    }

    /// A log without a picture can be the result of a rollback too. The IDs of every cycle since its
    /// initialization stay reserved.
    fn create_empty_base(&mut self, context: &Context, replica: &Replica) -> Option<Arc<Picture>> {
        let now = context.mesh.to_unix_time(context.get_cycle().start_time());
        let epoch = if now.to_cycle() > TrackId::EPOCH { TrackId::EPOCH } else { Cycle(0) };
        let missing_count =
            now.to_cycle().cycles_since(replica.get_earliest_save_time()?.to_cycle().max(epoch));
        let mut base = Picture::create_empty(Cycle(0), Scope::Global);
        base.next_track_id.0 += missing_count * TrackId::RESERVED_PER_CYCLE;
        if replica.may_lack_saved_cycles() {
            skip_to_time_based_id(&mut base, context.get_cycle(), replica);
        }
        self.base_cycles = Some((base.cycle, None));
        Some(base.into())
    }

    /// Returns whether the global merge must start again, because the clocks have stepped, or to skip
    /// the IDs of another epoch that has just ended.
    pub fn needs_restart(&self, context: &Context, replica: &Replica) -> bool {
        let has_conflict_ended = self.has_stated_conflict
            && replica.find_conflicting_epoch(context.now.monotonic).is_none();
        (has_conflict_ended || self.skipped_cycles != context.mesh.get_skipped_cycles())
            && self.is_saved(replica)
    }

    /// Returns whether the leader `replica` has no proposal that could follow its newest saved picture.
    pub fn is_saved(&self, replica: &Replica) -> bool {
        let saved_cycle = replica.get_newest_saved().map(|picture| picture.cycle);
        self.proposal
            .is_none_or(|(term, cycle)| term != replica.get_term() || Some(cycle) <= saved_cycle)
    }

    pub fn record_proposal(&mut self, replica: &Replica, cycle: Cycle) {
        self.proposal = Some((replica.get_term(), cycle));
    }

    /// Call it for each global picture, before its proposal.
    pub fn link_picture(
        &mut self,
        context: &Context,
        replica: &Replica,
        picture: &mut Arc<Picture>,
    ) {
        // The conflict is stated until the merge has started again.
        self.has_stated_conflict |= replica.find_conflicting_epoch(context.now.monotonic).is_some();
        let Picture { epoch, has_epoch_conflict, .. } = Arc::make_mut(picture);
        (*epoch, *has_epoch_conflict) = (replica.get_epoch(), self.has_stated_conflict);
        if let Some((_, saved_cycle)) = self
            .base_cycles
            .take_if(|(given_cycle, _)| picture.previous_cycle == Some(*given_cycle))
        {
            Arc::make_mut(picture).previous_cycle = saved_cycle;
        }
    }
}

/// Returns by how much the cycle offset has grown from `base` to `cycle`, which begins at `time`.
/// That is the work of a lost history or of `--min-cycle`, and no elapsed time. If
/// `base` has a later time, its clock was wrong, and only the cycles measure the gap.
fn count_offset_cycles(base: &Picture, cycle: Cycle, time: UnixTime) -> u64 {
    match time.to_cycle().cycles_since(base.time.to_cycle()) {
        0 => 0,
        elapsed_s => cycle.cycles_since(base.cycle + elapsed_s),
    }
}

/// Skips the IDs that any history can have issued before `cycle`. A count of the missing cycles does
/// not suffice, because a lost history can have skipped equally many IDs at a gap of its own.
///
/// The parent of a new epoch may still be saving, and so may any other branch, so that epoch moves to
/// a range of its own. Epochs that share the last range can skip in one cycle, so each has an offset.
fn skip_to_time_based_id(base: &mut Picture, cycle: Cycle, replica: &Replica) {
    let epoch = replica.get_epoch();
    let range_index = base.next_track_id.0 / TrackId::RANGE_LENGTH;
    let range_count =
        if base.epoch == epoch { 0 } else { replica.select_id_range(range_index) - range_index };
    let range_start = base.next_track_id.find_range_start(range_count);
    let quarter = TrackId::RESERVED_PER_CYCLE / 4;
    let offset = if epoch == EpochId::RELEASED { 0 } else { quarter + epoch.0 % (2 * quarter) };
    let first_id = TrackId(range_start.0 + TrackId::compute_time_based(cycle).0 + offset);
    base.next_track_id = base.next_track_id.max(first_id);
}
