//! Proposes pictures and applies committed entries, with the codec's work in tasks.

use std::sync::Arc;

use raft::StateRole;
use trackmesh_types::Picture;
use trackmesh_wire::DecodeError;

use super::{
    Consensus,
    pending_pictures::{NotReady, PendingPictures},
};
use crate::{
    EncodedPicture, Entry, LogPosition, Payload,
    codec::{CodecTask, PictureCopy},
    membership::set_membership,
    window::convert_from_raft_entry,
};

const MAX_PICTURES_IN_FLIGHT: usize = 4;
/// A smaller picture is decoded from its shared base before its commit can be known.
const MIN_COPIED_TRACK_COUNT: usize = 10_000;

impl Consensus {
    pub fn propose_picture(&mut self, mut picture: Arc<Picture>) -> Result<(), NotReady> {
        if !self.is_ready_leader() || self.is_retiring() {
            return Err(NotReady::NotLeader);
        }
        let PendingPictures { proposed, decoded, .. } = &self.pictures;
        if proposed.len() + decoded.len() >= MAX_PICTURES_IN_FLIGHT {
            return Err(NotReady::Backlog);
        }
        let term = self.node.raft.term;
        let base = self.get_newest_proposed();
        if base.as_ref().is_some_and(|base| base.cycle >= picture.cycle)
            || picture.cycle < self.applied.group.epoch.min_cycle
        {
            return Err(NotReady::CycleNotNewer);
        }
        if picture.epoch != self.epoch {
            Arc::make_mut(&mut picture).epoch = self.epoch;
        }
        self.pictures.proposed.push_back((term, Arc::clone(&picture)));
        self.codec_tasks.push_back(CodecTask::Encode { term, picture, base });
        Ok(())
    }

    /// Returns the picture that the next proposal follows in the log.
    pub fn get_newest_proposed(&self) -> Option<Arc<Picture>> {
        let last = self.pictures.proposed.back().filter(|(term, _)| *term == self.node.raft.term);
        last.map(|(_, picture)| Arc::clone(picture)).or_else(|| self.get_base())
    }

    pub fn finish_encoding(&mut self, term: u64, picture: Arc<Picture>, encoded: EncodedPicture) {
        self.pictures.proposed.pop_front();
        if self.is_ready_leader() && self.node.raft.term == term && !self.is_retiring() {
            let position = self.propose_payload(Payload::Picture(encoded));
            self.pictures.decoded.push_back((position, Ok(picture)));
        }
    }

    /// A position names an entry and all before it, so it also names the base of `picture`.
    pub fn finish_decoding(
        &mut self,
        position: LogPosition,
        picture: Result<Arc<Picture>, DecodeError>,
    ) {
        self.pictures.is_decoding = false;
        self.pictures.decoded.push_back((position, picture));
    }

    pub fn finish_copying(&mut self, copy: PictureCopy) {
        self.pictures.base_copy = Some(copy);
    }

    /// Applies the committed entries whose pictures are decoded, and has the next picture decoded.
    /// That overlaps its sync and its acknowledgement, so its commit is instant.
    pub(super) fn apply_entries(&mut self) {
        let (log, applied_index) = (&self.node.raft.raft_log, self.applied.position.index);
        self.pictures.decoded.retain(|(LogPosition { term, index }, _)| {
            *index > applied_index && log.match_term(*index, *term)
        });
        while self.applied.position.index < self.node.raft.raft_log.committed
            && !(self.pictures.is_decoding && self.pictures.decoded.is_empty())
            && self.apply_next_entry().is_some()
        {}
        if self.pictures.is_decoding || !self.pictures.decoded.is_empty() {
            return;
        }
        let find_picture = |Entry { position, payload }| match payload {
            Payload::Picture(encoded) => Some((position, encoded)),
            _ => None,
        };
        let mut unapplied = self.node.store().iterate_unapplied().map(convert_from_raft_entry);
        if let Some((position, encoded)) = unapplied.find_map(find_picture) {
            self.pictures.is_decoding = true;
            let base = self.get_base();
            let is_base = |copy: &PictureCopy| {
                base.as_ref().is_some_and(|base| Arc::ptr_eq(base, &copy.original))
            };
            let base_copy = self.pictures.base_copy.take().filter(is_base).map(|base| base.copy);
            self.codec_tasks.push_back(CodecTask::Decode { position, encoded, base, base_copy });
        }
    }

    /// Call it in the idle part of a cycle.
    pub fn prepare_base_copy(&mut self) {
        let is_follower = self.node.raft.state == StateRole::Follower;
        let base = self.get_base().filter(|base| base.tracks.len() >= MIN_COPIED_TRACK_COUNT);
        if is_follower && !self.pictures.is_decoding {
            self.codec_tasks.extend(base.map(CodecTask::Copy));
        }
    }

    /// Returns the newest picture of the log that is decoded.
    fn get_base(&self) -> Option<Arc<Picture>> {
        let decoded = self.pictures.decoded.back().and_then(|(_, picture)| picture.clone().ok());
        decoded.or_else(|| self.applied.picture.clone())
    }

    /// Returns `None` if the picture of the entry is not decoded, or is invalid.
    fn apply_next_entry(&mut self) -> Option<()> {
        let entry = convert_from_raft_entry(self.node.store().iterate_unapplied().next()?);
        if let Some(encoded) = entry.get_picture() {
            let (_, picture) = self.pictures.decoded.pop_front()?;
            let picture = picture.map_err(|error| self.decode_error = Some(error)).ok()?;
            if self.is_voter() {
                self.output.pictures.push(Arc::clone(&picture));
            }
            self.applied.picture = Some(picture);
            self.applied.encoding = Some(encoded.clone());
        }
        let index = entry.position.index;
        self.applied.position = entry.position;
        self.applied.group.apply_entry(&entry);
        self.node.advance_apply_to(index);
        self.node.mut_store().mark_applied(index);
        if let Payload::Retention(_) = entry.payload {
            self.retention_index = index;
        }
        if let Payload::Membership(membership) = &entry.payload
            && index > self.founding_index
        {
            set_membership(&mut self.node.raft, membership);
        }
        Some(())
    }
}
