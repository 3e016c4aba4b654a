//! The first section of an encoded picture: everything except its radars and track states.

use trackmesh_types::{
    Cycle, EndReason, EndedTrack, EpochId, NodeId, Picture, Scope, TrackId, UnixTime,
};

use super::{
    alignment::{IdEdit, read_list_length},
    sections::Version,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const TIME_UNCONFIRMED: u64 = 1;
const EPOCH_CONFLICT: u64 = 2;

/// What can be read of an encoded picture without its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PictureHeader {
    pub cycle: Cycle,
    pub time: UnixTime,
    pub is_time_confirmed: bool,
    pub scope: Scope,
    pub epoch: EpochId,
    pub has_epoch_conflict: bool,
    /// `None` in a keyframe.
    pub base_cycle: Option<Cycle>,
}

impl PictureHeader {
    pub(super) fn count_elapsed_cycles(&self) -> u32 {
        let elapsed = self.base_cycle.map_or(0, |base_cycle| self.cycle.cycles_since(base_cycle));
        u32::try_from(elapsed).unwrap_or(u32::MAX)
    }

    pub(super) fn read(reader: &mut BitReader, version: Version) -> Result<Self, DecodeError> {
        let cycle = Cycle(reader.read_exp_golomb()?);
        let base_cycle = read_earlier_cycle(reader, cycle)?;
        let scope = match read_earlier_cycle(reader, cycle)? {
            None => Scope::Global,
            Some(since) => Scope::Partial { root: NodeId(reader.read_integer("root")?), since },
        };
        let offset_us = if version == Version::One { 0 } else { reader.read_exp_golomb()? };
        let time = UnixTime(cycle.start_time().0.wrapping_sub(offset_us as i64));
        let (epoch, flags) = if version < Version::Three {
            (EpochId::RELEASED, 0)
        } else {
            (EpochId(reader.read_exp_golomb()?), reader.read_exp_golomb()?)
        };
        Ok(Self {
            cycle,
            time,
            is_time_confirmed: flags & TIME_UNCONFIRMED == 0,
            scope,
            epoch,
            has_epoch_conflict: flags & EPOCH_CONFLICT != 0,
            base_cycle,
        })
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_exp_golomb(self.cycle.0);
        write_earlier_cycle(writer, self.cycle, self.base_cycle);
        match self.scope {
            Scope::Global => write_earlier_cycle(writer, self.cycle, None),
            Scope::Partial { root, since } => {
                write_earlier_cycle(writer, self.cycle, Some(since));
                writer.write_exp_golomb(root.0.into());
            }
        }
        writer.write_exp_golomb(self.cycle.start_time().0.wrapping_sub(self.time.0) as u64);
        writer.write_exp_golomb(self.epoch.0);
        writer.write_exp_golomb(
            (u64::from(!self.is_time_confirmed) * TIME_UNCONFIRMED)
                | (u64::from(self.has_epoch_conflict) * EPOCH_CONFLICT),
        );
    }
}

pub struct Outline {
    pub header: PictureHeader,
    pub previous_cycle: Option<Cycle>,
    pub next_track_id: TrackId,
    pub ended: Vec<EndedTrack>,
    pub track_edit: IdEdit,
}

impl Outline {
    /// Leaves `track_edit` empty.
    pub fn without_tracks(picture: &Picture, base: Option<&Picture>) -> Self {
        let base_cycle = base.map(|base| base.cycle);
        let Picture { cycle, time, is_time_confirmed, scope, epoch, has_epoch_conflict, .. } =
            *picture;
        Self {
            header: PictureHeader {
                cycle,
                time,
                is_time_confirmed,
                scope,
                epoch,
                has_epoch_conflict,
                base_cycle,
            },
            previous_cycle: picture.previous_cycle,
            next_track_id: picture.next_track_id,
            ended: picture.ended.clone(),
            track_edit: IdEdit::default(),
        }
    }

    pub fn write(&self, writer: &mut BitWriter) {
        self.header.write(writer);
        write_earlier_cycle(writer, self.header.cycle, self.previous_cycle);
        writer.write_exp_golomb(self.next_track_id.0);
        writer.write_exp_golomb(self.ended.len() as u64);
        let mut previous_id = 0;
        for &EndedTrack { id, reason } in &self.ended {
            writer.write_exp_golomb(id.0.wrapping_sub(previous_id));
            previous_id = id.0;
            match reason {
                EndReason::Lost => writer.write_exp_golomb(0),
                EndReason::Expired => writer.write_exp_golomb(1),
                EndReason::Merged { into } => {
                    writer.write_exp_golomb(2);
                    writer.write_exp_golomb(into.0);
                }
            }
        }
        self.track_edit.write(writer);
    }

    pub fn read(reader: &mut BitReader, version: Version) -> Result<Self, DecodeError> {
        let header = PictureHeader::read(reader, version)?;
        let previous_cycle = read_earlier_cycle(reader, header.cycle)?;
        let next_track_id = TrackId(reader.read_exp_golomb()?);
        let mut ended = Vec::new();
        let mut id = 0u64;
        for _ in 0..read_list_length(reader)? {
            id = id.wrapping_add(reader.read_exp_golomb()?);
            let reason = match reader.read_exp_golomb()? {
                0 => EndReason::Lost,
                1 => EndReason::Expired,
                2 => EndReason::Merged { into: TrackId(reader.read_exp_golomb()?) },
                _ => return Err(DecodeError::InvalidField("end reason")),
            };
            ended.push(EndedTrack { id: TrackId(id), reason });
        }
        Ok(Self { header, previous_cycle, next_track_id, ended, track_edit: IdEdit::read(reader)? })
    }
}

pub fn read_picture_header(bytes: &[u8]) -> Result<PictureHeader, DecodeError> {
    let mut sections = super::sections::Sections::new(bytes)?;
    PictureHeader::read(&mut BitReader::new(sections.take_section()?), sections.version)
}

fn write_earlier_cycle(writer: &mut BitWriter, cycle: Cycle, earlier: Option<Cycle>) {
    writer.write_bool(earlier.is_some());
    if let Some(earlier) = earlier {
        writer.write_exp_golomb(cycle.0.wrapping_sub(earlier.0));
    }
}

fn read_earlier_cycle(reader: &mut BitReader, cycle: Cycle) -> Result<Option<Cycle>, DecodeError> {
    if !reader.read_bool()? {
        return Ok(None);
    }
    Ok(Some(Cycle(cycle.0.wrapping_sub(reader.read_exp_golomb()?))))
}
