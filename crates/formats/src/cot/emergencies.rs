//! The 911 alerts of the tracks in distress. Only evidence that a distress has ceased cancels one.

use std::collections::BTreeMap;

use trackmesh_types::{
    AlarmCause, FixedPoint, GeoPoint, Picture, Scope, Track, TrackId, TransponderId,
};

use super::values::{UNKNOWN, escape_text, format_type};
use crate::display_label::{find_name, is_in_distress};

/// A server repeats an emergency until it is cancelled, so the cancellation must outlast a lost batch.
const CANCELLATION_COUNT: u8 = 10;
/// Within this many global pictures, the tracks of a partition that has healed are in them.
const HEALING_PICTURE_COUNT: u8 = 15;

struct Emergency {
    track: TrackId,
    address: Option<TransponderId>,
    /// Escaped.
    name: String,
    track_type: String,
    position: FixedPoint,
    accuracy_m: i64,
    /// The global pictures that may still lack it without cancelling it.
    absence_limit: u8,
}

impl Emergency {
    fn from_track(picture: &Picture, track: &Track) -> Self {
        Self {
            track: track.id,
            address: track.identity.as_ref().and_then(|it| Some(it.transponder?.id)),
            name: escape_text(&find_name(picture, track)),
            track_type: format_type(picture, track),
            position: track.position,
            accuracy_m: track.accuracy_m.into(),
            absence_limit: get_absence_limit(picture),
        }
    }

    fn format_alert(&self, uid: &str, times: &str) -> String {
        let Self { name, track_type, accuracy_m, .. } = self;
        let GeoPoint { lat_deg, lon_deg } = self.position.into();
        [
            format!(
                r#"<event version="2.0" uid="{uid}-9-1-1" type="b-a-o-tbl" how="m-g" {times}>"#
            ),
            format!(r#"<point lat="{lat_deg}" lon="{lon_deg}" hae="{UNKNOWN}" ce="{accuracy_m}" "#),
            format!(
                r#"le="{UNKNOWN}"/><detail><link uid="{uid}" type="{track_type}" relation="p-p"/>"#
            ),
            format!(r#"<contact callsign="{name}-Alert"/><emergency type="911 Alert">{name}"#),
            "</emergency></detail></event>".to_owned(),
        ]
        .concat()
    }

    /// Returns whether `picture`, which does not show this emergency, shows that it has ceased.
    /// A partial picture lacks the tracks and transmitters that only other nodes hear.
    fn has_ceased(&mut self, picture: &Picture) -> bool {
        if picture.scope != Scope::Global {
            let identity = picture.find_track(self.track).and_then(|it| it.identity.as_deref());
            return identity.is_some_and(|identity| {
                identity.is_transmitting() && identity.transponder.map(|it| it.id) == self.address
            });
        }
        let has_ceased = self.absence_limit == 0;
        self.absence_limit = self.absence_limit.saturating_sub(1);
        has_ceased
    }
}

fn get_absence_limit(picture: &Picture) -> u8 {
    if picture.scope == Scope::Global { 0 } else { HEALING_PICTURE_COUNT }
}

/// Both maps are keyed by the UID of the track.
#[derive(Default)]
pub struct Emergencies {
    active: BTreeMap<String, Emergency>,
    /// The name in each ceased emergency, and the cancellations that it has yet to get.
    cancellations: BTreeMap<String, (String, u8)>,
    /// The newest alarm that a global picture has listed.
    last_alarm_id: u64,
}

impl Emergencies {
    pub fn encode_events(&mut self, prefix: &str, picture: &Picture, times: &str) -> Vec<String> {
        let format_uid = |id: TrackId| format!("{prefix}.{id}");
        let mut previous = std::mem::take(&mut self.active);
        for track in picture.tracks.iter().filter(|track| is_in_distress(track)) {
            self.active.insert(format_uid(track.id), Emergency::from_track(picture, track));
        }
        for alarm in picture.annotations.alarms.iter() {
            let AlarmCause::Distress { is_ongoing, .. } = alarm.cause else { continue };
            let (uid, track) = (format_uid(alarm.track), picture.find_track(alarm.track));
            // The track is outside the area or hidden. An alarm follows its end one picture later.
            if is_ongoing && track.is_none() && picture.find_end(alarm.track).is_none() {
                let emergency = previous.remove(&uid).unwrap_or_else(|| Emergency {
                    track: alarm.track,
                    address: None,
                    name: alarm.track.to_string(),
                    track_type: "a-u-Z".to_owned(),
                    position: alarm.sighting.position,
                    accuracy_m: 0,
                    absence_limit: get_absence_limit(picture),
                });
                self.active.insert(uid, Emergency { accuracy_m: UNKNOWN.into(), ..emergency });
            } else if picture.scope == Scope::Global && alarm.id > self.last_alarm_id {
                // An earlier process can have sent its alert.
                let name = track.map_or(alarm.track.to_string(), |it| find_name(picture, it));
                self.cancellations.entry(uid).or_insert((escape_text(&name), CANCELLATION_COUNT));
            }
        }
        if picture.scope == Scope::Global {
            self.last_alarm_id = picture.annotations.revision;
        }
        previous.retain(|uid, _| !self.active.contains_key(uid));
        let addresses = Vec::from_iter(self.active.values().filter_map(|it| it.address));
        for (uid, mut emergency) in previous {
            let has_new_uid = emergency.address.is_some_and(|it| addresses.contains(&it));
            if has_new_uid || emergency.has_ceased(picture) {
                self.cancellations.insert(uid, (emergency.name, CANCELLATION_COUNT));
            } else {
                self.active.insert(uid, Emergency { accuracy_m: UNKNOWN.into(), ..emergency });
            }
        }
        let mut events =
            Vec::from_iter(self.active.iter().map(|(uid, it)| it.format_alert(uid, times)));
        self.cancellations.retain(|uid, (name, remaining_count)| {
            if self.active.contains_key(uid) {
                return false;
            }
            events.push([
                format!(r#"<event version="2.0" uid="{uid}-9-1-1" type="b-a-o-can" how="m-g" {times}>"#),
                format!(r#"<point lat="0" lon="0" hae="0" ce="{UNKNOWN}" le="{UNKNOWN}"/>"#),
                format!(r#"<detail><emergency cancel="true">{name}</emergency></detail></event>"#),
            ].concat());
            *remaining_count -= 1;
            *remaining_count > 0
        });
        events
    }
}
