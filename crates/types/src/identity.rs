//! Who a track is: what its transponder or a radar states, and how that agrees with the radars.

use std::{
    fmt,
    hash::{Hash, Hasher},
};

use serde::{Deserialize, Serialize};

use crate::TrackNumber;

/// The address that a transponder sends. Two transmitters can have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TransponderId {
    /// AIS: the Maritime Mobile Service Identity.
    Mmsi(u32),
    /// ADS-B: the 24-bit address of the aircraft.
    Icao(u32),
}

impl TransponderId {
    pub fn get_kind_name(self) -> &'static str {
        match self {
            Self::Mmsi(_) => "MMSI",
            Self::Icao(_) => "ICAO address",
        }
    }

    /// Takes up to nine digits, since spreadsheets drop leading zeros.
    pub fn parse_mmsi(text: &str) -> Result<Self, String> {
        let mmsi = text.trim().parse().ok().filter(|&mmsi| mmsi < 1_000_000_000);
        mmsi.map(Self::Mmsi).ok_or_else(|| format!("MMSI {text:?} is not a number of nine digits"))
    }

    pub fn parse_icao(text: &str) -> Result<Self, String> {
        let address =
            u32::from_str_radix(text.trim(), 16).ok().filter(|&address| address < 1 << 24);
        (address.map(Self::Icao))
            .ok_or_else(|| format!("ICAO address {text:?} is not six hexadecimal digits"))
    }

    /// Returns whether it is that of a SART, MOB or EPIRB device.
    pub fn is_distress_beacon(self) -> bool {
        matches!(self, Self::Mmsi(970_000_000..975_000_000))
    }
}

impl Transponder {
    pub fn has_address(self, address: TransponderId) -> bool {
        self.id == address || self.other_address == Some(address)
    }
}

/// Writes an MMSI as nine decimal digits, and an ICAO address as six hexadecimal ones.
impl fmt::Display for TransponderId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Mmsi(mmsi) => write!(formatter, "{mmsi:09}"),
            Self::Icao(address) => write!(formatter, "{address:06X}"),
        }
    }
}

/// What a target states of itself. An empty text is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "DescriptionRecord", into = "DescriptionRecord")]
pub struct Description {
    pub name: String,
    pub callsign: String,
    /// The Mode 3/A code: four octal digits in 12 bits.
    pub squawk: Option<u16>,
    /// The code of ITU-R M.1371, such as 70 for a cargo ship.
    pub ship_type: Option<u8>,
    pub length_m: Option<u16>,
    /// A radar has received a reply with that signal. It excludes `ship_type`.
    pub has_military_emergency: bool,
}

/// The name, the callsign, the squawk, `Description::encode_type_code` and the length.
type DescriptionRecord = (String, String, Option<u16>, Option<u8>, Option<u16>);

impl From<DescriptionRecord> for Description {
    fn from((name, callsign, squawk, type_code, length_m): DescriptionRecord) -> Self {
        Self { name, callsign, squawk, length_m, ..Self::from_type_code(type_code) }
    }
}

impl From<Description> for DescriptionRecord {
    fn from(description: Description) -> Self {
        let type_code = description.encode_type_code();
        let Description { name, callsign, squawk, length_m, .. } = description;
        (name, callsign, squawk, type_code, length_m)
    }
}

/// Equals the hash of a `DescriptionRecord`, which the digests of saved run recordings include.
impl Hash for Description {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let type_code = self.encode_type_code();
        (&self.name, &self.callsign, self.squawk, type_code, self.length_m).hash(hasher);
    }
}

impl Description {
    /// ITU-R M.1371 defines this ship type as "not available", so no `ship_type` has it.
    const MILITARY_EMERGENCY_CODE: u8 = 0;
    pub const FIELD_COUNT: usize = 5;
    /// The length of a name in AIS, which is the longest text of any input.
    pub const MAX_TEXT_LENGTH: usize = 20;

    /// Returns the printable ASCII of `text`, trimmed and cut to `MAX_TEXT_LENGTH`.
    pub fn clean_text(text: &str) -> String {
        let printable = text.trim().chars().filter(|c| matches!(c, ' '..='~'));
        printable.take(Self::MAX_TEXT_LENGTH).collect::<String>().trim().to_owned()
    }

    /// Returns the one value that all encodings have for `ship_type` and `has_military_emergency`.
    pub fn encode_type_code(&self) -> Option<u8> {
        self.has_military_emergency.then_some(Self::MILITARY_EMERGENCY_CODE).or(self.ship_type)
    }

    /// Inverts `encode_type_code`. The other fields are unknown.
    pub fn from_type_code(type_code: Option<u8>) -> Self {
        let has_military_emergency = type_code == Some(Self::MILITARY_EMERGENCY_CODE);
        let ship_type = type_code.filter(|_| !has_military_emergency);
        Self { ship_type, has_military_emergency, ..Self::default() }
    }

