//! The steps of an operator's procedures, on a `Cluster`.

use std::sync::Arc;

use rand::Rng;
use trackmesh_archive::{
    ArchiveReader, FileSystem, MemoryFileSystem, StoredEpochs, back_up_epochs, restore_epochs,
};
use trackmesh_replication::{AdminRequest, AdminResponse, Command, EpochBranch};
use trackmesh_types::{Cycle, EpochId, NodeId, Picture};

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

pub fn share_disk(disk: &MemoryFileSystem) -> Arc<dyn FileSystem> {
    Arc::new(disk.clone())
}

/// Returns each epoch of `disk` with its newest cycle, by that cycle.
fn list_newest_cycles(disk: &MemoryFileSystem) -> Vec<(Option<Cycle>, EpochId)> {
    let stored = StoredEpochs::new(share_disk(disk));
    let read_cycle =
        |epoch| (stored.open_epoch(epoch).unwrap().unwrap().get_statistics().newest_cycle, epoch);
    let mut cycles: Vec<_> = stored.list_epochs().unwrap().into_iter().map(read_cycle).collect();
    cycles.sort_unstable();
    cycles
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

    /// Starts a station whose configuration names `configured` in place of the members of its epoch.
    pub fn start_with_configuration(&mut self, index: usize, configured: &[usize]) {
        self.next_configuration = Some(list_node_ids(configured));
        self.power_cycle(&[index]);
    }

    pub fn create_backup(&self, index: usize) -> MemoryFileSystem {
        let (station, backup) = (&self.stations[index], MemoryFileSystem::new());
        let source = share_disk(&station.drive.file_system);
        back_up_epochs(&source, &share_disk(&backup), station.pin.epoch).unwrap();
        backup
    }

    pub fn copy_disk(&self, index: usize) -> MemoryFileSystem {
        self.stations[index].drive.file_system.copy_disk()
    }

    /// Leaves the station stopped.
    pub fn erase_disk(&mut self, index: usize) {
        self.load_image(index, &MemoryFileSystem::new());
    }

    /// Leaves the station stopped, and its pin unchanged.
    pub fn load_image(&mut self, index: usize, image: &MemoryFileSystem) {
        self.kill_station(index);
        self.stations[index].drive.file_system = image.copy_disk();
    }

    /// Leaves the station stopped.
    pub fn restore_backup(&mut self, index: usize, backup: &MemoryFileSystem) {
        self.erase_disk(index);
        let station = &self.stations[index];
        let destination = share_disk(&station.drive.file_system);
        let run_restore =
            || restore_epochs(&share_disk(backup), &destination, station.pin.epoch).unwrap();
        let mut summary = run_restore();
        if summary.is_restore_pending {
            summary = run_restore();
        }
        self.record_restored_cycle(index, summary.newest_cycle.unwrap_or_default());
    }

    /// Gives a station the contents of `backup`, by `root restore` or as a disk image.
    pub fn roll_back_disk(&mut self, index: usize, backup: &MemoryFileSystem, is_restored: bool) {
        match is_restored {
            true => self.restore_backup(index, backup),
            false => self.load_image(index, backup),
        }
    }

    /// Erases every disk, restores `backup` on the first of `indexes`, and recovers all of those.
    pub fn restore_after_total_loss(&mut self, indexes: &[usize], backup: &MemoryFileSystem) {
        (0..self.stations.len()).for_each(|index| self.erase_disk(index));
        let epoch = list_newest_cycles(backup).last().unwrap().1;
        let stored = StoredEpochs::new(share_disk(backup));
        let expected = read_all_pictures(&stored.open_epoch(epoch).unwrap().unwrap());
        self.stations[indexes[0]].pin.move_to(epoch);
        self.restore_backup(indexes[0], backup);
        self.run_for(seconds(2));
        self.start_with_configuration(indexes[0], indexes);
        self.recover_tier(indexes[0], indexes);
        self.expect_inherited_pictures(indexes[0], &expected);
    }

    /// Asserts that the saved pictures of the station at `index` start with `expected`.
    #[track_caller]
    fn expect_inherited_pictures(&self, index: usize, expected: &[Arc<Picture>]) {
        let actual = read_all_pictures(self.stations[index].reader.as_ref().unwrap());
        for (position, picture) in expected.iter().enumerate() {
            assert!(
                actual.get(position) == Some(picture),
                "the new epoch of station {index} omits or changes {:?}",
                picture.cycle
            );
        }
    }

    /// Expects the cycles of `reader` from now on, and no other earlier ones.
    pub fn reset_saved(&mut self, reader: &ArchiveReader) {
        let pictures = read_all_pictures(reader).into_iter();
        self.saved = pictures.map(|picture| (picture.cycle, (self.now, picture))).collect();
    }

    /// Makes `saved` and `members` those of the epoch of the station at `index`, which has its history.
    pub fn follow_epoch(&mut self, index: usize) {
        let previous = std::mem::replace(&mut self.epoch, self.stations[index].pin.epoch);
        self.other_members.insert(previous, self.members.clone());
        self.members = self.other_members.remove(&self.epoch).unwrap();
        self.reset_saved(&self.stations[index].reader.clone().unwrap());
    }

    /// `root join`, which also starts a stopped station.
    pub fn join_epoch(&mut self, index: usize, epoch: EpochId) {
        self.stations[index].pin.move_to(epoch);
        self.restart_station(index);
    }

    /// Returns the refusal of `root recover`, or `None` once the log is ready for it.
    pub fn prepare_branch(&mut self, index: usize) -> Option<String> {
        for _ in 0..TIMEOUT_S * 10 {
            match self.send_admin_request(index, AdminRequest::PrepareBranch) {
                AdminResponse::Refused(reason) => return Some(reason),
                AdminResponse::Accepted(status) if status.is_command_complete => return None,
                AdminResponse::Accepted(_) => self.run_for(millis(100)),
            }
        }
        panic!("station {index} has no log to continue: {}", self.describe_stations());
    }

    /// `root recover --replicas`. The cluster does not follow the new epoch, and no other joins it.
    #[track_caller]
    pub fn begin_epoch(&mut self, index: usize, members: &[usize]) -> EpochId {
        assert_eq!(self.prepare_branch(index), None, "{}", self.describe_stations());
        let saved_cycle = self.get_status(index).newest_saved_cycle;
        let (station, members) = (&mut self.stations[index], list_node_ids(members));
        let newest_cycle = list_newest_cycles(&station.drive.file_system).pop().and_then(|it| it.0);
        let branch = EpochBranch {
            id: EpochId(self.rng.random()),
            min_cycle: newest_cycle.map_or(Cycle(0), |cycle| cycle + 1),
            omitted: station
                .configured
                .iter()
                .copied()
                .filter(|id| !members.contains(id))
                .collect(),
            members: members.clone(),
        };
        let stored = StoredEpochs::new(share_disk(&station.drive.file_system));
        stored.begin_epoch(station.pin.epoch, &branch, saved_cycle).unwrap();
        station.pin.move_to(branch.id);
        self.other_members.insert(branch.id, members);
        self.next_configuration = Some(station.configured.clone());
        let mut archive = self.open_archive(index, false);
        archive.mark_as_branched();
        self.start_replica(index, archive);
        branch.id
    }

    /// `root recover` on the station at `index`, and `root join` on the other `members`.
    /// Asserts that the new epoch starts with the pictures that the station had saved.
    #[track_caller]
    pub fn recover_tier(&mut self, index: usize, members: &[usize]) -> EpochId {
        let expected = read_all_pictures(self.stations[index].reader.as_ref().unwrap());
        let epoch = self.begin_epoch(index, members);
        self.expect_inherited_pictures(index, &expected);
        self.follow_epoch(index);
        members.iter().filter(|&&it| it != index).for_each(|&it| self.join_epoch(it, epoch));
        epoch
    }

    /// Like `recover_tier`, on the first of `side` that has the best log.
    #[track_caller]
    pub fn recover_side(&mut self, side: &[usize], members: &[usize]) -> EpochId {
        let index = side.iter().copied().find(|&index| self.prepare_branch(index).is_none());
        self.recover_tier(index.unwrap_or(side[0]), members)
    }

    /// `root retire` on the station at `index`.
    #[track_caller]
    pub fn retire_epoch(&mut self, index: usize) {
        let is_retired = (0..TIMEOUT_S * 10).any(|_| {
            self.send_admin_request(index, AdminRequest::Submit(Command::Retire));
            self.run_for(millis(100));
            self.get_status(index).epoch.is_retired
        });
        assert!(is_retired, "{}", self.describe_stations());
    }

    /// `root resize` on the station at `index`. Asserts that the new epoch omits no saved cycle.
    #[track_caller]
    pub fn resize_tier(&mut self, index: usize, members: &[usize]) {
        self.retire_epoch(index);
        let expected = self.saved.clone();
        self.recover_tier(index, members);
        assert!(expected.keys().all(|cycle| self.saved.contains_key(cycle)));
        self.saved.extend(expected);
        self.expect_one_history(members);
    }

    /// Pins the epoch on station `new`, starts it, and repeats `root replace` on the leader.
    #[track_caller]
    pub fn replace_member(&mut self, old: usize, new: usize) {
        let (old, new_id) = (NodeId(old as u16), NodeId(new as u16));
        let kept = self.members.iter().filter(|&&member| member != old);
        let mut indexes: Vec<usize> = kept.map(|member| member.0.into()).chain([new]).collect();
        indexes.sort_unstable();
        self.stations[new].pin.move_to(self.epoch);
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

    /// Returns the pictures of `epoch` on the disk of a station.
    pub fn read_epoch(&self, index: usize, epoch: EpochId) -> Vec<Arc<Picture>> {
        let stored = StoredEpochs::new(share_disk(&self.stations[index].drive.file_system));
        stored
            .open_epoch_with_tail(epoch)
            .unwrap()
            .map(|it| read_all_pictures(&it))
            .unwrap_or_default()
    }

    /// Asserts that a station reads every cycle of every epoch of `backup`.
    #[track_caller]
    pub fn expect_readable_backup(&self, index: usize, backup: &MemoryFileSystem) {
        let stored = StoredEpochs::new(share_disk(backup));
        for epoch in stored.list_epochs().unwrap() {
            let expected = read_all_pictures(&stored.open_epoch(epoch).unwrap().unwrap());
            assert!(self.read_epoch(index, epoch).starts_with(&expected), "epoch {epoch}");
        }
    }

    /// Asserts that each of `indexes` has a further saved cycle within 3 s.
    #[track_caller]
    pub fn expect_saving(&mut self, indexes: &[usize]) {
        let get_cycle = |cluster: &Self, index| cluster.get_status(index).newest_saved_cycle;
        let cycles: Vec<_> = indexes.iter().map(|&index| (index, get_cycle(self, index))).collect();
        let is_saving = |cluster: &Self| {
            cycles.iter().all(|&(index, cycle)| {
                get_cycle(cluster, index) > cycle
                    && cluster.get_replica(index).has_majority(cluster.now)
            })
        };
        assert!(self.run_until(seconds(3), is_saving).is_some(), "{}", self.describe_stations());
    }

    #[track_caller]
    pub fn expect_wait(&self, index: usize, text: &str) {
        let status = self.get_status(index);
        let has_text = status.waiting_for.as_ref().is_some_and(|wait| wait.contains(text));
        assert!(has_text && !status.history_complete && status.leader.is_none(), "{status:?}");
    }
}
