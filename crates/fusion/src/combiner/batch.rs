//! The local tracks that one head has received for one cycle, and their groups.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{
    BiasEstimate, Claim, Estimate, FixedPoint, LocalPlane, NodeId, RadarReport, Reporter, TrackId,
    TrackKey,
};

use super::convert::Conversion;
use crate::{
    PlaneTransform, fuse_estimates,
    grid::sort_by_position,
    prepare::{BiasVariance, is_usable},
};

/// The most local tracks that one cycle takes in. Further reports are dropped.
const MAX_TRACK_COUNT: usize = 1 << 22;
/// A report of this many tracks is sorted by position, so that later steps read their groups in
/// sequence. The groups of a smaller report fit in the processor's cache.
const MIN_SORTED_COUNT: usize = 2048;
const SORT_CELL_M: f64 = 2000.0;

/// The indexes of a member in `Batch::radars` and in `Radar::keys`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct MemberIndex {
    pub radar: u16,
    pub track: u16,
}

pub type MemberList = SmallVec<[MemberIndex; 8]>;

pub struct Radar {
    pub reporter: Reporter,
    pub bias: BiasEstimate,
    pub position_m: [f64; 2],
    /// The members of this radar. Most steps read only the keys or only the estimates.
    pub keys: Vec<TrackKey>,
    /// In the plane of the batch.
    pub estimates: Vec<Estimate>,
    /// The members without a group.
    pub free_tracks: Vec<u16>,
    /// One bit for each unlabelled track number that has arrived.
    received_numbers: Vec<u64>,
}

impl Radar {
    /// Adds the unlabelled members from `first_track` on to `free_tracks`, except duplicates.
    /// Returns how many it has added.
    fn insert_free_tracks(&mut self, first_track: usize) -> usize {
        let previous_count = self.free_tracks.len();
        for (track, &key) in (first_track..).zip(&self.keys[first_track..]) {
            let TrackKey::Unlabelled(number) = key else { continue };
            let (word, mask) = (usize::from(number / 64), 1 << (number % 64));
            if word >= self.received_numbers.len() {
                self.received_numbers.resize(word + 1, 0);
            }
            if self.received_numbers[word] & mask == 0 {
                self.received_numbers[word] |= mask;
                self.free_tracks.push(track as u16);
            }
        }
        self.free_tracks.len() - previous_count
    }
}

/// The members that the head takes for one target, at most one from each radar.
#[derive(Clone, Default)]
pub struct Group {
    pub label: Option<TrackId>,
    pub members: MemberList,
    /// The first `sent_count` members were covered by an earlier flush, and never move.
    pub sent_count: usize,
}

impl Group {
    pub fn find_member(&self, radar: u16) -> Option<MemberIndex> {
        self.members.iter().copied().find(|index| index.radar == radar)
    }

    pub fn get_unsent_members(&self) -> &[MemberIndex] {
        &self.members[self.sent_count..]
    }
}

pub struct Batch {
    pub origin: FixedPoint,
    pub radars: Vec<Radar>,
    pub groups: Vec<Group>,
    /// For each group, fused from all of its members. The association reads only these.
    pub group_estimates: Vec<Estimate>,
    /// The labelled members that fit no group, and go to the root alone.
    pub outliers: Vec<MemberIndex>,
    pub has_unsent_tracks: bool,
    plane: LocalPlane,
    radar_indexes: FxHashMap<NodeId, u16>,
    group_indexes: FxHashMap<TrackId, u32>,
    /// The labelled members that have arrived but are not in the group of their label.
    departed_members: FxHashSet<(u16, TrackKey)>,
    track_count: usize,
}

impl Batch {
    pub fn new(origin: FixedPoint) -> Self {
        Self {
            origin,
            radars: Vec::new(),
            groups: Vec::new(),
            group_estimates: Vec::new(),
            outliers: Vec::new(),
            has_unsent_tracks: false,
            plane: LocalPlane::new(origin.into()),
            radar_indexes: FxHashMap::default(),
            group_indexes: FxHashMap::default(),
            departed_members: FxHashSet::default(),
            track_count: 0,
        }
    }

