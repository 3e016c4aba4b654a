//! Kills each procedure after each of its steps, with members cut off, dead or damaged, and repeats it.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::{Archive, FileSystem, MemoryFileSystem, StoredEpochs};
use trackmesh_procedures::{
    Completion, RecoverOptions, back_up_station, fetch_status, recover_tier, replace_member,
    resize_tier, restore_station, set_retention,
};
use trackmesh_replication::EpochPin;
use trackmesh_types::{EpochId, NodeId, SegmentId};

use crate::{
    cluster::{millis, seconds},
    operator::{list_node_ids, read_all_pictures, share_disk},
    random_faults::run_seeds,
    virtual_station::{SEGMENT_DURATION, Tier, VirtualStation},
};

const MAX_REPETITION_COUNT: usize = 3;
const FAULTS: [Fault; 5] = [Fault::None, Fault::Cut, Fault::Death, Fault::Damage, Fault::Crash];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    None,
    /// One station is cut off, from a random moment of the command.
    Cut,
    /// As many members as the tier tolerates are dead from the start.
    Death,
    /// A sealed segment of station 0, and of some others, is damaged from the start.
    Damage,
    /// Station 0 loses its power with the command.
    Crash,
}

/// One run of a command on station 0.
struct Trial {
    tier: Tier,
    rng: Pcg64Mcg,
    fault: Fault,
    step_count: usize,
    was_interrupted: bool,
    /// The outputs so far, for a failed assertion.
    transcript: String,
}

/// Calls `run_trial` with each number of steps, until the command ends before it.
fn interrupt_each_step(seed: u64, members: &[usize], run_trial: impl Fn(&mut Trial)) {
    let fault = FAULTS[seed as usize % FAULTS.len()];
    for step_count in 0.. {
        let trial_seed = seed << 16 | step_count as u64;
        let mut trial = Trial {
            tier: Tier::new(members, trial_seed),
            rng: Pcg64Mcg::seed_from_u64(trial_seed),
            fault,
            step_count,
            was_interrupted: false,
            transcript: format!("seed {seed}, {fault:?}, {step_count} steps\n"),
        };
        trial.tier.join_delay = millis(*[100, 3000].choose(&mut trial.rng).unwrap());
        trial.inject_lasting_fault(members);
        run_trial(&mut trial);
        if !trial.was_interrupted {
            return;
        }
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.transcript);
        }
    }
}

impl Trial {
    fn inject_lasting_fault(&mut self, members: &[usize]) {
        match self.fault {
            Fault::Death => {
                let dead = &members[members.len() / 2 + 1..];
                dead.iter().for_each(|&index| self.tier.cluster.kill_station(index));
                self.tier.run_for(seconds(3));
            }
            Fault::Damage => {
                let count = *[1, members.len()].choose(&mut self.rng).unwrap();
                damage_history(&mut self.tier, &members[..count]);
            }
            _ => {}
        }
    }

    /// Runs `procedure` until its interruption. Returns its result if it ended before that.
    fn run_interrupted<T>(
        &mut self,
        procedure: impl Fn(&VirtualStation) -> anyhow::Result<T>,
    ) -> Option<anyhow::Result<T>> {
        if self.fault == Fault::Cut {
            let index = *self.tier.cluster.list_running().choose(&mut self.rng).unwrap();
            let delay =
                millis(self.rng.random_range(0..self.tier.join_delay.as_millis() as u64 + 500));
            let duration = seconds(*[2, 15, 70].choose(&mut self.rng).unwrap());
            self.transcript += &format!("{index} is cut off after {delay:?} for {duration:?}\n");
            self.tier.schedule_action(delay, move |tier| tier.cluster.isolate_station(index));
            self.tier.schedule_action(delay + duration, |tier| tier.cluster.cuts.clear());
        }
        let station = VirtualStation::new(&mut self.tier, 0, self.step_count);
        let result = procedure(&station);
        self.was_interrupted = station.is_interrupted();
        self.transcript += &format!("{}-> {:?}\n", station.output.take(), result.as_ref().err());
        if self.fault == Fault::Crash && self.tier.is_running(0) {
            self.tier.power_cycle(0);
        }
        (!self.was_interrupted).then_some(result)
    }

