//! An archive in a directory of the operating system.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use rustix::io::Errno;

use super::interface::{DirectoryEntry, FileSystem};

/// The faults that a test bed injects into a `DiskFileSystem`.
#[derive(Debug, Default)]
pub struct DiskFaults {
    is_full: AtomicBool,
    has_sync_error: AtomicBool,
    sync_delay_us: AtomicU64,
    sync_count: AtomicU64,
}

impl DiskFaults {
    /// While `is_full`, every write fails. Each sync blocks its thread for a further `sync_delay`.
    pub fn set_faults(&self, is_full: bool, sync_delay: Duration) {
        self.is_full.store(is_full, Ordering::Relaxed);
        self.sync_delay_us.store(sync_delay.as_micros() as u64, Ordering::Relaxed);
    }

    /// While `has_sync_error`, every sync fails with `EIO`.
    pub fn set_sync_error(&self, has_sync_error: bool) {
        self.has_sync_error.store(has_sync_error, Ordering::Relaxed);
    }

    pub fn get_sync_count(&self) -> u64 {
        self.sync_count.load(Ordering::Relaxed)
    }

    fn inject_sync_faults(&self) -> io::Result<()> {
        self.sync_count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(Duration::from_micros(self.sync_delay_us.load(Ordering::Relaxed)));
        if self.has_sync_error.load(Ordering::Relaxed) { Err(Errno::IO.into()) } else { Ok(()) }
    }
}

#[derive(Debug)]
pub struct DiskFileSystem {
    root: PathBuf,
    faults: Arc<DiskFaults>,
    lock: OnceLock<File>,
    /// `lock_for_writing` has left the creation of `root`, and its lock, to the first write.
    is_lock_deferred: AtomicBool,
    /// After `with_pinned_root`, the first directory found at `root`.
    pinned_root: Option<OnceLock<File>>,
}

impl DiskFileSystem {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self {
            root: root.into(),
            faults: Arc::default(),
            lock: OnceLock::new(),
            is_lock_deferred: AtomicBool::new(false),
            pinned_root: None,
        }
    }

    pub fn with_faults(self, faults: Arc<DiskFaults>) -> Self {
        Self { faults, ..self }
    }

    /// Once `root` has existed, every operation fails while it is unmounted, moved or replaced.
    /// A directory reads as absent only if the listing of its parent confirms that.
    pub fn with_pinned_root(self) -> Self {
        Self { pinned_root: Some(OnceLock::new()), ..self }
    }

    fn verify_pinned_root(&self) -> io::Result<()> {
        let Some(pinned_root) = &self.pinned_root else { return Ok(()) };
        let Some(directory) = pinned_root.get() else {
            // The trailing separator refuses a FIFO, whose `open` would block.
            return match File::open(self.root.join("")) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.map(|directory| drop(pinned_root.set(directory))),
            };
        };
        // `NotFound` would tell the caller that its file has been deleted.
        let actual = match fs::metadata(&self.root) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if actual.map(get_identity) != Some(get_identity(directory.metadata()?)) {
            let root = self.root.display();
            return Err(io::Error::other(format!("{root} was unmounted or replaced")));
        }
        Ok(())
    }

    /// Returns whether a pinned root contains `path`, according to the listing of its parent.
    fn is_in_pinned_root(&self, path: &str) -> io::Result<bool> {
        if self.pinned_root.as_ref().and_then(OnceLock::get).is_none() {
            return Ok(false);
        }
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok(path.is_empty() || self.list_directory(parent)?.iter().any(|entry| entry.name == name))
    }

    /// Runs `operation` on the absolute path, and names that path in its error.
    fn access<T>(
        &self,
        path: &str,
        operation: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        self.verify_pinned_root()
            .and_then(|()| operation(&path))
            .and_then(|value| self.verify_pinned_root().map(|()| value))
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    /// Creates `directory` and its ancestors, durably and closed to other users.
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        if directory.as_os_str().is_empty() || directory.is_dir() {
            return Ok(());
        }
        self.create_parent(directory)?;
        fs::DirBuilder::new().recursive(true).mode(0o750).create(directory)?;
        // The next attempt would take an existing directory for a durable one.
        self.sync_parent(directory).inspect_err(|_| drop(fs::remove_dir(directory)))
    }

    fn create_parent(&self, path: &Path) -> io::Result<()> {
        path.parent().map_or(Ok(()), |parent| self.create_directory(parent))
    }

    fn sync_parent(&self, path: &Path) -> io::Result<()> {
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        self.faults.inject_sync_faults()?;
        File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
    }

    fn create_locked_root(&self) -> io::Result<File> {
        self.create_directory(&self.root)?;
        let directory = File::open(&self.root)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error,
            TryLockError::WouldBlock => io::Error::other("another process uses this archive"),
        })?;
        Ok(directory)
    }

    fn take_deferred_lock(&self) -> io::Result<()> {
        if self.lock.get().is_none() && self.is_lock_deferred.load(Ordering::Relaxed) {
            let directory = self.create_locked_root()?;
            if fs::read_dir(&self.root)?.next().is_some() {
                return Err(io::Error::other("another process has created this archive; restart"));
            }
            // The node has created missing ancestors for its admin socket, without a sync.
            for ancestor in self.root.ancestors().skip(1) {
                match self.sync_parent(ancestor) {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
                    result => result?,
                }
            }
            self.lock.get_or_init(|| directory);
        }
        Ok(())
    }
}

