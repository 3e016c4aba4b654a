//! The roster, the users and the fleet state as one replica knows them.

use serde::{Deserialize, Serialize};
use trackmesh_formats::users_json::{UserJson, list_users};
use trackmesh_node::{are_users_suspended, read_fleet_state, read_unit_reports};
use trackmesh_replication::Replica;
use trackmesh_types::{Cycle, FleetState, Instant, RadarCoverage, UnitReport};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RosterReport {
    /// The newest saved cycle of the replica.
    pub cycle: Option<Cycle>,
    pub has_majority: bool,
    pub listed: Vec<RadarCoverage>,
    pub retired: Vec<RadarCoverage>,
    pub users: Vec<UserJson>,
    #[serde(default)]
    pub are_users_suspended: bool,
    #[serde(default)]
    pub fleet_state: FleetState,
    #[serde(default)]
    pub unit_reports: Vec<UnitReport>,
}

impl RosterReport {
    pub(crate) fn from_replica(replica: &Replica, now: Instant) -> Self {
        replica.get_newest_saved().map_or_else(Self::default, |picture| Self {
            cycle: Some(picture.cycle),
            has_majority: replica.has_majority(now),
            listed: picture.radars.clone(),
            retired: picture.roster.retired.clone(),
            users: list_users(&picture.root_state.access.users),
            are_users_suspended: are_users_suspended(replica),
            fleet_state: read_fleet_state(&picture),
            unit_reports: read_unit_reports(&picture).into_values().collect(),
        })
    }
}
