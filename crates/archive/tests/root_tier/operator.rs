//! The steps of an operator's procedures, on a `Cluster`.

use std::sync::Arc;

use trackmesh_archive::{
    ArchiveReader, FileSystem, MemoryFileSystem, back_up_archive, restore_archive,
};
use trackmesh_replication::{AdminRequest, AdminResponse, Command};
use trackmesh_types::{Cycle, NodeId, Picture};

use crate::cluster::{Cluster, Network, millis, seconds};

/// Enough for five members and one that replaces another.
pub const STATION_COUNT: usize = 6;
/// On a radio, each lost request for history delays the refill by 100 s.
const TIMEOUT_S: u64 = 900;

pub fn read_all_pictures(reader: &ArchiveReader) -> Vec<Arc<Picture>> {
    reader.iterate_pictures(Cycle(0), Cycle(u64::MAX)).map(Result::unwrap).collect()
}

pub fn list_node_ids(indexes: &[usize]) -> Vec<NodeId> {
    indexes.iter().map(|&index| NodeId(index as u16)).collect()
}

impl Cluster {
    /// Returns a cluster that has run for 5 s after `root init` on the stations at `indexes`.
    pub fn initialize_tier(indexes: &[usize], network: Network, seed: u64) -> Self {
        let mut cluster = Self::new_stopped(STATION_COUNT, network, seed);
        cluster.members = list_node_ids(indexes);
        indexes.iter().for_each(|&index| cluster.create_station(index));
        cluster.power_cycle(indexes);
        cluster.run_for(seconds(5));
        cluster
    }

    pub fn power_cycle(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.kill_station(index));
        indexes.iter().for_each(|&index| self.restart_station(index));
    }

    /// Starts a station whose configuration names `configured` in place of `members`.
    pub fn start_with_configuration(&mut self, index: usize, configured: &[usize]) {
        let members = std::mem::replace(&mut self.members, list_node_ids(configured));
        self.power_cycle(&[index]);
        self.members = members;
    }

    pub fn create_backup(&self, index: usize) -> MemoryFileSystem {
        let (source, backup) = (&self.stations[index].drive.file_system, MemoryFileSystem::new());
        back_up_archive(Arc::new(source.clone()), Arc::new(backup.clone())).unwrap();
        backup
    }

    /// Leaves the station stopped.
    pub fn erase_disk(&mut self, index: usize) {
        self.kill_station(index);
        self.stations[index].drive.file_system = MemoryFileSystem::new();
    }

    /// Leaves the station stopped.
    pub fn restore_backup(&mut self, index: usize, backup: &MemoryFileSystem) {
        self.erase_disk(index);
        let destination = self.stations[index].drive.file_system.clone();
        let run_restore =
            || restore_archive(Arc::new(backup.clone()), Arc::new(destination.clone())).unwrap();
        if run_restore().is_restore_pending {
            run_restore();
        }
        let statistics = ArchiveReader::open(Arc::new(backup.clone())).unwrap().get_statistics();
        self.record_restored_cycle(index, statistics.newest_cycle.unwrap_or_default());
    }

    /// Erases every disk, restores `backup` on a majority of `indexes`, and starts all of those.
    pub fn restore_after_total_loss(&mut self, indexes: &[usize], backup: &MemoryFileSystem) {
        (0..self.stations.len()).for_each(|index| self.erase_disk(index));
        indexes[..=indexes.len() / 2].iter().for_each(|&index| self.restore_backup(index, backup));
        self.reset_saved(&ArchiveReader::open(Arc::new(backup.clone())).unwrap());
        self.members = list_node_ids(indexes);
        self.run_for(seconds(2));
        self.power_cycle(indexes);
    }

    /// Expects the cycles of `reader` from now on, and no other earlier ones.
    pub fn reset_saved(&mut self, reader: &ArchiveReader) {
        let pictures = read_all_pictures(reader).into_iter();
        self.saved = pictures.map(|picture| (picture.cycle, (self.now, picture))).collect();
    }

    #[track_caller]
    pub fn force_recovery(&mut self, index: usize) {
        let response = self.send_admin_request(index, AdminRequest::ForceRecovery);
        assert!(matches!(response, AdminResponse::Accepted(_)), "{response:?}");
    }

    /// Starts station `new` on its present disk, and repeats `root replace` on the leader.
    #[track_caller]
    pub fn replace_member(&mut self, old: Option<usize>, new: usize) {
        let (old, new_id) = (old.map(|old| NodeId(old as u16)), NodeId(new as u16));
        let kept = self.members.iter().filter(|&&member| Some(member) != old);
        let mut indexes: Vec<usize> = kept.map(|member| member.0.into()).chain([new]).collect();
        indexes.sort_unstable();
        self.start_with_configuration(new, &indexes);
        for _ in 0..TIMEOUT_S * 4 {
            if let Some(leader) = self.find_leader() {
                if self.get_status(new).history_complete {
                    self.members = list_node_ids(&indexes);
                    return self.expect_one_history(&indexes);
                }
                let command = Command::ReplaceMember { old, new: new_id };
                self.send_admin_request(leader, AdminRequest::Submit(command));
            }
            self.run_for(millis(250));
        }
        panic!("station {new} did not become a member: {}", self.describe_stations());
    }

    /// Like `expect_convergence`, and no station holds a picture that another lacks.
    #[track_caller]
    pub fn expect_one_history(&mut self, indexes: &[usize]) {
        self.expect_convergence(indexes, seconds(TIMEOUT_S));
        let read_history =
            |&i: &usize| read_all_pictures(self.stations[i].reader.as_ref().unwrap());
        let mut histories: Vec<_> = indexes.iter().map(read_history).collect();
        histories.sort_by_key(Vec::len);
        assert!(histories.is_sorted_by(|a, b| b.starts_with(a)), "the histories differ");
    }

    pub fn count_abandoned_archives(&self, index: usize) -> usize {
        self.stations[index].drive.file_system.list_directory("abandoned").unwrap().len()
    }

    #[track_caller]
    pub fn expect_wait(&self, index: usize, text: &str) {
        let status = self.get_status(index);
        let has_text = status.waiting_for.as_ref().is_some_and(|wait| wait.contains(text));
        assert!(has_text && !status.history_complete && status.leader.is_none(), "{status:?}");
    }
}
