//! An archive in memory, with the faults of a disk, for simulation and tests.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::interface::{DirectoryEntry, FileSystem};

/// Clones share one disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

#[derive(Debug, Default)]
struct Disk {
    files: BTreeMap<String, File>,
    unsynced_paths: UnsyncedPaths,
    /// Selects the syncs that fail, and their effects.
    sync_fault_rng: Option<Pcg64Mcg>,
    unreadable_prefix: Option<String>,
    unreadable_directory: Option<String>,
    is_full: bool,
    capacity_bytes: Option<u64>,
    sync_delay: Duration,
    /// The files before each delayed sync of the last `run_operations`, with the end of that sync.
    crash_points: Vec<(Duration, BTreeMap<String, File>, UnsyncedPaths)>,
}

/// What each path holds after a loss of power, if the sync of its last rename failed.
type UnsyncedPaths = BTreeMap<String, Option<File>>;

/// What becomes of a change whose sync fails.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SyncFault {
    Discarded,
    /// Readable until a loss of power. No later sync writes it, because its pages count as clean.
    CachedOnly,
    Persisted,
}

impl Disk {
    fn get_elapsed_time(&self) -> Duration {
        self.crash_points.last().map_or(Duration::ZERO, |(end, ..)| *end)
    }

    fn delay_sync(&mut self) {
        if !self.sync_delay.is_zero() {
            let end = self.get_elapsed_time() + self.sync_delay;
            self.crash_points.push((end, self.files.clone(), self.unsynced_paths.clone()));
        }
    }

    fn draw_sync_fault(&mut self) -> Option<SyncFault> {
        let faults = [SyncFault::Discarded, SyncFault::CachedOnly, SyncFault::Persisted];
        faults.get(self.sync_fault_rng.as_mut()?.random_range(0..3 * faults.len())).copied()
    }

    fn count_bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes.len() as u64).sum()
    }

    fn count_free_bytes(&self) -> Option<u64> {
        Some(self.capacity_bytes?.saturating_sub(self.count_bytes()))
    }
}

