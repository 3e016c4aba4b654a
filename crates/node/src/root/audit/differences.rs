//! Describes an edit by comparing the state before and after it, so that no side effect is omitted.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Alarm, AlarmCause, Annotations, AuditEvent, Duty, GeoPoint, MarkFields, NodeId, Picture,
    Record, Table, TrackCorrection, TrackId, ZoneFields, ZoneKind,
};

type Fields = Vec<(&'static str, String)>;

pub fn describe_annotation_changes(old: &Annotations, new: &Annotations) -> Vec<AuditEvent> {
    let mut events = Vec::new();
    for (key, marks) in list_changed_records(&old.marks, &new.marks) {
        let fields = marks.map(|mark| mark.map(|mark| list_mark_fields(&mark.fields)));
        events.extend(describe_change("mark", format!("track {}", TrackId(key)), fields));
    }
    for (key, zones) in list_changed_records(&old.zones, &new.zones) {
        let name = zones.iter().flatten().last().map_or("", |zone| &zone.fields.name);
        let fields = zones.map(|zone| zone.map(|zone| list_zone_fields(&zone.fields)));
        events.extend(describe_change("zone", format!("zone {key} ({name})"), fields));
    }
    for (id, [before, after]) in list_changed_records(&old.corrections, &new.corrections) {
        let subject = format!("correction {id}");
        events.extend(match before {
            Some(correction) => Some(describe_correction("undo", subject, correction)),
            None => after.map(|it| describe_correction(it.request.get_action_name(), subject, it)),
        });
    }
    // An acknowledged alarm can leave the list in the same edit.
    let is_open = |alarm: Option<&Alarm>| alarm.is_some_and(|it| it.acknowledgement_time.is_none());
    for (id, [before, after]) in list_changed_records(&old.alarms, &new.alarms) {
        if let Some(alarm) = before.filter(|_| is_open(before) && !is_open(after)) {
            let subject = format!("alarm {id} ({})", describe_alarm(alarm));
            let event = AuditEvent::new("alarm.acknowledge", subject);
            events.push(event.with_field("state", "open", "acknowledged"));
        }
    }
    events
}

/// Returns the key of each record that differs, with its old and its new value.
fn list_changed_records<'a, T: Record + Eq>(
    old: &'a Table<T>,
    new: &'a Table<T>,
) -> impl Iterator<Item = (u64, [Option<&'a T>; 2])> {
    let records = [old, new].into_iter().filter(|_| old != new).flat_map(|table| table.iter());
    let keys: BTreeSet<_> = records.map(T::get_key).collect();
    let pairs = keys.into_iter().map(|key| (key, [old.find_record(key), new.find_record(key)]));
    pairs.filter(|(_, [before, after])| before != after)
}

fn describe_change(noun: &str, subject: String, sides: [Option<Fields>; 2]) -> Option<AuditEvent> {
    let verb = match sides {
        [None, _] => "create",
        [_, None] => "delete",
        _ => "change",
    };
    let mut event = AuditEvent::new(format!("{noun}.{verb}"), subject);
    for (index, (name, _)) in sides.iter().flatten().next()?.iter().enumerate() {
        let [old, new] = sides.each_ref().map(|side| side.as_ref().map_or("", |it| &it[index].1));
        event = event.with_field(name, old, new);
    }
    (!event.fields.is_empty()).then_some(event)
}

/// States the request, and each of its tracks as it was when the correction was made.
fn describe_correction(verb: &str, subject: String, correction: &TrackCorrection) -> AuditEvent {
    let (action, (track, _)) =
        (correction.request.get_action_name(), correction.request.get_tracks());
    let subject = format!("{subject} ({action} of track {track})");
    let mut event = AuditEvent::new(format!("track.{verb}"), subject);
    for (part, name) in correction.parts.iter().zip(["first_part", "second_part"]) {
        let sources = part.sources.iter().map(|s| format!(" {}/{}/{}", s.radar, s.boot, s.number));
        let address = part.address.map(|it| format!(", {} {it}", it.get_kind_name()));
        let text = format!(
            "track {}, sources{}{}",
            part.first_track,
            String::from_iter(sources),
            address.unwrap_or_default()
        );
        event = event.with_parameter(name, Some(text));
    }
    event
}

fn format_variant(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

fn list_mark_fields(MarkFields { name, classification, note, watched }: &MarkFields) -> Fields {
    vec![
        ("name", name.clone()),
        ("classification", format_variant(classification)),
        ("note", note.clone()),
        ("watched", watched.to_string()),
    ]
}

fn list_zone_fields(ZoneFields { name, kind, vertices, filter }: &ZoneFields) -> Fields {
    let format_speed = |speed_cm_s: Option<u32>| {
        speed_cm_s.map(|speed| (f64::from(speed) / 100.0).to_string()).unwrap_or_default()
    };
    let points = vertices.iter().map(|&vertex| GeoPoint::from(vertex));
    let points: Vec<_> = points.map(|it| format!("{} {}", it.lat_deg, it.lon_deg)).collect();
    let rule = if let ZoneKind::Alert(rule) = kind { Some(rule) } else { None };
    let format_limit = |limit: Option<u32>| limit.map(|it| it.to_string()).unwrap_or_default();
    let addresses = rule.iter().flat_map(|rule| &rule.addresses).map(ToString::to_string);
    vec![
        ("name", name.clone()),
        ("kind", format_variant(if rule.is_some() { &ZoneKind::Alarm } else { kind })),
        ("trigger", rule.map_or("", |rule| rule.kind.get_name()).to_owned()),
        ("distance_m", format_limit(rule.and_then(|rule| rule.distance_m))),
        ("duration_s", format_limit(rule.and_then(|rule| rule.duration_s))),
        ("addresses", Vec::from_iter(addresses).join(" ")),
        ("vertices", points.join(", ")),
        ("domain", filter.domain.map(format_variant).unwrap_or_default()),
        ("min_speed_mps", format_speed(filter.min_speed_cm_s)),
        ("max_speed_mps", format_speed(filter.max_speed_cm_s)),
        ("not_transmitting", filter.not_transmitting.to_string()),
    ]
}

fn describe_alarm(Alarm { cause, track, .. }: &Alarm) -> String {
    match cause {
        AlarmCause::Entry { zone } => format!("entry of track {track} into zone {zone}"),
        AlarmCause::Alert { zone, .. } => {
            format!("{} of track {track} in zone {zone}", cause.get_name())
        }
        AlarmCause::UnlocatedDistress { beacon, .. } => match beacon.get_address() {
            trackmesh_types::TransponderId::Mmsi(mmsi) => format!("distress of MMSI {mmsi}"),
            address => format!("distress of ICAO address {address}"),
        },
        AlarmCause::Distress { .. } => format!("distress of track {track}"),
        _ => format!("{} track {track}", format_variant(cause)),
    }
}

/// Returns the state of each radar on the roster.
pub fn list_duties(picture: &Picture) -> BTreeMap<NodeId, &'static str> {
    let describe_duty = |duty| if duty == Duty::OnDuty { "on duty" } else { "off duty" };
    let listed = picture.radars.iter().map(|radar| (radar.id, describe_duty(radar.duty)));
    listed.chain(picture.roster.retired.iter().map(|radar| (radar.id, "retired"))).collect()
}

/// `old_duties` is from `list_duties` before the edit of `picture`.
pub fn describe_roster_changes(
    old_duties: &BTreeMap<NodeId, &str>,
    picture: &Picture,
) -> Vec<AuditEvent> {
    let describe_radar = |(id, duty)| {
        let old_duty = old_duties.get(&id).filter(|&&old_duty| old_duty != duty)?;
        let event = AuditEvent::new("roster.change", format!("radar {id}"));
        Some(event.with_field("state", old_duty, duty))
    };
    list_duties(picture).into_iter().filter_map(describe_radar).collect()
}
