//! The exchange in which a radar sends its source log and learns its labels.
//!
//! The radar drives it with one request a cycle. Any request or reply may be lost or repeated. If
//! the two tables still differ, their digests do, and the radar uploads its table.
//!
//! A track number in either message names the source that had it in the last list of the request.
//! The log, uploads and label changes travel in pages, and each reply to a page prompts the next request.

use std::time::Duration;

use trackmesh_types::{
    Alignment, Boot, ClusterReport, Covariance, Cycle, DomainSet, FixedPoint, LoadLevel, LogPage,
    LogReceipt, RadarHealth, RadarReport, Scope, Track, TrackId, TrackNumber,
};

use crate::{
    estimate::{CovarianceExt, split_vector},
    known_errors::KnownErrors,
};

/// In `LabelUpdate::changes`, this makes the radar report a track as new. No track has this ID.
pub(crate) const REVOKED_LABEL: TrackId = TrackId(0);

/// Between these offered airtimes, the sources that a picture waits for fall to `FAST_SOURCE_COUNT`.
const CROWDED_AIRTIMES_MS: [f64; 2] = [35.0, 50.0];
const FAST_SOURCE_COUNT: f64 = 3.0;
/// With a lower limit, most sources that follow the three primary ones of a target are redundant.
const MAX_SHEDDING_SOURCE_LIMIT: f64 = 6.0;

/// A position in the sequence of one radar's bindings, ordered by their last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LabelCursor {
    pub changed: Cycle,
    pub number: TrackNumber,
}

impl LabelCursor {
    /// Returns the cursor that follows every change up to `cycle`.
    pub(crate) fn after_cycle(cycle: Cycle) -> Self {
        Self { changed: cycle, number: TrackNumber::MAX }
    }
}

/// The size of the pages in both directions, in units of about one frame.
///
/// It halves after a request without a reply, and grows by one with each reply. So a page that
/// cannot arrive within the lifetime of a message is not repeated at that size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageSize(pub u8);

impl Default for PageSize {
    fn default() -> Self {
        Self(Self::MAX_UNIT_COUNT)
    }
}

impl PageSize {
    const MAX_UNIT_COUNT: u8 = 16;

    pub(crate) fn record_loss(&mut self) {
        self.0 = self.0.div_ceil(2);
    }

    pub(crate) fn record_reply(&mut self) {
        self.0 = (self.0 + 1).min(Self::MAX_UNIT_COUNT);
    }

    pub(crate) fn get_max_event_count(self) -> usize {
        (800 * self.get_unit_count()).min(4000)
    }

    /// Returns how many uploaded labels fit beside `event_count` events of the source log.
    pub(crate) fn get_max_upload_count(self, event_count: usize) -> usize {
        (800 * self.get_unit_count()).saturating_sub(event_count) * 120 / 800
    }

    /// The smallest page has no claims, so that the ends in it travel in one frame.
    pub(crate) fn get_max_claim_count(self) -> usize {
        300 * (self.get_unit_count() - 1)
    }

    pub(crate) fn get_max_change_count(self) -> usize {
        (400 * self.get_unit_count()).min(2000)
    }

    fn get_unit_count(self) -> usize {
        self.0.max(1).into()
    }
}

/// The root merge has recorded a page of events and uploaded labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageReceipt {
    pub last_uploaded_number: Option<TrackNumber>,
}

/// A local track with a label that the root merge may not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadedLabel {
    pub number: TrackNumber,
    pub label: TrackId,
}

/// A label that a radar has found for an unlabelled track, among those that its neighbours announce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LabelClaim {
    pub number: TrackNumber,
    pub label: TrackId,
    /// Another label fits almost as well, so the source starts as a tentative one.
    pub is_doubtful: bool,
}

