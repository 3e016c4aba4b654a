//! The roster and the users as one replica knows them.

use serde::{Deserialize, Serialize};
use trackmesh_formats::users_json::{UserJson, list_users};
use trackmesh_replication::Replica;
use trackmesh_types::{Cycle, Instant, RadarCoverage};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RosterReport {
    /// The newest saved cycle of the replica.
    pub cycle: Option<Cycle>,
    pub has_majority: bool,
    pub listed: Vec<RadarCoverage>,
    pub retired: Vec<RadarCoverage>,
    pub users: Vec<UserJson>,
}

impl RosterReport {
    pub(crate) fn from_replica(replica: &Replica, now: Instant) -> Self {
        replica.get_newest_saved().map_or_else(Self::default, |picture| Self {
            cycle: Some(picture.cycle),
            has_majority: replica.has_majority(now),
            listed: picture.radars.clone(),
            retired: picture.roster.retired.clone(),
            users: list_users(&picture.root_state.access.users),
        })
    }
}
