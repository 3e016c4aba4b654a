//! Takes in the reports of the receivers, and chooses one receiver for each transmitter.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use trackmesh_types::{Cycle, Fix, GeoPoint, NodeId, TransponderId, UnixTime};

use super::{
    Transponders,
    emitter::{Emitter, EmitterKey},
    receiver::Receiver,
};
use crate::transponder::{
    ReportedFix, TransponderReply, TransponderReport, compute_description_digest,
    compute_pause_cycles,
};

/// Further transmitters are refused, so a flood displaces none that has a track.
const MAX_EMITTER_COUNT: usize = 100_000;
/// Two receivers date one message up to this far apart.
const MIN_FIX_INTERVAL_S: f64 = 0.45;
/// A fix is late once it is this much older than its interval, which allows for its way here.
const LATE_MARGIN_S: f64 = 1.5;
/// A description is asked for again after this long.
const REQUEST_CYCLES: u64 = 3;

impl Transponders {
    /// Takes in a report of `node`. Returns the reply, unless it would say nothing.
    pub fn handle_report(
        &mut self,
        node: NodeId,
        report: &TransponderReport,
    ) -> Option<TransponderReply> {
        let (cycle, epoch) = (report.cycle, self.observe_receiver(node, report)?);
        let mut reply = TransponderReply { epoch, ..TransponderReply::default() };
        for (id, description) in &report.descriptions {
            for &key in self.keys.get(id).into_iter().flatten() {
                let emitter = &mut self.emitters[key];
                if emitter.receiver == Some(node) || emitter.description.is_empty() {
                    emitter.description.update_from(description);
                    emitter.received_digest = compute_description_digest(description);
                }
            }
        }
        report.fixes.iter().for_each(|reported| self.add_fix(node, cycle, reported, &mut reply));
        for (number, description) in &report.statements {
            self.statements.set_statement(node, report.boot, *number, description);
            reply.received_statements.push((*number, compute_description_digest(description)));
        }
        let paused = &mut self.receivers.get_mut(&node)?.paused;
        paused.retain(|_, end_cycle| *end_cycle > cycle);
        let is_late = |id: &TransponderId, _: &mut Cycle| {
            let keys = self.keys.get(id).map_or(&[][..], |keys| keys);
            keys.len() != 1 || is_late(&self.emitters[keys[0]], cycle)
        };
        reply.resumed.extend(paused.extract_if(is_late).map(|(id, _)| id));
        paused.extend(reply.paused.iter().map(|&id| (id, cycle + compute_pause_cycles(id))));
        let is_empty = reply == TransponderReply { epoch: report.epoch, ..Default::default() };
        (!is_empty).then_some(reply)
    }

    /// Returns the epoch of `node`, unless a later report or boot has replaced this one.
    fn observe_receiver(&mut self, node: NodeId, report: &TransponderReport) -> Option<u32> {
        let TransponderReport { cycle, boot, .. } = *report;
        if let Some(receiver) = self.receivers.get_mut(&node) {
            if cycle < receiver.heard_cycle {
                return None;
            }
            if receiver.boot == boot && receiver.is_in_contact(cycle) {
                receiver.heard_cycle = cycle;
                return Some(receiver.epoch);
            }
        }
        // Reports and replies have been lost, so the node must send everything again.
        let epoch = FxBuildHasher.hash_one((cycle, report.epoch)) as u32;
        let paused = FxHashMap::default();
        let receiver = Receiver { boot, epoch, heard_cycle: cycle, contact_cycle: cycle, paused };
        self.receivers.insert(node, receiver);
        self.statements.remove_radar(node);
        Some(epoch)
    }

    fn add_fix(
        &mut self,
        node: NodeId,
        cycle: Cycle,
        reported: &ReportedFix,
        reply: &mut TransponderReply,
    ) {
        let ReportedFix { id, fix, description_digest, .. } = *reported;
        let time = reported.compute_time(cycle);
        let Some(key) = self.find_or_create_emitter(id, fix, time, cycle) else { return };
        let is_unique = self.keys[&id].len() == 1;
        let emitter = &mut self.emitters[key];
        let is_first = emitter.fix_count == 0;
        let is_newer = time.seconds_since(emitter.time) >= MIN_FIX_INTERVAL_S;
        if emitter.receiver.is_none() || (is_newer && is_late(emitter, cycle)) {
            emitter.receiver = Some(node);
        }
        if is_first || is_newer {
            (emitter.fix, emitter.time) = (fix, time);
            emitter.fix_count += 1;
        }
        let is_chosen = emitter.receiver == Some(node);
        let is_known = [0, emitter.received_digest].contains(&description_digest)
            || description_digest == compute_description_digest(&emitter.description);
        let is_needed = !is_known && (is_chosen || emitter.description.is_empty());
        if is_needed && emitter.request_cycle + REQUEST_CYCLES <= cycle {
            emitter.request_cycle = cycle;
            reply.requested_descriptions.push(id);
        }
        if !is_chosen && !is_needed && is_unique && !is_late(emitter, cycle) {
            reply.paused.push(id);
        }
    }

    /// Returns the nearest emitter of `id` that can have reached `fix`, or else a new one.
    fn find_or_create_emitter(
        &mut self,
        id: TransponderId,
        fix: Fix,
        time: UnixTime,
        cycle: Cycle,
    ) -> Option<EmitterKey> {
        if !GeoPoint::from(fix.position).is_valid() {
            return None;
        }
        let keys = self.keys.get(&id).map_or(&[][..], |keys| keys);
        let measure_distance = |&key: &EmitterKey| {
            let emitter = &self.emitters[key];
            let elapsed_s = time.seconds_since(emitter.time);
            Some((emitter.fix.measure_reachable_distance_m(&fix, elapsed_s)?, key))
        };
        let nearest = keys.iter().filter_map(measure_distance).min_by(|a, b| a.0.total_cmp(&b.0));
        // A picture holds the position of the radars, and not the one that disagrees with it.
        let is_restored = |key: &EmitterKey| {
            self.emitters[*key].fix_count == 0 && self.emitters[*key].disagrees()
        };
        if let Some(key) = nearest.map(|(_, key)| key).or(keys.iter().copied().find(is_restored)) {
            return Some(key);
        }
        // A receiver repeats the last fix from before a jump.
        let is_obsolete = keys.iter().any(|&key| self.emitters[key].disagrees())
            && cycle.start_time().seconds_since(time) > f64::from(fix.interval_s);
        let has_room =
            keys.len() < Fix::MAX_TRANSMITTER_COUNT && self.emitters.len() < MAX_EMITTER_COUNT;
        (has_room && !is_obsolete).then(|| self.insert_emitter(Emitter::new(id, fix, time)))
    }
}

fn is_late(emitter: &Emitter, cycle: Cycle) -> bool {
    emitter.compute_age_s(cycle) > f64::from(emitter.fix.interval_s) + LATE_MARGIN_S
}
