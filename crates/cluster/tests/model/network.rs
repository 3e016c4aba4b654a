//! A mesh without frames: hop counts, propagation delays and lost messages.

use std::time::Duration;

use trackmesh_cluster::{Advertisement, KnownAdvertisement, Neighbour, Network};
use trackmesh_types::{Ecef, GeoPoint, Instant, NodeId};

pub const UNREACHABLE: u8 = u8::MAX;
const HOP_DELAY_MICROS: u64 = 50_000;
/// The time in which the mesh notices that an advertiser is gone.
const DETECTION_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Station {
    pub excess_cost: f32,
    pub position: GeoPoint,
    pub ecef: Ecef,
    pub neighbours: Vec<usize>,
    pub hop_counts: Vec<u8>,
    pub beacon: Vec<u8>,
    pub pending_beacon: Vec<u8>,
    /// Each change of the advertisement, oldest first.
    pub advertisements: Vec<(Instant, Option<Advertisement>)>,
    /// For each other station: when a path to it last existed, and its hop count then.
    pub last_paths: Vec<Option<(Instant, u8)>>,
    /// The requests that have yet to reach the relay.
    pub relay_requests: Vec<Vec<u8>>,
}

impl Station {
    /// Returns the lowest index in the connected part of this station.
    pub fn find_part(&self) -> usize {
        self.hop_counts.iter().position(|&hops| hops != UNREACHABLE).unwrap()
    }
}

pub struct Message {
    pub send_time: Instant,
    pub origin: usize,
    pub destination: usize,
    pub payload: Vec<u8>,
}

/// The network as the station `index` sees it.
pub struct StationNetwork<'a> {
    pub index: usize,
    pub now: Instant,
    pub stations: &'a mut [Station],
    pub messages: &'a mut Vec<Message>,
}

impl StationNetwork<'_> {
    fn find_advertisement(&self, origin: usize) -> Option<KnownAdvertisement<'_>> {
        let own = &self.stations[self.index];
        let (path_time, hop_count) = own.last_paths[origin].filter(|_| origin != self.index)?;
        let is_joined = own.hop_counts[origin] != UNREACHABLE;
        let heard_time = if is_joined { self.now } else { path_time };
        let sent_time = heard_time.0.saturating_sub(u64::from(hop_count) * HOP_DELAY_MICROS);
        let mut changes = self.stations[origin].advertisements.iter().rev();
        let advertisement = changes.find(|(time, _)| time.0 <= sent_time)?.1.as_ref()?;
        let is_in_disc = advertisement
            .disc
            .is_some_and(|disc| disc.centre.to_ecef().distance_m(own.ecef) <= disc.radius_m);
        (hop_count <= advertisement.hop_limit || is_in_disc).then_some(KnownAdvertisement {
            origin: NodeId(origin as u16),
            payload: &advertisement.payload,
            hop_count,
            cost: f32::from(hop_count)
                + (own.excess_cost - self.stations[origin].excess_cost).abs(),
            age: self.now - heard_time,
            is_reachable: self.now - heard_time < DETECTION_DELAY,
        })
    }
}

impl Network for StationNetwork<'_> {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>> {
        let neighbours = self.stations[self.index].neighbours.iter();
        neighbours
            .map(|&index| Neighbour {
                id: NodeId(index as u16),
                position: Some(self.stations[index].position),
                quality: 0.8,
                age: Duration::ZERO,
                broadcast_age: Duration::ZERO,
                payload: &self.stations[index].beacon,
            })
            .collect()
    }

    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>> {
        (0..self.stations.len()).filter_map(|origin| self.find_advertisement(origin)).collect()
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        700
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        // A radar without neighbours is its own partition root.
        Some(u8::from(!self.stations[self.index].neighbours.is_empty()))
    }

    fn is_out_of_contact(&self) -> bool {
        self.stations[self.index].neighbours.is_empty()
    }

    fn set_beacon_payload(&mut self, payload: Vec<u8>) {
        self.stations[self.index].pending_beacon = payload;
    }

    fn set_advertisement(&mut self, advertisement: Option<Advertisement>) {
        let changes = &mut self.stations[self.index].advertisements;
        if changes.last().and_then(|(_, last)| last.as_ref()) != advertisement.as_ref() {
            changes.push((self.now, advertisement));
        }
    }

    fn send_to_sink(&mut self, payload: Vec<u8>) {
        self.stations[self.index].relay_requests.push(payload);
    }

    fn send(&mut self, destination: NodeId, payload: Vec<u8>) {
        let destination = usize::from(destination.0);
        if self.find_advertisement(destination).is_some() {
            self.messages.push(Message {
                send_time: self.now,
                origin: self.index,
                destination,
                payload,
            });
        }
    }
}
