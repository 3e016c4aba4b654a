//! Passes each message of a track feed to the own position or to the sensor that has sent it.

use trackmesh_formats::asterix::SiteStatement;
use trackmesh_types::{FeedFault, UnixTime};

use crate::{
    chunk::Chunk,
    clock::Clock,
    config::SensorConfig,
    decoders::{Decoder, NmeaDecoder},
    error::SensorError,
    message::{Content, Message, Observation, SenderKey},
    navigation::{Origin, OwnShip},
    profile::MAX_SCAN_INTERVAL_S,
    senders::{MAX_SENSOR_COUNT, Senders},
    sensor::{Sensor, SensorOutput, Surroundings, UPDATE_SCAN_LIMIT},
    site::Site,
    unit::PlatformFix,
};

/// After a longer pause, no prediction can tell whether a number still names the same target.
const MAX_PAUSE_S: f64 = 600.0;
/// Exceeds the time for which a decoder waits for the rest of a message.
const FLUSH_ALL_S: f64 = 10.0;
/// A radar that states its site does so within this many scans.
const SITE_SCAN_LIMIT: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Tracks,
    /// A separate source of own position and heading.
    Navigation,
}

/// The sensors of one platform. All times are steady ones of `clock`.
pub struct TrackFeed {
    pub clock: Clock,
    config: SensorConfig,
    /// One for each `Channel`, with whether its last chunk was backlog.
    decoders: [(Box<dyn Decoder>, bool); 2],
    /// The `Chunk::max_delay_s` of the last chunk of `Channel::Tracks`.
    max_delay_s: f64,
    own_ship: OwnShip,
    has_reported_tracks: bool,
    senders: Senders,
    /// The first sensor never passes to another sender.
    is_first_sender_pinned: bool,
    /// Never empty, and never shorter than before.
    sensors: Vec<Sensor>,
}

impl TrackFeed {
    pub fn new(config: SensorConfig, decoder: Box<dyn Decoder>) -> Self {
        Self {
            clock: Clock::default(),
            decoders: [(decoder, false), (Box::new(NmeaDecoder::new(&config)), false)],
            max_delay_s: 0.0,
            own_ship: OwnShip::new(&config),
            has_reported_tracks: false,
            senders: Senders::default(),
            is_first_sender_pinned: false,
            sensors: vec![Sensor::new(config.clone())],
            config,
        }
    }

    /// Replaces the NMEA decoder of `Channel::Navigation`.
    pub fn set_navigation_decoder(&mut self, decoder: Box<dyn Decoder>) {
        self.decoders[Channel::Navigation as usize].0 = decoder;
    }

    /// Reserves the sensors for `keys`, the `list_sender_keys` of an earlier start. Call it before any
    /// input. `is_first_pinned` says that the operator has declared something of the first sender.
    pub fn restore_senders(&mut self, now: UnixTime, keys: &[SenderKey], is_first_pinned: bool) {
        let accepted = keys.iter().filter(|key| key.is_accepted(&self.config));
        self.senders.restore_keys(now, accepted.cloned());
        self.is_first_sender_pinned = is_first_pinned;
        self.add_sensors(self.senders.list_keys().len());
    }

    /// Returns the sender of each sensor that has one.
    pub fn list_sender_keys(&self) -> Vec<SenderKey> {
        self.senders.list_keys()
    }

    /// Returns whether the sensor is the first, or its sender has been heard since the start.
    pub fn is_sensor_active(&self, index: usize) -> bool {
        index == 0 || self.senders.find_heard_owner(index).is_some()
    }

    /// Returns the newest position of the platform, or else that of the first sensor.
    pub fn find_platform_fix(&self, now: UnixTime) -> Option<PlatformFix> {
        let site_fix = self.get_surroundings(0).find_sensor_fix(&self.config, now);
        let (time, position) = self.own_ship.find_last_fix(now).or(site_fix)?;
        let (time, position) = self.own_ship.find_overdue_fix(now).unwrap_or((time, position));
        let drift_sigma_m = self.own_ship.estimate_drift_sigma_m();
        Some(PlatformFix { age_s: now.seconds_since(time), position, drift_sigma_m })
    }