    /// Repeats `procedure` until it succeeds, after a random pause.
    #[track_caller]
    fn repeat_procedure<T>(
        &mut self,
        procedure: impl Fn(&VirtualStation) -> anyhow::Result<T>,
    ) -> T {
        self.tier.run_for(millis(*[0, 1500, 8000].choose(&mut self.rng).unwrap()));
        for _ in 0..MAX_REPETITION_COUNT {
            let (result, output) = self.tier.run_procedure(0, &procedure);
            self.transcript += &format!("{output}-> {:?}\n", result.as_ref().err());
            match result {
                Ok(value) => return value,
                Err(error) => self.follow_error(&format!("{error:#}")),
            }
        }
        panic!("no repetition has succeeded: {}", self.tier.cluster.describe_stations());
    }

    /// Runs the `root join` that `message` names, and waits until a cut has ended.
    fn follow_error(&mut self, message: &str) {
        if let Some((_, rest)) = message.split_once("`root join` on replicas ") {
            let indexes = Vec::from_iter(rest.split(", ").map_while(|id| id.parse().ok()));
            let epoch = self.tier.cluster.get_status(0).epoch.id;
            self.tier.join_stations(indexes, usize::MAX, epoch);
        }
        self.tier.run_for(seconds(5));
        while !self.tier.cluster.cuts.is_empty() {
            self.tier.run_for(seconds(5));
        }
    }

    /// Joins the remaining `members` to the epoch of station 0, and stops all other stations.
    #[track_caller]
    fn expect_final_members(&mut self, members: &[usize]) {
        let others =
            self.tier.cluster.list_running().into_iter().filter(|it| !members.contains(it));
        others.for_each(|index| self.tier.cluster.kill_station(index));
        let epoch = self.tier.cluster.get_status(0).epoch.id;
        self.tier.join_stations(members.to_vec(), usize::MAX, epoch);
        self.tier.expect_members(members);
    }
}

fn list_files(disk: &MemoryFileSystem, directory: &str) -> Vec<String> {
    let list_entry = |name: String| {
        let path = [directory, &name].join("/").trim_start_matches('/').to_owned();
        if disk.read_file(&path).is_ok() { vec![path] } else { list_files(disk, &path) }
    };
    disk.list_directory(directory).unwrap().into_iter().flat_map(|it| list_entry(it.name)).collect()
}

/// Applied twice, it restores the file.
fn invert_middle_byte(disk: &MemoryFileSystem, path: &str) {
    let mut bytes = disk.read_file(path).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 0xFF;
    disk.write_file_atomically(path, &bytes).unwrap();
}

pub fn damage_first_segment(tier: &Tier, index: usize) {
    let disk = &tier.cluster.stations[index].drive.file_system;
    invert_middle_byte(disk, &list_files(disk, "history")[0]);
}

pub fn damage_open_log(tier: &Tier, index: usize) {
    let disk = &tier.cluster.stations[index].drive.file_system;
    let path = list_files(disk, "log").pop().unwrap();
    let mut bytes = disk.read_file(&path).unwrap();
    let offset = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    bytes[offset..offset + 64].iter_mut().for_each(|byte| *byte ^= 0xFF);
    disk.write_file_atomically(&path, &bytes).unwrap();
}

/// Damages the sealed segment of each of `indexes`, and forgets the cycles that no replica has left.
pub fn damage_history(tier: &mut Tier, indexes: &[usize]) {
    indexes.iter().for_each(|&index| damage_first_segment(tier, index));
    indexes.iter().for_each(|&index| tier.power_cycle(index));
    tier.run_for(seconds(3));
    let running = tier.cluster.list_running();
    let missing = Vec::from_iter(running.iter().map(|&index| tier.list_missing_cycles(index)));
    tier.served.retain(|cycle, _| missing.iter().any(|cycles| !cycles.contains(cycle)));
}

#[test]
fn a_repetition_finishes_a_resize_after_random_interruptions() {
    let sizes: [(&[usize], &[usize]); 6] = [
        (&[0, 1, 2], &[0, 3, 4]),
        (&[0, 1, 2], &[0, 1, 2]),
        (&[0, 1, 2, 3, 4], &[0, 1, 2]),
        (&[0], &[0, 1, 2]),
        (&[0, 1, 2], &[0, 1, 2, 3, 4]),
        (&[0, 1, 2], &[0]),
    ];
    run_seeds(0..10, |seed| {
        let (old, new) = sizes[seed as usize % sizes.len()];
        interrupt_each_step(seed, old, |trial| {
            trial.tier.configure_members(new);
            let resize = |station: &VirtualStation| resize_tier(station, &list_node_ids(new));
            if !matches!(trial.run_interrupted(resize), Some(Ok(()))) {
                trial.repeat_procedure(resize);
            }
            trial.expect_final_members(new);
        });
    });
}