/// What a radar reports about its sensor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SensorState {
    pub position: FixedPoint,
    pub range_m: u32,
    pub domains: DomainSet,
    pub track_count: u32,
    /// The radar has had only its first few lists, and they were empty, or it has yet to report the first
    /// one after a pause. Its next may hold many more tracks. It is also set while the radar rejects too many
    /// tracks to be shown as watching, since `track_count` omits those.
    pub is_starting: bool,
    /// The percentage of its coverage that a sensor which has just started has yet to scan.
    pub unscanned_percent: u8,
    /// Of the oldest observation in the list, rounded up.
    pub max_observation_age_s: u32,
    pub health: RadarHealth,
    /// From the `SensorProfile`, for the `RadarCoverage`.
    pub has_barometric_altitude: bool,
    /// The correction of the list.
    pub alignment: Option<Alignment>,
    /// `None` if all its sources are to report in every cycle.
    pub reporting: Option<ReportingState>,
}

/// What the root merge needs to divide the reporting among the radars.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReportingState {
    /// Of the busiest channel between it and the sink.
    pub level: LoadLevel,
    /// That channel has room by measurement, so `level` is high only by the estimate of a backlog.
    pub is_level_outdated: bool,
    /// That all sources of its targets would take in one cycle, by its estimate.
    pub offered_airtime_ms: u16,
    pub errors: ErrorProfile,
    pub has_altitude: bool,
    /// The tracks that it sends in a cycle, once all have a label.
    pub reported_count: u32,
    /// The tracks that it holds besides `track_count`, and withholds as likely clutter or for a reused number.
    pub withheld_count: u32,
}

impl ReportingState {
    /// Returns whether the rows that a picture does not wait for follow it, in messages of their own.
    /// An overloaded channel has no time after the picture, and no room for those messages.
    pub fn defers_rows(&self) -> bool {
        f64::from(self.offered_airtime_ms) > CROWDED_AIRTIMES_MS[0] && !self.level.is_overloaded()
    }

    /// Returns how many radars report a target ahead of the picture, on average.
    pub fn get_source_limit(&self) -> f64 {
        self.level.get_source_limit().min(compute_crowd_limit(self.offered_airtime_ms.into()))
    }
}

/// Returns how many sources of a target a picture waits for, however idle the channel is.
pub(crate) fn compute_crowd_limit(offered_airtime_ms: f64) -> f64 {
    let [low_ms, high_ms] = CROWDED_AIRTIMES_MS;
    let crowding = (offered_airtime_ms - low_ms) / (high_ms - low_ms);
    FAST_SOURCE_COUNT / crowding.clamp(0.01, 1.0)
}

/// The typical errors of a radar's reported tracks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ErrorProfile {
    pub range_sigma_m: u16,
    /// The cross-range sigma at 10 km.
    pub cross_range_sigma_m: u16,
}

impl ErrorProfile {
    pub fn from_report(report: &RadarReport) -> Self {
        let (mut along_sum_m, mut across_sum_m, mut range_sum_m) = (0.0, 0.0, 0.0);
        for track in &report.tracks {
            let drift_m = track.velocity_sigma_mps * track.prediction_s.abs();
            along_sum_m += track.range_sigma_m + drift_m;
            across_sum_m += track.cross_range_sigma_m + drift_m;
            range_sum_m += split_vector(track.position_m).0;
        }
        Self {
            range_sigma_m: (along_sum_m / report.tracks.len() as f64).round() as u16,
            cross_range_sigma_m: (1e4 * across_sum_m / range_sum_m).round() as u16,
        }
    }

    /// Returns the position covariance of a track at `range_m` in the unit vector `direction`.
    pub(crate) fn compute_covariance(self, range_m: f64, direction: [f64; 2]) -> Covariance {
        let along_m = f64::from(self.range_sigma_m).max(1.0);
        let across_m = (f64::from(self.cross_range_sigma_m) * range_m / 1e4).max(along_m / 2.0);
        Covariance::from_axes(direction, along_m * along_m, across_m * across_m)
    }
}

/// The tiles whose targets the radars may introduce while the root merge limits the rate.
///
/// All radars order the tiles alike, so the sources of a target leave in the same cycle. A position in
/// that order is a share of all tiles, in units of `1 / TileCredit::END`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TileCredit {
    /// The tiles before `position` are open up to this cycle.
    pub cycle: Cycle,
    pub position: u32,
    /// So many more open in each of the next `TileCredit::MAX_CYCLES`.
    pub step: u32,
    /// The first labels return before the last tiles open. Their claims would take the time of the root
    /// merge from the missing targets, so they follow as the position passes from `END` to twice that.
    pub postpones_claims: bool,
}

