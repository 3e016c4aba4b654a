//! Read access to the saved pictures of a root replica.

use std::{
    collections::BTreeMap,
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use serde::Serialize;
use trackmesh_formats::{
    geojson::CollectionWriter,
    json::{EndJson, IdText, TrackJson},
};
use trackmesh_types::{
    Annotations, Changes, Cycle, EndedTrack, EpochId, Picture, RadarCoverage, Scope, Timeline,
    Track, TrackId, UnixTime,
};
use trackmesh_wire::{
    encode_picture,
    stream::{StreamFrame, StreamHeader},
};

use crate::encodings::Format;

/// The saved pictures. Methods may block, and an error of kind `ResourceBusy` answers 503.
///
/// A read fails if its cycles include a missing one.
pub trait History: Send + Sync {
    fn read_summary(&self) -> HistorySummary;

    /// Returns the read-only history of `epoch`, if this replica holds one beside its own.
    fn open_epoch(&self, _epoch: EpochId) -> io::Result<Option<Arc<dyn History>>> {
        Ok(None)
    }

    /// Like `open_epoch`, with the last pictures of its log, which may or may not have been saved.
    fn open_epoch_with_tail(&self, epoch: EpochId) -> io::Result<Option<Arc<dyn History>>> {
        self.open_epoch(epoch)
    }

    /// Returns the epoch in which this replica saves.
    fn get_epoch(&self) -> EpochId {
        EpochId::RELEASED
    }

    /// With `spans_gaps`, missing cycles count as saved. Otherwise they are an error.
    /// Outside `exact_cycles`, a span can include an outage of up to a minute.
    fn read_timeline(&self, spans_gaps: bool, exact_cycles: Range<Cycle>) -> io::Result<Timeline>;

    /// Returns the cycle that is `cycle_count` before `end`, without the gaps of the timeline.
    fn subtract_saved_cycles(&self, end: Cycle, cycle_count: u64) -> io::Result<Cycle>;

    /// Calls `visit` with each saved picture of `cycles`, in order.
    fn visit_pictures(
        &self,
        cycles: RangeInclusive<Cycle>,
        visit: &mut dyn FnMut(Arc<Picture>),
    ) -> io::Result<()>;

    /// Returns the history of track `id`, which continues in the track that it merged into.
    fn read_track(&self, id: TrackId, cycles: RangeInclusive<Cycle>) -> io::Result<TrackHistory>;

    /// Returns the index of these pictures, if they have one.
    fn get_index(&self) -> Option<trackmesh_index::ArchiveIndex> {
        None
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct HistorySummary {
    /// From the oldest saved cycle to the newest.
    pub cycles: Option<RangeInclusive<Cycle>>,
    /// The saved cycles that this replica lacks are within these ranges. Oldest first.
    pub missing_cycles: Vec<RangeInclusive<Cycle>>,
    pub byte_count: u64,
    /// The time until the disk is full, if nothing is deleted.
    pub days_left: Option<f64>,
}

impl HistorySummary {
    /// Returns whether saved cycles may precede `cycles`.
    pub(crate) fn is_start_missing(&self) -> bool {
        let ranges = self.missing_cycles.first().zip(self.cycles.as_ref());
        ranges.is_some_and(|(missing, saved)| missing.start() < saved.start())
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrackHistory {
    pub points: Vec<(Cycle, Track)>,
    /// Each merge, and the end if there is one.
    pub ended: Vec<(Cycle, EndedTrack)>,
    /// The time of each cycle in `points` and `ended`.
    pub times: BTreeMap<Cycle, UnixTime>,
    /// The epoch of each cycle in `times`.
    pub epochs: BTreeMap<Cycle, EpochId>,
    /// The radar whose platform the track is, in each cycle in which it is one.
    pub unit_radars: BTreeMap<Cycle, RadarCoverage>,
    /// The mark, the open alarms and the drop of the track, in each cycle that has any.
    pub annotations: BTreeMap<Cycle, Annotations>,
}

impl TrackHistory {
    /// Returns each point and each end as a picture that holds nothing else, in order of cycle.
    fn to_pictures(&self) -> Vec<Picture> {
        let build = |cycle, tracks: Vec<Track>, ended| Picture {
            time: self.times[&cycle],
            epoch: self.epochs[&cycle],
            radars: self.unit_radars.get(&cycle).cloned().into_iter().collect(),
            next_track_id: TrackId(tracks.last().map_or(1, |track| track.id.0 + 1)),
            tracks,
            ended,
            annotations: self.annotations.get(&cycle).cloned().unwrap_or_default(),
            ..Picture::create_empty(cycle, Scope::Global)
        };
        let ends = self.ended.iter().map(|&(cycle, ended)| build(cycle, vec![], vec![ended]));
        let points =
            self.points.iter().map(|(cycle, track)| build(*cycle, vec![track.clone()], vec![]));
        let mut pictures: Vec<_> = ends.chain(points).collect();
        pictures.sort_by_key(|picture| picture.cycle);
        pictures
    }

    pub(crate) fn encode(&self, id: TrackId, format: Format) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match format {
            Format::Json => self.write_json(id, &mut bytes)?,
            Format::GeoJson => {
                let mut writer = CollectionWriter::new(&mut bytes)?;
                self.to_pictures().iter().try_for_each(|picture| writer.write_picture(picture))?;
                writer.finish()?;
            }
            Format::Binary => {
                for picture in self.to_pictures() {
                    let header = StreamHeader::Picture { base: None, changes: Changes::default() };
                    bytes.extend(
                        StreamFrame { header, body: &encode_picture(&picture, None) }.encode(),
                    );
                }
            }
        }
        Ok(bytes)
    }

    fn write_json(&self, id: TrackId, bytes: &mut Vec<u8>) -> serde_json::Result<()> {
        #[derive(Serialize)]
        struct WithCycle<T> {
            cycle: Cycle,
            time: i64,
            #[serde(flatten)]
            value: T,
        }
        #[derive(Serialize)]
        struct HistoryJson<'a> {
            id: IdText,
            points: Vec<WithCycle<TrackJson<'a>>>,
            ended: Vec<WithCycle<EndJson>>,
        }
        let points = (self.points.iter())
            .map(|&(cycle, ref track)| WithCycle {
                cycle,
                time: self.times[&cycle].to_seconds(),
                value: TrackJson {
                    suppressed: self
                        .annotations
                        .get(&cycle)
                        .is_some_and(|it| !it.corrections.is_empty()),
                    unit: self.unit_radars.get(&cycle).map(|radar| radar.id),
                    ..TrackJson::new(track, track.origin)
                },
            })
            .collect();
        let ended = (self.ended.iter())
            .map(|&(cycle, ref ended)| WithCycle {
                cycle,
                time: self.times[&cycle].to_seconds(),
                value: ended.into(),
            })
            .collect();
        serde_json::to_writer(bytes, &HistoryJson { id: IdText(id), points, ended })
    }
}
