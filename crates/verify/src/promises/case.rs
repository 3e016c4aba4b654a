//! The kinds of violations, and the identity of one violation.

use serde::Serialize;

use crate::history::Step;

/// The ways in which a promise can break. `docs/promises.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ViolationKind {
    ServedBeforeSync,
    ConflictingPictures,
    NotReadBack,
    CycleNotIncreasing,
    WrongCycleOffset,
    UnexpectedEpoch,
    ViewDiffers,

    MissingTarget,
    TrackTooOld,
    #[serde(rename = "double")]
    #[strum(serialize = "double")]
    DuplicateTrack,
    Ghost,
    PictureGap,
    PictureLate,
    PictureEarly,

    IdChanged,
    IdMoved,
    IdReassigned,
    IdReused,

    SourceUnlisted,
    SourceListedTwice,
    EndedSourceListed,
    IdLeftWithoutEnd,
    EndNotDelivered,
    MissingReset,
    UntrueEndReason,
    WrongAge,
    WrongObservationAge,
    NotFresh,

    FalseGlobal,
    NoPartialPicture,

    FalseCoverage,
    NotWatching,
    MissingAltitude,
    VelocityError,
    AltitudeError,
    AccuracyOptimistic,
    AccuracyPessimistic,
    MissingTransponder,
    WrongIdentity,
    WrongMark,
    TransponderIdChanged,
    UntrueTransponder,
    IdLeftTransmitter,
    ConfirmedEarly,
    WrongDomain,
    FalseUnknown,
    InvalidHint,
    HintedShare,
    MissingHint,

    HeadOverloaded,
    TooFewHeads,
    HeadlessTracks,
    LoadsUnaccounted,
    LoadOverstated,
}

/// One violation or ambiguous case.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Case {
    pub kind: ViolationKind,
    /// The cycle, counted from the start of the run.
    pub step: Step,
    pub ambiguous: bool,
    /// The picture states its doubt in `possibly`, which excuses nothing.
    pub hinted: bool,
    /// Identifies the target, track, node or client, so that it gets only one example of a kind.
    #[serde(skip)]
    pub subject: u64,
}

impl Case {
    pub fn new(kind: ViolationKind, step: Step, subject: impl Into<u64>) -> Self {
        Self { kind, step, ambiguous: false, hinted: false, subject: subject.into() }
    }
}
