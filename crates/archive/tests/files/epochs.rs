//! Epochs that share one directory, and their backups.

use std::{fs, os::unix::fs::MetadataExt};

use trackmesh_archive::{StoredEpochs, back_up_epochs, open_epoch_directory, restore_epochs};
use trackmesh_replication::EpochPin;

use super::*;

const CHILD: EpochId = EpochId(0xabc0_0000_0000_0001);

fn create_branch() -> EpochBranch {
    EpochBranch { id: CHILD, min_cycle: Cycle(0), members: vec![NodeId(1)], omitted: Vec::new() }
}

fn open_disk(directory: &Path) -> Arc<dyn FileSystem> {
    Arc::new(DiskFileSystem::new(directory).with_pinned_root())
}

#[track_caller]
fn expect_pictures(root: &Arc<dyn FileSystem>, epoch: EpochId, expected: &[Picture]) {
    let reader = StoredEpochs::new(root.clone()).open_epoch(epoch).unwrap().unwrap();
    let pictures = reader.iterate_pictures(Cycle(0), Cycle(u64::MAX));
    assert!(pictures.map(|picture| Picture::clone(&picture.unwrap())).eq(expected.iter().cloned()));
}

fn list_link_counts(directory: &Path) -> Vec<u64> {
    let entries = fs::read_dir(directory.join(SHARD_PATH)).unwrap();
    entries.map(|entry| entry.unwrap().metadata().unwrap().nlink()).collect()
}

#[test]
fn epochs_share_their_segments_on_a_station_in_a_backup_and_after_a_restore() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [station, backup, restored] = directories.each_ref().map(|it| open_disk(it.path()));
    let pictures = generate_pictures(35, 2);
    let mut archive = Archive::create(station.clone()).unwrap();
    // Only a random term proves a common history.
    let term = 1 << 30;
    let mut group = GroupState::default();
    for index in 1..=35 {
        let entry =
            Entry { position: LogPosition { term, index }, ..create_entry(&pictures, index) };
        group.apply_entry(&entry);
        archive.append_entries(term, std::slice::from_ref(&entry)).unwrap();
        archive.mark_committed(index);
        if index % 10 == 0 {
            let (position, group) = (entry.position, group.clone());
            archive
                .save_checkpoint(&Checkpoint {
                    position,
                    group,
                    ..create_checkpoint(&pictures, index)
                })
                .unwrap();
            archive.seal_previous_log();
        }
    }
    archive.get_stored_epochs().begin_epoch(EpochId::RELEASED, &create_branch(), None).unwrap();
    assert!(back_up_epochs(&station, &backup, CHILD).unwrap().is_complete());
    assert!(restore_epochs(&backup, &restored, CHILD).unwrap().is_complete());
    for (directory, root) in directories.iter().zip([&station, &backup, &restored]) {
        assert_eq!(list_link_counts(directory.path()), [2; 3]);
        [EpochId::RELEASED, CHILD].into_iter().for_each(|it| expect_pictures(root, it, &pictures));
    }
    assert!(matches!(restore_epochs(&backup, &restored, CHILD), Err(ArchiveError::AlreadyExists)));

    let child = open_epoch_directory(&station, CHILD);
    let path = format!("{SHARD_PATH}/{}", child.list_directory(SHARD_PATH).unwrap()[0].name);
    child.write_tail(&path, 20, b"changed").unwrap();
    expect_pictures(&station, EpochId::RELEASED, &pictures);
}

#[test]
fn an_interrupted_beginning_leaves_a_whole_epoch_or_none() {
    let pictures = generate_pictures(25, 2);
    let mut epoch_counts = Vec::new();
    for seed in 0..100 {
        let disk = write_disk(&pictures, 10);
        disk.sync_file("log/000000000020.seg").unwrap();
        let (root, stored): (Arc<dyn FileSystem>, _) =
            (disk.clone(), StoredEpochs::new(disk.clone()));
        disk.set_sync_faults(Some(seed));
        let result = stored.begin_epoch(EpochId::RELEASED, &create_branch(), None);
        disk.set_sync_faults(None);
        disk.lose_power(Some(seed));
        let epochs = stored.list_epochs().unwrap();
        assert!(result.is_err() || epochs.contains(&CHILD), "seed {seed}");
        epochs.iter().for_each(|&epoch| expect_pictures(&root, epoch, &pictures));
        epoch_counts.push(epochs.len());
    }
    assert!(epoch_counts.contains(&1) && epoch_counts.contains(&2));
}

