//! Encodes the objects of the recent pictures of a sink, when a child first needs them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use trackmesh_types::{
    ChangeLog, Cycle, Instant, MAX_SKIPPED_CYCLES, Picture, Scope, Table, Track,
};
use trackmesh_wire::{
    AnnotationRecord, RecordReference, Summary, TileId, encode_tile, index_tiles,
    messages::pictures::{Base, Directory, ObjectName, Part, encode_changes},
};

use super::relay::Relay;
use crate::{Output, context::Context};

/// A child that joins starts from the keyframe of a multiple of this, which all such children share.
pub const KEYFRAME_PERIOD_CYCLES: u64 = 8;
/// With children, a sink keeps this many pictures, for those that catch up.
const RECENT_PICTURE_COUNT: usize = 16;
/// This many older pictures stay while slow children use them, each for `USE_LIFETIME`.
const MAX_USED_PICTURE_COUNT: usize = 4;
pub const USE_LIFETIME: Duration = Duration::from_secs(10);

/// Children keep the tiles of their last global picture for longer than this.
const MAX_INHERITANCE_AGE_CYCLES: u64 = 10;

const MAX_FORMING_CYCLES: u64 = 3;
/// About what one source adds to a keyframe, with its share of the track.
const SOURCE_BITS: usize = 32;
const NEGLIGIBLE_AIRTIME_S: f64 = 0.01;

struct SourcePicture {
    picture: Arc<Picture>,
    tiles: OnceLock<BTreeMap<TileId, Vec<u32>>>,
    records: Arc<OnceLock<Records>>,
    /// When a child last needed an object of it, other than a delta against its predecessor.
    used_at: Option<Instant>,
    /// No sink has announced its predecessor.
    is_first: bool,
    /// The picture against which its tiles are pushed.
    base_cycle: Option<Cycle>,
}

struct Records {
    references: Table<RecordReference>,
    by_hash: BTreeMap<u64, AnnotationRecord>,
}

impl SourcePicture {
    fn new(picture: Arc<Picture>) -> Self {
        let (tiles, records, base_cycle) =
            (OnceLock::new(), Arc::default(), picture.previous_cycle);
        Self { picture, tiles, records, used_at: None, is_first: false, base_cycle }
    }

    fn get_tiles(&self) -> &BTreeMap<TileId, Vec<u32>> {
        self.tiles.get_or_init(|| index_tiles(&self.picture.tracks))
    }

    fn list_tracks(&self, tile: TileId) -> Vec<&Track> {
        let indexes = self.get_tiles().get(&tile).into_iter().flatten();
        indexes.map(|&index| &self.picture.tracks[index as usize]).collect()
    }

    fn get_records(&self) -> &Records {
        self.records.get_or_init(|| {
            let (mut references, mut by_hash) = (Table::default(), BTreeMap::new());
            for record in AnnotationRecord::list_records(&self.picture.annotations) {
                let reference = record.to_reference();
                references.insert_record(reference);
                by_hash.insert(reference.hash, record);
            }
            Records { references, by_hash }
        })
    }

    fn build_summary(&self) -> Summary {
        Summary::from_picture(&self.picture, self.get_records().references.clone())
    }
}

#[derive(Default)]
pub struct Source {
    pub has_children: bool,
    /// Those that are announced.
    recent: VecDeque<SourcePicture>,
    newest: Option<Arc<Picture>>,
    /// A partition, and the global picture that its first one is encoded against. The children hold
    /// that picture, and most of its tracks only become stale.
    inheritance: Option<(Scope, Cycle)>,
    /// The archive lacks some changes after this cycle, so it is not read again for an older one.
    unarchived_after: Cycle,
}