#[test]
fn a_repetition_finishes_a_replacement_after_random_interruptions() {
    run_seeds(0..5, |seed| {
        interrupt_each_step(seed, &[0, 1, 2], |trial| {
            trial.tier.configure_members(&[0, 1, 3]);
            let replace = |station: &VirtualStation| replace_member(station, NodeId(2), NodeId(3));
            if !matches!(trial.run_interrupted(replace), Some(Ok(()))) {
                trial.repeat_procedure(replace);
            }
            // The manual has the old station run until the new one has the history.
            trial.tier.expect_members(&[0, 1, 3]);
            trial.expect_final_members(&[0, 1, 3]);
        });
    });
}

#[test]
fn a_repetition_finishes_a_recovery_after_random_interruptions() {
    run_seeds(0..5, |seed| {
        let members: &[usize] = if seed % 2 == 0 { &[0] } else { &[0, 3, 4] };
        interrupt_each_step(seed, &[0, 1, 2], |trial| {
            [1, 2].into_iter().for_each(|index| trial.tier.cluster.kill_station(index));
            let lost_cycles = trial.tier.list_missing_cycles(0);
            trial.tier.served.retain(|cycle, _| !lost_cycles.contains(cycle));
            trial.tier.configure_members(members);
            trial.tier.run_for(seconds(3));
            let members_option = Some(list_node_ids(members));
            let options =
                RecoverOptions { accept_data_loss: true, members: members_option, min_cycle: None };
            let recover = |station: &VirtualStation| match recover_tier(station, &options) {
                Err(error) if error.to_string().contains("no recovery is needed") => Ok(()),
                result => result,
            };
            if !matches!(trial.run_interrupted(recover), Some(Ok(()))) {
                trial.repeat_procedure(recover);
            }
            trial.expect_final_members(members);
        });
    });
}

#[test]
fn a_retention_limit_is_in_force_as_its_result_states_after_random_interruptions() {
    run_seeds(0..5, |seed| {
        interrupt_each_step(seed, &[0, 1, 2], |trial| {
            let expect_limit = |tier: &mut Tier, expected| {
                tier.expect_members(&[0, 1, 2]);
                for index in tier.cluster.list_running() {
                    let status = tier.run_procedure(index, |it| fetch_status(it)).0.unwrap();
                    assert_eq!(status.retention_cycles, expected, "replica {index}");
                }
            };
            match trial.run_interrupted(|station| set_retention(station, Some(1))) {
                Some(Ok(Completion::Complete)) => expect_limit(&mut trial.tier, Some(86_400)),
                Some(Err(_)) => expect_limit(&mut trial.tier, None),
                Some(Ok(Completion::Incomplete)) | None => {}
            }
            let days = *[Some(1), None].choose(&mut trial.rng).unwrap();
            trial.repeat_procedure(|station| {
                anyhow::ensure!(
                    set_retention(station, days)? == Completion::Complete,
                    "unconfirmed"
                );
                Ok(())
            });
            expect_limit(&mut trial.tier, days.map(|_| 86_400));
        });
    });
}

/// The archive of a backup, and its pictures of partitions.
#[derive(Default)]
struct Backup(MemoryFileSystem, MemoryFileSystem);

impl Backup {
    fn write_backup(&self, station: &VirtualStation) -> anyhow::Result<Completion> {
        back_up_station(station, &station.open_disk(&self.0), &station.open_disk(&self.1))
    }

    fn restore_backup(&self, station: &VirtualStation) -> anyhow::Result<Completion> {
        restore_station(station, &station.open_disk(&self.0), &station.open_disk(&self.1))
    }
}

/// Gives station 0 a second epoch with a sealed segment of its own, and pictures of partitions.
fn extend_station(tier: &mut Tier, members: &[usize]) -> EpochId {
    tier.run_procedure(0, |station| resize_tier(station, &list_node_ids(members))).0.unwrap();
    tier.run_for(SEGMENT_DURATION);
    for first_time in [100, 200] {
        let bytes = [first_time as u8; 10];
        let (byte_count, checksum) = (bytes.len() as u32, crc32fast::hash(&bytes));
        let (last_time, node) = (first_time + 10, NodeId(9));
        let id = SegmentId {
            first_time,
            last_time,
            is_time_confirmed: true,
            node,
            byte_count,
            checksum,
        };
        tier.spools[0].write_file_atomically(&format!("0/{id}"), &bytes).unwrap();
    }
    tier.cluster.get_status(0).epoch.id
}

