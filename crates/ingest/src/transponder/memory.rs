//! Joins what an address states in separate messages: its position, its velocity and its distress.

use std::collections::BTreeMap;

use trackmesh_formats::transponder::{DistressStatement, Transmission};
use trackmesh_types::{Distress, Fix, SelfReport, TransponderId, UnixTime};

/// A velocity applies to the positions of this long after it.
const VELOCITY_LIFETIME_S: f64 = 10.0;
const PRUNE_INTERVAL_S: f64 = 10.0;
/// Beyond this, only an address in distress gets an entry, up to twice as many.
const MAX_ENTRY_COUNT: usize = 20_000;

#[derive(Default)]
struct Entry {
    last_arrival: UnixTime,
    velocity_dm_s: Option<(UnixTime, [i16; 2])>,
    declaration: Option<(UnixTime, Distress)>,
    newest_fix: Option<(UnixTime, Fix)>,
    /// Of the last message with a position.
    fix_arrival: UnixTime,
    has_emergency_squawk: bool,
    /// `Description::explains_emergency_flag` of its last squawk.
    is_flag_explained: Option<(UnixTime, bool)>,
}

#[derive(Default)]
pub struct AddressMemory {
    entries: BTreeMap<TransponderId, Entry>,
    prune_time: UnixTime,
}

fn get_recent<T>(value: Option<(UnixTime, T)>, time: UnixTime, lifetime_s: f64) -> Option<T> {
    value.filter(|value| time.seconds_since(value.0).abs() <= lifetime_s).map(|value| value.1)
}

impl AddressMemory {
    /// Returns the report of a `transmission` of `time`, which arrives `now`. One that changes the
    /// distress without stating a position repeats the newest fix, with the time of that fix.
    pub fn build_report(
        &mut self,
        now: UnixTime,
        time: UnixTime,
        transmission: Transmission,
    ) -> SelfReport {
        let Transmission { id, fix, velocity_dm_s, description, mut distress, .. } = transmission;
        let mut report = SelfReport { id, time, fix, description, declaration_age_s: None };
        let mut unstored_entry = Entry::default();
        let is_emergency_squawk = report.description.find_squawk_signal().is_some();
        let has_statement = distress.is_some() || is_emergency_squawk;
        let entry = self.find_entry(now, id, has_statement).unwrap_or(&mut unstored_entry);
        if report.description.squawk.is_some() {
            entry.has_emergency_squawk = is_emergency_squawk;
            entry.is_flag_explained = Some((time, report.description.explains_emergency_flag()));
        }
        // Such a flag must end with the squawk, which another input can be the first to replace.
        if get_recent(entry.is_flag_explained, time, id.get_distress_lifetime_s()) == Some(true) {
            distress = Some(DistressStatement::Revoked);
        }
        entry.velocity_dm_s =
            velocity_dm_s.map(|velocity| (time, velocity)).or(entry.velocity_dm_s);
        let is_newest = entry.declaration.is_none_or(|(declared, _)| declared <= time);
        let mut status = None;
        match distress {
            Some(DistressStatement::Status(distress)) => status = Some(distress),
            Some(DistressStatement::Declared(distress)) if is_newest => {
                entry.declaration = Some((time, distress))
            }
            Some(DistressStatement::Revoked) if is_newest => entry.declaration = None,
            _ => {}
        }
        let declared = get_recent(entry.declaration, time, id.get_distress_lifetime_s());
        let declaration_time = (entry.declaration.filter(|_| declared == Some(Distress::Active)))
            .map(|declaration| if status == declared { time } else { declaration.0 });
        // Of two statements that disagree, the one that calls for help counts.
        let combine = |status| {
            if declared == Some(Distress::Active) { declared } else { Option::or(status, declared) }
        };
        if let Some(fix) = &mut report.fix {
            entry.fix_arrival = now;
            // A beacon transmits only in distress or in a test, whichever message it uses.
            fix.distress = combine(status).or(id.is_distress_beacon().then_some(Distress::Active));
            fix.velocity_dm_s =
                fix.velocity_dm_s.or(get_recent(entry.velocity_dm_s, time, VELOCITY_LIFETIME_S));
            if entry.newest_fix.is_none_or(|(newest_time, _)| newest_time <= time) {
                entry.newest_fix = Some((time, *fix));
            }
        } else if let Some((fix_time, fix)) = &mut entry.newest_fix
            && distress.is_some()
        {
            let is_revoked = distress == Some(DistressStatement::Revoked);
            let distress = combine(status.or(fix.distress.filter(|_| !is_revoked)));
            if std::mem::replace(&mut fix.distress, distress) != distress {
                (report.time, report.fix) = (*fix_time, Some(*fix));
            }
        }
        report.declaration_age_s = declaration_time.map(|time| report.time.seconds_since(time));
        report
    }

    /// Returns whether a fix of `id` has arrived within its timeout before its last message. The
    /// node holds no older one, so a root merge without its track could not create that.
    pub fn has_fix(&self, id: TransponderId) -> bool {
        self.entries.get(&id).is_some_and(|entry| {
            let age_s = entry.last_arrival.seconds_since(entry.fix_arrival);
            entry.newest_fix.is_some_and(|(_, fix)| age_s <= fix.compute_timeout_s())
        })
    }

    pub fn has_emergency_squawk(&self, id: TransponderId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.has_emergency_squawk)
    }

    /// A ship states all of it in one message, and so has no entry unless it is in distress.
    fn find_entry(
        &mut self,
        now: UnixTime,
        id: TransponderId,
        has_statement: bool,
    ) -> Option<&mut Entry> {
        if now.seconds_since(self.prune_time) > PRUNE_INTERVAL_S {
            self.prune_time = now;
            self.entries.retain(|&id, entry| {
                now.seconds_since(entry.last_arrival) <= id.get_distress_lifetime_s()
            });
        }
        let max_count = match id {
            _ if has_statement => 2 * MAX_ENTRY_COUNT,
            TransponderId::Icao(_) => MAX_ENTRY_COUNT,
            TransponderId::Mmsi(_) => 0,
        };
        let entry = match self.entries.len() < max_count {
            true => self.entries.entry(id).or_default(),
            false => self.entries.get_mut(&id)?,
        };
        entry.last_arrival = now;
        Some(entry)
    }
}
