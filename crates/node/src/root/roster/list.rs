//! The pure steps from the radars of one picture to those of the next.

use std::collections::BTreeMap;

use trackmesh_types::{
    Cycle, NodeId, Picture, RadarCoverage, RadarRecord, Roster, RosterAction, SILENT_AGE_CYCLES,
};

/// All that one picture holds about radars.
#[derive(Clone, Debug, Default)]
pub struct RadarList {
    pub cycle: Cycle,
    pub listed: BTreeMap<NodeId, RadarCoverage>,
    pub retired: BTreeMap<NodeId, RadarCoverage>,
    pub records: BTreeMap<NodeId, RadarRecord>,
}

impl RadarList {
    pub fn from_picture(picture: &Picture) -> Self {
        let index_radars =
            |radars: &[RadarCoverage]| radars.iter().map(|radar| (radar.id, *radar)).collect();
        Self {
            cycle: picture.cycle,
            listed: index_radars(&picture.radars),
            retired: index_radars(&picture.roster.retired),
            records: picture.roster.records.iter().map(|record| (record.id, *record)).collect(),
        }
    }

    pub fn write_to_picture(self, picture: &mut Picture) {
        picture.radars = self.listed.into_values().collect();
        picture.roster = Roster {
            retired: self.retired.into_values().collect(),
            records: self.records.into_values().collect(),
        };
    }

    /// Returns this list as of `cycle`, if no radar was heard since.
    pub fn age_to(mut self, cycle: Cycle) -> Self {
        // At least one cycle, so that no radar is watching only because an earlier list said so.
        let elapsed_cycles = u32::try_from(cycle.cycles_since(self.cycle).max(1));
        let max_age_cycles = RadarCoverage::NEVER_HEARD_AGE - 1;
        for radar in self.listed.values_mut().chain(self.retired.values_mut()) {
            let age_cycles = radar.age_cycles.saturating_add(elapsed_cycles.unwrap_or(u32::MAX));
            radar.age_cycles = age_cycles.min(max_age_cycles).max(radar.age_cycles);
        }
        Self { cycle, ..self }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.listed.contains_key(&id) || self.retired.contains_key(&id)
    }

    /// Takes in `heard` if it is newer than what this list has. A retired radar returns only if it
    /// is running, because its tracks are then in the picture.
    pub fn update_radar(&mut self, heard: RadarCoverage) {
        if heard.age_cycles < SILENT_AGE_CYCLES {
            self.listed.extend(self.retired.remove_entry(&heard.id));
        } else if self.retired.contains_key(&heard.id) {
            return;
        }
        let known = self.listed.entry(heard.id).or_insert(heard);
        if heard.age_cycles < known.age_cycles {
            // A radar that starts without a feed does not know its position, which the roster may.
            let RadarCoverage {
                position,
                range_m,
                domains,
                has_barometric_altitude,
                has_unit_track,
                ..
            } = if heard.position.is_some() { heard } else { *known };
            *known = RadarCoverage {
                position,
                range_m,
                domains,
                has_barometric_altitude,
                has_unit_track,
                duty: known.duty,
                ..heard
            };
        }
    }

    /// `gap_cycles` is the number of cycles without a picture just before this list.
    fn apply_action(
        &mut self,
        action: RosterAction,
        id: NodeId,
        gap_cycles: u64,
    ) -> Result<(), String> {
        if !self.contains(id) {
            return Err(format!("radar {id} is not in the roster"));
        }
        match (action, self.listed.get_mut(&id)) {
            (RosterAction::SetDuty(duty), Some(radar)) => radar.duty = duty,
            (RosterAction::SetDuty(_), None) => {
                return Err(format!("radar {id} is retired; reinstate it first"));
            }
            (RosterAction::Retire, Some(radar)) if radar.age_cycles < SILENT_AGE_CYCLES => {
                return Err(format!("radar {id} is running; stop it first, or mark it off duty"));
            }
            (RosterAction::Retire, Some(radar))
                if u64::from(radar.age_cycles - SILENT_AGE_CYCLES) < gap_cycles =>
            {
                return Err(format!(
                    "radar {id} was running until an outage of the roots; try again"
                ));
            }
            (RosterAction::Retire, _) => self.retired.extend(self.listed.remove_entry(&id)),
            (RosterAction::Reinstate, _) => self.listed.extend(self.retired.remove_entry(&id)),
        }
        Ok(())
    }
}

/// Applies `action` to all of `radars`, or to none and returns the reason.
pub fn apply_action(
    picture: &mut Picture,
    action: RosterAction,
    radars: &[NodeId],
) -> Result<(), String> {
    let mut list = RadarList::from_picture(picture);
    let gap_cycles =
        picture.previous_cycle.map_or(0, |cycle| picture.cycle.cycles_since(cycle + 1));
    radars.iter().try_for_each(|&id| list.apply_action(action, id, gap_cycles))?;
    list.write_to_picture(picture);
    Ok(())
}