#[test]
fn no_replica_starts_on_an_interrupted_restore_of_several_epochs() {
    let pictures = generate_pictures(25, 2);
    let backup: Arc<dyn FileSystem> = write_disk(&pictures, 10);
    StoredEpochs::new(backup.clone())
        .begin_epoch(EpochId::RELEASED, &create_branch(), None)
        .unwrap();
    for seed in 0..100 {
        let disk = MemoryFileSystem::new();
        let root: Arc<dyn FileSystem> = Arc::new(disk.clone());
        disk.set_sync_faults(Some(seed));
        let _ = restore_epochs(&backup, &root, CHILD);
        disk.set_sync_faults(None);
        disk.lose_power(Some(seed));
        let pin = EpochPin { epoch: CHILD, ..EpochPin::default() };
        match Archive::open_replica(root.clone(), pin, false).map(|mut it| it.take_log().term) {
            Ok(1..) => {}
            Ok(0) | Err(ArchiveError::InterruptedRestore) => {
                assert!(restore_epochs(&backup, &root, CHILD).unwrap().is_complete(), "seed {seed}")
            }
            Err(error) => panic!("seed {seed}: {error}"),
        }
        [EpochId::RELEASED, CHILD].into_iter().for_each(|it| expect_pictures(&root, it, &pictures));
    }
}

#[test]
fn a_backup_keeps_the_longest_copy_of_an_earlier_epoch() {
    let (pictures, backup) = (generate_pictures(25, 2), Arc::new(MemoryFileSystem::new()) as _);
    let longer: Arc<dyn FileSystem> = write_disk(&pictures, 10);
    let shorter: Arc<dyn FileSystem> = write_disk(&pictures[..12], 7);
    StoredEpochs::new(shorter.clone())
        .begin_epoch(EpochId::RELEASED, &create_branch(), None)
        .unwrap();
    assert!(back_up_epochs(&longer, &backup, EpochId::RELEASED).unwrap().is_complete());
    assert!(back_up_epochs(&shorter, &backup, CHILD).unwrap().is_complete());
    expect_pictures(&backup, EpochId::RELEASED, &pictures);
    expect_pictures(&backup, CHILD, &pictures[..12]);
}

#[test]
fn the_timeline_of_a_long_earlier_epoch_needs_no_writer() {
    let stored = StoredEpochs::new(write_disk(&generate_pictures(200, 1), 2));
    let timeline = stored.open_epoch(EpochId::RELEASED).unwrap().unwrap().read_timeline(false);
    let spans = timeline.unwrap().spans.into_iter().map(|it| (it.first_cycle, it.last_cycle));
    assert!(spans.eq([(get_cycle(1), get_cycle(200))]));
}

#[test]
fn a_damaged_log_of_an_earlier_epoch_costs_only_its_cycles_and_denies_none() {
    let pictures = generate_pictures(25, 2);
    for divisor in [100, 2] {
        let (disk, path) = (write_disk(&pictures, 10), "log/000000000020.seg");
        let mut bytes = disk.read_file(path).unwrap();
        let offset = bytes.len() / divisor;
        bytes[offset] ^= 0xFF;
        disk.write_file_atomically(path, &bytes).unwrap();
        let reader = StoredEpochs::new(disk).open_epoch(EpochId::RELEASED).unwrap().unwrap();
        assert_eq!(reader.read_picture(get_cycle(20)).unwrap().as_deref(), Some(&pictures[19]));
        assert!(matches!(reader.read_picture(get_cycle(25)), Err(ArchiveError::Damaged { .. })));
    }
}

#[test]
fn a_file_of_a_detached_directory_does_not_count_as_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let [archive, volume] = ["archive", "volume"].map(|name| directory.path().join(name));
    let files = open_disk(&archive);
    files.write_file_atomically("file", b"data").unwrap();
    fs::rename(&archive, &volume).unwrap();
    assert_ne!(files.read_file("file").unwrap_err().kind(), std::io::ErrorKind::NotFound);
    fs::rename(&volume, &archive).unwrap();
    assert_eq!(files.read_file("file").unwrap(), b"data");
}
