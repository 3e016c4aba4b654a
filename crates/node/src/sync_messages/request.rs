//! Converts a radar's request to the root merge to and from its wire message.

use serde::{Deserialize, Deserializer, Serializer, de::Error};
use trackmesh_fusion::{
    ErrorProfile, LabelClaim, LabelCursor, PageSize, ReportingState, Restarts, SensorState,
    SyncRequest, UploadedLabel,
};
use trackmesh_types::{
    Cycle, DomainSet, FeedFault, FixedPoint, LoadLevel, NodeId, RadarHealth, TrackNumber,
};
use trackmesh_wire::{
    ClusterMessage, DecodeError, ReportDecoder, ReportEncoder, decode_label_changes,
    encode_label_changes,
    messages::{
        WireMessage, narrow_integer,
        source_log::{decode_log_page, encode_log_page},
        sync::*,
    },
};

use super::known_errors::{decode_known_errors, encode_known_errors};

/// The restarts of a request are far shorter, so they form one message.
const MAX_RESTART_BYTES: usize = 16_384;

pub fn serialize<S: Serializer>(request: &SyncRequest, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_request(request).to_bytes())
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<SyncRequest>, D::Error> {
    let message = RequestMessage::from_bytes(<&[u8]>::deserialize(deserializer)?);
    let request = message.and_then(|message| decode_request(&message));
    request.map(Box::new).map_err(D::Error::custom)
}

pub fn encode_request(request: &SyncRequest) -> RequestMessage {
    let cycle = request.cycle;
    let encode_claims = |is_doubtful| {
        let claims = request.claims.iter().filter(|claim| claim.is_doubtful == is_doubtful);
        encode_label_changes(&Vec::from_iter(claims.map(|claim| (claim.number, claim.label))))
    };
    let encode_upload = |upload: &Vec<UploadedLabel>| {
        encode_label_changes(&Vec::from_iter(upload.iter().map(|it| (it.number, it.label))))
    };
    RequestMessage {
        sequence: request.sequence,
        cycle: cycle.0,
        boot: request.boot,
        sensor: request.sensor.map(encode_sensor),
        lacks_scope: request.scope.is_none(),
        partition: request.scope.and_then(encode_scope),
        cursor: request.cursor.map(|cursor| encode_cursor(cycle, cursor)),
        assignment_lag: (request.assignment_cycle != Cycle(0))
            .then(|| encode_lag(cycle, request.assignment_cycle)),
        log_page: encode_log_page(&request.log_page, cycle),
        page_unit_count: (request.page_size != PageSize::default())
            .then_some(request.page_size.0.into()),
        has_next_page: request.has_next_page,
        has_overdue_track: request.has_overdue_track,
        has_unsaved_claims: request.has_unsaved_claims,
        lost_cycle: request.lost_cycle.map(|cycle| cycle.0),
        uploaded_labels: request.upload.as_ref().map(encode_upload),
        claimed_labels: encode_claims(false),
        doubtful_labels: encode_claims(true),
        last_states: request.last_states.iter().map(|it| encode_last_state(cycle, it)).collect(),
        restart_report: request.restarts.as_ref().and_then(encode_restarts),
        has_more_restarts: request.restarts.as_ref().is_some_and(|restarts| restarts.has_more),
        declared_alignment: request.declared_alignment.map(encode_alignment),
        known_errors: request.known_errors.as_deref().map(encode_known_errors).map(Box::new),
    }
}

pub fn decode_request(message: &RequestMessage) -> Result<SyncRequest, DecodeError> {
    let (cycle, mut claims) = (Cycle(message.cycle), Vec::new());
    for (bytes, is_doubtful) in [(&message.claimed_labels, false), (&message.doubtful_labels, true)]
    {
        let labels = decode_label_changes(bytes)?.into_iter();
        claims.extend(labels.map(|(number, label)| LabelClaim { number, label, is_doubtful }));
    }
    let decode_upload = |bytes: &[u8]| {
        let mut labels = decode_label_changes(bytes)?;
        labels.sort_unstable();
        Ok(labels.into_iter().map(|(number, label)| UploadedLabel { number, label }).collect())
    };
    let last_states = message.last_states.iter().map(|state| decode_last_state(cycle, state));
    let decode_restarts = |bytes: &[u8]| {
        let ClusterMessage { report, .. } = ReportDecoder::default().decode(bytes)?;
        Ok::<_, DecodeError>(Restarts { report, has_more: message.has_more_restarts })
    };
    Ok(SyncRequest {
        sequence: message.sequence,
        cycle,
        boot: message.boot,
        sensor: message.sensor.as_ref().map(decode_sensor).transpose()?,
        scope: Some(decode_scope(message.partition.as_ref())?).filter(|_| !message.lacks_scope),
        cursor: message.cursor.as_ref().map(|cursor| decode_cursor(cycle, cursor)).transpose()?,
        assignment_cycle: message.assignment_lag.map_or(Cycle(0), |lag| decode_lag(cycle, lag)),
        declared_alignment: message
            .declared_alignment
            .as_ref()
            .map(decode_alignment)
            .transpose()?,
        known_errors: (message.known_errors.as_deref().map(decode_known_errors).transpose()?)
            .map(Box::new),
        log_page: decode_log_page(&message.log_page, cycle)?,
        page_size: match message.page_unit_count {
            Some(unit_count) => PageSize(narrow_integer(unit_count, "page size")?),
            None => PageSize::default(),
        },
        has_next_page: message.has_next_page,
        has_overdue_track: message.has_overdue_track,
        has_unsaved_claims: message.has_unsaved_claims,
        lost_cycle: message.lost_cycle.map(Cycle),
        upload: message.uploaded_labels.as_deref().map(decode_upload).transpose()?,
        claims,
        last_states: last_states.collect::<Result<_, _>>()?,
        restarts: message.restart_report.as_deref().map(decode_restarts).transpose()?,
    })
}