impl Source {
    /// `list_fetched` returns the last pictures that this node has fetched with all their tiles, in order.
    pub fn add_picture(
        &mut self,
        context: &Context,
        picture: Arc<Picture>,
        list_fetched: impl FnOnce() -> Vec<Arc<Picture>>,
    ) {
        self.remove_old_pictures(context.now.monotonic);
        let last = self.newest.replace(picture.clone()).filter(|last| last.scope == picture.scope);
        let is_first = picture.previous_cycle.is_none()
            || (picture.scope != Scope::Global
                && self.recent.back().is_none_or(|last| last.picture.scope != picture.scope));
        if is_first && is_forming(context, &picture, last.as_deref()) {
            return;
        }
        self.recent.retain(|old| old.picture.epoch == picture.epoch);
        let has_same_records = |last: &&SourcePicture| {
            let (old, new) = (&last.picture.annotations, &picture.annotations);
            old.marks == new.marks && old.zones == new.zones
        };
        let records = self.recent.back().filter(has_same_records).map(|last| last.records.clone());
        let mut source = SourcePicture::new(picture.clone());
        (source.records, source.is_first) = (records.unwrap_or_default(), is_first);
        if is_first && picture.scope != Scope::Global {
            let inherited_cycle = self.select_inherited_cycle(&picture, list_fetched());
            self.inheritance = inherited_cycle.map(|cycle| (picture.scope, cycle));
            source.base_cycle = inherited_cycle.or(source.base_cycle);
        }
        self.recent.push_back(source);
    }

    /// Returns the newest global picture shortly before `first`, which is then among `recent`.
    fn select_inherited_cycle(
        &mut self,
        first: &Picture,
        fetched: Vec<Arc<Picture>>,
    ) -> Option<Cycle> {
        let is_usable = |base: &Picture| {
            (base.scope, base.epoch) == (Scope::Global, first.epoch)
                && (1..=MAX_INHERITANCE_AGE_CYCLES).contains(&first.cycle.cycles_since(base.cycle))
        };
        let bases = self.recent.iter().map(|it| &it.picture).filter(|base| is_usable(base));
        let mut base_cycle = bases.map(|base| base.cycle).max();
        for base in fetched {
            if is_usable(&base) && base_cycle < Some(base.cycle) {
                base_cycle = Some(base.cycle);
                self.recent.push_back(SourcePicture::new(base));
            }
        }
        base_cycle
    }

    fn get_inherited_cycle(&self, scope: Scope) -> Option<Cycle> {
        self.inheritance.filter(|it| it.0 == scope).map(|(_, cycle)| cycle)
    }

    /// Leaves room for one picture. Freeing one takes about 30 ns for each track.
    pub fn remove_old_pictures(&mut self, now: Instant) {
        let recent_count =
            if self.has_children { RECENT_PICTURE_COUNT } else { KEYFRAME_PERIOD_CYCLES as usize };
        let old_count = self.recent.len().saturating_sub(recent_count - 1);
        let mut used_count = 0;
        for index in (0..old_count).rev() {
            let is_used = self.recent[index].used_at.is_some_and(|time| now < time + USE_LIFETIME);
            used_count += usize::from(is_used);
            if !is_used || used_count > MAX_USED_PICTURE_COUNT {
                self.recent.remove(index);
            }
        }
    }

    pub fn get_newest_picture(&self) -> Option<&Arc<Picture>> {
        self.newest.as_ref()
    }

    /// `change_log` now holds what the archive has after cycle `after`.
    pub fn finish_archive_read(&mut self, after: Cycle, change_log: &ChangeLog) {
        if self.get_newest_picture().is_some_and(|newest| needs_archive(after, newest, change_log))
        {
            self.unarchived_after = self.unarchived_after.max(after);
        }
    }

    /// Keeps the picture of `name`, which a child needs, as a base for that child.
    pub fn record_use(&mut self, now: Instant, scope: Scope, name: ObjectName) {
        if let Some(index) =
            self.find_index(scope, name.cycle).filter(|_| name.base != Base::Previous)
        {
            self.recent[index].used_at = Some(now);
        }
    }

    /// Announces the newest picture to the children of `relay`, and encodes what they need.
    pub fn supply_relay(&self, context: &mut Context, relay: &mut Relay, change_log: &ChangeLog) {
        let Some(SourcePicture { picture: newest, .. }) = self.recent.back() else { return };
        let announce = |context: &mut Context, relay: &mut Relay, name| {
            if let Some(bytes) = self.encode_object(context, relay.scope, name, change_log) {
                relay.insert_object(context, name, bytes);
            }
        };
        if relay.get_newest_cycle() < newest.cycle {
            announce(context, relay, ObjectName::from_step(newest.cycle, Part::Directory));
        }
        relay.list_demands().into_iter().for_each(|name| announce(context, relay, name));
    }

    fn find_index(&self, scope: Scope, cycle: Cycle) -> Option<usize> {
        let scope =
            if Some(cycle) <= self.get_inherited_cycle(scope) { Scope::Global } else { scope };
        self.recent.iter().rposition(|it| (it.picture.scope, it.picture.cycle) == (scope, cycle))
    }