    /// Returns whether it holds a field that only the reply of an aircraft's transponder states.
    pub fn has_transponder_reply(&self) -> bool {
        self.squawk.is_some() || self.has_military_emergency
    }

    /// Overwrites the fields that `newer` knows.
    pub fn update_from(&mut self, newer: &Self) {
        for (text, newer) in [(&mut self.name, &newer.name), (&mut self.callsign, &newer.callsign)]
        {
            if !newer.is_empty() {
                *text = Self::clean_text(newer);
            }
        }
        self.squawk = newer.squawk.or(self.squawk);
        if newer.encode_type_code().is_some() {
            self.ship_type = newer.ship_type;
            self.has_military_emergency = newer.has_military_emergency;
        }
        self.length_m = newer.length_m.or(self.length_m);
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What a radar states of one local track.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrackDescription {
    pub number: TrackNumber,
    pub description: Description,
    /// The time since the observation that last stated its squawk, or else its callsign.
    pub age_s: f64,
}

/// How a transponder relates to the radars. The discriminants are those of the picture encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransponderStatus {
    /// Radars hold the target where it says that it is.
    Confirmed = 0,
    /// Radars hold the target elsewhere. The track has their position.
    Disagrees = 1,
    /// The track has the self-reported position, which no watching radar covers.
    Unverified = 2,
    /// The track has the self-reported position. A watching radar covers it, and sees nothing.
    Unseen = 3,
    /// It has not been heard for several of its reporting intervals.
    Silent = 4,
    /// Radars hold a target where it says that it is, but no fix has tested that binding yet.
    Probable = 5,
}

impl TransponderStatus {
    /// In the order of the discriminants.
    pub const ALL: [Self; 6] = [
        Self::Confirmed,
        Self::Disagrees,
        Self::Unverified,
        Self::Unseen,
        Self::Silent,
        Self::Probable,
    ];
}

/// A distress signal that a transmitter sends. The discriminants are those of the picture encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Distress {
    Active = 1,
    /// The transmitter states that it is being tested.
    Test = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transponder {
    pub id: TransponderId,
    pub status: TransponderStatus,
    /// A transmitter at another position sends the same `id`.
    pub is_duplicate: bool,
    /// With `Disagrees`, about how far the self-reported position is from the track. Otherwise 0.
    pub offset_m: u32,
    /// With `Silent`, whether a radar still states a squawk. Otherwise false.
    pub has_radar_squawk: bool,
    /// As in its last `Fix`, like the next two.
    pub is_on_ground: bool,
    pub is_altitude_geometric: bool,
    pub distress: Option<Distress>,
    /// An address of the other kind than `id`, of an aircraft that sends both AIS and ADS-B.
    pub other_address: Option<TransponderId>,
}

impl Transponder {
    /// Returns a transponder whose other fields are zero, false or `None`.
    pub fn new(id: TransponderId, status: TransponderStatus) -> Self {
        Self {
            id,
            status,
            is_duplicate: false,
            offset_m: 0,
            has_radar_squawk: false,
            is_on_ground: false,
            is_altitude_geometric: false,
            distress: None,
            other_address: None,
        }
    }

    pub fn list_addresses(&self) -> impl Iterator<Item = TransponderId> + use<> {
        std::iter::once(self.id).chain(self.other_address)
    }
}

/// Omits the later fields while they are unset, because saved run recordings hold digests without them.
impl Hash for Transponder {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.id, self.status, self.is_duplicate, self.offset_m).hash(hasher);
        if self.has_radar_squawk {
            self.has_radar_squawk.hash(hasher);
        }
        let states =
            (self.is_on_ground, self.is_altitude_geometric, self.distress, self.other_address);
        if states != (false, false, None, None) {
            states.hash(hasher);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// `None` if only a radar states the description.
    pub transponder: Option<Transponder>,
    pub description: Description,
}

impl Identity {
    /// A squawk that a radar states is the reply of a transponder too.
    pub fn is_transmitting(&self) -> bool {
        match self.transponder {
            Some(transponder) => {
                transponder.status != TransponderStatus::Silent || transponder.has_radar_squawk
            }
            None => self.description.has_transponder_reply(),
        }
    }

    /// Returns whether the transponder is heard, and its track has the position that it reports.
    pub fn is_self_reported(&self) -> bool {
        use TransponderStatus::{Unseen, Unverified};
        self.transponder
            .is_some_and(|transponder| matches!(transponder.status, Unverified | Unseen))
    }

    /// Returns the name, or else the callsign, or else the address of the transponder.
    pub fn find_label(&self) -> Option<String> {
        let texts = [&self.description.name, &self.description.callsign];
        let text = texts.into_iter().find(|text| !text.is_empty()).cloned();
        text.or_else(|| Some(self.transponder?.id.to_string()))
    }
}
