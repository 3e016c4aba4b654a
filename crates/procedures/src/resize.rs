//! `root resize`: retires the present epoch, and continues every saved cycle in a new one.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use anyhow::{Context, bail, ensure};
use trackmesh_replication::{AdminRequest, Command, EpochBranch, GroupStatus};
use trackmesh_types::{EpochId, ForeignReplica, MemberFaultKind, NodeId};

use crate::{
    Station,
    branch::{
        create_branch, is_epoch_starting, list_unjoined, print_instructions, start_epoch,
        verify_history, wait_for_first_cycle,
    },
    pin::{check_pin_access, check_pin_age, enter_pinned_epoch},
    requests::{
        COMMAND_TIMEOUT, DISCOVERY_TIMEOUT, POLL_INTERVAL, count_spare_voters, describe_wait,
        fetch_status, is_heard, join_ids, list_voters, repeat_request, request_status,
    },
    station::open_epochs,
};

/// An operator runs `root join` on the other stations within this time.
const JOIN_TIMEOUT: Duration = Duration::from_secs(1800);

struct Resize<'a> {
    station: &'a dyn Station,
    branch: EpochBranch,
    /// The other epochs that are known not to continue the present one.
    unrelated_epochs: Vec<EpochId>,
    /// The sealed segments that `verify_new_segments` has found intact.
    verified_paths: RefCell<BTreeSet<String>>,
}

pub fn resize_tier(station: &dyn Station, members: &[NodeId]) -> anyhow::Result<()> {
    let (status, has_restarted) = enter_pinned_epoch(station)?;
    let epoch = &status.replica.epoch;
    let branch = create_branch(station, &epoch.foreign_replicas, members.iter().copied())?;
    let is_begun = is_epoch_starting(&status)
        || (status.has_saved_in_epoch && (has_restarted || lacks_only_joins(&status)));
    if is_begun && status.replica.members == branch.members {
        print_instructions(station, &status, &EpochBranch { id: epoch.id, ..branch })?;
        return wait_for_first_cycle(station);
    }
    ensure!(
        epoch.is_retired || status.replica.leader.is_some(),
        "nothing was changed, because there is no leader: {}. If a majority is lost, run `root \
         recover`",
        describe_wait(station, &status)
    );
    if branch.members.len() > 1 {
        station.check_links()?;
    }
    check_pin_age(station)?;
    check_pin_access(station)?;
    let mut unrelated_epochs = station.read_pin()?.unwrap_or_default().earlier_epochs;
    if !epoch.is_retired {
        unrelated_epochs.extend(epoch.foreign_replicas.iter().filter(has_log).map(|it| it.epoch));
    }
    Resize { station, branch, unrelated_epochs, verified_paths: RefCell::default() }
        .run_steps(status)
}

/// Returns whether a resize to the present members has left only `root join` to do. A conflicting log
/// needs a further epoch.
fn lacks_only_joins(status: &GroupStatus) -> bool {
    let replica = &status.replica;
    let has_fault = |kind| replica.member_faults.iter().flatten().any(|fault| fault.kind == kind);
    replica.leader.is_some()
        && !replica.epoch.is_retired
        && has_fault(MemberFaultKind::OtherEpoch)
        && !has_fault(MemberFaultKind::ConflictingLog)
}

fn has_log(other: &&ForeignReplica) -> bool {
    other.is_saving || other.newest_saved_cycle.is_some()
}

