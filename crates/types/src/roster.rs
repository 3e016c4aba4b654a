//! The part of the roster of radars that a picture saves beside `Picture::radars`.

use serde::{Deserialize, Serialize};

use crate::{Bias, NodeId, RadarStatus};

/// The last `RadarStatus` of a radar that was heard, quantized so that every copy is identical.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RadarRecord {
    pub id: NodeId,
    pub version: [u8; 3],
    pub key_id: u32,
    pub clock_offset_ms: i32,
    pub track_count: u32,
    pub heading_bias_cdeg: i32,
    pub position_bias_m: [i32; 2],
    pub clock_bias_cs: i32,
    pub residual_m: u32,
    pub unconfirmed_percent: u8,
}

impl RadarRecord {
    pub fn from_status(status: &RadarStatus) -> Self {
        let Bias { heading_deg, position_m, clock_s } = status.bias.mean;
        Self {
            id: status.id,
            version: status.health.version,
            key_id: status.health.key_id,
            clock_offset_ms: status.health.clock_offset_ms,
            track_count: status.track_count,
            heading_bias_cdeg: (heading_deg * 100.0).round() as i32,
            position_bias_m: position_m.map(|component| component.round() as i32),
            clock_bias_cs: (clock_s * 100.0).round() as i32,
            residual_m: status.residual_m.round() as u32,
            unconfirmed_percent: (status.unconfirmed_share * 100.0).round() as u8,
        }
    }

    pub fn get_bias(&self) -> Bias {
        Bias {
            heading_deg: self.heading_bias_cdeg as f32 / 100.0,
            position_m: self.position_bias_m.map(|component| component as f32),
            clock_s: self.clock_bias_cs as f32 / 100.0,
        }
    }

    /// Overwrites the fields of `status` that a record holds.
    pub fn restore_status(&self, status: &mut RadarStatus) {
        status.health.version = self.version;
        status.health.key_id = self.key_id;
        status.health.clock_offset_ms = self.clock_offset_ms;
        status.track_count = self.track_count;
        status.bias.mean = self.get_bias();
        status.residual_m = self.residual_m as f32;
        status.unconfirmed_share = f32::from(self.unconfirmed_percent) / 100.0;
    }
}
