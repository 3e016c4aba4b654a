//! The devices that send to one feed, and which sensor each of them is.

use trackmesh_formats::nmea::WaterMotion;
use trackmesh_types::{GeoPoint, UnixTime};

use crate::message::SenderKey;

/// The most senders of targets on one feed.
pub const MAX_SENSOR_COUNT: usize = 8;
const MAX_SENDER_COUNT: usize = 2 * MAX_SENSOR_COUNT;
/// Trackers repeat their status much more often than this.
const NOGO_TIMEOUT_S: f64 = 120.0;

pub struct Sender {
    key: SenderKey,
    last_message_time: UnixTime,
    /// The first message after its last silence.
    start_time: UnixTime,
    /// Set once it has sent targets.
    pub sensor_index: Option<usize>,
    /// The operator has declared that it stops when the sensors do.
    pub is_heartbeat: bool,
    /// When the tracker last declared its data unusable, unless it has revoked that.
    pub nogo_time: Option<UnixTime>,
    pub renumbering_bit: Option<bool>,
    /// The last `Content::Stabilization`, with its arrival time.
    pub stabilization: Option<(UnixTime, Option<WaterMotion>)>,
    /// The last `Content::Site`.
    pub site: Option<GeoPoint>,
}

impl Sender {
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
        if now.seconds_since(std::mem::replace(&mut sender.last_message_time, now)) > timeout_s {
            sender.start_time = now;
        }
        sender
    }

    pub fn find_sender(&mut self, key: &SenderKey) -> Option<&mut Sender> {
        self.senders.iter_mut().find(|sender| sender.key == *key)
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
            start_time: now,
            sensor_index: None,
            is_heartbeat: false,
            nogo_time: None,
            renumbering_bit: None,
            stabilization: None,
            site: None,
        });
        self.senders.len() - 1
    }

    /// Returns the time since the last message of the sender of a sensor, if it has a sender.
    pub fn measure_silence_s(&self, now: UnixTime, sensor_index: usize) -> Option<f64> {
        let sender =
            self.senders.iter().find(|sender| sender.sensor_index == Some(sensor_index))?;
        Some(now.seconds_since(sender.last_message_time))
    }

    /// Returns the site that the sender of a sensor has stated. The sensor of an empty sky has no
    /// sender yet, and takes the site of the first one.
    pub fn find_site(&self, sensor_index: usize) -> Option<GeoPoint> {
        let own = self.senders.iter().find(|sender| sender.sensor_index == Some(sensor_index));
        own.or(self.senders.iter().find(|sender| sender.site.is_some()))?.site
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

    /// Returns the last stabilization of the device of `key`, if it is by the water.
    pub fn find_water_motion(&self, key: &SenderKey) -> Option<(UnixTime, WaterMotion)> {
        let device = self.senders.iter().filter(|sender| sender.key.is_same_device(key));
        let (time, motion) =
            device.filter_map(|sender| sender.stabilization).max_by_key(|s| s.0)?;
        Some((time, motion?))
    }

    /// Considers the messages of the last `timeout_s`. Once a sensor has a sender, the status
    /// messages of other devices do not stand in for it.
    pub fn find_liveness(&self, now: UnixTime, sensor_index: usize, timeout_s: f64) -> Liveness {
        let own = self.senders.iter().find(|sender| sender.sensor_index == Some(sensor_index));
        let speaks_for_sensor = |sender: &&Sender| {
            let is_own_device = own.is_none_or(|own| own.key.is_same_device(&sender.key));
            sender
                .sensor_index
                .map_or(sender.is_heartbeat || is_own_device, |index| index == sensor_index)
        };
        let mut active =
            self.senders.iter().filter(|s| now.seconds_since(s.last_message_time) <= timeout_s);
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
