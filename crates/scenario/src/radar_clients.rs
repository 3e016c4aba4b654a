//! The recording clients of `[[radar_clients]]`: their radars, and the boxes that follow them.

use trackmesh_types::{BoundingBox, GeoPoint, NodeId, Role};

use crate::{
    Scenario,
    random::{Stream, derive_key},
};

/// A box moves when its radar has gone this share of the side.
const BOX_MOVE_SHARE: f64 = 0.1;

#[derive(Clone, Debug, PartialEq)]
pub struct RadarClient {
    pub radar: NodeId,
    /// When the client subscribes.
    pub start_s: f64,
    side_m: Option<f64>,
    center: Option<GeoPoint>,
}

impl Scenario {
    /// Returns the clients of all `[[radar_clients]]` entries, each on another radar.
    pub fn list_radar_clients(&self) -> Vec<RadarClient> {
        let nodes = self.list_nodes().into_iter().filter(|node| node.role == Role::Radar);
        let mut radars: Vec<_> = nodes.map(|node| node.id).collect();
        radars.sort_by_key(|id| derive_key(self.seed, Stream::RadarClient, id.0.into()));
        let groups = self.radar_clients.iter();
        (groups.flat_map(|group| std::iter::repeat_n(group, group.count as usize)).zip(radars))
            .map(|(group, radar)| RadarClient {
                radar,
                start_s: group.start_s,
                side_m: group.box_km.map(|side_km| 1e3 * side_km),
                center: None,
            })
            .collect()
    }
}

impl RadarClient {
    /// Returns the box of the client while its radar is at `position`. `None` is the whole picture.
    pub fn update_box(&mut self, position: GeoPoint) -> Option<BoundingBox> {
        let side_m = self.side_m?;
        self.center.take_if(|center| {
            center.to_ecef().distance_m(position.to_ecef()) >= BOX_MOVE_SHARE * side_m
        });
        Some(BoundingBox::from_center(*self.center.get_or_insert(position), side_m))
    }
}
