//! What `trackmesh status` shows of the fleet state: builds, keys, settings, and who is behind.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
};

use trackmesh_fleet::join_node_ids;
use trackmesh_types::{
    Build, FleetStatus, NodeId, NodeStatus, SettingsOutcome, UnitReport, compute_settings_digest,
    find_unit_report,
};

/// The fleet state of the best informed node, and the newest report of each member.
pub struct UnitOverview<'a> {
    fleet: &'a FleetStatus,
    reports: BTreeMap<NodeId, &'a UnitReport>,
    root_ids: BTreeSet<NodeId>,
    /// The nodes whose build lacks the protocol of the fleet.
    incompatible_builds: BTreeMap<NodeId, Build>,
    /// The radars of the roster without a report.
    unreported_ids: Vec<NodeId>,
}

impl<'a> UnitOverview<'a> {
    /// `roster_status` is that of the node which runs the root merge.
    pub fn new(statuses: &[&'a NodeStatus], roster_status: Option<&NodeStatus>) -> Option<Self> {
        let fleets = statuses.iter().filter_map(|status| status.fleet.as_ref());
        let fleet = fleets.clone().max_by_key(|it| (it.state.revision, it.units.len()))?;
        let replicas = statuses.iter().filter_map(|status| status.replica.as_ref());
        let root_ids: BTreeSet<_> = replicas.flat_map(|it| it.members.iter().copied()).collect();
        let radars = roster_status.map_or(&[][..], |status| &status.radars);
        let is_listed = |id: NodeId| root_ids.contains(&id) || radars.iter().any(|it| it.id == id);
        let saved_reports = fleet.units.iter().filter(|report| is_listed(report.id));
        let reports = saved_reports.chain(fleets.clone().map(|fleet| &fleet.own_report));
        let mut reports: BTreeMap<_, _> = reports.map(|report| (report.id, report)).collect();
        reports.retain(|id, _| !fleet.state.revoked.contains(id));
        let is_known = |id: &NodeId| {
            fleet.state.revoked.contains(id)
                || reports
                    .values()
                    .any(|report| report.id == *id || report.hosted_radars.contains(id))
        };
        // Only a root has reports.
        let unreported = radars.iter().filter(|radar| !root_ids.is_empty() && !is_known(&radar.id));
        let unreported_ids = unreported.clone().map(|radar| radar.id).collect();
        // A release without a protocol range has left only its version in the roster.
        let earlier_builds = unreported
            .filter(|it| it.is_on_duty() && it.is_silent() && it.health.version == [0, 1, 0])
            .map(|it| (it.id, Build { version: it.health.version, ..Build::default() }));
        // A notice of a neighbour can be older than an upgrade, so it counts only for a silent node.
        let is_running = |id: NodeId| {
            radars.iter().any(|radar| radar.id == id && !radar.is_silent())
                || statuses.iter().any(|status| status.id == id)
        };
        let notices = fleets.flat_map(|it| &it.incompatible_units).filter(|it| !is_running(it.0));
        let builds = reports
            .values()
            .map(|report| (report.id, report.build))
            .chain(notices.copied())
            .chain(earlier_builds);
        let incompatible_builds =
            builds.filter(|it| !it.1.protocols.contains(fleet.protocol)).collect();
        Some(Self { fleet, reports, root_ids, incompatible_builds, unreported_ids })
    }

    /// Returns whether an alarm of this overview, or a revocation, explains the silence of `id`.
    pub fn explains_silence(&self, id: NodeId) -> bool {
        let host = find_unit_report(self.fleet.units.iter(), id);
        let id = host.map_or(id, |host| host.id);
        self.incompatible_builds.contains_key(&id) || self.fleet.state.revoked.contains(&id)
    }

    /// The nodes then change their keys by themselves, and not all at the same moment.
    pub fn has_group_key(&self) -> bool {
        self.fleet.state.key_change.is_some()
    }

    /// Returns `None` until the node has begun with its present settings.
    fn get_settings_outcome(&self, report: &'a UnitReport) -> Option<&'a SettingsOutcome> {
        let digest = compute_settings_digest(self.fleet.state.list_settings(report.id));
        (self.root_ids.contains(&report.id) || report.settings.digest == digest)
            .then_some(&report.settings.outcome)
    }

    pub fn list_alarms(&self) -> Vec<String> {
        let protocol = self.fleet.protocol;
        let incompatible = self.incompatible_builds.iter().map(|(&id, build)| {
            let age = if build.protocols.max < protocol { "old" } else { "new" };
            (format!("build {build} is too {age} for protocol {protocol} of the fleet"), id)
        });
        let failed = self.reports.values().filter_map(|&report| {
            let title = match self.get_settings_outcome(report)? {
                SettingsOutcome::Applied | SettingsOutcome::OnTrial => return None,
                SettingsOutcome::Reverted => "settings reverted for lack of contact".to_owned(),
                SettingsOutcome::Rejected(reason) => format!("settings rejected ({reason:?})"),
            };
            Some((title, report.id))
        });
        format_groups(incompatible.chain(failed))
    }

    pub fn write_report(&self, output: &mut impl Write) -> io::Result<()> {
        let FleetStatus { state, protocol, .. } = self.fleet;
        let finalized = if state.protocol.is_some() { "finalized" } else { "not finalized" };
        let key = state.key_change.map_or("the network key".to_owned(), |change| {
            format!("group key {} since cycle {}", change.generation, change.cycle)
        });
        writeln!(
            output,
            "Fleet revision {}: protocol {protocol} ({finalized}), {key}",
            state.revision
        )?;
        let reports = self.reports.values().copied();
        let has_unit_keys = reports.clone().any(|report| report.authority_id.is_some());
        let list_conditions = |report: &'a UnitReport| {
            let build = self.incompatible_builds.get(&report.id).unwrap_or(&report.build);
            let key = match report.authority_id {
                Some(id) => format!("keys of fleet key {id:08x}"),
                None => "no unit key".to_owned(),
            };
            let is_pending =
                matches!(self.get_settings_outcome(report), None | Some(SettingsOutcome::OnTrial));
            let titles = [
                Some(format!("build {build}")),
                has_unit_keys.then_some(key),
                (report.revision < state.revision).then(|| "behind this revision".to_owned()),
                is_pending.then(|| "settings not yet applied".to_owned()),
            ];
            titles.into_iter().flatten().map(|title| (title, report.id))
        };
        let conditions = (reports.flat_map(list_conditions))
            .chain(self.unreported_ids.iter().map(|&id| ("no report yet".to_owned(), id)))
            .chain(state.revoked.iter().map(|&id| ("revoked".to_owned(), id)));
        let settings = state.settings.iter().map(|setting| {
            format!("{} = {}", setting.describe_target(), setting.value)
                .replace(char::is_control, " ")
        });
        let mut lines = format_groups(conditions).into_iter().chain(settings);
        lines.try_for_each(|line| writeln!(output, "  {line}"))?;
        writeln!(output)
    }
}

/// Returns one line for each title, with its nodes.
fn format_groups(entries: impl Iterator<Item = (String, NodeId)>) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    entries.for_each(|(title, id)| groups.entry(title).or_default().push(id));
    groups
        .into_iter()
        .filter_map(|(title, ids)| Some(format!("{title}: {}", join_node_ids(ids)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{ProtocolRange, RadarStatus, Setting, SettingsReport};

    use super::*;

    #[test]
    fn nodes_that_are_too_old_or_behind_are_named() {
        let create_build = |minor: u8| Build {
            version: [0, minor, 0],
            protocols: ProtocolRange { min: 1, max: u16::from(minor) - 1 },
        };
        let setting = Setting {
            unit: Some(NodeId(15)),
            key: "k".into(),
            value: "1".into(),
            revision: 2,
            revert_timeout_s: 9,
            cycle: Default::default(),
        };
        let create_report = |id, minor, revision| UnitReport {
            id: NodeId(id),
            build: create_build(minor),
            revision,
            ..Default::default()
        };
        let mut units = [(11, 2, 1), (12, 3, 2), (13, 3, 2), (15, 3, 2)]
            .map(|(id, minor, revision)| create_report(id, minor, revision));
        let digest = compute_settings_digest([&setting]);
        units[3].settings = SettingsReport { digest, outcome: SettingsOutcome::Reverted };
        let mut fleet = FleetStatus {
            protocol: 2,
            own_report: create_report(1, 3, 2),
            units: units.into(),
            ..Default::default()
        };
        (fleet.state.revision, fleet.state.settings) = (2, vec![setting]);
        // Radar 13 has been upgraded again since its notice.
        fleet.incompatible_units = [12, 13].map(|id| (NodeId(id), create_build(2))).into();
        let mut radars = [(11, 9), (12, 9), (13, 0), (14, 9), (15, 0)].map(|(id, age_cycles)| {
            RadarStatus { id: NodeId(id), age_cycles, ..Default::default() }
        });
        radars[3].health.version = [0, 1, 0];
        let status: NodeStatus = serde_json::from_value(serde_json::json!({
            "id": 1, "role": "root", "version": "", "cycle": 0, "clock_offset_ms": 0, "local_track_count": 0,
            "neighbours": [], "heads": [], "counters": {}, "radars": radars, "fleet": fleet,
            "replica": { "state": "leader", "members": [1], "history_complete": true },
        }))
        .unwrap();
        let overview = UnitOverview::new(&[&status], Some(&status)).unwrap();
        let expected = [
            "build 0.1.0 (protocol 0) is too old for protocol 2 of the fleet: 14",
            "build 0.2.0 (protocol 1) is too old for protocol 2 of the fleet: 11, 12",
            "settings reverted for lack of contact: 15",
        ];
        assert_eq!(overview.list_alarms(), expected);
        assert_eq!([12, 13].map(|id| overview.explains_silence(NodeId(id))), [true, false]);
        let mut report = Vec::new();
        overview.write_report(&mut report).unwrap();
        assert!(String::from_utf8(report).unwrap().contains("behind this revision: 11\n"));
    }
}
