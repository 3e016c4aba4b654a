//! The track age at the clients on radars, each within its box.

use trackmesh_types::{Area, GeoPoint, Scope};

use super::Distribution;
use crate::{
    history::{History, RadarClient, Step},
    truth::Connectivity,
};

/// The true position of a target in one step. Bit `k` of the mask is set if the picture `k` cycles
/// later has data of that step or newer.
pub type AgeSample = (GeoPoint, u16);

/// Adds the samples of `step` for each client to which the 3 s apply, capped at `cap_s`.
pub fn add_afloat_ages(
    history: &History,
    connectivity: &Connectivity,
    (step, cap_s): (Step, f64),
    samples: &[AgeSample],
    ages: &mut Distribution,
) {
    let is_served = |client: &&RadarClient| connectivity.is_served(client, step);
    let start_s = f64::from(step);
    for client in history.radar_clients.values().filter(is_served) {
        let Some(area) = client.find_box(step) else { continue };
        let mut waiting: Vec<_> = samples.iter().filter(|s| contains_point(area, s.0)).collect();
        let first_index = client.views.partition_point(|view| view.time_s < start_s);
        for view in client.views[first_index..].iter().filter(|v| v.record.scope == Scope::Global) {
            let age_s = view.time_s - start_s;
            if age_s >= cap_s || waiting.is_empty() {
                break;
            }
            let offset = view.start_s - start_s;
            if !(0.0..cap_s).contains(&offset) {
                continue;
            }
            let waiting_count = waiting.len();
            // The client stops waiting for a sample that a move of its box has left behind.
            waiting.retain(|&&(position, mask)| {
                let is_covered = contains_point(view.record.area, position);
                let is_left_behind = || {
                    let boxes = client.boxes.iter().take_while(|b| b.0 <= view.time_s);
                    boxes.last().is_some_and(|&(_, area)| !contains_point(area, position))
                };
                !if is_covered { mask >> offset as u32 & 1 == 1 } else { is_left_behind() }
            });
            ages.add_samples(age_s, (waiting_count - waiting.len()) as u64);
        }
        ages.add_samples(cap_s, waiting.len() as u64);
    }
}

fn contains_point(area: Area, point: GeoPoint) -> bool {
    area.is_none_or(|area| area.contains(point))
}
