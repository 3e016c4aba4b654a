//! What a node has heard of one address.

use smallvec::SmallVec;
use trackmesh_types::{
    Cycle, DatedDescription, Description, Distress, Fix, SelfReport, TrackId, TransponderId,
    UnixTime,
};

use super::DistressSources;

/// A fix that has reached the node within this time was heard live.
const MAX_LIVE_DELAY_S: f64 = 3.0;

pub struct HeldFix {
    pub time: UnixTime,
    /// From `time` to its arrival, or 0 if it was heard live.
    pub delay_s: u32,
    pub fix: Fix,
    /// It is sent from this cycle on.
    pub due_cycle: Cycle,
    /// An earlier fix came from the same transmitter, so this is no wild position.
    is_confirmed: bool,
    /// By the ID of the input.
    distress_sources: DistressSources<u32>,
}

impl HeldFix {
    pub fn get_heard_time(&self) -> UnixTime {
        self.time.add_seconds(self.delay_s.into())
    }
}

#[derive(Default)]
pub struct Entry {
    /// One for each transmitter of the address.
    pub fixes: SmallVec<[HeldFix; 1]>,
    pub description: DatedDescription,
    pub heard_time: UnixTime,
    /// When it was last among the `contacts` of a report.
    pub contact_cycle: Cycle,
    pub paused_until: Cycle,
    pub label: Option<TrackId>,
    /// Of the last message with an emergency squawk.
    emergency_squawk_time: UnixTime,
    /// Of the last message that stated `Distress::Active`.
    flag_cycle: Cycle,
    /// The inputs whose last report has had a `declaration_age_s`.
    declaring_inputs: DistressSources<u32>,
}

/// Returns whether the transmitter of `id` is or may be in distress, by its last `fix` and `description`.
pub fn is_urgent(id: TransponderId, fix: Option<&Fix>, description: &Description) -> bool {
    let distress = fix.and_then(|fix| fix.distress);
    description.find_squawk_signal().is_some()
        || distress.map_or(id.is_distress_beacon(), |distress| distress == Distress::Active)
}

impl Entry {
    /// Takes in `report`, which has reached the input `input_id` of the node at `now`.
    pub fn add_report(&mut self, input_id: u32, report: &SelfReport, now: UnixTime) {
        let delay_s = now.seconds_since(report.time);
        let delay_s = if delay_s > MAX_LIVE_DELAY_S { delay_s as u32 } else { 0 };
        self.heard_time = report.time.add_seconds(delay_s.into());
        let (due_cycle, had_distress) = (self.heard_time.to_cycle(), self.has_distress(report.id));
        let declared = report.declaration_age_s.map(|_| Distress::Active);
        if declared.or(report.fix.and_then(|fix| fix.distress)) == Some(Distress::Active) {
            let flag_time = report.time.add_seconds(-report.declaration_age_s.unwrap_or(0.0));
            self.flag_cycle = self.flag_cycle.max(flag_time.to_cycle()).min(now.to_cycle());
        }
        self.declaring_inputs.record_state(input_id, declared, self.heard_time);
        self.declaring_inputs.remove_lapsed_sources(report.id, self.heard_time);
        if let Some(fix) = report.fix {
            self.add_fix(
                report.id,
                input_id,
                HeldFix {
                    time: report.time,
                    delay_s,
                    fix,
                    due_cycle,
                    is_confirmed: false,
                    distress_sources: DistressSources::default(),
                },
            );
        }
        self.add_description(report, due_cycle);
        if self.has_distress(report.id) != had_distress {
            self.contact_cycle = Cycle(0);
        }
    }

    /// Returns `ReportedContact::has_distress`. A ship repeats its distress too rarely for that.
    pub fn has_distress(&self, id: TransponderId) -> Option<bool> {
        matches!(id, TransponderId::Icao(_)).then(|| match self.fixes.is_empty() {
            true => !self.declaring_inputs.is_empty(),
            false => self.fixes.iter().any(|held| held.fix.distress == Some(Distress::Active)),
        })
    }

