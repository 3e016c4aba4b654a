//! Pictures as batches of CAT062 records, each closed by CAT065.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trackmesh_types::{
    Covariance, Domain, Identity, Picture, SECONDS_PER_DAY, Scope, Source, Track, TrackId,
    TransponderId, UnixTime,
};

use super::{
    Altitude, AltitudeKind, SystemTrack, TrackStatus,
    cat062::{self, MAX_AGE_S},
    cat065::{self, STATUS_DEGRADED, STATUS_NOT_CONNECTED, STATUS_OVERLOAD, STATUS_RENUMBERING},
    common::{BLOCK_HEADER_BYTES, CATEGORY_SERVICE, CATEGORY_TRACKS, DataSource},
    successors::match_successors,
};
use crate::send_order::rotate_items;

const MAX_DATAGRAM_BYTES: usize = 1400;
/// After a change of scope, a target can be missing for some cycles before it has its new ID.
const RESERVATION_S: f64 = 10.0;

struct SentTrack {
    last_record: SystemTrack,
    track: Track,
    /// When the track was first sent, and whether it began then. Otherwise it is older.
    first_time: UnixTime,
    is_start_known: bool,
}

/// What identifies a target whose ID differs between scopes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum TargetKey {
    Source(Source),
    Transponder(TransponderId),
    /// The ID in the new scope, from `match_successors`.
    Successor(TrackId),
}

/// The numbers that are kept for tracks that may return after a change of scope.
#[derive(Default)]
struct Reservations {
    /// The numbers that are neither in use nor free.
    numbers: BTreeSet<u16>,
    /// The fresh tracks that a change of scope ended, with the time of that change.
    numbers_by_target: BTreeMap<TargetKey, (u16, UnixTime)>,
    /// The tracks of the last global picture, until the next one.
    numbers_by_global_id: BTreeMap<TrackId, u16>,
}

impl Reservations {
    fn take_number(&mut self, track: &Track) -> Option<u16> {
        let by_target = list_target_keys(&track.sources, track.identity.as_deref())
            .filter_map(|key| self.numbers_by_target.get(&key).map(|(number, _)| number));
        let by_id = self.numbers_by_global_id.get(&track.id);
        let by_state = self.numbers_by_target.get(&TargetKey::Successor(track.id));
        by_target
            .chain(by_id)
            .chain(by_state.map(|(number, _)| number))
            .find_map(|number| self.numbers.take(number))
    }

    fn expire_targets(&mut self, picture: &Picture) {
        // Between two global pictures the ID is exact, while a source may have changed its track.
        let exact_numbers: BTreeSet<_> = match picture.scope {
            Scope::Global => self.numbers_by_global_id.values().copied().collect(),
            _ => BTreeSet::new(),
        };
        self.numbers_by_target.retain(|_, (number, time)| {
            picture.time.seconds_since(*time).abs() <= RESERVATION_S
                && !exact_numbers.contains(number)
        });
    }

    /// Removes and returns the numbers that no track can claim.
    fn release_numbers(&mut self) -> BTreeSet<u16> {
        let mut released = std::mem::take(&mut self.numbers);
        self.numbers_by_target.retain(|_, (number, _)| released.contains(number));
        let by_target = self.numbers_by_target.values().map(|(number, _)| number);
        let claimable = by_target.chain(self.numbers_by_global_id.values());
        self.numbers = claimable.filter_map(|number| released.take(number)).collect();
        released
    }
}

fn list_target_keys(
    sources: &[Source],
    identity: Option<&Identity>,
) -> impl Iterator<Item = TargetKey> {
    let transponder = identity.and_then(|identity| identity.transponder.as_ref());
    let transponder_key = transponder.map(|transponder| TargetKey::Transponder(transponder.id));
    sources.iter().copied().map(TargetKey::Source).chain(transponder_key)
}

/// Encodes successive pictures. A track keeps its 16-bit number for as long as they hold it.
pub struct PictureEncoder {
    global_source: DataSource,
    partial_source: DataSource,
    /// The source of the previous batch.
    current_source: DataSource,
    /// The scope, the time and `next_track_id` of the previous picture.
    previous: Option<(Scope, UnixTime, TrackId)>,
    sent_tracks: BTreeMap<TrackId, SentTrack>,
    /// The number that has been free longest is first.
    free_numbers: VecDeque<u16>,
    reservations: Reservations,
    /// What the display holds is not known.
    needs_reset: bool,
}

impl PictureEncoder {
    /// CAT062 has no flag for a partial picture, so such a picture has a source of its own.
    pub fn new(global_source: DataSource, partial_source: DataSource) -> Self {
        Self {
            global_source,
            partial_source,
            current_source: global_source,
            previous: None,
            sent_tracks: BTreeMap::new(),
            free_numbers: (1..=u16::MAX).collect(),
            reservations: Reservations::default(),
            needs_reset: true,
        }
    }

