//! `trackmesh status`.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    thread,
    time::Duration,
};

use tabwriter::TabWriter;
use trackmesh_client::{ClientConfig, ClientError, NodeClient};
use trackmesh_fleet::join_node_ids;
use trackmesh_formats::json::get_scope_name;
use trackmesh_types::{
    Alignment, MemberFault, MemberFaultKind, NodeStatus, RadarHealth, RadarStatus, ReplicaState,
    Scope, Shedding,
};

use super::{
    connection::ConnectionArguments,
    outcome::Outcome,
    output::write_stdout,
    roster::describe_age,
    status_keys::{compare_keys, list_key_alarms},
    status_transponders::list_transponder_alarms,
    status_units::UnitOverview,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const DISK_ALARM_DAYS: f64 = 7.0;
const MAX_CLOCK_OFFSET_MS: u32 = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the status of each node that answers as one line of JSON
    #[arg(long)]
    json: bool,
}

type Answer = (String, Result<NodeStatus, ClientError>);

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let config = arguments.connection.build_config(None)?;
    let mut answers = fetch_statuses(&config, config.base_urls.clone());
    let statuses = || answers.iter().filter_map(|(_, status)| status.as_ref().ok());
    if statuses().next().is_none() {
        let message = format!("no node answered\n  {}", list_alarms(&answers).join("\n  "));
        // A node that is down is an alarm. Any other error, such as a wrong token, is bad input.
        let is_down = |(_, status): &Answer| {
            matches!(status, Err(ClientError::Transport(_) | ClientError::Io(_)))
        };
        anyhow::ensure!(answers.iter().any(is_down), message);
        print_diagnostic!("ALARM {message}");
        return Ok(Outcome::CheckFailed);
    }
    // Only the leader knows the whole fleet, and only each replica its own disk and clock.
    let has_replica = statuses().any(|status| status.replica.is_some());
    let discovery_error = add_replica_answers(&config, &mut answers).err();
    let mut alarms = list_alarms(&answers);
    alarms.extend(discovery_error.map(|error| format!("cannot read api.replica_urls: {error}")));
    if has_replica && !answers.iter().any(|(_, status)| status.as_ref().is_ok_and(has_fleet_view)) {
        alarms.push(
            "the radars were not checked, because only the leader knows them: give the URLs of all \
             roots, or list them in api.replica_urls"
                .to_owned(),
        );
    }
    write_stdout(|output| match arguments.json {
        true => Ok(write_json(output, &answers)?),
        false => Ok(write_report(output, &answers, &alarms)?),
    })?;
    Ok(if alarms.is_empty() { Outcome::Success } else { Outcome::CheckFailed })
}

/// Returns whether the node runs a root merge. The fleet of a leader can be empty.
fn has_fleet_view(status: &NodeStatus) -> bool {
    !status.radars.is_empty()
        || status.replica.as_ref().is_some_and(|replica| replica.state == ReplicaState::Leader)
}

/// If a member is missing from `answers`, adds those of the other roots in `api.replica_urls`.
fn add_replica_answers(
    config: &ClientConfig,
    answers: &mut Vec<Answer>,
) -> Result<(), ClientError> {
    let get_id = |(_, status): &Answer| status.as_ref().ok().map(|status| status.id);
    let is_missing = |answers: &[Answer], id| answers.iter().all(|known| get_id(known) != Some(id));
    let names_missing_member = |(_, status): &&Answer| {
        let replica = status.as_ref().ok().and_then(|status| status.replica.as_ref());
        replica.is_some_and(|replica| replica.members.iter().any(|&id| is_missing(answers, id)))
    };
    let Some((url, _)) = answers.iter().find(names_missing_member) else { return Ok(()) };
    let replica_config = ClientConfig { base_urls: vec![url.clone()], ..config.clone() };
    let mut urls = NodeClient::new(&replica_config, REQUEST_TIMEOUT)?.fetch_replica_urls()?;
    urls.retain(|url| answers.iter().all(|(known_url, _)| known_url != url));
    for answer in fetch_statuses(config, urls) {
        // One root can have several URLs.
        if get_id(&answer).is_none_or(|id| is_missing(answers, id)) {
            answers.push(answer);
        }
    }
    Ok(())
}

