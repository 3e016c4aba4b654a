//! Transmitters as further sources of the registry's tracks. `docs/identity.md` states the model.
//!
//! Each transmitter pins the ID of one track. After each picture its fixes are tested against the
//! radar tracks, and radar sources move accordingly. A picture shows the radars' position, or the
//! fix where the radars have no data.

mod association;
mod binding;
mod comparer;
mod comparison;
mod emergency_flag;
mod evidence;
mod intake;
mod lifecycle;
mod manual;
mod neighbours;
mod picture;
mod prediction;
mod receiver;
mod replies;
mod saved_state;
mod statements;
mod trails;
mod transmitter;
mod unlocated;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, EndReason, NodeId, Picture, TransponderId, UnixTime};

use self::{
    receiver::Receiver, statements::Statements, trails::Trails, transmitter::Transmitter,
    unlocated::UnlocatedBeacons,
};
use super::{pin::TransmitterKey, store::Store, survey::Survey};

/// No node holds a fix for longer: six times the longest interval.
const MAX_FIX_LIFETIME_S: f64 = 6.0 * u8::MAX as f64;

/// `Transmitter::time` and `Transmitter::heard_time` at the expiry of a track.
#[derive(Debug)]
struct LastFixTimes {
    time: UnixTime,
    heard_time: UnixTime,
}

#[derive(Debug)]
pub struct Transponders {
    transmitters: SlotMap<TransmitterKey, Transmitter>,
    /// Each list has one key, unless several transmitters send the address.
    keys: FxHashMap<TransponderId, SmallVec<[TransmitterKey; 1]>>,
    /// For the addresses whose track has expired. A node may still repeat that fix, or an older one.
    last_fix_times: FxHashMap<TransponderId, LastFixTimes>,
    receivers: FxHashMap<NodeId, Receiver>,
    statements: Statements,
    trails: Trails,
    unlocated: UnlocatedBeacons,
    /// The track of a silent transmitter, and a receiver that is out of contact, stay for this long.
    stale_limit_cycles: u64,
    /// The cycle of the last picture, or an earlier one just after an absence of the root merge.
    listening_cycle: Cycle,
}

impl Transponders {
    /// Starts from the identities of `saved`, if there is one. `store` holds its radar tracks.
    pub fn new(store: &mut Store, saved: Option<&Picture>, stale_limit_cycles: u64) -> Self {
        let mut transponders = Self {
            transmitters: SlotMap::default(),
            keys: FxHashMap::default(),
            last_fix_times: FxHashMap::default(),
            receivers: FxHashMap::default(),
            statements: Statements::default(),
            trails: Trails::default(),
            unlocated: UnlocatedBeacons::default(),
            stale_limit_cycles,
            listening_cycle: Cycle(0),
        };
        if let Some(saved) = saved {
            transponders.restore_identities(store, saved);
            transponders.unlocated.restore_beacons(&saved.unlocated_beacons, saved.cycle);
        }
        transponders
    }

    /// Binds, publishes and ends the tracks of the transmitters. Call it before the picture of the
    /// open cycle, which keeps data from `expiry_cycle` on.
    pub fn update_tracks(&mut self, store: &mut Store, survey: &mut Survey, expiry_cycle: Cycle) {
        if expiry_cycle > Cycle(0) {
            self.listening_cycle = expiry_cycle + self.stale_limit_cycles;
        }
        if self.transmitters.is_empty() {
            return;
        }
        for transmitter in self.transmitters.values_mut() {
            let receiver = transmitter.receiver.and_then(|id| self.receivers.get(&id));
            let backlog_cycles = receiver.map_or(0, |receiver| receiver.backlog_cycles);
            transmitter.listening_cycle =
                transmitter.listening_cycle.max(self.listening_cycle - backlog_cycles);
        }
        self.follow_tracks(store);
        self.bind_new_tracks(store, survey);
        self.publish_and_expire_tracks(store);
    }

    /// Associates the transmitters with the radar tracks. Call it after the picture of `cycle`.
    pub fn reassociate(&mut self, store: &mut Store, survey: &mut Survey, cycle: Cycle) {
        self.last_fix_times.retain(|_, last| {
            cycle.start_time().seconds_since(last.heard_time) < MAX_FIX_LIFETIME_S
        });
        let oldest_cycle = self.listening_cycle - self.stale_limit_cycles;
        for (id, _) in self.receivers.extract_if(|_, receiver| receiver.heard_cycle < oldest_cycle)
        {
            self.statements.remove_radar(id);
        }
        if !self.receivers.is_empty() {
            // The track of a live transmitter needs no trail, since delayed fixes add nothing to it.
            let is_selected = |handle| {
                let pin = store.tracks[handle].pin;
                pin.is_none_or(|pin| self.transmitters[pin.transmitter].is_coasting(cycle))
            };
            self.trails.record_tracks(store, cycle, is_selected);
        }
        store.carried_tracks = self.list_carried_tracks(store, cycle);
        if self.transmitters.is_empty() {
            return;
        }
        self.follow_jumps(store, cycle);
        self.pair_aircraft(store, cycle);
        self.follow_tracks(store);
        self.associate_transmitters(store, survey, cycle);
        self.link_beacons(store, survey, cycle);
        self.follow_tracks(store);
    }

    fn insert_transmitter(&mut self, transmitter: Transmitter) -> TransmitterKey {
        let addresses = transmitter.list_addresses();
        let key = self.transmitters.insert(transmitter);
        addresses.for_each(|address| self.keys.entry(address).or_default().push(key));
        key
    }

    /// The track of the transmitter expires with it, unless it has radar sources.
    fn remove_transmitter(
        &mut self,
        store: &mut Store,
        key: TransmitterKey,
    ) -> Option<Transmitter> {
        let transmitter = self.transmitters.remove(key)?;
        store.release_pin(key, EndReason::Expired);
        transmitter.list_addresses().for_each(|address| self.remove_address(address, key));
        Some(transmitter)
    }

    fn remove_address(&mut self, address: TransponderId, key: TransmitterKey) {
        let Some(keys) = self.keys.get_mut(&address) else { return };
        keys.retain(|other| *other != key);
        if keys.is_empty() {
            self.keys.remove(&address);
        }
    }
}