    /// Returns its element of `TransponderReport::flag_cycles` in `cycle`.
    pub fn find_flag_cycle(
        &self,
        id: TransponderId,
        cycle: Cycle,
    ) -> Option<(TransponderId, Cycle)> {
        (self.has_distress(id)? && self.flag_cycle < cycle).then_some((id, self.flag_cycle))
    }

    pub fn is_urgent(&self, id: TransponderId) -> bool {
        match self.fixes.is_empty() {
            true => {
                is_urgent(id, None, &self.description.fields) || self.has_distress(id) == Some(true)
            }
            false => self
                .fixes
                .iter()
                .any(|held| is_urgent(id, Some(&held.fix), &self.description.fields)),
        }
    }

    /// Every fix of a beacon states its distress. That of another transmitter may be known only here.
    pub fn can_pause(&self, id: TransponderId) -> bool {
        self.fixes.len() == 1 && (id.is_distress_beacon() || !self.is_urgent(id))
    }

    pub fn resume_reports(&mut self, cycle: Cycle) {
        (self.paused_until, self.contact_cycle) = (Cycle(0), Cycle(0));
        self.fixes.iter_mut().for_each(|held| held.due_cycle = held.due_cycle.min(cycle));
    }

    fn add_fix(&mut self, id: TransponderId, input_id: u32, mut new: HeldFix) {
        let measure_distance = |held: &HeldFix| {
            held.fix.measure_reachable_distance_m(&new.fix, new.time.seconds_since(held.time))
        };
        let nearest = (self.fixes.iter_mut())
            .filter_map(|held| Some((measure_distance(held)?, held)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        match nearest {
            Some((_, held)) => {
                let (old_fix, due_cycle) = (held.fix, held.due_cycle.min(new.due_cycle));
                let heard_time = new.get_heard_time();
                held.distress_sources.record_state(input_id, new.fix.distress, new.time);
                if held.time <= new.time {
                    let distress_sources = std::mem::take(&mut held.distress_sources);
                    *held = HeldFix { due_cycle, is_confirmed: true, distress_sources, ..new };
                }
                held.fix.distress = held.distress_sources.combine_states(id, &held.fix, held.time);
                // An older fix can end the distress, and `held` must not time out before it is sent.
                if held.fix.distress != old_fix.distress {
                    held.delay_s = held.delay_s.max(heard_time.seconds_since(held.time) as u32);
                }
                // The root expects the next fix after the old interval, and would not ask sooner.
                if held.fix.interval_s < old_fix.interval_s || held.fix.distress != old_fix.distress
                {
                    (self.paused_until, held.due_cycle) = (Cycle(0), due_cycle);
                }
            }
            None => {
                new.distress_sources.record_state(input_id, new.fix.distress, new.time);
                if self.fixes.len() >= Fix::MAX_TRANSMITTER_COUNT {
                    let oldest = (0..self.fixes.len()).min_by_key(|&index| self.fixes[index].time);
                    self.fixes.remove(oldest.unwrap_or(0));
                }
                self.fixes.push(new);
                self.paused_until = Cycle(0);
            }
        }
    }

    fn add_description(&mut self, report: &SelfReport, cycle: Cycle) {
        let SelfReport { id, time, ref description, .. } = *report;
        if description.is_empty() {
            return;
        }
        let (old, mut stated) = (self.description.fields.clone(), description.clone());
        if description.find_squawk_signal().is_some() {
            self.emergency_squawk_time = time;
        }
        // A description has no position, so with two transmitters it would alternate.
        if self.fixes.iter().filter(|held| held.is_confirmed).count() > 1 {
            stated.update_from(&old);
            // Either can be the one in distress, so an emergency squawk holds while it is repeated.
            let has_ceased = old.find_squawk_signal().is_some()
                && time.seconds_since(self.emergency_squawk_time) > id.get_distress_lifetime_s();
            if has_ceased || description.find_squawk_signal().is_some() {
                stated.squawk = description.squawk.or(old.squawk);
            }
        }
        self.description.merge_from(&DatedDescription::new(stated, time.to_cycle()));
        // The receiver that reports this transmitter may have missed the message.
        if self.description.fields != old {
            self.resume_reports(cycle);
        }
    }
}