impl FileSystem for DiskFileSystem {
    fn lock_for_writing(&self) -> io::Result<()> {
        if self.lock.get().is_some() {
            return Ok(());
        }
        self.access("", |root| {
            match self.create_locked_root() {
                Ok(directory) => _ = self.lock.get_or_init(|| directory),
                // A missing directory reads as an empty archive, on which a replica can start.
                Err(error)
                    if matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::NOSPC))
                        && !root.exists() =>
                {
                    self.is_lock_deferred.store(true, Ordering::Relaxed)
                }
                Err(error) => return Err(error),
            }
            Ok(())
        })
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            // A file can be renamed between the listing and this call.
            let length = entry.metadata().map_or(0, |metadata| metadata.len());
            Ok(DirectoryEntry { name: entry.file_name().to_string_lossy().into_owned(), length })
        };
        let mut entries: Vec<DirectoryEntry> =
            self.access(path, |directory| match fs::read_dir(directory) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    if !self.is_in_pinned_root(path)? {
                        return Ok(Vec::new());
                    }
                    // A running replica may have created `directory` since the first attempt.
                    fs::read_dir(directory)?.map(describe).collect()
                }
                listing => listing?.map(describe).collect(),
            })?;
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(entries)
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        self.access(path, |path| fs::read(path))
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let name = path;
        self.access(path, |path| {
            if self.faults.is_full.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.take_deferred_lock()?;
            if offset == 0 {
                self.create_parent(path)?;
            }
            let file =
                File::options().write(true).create(offset == 0).truncate(false).open(path)?;
            let metadata = file.metadata()?;
            if metadata.nlink() > 1 && offset > 0 {
                // Another epoch shares the file.
                self.write_file_atomically(name, &fs::read(path)?)?;
                return self.write_tail(name, offset, bytes);
            }
            let length = metadata.len();
            if length < offset {
                let message = format!("the file has {length} bytes, but {offset} were written");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
            if length > offset {
                file.set_len(offset)?;
            }
            file.write_all_at(bytes, offset)
        })
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        self.faults.inject_sync_faults()?;
        self.access(path, |path| File::open(path)?.sync_data())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.access(to, |to| {
            self.take_deferred_lock()?;
            self.create_parent(to)?;
            fs::rename(self.root.join(from), to)?;
            self.sync_parent(to)
        })
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.access(path, |path| self.take_deferred_lock().and_then(|()| fs::remove_file(path)))
    }

    fn link_files(&self, pairs: &[[String; 2]]) -> io::Result<()> {
        let get_parent = |[_, to]: &[String; 2]| Path::new(to).parent().map(Path::to_owned);
        for group in pairs.chunk_by(|a, b| get_parent(a) == get_parent(b)) {
            self.access(&group[0][1], |first| {
                self.create_parent(first)?;
                for [from, to] in group {
                    fs::hard_link(self.root.join(from), self.root.join(to))?;
                }
                self.sync_parent(first)
            })?;
        }
        Ok(())
    }

    fn get_free_bytes(&self) -> Option<u64> {
        let statistics = rustix::fs::statvfs(&self.root).ok()?;
        Some(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}
