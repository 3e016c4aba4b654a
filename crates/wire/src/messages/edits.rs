//! The requests for edits between the roots, and their answers. The types of the same names in
//! `trackmesh-types` describe the fields.
//!
//! An earlier build would save an edit without a new field. So a field that changes the effect of
//! an edit needs a protocol version, as does a new kind of edit.

mod wire_forms;

use serde::{Deserialize, Serialize};
use trackmesh_types::{Alarm, Boot, Cycle, FixedPoint, NodeId, TrackId, TrackNumber};

use super::payload::{MESSAGE_TAG, MessageKind};
use super::{positional::PositionalMessage, wire_form::WireForm};
use crate::DecodeError;

#[derive(Debug, Serialize, Deserialize)]
pub enum EditMessage {
    Request(EditRequest),
    Answer { request_id: u64, result: Result<Cycle, EditError> },
}

impl PositionalMessage for EditMessage {
    const PREFIX: &[u8] = &[MESSAGE_TAG, MessageKind::Edit as u8];
    type Extension = EditExtension;
}

#[derive(prost::Message)]
pub struct EditExtension {
    /// Of a request: an `Authorization` in postcard. A leader without this field checks only that
    /// the author is not revoked.
    #[prost(bytes, optional, tag = "3")]
    authorization: Option<Vec<u8>>,
}

impl EditExtension {
    pub fn from_authorization(authorization: Option<&trackmesh_types::Authorization>) -> Self {
        let encode = |it| postcard::to_extend(&WireForm::to_wire(it), Vec::new());
        Self { authorization: authorization.map(|it| encode(it).expect("a Vec can always grow")) }
    }

    pub fn decode_authorization(
        &self,
    ) -> Result<Option<trackmesh_types::Authorization>, DecodeError> {
        let decode = |bytes| postcard::from_bytes(bytes).map(WireForm::from_wire);
        (self.authorization.as_deref().map(decode).transpose())
            .map_err(|_| DecodeError::InvalidField("authorization"))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Authorization {
    pub credential: Credential,
    pub role: UserRole,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Credential {
    Anonymous,
    TokenFile { account: String },
    PersonalToken { user_id: u64, digest: [u8; 32] },
    Session(Session),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Session {
    pub user_id: u64,
    pub generation: u64,
    pub id: SessionId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EditRequest {
    pub request_id: u64,
    pub saved_cycle: Option<Cycle>,
    pub author: Author,
    pub edit: Edit,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Author {
    pub kind: AuthorKind,
    pub name: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum AuthorKind {
    User,
    Operator,
    Crew,
    Anonymous,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Edit {
    User {
        name: String,
        edit: UserEdit,
    },
    Record {
        event: AuditEvent,
        event_time_ms: i64,
    },
    Roster {
        action: RosterAction,
        radars: Vec<NodeId>,
    },
    Annotation(AnnotationEdit),
    IdentifiedAnnotation(ChangeId, AnnotationEdit),
    Fleet(FleetEdit),
    /// A leader that drops it, because it lacks this variant, suspends no users either.
    ConfirmUsers,
    /// Needs no protocol version: an earlier leader does not answer, and the root repeats it.
    LateAlarms(Vec<LateAlarm>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LateAlarm {
    /// In the form that the picture encoding has.
    pub alarm: Alarm,
    pub address: Option<TransponderId>,
    pub source: Option<Source>,
    pub is_lasting: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum UserEdit {
    Add { role: UserRole, password: Option<PasswordHash> },
    SetRole(UserRole),
    SetPassword(PasswordHash),
    Revoke,
    Reinstate,
    AddToken(ApiToken),
    DeleteToken { label: String },
    CloseSession(SessionId),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum UserRole {
    Viewer,
    Officer,
    Administrator,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PasswordHash {
    pub key_fingerprint: u32,
    pub text: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ApiToken {
    pub label: String,
    pub digest: [u8; 32],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SessionId {
    pub expiry_cycle: Cycle,
    pub nonce: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AuditEvent {
    pub action: String,
    pub subject: String,
    pub fields: Vec<FieldChange>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FieldChange {
    pub name: String,
    pub old: String,
    pub new: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RosterAction {
    SetDuty(Duty),
    Retire,
    Reinstate,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Duty {
    OnDuty,
    OffDuty,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum AnnotationEdit {
    Mark { track: TrackId, changes: MarkPatch, expected: MarkPatch },
    Zone { id: u64, fields: Option<ZoneFields>, expected_revision: Option<u64> },
    Acknowledge { alarms: Vec<u64> },
    RemoveMark { track: TrackId, expected: MarkPatch },
    Correct { id: u64, request: CorrectionRequest },
    UndoCorrection { id: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MarkPatch {
    pub name: Option<String>,
    pub classification: Option<Classification>,
    pub note: Option<String>,
    pub watched: Option<bool>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Classification {
    Unknown,
    Friendly,
    Neutral,
    Suspect,
    Hostile,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneFields {
    pub name: String,
    pub kind: ZoneKind,
    pub vertices: Vec<FixedPoint>,
    pub filter: ZoneFilter,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ZoneKind {
    Alarm,
    Mask,
    Alert(AlertRule),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AlertRule {
    pub kind: AlertKind,
    pub distance_m: Option<u32>,
    pub duration_s: Option<u32>,
    pub addresses: Vec<TransponderId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum AlertKind {
    ClosestApproach,
    Loitering,
    Rendezvous,
    GoingDark,
    FalsePosition,
    Dwell,
    WatchList,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TransponderId {
    Mmsi(u32),
    Icao(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneFilter {
    pub domain: Option<Domain>,
    pub min_speed_cm_s: Option<u32>,
    pub max_speed_cm_s: Option<u32>,
    pub not_transmitting: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Domain {
    Surface,
    Air,
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CorrectionRequest {
    Merge { track: TrackId, other: TrackId },
    Split { track: TrackId, sources: Vec<Source> },
    Drop { track: TrackId },
    Rebind { track: TrackId, address: TransponderId },
    Accept { track: TrackId, other: TrackId },
    Reject { track: TrackId, other: TrackId },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Source {
    pub radar: NodeId,
    pub boot: Boot,
    pub number: TrackNumber,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeId {
    pub saved_cycle: Cycle,
    pub nonce: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FleetEdit {
    ChangeKey { revoked_units: Vec<NodeId>, duration_s: u16, is_forced: bool },
    Finalize { protocol: u16, is_forced: bool },
    Configure { units: Vec<NodeId>, values: Vec<(String, Option<String>)>, revert_timeout_s: u16 },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum EditError {
    Invalid(String),
    Conflict(String),
    NoMajority,
    Unconfirmed,
}