impl Resize<'_> {
    fn run_steps(mut self, status: GroupStatus) -> anyhow::Result<()> {
        let station = self.station;
        if status.replica.epoch.is_retired {
            self.wait_for_former_members()?;
        }
        let status = self.wait_for_history().context("the resize has not begun")?;
        self.verify_new_segments(&status).context("nothing was changed")?;
        // The verification can take minutes.
        let status = fetch_status(station)?;
        if !status.replica.epoch.is_retired && self.needs_early_retirement(&status)? {
            self.retire_epoch(|_| true)?;
        }
        self.wait_for_joins()?;
        self.retire_epoch(|status| list_unjoined(station, status, &self.branch).1 == 0)?;
        let status = self
            .prepare_branch()
            .context("the present epoch is retired, and the new one has not begun")?;
        let heard = status.replica.epoch.foreign_replicas.iter();
        let heard_cycles = heard.filter_map(|other| other.newest_saved_cycle);
        self.branch.min_cycle = heard_cycles.fold(self.branch.min_cycle, Ord::max);
        start_epoch(station, &status, &self.branch)?;
        print_instructions(station, &status, &self.branch)?;
        wait_for_first_cycle(station)
    }

    /// Verifies the segments that were sealed or fetched since the previous call.
    fn verify_new_segments(&self, status: &GroupStatus) -> anyhow::Result<()> {
        verify_history(self.station, status, &self.branch, &mut self.verified_paths.borrow_mut())
    }

    /// Returns the replicas from which this one must first fetch history. A member of the new epoch
    /// brings its own copy when it joins, so an absent one is not awaited.
    fn list_awaited_sources(&self, status: &GroupStatus) -> Vec<NodeId> {
        let is_awaited =
            |id: &NodeId| status.reachable.contains(id) || !self.branch.members.contains(id);
        status.history_sources.iter().flatten().copied().filter(is_awaited).collect()
    }

    /// Returns whether the replica follows the log, and holds all history that it can obtain.
    fn has_history(&self, status: &GroupStatus) -> bool {
        let replica = &status.replica;
        let is_current = replica.epoch.is_retired
            || (replica.leader.is_some()
                && (replica.history_complete || status.history_sources.is_some()));
        is_current && self.list_awaited_sources(status).is_empty()
    }

    fn wait_for_history(&self) -> anyhow::Result<GroupStatus> {
        let (station, mut absent) = (self.station, Vec::new());
        let status = fetch_status(station)?;
        self.check_successors(&status)?;
        if self.has_history(&status) {
            return Ok(status);
        }
        // A replica that has restarted in a retired epoch may never vote again.
        let request = match status.replica.epoch.is_retired {
            true => AdminRequest::FetchHistory,
            false => AdminRequest::GetStatus,
        };
        let result = repeat_request(station, &request, |status| {
            absent = self.list_awaited_sources(status);
            absent.retain(|id| !status.reachable.contains(id));
            self.has_history(status)
        });
        result.with_context(|| match absent.is_empty() {
            true => "this replica lacks history; repeat the command when it has it".to_owned(),
            false => format!(
                "replicas {} may hold history that this one lacks. Reconnect them, or run the \
                 command on another member. To give that history up, run `root retire` and `root \
                 recover`",
                join_ids(&absent)
            ),
        })
    }

    /// Fails if a replica is heard whose epoch may continue the retired one, or if another station
    /// has retired that, and may be about to.
    fn check_successors(&self, status: &GroupStatus) -> anyhow::Result<()> {
        let (replica, epoch) = (&status.replica, &status.replica.epoch);
        let is_successor = |other: &&ForeignReplica| {
            !self.unrelated_epochs.contains(&other.epoch)
                && (other.is_saving || other.newest_saved_cycle >= replica.newest_saved_cycle)
        };
        match epoch.foreign_replicas.iter().filter(has_log).find(is_successor) {
            Some(ForeignReplica { id, epoch: successor, .. }) if epoch.is_retired => bail!(
                "epoch {} is retired, and replica {id} continues in epoch {successor}. If this \
                 station is a member of that, run `root join --epoch {successor}` here, and \
                 otherwise `root resize` there",
                epoch.id
            ),
            _ => match status.retirer.filter(|&id| id != self.station.get_id()) {
                Some(retirer) => bail!(
                    "epoch {} is retired, and replica {retirer}, whose command did that, may have \
                     continued it. Run `root resize` there. If that station is lost, run `root recover`",
                    epoch.id
                ),
                None => Ok(()),
            },
        }
    }

    /// Fails if a member of the retired epoch that is not heard may have continued it. None has if
    /// the resize of this station has retired it.
    fn wait_for_former_members(&self) -> anyhow::Result<()> {
        let station = self.station;
        let list_unheard = |status: &GroupStatus| -> Vec<NodeId> {
            let members = status.replica.members.iter().copied();
            members.filter(|&id| !is_heard(station, status, id)).collect()
        };
        let deadline = station.read_monotonic_clock() + DISCOVERY_TIMEOUT;
        let status = repeat_request(station, &AdminRequest::GetStatus, |status| {
            list_unheard(status).is_empty() || station.read_monotonic_clock() >= deadline
        })?;
        self.check_successors(&status)?;
        let (epoch, unheard) = (status.replica.epoch.id, list_unheard(&status));
        ensure!(
            unheard.is_empty() || open_epochs(station).has_resize_mark(epoch)?,
            "epoch {epoch} is retired, and replicas {}, which are not heard, may have continued it. \
             Repeat the command where it was first run. If that station is lost, run `root recover`",
            join_ids(&unheard)
        );
        Ok(())
    }

    /// Returns whether the joins that the new epoch needs would end the majority that has to commit
    /// the retirement. Fails if too few of the new members run to join at all.
    fn needs_early_retirement(&self, status: &GroupStatus) -> anyhow::Result<bool> {
        let station = self.station;
        let (unjoined, needed_count) = list_unjoined(station, status, &self.branch);
        let voters = list_voters(station, status);
        let (heard, unheard): (Vec<NodeId>, Vec<NodeId>) =
            unjoined.iter().partition(|&&id| is_heard(station, status, id));
        // A new station may be yet to start.
        let new_count = unheard.iter().filter(|id| !status.replica.members.contains(id)).count();
        let voter_count = heard.iter().filter(|id| voters.contains(id)).count();
        let free_count = new_count + heard.len() - voter_count
            + voter_count.min(count_spare_voters(station, status));
        ensure!(
            free_count >= needed_count || heard.len() >= needed_count,
            "nothing was changed: without replicas {}, which are not heard, the new epoch has no \
             majority",
            join_ids(&unheard)
        );
        Ok(free_count < needed_count)
    }

    fn wait_for_joins(&self) -> anyhow::Result<()> {
        let station = self.station;
        let mut status = fetch_status(station)?;
        let (unjoined, needed_count) = list_unjoined(station, &status, &self.branch);
        if needed_count == 0 {
            return Ok(());
        }
        let state = match status.replica.epoch.is_retired {
            true => "Waiting, and the present epoch is retired, so nothing is saved meanwhile",
            false => "Waiting",
        };
        station.print_line(&format!(
            "{state}. On only {needed_count} of the replicas {}, first those without a vote, run: \
             trackmesh root join --epoch {}",
            join_ids(&unjoined),
            self.branch.id
        ))?;
        let start_time = station.read_monotonic_clock();
        let mut warning_time = Some(start_time + DISCOVERY_TIMEOUT);
        while let (mut unjoined, 1..) = list_unjoined(station, &status, &self.branch) {
            let now = station.read_monotonic_clock();
            ensure!(
                now - start_time < JOIN_TIMEOUT,
                "too few replicas have joined in {JOIN_TIMEOUT:?}"
            );
            self.check_successors(&status)?;
            unjoined.retain(|&id| !is_heard(station, &status, id));
            if warning_time.take_if(|time| now >= *time).is_some() && !unjoined.is_empty() {
                station.print_diagnostic(&format!(
                    "warning: replicas {} are not heard. Start them, and send this one SIGHUP if \
                     backbone.addresses has changed",
                    join_ids(&unjoined)
                ));
            }
            station.sleep(POLL_INTERVAL);
            status = fetch_status(station)?;
        }
        Ok(())
    }

    /// Submits the retirement only right after a status that has all history and satisfies `is_ready`.
    fn retire_epoch(&self, is_ready: impl Fn(&GroupStatus) -> bool) -> anyhow::Result<()> {
        let station = self.station;
        let deadline = station.read_monotonic_clock() + COMMAND_TIMEOUT;
        let mut is_marked = false;
        loop {
            let status = fetch_status(station)?;
            if status.replica.epoch.is_retired {
                // This request has the replica sync the commit of the retirement.
                return request_status(station, &AdminRequest::Submit(Command::Retire)).map(drop);
            } else if !self.has_history(&status) || !is_ready(&status) {
            } else if is_marked {
                request_status(station, &AdminRequest::Submit(Command::Retire))?;
            } else {
                open_epochs(station).verify_log(status.replica.epoch.id).context(
                    "the resize has not begun; repeat it in two minutes, or on another member",
                )?;
                // After `verify_log`, so that a damaged log that is sealed meanwhile fails one of them.
                self.verify_new_segments(&status).context("the resize has not begun")?;
                station.mark_resize()?;
                is_marked = true;
                continue;
            }
            ensure!(
                station.read_monotonic_clock() < deadline,
                "the retirement of the present epoch is not confirmed after {COMMAND_TIMEOUT:?}: {}. \
                 Repeat the command once there is a leader",
                describe_wait(station, &status)
            );
            station.sleep(POLL_INTERVAL);
        }
    }

    /// Returns the status on which the new epoch can begin.
    fn prepare_branch(&self) -> anyhow::Result<GroupStatus> {
        self.wait_for_history()?;
        let status = repeat_request(self.station, &AdminRequest::PrepareBranch, |status| {
            status.is_command_complete && self.has_history(status)
        })?;
        self.check_successors(&status)?;
        self.verify_new_segments(&status)?;
        Ok(status)
    }
}
