//! The roster: every radar from when it is first heard or declared until an operator retires it.
//!
//! A root merge lists only the radars that it has heard lately. The roster completes each picture
//! from the one before it, so the saved picture is its whole replicated state.

mod list;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trackmesh_types::{
    Cycle, NodeId, Picture, RadarCoverage, RadarHealth, RadarRecord, RadarStatus,
    SILENT_AGE_CYCLES, Scope,
};

use self::list::RadarList;
pub use self::list::apply_action;

/// The figures of a record change in every cycle, so saving them more often would cost bytes.
const RECORD_PERIOD_CYCLES: u64 = 10;

#[derive(Default)]
pub struct RosterKeeper {
    declared: Vec<NodeId>,
    /// From the last global picture that this node has built, saved or pulled.
    global: RadarList,
    /// From the last partial picture, unless a global one has followed.
    partial: Option<RadarList>,
    /// For the next global picture.
    new_records: Vec<RadarRecord>,
}

impl RosterKeeper {
    pub fn new(declared: Vec<NodeId>) -> Self {
        Self { declared, ..Self::default() }
    }

    pub fn record_picture(&mut self, picture: &Picture) {
        let list = RadarList::from_picture(picture);
        match picture.scope {
            Scope::Global => (self.global, self.partial) = (list, None),
            Scope::Partial { .. } => self.partial = Some(list),
        }
    }

    /// Turns the radars that a root merge has heard into the whole roster. On a replica, `base` is the
    /// predecessor of a global picture in the log, and otherwise the newest saved picture.
    pub fn complete_picture(&mut self, picture: &mut Picture, base: Option<&Picture>) {
        let mut list = base.map_or_else(|| self.global.clone(), RadarList::from_picture);
        if picture.scope == Scope::Global {
            // This differs from the cycle of the base if the clocks have skipped cycles.
            list.cycle = picture.previous_cycle.unwrap_or(list.cycle);
            list.records.extend(self.new_records.drain(..).map(|record| (record.id, record)));
        }
        let mut list = list.age_to(picture.cycle);
        if let Some(partial) = self.partial.clone().filter(|_| picture.scope != Scope::Global) {
            partial.age_to(picture.cycle).listed.into_values().for_each(|r| list.update_radar(r));
        }
        for &radar in &picture.radars {
            // What a merge says of a silent radar comes from an earlier picture, and may lack parts.
            if radar.age_cycles < SILENT_AGE_CYCLES || !list.contains(radar.id) {
                list.update_radar(radar);
            }
        }
        self.declared.iter().for_each(|&id| list.update_radar(RadarCoverage::create_unheard(id)));
        list.write_to_picture(picture);
        self.record_picture(picture);
    }

    /// Saves the result of `list_statuses` with the next picture, if that is due in `cycle`.
    pub fn refresh_records(
        &mut self,
        cycle: Cycle,
        list_statuses: impl FnOnce() -> Vec<RadarStatus>,
    ) {
        let lacks_record = |radar: &RadarCoverage| {
            radar.age_cycles < SILENT_AGE_CYCLES && !self.global.records.contains_key(&radar.id)
        };
        if cycle.0.is_multiple_of(RECORD_PERIOD_CYCLES)
            || self.global.listed.values().any(lacks_record)
        {
            let statuses = list_statuses();
            let heard = statuses.iter().filter(|status| is_reported(status));
            self.new_records = heard.map(RadarRecord::from_status).collect();
        }
    }

    /// Turns the statuses that a root merge has into those of the whole roster.
    pub fn complete_statuses(&self, statuses: Vec<RadarStatus>) -> Vec<RadarStatus> {
        let list = self.partial.as_ref().unwrap_or(&self.global);
        let mut statuses: BTreeMap<_, _> = statuses.into_iter().map(|s| (s.id, s)).collect();
        statuses.retain(|id, _| !list.retired.contains_key(id));
        for (&id, radar) in &list.listed {
            let age_cycles = RadarCoverage::NEVER_HEARD_AGE;
            let create_status = || RadarStatus { id, age_cycles, ..Default::default() };
            let status = statuses.entry(id).or_insert_with(create_status);
            (status.position, status.duty) = (radar.position.map(Into::into), radar.duty);
            if !is_reported(status) {
                let RadarCoverage { feed_ok, feed_fault, age_cycles, .. } = *radar;
                status.age_cycles = age_cycles;
                status.health = RadarHealth { feed_ok, feed_fault, ..status.health };
                list.records.get(&id).into_iter().for_each(|record| record.restore_status(status));
            }
        }
        statuses.into_values().collect()
    }
}

/// Returns whether the radar sent `status` to this merge, which a merge cannot restore from a picture.
fn is_reported(status: &RadarStatus) -> bool {
    status.health.version != RadarHealth::default().version
}