#[derive(Clone, Debug, Default)]
struct File {
    /// Shared with copies of the disk until either side writes.
    bytes: Arc<Vec<u8>>,
    synced_length: usize,
    /// The bytes before `synced_length` that are zeros after a loss of power.
    unwritten_ranges: Vec<Range<usize>>,
}

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent disk with the present contents, which is not full.
    pub fn copy_disk(&self) -> Self {
        let files = self.lock_disk().files.clone();
        Self(Arc::new(Mutex::new(Disk { files, ..Disk::default() })))
    }

    /// Runs `operations` at once, and also returns the virtual time that their syncs take.
    pub(crate) fn run_operations<T>(&self, operations: impl FnOnce() -> T) -> (T, Duration) {
        self.lock_disk().crash_points.clear();
        (operations(), self.lock_disk().get_elapsed_time())
    }

    /// Undoes what the last `run_operations` had not done after `elapsed`.
    pub(crate) fn interrupt_operations(&self, elapsed: Duration) {
        let mut disk = self.lock_disk();
        let mut crash_points = std::mem::take(&mut disk.crash_points).into_iter();
        if let Some((_, files, paths)) = crash_points.find(|(end, ..)| *end > elapsed) {
            (disk.files, disk.unsynced_paths) = (files, paths);
        }
    }

    /// Also retimes the syncs of the last `run_operations` that had not begun after `elapsed`, and
    /// returns its new duration.
    pub(crate) fn set_sync_delay(&self, sync_delay: Duration, elapsed: Duration) -> Duration {
        let mut disk = self.lock_disk();
        disk.sync_delay = sync_delay;
        let running_index = disk.crash_points.partition_point(|(end, ..)| *end <= elapsed);
        for index in running_index + 1..disk.crash_points.len() {
            disk.crash_points[index].0 = disk.crash_points[index - 1].0 + sync_delay;
        }
        disk.get_elapsed_time()
    }

    /// Drops the unsynced writes. With `torn_seed`, a random part of each stays and may be garbled.
    pub fn lose_power(&self, torn_seed: Option<u64>) {
        let mut rng = torn_seed.map(Pcg64Mcg::seed_from_u64);
        let mut disk = self.lock_disk();
        for (path, file) in std::mem::take(&mut disk.unsynced_paths) {
            disk.files.remove(&path);
            disk.files.extend(file.map(|file| (path, file)));
        }
        for file in disk.files.values_mut() {
            for range in file.unwritten_ranges.drain(..) {
                Arc::make_mut(&mut file.bytes)[range].fill(0);
            }
        }
        for file in disk.files.values_mut().filter(|file| file.synced_length < file.bytes.len()) {
            let bytes = Arc::make_mut(&mut file.bytes);
            match &mut rng {
                None => bytes.truncate(file.synced_length),
                Some(rng) => {
                    bytes.truncate(rng.random_range(file.synced_length..=bytes.len()));
                    let intact_length = rng.random_range(file.synced_length..=bytes.len());
                    if rng.random() {
                        bytes[intact_length..].fill(0);
                    }
                }
            }
            file.synced_length = bytes.len();
        }
    }

    /// Makes every write fail, or succeed again.
    pub fn set_full(&self, is_full: bool) {
        self.lock_disk().is_full = is_full;
    }

    /// With a `seed`, a third of the syncs, renames and removals fail, each with a random effect.
    pub fn set_sync_faults(&self, seed: Option<u64>) {
        self.lock_disk().sync_fault_rng = seed.map(Pcg64Mcg::seed_from_u64);
    }

    /// Makes the reads of the files whose paths begin with `prefix` fail.
    pub fn set_unreadable_prefix(&self, prefix: Option<&str>) {
        self.lock_disk().unreadable_prefix = prefix.map(str::to_owned);
    }

    /// Makes each listing of `directory` fail.
    pub fn set_unreadable_directory(&self, directory: Option<&str>) {
        self.lock_disk().unreadable_directory = directory.map(str::to_owned);
    }

    /// Makes a write fail if it has more bytes than are free.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_disk().capacity_bytes = Some(capacity_bytes);
    }

    /// Inverts one random byte of the disk, if it has any.
    pub fn corrupt_byte(&self, seed: u64) {
        let mut offset = Pcg64Mcg::seed_from_u64(seed).random_range(0..self.count_bytes().max(1));
        for file in self.lock_disk().files.values_mut() {
            if offset < file.bytes.len() as u64 {
                Arc::make_mut(&mut file.bytes)[offset as usize] ^= 0xFF;
                return;
            }
            offset -= file.bytes.len() as u64;
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.lock_disk().count_bytes()
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn report_sync_fault(fault: Option<SyncFault>) -> io::Result<()> {
    fault.map_or(Ok(()), |_| Err(io::Error::other("the sync failed")))
}

impl FileSystem for MemoryFileSystem {
    fn lock_for_writing(&self) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        if self.lock_disk().unreadable_directory.as_deref() == Some(path) {
            return Err(io::Error::other("the listing failed"));
        }
        let prefix = if path.is_empty() { String::new() } else { format!("{path}/") };
        let describe = |(path, file): (&String, &File)| {
            let name = path.strip_prefix(&prefix)?.split('/').next()?.to_owned();
            Some(DirectoryEntry { name, length: file.bytes.len() as u64 })
        };
        let mut entries: Vec<_> = self.lock_disk().files.iter().filter_map(describe).collect();
        entries.dedup_by(|a, b| a.name == b.name);
        Ok(entries)
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        let disk = self.lock_disk();
        if disk.unreadable_prefix.as_ref().is_some_and(|prefix| path.starts_with(prefix)) {
            return Err(io::Error::other("the read failed"));
        }
        Ok(disk.files.get(path).ok_or(io::ErrorKind::NotFound)?.bytes.to_vec())
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.lock_disk();
        if disk.is_full || disk.count_free_bytes().is_some_and(|free| free < bytes.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if offset == 0 {
            disk.files.insert(path.to_owned(), File::default());
        }
        let file = disk.files.get_mut(path).ok_or(io::ErrorKind::NotFound)?;
        if (file.bytes.len() as u64) < offset {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.synced_length = file.synced_length.min(offset as usize);
        file.unwritten_ranges.retain_mut(|range| {
            range.end = range.end.min(offset as usize);
            range.start < range.end
        });
        let contents = Arc::make_mut(&mut file.bytes);
        contents.truncate(offset as usize);
        contents.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.delay_sync();
        let fault = disk.draw_sync_fault();
        let file = disk.files.get_mut(path).ok_or(io::ErrorKind::NotFound)?;
        let unsynced = file.synced_length..file.bytes.len();
        match fault {
            Some(SyncFault::Discarded) => Arc::make_mut(&mut file.bytes).truncate(unsynced.start),
            Some(SyncFault::CachedOnly) => file.unwritten_ranges.push(unsynced),
            Some(SyncFault::Persisted) | None => {}
        }
        file.synced_length = file.bytes.len();
        report_sync_fault(fault)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.delay_sync();
        let suffixes = disk.files.keys().filter_map(|path| path.strip_prefix(from));
        let renames: Vec<[String; 2]> = suffixes
            .filter(|suffix| suffix.is_empty() || suffix.starts_with('/'))
            .map(|suffix| [from, to].map(|prefix| format!("{prefix}{suffix}")))
            .collect();
        if renames.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        let fault = disk.draw_sync_fault();
        for path in renames.as_flattened() {
            match fault {
                Some(SyncFault::Discarded) => return report_sync_fault(fault),
                Some(SyncFault::CachedOnly) => {
                    let previous = disk.files.get(path).cloned();
                    disk.unsynced_paths.entry(path.to_owned()).or_insert(previous);
                }
                Some(SyncFault::Persisted) | None => drop(disk.unsynced_paths.remove(path)),
            }
        }
        for [from, to] in renames {
            let mut file = disk.files.remove(&from).expect("the file exists");
            // A renamed segment is complete, so the spare capacity of its buffer would stay unused.
            if let Some(bytes) = Arc::get_mut(&mut file.bytes) {
                bytes.shrink_to_fit();
            }
            disk.files.insert(to, file);
        }
        report_sync_fault(fault)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut disk = self.lock_disk();
        report_sync_fault(disk.draw_sync_fault())?;
        disk.files.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    /// The disk counts the bytes under each name.
    fn link_files(&self, pairs: &[[String; 2]]) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.delay_sync();
        for [from, to] in pairs {
            let file = disk.files.get(from).ok_or(io::ErrorKind::NotFound)?.clone();
            disk.files.insert(to.clone(), file);
        }
        Ok(())
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.lock_disk().count_free_bytes()
    }
}
