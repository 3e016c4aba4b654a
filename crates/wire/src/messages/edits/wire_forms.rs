//! Maps the parts of an edit to their wire types.

use trackmesh_types as types;

use crate::impl_wire_form;

impl_wire_form!(struct types::Author => super::Author { kind, name });
impl_wire_form!(enum types::AuthorKind => super::AuthorKind { User, Operator, Crew, Anonymous });
impl_wire_form!(enum types::Edit => super::Edit {
    User { name, edit }, Record { event, event_time_ms }, Roster { action, radars },
    Annotation(value), IdentifiedAnnotation(first, second), Fleet(value), ConfirmUsers, LateAlarms(value),
});
impl_wire_form!(struct types::LateAlarm => super::LateAlarm { alarm, address, source, is_lasting });
impl_wire_form!(struct types::Authorization => super::Authorization { credential, role });
impl_wire_form!(enum types::Credential => super::Credential {
    Anonymous, TokenFile { account }, PersonalToken { user_id, digest }, Session(value),
});
impl_wire_form!(struct types::Session => super::Session { user_id, generation, id });
impl_wire_form!(enum types::UserEdit => super::UserEdit {
    Add { role, password }, SetRole(value), SetPassword(value), Revoke, Reinstate, AddToken(value),
    DeleteToken { label }, CloseSession(value),
});
impl_wire_form!(enum types::UserRole => super::UserRole { Viewer, Officer, Administrator });
impl_wire_form!(struct types::PasswordHash => super::PasswordHash { key_fingerprint, text });
impl_wire_form!(struct types::ApiToken => super::ApiToken { label, digest });
impl_wire_form!(struct types::SessionId => super::SessionId { expiry_cycle, nonce });
impl_wire_form!(struct types::AuditEvent => super::AuditEvent { action, subject, fields });
impl_wire_form!(struct types::FieldChange => super::FieldChange { name, old, new });
impl_wire_form!(enum types::RosterAction => super::RosterAction {
    SetDuty(value), Retire, Reinstate,
});
impl_wire_form!(enum types::Duty => super::Duty { OnDuty, OffDuty });
impl_wire_form!(enum types::AnnotationEdit => super::AnnotationEdit {
    Mark { track, changes, expected }, Zone { id, fields, expected_revision },
    Acknowledge { alarms }, RemoveMark { track, expected }, Correct { id, request },
    UndoCorrection { id },
});
impl_wire_form!(struct types::MarkPatch => super::MarkPatch {
    name, classification, note, watched,
});
impl_wire_form!(enum types::Classification => super::Classification {
    Unknown, Friendly, Neutral, Suspect, Hostile,
});
impl_wire_form!(struct types::ZoneFields => super::ZoneFields { name, kind, vertices, filter });
impl_wire_form!(enum types::ZoneKind => super::ZoneKind { Alarm, Mask, Alert(value) });
impl_wire_form!(struct types::AlertRule => super::AlertRule {
    kind, distance_m, duration_s, addresses,
});
impl_wire_form!(enum types::AlertKind => super::AlertKind {
    ClosestApproach, Loitering, Rendezvous, GoingDark, FalsePosition, Dwell, WatchList,
});
impl_wire_form!(enum types::TransponderId => super::TransponderId { Mmsi(value), Icao(value) });
impl_wire_form!(struct types::ZoneFilter => super::ZoneFilter {
    domain, min_speed_cm_s, max_speed_cm_s, not_transmitting,
});
impl_wire_form!(enum types::Domain => super::Domain { Surface, Air, Unknown });
impl_wire_form!(enum types::CorrectionRequest => super::CorrectionRequest {
    Merge { track, other }, Split { track, sources }, Drop { track }, Rebind { track, address },
    Accept { track, other }, Reject { track, other },
});
impl_wire_form!(struct types::Source => super::Source { radar, boot, number });
impl_wire_form!(struct types::ChangeId => super::ChangeId { saved_cycle, nonce });
impl_wire_form!(enum types::FleetEdit => super::FleetEdit {
    ChangeKey { revoked_units, duration_s, is_forced }, Finalize { protocol, is_forced },
    Configure { units, values, revert_timeout_s },
});
impl_wire_form!(enum types::EditError => super::EditError {
    Invalid(value), Conflict(value), NoMajority, Unconfirmed,
});