fn encode_restarts(Restarts { report, .. }: &Restarts) -> Option<Vec<u8>> {
    let radar = report.tracks.first()?.members.first()?.reporter.radar;
    let message = ClusterMessage::from(report.clone());
    ReportEncoder::new(radar).encode(None, &message, MAX_RESTART_BYTES).pop()
}

/// `cycle` is that of the message.
pub fn encode_cursor(cycle: Cycle, cursor: LabelCursor) -> CursorMessage {
    let number = (cursor.number != TrackNumber::MAX).then_some(cursor.number.into());
    CursorMessage { lag: encode_lag(cycle, cursor.changed), number }
}

pub fn decode_cursor(cycle: Cycle, cursor: &CursorMessage) -> Result<LabelCursor, DecodeError> {
    let number = narrow_integer(cursor.number.unwrap_or(TrackNumber::MAX.into()), "cursor")?;
    Ok(LabelCursor { changed: decode_lag(cycle, cursor.lag), number })
}

fn encode_sensor(sensor: SensorState) -> SensorMessage {
    let (health, [major, minor, patch]) = (sensor.health, sensor.health.version);
    SensorMessage {
        lat_e5: sensor.position.lat_e5,
        lon_e5: sensor.position.lon_e5,
        range_m: sensor.range_m,
        track_count: sensor.track_count,
        max_observation_age_s: sensor.max_observation_age_s,
        version: u32::from_be_bytes([0, major, minor, patch]),
        key_id: health.key_id,
        clock_offset_ms: health.clock_offset_ms,
        next_hop: health.next_hop.map(|id| id.0.into()),
        reporting: sensor.reporting.map(|state| ReportingMessage {
            level: state.level.0.into(),
            is_level_outdated: state.is_level_outdated,
            offered_airtime_ms: state.offered_airtime_ms.into(),
            range_sigma_m: state.errors.range_sigma_m.into(),
            cross_range_sigma_m: state.errors.cross_range_sigma_m.into(),
            reported_count: state.reported_count,
            withheld_count: state.withheld_count,
            lacks_altitude: !state.has_altitude,
        }),
        lacks_surface: !sensor.domains.surface,
        lacks_air: !sensor.domains.air,
        has_barometric_altitude: sensor.has_barometric_altitude,
        has_secondary_key: health.has_secondary_key,
        has_unit_track: health.has_unit_track,
        alignment: sensor.alignment.map(encode_alignment),
        is_starting: sensor.is_starting,
        unscanned_percent: sensor.unscanned_percent.into(),
        has_feed_failed: !health.feed_ok,
        feed_fault_code: health.feed_fault.map_or(0, FeedFault::to_code).into(),
    }
}

fn decode_sensor(sensor: &SensorMessage) -> Result<SensorState, DecodeError> {
    let [_, version @ ..] = sensor.version.to_be_bytes();
    let next_hop = sensor.next_hop.map(|id| narrow_integer(id, "next hop")).transpose()?;
    Ok(SensorState {
        position: FixedPoint { lat_e5: sensor.lat_e5, lon_e5: sensor.lon_e5 },
        range_m: sensor.range_m,
        domains: DomainSet { surface: !sensor.lacks_surface, air: !sensor.lacks_air },
        track_count: sensor.track_count,
        is_starting: sensor.is_starting,
        unscanned_percent: narrow_integer(sensor.unscanned_percent, "unscanned percentage")?,
        max_observation_age_s: sensor.max_observation_age_s,
        health: RadarHealth {
            feed_ok: !sensor.has_feed_failed,
            feed_fault: sensor.feed_fault_code.try_into().ok().and_then(FeedFault::from_code),
            version,
            key_id: sensor.key_id,
            has_secondary_key: sensor.has_secondary_key,
            has_unit_track: sensor.has_unit_track,
            clock_offset_ms: sensor.clock_offset_ms,
            next_hop: next_hop.map(NodeId),
        },
        has_barometric_altitude: sensor.has_barometric_altitude,
        alignment: sensor.alignment.as_ref().map(decode_alignment).transpose()?,
        reporting: sensor.reporting.as_ref().map(decode_reporting).transpose()?,
    })
}

fn decode_reporting(state: &ReportingMessage) -> Result<ReportingState, DecodeError> {
    Ok(ReportingState {
        level: LoadLevel(narrow_integer(state.level, "load level")?),
        is_level_outdated: state.is_level_outdated,
        offered_airtime_ms: narrow_integer(state.offered_airtime_ms, "offered airtime")?,
        errors: ErrorProfile {
            range_sigma_m: narrow_integer(state.range_sigma_m, "range sigma")?,
            cross_range_sigma_m: narrow_integer(state.cross_range_sigma_m, "cross-range sigma")?,
        },
        has_altitude: !state.lacks_altitude,
        reported_count: state.reported_count,
        withheld_count: state.withheld_count,
    })
}
