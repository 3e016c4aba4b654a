//! A sorted list of records that successive pictures share until it changes.

use std::{ops::Deref, sync::Arc};

use serde::{Deserialize, Serialize};

pub trait Record: Clone + PartialEq {
    fn get_key(&self) -> u64;
}

impl<T: Record> Record for Arc<T> {
    fn get_key(&self) -> u64 {
        T::get_key(self)
    }
}

/// The keys ascend strictly. A clone shares the records, and comparing it takes constant time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table<T: Eq>(Arc<Vec<T>>);

impl<T: Eq> Default for Table<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Eq> Deref for Table<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: Record + Eq> Table<T> {
    /// Returns `None` unless the keys of `records` ascend strictly.
    pub fn from_sorted(records: Vec<T>) -> Option<Self> {
        let is_sorted = records.is_sorted_by(|left, right| left.get_key() < right.get_key());
        is_sorted.then(|| Self(records.into()))
    }

    pub fn find_record(&self, key: u64) -> Option<&T> {
        self.binary_search_by_key(&key, T::get_key).ok().map(|index| &self[index])
    }

    /// Replaces the record with the same key, if there is one.
    pub fn insert_record(&mut self, record: T) {
        match self.binary_search_by_key(&record.get_key(), T::get_key) {
            Ok(index) => Arc::make_mut(&mut self.0)[index] = record,
            Err(index) => Arc::make_mut(&mut self.0).insert(index, record),
        }
    }

    pub fn remove_record(&mut self, key: u64) -> Option<T> {
        let index = self.binary_search_by_key(&key, T::get_key).ok()?;
        Some(Arc::make_mut(&mut self.0).remove(index))
    }

    pub fn retain_records(&mut self, predicate: impl FnMut(&T) -> bool) {
        Arc::make_mut(&mut self.0).retain(predicate);
    }
}
