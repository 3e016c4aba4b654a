//! Serves the history from the archive of a root replica.

use std::{
    io,
    ops::{Range, RangeInclusive},
    path::PathBuf,
    sync::Arc,
};

use trackmesh_archive::{Archive, ArchiveError, ArchiveReader, StoredEpochs};
use trackmesh_index::{ArchiveIndex, IndexMaintenance, spawn_maintenance};
use trackmesh_types::{Cycle, EpochId, Picture, Timeline, TrackId};

use crate::{History, HistorySummary, TrackHistory};

/// One epoch of a station.
pub struct ArchiveHistory {
    reader: ArchiveReader,
    epoch: EpochId,
    stored_epochs: StoredEpochs,
    index: Option<(PathBuf, Arc<IndexMaintenance>)>,
}

impl ArchiveHistory {
    pub fn new(archive: &Archive) -> Self {
        let (epoch, stored_epochs) = (archive.get_epoch(), archive.get_stored_epochs());
        Self { reader: archive.create_reader(), epoch, stored_epochs, index: None }
    }

    /// Starts a thread that keeps an index of the archive in `directory`.
    pub fn with_index(self, directory: PathBuf) -> io::Result<Self> {
        let index = ArchiveIndex::new(self.reader.clone(), &directory, self.epoch);
        Ok(Self { index: Some((directory, Arc::new(spawn_maintenance(index)?))), ..self })
    }

    fn wrap_reader(
        &self,
        epoch: EpochId,
        reader: Result<Option<ArchiveReader>, ArchiveError>,
    ) -> io::Result<Option<Arc<dyn History>>> {
        let (stored_epochs, index) = (self.stored_epochs.clone(), self.index.clone());
        Ok(reader
            .map_err(convert_error)?
            .map(|reader| Arc::new(Self { reader, epoch, stored_epochs, index }) as _))
    }
}

impl History for ArchiveHistory {
    fn read_summary(&self) -> HistorySummary {
        let statistics = self.reader.get_statistics();
        let cycles = statistics.oldest_cycle.zip(statistics.newest_cycle);
        HistorySummary {
            cycles: cycles.map(|(oldest, newest)| oldest..=newest),
            missing_cycles: statistics.missing_cycles,
            byte_count: statistics.byte_count,
            days_left: statistics.days_left,
        }
    }

    fn open_epoch(&self, epoch: EpochId) -> io::Result<Option<Arc<dyn History>>> {
        self.wrap_reader(epoch, self.stored_epochs.open_epoch(epoch))
    }

    fn open_epoch_with_tail(&self, epoch: EpochId) -> io::Result<Option<Arc<dyn History>>> {
        self.wrap_reader(epoch, self.stored_epochs.open_epoch_with_tail(epoch))
    }

    fn get_epoch(&self) -> EpochId {
        self.epoch
    }

    fn read_timeline(&self, spans_gaps: bool, exact_cycles: Range<Cycle>) -> io::Result<Timeline> {
        self.reader.read_timeline_for(spans_gaps, exact_cycles).map_err(convert_error)
    }

    fn subtract_saved_cycles(&self, end: Cycle, cycle_count: u64) -> io::Result<Cycle> {
        self.reader.subtract_saved_cycles(end, cycle_count).map_err(convert_error)
    }

    fn visit_pictures(
        &self,
        cycles: RangeInclusive<Cycle>,
        visit: &mut dyn FnMut(Arc<Picture>),
    ) -> io::Result<()> {
        let (from, to) = cycles.into_inner();
        let result = if from == to {
            // Unlike the iterator, this continues from the previous request.
            self.reader.read_picture(from).map(|picture| picture.into_iter().for_each(visit))
        } else {
            self.reader.iterate_pictures(from, to).try_for_each(|picture| picture.map(&mut *visit))
        };
        result.map_err(convert_error)
    }

    fn read_track(&self, id: TrackId, cycles: RangeInclusive<Cycle>) -> io::Result<TrackHistory> {
        let (from, to) = cycles.into_inner();
        let history = self.reader.read_track_history(id, from, to).map_err(convert_error)?;
        let trackmesh_archive::TrackHistory {
            points,
            ends,
            times,
            epochs,
            unit_radars,
            annotations,
        } = history;
        Ok(TrackHistory { points, ended: ends, times, epochs, unit_radars, annotations })
    }

    fn get_index(&self) -> Option<ArchiveIndex> {
        let (directory, _) = self.index.as_ref()?;
        Some(ArchiveIndex::new(self.reader.clone(), directory, self.epoch))
    }
}

/// A cause that names a file goes to the log and not to the client.
pub fn convert_error(error: ArchiveError) -> io::Error {
    if let ArchiveError::MissingCycles { .. } | ArchiveError::Unchecked = error {
        return io::Error::new(
            io::ErrorKind::ResourceBusy,
            format!("{error}; try another replica"),
        );
    }
    tracing::warn!(%error, "cannot read the archive");
    let message = "this replica cannot read a part of its history; try another replica";
    io::Error::new(io::ErrorKind::ResourceBusy, message)
}
