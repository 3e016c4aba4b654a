//! Takes in the reports of the receivers.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use trackmesh_types::{
    Cycle, DatedDescription, Distress, Fix, GeoPoint, NodeId, ReportedContact, ReportedFix, Source,
    TrackOrigin, TransponderId, TransponderLoss, UnixTime,
};

use super::{
    LastFixTimes, Transponders,
    evidence::MAX_PLAUSIBLE_COST,
    lifecycle::{predict_echo, update_pin},
    neighbours::compute_mutual_cost,
    receiver::Receiver,
    replies::{LATE_MARGIN_S, may_describe},
    transmitter::Transmitter,
    unlocated::AircraftSignal,
};
use crate::registry::{pin::TransmitterKey, store::Store};
use crate::transponder::{
    TransponderReply, TransponderReport, compute_description_digest, compute_pause_cycles,
};

/// Further transmitters are refused, so a flood displaces none that has a track.
const MAX_TRANSMITTER_COUNT: usize = 200_000;
/// Only urgent fixes can use this many more.
const URGENT_RESERVE_COUNT: usize = 20_000;
/// Two receivers date one message up to this far apart.
const MIN_FIX_INTERVAL_S: f64 = 0.45;

impl Transponders {
    /// Takes in a report of `node`. Returns the reply, unless it would say nothing.
    pub fn handle_report(
        &mut self,
        store: &mut Store,
        node: NodeId,
        report: &TransponderReport,
    ) -> Option<TransponderReply> {
        let (cycle, epoch) = (report.cycle, self.observe_receiver(node, report)?);
        let mut reply = TransponderReply { epoch, ..TransponderReply::default() };
        self.unlocated.set_beacons(node, report.boot, &report.unlocated_mmsis, cycle);
        for (id, description) in &report.descriptions {
            let keys = self.keys.get(id).map_or(&[][..], |keys| keys);
            for &key in keys {
                let transmitter = &mut self.transmitters[key];
                if may_describe(transmitter, node, keys.len()) {
                    add_description(transmitter, description);
                }
            }
        }
        for reported in &report.fixes {
            let key = self.add_fix(store, node, cycle, reported, &mut reply);
            if let Some(key) = key.filter(|_| reported.fix.distress == Some(Distress::Active)) {
                self.transmitters[key]
                    .emergency_flag
                    .record_flag(report.find_flag_cycle(reported.id));
            }
        }
        for contact in &report.contacts {
            let ReportedContact { id, age_cycles, description_digest, has_distress, .. } = *contact;
            if let (TransponderId::Icao(icao), Some(_)) = (id, has_distress) {
                // An urgent contact comes with its description.
                let signal = (contact.is_urgent && !self.keys.contains_key(&id)).then(|| {
                    let described = report.descriptions.iter().find(|it| it.0 == id);
                    match described.and_then(|it| it.1.fields.find_squawk_signal()) {
                        Some(signal) => AircraftSignal::Squawk(signal),
                        None => AircraftSignal::Flag(report.find_flag_cycle(id)),
                    }
                });
                self.unlocated.set_aircraft(node, icao, signal, cycle);
            }
            // Such a message does not tell several transmitters of an address apart.
            if let Some(&[key]) = self.keys.get(&id).map(|keys| &keys[..]) {
                let (transmitter, time) =
                    (&mut self.transmitters[key], (cycle - u64::from(age_cycles)).start_time());
                if let Some(has_distress) = has_distress {
                    transmitter.record_contact_distress((node, report.boot), has_distress, time);
                }
                if has_distress == Some(true) {
                    transmitter.emergency_flag.record_flag(report.find_flag_cycle(id));
                }
                transmitter.record_contact(time);
                self.request_description(key, node, cycle, id, description_digest, &mut reply);
            }
        }
        for (number, description) in &report.statements {
            let source = Source { radar: node, boot: report.boot, number: *number };
            self.statements.set_statement(source, description);
            let digest = compute_description_digest(&description.fields);
            reply.received_statements.push((*number, digest));
        }
        reply.requested_statements = self.statements.take_requests(node);
        let receiver = self.receivers.get_mut(&node)?;
        // A reply can be lost, so only a fix shows that the node has resumed.
        report.fixes.iter().for_each(|reported| _ = receiver.paused.remove(&reported.id));
        if std::mem::replace(&mut receiver.review_cycle, cycle) < cycle {
            reply.resumed = self.list_resumed_addresses(node, cycle);
            self.add_label_changes(store, node, &mut reply);
        }
        let pauses = reply.paused.iter().map(|&id| (id, cycle + compute_pause_cycles(id)));
        self.receivers.get_mut(&node)?.paused.extend(pauses);
        let is_empty = reply == TransponderReply { epoch: report.epoch, ..Default::default() };
        (!is_empty).then_some(reply)
    }

