//! Replaces a small file atomically.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Replaces the content of `path` atomically and durably.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
}