fn fetch_statuses(config: &ClientConfig, urls: Vec<String>) -> Vec<Answer> {
    let fetch = |url: String| {
        let config = ClientConfig { base_urls: vec![url.clone()], ..config.clone() };
        (url, NodeClient::new(&config, REQUEST_TIMEOUT).and_then(|mut node| node.fetch_status()))
    };
    thread::scope(|scope| {
        let threads: Vec<_> = urls.into_iter().map(|url| scope.spawn(|| fetch(url))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a request never panics")).collect()
    })
}

fn list_alarms(answers: &[Answer]) -> Vec<String> {
    let mut alarms = Vec::new();
    for (url, status) in answers {
        match status {
            Ok(status) => alarms.extend(list_node_alarms(status)),
            Err(error) => alarms.push(format!("{url}: {error}")),
        }
    }
    let statuses = answers.iter().filter_map(|(_, status)| status.as_ref().ok());
    let radar_keys = (find_fleet_view(answers).into_iter().flat_map(|status| &status.radars))
        .filter(|radar| !radar.is_silent())
        .map(|radar| (radar.id, radar.health.key_id));
    let node_keys = statuses.clone().map(|status| (status.id, status.key_id));
    let overview = create_overview(answers);
    if !overview.as_ref().is_some_and(UnitOverview::has_group_key) {
        alarms.extend(compare_keys(radar_keys.chain(node_keys)));
        alarms.extend(compare_key_counts(statuses, find_fleet_view(answers)));
    }
    alarms.extend(overview.iter().flat_map(UnitOverview::list_alarms));
    alarms.extend(list_transponder_alarms(
        answers.iter().filter_map(|(_, status)| status.as_ref().ok()),
    ));
    let mut radars = find_fleet_view(answers).map_or(Vec::new(), |status| status.radars.clone());
    radars.retain(|radar| !overview.as_ref().is_some_and(|it| it.explains_silence(radar.id)));
    alarms.extend(list_fleet_alarms(&radars));
    alarms
}

fn create_overview(answers: &[Answer]) -> Option<UnitOverview<'_>> {
    let statuses = Vec::from_iter(answers.iter().filter_map(|(_, status)| status.as_ref().ok()));
    UnitOverview::new(&statuses, find_fleet_view(answers))
}

/// Steps 1 and 3 of a key change alter only how many keys a node has, not which it seals with.
fn compare_key_counts<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus>,
    fleet_view: Option<&NodeStatus>,
) -> Option<String> {
    let radars = (fleet_view.iter().flat_map(|status| &status.radars))
        .filter(|radar| !radar.is_silent())
        .map(|radar| (radar.id, radar.health.has_secondary_key));
    let nodes: BTreeMap<_, _> =
        radars.chain(statuses.map(|status| (status.id, status.has_secondary_key))).collect();
    let [one_key_ids, two_key_ids] = [false, true].map(|expected| {
        let group = nodes.iter().filter(|&(_, &has_secondary_key)| has_secondary_key == expected);
        join_node_ids(group.map(|(id, _)| id))
    });
    Some(format!(
        "unfinished key change, nodes with two keys: {}; with one key: {}",
        two_key_ids?,
        one_key_ids.as_deref().unwrap_or("none")
    ))
}

/// Returns the status of the leader, or else of a partition root.
fn find_fleet_view(answers: &[Answer]) -> Option<&NodeStatus> {
    (answers.iter().filter_map(|(_, status)| status.as_ref().ok()))
        .filter(|status| !status.radars.is_empty())
        .max_by_key(|status| (status.scope == Some(Scope::Global), status.radars.len()))
}

