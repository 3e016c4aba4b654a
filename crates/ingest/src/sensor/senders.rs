//! The radars or trackers that send to one feed.

use std::{collections::BTreeSet, net::IpAddr};

use trackmesh_types::UnixTime;

use trackmesh_formats::{
    asterix::DataSource,
    nmea::{SenderNames, WaterMotion},
};

const MAX_SENDER_COUNT: usize = 16;
/// A sender that has had targets keeps its entry through a silence of this length.
const SENDER_TIMEOUT_S: f64 = 60.0;
/// Trackers repeat their status much more often than this.
const NOGO_TIMEOUT_S: f64 = 120.0;

/// The source port is no part of it, because some senders use a new one for each datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NmeaSender {
    pub host: Option<IpAddr>,
    pub names: SenderNames,
}

impl NmeaSender {
    /// Returns whether `name` is absent, or is the IP address, the tag block source or the talker.
    pub fn matches_name(&self, name: Option<&str>) -> bool {
        name.is_none_or(|name| {
            self.host.is_some_and(|host| name.parse() == Ok(host))
                || [&self.names.source, &self.names.talker]
                    .iter()
                    .any(|n| n.eq_ignore_ascii_case(name))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SenderKey {
    Nmea(NmeaSender),
    Asterix(DataSource),
}

impl SenderKey {
    /// One radar can use several talkers.
    fn is_same_device(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Nmea(a), Self::Nmea(b)) => {
                (a.host, &a.names.source) == (b.host, &b.names.source)
            }
            _ => self == other,
        }
    }
}

/// Never reused, and lower for a sender that was heard earlier.
pub type SenderId = u64;

pub struct Sender {
    pub id: SenderId,
    key: SenderKey,
    last_message_time: UnixTime,
    pub has_sent_targets: bool,
    /// A CAT062 record has shown that. Otherwise a PSR flag of 0 means nothing.
    pub has_primary_radar: bool,
    /// When the tracker last declared its data unusable, unless it has revoked that.
    pub nogo_time: Option<UnixTime>,
    /// The last STTN bit of I065/040.
    pub renumbering_bit: Option<bool>,
    /// The CAT062 tracks that have stated an unsaturated age in I062/290.
    pub numbers_with_age: BTreeSet<u16>,
    /// The last OSD, with its arrival time. It has no `WaterMotion` under ground stabilization.
    pub stabilization: Option<(UnixTime, Option<WaterMotion>)>,
}

impl Sender {
    pub fn is_nogo(&self, now: UnixTime) -> bool {
        self.nogo_time.is_some_and(|time| now.seconds_since(time).abs() <= NOGO_TIMEOUT_S)
    }
}

#[derive(Default)]
pub struct Senders {
    senders: Vec<Sender>,
    next_id: SenderId,
}

impl Senders {
    /// Records a sign of life. Returns `None` for a new sender if the table is full.
    pub fn record_message(&mut self, now: UnixTime, key: SenderKey) -> Option<&mut Sender> {
        let index = self.senders.iter().position(|sender| sender.key == key);
        let index = index.or_else(|| self.insert_sender(now, key))?;
        self.senders[index].last_message_time = now;
        Some(&mut self.senders[index])
    }

    pub fn find_sender(&mut self, key: &SenderKey) -> Option<&mut Sender> {
        self.senders.iter_mut().find(|sender| sender.key == *key)
    }

    fn insert_sender(&mut self, now: UnixTime, key: SenderKey) -> Option<usize> {
        if self.senders.len() == MAX_SENDER_COUNT {
            let is_idle = |sender: &Sender| {
                !sender.has_sent_targets
                    || now.seconds_since(sender.last_message_time).abs() > SENDER_TIMEOUT_S
            };
            self.senders.remove(self.senders.iter().position(is_idle)?);
        }
        self.next_id += 1;
        self.senders.push(Sender {
            id: self.next_id,
            key,
            last_message_time: now,
            has_sent_targets: false,
            has_primary_radar: false,
            nogo_time: None,
            renumbering_bit: None,
            numbers_with_age: BTreeSet::new(),
            stabilization: None,
        });
        Some(self.senders.len() - 1)
    }

    /// Returns the last OSD of the device of `key`, if it says that the radar is sea stabilized.
    pub fn find_water_motion(&self, key: &SenderKey) -> Option<(UnixTime, WaterMotion)> {
        let device = self.senders.iter().filter(|sender| sender.key.is_same_device(key));
        let (time, motion) =
            device.filter_map(|sender| sender.stabilization).max_by_key(|s| s.0)?;
        Some((time, motion?))
    }

    /// Returns the senders that were heard within `timeout_s`, each with whether it is the sensor.
    ///
    /// Once a device has sent targets, the status messages of others do not stand in for it.
    pub fn list_active(&self, now: UnixTime, timeout_s: f64) -> Vec<(&Sender, bool)> {
        let sensors: Vec<_> =
            self.senders.iter().filter(|sender| sender.has_sent_targets).collect();
        let is_sensor = |sender: &Sender| {
            sensors.is_empty()
                || sensors.iter().any(|sensor| sensor.key.is_same_device(&sender.key))
        };
        (self.senders.iter())
            .filter(|sender| now.seconds_since(sender.last_message_time).abs() <= timeout_s)
            .map(|sender| (sender, is_sensor(sender)))
            .collect()
    }
}
