//! The changes of marks that a crew makes on its radar, on their way to the root tier.

use serde::{Deserialize, Serialize};

use crate::{AnnotationEdit, Cycle, MarkFields, MarkPatch, TrackId, TrackReference};

/// A radar has at most this many changes in flight, and always its oldest.
pub const CREW_CHANGE_WINDOW: usize = 8;
/// Ascends with the changes of one radar. It starts from the Unix time in milliseconds, so that a
/// radar with a lost or an old disk repeats none.
pub type CrewChangeId = u64;
pub const MAX_CREW_CHANGE_ID: CrewChangeId = (1 << 48) - 1;

/// The outbox of a radar saves it in JSON, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrewChange {
    pub id: CrewChangeId,
    /// The name of a personal token. `None` stands for the radar's write token.
    pub author: Option<String>,
    pub track: TrackId,
    /// `None` removes the mark.
    pub changes: Option<MarkPatch>,
    pub expected: MarkPatch,
    /// `None` if the radar had no picture with `track`.
    pub reference: Option<TrackReference>,
}

impl CrewChange {
    pub fn get_author_name(&self) -> &str {
        self.author.as_deref().unwrap_or(crate::WRITE_TOKEN_ACCOUNT)
    }

    /// Returns the edit of the mark of `track`, which continues `self.track`.
    pub fn to_edit(&self, track: TrackId) -> AnnotationEdit {
        let expected = self.expected.clone();
        match self.changes.clone() {
            Some(changes) => AnnotationEdit::Mark { track, changes, expected },
            None => AnnotationEdit::RemoveMark { track, expected },
        }
    }

    /// Makes each changed field without a condition expect its value in `known`. A change can
    /// wait for hours, and must not overwrite what an officer has set meanwhile.
    pub fn complete_conditions(&mut self, known: &MarkFields) {
        let changes = self.changes.clone().unwrap_or_else(MarkPatch::create_removal);
        let MarkPatch { name, classification, note, watched } = std::mem::take(&mut self.expected);
        self.expected = MarkPatch {
            name: name.or(changes.name.map(|_| known.name.clone())),
            classification: classification.or(changes.classification.map(|_| known.classification)),
            note: note.or(changes.note.map(|_| known.note.clone())),
            watched: watched.or(changes.watched.map(|_| known.watched)),
        };
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CrewRequest {
    pub changes: Vec<CrewChange>,
    /// The radar has had a global sink for so long that the root tier knows its tracks.
    pub is_settled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CrewAnswer {
    /// Each is saved on a majority.
    pub outcomes: Vec<(CrewChangeId, CrewOutcome)>,
    /// Of all changes of this radar that the root tier has had.
    pub max_id: CrewChangeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrewOutcome {
    Saved(Cycle),
    /// The picture lacked the track, so the mark is that of a lost track at its last sighting.
    Unmatched(Cycle),
    Refused(String),
}

impl CrewOutcome {
    /// Returns the first cycle that holds the change.
    pub fn find_cycle(&self) -> Option<Cycle> {
        match *self {
            Self::Saved(cycle) | Self::Unmatched(cycle) => Some(cycle),
            Self::Refused(_) => None,
        }
    }

    pub fn find_error(&self) -> Option<&str> {
        if let Self::Refused(error) = self { Some(error) } else { None }
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Saved(_) => "saved",
            Self::Unmatched(_) => "unmatched",
            Self::Refused(_) => "refused",
        }
    }
}
