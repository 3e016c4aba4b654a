//! Takes in the reports of the receivers, and chooses one receiver for each transmitter.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use trackmesh_types::{Cycle, Fix, GeoPoint, NodeId, Source, TrackId, TransponderId, UnixTime};

use super::{
    Transponders,
    emitter::{Emitter, EmitterKey},
    receiver::Receiver,
};
use crate::transponder::{
    DatedDescription, ReportedFix, TransponderReply, TransponderReport, compute_description_digest,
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
/// About one frame. The rest follow in the next cycles.
const MAX_LABELS_PER_REPLY: usize = 100;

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
            let keys = self.keys.get(id).map_or(&[][..], |keys| keys);
            for &key in keys {
                let emitter = &mut self.emitters[key];
                if may_describe(emitter, node, keys.len()) {
                    add_description(emitter, description);
                }
            }
        }
        report.fixes.iter().for_each(|reported| self.add_fix(node, cycle, reported, &mut reply));
        for (id, age_cycles) in &report.contacts {
            // Such a message does not tell several transmitters of an address apart.
            if let Some(&[key]) = self.keys.get(id).map(|keys| &keys[..]) {
                let time = &mut self.emitters[key].contact_time;
                *time = (cycle - u64::from(*age_cycles)).start_time().max(*time);
            }
        }
        for (number, description) in &report.statements {
            let source = Source { radar: node, boot: report.boot, number: *number };
            self.statements.set_statement(source, description);
            let digest = compute_description_digest(&description.fields);
            reply.received_statements.push((*number, digest));
        }
        reply.requested_statements = self.statements.take_requests(node);
        let mut paused = std::mem::take(&mut self.receivers.get_mut(&node)?.paused);
        paused.retain(|_, end_cycle| *end_cycle > cycle);
        // A reply can be lost, so only a fix shows that the node has resumed.
        report.fixes.iter().for_each(|reported| _ = paused.remove(&reported.id));
        let is_needed = |id: &&TransponderId| {
            let keys = self.keys.get(id).map_or(&[][..], |keys| keys);
            keys.len() != 1 || self.needs_other_receiver(keys[0], cycle)
        };
        reply.resumed.extend(paused.keys().filter(is_needed));
        paused.extend(reply.paused.iter().map(|&id| (id, cycle + compute_pause_cycles(id))));
        self.receivers.get_mut(&node)?.paused = paused;
        reply.labels = self.take_label_changes(node, cycle).unwrap_or_default();
        let is_empty = reply == TransponderReply { epoch: report.epoch, ..Default::default() };
        (!is_empty).then_some(reply)
    }

    /// Returns the labels that `node` lacks, once in a cycle. Its next fix reveals a lost reply.
    fn take_label_changes(
        &mut self,
        node: NodeId,
        cycle: Cycle,
    ) -> Option<Vec<(TransponderId, Option<TrackId>)>> {
        let receiver = self.receivers.get_mut(&node).filter(|r| r.label_cycle < cycle)?;
        receiver.label_cycle = cycle;
        let mut changes = Vec::new();
        receiver.labels.retain(|&id, label| {
            let Some(keys) = self.keys.get(&id) else { return false };
            let emitters = keys.iter().map(|&key| &self.emitters[key]);
            let mut tracked = emitters.filter_map(|e| Some((e, e.get_listed_id().or(e.label)?)));
            let Some((emitter, track_id)) = tracked.next() else { return true };
            let is_unique = tracked.next().is_none();
            let expected = (is_unique && !emitter.disagrees()).then_some(track_id);
            // Beside a wild position the label stays, but the node may hold only that position.
            if (keys.len() == 1 || expected.is_none())
                && emitter.foreign_id.is_none()
                && *label != expected
                && changes.len() < MAX_LABELS_PER_REPLY
            {
                *label = expected;
                changes.push((id, expected));
            }
            true
        });
        Some(changes)
    }

    /// Takes in the `label` that `node` holds. Only its first of a transmitter can be from another root merge.
    fn record_label(&mut self, node: NodeId, key: EmitterKey, label: Option<TrackId>) {
        let emitter = &mut self.emitters[key];
        let receiver = self.receivers.get_mut(&node);
        let is_first = receiver.is_some_and(|r| r.labels.insert(emitter.id, label).is_none());
        if is_first || emitter.fix_count == 0 {
            let ids = emitter.foreign_id.into_iter().chain(label);
            emitter.foreign_id = ids.min_by_key(|id| id.get_issue_order());
        }
    }

    /// Returns the epoch of `node`, unless a later report or boot has replaced this one.
    fn observe_receiver(&mut self, node: NodeId, report: &TransponderReport) -> Option<u32> {
        let TransponderReport { cycle, boot, backlog_cycles, .. } = *report;
        if let Some(receiver) = self.receivers.get_mut(&node) {
            if cycle < receiver.heard_cycle {
                return None;
            }
            // Any other epoch is of a root merge that has acknowledged reports in place of this one.
            let is_own_epoch = [receiver.epoch, receiver.previous_epoch].contains(&report.epoch);
            if receiver.boot == boot && receiver.is_in_contact(cycle) && is_own_epoch {
                (receiver.heard_cycle, receiver.backlog_cycles) = (cycle, backlog_cycles);
                receiver.has_repeated_statements |=
                    report.epoch == receiver.epoch && report.has_repeated_statements;
                return Some(receiver.epoch);
            }
        }
        // Reports and replies have been lost, so the node must send everything again.
        let epoch = FxBuildHasher.hash_one((cycle, report.epoch)) as u32;
        let paused = FxHashMap::default();
        let receiver = Receiver {
            boot,
            epoch,
            previous_epoch: report.epoch,
            backlog_cycles,
            has_repeated_statements: false,
            heard_cycle: cycle,
            contact_cycle: cycle,
            paused,
            labels: FxHashMap::default(),
            label_cycle: Cycle(0),
        };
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
        let is_older = |newest: UnixTime| newest.seconds_since(time) > LATE_MARGIN_S;
        if !self.keys.contains_key(&id)
            && self.last_fix_times.get(&id).is_some_and(|&last| is_older(last))
        {
            return reply.superseded.push((id, time));
        }
        let Some(key) = self.find_or_create_emitter(id, fix, time, cycle) else { return };
        self.record_label(node, key, reported.label);
        let (emitter_count, needs_receiver) =
            (self.keys[&id].len(), self.needs_other_receiver(key, cycle));
        let emitter = &mut self.emitters[key];
        let is_first = emitter.fix_count == 0;
        // A fix that was restored from a radar track has the time of the radars.
        let has_radar_time =
            is_first && emitter.own_id.is_none() && emitter.radar_observation.is_some();
        let is_superseded = is_older(emitter.time) && !has_radar_time;
        // The node would hold this fix for longer than the root holds the newer one.
        if is_superseded && fix.interval_s > emitter.fix.interval_s {
            reply.superseded.push((id, time));
        }
        let is_newer = time.seconds_since(emitter.time) >= MIN_FIX_INTERVAL_S;
        // The radars' last observation stays on the track, but this fix shows who hears the emitter.
        let is_before_radars = emitter.radar_observation.is_some() && !is_older(emitter.heard_time);
        if (!is_superseded || is_before_radars)
            && (emitter.receiver.is_none() || (is_newer && needs_receiver))
        {
            emitter.receiver = Some(node);
        }
        if fix.is_inoperative {
            // It shows that the transmitter is heard, and leaves the time of its position as it is.
            if is_first || time.seconds_since(emitter.heard_time) >= MIN_FIX_INTERVAL_S {
                emitter.heard_time = emitter.heard_time.max(time);
                emitter.fix_count += 1;
                emitter.fix = if emitter.radar_observation.is_some() { emitter.fix } else { fix };
            }
        } else if (is_first && !is_superseded) || is_newer {
            (emitter.fix, emitter.time, emitter.heard_time) = (fix, time, time);
            emitter.fix_count += 1;
            emitter.radar_observation = None;
        } else if is_before_radars {
            emitter.heard_time = emitter.heard_time.max(time);
        }
        let is_equal =
            description_digest == compute_description_digest(&emitter.description.fields);
        emitter.is_description_restored &= !is_equal;
        let is_known = is_equal
            || description_digest == 0
            || emitter.known_digests.contains(&description_digest);
        let is_contested = emitter.has_hidden_field && description_digest != 0;
        let is_needed = (!is_known || is_contested) && may_describe(emitter, node, emitter_count);
        let (request_cycle, requested_digest) = emitter.request;
        if is_needed
            && (request_cycle + REQUEST_CYCLES <= cycle || requested_digest != description_digest)
        {
            emitter.request = (cycle, description_digest);
            reply.requested_descriptions.push(id);
        }
        let is_chosen = emitter.receiver == Some(node);
        if !is_chosen && !is_needed && emitter_count == 1 && !self.needs_other_receiver(key, cycle)
        {
            reply.paused.push(id);
        }
    }

    /// Returns whether the fix of the emitter is late, or its receiver is out of contact.
    fn needs_other_receiver(&self, key: EmitterKey, cycle: Cycle) -> bool {
        let emitter = &self.emitters[key];
        let receiver = emitter.receiver.and_then(|id| self.receivers.get(&id));
        emitter.compute_age_s(cycle) > f64::from(emitter.fix.interval_s) + LATE_MARGIN_S
            || !receiver.is_some_and(|receiver| receiver.is_in_contact(cycle))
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
            // Since its last fix, the radars may have followed another target.
            let elapsed_s = [emitter.time, emitter.heard_time].map(|t| time.seconds_since(t).abs());
            let elapsed_s = elapsed_s[0].max(elapsed_s[1]);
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

/// A description has no position, so among several emitters of an address it is of the node's own.
fn may_describe(emitter: &Emitter, node: NodeId, emitter_count: usize) -> bool {
    emitter_count == 1 || emitter.receiver == Some(node) || emitter.description.fields.is_empty()
}

fn add_description(emitter: &mut Emitter, description: &DatedDescription) {
    let old_fields = emitter.description.fields.clone();
    emitter.description.merge_from(description);
    if emitter.description.fields != old_fields {
        emitter.known_digests.clear();
    }
    // A node with an outdated field is asked again, because the transmitter may return to that value.
    let outdated = description.find_differing_fields(&emitter.description);
    let digest = compute_description_digest(&description.fields);
    if outdated.fields.is_empty() && !emitter.known_digests.contains(&digest) {
        emitter.known_digests.push(digest);
    }
}
