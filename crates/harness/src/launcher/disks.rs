//! The disks of the replicas, and the faults that empty them or roll them back.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use trackmesh_scenario::DiskState;
use trackmesh_types::NodeId;

use crate::plan::Plan;

const MAX_REPLICA_COUNT: u16 = 5;

#[derive(Clone, Copy)]
pub struct DiskFault {
    pub state: DiskState,
    pub fault_index: usize,
}

pub fn remove_disks(plan: &Plan) -> anyhow::Result<()> {
    let disks = (1..=MAX_REPLICA_COUNT).map(|id| plan.get_replica_directory(NodeId(id)));
    disks.chain([get_copies_directory(plan)]).try_for_each(|path| remove_directory(&path))
}

/// Copies every local disk, because the fault has not chosen its nodes yet. The replicas keep
/// writing, so a copy is like the image of a crashed disk.
pub fn copy_disks(plan: &Plan, fault_index: usize) -> anyhow::Result<()> {
    for id in plan.list_replicas().filter(|&id| plan.placement.is_local(id)) {
        let disk = plan.get_replica_directory(id);
        ignore_missing(copy_directory(&disk, &get_copy_directory(plan, id, fault_index)))
            .with_context(|| format!("cannot copy {}", disk.display()))?;
    }
    Ok(())
}

/// Replaces the disk of the killed node `id`. A radar has none.
pub fn apply_disk_fault(plan: &Plan, id: NodeId, fault: DiskFault) -> anyhow::Result<()> {
    if fault.state == DiskState::Kept {
        return Ok(());
    }
    let disk = plan.get_replica_directory(id);
    remove_directory(&disk)?;
    if fault.state == DiskState::Old {
        ignore_missing(fs::rename(get_copy_directory(plan, id, fault.fault_index), &disk))
            .with_context(|| format!("cannot roll back {}", disk.display()))?;
    }
    Ok(())
}

pub fn count_bytes(directory: &Path) -> io::Result<u64> {
    let count_entry_bytes = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() { count_bytes(&entry.path()) } else { Ok(metadata.len()) }
    };
    fs::read_dir(directory)?.map(count_entry_bytes).map(ignore_missing).sum()
}

fn get_copies_directory(plan: &Plan) -> PathBuf {
    plan.data_directory.join("replica-copies")
}

fn get_copy_directory(plan: &Plan, id: NodeId, fault_index: usize) -> PathBuf {
    get_copies_directory(plan).join(format!("fault-{fault_index}-replica-{id}"))
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (file_type, destination) = (entry.file_type()?, destination.join(entry.file_name()));
        if file_type.is_dir() {
            ignore_missing(copy_directory(&entry.path(), &destination))?;
        } else if file_type.is_file() {
            ignore_missing(fs::copy(entry.path(), destination))?;
        }
    }
    Ok(())
}

fn remove_directory(path: &Path) -> anyhow::Result<()> {
    ignore_missing(fs::remove_dir_all(path))
        .with_context(|| format!("cannot remove {}", path.display()))
}

fn ignore_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