    /// Makes the next batch end all tracks of the display and begin them again, under their numbers.
    pub fn reset_display(&mut self) {
        self.needs_reset = true;
    }

    /// Returns the datagrams of one batch. Tracks that `picture` lacks get a last record.
    pub fn encode_picture(&mut self, picture: &Picture) -> Vec<Vec<u8>> {
        let is_global = picture.scope == Scope::Global;
        let source = if is_global { self.global_source } else { self.partial_source };
        let previous_source = std::mem::replace(&mut self.current_source, source);
        let needs_reset = std::mem::take(&mut self.needs_reset);
        let mut records = Vec::with_capacity(picture.tracks.len());
        let is_new_scope = self.previous.is_some_and(|(scope, ..)| scope != picture.scope);
        if is_new_scope && matches!(self.previous, Some((Scope::Global, ..))) {
            self.reservations.numbers_by_global_id =
                self.sent_tracks.iter().map(|(&id, sent)| (id, sent.last_record.number)).collect();
        }
        if let Some((Scope::Partial { .. }, time, _)) = self.previous.filter(|_| is_new_scope) {
            self.reserve_for_successors(picture, picture.time.seconds_since(time));
        }
        self.reservations.expire_targets(picture);
        self.sent_tracks.retain(|&id, SentTrack { last_record: record, track, .. }| {
            let is_present = picture.find_track(id).is_some();
            if !is_present || source != previous_source {
                let status = TrackStatus { is_first: false, is_last: true, ..record.status };
                records.push(SystemTrack { status, ..record.clone() });
            }
            if !is_present && is_new_scope && !record.status.is_coasting {
                let keys = list_target_keys(&track.sources, record.identity.as_deref());
                let entries = keys.map(|key| (key, (record.number, picture.time)));
                self.reservations.numbers_by_target.extend(entries);
            }
            if !is_present {
                self.reservations.numbers.insert(record.number);
            }
            is_present
        });
        let end_count = records.len();
        for track in &picture.tracks {
            records.extend(self.update_track(
                picture,
                track,
                needs_reset || source != previous_source,
            ));
        }
        let sent_tracks = picture.tracks.iter().filter(|t| self.sent_tracks.contains_key(&t.id));
        for (record, track) in records[end_count..].iter_mut().zip(sent_tracks) {
            let find_number = |id| Some(self.sent_tracks.get(id)?.last_record.number);
            record.possibly_numbers = track.possibly.iter().filter_map(find_number).collect();
        }
        rotate_items(&mut records[end_count..], picture.cycle);
        let is_overloaded = self.sent_tracks.len() < picture.tracks.len();
        if is_global || is_overloaded {
            self.reservations.numbers_by_global_id.clear();
        }
        // Only now, so that no number names two tracks within one batch.
        self.free_numbers.extend(self.reservations.release_numbers());

        let status = if is_global && !picture.has_epoch_conflict { 0 } else { STATUS_DEGRADED }
            | if is_overloaded { STATUS_OVERLOAD } else { 0 };
        let final_status = Some(status | STATUS_RENUMBERING);
        let mut datagrams = Vec::new();
        // A display ends the tracks of a source on a change of STTN. The value that it last got is
        // not known, so both are sent before the first record.
        if needs_reset {
            let other_source = if is_global { self.partial_source } else { self.global_source };
            for (source, status) in [(other_source, STATUS_NOT_CONNECTED), (source, status)] {
                let statuses = [status, status | STATUS_RENUMBERING];
                datagrams
                    .extend(statuses.map(|s| encode_service(source, picture.time, &[Some(s)])));
            }
        }
        self.previous = Some((picture.scope, picture.time, picture.next_track_id));
        datagrams.extend(pack_records(&records));
        datagrams.push(encode_service(source, picture.time, &[final_status, None]));
        datagrams
    }

    /// Returns the datagram that tells a display that no picture is arriving at `time`.
    pub fn encode_outage(&self, time: UnixTime) -> Vec<u8> {
        encode_service(
            self.current_source,
            time,
            &[Some(STATUS_NOT_CONNECTED | STATUS_RENUMBERING)],
        )
    }