    /// Returns the nodes that have lately shed or delayed data, by their last reports.
    pub fn list_losses(&self) -> Vec<TransponderLoss> {
        let receivers =
            self.receivers.iter().filter(|(_, r)| r.is_in_contact(self.listening_cycle));
        let mut losses: Vec<_> = receivers
            .filter_map(|(&node, r)| {
                TransponderLoss::new(
                    node,
                    r.dropped_count,
                    r.backlog_cycles,
                    r.unlocated_mmsis.clone(),
                )
            })
            .collect();
        losses.sort_unstable_by_key(|loss| loss.node);
        losses
    }

    /// Returns the epoch of `node`, unless a later report or boot has replaced this one.
    fn observe_receiver(&mut self, node: NodeId, report: &TransponderReport) -> Option<u32> {
        let TransponderReport { cycle, boot, backlog_cycles, dropped_count, .. } = *report;
        if let Some(receiver) = self.receivers.get_mut(&node) {
            if cycle < receiver.heard_cycle {
                return None;
            }
            // Any other epoch is of a root merge that has acknowledged reports in place of this one.
            let is_own_epoch = [receiver.epoch, receiver.previous_epoch].contains(&report.epoch);
            if receiver.boot == boot && receiver.is_in_contact(cycle) && is_own_epoch {
                (receiver.heard_cycle, receiver.backlog_cycles) = (cycle, backlog_cycles);
                (receiver.dropped_count, receiver.unlocated_mmsis) =
                    (dropped_count, report.unlocated_mmsis.clone());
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
            dropped_count,
            unlocated_mmsis: report.unlocated_mmsis.clone(),
            has_repeated_statements: false,
            heard_cycle: cycle,
            paused,
            labels: FxHashMap::default(),
            review_cycle: Cycle(0),
        };
        self.receivers.insert(node, receiver);
        self.statements.remove_radar(node);
        Some(epoch)
    }

    /// Returns the transmitter of `reported`, unless the fix is refused.
    fn add_fix(
        &mut self,
        store: &mut Store,
        node: NodeId,
        cycle: Cycle,
        reported: &ReportedFix,
        reply: &mut TransponderReply,
    ) -> Option<TransmitterKey> {
        let ReportedFix { id, fix, label, .. } = *reported;
        let time = reported.compute_time(cycle);
        let heard_time = time.add_seconds(reported.delay_s.into());
        let is_obsolete = |last: &LastFixTimes| {
            last.time.seconds_since(time) > LATE_MARGIN_S
                || heard_time.seconds_since(last.heard_time) <= LATE_MARGIN_S
        };
        if !self.keys.contains_key(&id) && self.last_fix_times.get(&id).is_some_and(is_obsolete) {
            reply.superseded.push((id, time));
            return None;
        }
        let key = self.find_or_create_transmitter(reported, cycle, reply)?;
        // Only the first label of a node for a transmitter can be from another root merge.
        let receiver = self.receivers.get_mut(&node);
        let is_first_label = receiver.is_some_and(|r| r.labels.insert(id, label).is_none());
        if let Some(label) =
            label.filter(|_| is_first_label || self.transmitters[key].fix_count == 0)
        {
            self.adopt_label(store, key, label);
        }
        let was_coasting = self.transmitters[key].is_coasting(cycle);
        if !self.test_second_address(store, key, Transmitter::new(id, fix, time), cycle) {
            self.add_position(key, node, cycle, reported, reply);
        }
        // Its receiver can return together with the radars, whose tracks resume before the next picture.
        let (transmitter, track) = (&self.transmitters[key], store.tracks.find_pinned_track(key));
        if was_coasting
            && !transmitter.is_coasting(cycle)
            && transmitter.is_trusted()
            && track.is_some_and(|track| store.tracks[track].is_coasting(cycle))
            && let Some((data, echo_period)) = predict_echo(transmitter, store, cycle)
        {
            store.carried_tracks.insert_track(data, echo_period);
        }
        update_pin(store, key, &self.transmitters[key], self.stale_limit_cycles);
        self.instruct_receiver(key, node, cycle, reported, reply);
        Some(key)
    }

    fn add_position(
        &mut self,
        key: TransmitterKey,
        node: NodeId,
        cycle: Cycle,
        reported: &ReportedFix,
        reply: &mut TransponderReply,
    ) {
        let (fix, time) = (reported.fix, reported.compute_time(cycle));
        let heard_time = time.add_seconds(reported.delay_s.into());
        let is_older = |newest: UnixTime| newest.seconds_since(time) > LATE_MARGIN_S;
        let needs_receiver = self.needs_other_receiver(key, cycle);
        let boot = self.receivers[&node].boot;
        let transmitter = &mut self.transmitters[key];
        let is_first = transmitter.fix_count == 0;
        // A fix that was restored from a radar track has the time of the radars.
        let has_radar_time = is_first
            && transmitter.evidence.bond.is_some()
            && transmitter.radar_observation.is_some();
        let is_superseded = is_older(transmitter.time) && !has_radar_time;
        // The node would hold this fix for longer than the root holds the newer one.
        if is_superseded && fix.interval_s > transmitter.fix.interval_s {
            reply.superseded.push((reported.id, time));
        }
        let is_newer = time.seconds_since(transmitter.time) >= MIN_FIX_INTERVAL_S;
        // The radars' last observation stays on the track, but this fix shows who hears the transmitter.
        let is_before_radars = transmitter.radar_observation.is_some()
            && transmitter.heard_time.seconds_since(heard_time) <= LATE_MARGIN_S;
        if (!is_superseded || is_before_radars)
            && (transmitter.receiver.is_none() || (is_newer && needs_receiver))
        {
            transmitter.receiver = Some(node);
        }
        if fix.is_inoperative {
            // It shows that the transmitter is heard, and leaves the time of its position as it is.
            if is_first || heard_time.seconds_since(transmitter.heard_time) >= MIN_FIX_INTERVAL_S {
                transmitter.heard_time = transmitter.heard_time.max(heard_time);
                transmitter.fix_count += 1;
                if transmitter.radar_observation.is_none() {
                    transmitter.fix = fix;
                }
            }
        } else if (is_first && !is_superseded) || is_newer {
            transmitter.set_fix(fix, time, heard_time);
        } else if is_before_radars {
            transmitter.heard_time = transmitter.heard_time.max(heard_time);
        }
        // A message without a position repeats the last fix with its own distress state.
        if !is_superseded || is_before_radars {
            transmitter.fix.distress = fix.distress;
        }
        // The time of a radar's observation says nothing of what the transmitter states.
        let newest_time =
            if transmitter.radar_observation.is_some() { time } else { transmitter.time };
        let has_lapsed = newest_time.seconds_since(time) > reported.id.get_distress_lifetime_s();
        if fix.distress == Some(Distress::Active) && !has_lapsed {
            transmitter.confirm_distress((node, boot), cycle.start_time());
        }
        // An end can come with a fix that is older than the last contact of its node.
        let stated_time = if fix.distress == Some(Distress::Active) { time } else { heard_time };
        transmitter.distress_sources.record_state(Some((node, boot)), fix.distress, stated_time);
        transmitter.fix.distress =
            transmitter.distress_sources.combine_states(reported.id, &transmitter.fix, newest_time);
    }

    /// Returns whether `heard` is the AIS of an aircraft whose ADS-B is current, and thus only tests
    /// that both are one target. After two fixes that fail, the second address leaves the track.
    fn test_second_address(
        &mut self,
        store: &Store,
        key: TransmitterKey,
        mut heard: Transmitter,
        cycle: Cycle,
    ) -> bool {
        let transmitter = &mut self.transmitters[key];
        let has_current_adsb = transmitter.fix.interval_s < heard.fix.interval_s
            && transmitter.fix_count > 0
            && !transmitter.is_coasting(cycle);
        let is_tested = has_current_adsb && matches!(heard.id, TransponderId::Mmsi(_));
        let Some(other_address) = transmitter.other_address.filter(|_| is_tested) else {
            return false;
        };
        if compute_mutual_cost(&heard, transmitter, cycle) <= MAX_PLAUSIBLE_COST {
            transmitter.partner_misfit_time = None;
        } else if *transmitter.partner_misfit_time.get_or_insert(heard.time)
            < heard.time.add_seconds(-MIN_FIX_INTERVAL_S)
        {
            if heard.id != other_address {
                std::mem::swap(&mut heard.fix, &mut transmitter.fix);
                std::mem::swap(&mut heard.time, &mut transmitter.time);
            }
            (transmitter.other_address, transmitter.partner_misfit_time) = (None, None);
            let id = store.tracks.find_pinned_track(key).and_then(|track| store.tracks[track].id);
            let origin = id.map(TrackOrigin::SplitFrom);
            self.remove_address(other_address, key);
            self.insert_transmitter(Transmitter {
                id: other_address,
                fix_count: 1,
                origin,
                ..heard
            });
        }
        true
    }

    /// Returns the nearest transmitter of `id` that can have reached `fix`, or else a new one.
    fn find_or_create_transmitter(
        &mut self,
        reported: &ReportedFix,
        cycle: Cycle,
        reply: &mut TransponderReply,
    ) -> Option<TransmitterKey> {
        let (id, fix, time) = (reported.id, reported.fix, reported.compute_time(cycle));
        if !GeoPoint::from(fix.position).is_valid() {
            return None;
        }
        let keys = self.keys.get(&id).map_or(&[][..], |keys| keys);
        let measure_distance = |&key: &TransmitterKey| {
            let transmitter = &self.transmitters[key];
            // Since its last fix, the radars may have followed another target.
            let elapsed_s =
                [transmitter.time, transmitter.heard_time].map(|t| time.seconds_since(t).abs());
            let elapsed_s = elapsed_s[0].max(elapsed_s[1]);
            Some((transmitter.fix.measure_reachable_distance_m(&fix, elapsed_s)?, key))
        };
        let nearest = keys.iter().filter_map(measure_distance).min_by(|a, b| a.0.total_cmp(&b.0));
        // A picture holds the position of the radars, and not the one that disagrees with it.
        let is_restored = |key: &TransmitterKey| {
            let transmitter = &self.transmitters[*key];
            transmitter.fix_count == 0 && (transmitter.disagrees() || transmitter.is_bound_by_hand)
        };
        if let Some(key) = nearest.map(|(_, key)| key).or(keys.iter().copied().find(is_restored)) {
            return Some(key);
        }
        // A receiver repeats the last fix from before a jump.
        let is_obsolete = keys.iter().any(|&key| self.transmitters[key].disagrees())
            && cycle.start_time().seconds_since(time) > f64::from(fix.interval_s);
        let reserve_count = if reported.is_urgent { URGENT_RESERVE_COUNT } else { 0 };
        let has_room = keys.len() < Fix::MAX_TRANSMITTER_COUNT
            && self.transmitters.len() < MAX_TRANSMITTER_COUNT + reserve_count;
        reply.refused_count += u32::from(!has_room);
        (has_room && !is_obsolete).then(|| self.insert_transmitter(Transmitter::new(id, fix, time)))
    }
}

fn add_description(transmitter: &mut Transmitter, description: &DatedDescription) {
    let old_fields = transmitter.description.fields.clone();
    transmitter.description.merge_from(description);
    if transmitter.description.fields != old_fields {
        transmitter.known_digests.clear();
    }
    // A node with an outdated field is asked again, because the transmitter may return to that value.
    let outdated = description.find_differing_fields(&transmitter.description);
    let digest = compute_description_digest(&description.fields);
    if outdated.fields.is_empty() && !transmitter.known_digests.contains(&digest) {
        transmitter.known_digests.push(digest);
    }
}