#[test]
fn a_repetition_finishes_a_backup_after_random_interruptions() {
    run_seeds(0..5, |seed| {
        interrupt_each_step(seed, &[0], |trial| {
            let (epoch, backup) = (extend_station(&mut trial.tier, &[0]), Backup::default());
            let expected = trial.tier.served.clone();
            let result = trial.run_interrupted(|station| backup.write_backup(station));
            [&backup.0, &backup.1].into_iter().for_each(|disk| disk.lose_power(Some(seed)));
            let completion = match result {
                Some(Ok(completion)) => completion,
                _ => trial.repeat_procedure(|station| backup.write_backup(station)),
            };
            assert_eq!(completion == Completion::Complete, trial.fault != Fault::Damage);
            let reader = StoredEpochs::new(share_disk(&backup.0))
                .open_epoch_with_tail(epoch)
                .unwrap()
                .unwrap();
            for (&cycle, picture) in &expected {
                assert!(reader.read_picture(cycle).unwrap().as_ref() == Some(picture), "{cycle}");
            }
            assert_eq!(list_files(&backup.1, "0"), list_files(&trial.tier.spools[0], "0"));
        });
    });
}

#[test]
fn no_replica_starts_before_a_repetition_finishes_a_restore_after_random_interruptions() {
    // Each seed is a multiple of `FAULTS.len()`, because the faults are those of the backup.
    run_seeds(0..4, |seed| {
        interrupt_each_step(seed * FAULTS.len() as u64, &[0], |trial| {
            let (epoch, backup) = (extend_station(&mut trial.tier, &[0]), Backup::default());
            let tier = &mut trial.tier;
            assert_eq!(
                tier.run_procedure(0, |it| backup.write_backup(it)).0.unwrap(),
                Completion::Complete
            );
            let expected = read_all_pictures(tier.cluster.stations[0].reader.as_ref().unwrap());
            tier.cluster.erase_disk(0);
            tier.spools[0] = MemoryFileSystem::new();
            if seed % 2 == 1 {
                tier.cluster.stations[0].pin = EpochPin::default();
            }
            let disk = *[&backup.0, &backup.0, &backup.1].choose(&mut trial.rng).unwrap();
            let mut paths = list_files(disk, "");
            paths.retain(|path| !disk.read_file(path).unwrap().is_empty());
            let damaged_path = paths.choose(&mut trial.rng).filter(|_| seed % 4 >= 2);
            trial.transcript += &format!("damaged: {damaged_path:?}\n");
            damaged_path.inspect(|path| invert_middle_byte(disk, path));

            let result = trial.run_interrupted(|station| backup.restore_backup(station));
            let station = &trial.tier.cluster.stations[0];
            station.drive.file_system.lose_power(Some(seed));
            let copy = station.drive.file_system.copy_disk();
            let can_start =
                Archive::open_replica(share_disk(&copy), station.pin.clone(), false).is_ok();
            let is_finished =
                can_start && !list_files(&copy, "").iter().all(|it| it.ends_with(".tmp"));
            if let Some(result) = result {
                assert_eq!(result.unwrap() == Completion::Complete, is_finished);
            }
            damaged_path.inspect(|path| invert_middle_byte(disk, path));
            if !is_finished {
                let completion = trial.repeat_procedure(|station| backup.restore_backup(station));
                assert_eq!(completion, Completion::Complete);
            }

            let tier = &mut trial.tier;
            assert!(tier.cluster.read_epoch(0, epoch) == expected);
            assert_eq!(list_files(&tier.spools[0], "0"), list_files(&backup.1, "0"));
            if seed % 2 == 1 {
                tier.cluster.stations[0].pin.move_to(epoch);
            }
            tier.cluster.start_with_configuration(0, &[0]);
            if seed % 2 == 1 {
                let options = RecoverOptions { accept_data_loss: true, ..Default::default() };
                tier.run_procedure(0, |station| recover_tier(station, &options)).0.unwrap();
            }
            tier.expect_members(&[0]);
        });
    });
}
