//! How far the record of a zone must spread.

use std::collections::VecDeque;

use super::{context::Context, limits::BASE_HOP_LIMIT, messages::ZoneRecord, zone::Zone};

/// A radar that needs more than `BASE_HOP_LIMIT` repeats its request at this interval.
pub(super) const REQUEST_INTERVAL_CYCLES: u64 = 5;
/// The hop limit is the largest that was needed within this many cycles.
const MEMORY_CYCLES: usize = 3 * REQUEST_INTERVAL_CYCLES as usize;
/// A radar repeats its request for a longer sensor range too, so that a wrong one does not last.
pub(super) const BASE_SENSOR_RANGE_KM: u16 = 60;
const MAX_HOP_LIMIT: u8 = 96;
/// A zone takes over area from an ending one if no other is nearer to it by this factor.
const SUCCESSOR_DISTANCE_RATIO: f64 = 1.5;

pub(super) struct Coverage {
    requested_hop_limit: u8,
    requested_sensor_range_km: u16,
    /// The cycles for which `requested_sensor_range_km` has collected requests.
    request_cycle_count: usize,
    needed_hop_limits: VecDeque<u8>,
}

impl Coverage {
    pub fn new(hop_limit: u8) -> Self {
        Self {
            requested_hop_limit: hop_limit,
            requested_sensor_range_km: 0,
            request_cycle_count: 0,
            needed_hop_limits: VecDeque::new(),
        }
    }

    pub fn add_request(&mut self, hop_limit: u8, sensor_range_km: u16) {
        self.requested_hop_limit = self.requested_hop_limit.max(hop_limit);
        self.requested_sensor_range_km = self.requested_sensor_range_km.max(sensor_range_km);
    }

    pub fn revise_record(&mut self, context: &Context, record: &mut ZoneRecord) {
        let requested = std::mem::take(&mut self.requested_hop_limit);
        if self.needed_hop_limits.len() == MEMORY_CYCLES {
            self.needed_hop_limits.pop_front();
        }
        self.needed_hop_limits.push_back(requested.max(compute_neighbour_need(context)));
        let needed = self.needed_hop_limits.iter().copied().fold(BASE_HOP_LIMIT, u8::max);
        // Each change is flooded, so one spare hop is kept.
        if record.hop_limit != needed.saturating_add(1) {
            record.hop_limit = needed.min(MAX_HOP_LIMIT);
        }
        record.sensor_range_km = self.revise_sensor_range(record.sensor_range_km);
    }

    fn revise_sensor_range(&mut self, range_km: u16) -> u16 {
        self.request_cycle_count = (self.request_cycle_count + 1) % MEMORY_CYCLES;
        if self.request_cycle_count > 0 {
            return range_km.max(self.requested_sensor_range_km);
        }
        range_km.min(BASE_SENSOR_RANGE_KM).max(std::mem::take(&mut self.requested_sensor_range_km))
    }
}

/// Returns the hop limit with which this zone can take over the areas of ending ones.
fn compute_neighbour_need(context: &Context) -> u8 {
    let others = context.view.get_zones().filter(|z| z.record.site != context.zone.record.site);
    let ending = others.filter(|zone| zone.record.is_ending() && is_successor(context, zone));
    let needs = ending.map(|zone| zone.hop_count.saturating_add(zone.record.estimate_radius()));
    needs.max().unwrap_or(0)
}

fn is_successor(context: &Context, ending: &Zone) -> bool {
    let get_distance = |zone: &Zone| zone.site_ecef.distance_m(ending.site_ecef);
    let mut rivals = context.view.get_other_zones(context.zone.record.site);
    rivals.all(|rival| SUCCESSOR_DISTANCE_RATIO * get_distance(rival) >= get_distance(context.zone))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_sensor_range_lasts_only_while_a_radar_requests_it() {
        let (mut coverage, mut range_km) = (Coverage::new(BASE_HOP_LIMIT), 14);
        coverage.add_request(BASE_HOP_LIMIT, 5000);
        for cycle_index in 0..100 {
            if cycle_index < 60 && cycle_index % REQUEST_INTERVAL_CYCLES == 0 {
                coverage.add_request(BASE_HOP_LIMIT, 200);
            }
            range_km = coverage.revise_sensor_range(range_km);
            assert!(!(30..60).contains(&cycle_index) || range_km == 200, "range_km={range_km}");
        }
        assert_eq!(range_km, BASE_SENSOR_RANGE_KM);
    }
}