fn list_node_alarms(status: &NodeStatus) -> Vec<String> {
    let mut alarms = Vec::new();
    if status.scope != Some(Scope::Global) {
        alarms.push("reaches no root majority".to_owned());
    }
    if status.clock_offset_ms.abs() > f64::from(MAX_CLOCK_OFFSET_MS) {
        alarms.push(format!("has a clock that is off by {:.0} ms", status.clock_offset_ms));
    }
    alarms.extend(status.feed_fault.map(|fault| format!("has a failed track feed: {fault}")));
    let replica = status.replica.as_ref().filter(|replica| !replica.is_only_checking);
    match replica.map(|replica| (&replica.waiting_for, replica.state)) {
        Some((Some(reason), _)) => alarms.push(format!("is waiting: {reason}")),
        Some((None, ReplicaState::Recovering)) => alarms.push("is recovering".to_owned()),
        _ => {}
    }
    match status.replica.as_ref().map(|replica| &replica.member_faults) {
        Some(Some(faults)) => alarms.extend(faults.iter().map(describe_member_fault)),
        Some(None) => {
            alarms.push("runs an earlier release, which hides faults of replicas".to_owned())
        }
        None => {}
    }
    if let Some(epoch) = status.replica.as_ref().map(|replica| &replica.epoch)
        && let Some(other) = epoch.conflicts_with
    {
        alarms.push(format!(
            "saves in epoch {} while another history saves in epoch {other}, so two global \
             pictures exist: run `root retire` on the side to give up",
            epoch.id
        ));
    }
    let days_left = status.replica.as_ref().and_then(|replica| replica.disk_full_in_days);
    if let Some(days) = days_left.filter(|&days| days <= DISK_ALARM_DAYS) {
        alarms.push(format!(
            "will fill its disk in {days:.1} days: add space, or run `root retention`"
        ));
    }
    alarms.extend(status.replica.iter().flat_map(|replica| &replica.slow_links).map(|link| {
        format!(
            "reports that replica {} cannot keep up: it is {} s behind, and gets {} kbit/s of the \
             {} kbit/s that the pictures need from the leader to each follower",
            link.id,
            link.delay_s,
            link.delivered_bit_s / 1000,
            link.required_bit_s.div_ceil(1000)
        )
    }));
    let panic_count = status.counters.get("panics").filter(|&&count| count > 0);
    alarms.extend(panic_count.map(|count| {
        format!(
            "has discarded work after {count} panics since its start, so pictures or alarms may be \
             missing: report its log"
        )
    }));
    let lost_count = Some(status.spool.lost_picture_count).filter(|&count| count > 0);
    alarms.extend(lost_count.map(|count| {
        format!("has lost {count} partial pictures since its start, to its disk or spool_limit_mb")
    }));
    let damaged_count = Some(status.spool.damaged_count).filter(|&count| count > 0);
    alarms.extend(damaged_count.map(|count| {
        format!("has {count} damaged segments of partial pictures, which its log names")
    }));
    alarms.extend(status.frame_limits.iter().map(|limit| {
        let table = if limit.is_backbone { "backbone" } else { "radio" };
        format!(
            "loses long frames to node {}, and splits them: check the link's rate and MTU, or set \
             {table}.mtu_bytes to {} on all nodes",
            limit.id, limit.max_bytes
        )
    }));
    alarms.extend(list_key_alarms(status, |radar| radar.is_on_duty() && radar.is_silent()));
    alarms.iter().map(|alarm| format!("node {} {alarm}", status.id)).collect()
}

fn describe_member_fault(fault: &MemberFault) -> String {
    let description = match fault.kind {
        MemberFaultKind::Unreachable => "is unreachable",
        MemberFaultKind::CannotWrite => "cannot write to its disk",
        MemberFaultKind::SlowDisk => "has a slow disk",
        MemberFaultKind::Recovering => "is recovering",
        MemberFaultKind::DuplicateId => "has a duplicate ID, used by two running nodes",
        MemberFaultKind::OtherEpoch => "pins another epoch: run `root join` there",
        MemberFaultKind::ConflictingLog => {
            "has a conflicting log: run `root resize` on the side to keep"
        }
    };
    format!("reports that replica {} {description}", fault.id)
}

fn list_fleet_alarms(radars: &[RadarStatus]) -> Vec<String> {
    type Condition = fn(&RadarStatus) -> bool;
    let conditions: [(&str, Condition); 8] = [
        ("duplicate ID, used by two running nodes", |radar| radar.duplicate_id),
        ("declared radar that was never heard", |r| r.is_on_duty() && !r.was_heard()),
        ("silent radar", |r| r.is_on_duty() && r.was_heard() && r.is_silent()),
        ("failed track feed", |r| {
            r.is_on_duty() && r.was_heard() && (!r.health.feed_ok || r.health.feed_fault.is_some())
        }),
        ("misaligned radar, corrected until its sensor is repaired", |r| r.misalignment.is_some()),
        ("radar that the others contradict", |r| r.is_on_duty() && r.contradicted),
        ("radar that withholds new tracks as clutter", |r| !r.is_silent() && r.clutter_count > 0),
        ("wrong clock", |r| {
            !r.is_silent() && r.health.clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS
        }),
    ];
    let format_error = |Alignment { heading_deg, offset_m: [east_m, north_m] }| {
        format!("{heading_deg:.1}°, {east_m:.0} m east, {north_m:.0} m north")
    };
    let name_radar = |radar: &RadarStatus| {
        let suspected = radar.suspected_misalignment.map(format_error);
        let errors =
            [radar.misalignment.map(format_error), suspected.map(|e| format!("possibly {e}"))];
        let errors = Vec::from_iter(errors.into_iter().flatten()).join("; ");
        match radar.health.feed_fault {
            Some(fault) => format!("{} ({fault})", radar.id),
            None if errors.is_empty() => radar.id.to_string(),
            None => format!("{} ({errors})", radar.id),
        }
    };
    let describe = |(title, condition): (&str, Condition)| {
        let ids = radars.iter().filter(|radar| condition(radar)).map(name_radar);
        Some(format!("{title}: {}", join_node_ids(ids)?))
    };
    conditions.into_iter().filter_map(describe).collect()
}