    fn get_surroundings(&self, sensor_index: usize) -> Surroundings<'_> {
        let (clock, own_ship, senders) = (&self.clock, &self.own_ship, &self.senders);
        Surroundings { clock, own_ship, senders, sensor_index }
    }

    /// Applies each usable message of `chunk`, and returns the first error.
    pub fn add_chunk(
        &mut self,
        now: UnixTime,
        channel: Channel,
        chunk: Chunk<'_>,
    ) -> Result<(), SensorError> {
        if !chunk.is_backlog {
            self.end_backlog(now, channel);
        }
        if channel == Channel::Tracks {
            self.max_delay_s = chunk.max_delay_s;
        }
        let (decoder, is_in_backlog) = &mut self.decoders[channel as usize];
        let mut messages = Vec::new();
        decoder.decode_chunk(now, chunk, &mut messages);
        *is_in_backlog = chunk.is_backlog;
        self.apply_messages(channel, chunk.is_backlog, messages)
    }

    /// Applies the messages that lack their end. Call it after the input of each poll.
    pub fn flush_input(&mut self, now: UnixTime) -> Result<(), SensorError> {
        let results = [Channel::Navigation, Channel::Tracks].map(|channel| {
            self.end_backlog(now, channel);
            let mut messages = Vec::new();
            self.decoders[channel as usize].0.flush_input(now, &mut messages);
            self.apply_messages(channel, false, messages)
        });
        results.into_iter().collect()
    }

    /// Records that the input of the last `duration_s` was not read, which is no silence of a sensor.
    pub fn record_pause(&mut self, now: UnixTime, duration_s: f64) {
        for sensor in &mut self.sensors {
            sensor.record_lost_input(now);
            sensor.record_pause(if duration_s <= MAX_PAUSE_S { duration_s } else { 0.0 });
        }
    }

    /// Records that track input can be missing, and with it the end of any track.
    pub fn record_lost_input(&mut self, now: UnixTime) {
        self.sensors.iter_mut().for_each(|sensor| sensor.record_lost_input(now));
    }

    pub fn count_sensors(&self) -> usize {
        self.sensors.len()
    }

    /// Ends the tracks that have timed out, and returns the state of each sensor.
    pub fn take_outputs(&mut self, now: UnixTime) -> Vec<SensorOutput> {
        let (clock, own_ship, senders) = (&self.clock, &self.own_ship, &self.senders);
        let take_output = |(sensor_index, sensor): (_, &mut Sensor)| {
            sensor.take_output(now, Surroundings { clock, own_ship, senders, sensor_index })
        };
        self.sensors.iter_mut().enumerate().map(take_output).collect()
    }

    /// Like `take_outputs`, but the first tracks wait until the first fix and heading are confirmed,
    /// and those of each sender until it has had the time to state another site.
    pub fn take_confirmed_outputs(&mut self, now: UnixTime) -> Vec<SensorOutput> {
        let mut outputs = self.take_outputs(now);
        if !self.has_reported_tracks && self.own_ship.awaits_confirmation(now) {
            outputs.iter_mut().for_each(SensorOutput::withhold_list);
        }
        let unsited = outputs.iter_mut().enumerate().filter(|it| self.awaits_site(now, it.0));
        unsited.for_each(|(_, output)| output.withhold_list());
        let mut lists = outputs.iter().flat_map(|output| &output.list);
        self.has_reported_tracks |= lists.any(|list| !list.tracks.is_empty());
        outputs
    }

    fn matches_track(
        &self,
        now: UnixTime,
        key: &SenderKey,
        observation: &Observation,
        sensor_index: usize,
    ) -> bool {
        let surroundings = self.get_surroundings(sensor_index);
        self.sensors[sensor_index].matches_track(now, key, observation, surroundings)
    }

    fn awaits_site(&self, now: UnixTime, sensor_index: usize) -> bool {
        let sender =
            self.senders.find_heard_owner(sensor_index).filter(|it| !it.has_site_statement);
        self.decoders[Channel::Tracks as usize].0.can_state_site()
            && self.config.source.is_none()
            && sender.and_then(|sender| sender.first_message_time).is_some_and(|time| {
                now.seconds_since(time) <= self.config.convert_scans_to_s(SITE_SCAN_LIMIT)
            })
    }

    fn apply_site(&mut self, now: UnixTime, key: &SenderKey, statement: SiteStatement) {
        let timeout_s = self.sensors[0].compute_feed_timeout_s();
        let index = self.senders.record_message(now, key, timeout_s).sensor_index;
        let was_withheld = index.is_some_and(|index| self.awaits_site(now, index));
        let sender = self.senders.record_message(now, key, timeout_s);
        let had_site = sender.site.is_some();
        sender.has_site_statement = true;
        match (statement, &mut sender.site) {
            (SiteStatement::Valid { position, .. }, Some(site)) => {
                site.update_position(now, sender.start_time, position);
            }
            (SiteStatement::Valid { position, .. }, site) => *site = Some(Site::new(now, position)),
            (SiteStatement::Invalid, Some(site)) => site.is_revoked = true,
            _ => {}
        }
        // The tracks so far were located around the position of the feed.
        if let Some(index) = index.filter(|_| !had_site)
            && self.get_surroundings(index).find_other_site(&self.config, now).is_some()
            && self.sensors[index].tracks.count_tracks() > 0
        {
            match was_withheld {
                true => self.sensors[index].discard_positions(now),
                false => self.sensors[index].tracks.end_all_tracks(),
            }
        }
    }

    /// The start of the last message of a backlog must not join the first live bytes.
    fn end_backlog(&mut self, now: UnixTime, channel: Channel) {
        let (decoder, is_in_backlog) = &mut self.decoders[channel as usize];
        if std::mem::take(is_in_backlog) {
            let mut messages = Vec::new();
            decoder.flush_input(now.add_seconds(FLUSH_ALL_S), &mut messages);
            let _ = self.apply_messages(channel, true, messages);
        }
    }

    fn apply_messages(
        &mut self,
        channel: Channel,
        is_backlog: bool,
        messages: Vec<Message>,
    ) -> Result<(), SensorError> {
        let mut outcome = Ok(());
        for message in messages {
            match (is_backlog, channel) {
                (false, _) => outcome = outcome.and(self.apply_message(channel, message)),
                (true, Channel::Tracks) => self.apply_lasting_statements(&message),
                (true, Channel::Navigation) => {}
            }
        }
        outcome
    }

    /// Applies what holds whenever it was sent. An observation of unknown age is of no use, but an
    /// end is, because only that shows that a number has been reused.
    fn apply_lasting_statements(&mut self, Message { sender, arrival, content, .. }: &Message) {
        let Some(sender) = self.senders.find_sender(sender) else { return };
        let tracks = sender.sensor_index.map(|index| &mut self.sensors[index].tracks);
        match (content, tracks) {
            (Content::End { number }, Some(tracks)) => tracks.end_track(*number),
            (Content::Observation(state), Some(tracks)) if state.is_first => {
                tracks.end_track(state.number)
            }
            (&Content::Status { is_nogo, renumbering_bit }, tracks) => {
                sender.nogo_time =
                    is_nogo.map_or(sender.nogo_time, |is_nogo| is_nogo.then_some(*arrival));
                if renumbering_bit
                    .is_some_and(|bit| sender.renumbering_bit.replace(bit) == Some(!bit))
                {
                    tracks.into_iter().for_each(|tracks| tracks.end_all_tracks());
                }
            }
            _ => {}
        }
    }

    fn apply_message(&mut self, channel: Channel, message: Message) -> Result<(), SensorError> {
        let (now, key) = (message.arrival, &message.sender);
        if let Content::Navigation { navigation, rank } = &message.content {
            let origin = Origin { sender: key, port: message.port, rank: *rank, arrival: now };
            self.own_ship.add_navigation(&self.clock, &self.config, origin, navigation);
            if self.own_ship.take_wrong_start() && !self.has_reported_tracks {
                self.sensors.iter_mut().for_each(|sensor| sensor.discard_positions(now));
            }
        }
        let is_accepted = key.is_accepted(&self.config);
        let timeout_s = self.sensors[0].compute_feed_timeout_s();
        match message.content {
            Content::Error(error) if is_accepted || channel == Channel::Navigation => {
                return Err(error);
            }
            _ if channel == Channel::Navigation => {}
            _ if !is_accepted => self.record_ignored_input(now, FeedFault::OtherSenderOnly),
            Content::Ignored { cause } => self.record_ignored_input(now, cause),
            Content::Navigation { .. } if self.config.navigation_is_heartbeat => {
                self.senders.record_message(now, key, timeout_s).is_heartbeat = true;
            }
            Content::Navigation { .. } => {
                self.record_ignored_input(now, FeedFault::OtherSenderOnly)
            }
            Content::Stabilization(motion) => {
                self.senders.record_message(now, key, timeout_s).stabilization =
                    Some((now, motion));
            }
            Content::Site(statement) => self.apply_site(now, key, statement),
            Content::Status { .. } | Content::End { .. } => {
                self.senders.record_message(now, key, timeout_s);
                self.apply_lasting_statements(&message);
            }
            Content::Acquisition(plot) => {
                let index = self.senders.record_message(now, key, timeout_s).sensor_index;
                if let Some(index) = index.filter(|&it| self.matches_track(now, key, &plot, it)) {
                    self.sensors[index].tracks.doubt_track(plot.number);
                    self.sensors[index].tracks.hold_track(now, plot.number);
                }
            }
            Content::Invalid { number: None, error } => {
                let index = self.senders.find_sender(key).and_then(|sender| sender.sensor_index);
                let sensors = index.map_or(0..self.sensors.len(), |index| index..index + 1);
                self.sensors[sensors]
                    .iter_mut()
                    .for_each(|sensor| sensor.record_rejection(now, &error));
                return Err(error);
            }
            _ => return self.apply_target(timeout_s, message),
        }
        Ok(())
    }

    fn apply_target(&mut self, timeout_s: f64, message: Message) -> Result<(), SensorError> {
        let Message { sender: key, arrival: now, content, .. } = message;
        let sender = self.senders.record_message(now, &key, timeout_s);
        let (is_nogo, index) = (sender.is_nogo(now), sender.sensor_index);
        let is_observation = matches!(content, Content::Observation(_));
        sender.has_sent_targets |= is_observation;
        let index = match index {
            Some(index) => Some(index),
            None => match self.find_predecessor(now, &key, &content) {
                Some(index) if self.replace_predecessor(now, &key, index) => Some(index),
                Some(_) => return Ok(()),
                None => self.assign_sensor(now, &key, is_observation)?,
            },
        };
        let Some(index) = index else {
            // Without its numbers in the lists, the root would end the tracks of a waiting sender.
            if let Content::Observation(observation) = &content
                && let Some(index) = self.senders.find_unheard_sensor(self.is_first_sender_pinned)
            {
                self.sensors[index].tracks.hold_track(now, observation.number);
            }
            return if let Content::Invalid { error, .. } = content { Err(error) } else { Ok(()) };
        };
        if let Content::Observation(observation) = &content {
            self.own_ship.record_target_stamp(
                &self.clock,
                &self.config,
                now,
                observation.time_of_day_s,
            );
        }
        let (clock, own_ship, senders) = (&self.clock, &self.own_ship, &self.senders);
        let surroundings = Surroundings { clock, own_ship, senders, sensor_index: index };
        self.sensors[index].apply_target(
            now,
            &key,
            content,
            is_nogo,
            self.max_delay_s,
            surroundings,
        )
    }

    /// Returns the sensor whose tracks the new sender `key` continues under their numbers, unless the
    /// sender of that sensor has been heard since `key` began. `content` is the last message of `key`.
    fn find_predecessor(
        &mut self,
        now: UnixTime,
        key: &SenderKey,
        content: &Content,
    ) -> Option<usize> {
        let sender = self.senders.find_sender(key)?;
        let (start_time, known_index) = (sender.start_time, sender.predecessor_index);
        let has_stopped = |&index: &usize| {
            self.senders.measure_silence_s(now, index) > Some(now.seconds_since(start_time))
        };
        let index = known_index.filter(has_stopped).or_else(|| {
            let Content::Observation(observation) = content else { return None };
            let mut indexes = (0..self.sensors.len()).filter(has_stopped);
            indexes.find(|&index| self.matches_track(now, key, observation, index))
        });
        self.senders.find_sender(key)?.predecessor_index = index;
        index
    }

    /// Gives `key` the sensor with `index` and its tracks, if its sender has missed a scan.
    fn replace_predecessor(&mut self, now: UnixTime, key: &SenderKey, index: usize) -> bool {
        let timeout_s = self.config.convert_scans_to_s(UPDATE_SCAN_LIMIT);
        let is_silent = self.senders.measure_silence_s(now, index) > Some(timeout_s);
        if is_silent {
            self.sensors[index].record_lost_input(now);
            self.senders.inherit_sensor(key, index);
        }
        is_silent
    }

    /// Gives `key` the first sensor whose sender has stopped, or with `may_add` a new one.
    fn assign_sensor(
        &mut self,
        now: UnixTime,
        key: &SenderKey,
        may_add: bool,
    ) -> Result<Option<usize>, SensorError> {
        let timeout_s = self.sensors[0].compute_feed_timeout_s().max(MAX_SCAN_INTERVAL_S);
        let index = self.senders.select_sensor(
            &self.config,
            now,
            key,
            timeout_s,
            self.is_first_sender_pinned,
        );
        let Some(index) = index.filter(|&index| may_add || index < self.sensors.len()) else {
            return Ok(None);
        };
        if index == MAX_SENSOR_COUNT {
            self.sensors[0].health.record_excess_sender(now);
            return Err(SensorError::Capacity);
        }
        self.add_sensors(index + 1);
        if self.senders.find_heard_owner(index).is_some() {
            self.sensors[index].tracks.end_all_tracks();
        }
        self.senders.assign_sensor(key, index);
        Ok(Some(index))
    }

    fn add_sensors(&mut self, min_count: usize) {
        let new_sensors = (self.sensors.len()..min_count).map(|_| Sensor::new(self.config.clone()));
        self.sensors.extend(new_sensors);
    }

    fn record_ignored_input(&mut self, now: UnixTime, cause: FeedFault) {
        self.sensors.iter_mut().for_each(|sensor| sensor.health.record_ignored_input(now, cause));
    }
}
