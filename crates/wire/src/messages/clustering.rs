//! The beacons, advertisements and messages of the clustering. The types of the same names in
//! `trackmesh-cluster` describe the fields.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, GeoPoint, NodeId};

use super::positional::PositionalMessage;

#[derive(Debug, Serialize, Deserialize)]
pub struct Beacon {
    pub track_count: u32,
    pub score: u32,
    pub head_load: Option<u32>,
    pub speed_mps: u8,
    pub sink_hop_count: u8,
    pub is_established: bool,
    pub is_impaired: bool,
    pub is_misplaced: bool,
    pub coordinator: Option<NodeId>,
}

impl PositionalMessage for Beacon {
    const PREFIX: &[u8] = &[0x01];
    type Extension = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RadarHeadAdvertisement {
    pub is_head: bool,
    pub round: u8,
    pub announcement: Option<Announcement>,
    pub position: Option<GeoPoint>,
    pub split: Option<Split>,
}

impl PositionalMessage for RadarHeadAdvertisement {
    const PREFIX: &[u8] = &[0x02];
    type Extension = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub cost: i64,
    pub is_final: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Split {
    pub site: Site,
    pub table: RangeTable,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Site(pub [i32; 2]);

#[derive(Debug, Serialize, Deserialize)]
pub struct RangeTable {
    pub grid: Grid,
    pub ranges: Vec<(NodeId, u32)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Grid {
    pub corner_km: [i16; 2],
    pub size_km: [u16; 2],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HeadAdvertisement(pub Option<ZoneRecord>);

impl PositionalMessage for HeadAdvertisement {
    const PREFIX: &[u8] = &[0x03];
    type Extension = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneRecord {
    pub site: Site,
    pub coordinator: NodeId,
    pub phase: Phase,
    pub load: u32,
    pub is_detached: bool,
    pub is_fast: bool,
    pub start_cycle: Cycle,
    pub effective_cycle: Cycle,
    pub settled_cycle: Cycle,
    pub hop_limit: u8,
    pub sensor_range_km: u16,
    pub table: RangeTable,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Phase {
    Founded,
    TakenOver,
    Measured,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LoadReport {
    pub cycle: Cycle,
    pub load: u32,
    pub sample_offsets: Vec<[i32; 2]>,
    pub candidates: Vec<Candidate>,
}

impl PositionalMessage for LoadReport {
    const PREFIX: &[u8] = &[0x10];
    type Extension = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub id: NodeId,
    pub position_steps: [i16; 2],
    pub beacon: Beacon,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneMessage {
    pub site: Site,
    pub body: MessageBody,
}

impl PositionalMessage for ZoneMessage {
    const PREFIX: &[u8] = &[0x11];
    type Extension = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub enum MessageBody {
    Load(LoadReport),
    Resignation,
    Coverage { hop_limit: u8, sensor_range_km: u16 },
    Transfer(Transfer),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub effective_cycle: Cycle,
    pub added: LoadReport,
    pub removed: LoadReport,
}
