//! The behaviour that an alarm zone can report in place of an entry. `docs/alerts.md` has the rules.

use serde::{Deserialize, Serialize};

use crate::TransponderId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    ClosestApproach,
    Loitering,
    Rendezvous,
    GoingDark,
    FalsePosition,
    Dwell,
    WatchList,
}

impl AlertKind {
    pub const ALL: [Self; 7] = [
        Self::ClosestApproach,
        Self::Loitering,
        Self::Rendezvous,
        Self::GoingDark,
        Self::FalsePosition,
        Self::Dwell,
        Self::WatchList,
    ];

    /// Returns the name that clients read.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::ClosestApproach => "closest_approach",
            Self::Loitering => "loitering",
            Self::Rendezvous => "rendezvous",
            Self::GoingDark => "going_dark",
            Self::FalsePosition => "false_position",
            Self::Dwell => "dwell",
            Self::WatchList => "watch_list",
        }
    }
}

/// A limit that `kind` does not have is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AlertRule {
    pub kind: AlertKind,
    pub distance_m: Option<u32>,
    /// How long the behaviour lasts. For a closest approach, how far ahead it is predicted.
    pub duration_s: Option<u32>,
    /// Those of a watch list.
    pub addresses: Vec<TransponderId>,
}

impl AlertRule {
    /// Vessels that are slower, or that close more slowly, come near each other on purpose.
    pub const MIN_APPROACH_SPEED_MPS: f64 = 2.5;
    pub const MAX_RENDEZVOUS_SPEED_MPS: f64 = 1.5;
    /// A faster track is no vessel, and is in no pair.
    pub const MAX_VESSEL_SPEED_MPS: f64 = 50.0;
    const MAX_DISTANCE_M: u32 = 20_000;
    const MAX_DURATION_S: u32 = 86_400;
    const MAX_PREDICTION_S: u32 = 1800;
    const MAX_ADDRESS_COUNT: usize = 1000;

    /// Returns the rule with the default limits, and no address.
    pub fn new(kind: AlertKind) -> Self {
        let (distance_m, duration_s) = match kind {
            AlertKind::ClosestApproach => (Some(30), Some(30)),
            AlertKind::Loitering => (Some(1000), Some(1800)),
            AlertKind::Rendezvous => (Some(50), Some(900)),
            AlertKind::GoingDark => (None, Some(300)),
            AlertKind::FalsePosition => (None, Some(120)),
            AlertKind::Dwell => (None, Some(1800)),
            AlertKind::WatchList => (None, None),
        };
        Self { kind, distance_m, duration_s, addresses: Vec::new() }
    }

    pub fn validate(&self) -> Result<(), String> {
        let (default, kind_name) = (Self::new(self.kind), self.kind.get_name());
        let max_duration_s = match self.kind {
            AlertKind::ClosestApproach => Self::MAX_PREDICTION_S,
            _ => Self::MAX_DURATION_S,
        };
        for (name, value, default, max) in [
            ("distance_m", self.distance_m, default.distance_m, Self::MAX_DISTANCE_M),
            ("duration_s", self.duration_s, default.duration_s, max_duration_s),
        ] {
            match (value, default) {
                (Some(_), None) => return Err(format!("{kind_name} takes no {name}")),
                (_, Some(_)) if !(1..=max).contains(&value.unwrap_or(0)) => {
                    return Err(format!("{name} of {kind_name} is not in 1..={max}"));
                }
                _ => {}
            }
        }
        match (self.kind, self.addresses.len()) {
            (AlertKind::WatchList, 1..=Self::MAX_ADDRESS_COUNT) => Ok(()),
            (AlertKind::WatchList, count) => Err(format!(
                "addresses has {count} entries; expected 1 to {}",
                Self::MAX_ADDRESS_COUNT
            )),
            (_, 0) => Ok(()),
            _ => Err(format!("{kind_name} takes no addresses")),
        }
    }
}
