//! The devices that send to one feed, and which sensor each of them is.

use std::mem::discriminant;

use trackmesh_formats::nmea::WaterMotion;
use trackmesh_types::UnixTime;

use crate::{config::SensorConfig, message::SenderKey, site::Site};

/// The most senders of targets on one feed.
pub const MAX_SENSOR_COUNT: usize = 8;
const MAX_SENDER_COUNT: usize = 2 * MAX_SENSOR_COUNT;
/// Trackers repeat their status much more often than this.
const NOGO_TIMEOUT_S: f64 = 120.0;

pub struct Sender {
    key: SenderKey,
    last_message_time: UnixTime,
    /// The first message since the start of the node. `None` for a sender that is known from an
    /// earlier start, whose `last_message_time` is this start.
    pub first_message_time: Option<UnixTime>,
    /// The first message after its last silence.
    pub start_time: UnixTime,
    pub has_sent_targets: bool,
    /// Set once it has sent targets, in this start of the node or an earlier one.
    pub sensor_index: Option<usize>,
    /// The sensor whose tracks it continues, while it waits for the silence of that sensor's sender.
    pub predecessor_index: Option<usize>,
    /// The operator has declared that it stops when the sensors do.
    pub is_heartbeat: bool,
    /// When the tracker last declared its data unusable, unless it has revoked that.
    pub nogo_time: Option<UnixTime>,
    pub renumbering_bit: Option<bool>,
    /// The last `Content::Stabilization`, with its arrival time.
    pub stabilization: Option<(UnixTime, Option<WaterMotion>)>,
    pub site: Option<Site>,
    /// It has sent a `Content::Site`, be it one without a position.
    pub has_site_statement: bool,
}

impl Sender {
    /// A stream that is opened between a tag block and its sentence shows such a sender.
    fn may_be_cut_line_of(&self, key: &SenderKey) -> bool {
        self.first_message_time.is_some()
            && self.start_time == self.last_message_time
            && self.key.is_untagged_form_of(key)
    }

    pub fn is_nogo(&self, now: UnixTime) -> bool {
        self.nogo_time.is_some_and(|time| now.seconds_since(time) <= NOGO_TIMEOUT_S)
    }
}

/// What the recent messages say of one sensor.
pub enum Liveness {
    Alive { start_time: UnixTime },
    Nogo,
    OtherSenderOnly,
    Silent,
}

#[derive(Default)]
pub struct Senders {
    senders: Vec<Sender>,
}

impl Senders {
    /// Records a sign of life. A gap of over `timeout_s` is a silence.
    pub fn record_message(
        &mut self,
        now: UnixTime,
        key: &SenderKey,
        timeout_s: f64,
    ) -> &mut Sender {
        let index = self.senders.iter().position(|sender| sender.key == *key);
        let index = index.unwrap_or_else(|| self.insert_sender(now, key.clone()));
        let sender = &mut self.senders[index];
        let silence_s = now.seconds_since(std::mem::replace(&mut sender.last_message_time, now));
        if silence_s > timeout_s || sender.first_message_time.is_none() {
            sender.start_time = now;
        }
        sender.first_message_time.get_or_insert(now);
        sender
    }

    pub fn find_sender(&mut self, key: &SenderKey) -> Option<&mut Sender> {
        self.senders.iter_mut().find(|sender| sender.key == *key)
    }

    /// Reserves each sensor for the key at its index in `keys`.
    pub fn restore_keys(&mut self, now: UnixTime, keys: impl Iterator<Item = SenderKey>) {
        for (sensor_index, key) in keys.take(MAX_SENSOR_COUNT).enumerate() {
            let index = self.insert_sender(now, key);
            self.senders[index].sensor_index = Some(sensor_index);
        }
    }

    /// Returns the key of the sender of each sensor.
    pub fn list_keys(&self) -> Vec<SenderKey> {
        (0..).map_while(|index| Some(self.find_owner(index)?.key.clone())).collect()
    }

    fn find_owner(&self, sensor_index: usize) -> Option<&Sender> {
        self.senders.iter().find(|sender| sender.sensor_index == Some(sensor_index))
    }

    /// Returns the sender of a sensor, if it has been heard since the start of the node.
    pub fn find_heard_owner(&self, sensor_index: usize) -> Option<&Sender> {
        self.find_owner(sensor_index).filter(|sender| sender.first_message_time.is_some())
    }

    /// Returns the sensor that `key` is to have in place of its sender or as a new one, or `None` if
    /// it must wait. An index of `MAX_SENSOR_COUNT` means that all are in use.
    ///
    /// A sensor passes on after a silence of `timeout_s`, unless it is the first and `is_first_pinned`.
    /// One whose sender has the name of `key` always does, and at once after a restart.
    pub fn select_sensor(
        &self,
        config: &SensorConfig,
        now: UnixTime,
        key: &SenderKey,
        timeout_s: f64,
        is_first_pinned: bool,
    ) -> Option<usize> {
        let sender = self.senders.iter().find(|sender| sender.key == *key)?;
        let owners = Vec::from_iter((0..).map_while(|index| self.find_owner(index)));
        if owners.iter().any(|owner| sender.may_be_cut_line_of(&owner.key)) {
            return None;
        }
        let is_of_other_format = |owner: &Sender| {
            owner.first_message_time.is_none() && discriminant(&owner.key) != discriminant(key)
        };
        let is_replaced = |it: &&Sender| it.may_be_cut_line_of(key) || is_of_other_format(it);
        if let Some(index) = owners.iter().position(is_replaced) {
            return Some(index);
        }
        let is_silent = |it: &Sender| now.seconds_since(it.last_message_time) > timeout_s;
        if let [owner] =
            Vec::from_iter(owners.iter().filter(|it| it.key.has_same_name(key, config)))[..]
            && (owner.first_message_time.is_none() || is_silent(owner))
        {
            return owner.sensor_index;
        }
        let mut candidates = owners.iter().skip(is_first_pinned.into());
        match candidates.clone().find(|it| is_silent(it)) {
            Some(owner) => owner.sensor_index,
            // `key` may be the new address of a sender that has not been heard since the start.
            None => candidates.all(|it| it.first_message_time.is_some()).then_some(owners.len()),
        }
    }

