//! Keeps the newest picture of each area.

use crate::{Area, BoundingBox, Picture, PictureId, covers_area};

/// A value for the newest picture of each area, all of one epoch and scope. A radar can publish a
/// small area cycles ahead of a large one.
pub struct NewestByArea<T> {
    /// In the order of insertion.
    entries: Vec<(PictureId, Area, T)>,
}

impl<T> Default for NewestByArea<T> {
    fn default() -> Self {
        Self { entries: Vec::new() }
    }
}

impl<T> NewestByArea<T> {
    /// An entry that is this far behind a new one is removed.
    const MAX_LAG_CYCLES: u64 = 4;

    /// Returns the values that this one makes obsolete.
    pub fn insert_value(&mut self, picture: &Picture, area: Area, value: T) -> Vec<T> {
        let id = PictureId::from_picture(picture);
        let is_obsolete = |&mut (old_id, old_area, _): &mut (PictureId, Area, T)| {
            (old_id.epoch, old_id.scope) != (id.epoch, id.scope)
                || old_area == area
                || id.cycle.cycles_since(old_id.cycle) > Self::MAX_LAG_CYCLES
                || (old_id.cycle <= id.cycle && covers_answer(area, old_area))
        };
        let obsolete = self.entries.extract_if(.., is_obsolete).map(|(.., value)| value).collect();
        self.entries.push((id, area, value));
        obsolete
    }

    pub fn iterate_values(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|(.., value)| value)
    }

    /// Returns the value of the newest picture of any area.
    pub fn get_newest(&self) -> Option<&T> {
        self.entries.iter().max_by_key(|(id, ..)| id.cycle).map(|(.., value)| value)
    }

    /// Returns the value of the newest picture that answers a request for `area`.
    pub fn find_value(&self, area: Area) -> Option<&T> {
        let entries = self.entries.iter().filter(|&&(_, outer, _)| covers_answer(outer, area));
        entries.max_by_key(|(id, ..)| id.cycle).map(|(.., value)| value)
    }
}

/// A reader of [`BoundingBox::EMPTY`] takes all annotations, which a picture of another box can lack.
fn covers_answer(outer: Area, inner: Area) -> bool {
    covers_area(outer, inner)
        && (inner != Some(BoundingBox::EMPTY) || outer.is_none_or(|it| Some(it) == inner))
}