fn describe_feed(health: &RadarHealth) -> String {
    match health.feed_fault {
        Some(fault) => format!("FAILED: {fault}"),
        None => if health.feed_ok { "ok" } else { "FAILED" }.to_owned(),
    }
}

fn write_json(mut output: impl Write, answers: &[Answer]) -> io::Result<()> {
    for status in answers.iter().filter_map(|(_, status)| status.as_ref().ok()) {
        serde_json::to_writer(&mut output, status)?;
        writeln!(output)?;
    }
    Ok(())
}

fn write_report(output: impl Write, answers: &[Answer], alarms: &[String]) -> io::Result<()> {
    let mut table = TabWriter::new(output);
    let statuses = || answers.iter().filter_map(|(url, status)| Some((url, status.as_ref().ok()?)));
    if let Some(status) = find_fleet_view(answers) {
        write_fleet(&mut table, status)?;
    }
    create_overview(answers).map_or(Ok(()), |overview| overview.write_report(&mut table))?;
    writeln!(
        table,
        "NODE\tROLE\tVERSION\tSCOPE\tCLOCK MS\tNEIGHBOURS\tCHANNEL\tSHEDS\tHOLDS\tURL"
    )?;
    for (url, status) in statuses() {
        let (role, holdings) = describe_role(status);
        writeln!(
            table,
            "{}\t{role}\t{}\t{}\t{:+.0}\t{}\t{}\t{}\t{holdings}\t{url}",
            status.id,
            status.version.escape_debug(),
            status.scope.map_or("none", get_scope_name),
            status.clock_offset_ms,
            status.neighbours.len(),
            format_args!(
                "{:.0}%, {} ms",
                100.0 * status.channel.busy_share,
                status.channel.queue_delay_ms
            ),
            describe_shedding(status.shedding),
        )?;
    }
    writeln!(table, "{}", if alarms.is_empty() { "\nNo alarms." } else { "" })?;
    alarms.iter().try_for_each(|alarm| writeln!(table, "ALARM {alarm}"))?;
    table.flush()
}

fn describe_shedding(shedding: Shedding) -> String {
    let counts = [
        (shedding.redundant_count, "redundant"),
        (shedding.skipped_count, "updates"),
        (shedding.waiting_count, "new"),
        (shedding.clutter_count, "clutter"),
        (shedding.omitted_request_count, "requests"),
    ];
    let parts = counts.iter().filter(|(count, _)| *count > 0);
    let parts: Vec<_> = parts.map(|(count, kind)| format!("{count} {kind}")).collect();
    if parts.is_empty() { "nothing".into() } else { parts.join(", ") }
}

/// Returns the role of the node, and the data that it holds in that role.
fn describe_role(status: &NodeStatus) -> (String, String) {
    let track_count = status.local_track_count;
    match (&status.replica, status.head_load) {
        (Some(replica), _) => {
            let cycles = (replica.newest_saved_cycle)
                .map_or("no cycles".to_owned(), |cycle| format!("cycles to {cycle}"));
            let gaps = match (replica.history_complete, replica.is_only_checking) {
                (true, _) => "",
                (false, true) => ", checking checksums",
                (false, false) => ", filling in history",
            };
            let holdings = format!("epoch {}, {cycles}{gaps}", replica.epoch.id);
            (format!("root {:?}", replica.state).to_lowercase(), holdings)
        }
        (None, Some(load)) => ("radar, head".into(), format!("{track_count} tracks, load {load}")),
        (None, None) => ("radar".into(), format!("{track_count} tracks")),
    }
}