impl TileCredit {
    pub const END: u32 = 1 << 12;
    /// The reply that renews the credit follows a picture, and so misses the next cycle.
    pub const MAX_CYCLES: u64 = 2;

    /// Returns the position before which the tiles are open in `cycle`.
    pub fn compute_limit(self, cycle: Cycle) -> u32 {
        let cycle_count = cycle.cycles_since(self.cycle).min(Self::MAX_CYCLES) as u32;
        self.position.saturating_add(self.step.saturating_mul(cycle_count))
    }

    /// The same for the announcements of labels. Postponed ones begin with the last primary sources.
    pub fn compute_announcement_limit(self, cycle: Cycle) -> u32 {
        let limit = self.compute_limit(cycle).saturating_add(self.step);
        if self.postpones_claims { limit.saturating_sub(Self::END) } else { Self::END }
    }

    /// The same for the secondary sources, which first wait for the labels of their targets.
    pub fn compute_secondary_limit(self, cycle: Cycle) -> u32 {
        let label_lag = self.step.saturating_mul(Self::MAX_CYCLES as u32);
        let lag = if self.postpones_claims { label_lag.max(Self::END) } else { label_lag };
        self.compute_limit(cycle).saturating_sub(lag)
    }
}

/// What the root merge tells one radar about the sources that are not bound yet, and about its cycles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SinkLoad {
    /// An estimate of the cycles that those around this radar need to reach the root merge. It is 0
    /// unless some radar has more than 1, in which case each picture closes late.
    pub backlog_cycles: u8,
    /// The cycles that the root merge needs to associate those of all radars.
    pub merge_cycles: u8,
    /// `None` if all tiles are open.
    pub tile_credit: Option<TileCredit>,
    /// The usual time in a cycle by which nearly all rows of its picture have arrived.
    pub arrival_time: Option<Duration>,
}

impl SinkLoad {
    /// Returns whether the radios are the limit by far, so that spare sources are shed at once.
    pub fn is_limited_by_airtime(self) -> bool {
        self.backlog_cycles.saturating_sub(self.merge_cycles) >= 2
    }
}

/// The changes of reporting responsibility since `SyncRequest::assignment_cycle`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Assignment {
    pub cycle: Cycle,
    /// Every source that is not in `redundant_numbers` is responsible.
    pub is_complete: bool,
    /// Sorted.
    pub redundant_numbers: Vec<TrackNumber>,
    /// All of its sources of watched tracks and of those in distress, while its level sheds updates. Sorted.
    pub urgent_numbers: Vec<TrackNumber>,
    /// The sources that are responsible again. Sorted.
    pub recalled_numbers: Vec<TrackNumber>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SyncRequest {
    pub sequence: u32,
    pub cycle: Cycle,
    pub boot: Boot,
    /// `None` until the feed has given a position.
    pub sensor: Option<SensorState>,
    /// The scope that last updated the labels of the radar.
    pub scope: Option<Scope>,
    pub cursor: Option<LabelCursor>,
    /// The cycle of the last `Assignment` from `scope`, or 0.
    pub assignment_cycle: Cycle,
    /// The correction in the configuration of the radar.
    pub declared_alignment: Option<Alignment>,
    /// What the last root merge has known of the radar. Only one that the radar is joining gets it.
    pub known_errors: Option<Box<KnownErrors>>,
    pub log_page: LogPage,
    pub page_size: PageSize,
    /// Further events or labels follow, so the reply only acknowledges this page.
    pub has_next_page: bool,
    /// A track has no label yet, and the next picture is the last that may leave it out.
    pub has_overdue_track: bool,
    /// Without a `cursor`, every label of the radar. With one, which is then that of the global
    /// scope, only the labels that partitions have changed. Sorted by number, and paged.
    pub upload: Option<Vec<UploadedLabel>>,
    pub claims: Vec<LabelClaim>,
    /// Some accepted claims may be in no saved picture, so another root merge needs all labels.
    pub has_unsaved_claims: bool,
    /// A picture of this cycle or a later one was saved, and the root merge lacks what it held.
    pub lost_cycle: Option<Cycle>,
    /// The labelled tracks that have just ended, each as of its last cycle. Only a partition root
    /// that the radar is joining gets them, since it needs their data to resume them.
    pub last_states: Vec<(Cycle, Track)>,
    pub restarts: Option<Restarts>,
}

