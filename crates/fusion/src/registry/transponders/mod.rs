//! Transponders as further sensors of the root merge. `docs/identity.md` states the model.
//!
//! They are associated with the radar tracks after each picture. When a cycle closes, they give
//! those tracks their identities, and become tracks of their own where no radar holds them.

mod association;
mod emitter;
mod intake;
mod picture;
mod receiver;
mod saved_state;
mod statements;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, Picture, Scope, TransponderId, UnixTime};

use self::{
    emitter::{Emitter, EmitterKey},
    receiver::Receiver,
    statements::Statements,
};
use super::{expiry::ExpiryClock, store::Store, survey::Survey};

/// No node holds a fix for longer: six times the longest interval.
const MAX_FIX_LIFETIME_S: f64 = 6.0 * u8::MAX as f64;

#[derive(Debug)]
pub struct Transponders {
    emitters: SlotMap<EmitterKey, Emitter>,
    /// Each list has one key, unless several transmitters send the address.
    keys: FxHashMap<TransponderId, SmallVec<[EmitterKey; 1]>>,
    /// For the addresses whose own track has ended. Another node may still hold an older fix.
    last_fix_times: FxHashMap<TransponderId, UnixTime>,
    receivers: FxHashMap<NodeId, Receiver>,
    statements: Statements,
    /// An emitter whose receiver is out of contact, and that receiver, are kept for this long.
    stale_limit_cycles: u64,
    /// The cycle of the last picture, or an earlier one just after an absence of the root merge.
    listening_cycle: Cycle,
    /// The last cycle in which `reassociate` ran.
    association_cycle: Cycle,
    expiry_clock: ExpiryClock,
}

impl Transponders {
    /// Starts from the identities of `saved`, if there is one.
    pub fn new(scope: Scope, saved: Option<&Picture>, stale_limit_cycles: u64) -> Self {
        let mut transponders = Self {
            emitters: SlotMap::default(),
            keys: FxHashMap::default(),
            last_fix_times: FxHashMap::default(),
            receivers: FxHashMap::default(),
            statements: Statements::default(),
            stale_limit_cycles,
            listening_cycle: Cycle(0),
            association_cycle: Cycle(0),
            expiry_clock: ExpiryClock::new(stale_limit_cycles),
        };
        let Some(saved) = saved else { return transponders };
        for track in saved.tracks.iter().filter(|track| track.identity.is_some()) {
            if let Some(emitter) = Emitter::restore(track, saved, scope) {
                transponders.insert_emitter(emitter);
            }
            transponders.statements.restore_track(track, saved);
        }
        transponders
    }

    /// Marks the confirmed radar tracks, if `reassociate` did not run in the cycle before `cycle`.
    pub fn restore_confirmations(&self, store: &mut Store, cycle: Cycle) {
        if self.association_cycle + 1 < cycle {
            self.emitters.values().for_each(|e| association::record_confirmation(e, store, cycle));
        }
    }

    /// Associates the emitters with the radar tracks. Call it after the picture of `cycle`.
    pub fn reassociate(&mut self, store: &mut Store, survey: &Survey, cycle: Cycle) {
        self.association_cycle = cycle;
        self.last_fix_times
            .retain(|_, time| cycle.start_time().seconds_since(*time) < MAX_FIX_LIFETIME_S);
        let oldest_cycle = self.listening_cycle - self.stale_limit_cycles;
        for (id, _) in self.receivers.extract_if(|_, receiver| receiver.heard_cycle < oldest_cycle)
        {
            self.statements.remove_radar(id);
        }
        if self.emitters.is_empty() {
            return;
        }
        self.follow_jumps(store, cycle);
        association::associate_emitters(&mut self.emitters, store, survey, cycle);
        for emitter in self.emitters.values_mut() {
            association::steer_carried_track(emitter, store, cycle);
            association::record_confirmation(emitter, store, cycle);
            let is_covered = || association::is_covered(emitter, store, survey, cycle);
            let is_unseen = emitter.is_self_reported() && is_covered();
            emitter.unseen_cycle_count = if is_unseen { emitter.unseen_cycle_count + 1 } else { 0 };
        }
    }

    /// An emitter on a radar track that has stopped when another of its address began is that one,
    /// after a jump of its position. One that carries an ended radar track is about to inherit it.
    fn follow_jumps(&mut self, store: &Store, cycle: Cycle) {
        let carries_ended_track = |emitter: &Emitter| {
            let handle = emitter.label.and_then(|label| store.tracks.resolve_label(label));
            emitter.is_position_shown && handle.is_some_and(|handle| store.tracks[handle].has_ended)
        };
        let mut jumps = Vec::new();
        for keys in self.keys.values().filter(|keys| keys.len() > 1) {
            let list_emitters = || keys.iter().map(|&key| (key, &self.emitters[key]));
            let stopped = list_emitters()
                .filter(|(_, e)| e.label.is_some() && (e.fix_count == 0 || e.is_coasting(cycle)))
                .filter(|(_, e)| !carries_ended_track(e));
            let Some((old_key, old)) = stopped.max_by_key(|(_, emitter)| emitter.time) else {
                continue;
            };
            let is_successor = |new: &Emitter| {
                new.label.is_none() && new.first_time > old.time && new.fix_count > 1
            };
            jumps.extend(list_emitters().find(|(_, e)| is_successor(e)).map(|e| (old_key, e.0)));
        }
        for (old_key, new_key) in jumps {
            // Each ID of a picture needs its end, and an emitter has room for one.
            if self.emitters[old_key].own_id.is_none()
                && let Some(new) = self.remove_emitter(new_key)
            {
                self.emitters[old_key].continue_with(new);
            }
        }
    }

    fn insert_emitter(&mut self, emitter: Emitter) -> EmitterKey {
        let keys = self.keys.entry(emitter.id).or_default();
        keys.push(self.emitters.insert(emitter));
        keys[keys.len() - 1]
    }

    fn remove_emitter(&mut self, key: EmitterKey) -> Option<Emitter> {
        let emitter = self.emitters.remove(key)?;
        let keys = self.keys.get_mut(&emitter.id)?;
        keys.retain(|other| *other != key);
        if keys.is_empty() {
            self.keys.remove(&emitter.id);
        }
        Some(emitter)
    }
}