fn write_fleet(table: &mut impl Write, status: &NodeStatus) -> io::Result<()> {
    writeln!(
        table,
        "RADAR\tHEARD\tVERSION\tKEY\tCLOCK MS\tFEED\tTRACKS\tUNCONFIRMED\tHEADING BIAS\t\
         RESIDUAL M\tHEAD LOAD"
    )?;
    for radar in &status.radars {
        let duty = if radar.is_on_duty() { "" } else { " off duty" };
        if !radar.was_heard() {
            writeln!(table, "{}{duty}\tnever{}", radar.id, "\t-".repeat(9))?;
            continue;
        }
        let [major, minor, patch] = radar.health.version;
        let head = status.heads.iter().find(|head| head.id == radar.id);
        writeln!(
            table,
            "{}{}{duty}\t{}\t{major}.{minor}.{patch}\t{:08x}\t{:+}\t{}\t{}\t{:.0}%\t{:+.2}°\t{:.0}\t{}",
            radar.id,
            if radar.duplicate_id { " DUPLICATE" } else { "" },
            describe_age(radar.age_cycles),
            radar.health.key_id,
            radar.health.clock_offset_ms,
            describe_feed(&radar.health),
            radar.track_count,
            radar.unconfirmed_share * 100.0,
            radar.bias.mean.heading_deg,
            radar.residual_m,
            head.map_or("-".to_owned(), |head| head.load.to_string()),
        )?;
    }
    let (radar_count, head_count) = (status.radars.len(), status.heads.len());
    writeln!(
        table,
        "{radar_count} radars and {head_count} heads, as node {} knows them\n",
        status.id
    )
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Duty, FeedFault, NodeId, RadarCoverage};

    use super::*;

    #[test]
    fn the_check_of_the_checksums_after_a_start_raises_no_alarm() {
        for is_only_checking in [false, true] {
            let replica = serde_json::json!({
                "state": "leader", "members": [1], "history_complete": false, "member_faults": [],
                "waiting_for": "the check", "is_only_checking": is_only_checking,
            });
            let mut status: NodeStatus = serde_json::from_value(serde_json::json!({
                "id": 1, "role": "root", "version": "", "cycle": 0, "clock_offset_ms": 0,
                "local_track_count": 0, "neighbours": [], "heads": [], "counters": {}, "radars": [],
                "replica": replica,
            }))
            .unwrap();
            status.scope = Some(Scope::Global);
            assert_eq!(list_node_alarms(&status).is_empty(), is_only_checking);
            status.counters.insert("panics".into(), 2);
            assert!(list_node_alarms(&status).iter().any(|alarm| alarm.contains("2 panics")));
        }
    }

    #[test]
    fn each_fault_of_a_radar_raises_an_alarm_that_names_it() {
        let mut radars = [1, 2, 3, 4, 5, 6, 7, 8].map(|id| RadarStatus {
            id: NodeId(id),
            age_cycles: 2,
            health: RadarHealth { feed_ok: true, clock_offset_ms: 900, ..Default::default() },
            ..Default::default()
        });
        radars[0].duplicate_id = true;
        radars[1].age_cycles = 3;
        radars[2].health =
            RadarHealth { feed_fault: Some(FeedFault::NoData), ..Default::default() };
        for radar in &mut radars[5..] {
            (radar.age_cycles, radar.health.feed_ok) = (RadarCoverage::NEVER_HEARD_AGE, false);
        }
        (radars[6].duty, radars[7].duty, radars[7].age_cycles) = (Duty::OffDuty, Duty::OffDuty, 9);
        radars[3].health.clock_offset_ms = i32::MIN;
        radars[4].misalignment = Some(Alignment { heading_deg: 90.0, offset_m: [2000.0, -30.0] });
        (radars[3].contradicted, radars[0].clutter_count) = (true, 1600);
        let expected = [
            "duplicate ID, used by two running nodes: 1",
            "declared radar that was never heard: 6",
            "silent radar: 2",
            "failed track feed: 3 (no data arrives)",
            "misaligned radar, corrected until its sensor is repaired: \
             5 (90.0°, 2000 m east, -30 m north)",
            "radar that the others contradict: 4",
            "radar that withholds new tracks as clutter: 1",
            "wrong clock: 4",
        ];
        assert_eq!(list_fleet_alarms(&radars), expected);
    }
}
