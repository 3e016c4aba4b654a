//! A durable set, as a directory of empty files.

use std::{collections::BTreeSet, fmt::Display, io, str::FromStr};

use trackmesh_archive::FileSystem;

pub struct MarkerSet<T> {
    directory: &'static str,
    values: BTreeSet<T>,
}

impl<T: Copy + Display + FromStr + Ord> MarkerSet<T> {
    pub fn open(files: &dyn FileSystem, directory: &'static str) -> io::Result<Self> {
        let entries = files.list_directory(directory)?.into_iter();
        Ok(Self { directory, values: entries.filter_map(|it| it.name.parse().ok()).collect() })
    }

    pub fn get_values(&self) -> &BTreeSet<T> {
        &self.values
    }

    pub fn insert_value(&mut self, files: &dyn FileSystem, value: T) -> io::Result<()> {
        if !self.values.contains(&value) {
            files.write_file_atomically(&format!("{}/{value}", self.directory), &[])?;
            self.values.insert(value);
        }
        Ok(())
    }

    /// Returns whether it had `value`. After a failure or a crash, the next `open` can have it again.
    pub fn remove_value(&mut self, files: &dyn FileSystem, value: T) -> bool {
        let is_removed = self.values.remove(&value);
        if is_removed && let Err(error) = files.remove_file(&format!("{}/{value}", self.directory))
        {
            tracing::warn!(%error, "cannot delete a marker file of the spool");
        }
        is_removed
    }
}