    /// Matches the tracks that began in a partition and whose ID, sources and transponder are all
    /// absent from `picture`, which follows their own by `elapsed_s`.
    fn reserve_for_successors(&mut self, picture: &Picture, elapsed_s: f64) {
        if elapsed_s.abs() > RESERVATION_S {
            return;
        }
        let present_keys: BTreeSet<_> = (picture.tracks.iter())
            .flat_map(|track| list_target_keys(&track.sources, track.identity.as_deref()))
            .collect();
        let global_numbers: BTreeSet<_> = self.reservations.numbers_by_global_id.values().collect();
        let is_unmatched = |(track, number): &(&Track, u16)| {
            !track.is_stale()
                && !global_numbers.contains(number)
                && picture.find_track(track.id).is_none()
                && list_target_keys(&track.sources, track.identity.as_deref())
                    .all(|key| !present_keys.contains(&key))
        };
        let tracks = self.sent_tracks.values().map(|sent| (&sent.track, sent.last_record.number));
        for (id, number) in match_successors(tracks.filter(is_unmatched), elapsed_s, picture) {
            let key = TargetKey::Successor(id);
            self.reservations.numbers_by_target.insert(key, (number, picture.time));
        }
    }

    /// Returns the record of `track`, or `None` if no number is free for it.
    fn update_track(
        &mut self,
        picture: &Picture,
        track: &Track,
        is_new_source: bool,
    ) -> Option<SystemTrack> {
        let known = self.sent_tracks.get(&track.id);
        let number = known
            .map(|sent| sent.last_record.number)
            .or_else(|| self.reservations.take_number(track))
            .or_else(|| self.free_numbers.pop_front())?;
        // Any other new track has entered the area, or began before this process.
        let has_just_begun = self.previous.is_some_and(|(scope, time, next_track_id)| {
            scope == picture.scope
                && track.id >= next_track_id
                && picture.time.seconds_since(time) <= 1.0
        });
        let (first_time, is_start_known) = known
            .map_or((picture.time, has_just_begun), |sent| (sent.first_time, sent.is_start_known));
        let age_s = picture.time.seconds_since(first_time);
        let track_age_s = (is_start_known || age_s >= MAX_AGE_S).then_some(age_s);
        let source = self.current_source;
        let mut record =
            SystemTrack { source, number, track_age_s, ..convert_track(track, picture) };
        record.status.is_first = known.is_none() || is_new_source;
        self.sent_tracks.insert(
            track.id,
            SentTrack {
                last_record: record.clone(),
                track: track.clone(),
                first_time,
                is_start_known,
            },
        );
        Some(record)
    }
}

fn get_time_of_day_s(time: UnixTime) -> f64 {
    time.to_seconds().rem_euclid(SECONDS_PER_DAY as i64) as f64
}

fn convert_track(track: &Track, picture: &Picture) -> SystemTrack {
    // `accuracy_m` is the root of the sum of the two variances.
    let variance = f64::from(track.accuracy_m).powi(2) / 2.0;
    let kind = if picture.is_altitude_barometric(track) {
        AltitudeKind::Barometric
    } else {
        AltitudeKind::Geometric
    };
    SystemTrack {
        status: TrackStatus {
            is_single_sensor: track.sources.windows(2).all(|pair| pair[0].radar == pair[1].radar),
            is_coasting: track.is_stale(),
            is_surface: track.domain == Domain::Surface,
            ..TrackStatus::default()
        },
        time_of_day_s: Some(get_time_of_day_s(picture.time)),
        position: Some(track.position.into()),
        velocity_mps: Some(track.velocity_mps()),
        altitude: track.altitude_m.map(|value_m| Altitude { kind, value_m: value_m.into() }),
        observation_age_s: track.find_known_observation_age_s().map(f64::from),
        position_covariance: Some(Covariance { xx: variance, xy: 0.0, yy: variance }),
        identity: track.identity.clone(),
        ..SystemTrack::default()
    }
}

fn pack_records(records: &[SystemTrack]) -> Vec<Vec<u8>> {
    let mut contents: Vec<Vec<u8>> = Vec::new();
    for bytes in records.iter().map(cat062::encode_record) {
        let max_length = MAX_DATAGRAM_BYTES - BLOCK_HEADER_BYTES - bytes.len();
        match contents.last_mut() {
            Some(content) if content.len() <= max_length => content.extend(bytes),
            _ => contents.push(bytes),
        }
    }
    contents.iter().map(|content| encode_block(CATEGORY_TRACKS, content)).collect()
}

fn encode_block(category: u8, content: &[u8]) -> Vec<u8> {
    let length = (BLOCK_HEADER_BYTES + content.len()) as u16;
    [&[category][..], &length.to_be_bytes(), content].concat()
}

/// Encodes a CAT065 message for each of `statuses`. `None` is the end of the batch.
fn encode_service(source: DataSource, time: UnixTime, statuses: &[Option<u8>]) -> Vec<u8> {
    let encode = |&status| cat065::encode_record(source, get_time_of_day_s(time), status);
    encode_block(CATEGORY_SERVICE, &statuses.iter().flat_map(encode).collect::<Vec<_>>())
}