    fn encode_object(
        &self,
        context: &mut Context,
        scope: Scope,
        name: ObjectName,
        change_log: &ChangeLog,
    ) -> Option<Vec<u8>> {
        if let Part::Record(hash) = name.part {
            let mut tables = self.recent.iter().rev().map(|it| &it.get_records().by_hash);
            return tables.find_map(|table| table.get(&hash)).map(AnnotationRecord::encode);
        }
        let source = &self.recent[self.find_index(scope, name.cycle)?];
        let (cycle, previous_cycle) = (source.picture.cycle, source.base_cycle);
        let base_cycle = name.find_base_cycle(previous_cycle);
        let base = base_cycle.and_then(|cycle| Some(&self.recent[self.find_index(scope, cycle)?]));
        match name.part {
            Part::Directory => {
                let tiles = source.get_tiles().iter();
                let tiles =
                    tiles.map(|(&tile, indexes)| (tile, indexes.len().ilog2() + 1)).collect();
                let ambiguous_cycles = change_log.ambiguous_cycles;
                let find_previous = |&index: &usize| {
                    self.find_index(scope, self.recent[index].base_cycle?)
                        .filter(|&previous| previous < index)
                };
                let indexes = std::iter::successors(self.find_index(scope, cycle), find_previous);
                // The oldest ones would be gone before a request arrives.
                let indexes = Vec::from_iter(indexes.take(RECENT_PICTURE_COUNT - 3));
                let kept = indexes.iter().rev().map(|&index| &self.recent[index]);
                let mut global = kept.clone().filter(|it| it.picture.scope != scope);
                let directory = Directory {
                    inherited_cycle: global.next_back().map(|it| it.picture.cycle),
                    cycle,
                    previous_cycle,
                    kept_cycles: kept.clone().map(|it| it.picture.cycle).collect(),
                    starts_with_keyframes: kept.take(1).any(|it| it.is_first),
                    tiles,
                    ambiguous_cycles,
                };
                Some(directory.encode())
            }
            Part::Summary => {
                let base = base.filter(|base| base.picture.scope == scope);
                Some(source.build_summary().encode(base.map(SourcePicture::build_summary).as_ref()))
            }
            Part::Tile(tile) => {
                let base_tracks = base.map(|base| base.list_tracks(tile)).unwrap_or_default();
                let elapsed_cycles = base.map_or(0, |base| cycle.cycles_since(base.picture.cycle));
                Some(encode_tile(
                    tile,
                    &source.list_tracks(tile),
                    &base_tracks,
                    elapsed_cycles as u32,
                ))
            }
            Part::Changes => {
                let (after, picture) = (base_cycle?, source.picture.clone());
                if after > self.unarchived_after && needs_archive(after, &picture, change_log) {
                    context.outputs.push_back(Output::ReadArchivedChanges { after, picture });
                    return None;
                }
                // The entry of the picture itself keeps the object from being empty.
                Some(encode_changes(change_log.iterate_entries(after, &picture)))
            }
            Part::Record(_) => None,
        }
    }
}

/// Returns whether `picture` is of a partition that still collects the labels of its radars. It would
/// soon be obsolete, and its airtime would delay them.
fn is_forming(context: &Context, picture: &Picture, last: Option<&Picture>) -> bool {
    let Scope::Partial { since, .. } = picture.scope else { return false };
    let count_sources = |it: &Picture| it.tracks.iter().map(|track| track.sources.len()).sum();
    let [count, last_count]: [usize; 2] =
        [Some(picture), last].map(|it| it.map_or(0, count_sources));
    let airtime_s = (count * SOURCE_BITS) as f64 / context.mesh.get_radio_rate_bit_s();
    picture.cycle < since + MAX_FORMING_CYCLES
        && airtime_s > NEGLIGIBLE_AIRTIME_S
        && count > last_count + last_count / 10
}

/// Returns whether `change_log` lacks saved changes from cycle `after` to `newest`.
fn needs_archive(after: Cycle, newest: &Picture, change_log: &ChangeLog) -> bool {
    newest.scope == Scope::Global
        && (1..=MAX_SKIPPED_CYCLES).contains(&newest.cycle.cycles_since(after))
        && !change_log.has_changes(after, newest)
}
