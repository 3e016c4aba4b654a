//! A published picture and its encodings.

use std::{ops::Deref, sync::Arc, time::Duration};

use boot_time::Instant;
use trackmesh_types::{PictureId, Publication};
use trackmesh_wire::stream::Announcement;

use crate::{
    backlog::MemoryMeter,
    encodings::{Encodings, TiledPicture},
};

pub struct Snapshot {
    publication: Publication,
    pub encodings: Arc<Encodings>,
    /// This clock counts a suspend, after which the picture is not live.
    published_at: Instant,
}

impl Deref for Snapshot {
    type Target = Publication;

    fn deref(&self) -> &Publication {
        &self.publication
    }
}

impl Snapshot {
    pub fn new(meter: &MemoryMeter, publication: Publication) -> Self {
        let encodings =
            Encodings::new(meter, TiledPicture::new(meter, publication.picture.clone()));
        Self { publication, encodings: encodings.into(), published_at: Instant::now() }
    }

    pub fn get_id(&self) -> PictureId {
        PictureId::from_picture(&self.picture)
    }

    pub fn get_age(&self) -> Duration {
        self.published_at.elapsed()
    }

    pub fn to_announcement(&self) -> Announcement {
        let age_ms = self.get_age().as_millis().try_into().unwrap_or(u32::MAX);
        Announcement { id: self.get_id(), age_ms }
    }
}