    /// Returns the sensor for which `select_sensor` makes a new sender wait after a restart.
    pub fn find_unheard_sensor(&self, is_first_pinned: bool) -> Option<usize> {
        let mut owners = (usize::from(is_first_pinned)..).map_while(|index| self.find_owner(index));
        owners.find(|owner| owner.first_message_time.is_none())?.sensor_index
    }

    fn insert_sender(&mut self, now: UnixTime, key: SenderKey) -> usize {
        if self.senders.len() == MAX_SENDER_COUNT
            && let Some(index) =
                self.senders.iter().position(|sender| sender.sensor_index.is_none())
        {
            self.senders.remove(index);
        }
        self.senders.push(Sender {
            key,
            last_message_time: now,
            first_message_time: None,
            start_time: now,
            has_sent_targets: false,
            sensor_index: None,
            predecessor_index: None,
            is_heartbeat: false,
            nogo_time: None,
            renumbering_bit: None,
            stabilization: None,
            site: None,
            has_site_statement: false,
        });
        self.senders.len() - 1
    }

    /// Returns the time since the last message of the sender of a sensor, if it has a sender.
    pub fn measure_silence_s(&self, now: UnixTime, sensor_index: usize) -> Option<f64> {
        Some(now.seconds_since(self.find_owner(sensor_index)?.last_message_time))
    }

    /// Returns the site that the sender of a sensor has stated, with its `start_time`. The sensor of an
    /// empty sky has no sender yet, and takes the site of the first one without a sensor.
    pub fn find_site(&self, sensor_index: usize) -> Option<(Site, UnixTime)> {
        let other = self.senders.iter().find(|it| it.site.is_some() && it.sensor_index.is_none());
        let sender = self.find_heard_owner(sensor_index).or(other)?;
        Some((sender.site?, sender.start_time))
    }

    /// Makes `key` the sender of a sensor, in place of any other.
    pub fn assign_sensor(&mut self, key: &SenderKey, sensor_index: usize) {
        for sender in &mut self.senders {
            sender.sensor_index = match sender.key == *key {
                true => Some(sensor_index),
                false => sender.sensor_index.filter(|&index| index != sensor_index),
            };
        }
    }

    /// Like `assign_sensor`, for the same device under a new `key`. Its site holds until it states one.
    pub fn inherit_sensor(&mut self, key: &SenderKey, sensor_index: usize) {
        let old = self.senders.iter().position(|sender| sender.sensor_index == Some(sensor_index));
        let old = old.map(|index| self.senders.remove(index));
        self.assign_sensor(key, sensor_index);
        if let Some((sender, old)) = self.find_sender(key).zip(old) {
            (sender.site, sender.predecessor_index) = (sender.site.or(old.site), None);
            sender.has_site_statement |= old.has_site_statement;
            sender.first_message_time = old.first_message_time.or(sender.first_message_time);
        }
    }

    /// Returns the last stabilization for `key`, if it is by the water. It is its own, or else that of
    /// a talker of its device that has no targets.
    pub fn find_water_motion(&self, key: &SenderKey) -> Option<(UnixTime, WaterMotion)> {
        let own = self.senders.iter().find(|it| it.key == *key).and_then(|it| it.stabilization);
        let others = (self.senders.iter())
            .filter(|it| it.sensor_index.is_none() && it.key.is_same_device(key))
            .filter_map(|sender| sender.stabilization);
        let (time, motion) = own.or(others.max_by_key(|statement| statement.0))?;
        Some((time, motion?))
    }

    /// Considers the messages of the last `timeout_s`. Once a sensor has a sender, the status
    /// messages of other devices do not stand in for it.
    pub fn find_liveness(&self, now: UnixTime, sensor_index: usize, timeout_s: f64) -> Liveness {
        let own = self.find_heard_owner(sensor_index);
        let speaks_for_sensor = |sender: &&Sender| {
            let is_own_device = !sender.has_sent_targets
                && own.is_none_or(|own| own.key.is_same_device(&sender.key));
            sender
                .sensor_index
                .map_or(sender.is_heartbeat || is_own_device, |index| index == sensor_index)
        };
        let mut active = self.senders.iter().filter(|s| {
            s.first_message_time.is_some() && now.seconds_since(s.last_message_time) <= timeout_s
        });
        let mut witnesses = active.clone().filter(speaks_for_sensor);
        let start_time = witnesses.clone().filter(|s| !s.is_nogo(now)).map(|s| s.start_time).min();
        match start_time {
            Some(start_time) => Liveness::Alive { start_time },
            None if witnesses.next().is_some() => Liveness::Nogo,
            None if active.next().is_some() => Liveness::OtherSenderOnly,
            None => Liveness::Silent,
        }
    }
}
