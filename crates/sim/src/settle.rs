//! Heals the faults after the scenario, waits for the replicas, and reads their archives back.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use trackmesh_archive::ArchiveReader;
use trackmesh_types::{Cycle, ReplicaState, Role};
use trackmesh_verify::recording::{Entry, PictureDigest, PictureLog};

use crate::simulation::Simulation;

/// The clients stay for this long, to receive the pictures of the last cycles.
const CLIENT_GRACE: Duration = Duration::from_millis(3900);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    pub(crate) fn heal_and_settle(&mut self) -> anyhow::Result<()> {
        self.log_entry(Entry::RunEnded)?;
        (0..self.faults.len()).try_for_each(|index| self.end_fault(index))?;
        self.run_until(self.now + CLIENT_GRACE)?;
        let entries = self.clients.stop_clients(|_| true);
        entries.into_iter().try_for_each(|entry| self.log_entry(entry))?;

        let deadline = self.now + SETTLE_TIMEOUT;
        while let Some(problem) = self.find_unsettled_replica() {
            if self.now >= deadline {
                self.outcome.problems.push(format!("{SETTLE_TIMEOUT:?} after healing, {problem}"));
                break;
            }
            self.run_until(self.now + SETTLE_POLL_INTERVAL)?;
        }
        self.read_back_archives()?;
        self.log_bias_estimates()
    }

    fn find_unsettled_replica(&self) -> Option<String> {
        let last_cycle = self.clients.global_cycles.last().copied();
        // A replica that has crashed will not settle, and is reported as a crash.
        let roots = self.scheduler.get_hosts().iter().filter(|host| host.spec.role == Role::Root);
        roots.filter_map(|host| host.get_status(self.now)).find_map(|status| {
            let replica = status.replica?;
            let is_settled = replica.state != ReplicaState::Recovering
                && replica.history_complete
                && replica.newest_saved_cycle >= last_cycle;
            (!is_settled).then(|| format!("replica {} has not caught up: {replica:?}", status.id))
        })
    }

    fn read_back_archives(&mut self) -> anyhow::Result<()> {
        let archives: Vec<_> = (self.scheduler.get_hosts().iter())
            .filter_map(|host| Some((host.spec.id, host.disk.as_ref()?.reader.clone()?)))
            .collect();
        let mut cycles = self.clients.global_cycles.clone();
        // The views of the clients on radars are compared with every saved cycle.
        if let Some(((_, reader), (&first, &last))) = (archives.first())
            .zip(cycles.first().zip(cycles.last()))
            .filter(|_| !self.environment.scenario.radar_clients.is_empty())
        {
            let mut log = PictureLog::create(&self.run_directory, "saved")?;
            let max_count = 2 * self.environment.scenario.duration_s as usize;
            for cycle in (first.0..=last.0).take(max_count).map(Cycle).chain(cycles.clone()) {
                let Ok(Some(picture)) = reader.read_picture(cycle) else { continue };
                let picture = picture.to_client_picture();
                log.store(&picture, PictureDigest::compute(&picture))?;
                cycles.insert(cycle);
            }
        }
        let cycles = &cycles;
        let read_archive = |(_, reader): &(_, ArchiveReader)| -> Vec<_> {
            let read_digests = |&cycle| {
                let picture = reader.read_picture(cycle).ok().flatten()?;
                Some((
                    PictureDigest::compute(&picture.to_client_picture()),
                    picture.control_state.clone(),
                ))
            };
            cycles.iter().map(read_digests).collect()
        };
        let read_backs: Vec<_> = archives.par_iter().map(read_archive).collect();
        let mut entries = Vec::new();
        // No client gets the control state, so the checker cannot compare it.
        let mut control_states = BTreeMap::new();
        for ((node, reader), read_backs) in archives.iter().zip(read_backs) {
            for (&cycle, read_back) in cycles.iter().zip(read_backs) {
                let digest = read_back.as_ref().map(|&(digest, _)| digest);
                entries.push(Entry::ReadBack { node: *node, cycle, digest });
                if let Some((digest, state)) = read_back
                    && *control_states.entry(digest).or_insert_with(|| state.clone()) != state
                {
                    let problem =
                        format!("replica {node} has another control state in cycle {cycle}");
                    self.outcome.problems.push(problem);
                }
            }
            let bytes = reader.get_statistics().byte_count;
            entries.push(Entry::ArchiveSize { node: *node, bytes });
        }
        entries.into_iter().try_for_each(|entry| self.log_entry(entry))
    }

    fn log_bias_estimates(&mut self) -> anyhow::Result<()> {
        let roots = self.scheduler.get_hosts().iter().filter(|host| host.spec.role == Role::Root);
        let leader = roots.filter_map(|host| host.get_status(self.now)).find(|status| {
            status.replica.as_ref().is_some_and(|r| r.state == ReplicaState::Leader)
        });
        (leader.into_iter().flat_map(|status| status.radars)).try_for_each(|radar| {
            self.log_entry(Entry::BiasEstimate {
                radar: radar.id,
                mean: radar.bias.mean,
                sigma: radar.bias.sigma,
            })
        })
    }
}
