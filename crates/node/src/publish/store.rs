//! The decoded parts of the pictures that this node has fetched for its own clients.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use trackmesh_types::{Cycle, Instant, Picture, Scope, Track};
use trackmesh_wire::{
    AnnotationRecord, DecodeError, Summary, TileId, decode_tile,
    messages::pictures::{ObjectName, Part},
};

use super::source::USE_LIFETIME;

#[derive(Clone)]
enum Contents {
    Summary(Arc<Summary>),
    Tracks(Arc<Vec<Track>>),
}

#[derive(Clone)]
struct Version {
    contents: Contents,
    decoded_at: Instant,
}

#[derive(Default)]
pub struct Store {
    versions: BTreeMap<(Scope, Part, Cycle), Version>,
    records: BTreeMap<u64, AnnotationRecord>,
}

impl Store {
    pub fn has_object(&self, scope: Scope, name: ObjectName) -> bool {
        match name.part {
            Part::Record(hash) => self.records.contains_key(&hash),
            part => self.versions.contains_key(&(scope, part, name.cycle)),
        }
    }

    pub fn find_summary(&self, scope: Scope, cycle: Cycle) -> Option<&Arc<Summary>> {
        match &self.versions.get(&(scope, Part::Summary, cycle))?.contents {
            Contents::Summary(summary) => Some(summary),
            Contents::Tracks(_) => None,
        }
    }

    pub fn get_tracks(&self, scope: Scope, tile: TileId, cycle: Cycle) -> &[Track] {
        match self.versions.get(&(scope, Part::Tile(tile), cycle)) {
            Some(Version { contents: Contents::Tracks(tracks), .. }) => tracks,
            _ => &[],
        }
    }

    /// Returns the tiles of which the version of `cycle` is here.
    pub fn list_tiles(&self, scope: Scope, cycle: Cycle) -> Vec<TileId> {
        let find_tile = |&(own_scope, part, own_cycle)| match part {
            Part::Tile(tile) if (own_scope, own_cycle) == (scope, cycle) => Some(tile),
            _ => None,
        };
        self.versions.keys().filter_map(find_tile).collect()
    }

    /// Returns the newest cycle up to `cycle` of which `part` is here.
    pub fn find_version(&self, scope: Scope, part: Part, cycle: Cycle) -> Option<Cycle> {
        let mut versions = self.versions.range((scope, part, Cycle(0))..=(scope, part, cycle));
        versions.next_back().map(|(&(_, _, cycle), _)| cycle)
    }

    /// Decodes a summary, a tile or a record against the version of `base_cycle`.
    pub fn decode_object(
        &mut self,
        now: Instant,
        (scope, name): (Scope, ObjectName),
        base_cycle: Option<Cycle>,
        bytes: &[u8],
    ) -> Result<(), DecodeError> {
        let contents = match name.part {
            Part::Record(hash) => {
                self.records.insert(hash, AnnotationRecord::decode(bytes, hash)?);
                return Ok(());
            }
            Part::Tile(tile) => {
                let base = base_cycle.map(|cycle| self.get_tracks(scope, tile, cycle));
                Contents::Tracks(decode_tile(tile, bytes, base.unwrap_or_default())?.into())
            }
            _ => {
                let base = base_cycle.and_then(|cycle| self.find_summary(scope, cycle));
                Contents::Summary(Arc::new(Summary::decode(bytes, base.map(Arc::as_ref))?))
            }
        };
        self.versions.insert((scope, name.part, name.cycle), Version { contents, decoded_at: now });
        Ok(())
    }

    /// Returns the picture of `summary` with `tiles`, and with those marks and zones that are known.
    pub fn assemble_picture(&self, summary: &Summary, tiles: &[TileId]) -> Picture {
        let mut picture = summary.outline.clone();
        let lists = tiles.iter().map(|&tile| self.get_tracks(picture.scope, tile, picture.cycle));
        let mut tracks: Vec<&Track> = lists.flatten().collect();
        tracks.sort_by_key(|track| track.id);
        picture.tracks = tracks.into_iter().cloned().collect();
        for reference in summary.references.iter() {
            match self.records.get(&reference.hash).cloned() {
                Some(AnnotationRecord::Mark(mark)) => picture.annotations.marks.insert_record(mark),
                Some(AnnotationRecord::Zone(zone)) => picture.annotations.zones.insert_record(zone),
                None => {}
            }
        }
        picture
    }

    /// Makes the global tiles up to `last_cycle` bases in the partition `scope`.
    pub fn inherit_tiles(&mut self, scope: Scope, last_cycle: Cycle) {
        let inherited = self.versions.iter().filter(|&(&(own_scope, part, cycle), _)| {
            own_scope == Scope::Global && part != Part::Summary && cycle <= last_cycle
        });
        let copies = inherited.map(|(&(_, part, cycle), it)| ((scope, part, cycle), it.clone()));
        self.versions.extend(Vec::from_iter(copies));
    }

    pub fn remove_scope(&mut self, removed: Scope) {
        self.versions.retain(|&(scope, ..), _| scope != removed);
    }

    /// Keeps the versions of `pinned_cycles`, the recent newest version of each part, the
    /// newest global summary, and the records that any of these name.
    pub fn remove_old_versions(&mut self, now: Instant, pinned_cycles: &BTreeSet<(Scope, Cycle)>) {
        let keys: Vec<_> = self.versions.keys().copied().collect();
        let mut successors = keys.iter().skip(1);
        self.versions.retain(|&(own_scope, part, cycle), version| {
            let is_newest =
                successors.next().is_none_or(|next| (next.0, next.1) != (own_scope, part));
            let is_recent = now < version.decoded_at + 2 * USE_LIFETIME;
            pinned_cycles.contains(&(own_scope, cycle))
                || is_newest && (is_recent || (own_scope, part) == (Scope::Global, Part::Summary))
        });
        let summaries: Vec<_> = (self.versions.values())
            .filter_map(|version| match &version.contents {
                Contents::Summary(summary) => Some(summary),
                Contents::Tracks(_) => None,
            })
            .collect();
        self.records.retain(|&hash, _| {
            summaries.iter().any(|summary| summary.references.find_record(hash).is_some())
        });
    }
}
