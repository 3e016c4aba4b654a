//! What a display calls a track.

use trackmesh_types::{Distress, Identity, MarkFields, Picture, Scope, Track, TransponderStatus};

pub(crate) fn find_mark<'a>(picture: &'a Picture, track: &Track) -> Option<&'a MarkFields> {
    picture.annotations.marks.find_record(track.id.0).map(|mark| &mark.fields)
}

/// Returns the name that an officer has given, or else that of the identity, or else the ID.
pub(crate) fn find_name(picture: &Picture, track: &Track) -> String {
    let given = find_mark(picture, track).map(|mark| &mark.name).filter(|name| !name.is_empty());
    (given.cloned())
        .or_else(|| track.identity.as_deref().and_then(Identity::find_label))
        .unwrap_or_else(|| track.id.to_string())
}

pub(crate) fn is_in_distress(track: &Track) -> bool {
    track.identity.as_deref().and_then(Identity::find_distress_signal).is_some()
}

/// Returns the words that qualify the name of `track`.
pub(crate) fn list_warnings(
    picture: &Picture,
    track: &Track,
) -> impl Iterator<Item = &'static str> {
    let transponder = track.identity.as_deref().and_then(|identity| identity.transponder);
    let status = transponder.and_then(|transponder| match transponder.status {
        TransponderStatus::Disagrees => Some("DISAGREES"),
        // No radar is expected to see a life raft or a person.
        TransponderStatus::Unseen if !transponder.id.is_distress_beacon() => Some("UNSEEN"),
        TransponderStatus::Probable => Some("PROBABLE"),
        _ => None,
    });
    let scope = match picture.scope {
        Scope::Global => picture.has_epoch_conflict.then_some("CONFLICT"),
        Scope::Partial { .. } => Some("PARTIAL"),
    };
    let warnings = [
        is_in_distress(track).then_some("DISTRESS"),
        transponder.is_some_and(|t| t.distress == Some(Distress::Test)).then_some("TEST"),
        status,
        (!track.possibly.is_empty()).then_some("POSSIBLY DUPLICATE"),
        track.is_stale().then_some("STALE"),
        scope,
    ];
    warnings.into_iter().flatten()
}