/// The unlabelled tracks of a radar that have begun near one of its ended tracks, within the window of
/// a restart. Their reports may be late, and the root merge would end that track without them.
#[derive(Clone, Debug, PartialEq)]
pub struct Restarts {
    /// One row for each, of the last list.
    pub report: ClusterReport,
    /// Later requests have the rows of further ones.
    pub has_more: bool,
}

impl SyncRequest {
    /// States `errors` if the radar is joining the root merge of `sink_scope`.
    pub fn add_known_errors(&mut self, errors: Option<KnownErrors>, sink_scope: Scope) {
        self.known_errors = errors.filter(|_| self.scope != Some(sink_scope)).map(Box::new);
    }

    /// Returns whether the level of the radar lets few sources of a target report in every cycle.
    pub(crate) fn sheds_spare_sources(&self) -> bool {
        let reporting = self.sensor.and_then(|sensor| sensor.reporting);
        reporting.is_some_and(|state| state.get_source_limit() < MAX_SHEDDING_SOURCE_LIMIT)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct LabelUpdate {
    /// The sequence number of the request.
    pub sequence: u32,
    pub scope: Scope,
    /// The newest picture whose IDs may be disclosed.
    pub version: Cycle,
    pub log_receipt: LogReceipt,
    pub changes: Vec<(TrackNumber, TrackId)>,
    /// The sources to send with their own estimates from now on, sorted.
    pub tentative_numbers: Vec<TrackNumber>,
    pub assignment: Option<Assignment>,
    /// The claims of the request that have not become bindings, sorted. `changes` omits the labels of
    /// the others. `None` if the request's claims were not examined.
    pub rejected_numbers: Option<Vec<TrackNumber>>,
    /// The accepted claims are of redundant sources, unless `assignment` states otherwise.
    pub are_claims_redundant: bool,
    /// No other radar confirms very many of its sources.
    pub is_uncorroborated: bool,
    /// It withholds tracks as clutter, but other radars confirm most of their sample.
    pub is_sample_confirmed: bool,
    /// Set if the request had `has_next_page`, or its log page left a gap. The reply then changes no label.
    pub page_receipt: Option<PageReceipt>,
    /// Set if more changes follow the last one in `changes`.
    pub continuation: Option<LabelCursor>,
    /// The digest of all labels after `changes`, unless a later change is pending.
    pub digest: Option<u32>,
    /// The root merge does not know the labels that the upload left out.
    pub needs_all_labels: bool,
    /// The tracks whose data has not arrived lately. The next report bypasses the heads with them,
    /// and with the tracks that are overdue for a label. `None` forbids both.
    pub direct_numbers: Option<Vec<TrackNumber>>,
    /// Replaces the correction of the radar's lists. `Alignment::default()` removes it.
    pub alignment: Option<Alignment>,
    /// The range error that the radar is to add to that of each track.
    pub range_sigma_m: u16,
}

/// Returns a number in `0.0..1.0` that is uniform over the IDs, and decides which tracks are shed first.
pub(crate) fn compute_dither(id: TrackId) -> f64 {
    (id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as f64 / 256.0
}

/// Returns a digest that does not depend on the order of `labels`.
pub(crate) fn compute_label_digest(labels: impl Iterator<Item = (TrackNumber, TrackId)>) -> u32 {
    const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
    let hash = |(number, label): (TrackNumber, TrackId)| {
        let mixed = (label.0 ^ u64::from(number) << 40).wrapping_mul(MULTIPLIER);
        ((mixed ^ mixed >> 29).wrapping_mul(MULTIPLIER) >> 32) as u32
    };
    labels.map(hash).fold(0, u32::wrapping_add)
}