    pub fn add_report(&mut self, mut report: RadarReport) {
        let plane = LocalPlane::new(report.origin.into());
        let radar_index = self.register_radar(&report, &plane);
        let radar = &mut self.radars[usize::from(radar_index)];
        // Keys of different label versions could name one track twice.
        if radar.reporter != report.reporter || self.track_count >= MAX_TRACK_COUNT {
            return;
        }
        let first_track = radar.keys.len();
        report.tracks.retain(is_usable);
        report.tracks.truncate((1 << u16::BITS) - first_track);
        self.track_count += report.tracks.len();
        let order = if report.tracks.len() >= MIN_SORTED_COUNT {
            sort_by_position(SORT_CELL_M, report.tracks.iter().map(|track| track.position_m))
        } else {
            (0..report.tracks.len() as u32).collect()
        };
        radar.keys.extend(order.iter().map(|&index| report.tracks[index as usize].key));
        let conversion = Conversion {
            bias_variance: BiasVariance::new(report.bias.sigma),
            transform: PlaneTransform::new(&plane, &self.plane),
        };
        conversion.convert_tracks(&report.tracks, &order, &mut radar.estimates);
        let free_count = radar.insert_free_tracks(first_track);
        self.has_unsent_tracks |= free_count > 0;
        if free_count < order.len() {
            for track in first_track..radar.keys.len() {
                self.insert_labelled_member(MemberIndex {
                    radar: radar_index,
                    track: track as u16,
                });
            }
        }
    }

    fn register_radar(&mut self, report: &RadarReport, plane: &LocalPlane) -> u16 {
        *self.radar_indexes.entry(report.reporter.radar).or_insert_with(|| {
            self.radars.push(Radar {
                reporter: report.reporter,
                bias: report.bias,
                position_m: self.plane.project(plane.unproject([0.0; 2])),
                keys: Vec::new(),
                estimates: Vec::new(),
                free_tracks: Vec::new(),
                received_numbers: Vec::new(),
            });
            (self.radars.len() - 1) as u16
        })
    }

    /// Adds a member to the group of its label, unless it has no label or is a duplicate.
    fn insert_labelled_member(&mut self, index: MemberIndex) {
        let radar = &self.radars[usize::from(index.radar)];
        let key = radar.keys[usize::from(index.track)];
        let TrackKey::Labelled(label) = key else { return };
        let estimate = &radar.estimates[usize::from(index.track)];
        let group_index = *self.group_indexes.entry(label).or_insert(self.groups.len() as u32);
        let Some(group) = self.groups.get_mut(group_index as usize) else {
            self.groups.push(Group {
                label: Some(label),
                members: smallvec![index],
                sent_count: 0,
            });
            self.group_estimates.push(*estimate);
            self.has_unsent_tracks = true;
            return;
        };
        if group.find_member(index.radar).is_none()
            && !self.departed_members.contains(&(index.radar, key))
        {
            let fused = &mut self.group_estimates[group_index as usize];
            if fused.domain == estimate.domain {
                *fused = fuse_estimates(fused, estimate);
                group.members.push(index);
            } else {
                self.departed_members.insert((index.radar, key));
                self.outliers.push(index);
            }
            self.has_unsent_tracks = true;
        }
    }

    /// Leaves the estimate of the group to `update_estimate`.
    pub fn remove_member(&mut self, group_index: usize, index: MemberIndex) {
        self.groups[group_index].members.retain(|member| *member != index);
        self.departed_members.insert((index.radar, self.get_key(index)));
    }

    #[inline]
    pub fn get_key(&self, index: MemberIndex) -> TrackKey {
        self.radars[usize::from(index.radar)].keys[usize::from(index.track)]
    }

    #[inline]
    pub fn get_estimate(&self, index: MemberIndex) -> &Estimate {
        &self.radars[usize::from(index.radar)].estimates[usize::from(index.track)]
    }

    #[inline]
    pub fn build_claim(&self, index: MemberIndex) -> Claim {
        let reporter = self.radars[usize::from(index.radar)].reporter;
        Claim { reporter, key: self.get_key(index) }
    }

    /// `members` must not be empty.
    pub fn fuse_members(&self, members: &[MemberIndex]) -> Estimate {
        members[1..].iter().fold(*self.get_estimate(members[0]), |fused, &index| {
            fuse_estimates(&fused, self.get_estimate(index))
        })
    }

    /// Fuses the estimate of a group again after its members have changed.
    pub fn update_estimate(&mut self, group_index: usize) {
        self.group_estimates[group_index] = self.fuse_members(&self.groups[group_index].members);
    }
}
