//! The fleet state, which an operator commits at the roots, and what each node reports of it.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Cycle, NodeId};

/// The versions of the frames and messages that this build reads and writes. Raise `max` with each
/// change that an older build cannot skip, and keep writing the old form below that version.
pub const SUPPORTED_PROTOCOLS: ProtocolRange = ProtocolRange { min: 1, max: 1 };

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtocolRange {
    pub min: u16,
    pub max: u16,
}

impl ProtocolRange {
    pub fn contains(self, protocol: u16) -> bool {
        (self.min..=self.max).contains(&protocol)
    }
}

impl fmt::Display for ProtocolRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => self.min.fmt(formatter),
            false => write!(formatter, "{} to {}", self.min, self.max),
        }
    }
}

/// A release, and the protocols that it supports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Major, minor and patch.
    pub version: [u8; 3],
    pub protocols: ProtocolRange,
}

impl Build {
    pub fn get_current() -> Self {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let version = parts.map(|part| part.parse().unwrap_or(u8::MAX));
        Self { version, protocols: SUPPORTED_PROTOCOLS }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.version;
        write!(formatter, "{major}.{minor}.{patch} (protocol {})", self.protocols)
    }
}

/// It holds no secret. The default, revision 0, is that of a fleet without any change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetState {
    pub revision: u32,
    /// The protocol that all nodes send. Until it is finalized, each sends its lowest.
    pub protocol: Option<u16>,
    /// `None` while frames are sealed with the keys of `key_file`.
    pub key_change: Option<KeyChange>,
    pub revoked: BTreeSet<NodeId>,
    /// Sorted by unit and key, so that a setting of one unit follows that of all.
    pub settings: Vec<Setting>,
    /// The last removal of each key that is not in `settings`, with an empty value.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_settings: Vec<Setting>,
    /// The two lists have the last change of each key after this cycle. `None` if the leader that has
    /// written the state records no cycles.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings_horizon: Option<Cycle>,
}

impl FleetState {
    /// Returns the settings of `unit`. Of two with one key, the later applies.
    pub fn list_settings(&self, unit: NodeId) -> impl Iterator<Item = &Setting> {
        self.settings.iter().filter(move |setting| setting.unit.is_none_or(|id| id == unit))
    }

    /// Returns the last revision that has removed a setting of `unit`, or 0.
    pub fn find_removal_revision(&self, unit: NodeId) -> u32 {
        let removals =
            self.removed_settings.iter().filter(|it| it.unit.is_none_or(|id| id == unit));
        removals.map(|removal| removal.revision).max().unwrap_or(0)
    }
}

/// The last change of the group key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// Counts from 1.
    pub generation: u32,
    pub cycle: Cycle,
    /// Nodes seal with the new key after half of this time, and refuse the old one after all of it.
    pub duration_s: u16,
}

/// Overrides one key of the configuration file of a radar.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// `None` stands for all radars.
    pub unit: Option<NodeId>,
    /// A dotted path, such as `radio.rate_mbit_s`.
    pub key: String,
    /// In TOML.
    pub value: String,
    /// The revision that has set it. A radar that has reverted a value tries a later revision of it.
    pub revision: u32,
    /// A radar reverts unless it regains contact with the roots within this time.
    pub revert_timeout_s: u16,
    /// When it was set, or 0 if unknown. Unlike revisions, cycles also increase across a restore.
    #[serde(default)]
    pub cycle: Cycle,
}

impl Setting {
    pub fn describe_target(&self) -> String {
        match self.unit {
            Some(id) => format!("{} of radar {id}", self.key),
            None => format!("{} of all radars", self.key),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FleetEdit {
    /// Locks `units` out for good, and changes the group key. Without units it does only the latter.
    ChangeKey {
        revoked_units: Vec<NodeId>,
        duration_s: u16,
        is_forced: bool,
    },
    Finalize {
        protocol: u16,
        is_forced: bool,
    },
    /// Without `units` it applies to all radars. A value of `None` removes the setting.
    Configure {
        units: Vec<NodeId>,
        values: Vec<(String, Option<String>)>,
        revert_timeout_s: u16,
    },
}

/// What a node states about itself to the roots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitReport {
    pub id: NodeId,
    pub build: Build,
    /// That of its fleet state.
    pub revision: u32,
    /// A fingerprint of the fleet key behind its unit key, or `None` without a unit key.
    pub authority_id: Option<u32>,
    pub settings: SettingsReport,
    /// The further radars that run in its process, with its build, keys and settings.
    pub hosted_radars: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsReport {
    /// Of the settings that `outcome` is about. It is 0 for none.
    pub digest: u32,
    pub outcome: SettingsOutcome,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingsOutcome {
    #[default]
    Applied,
    /// The radar runs with them, and has yet to confirm its contact with the roots.
    OnTrial,
    Reverted,
    /// They make its configuration invalid, for this reason.
    Rejected(String),
}

/// The fleet state as one node knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetStatus {
    pub state: FleetState,
    /// The protocol that this node sends, or would have to.
    pub protocol: u16,
    pub own_report: UnitReport,
    /// On a root: the last saved report of each node.
    pub units: Vec<UnitReport>,
    /// On the leader: the nodes that their neighbours hear, and whose build lacks `protocol`.
    pub incompatible_units: Vec<(NodeId, Build)>,
}

/// Returns the `SettingsReport::digest` of `settings`, by FNV-1a. It is part of the protocol.
pub fn compute_settings_digest<'a>(settings: impl IntoIterator<Item = &'a Setting>) -> u32 {
    let texts = settings.into_iter().map(|it| format!("{} {}={}\n", it.revision, it.key, it.value));
    let add_byte = |hash: u32, byte: u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    texts.collect::<String>().bytes().fold(0, add_byte)
}

/// Returns the report of the node that runs radar `id`. A host's report can be years old or forged, so
/// the radar's own outranks it.
pub fn find_unit_report<'a>(
    mut reports: impl Iterator<Item = &'a UnitReport> + Clone,
    id: NodeId,
) -> Option<&'a UnitReport> {
    (reports.clone().find(|report| report.id == id))
        .or_else(|| reports.find(|report| report.hosted_radars.contains(&id)))
}
