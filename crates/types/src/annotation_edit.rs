//! The changes that an officer makes to the annotations, and their limits.

use serde::{Deserialize, Serialize};

use crate::{
    AlertKind, AlertRule, Classification, CorrectionRequest, Domain, MarkFields, Polygon, TrackId,
    ZoneFields, ZoneFilter, ZoneKind, convert_to_cm_s,
};

const MAX_NAME_LENGTH: usize = 64;
const MAX_NOTE_LENGTH: usize = 500;
const MAX_VERTEX_COUNT: usize = 100;
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1000;
/// A JavaScript number holds it exactly.
const MAX_RECORD_ID: u64 = (1 << 53) - 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnnotationEdit {
    /// Conflicts if a field of `expected` has neither that value nor the one in `changes`.
    Mark {
        track: TrackId,
        changes: MarkPatch,
        expected: MarkPatch,
    },
    /// Deletes the zone if `fields` is `None`. Conflicts unless the zone has `expected_revision`,
    /// which is 0 for an absent zone, or already equals `fields`.
    Zone {
        id: u64,
        fields: Option<ZoneFields>,
        expected_revision: Option<u64>,
    },
    Acknowledge {
        alarms: Vec<u64>,
    },
    /// Removes the mark that is listed under `track`, and never that of a surviving track.
    RemoveMark {
        track: TrackId,
        expected: MarkPatch,
    },
    /// Conflicts if the correction `id` exists with another request.
    Correct {
        id: u64,
        request: CorrectionRequest,
    },
    UndoCorrection {
        id: u64,
    },
}

/// Some of the [`MarkFields`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarkPatch {
    pub name: Option<String>,
    pub classification: Option<Classification>,
    pub note: Option<String>,
    pub watched: Option<bool>,
}

impl MarkPatch {
    /// Returns the patch that removes a mark.
    pub fn create_removal() -> Self {
        let MarkFields { name, classification, note, watched } = MarkFields::default();
        let (name, note) = (Some(name), Some(note));
        Self { name, classification: Some(classification), note, watched: Some(watched) }
    }

    pub fn apply_to(&self, fields: &MarkFields) -> MarkFields {
        MarkFields {
            name: self.name.as_ref().unwrap_or(&fields.name).clone(),
            classification: self.classification.unwrap_or(fields.classification),
            note: self.note.as_ref().unwrap_or(&fields.note).clone(),
            watched: self.watched.unwrap_or(fields.watched),
        }
    }
}

impl AnnotationEdit {
    /// Checks everything that needs no picture.
    pub fn validate(&self) -> Result<(), String> {
        match self {
            Self::Mark { changes, .. } if *changes == MarkPatch::default() => {
                Err("the request sets none of name, classification, note and watched".into())
            }
            Self::Mark { changes, expected, .. } => check_patch(changes).and(check_patch(expected)),
            Self::RemoveMark { expected, .. } => check_patch(expected),
            Self::Zone { id, .. } if *id > MAX_RECORD_ID => {
                Err(format!("zone ID {id} is above the limit of {MAX_RECORD_ID}"))
            }
            Self::Zone { fields, .. } => fields.iter().try_for_each(check_zone),
            Self::Correct { id, .. } if *id > MAX_RECORD_ID => {
                Err(format!("correction ID {id} is above the limit of {MAX_RECORD_ID}"))
            }
            Self::Correct { request, .. } => request.validate(),
            Self::UndoCorrection { .. } => Ok(()),
            Self::Acknowledge { alarms } => {
                check_count("alarms", alarms.len(), "IDs", MAX_ACKNOWLEDGEMENT_COUNT)
            }
        }
    }
}

fn check_patch(patch: &MarkPatch) -> Result<(), String> {
    check_name(patch.name.as_deref().unwrap_or_default())?;
    let note = patch.note.as_deref().unwrap_or_default();
    check_text("note", note, MAX_NOTE_LENGTH, &['\n', '\r', '\t'])
}

fn check_zone(ZoneFields { name, kind, vertices, filter }: &ZoneFields) -> Result<(), String> {
    check_name(name)?;
    if let ZoneKind::Alert(rule) = kind {
        rule.validate()?;
        validate_alert_filter(rule, filter)?;
    }
    if name.is_empty() {
        return Err("a zone needs a name".into());
    }
    if filter.domain == Some(Domain::Unknown) {
        return Err("domain must be air or surface; a track of unknown domain matches both".into());
    }
    if filter.min_speed_cm_s > filter.max_speed_cm_s.or(Some(u32::MAX)) {
        return Err("the minimum speed is above the maximum speed".into());
    }
    check_count("vertices", vertices.len(), "positions", MAX_VERTEX_COUNT)?;
    Polygon::new(vertices).validate()
}

fn check_name(name: &str) -> Result<(), String> {
    check_text("name", name, MAX_NAME_LENGTH, &[])
}

fn check_text(field: &str, text: &str, max_length: usize, allowed: &[char]) -> Result<(), String> {
    check_count(field, text.chars().count(), "characters", max_length)?;
    match text.chars().find(|character| character.is_control() && !allowed.contains(character)) {
        Some(character) => Err(format!("{field} has the control character {character:?}")),
        None => Ok(()),
    }
}

fn check_count(field: &str, count: usize, unit: &str, max_count: usize) -> Result<(), String> {
    if count > max_count {
        return Err(format!("{field} has {count} {unit}; the limit is {max_count}"));
    }
    Ok(())
}

/// Refuses a `filter` that passes no track which could raise the alarm of `rule`.
fn validate_alert_filter(rule: &AlertRule, filter: &ZoneFilter) -> Result<(), String> {
    let name = rule.kind.get_name();
    let [min_speed_mps, max_speed_mps] = match rule.kind {
        AlertKind::ClosestApproach => {
            [AlertRule::MIN_APPROACH_SPEED_MPS, AlertRule::MAX_VESSEL_SPEED_MPS]
        }
        AlertKind::Rendezvous => [0.0, AlertRule::MAX_RENDEZVOUS_SPEED_MPS],
        AlertKind::FalsePosition if filter.not_transmitting => {
            return Err(format!("{name} needs a transponder that is heard; omit not_transmitting"));
        }
        _ => return Ok(()),
    };
    if filter.domain == Some(Domain::Air) {
        return Err(format!("{name} applies to vessels, and domain is air"));
    }
    if filter.min_speed_cm_s > Some(convert_to_cm_s(max_speed_mps))
        || filter.max_speed_cm_s.is_some_and(|max| max < convert_to_cm_s(min_speed_mps))
    {
        return Err(format!(
            "{name} applies from {min_speed_mps} to {max_speed_mps} m/s, which min_speed_mps and max_speed_mps exclude"
        ));
    }
    Ok(())
}
