//! Random faults of transmitters, radars and the root merge, in a crowded anchorage.

use std::{collections::BTreeMap, mem::discriminant};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use super::*;

const TARGET_COUNT: usize = 10;
/// Of each kind of fault, in each cycle.
const FAULT_PROBABILITY: f64 = 0.04;

/// One transmitter on the target with `target_index`.
struct Sender {
    id: TransponderId,
    target_index: usize,
    interval_s: u8,
    offset_m: [f64; 2],
    delay_s: f64,
    is_on: bool,
}

/// Targets 0 and 1 are aircraft with AIS and ADS-B. Of the ships, one has a beacon aboard, two share
/// an MMSI, and one is dark.
fn create_senders() -> Vec<Sender> {
    let ships = (0..9).map(|index| (TransponderId::Mmsi(MMSI + index.min(7)), index as usize));
    let aircraft = (0..2).map(|index| (TransponderId::Icao(index), index as usize));
    let create_sender = |(id, target_index)| {
        let interval_s = if matches!(id, TransponderId::Icao(_)) { 1 } else { INTERVAL_S };
        Sender { id, target_index, interval_s, offset_m: [0.0; 2], delay_s: 0.0, is_on: true }
    };
    ships
        .chain(aircraft)
        .chain([(TransponderId::Mmsi(972_000_001), 2)])
        .map(create_sender)
        .collect()
}

fn send_fix(harbour: &mut Harbour, sender: &Sender) {
    let target = harbour.sector.targets[sender.target_index];
    let [east_m, north_m] = target.predict_position(-sender.delay_s);
    let position_m = [east_m + sender.offset_m[0], north_m + sender.offset_m[1]];
    let position = harbour.sector.plane.unproject(position_m).to_geo_point().into();
    harbour.add_message(0, |report| {
        (report.id, report.time) = (sender.id, report.time.add_seconds(-sender.delay_s));
        report.fix = report.fix.map(|fix| Fix {
            domain: if target.altitude_m.is_some() { Domain::Air } else { Domain::Surface },
            position,
            velocity_dm_s: Some(Fix::quantize_velocity(target.velocity_mps)),
            altitude_m: target.altitude_m.map(|metres| metres as i32),
            interval_s: if target.velocity_mps == [0.0; 2] { 180 } else { sender.interval_s },
            ..fix
        });
    });
}

fn apply_faults(harbour: &mut Harbour, senders: &mut [Sender], rng: &mut Pcg64) {
    for kind in 0..9 {
        if !rng.random_bool(FAULT_PROBABILITY) {
            continue;
        }
        let (target_index, radar_index) =
            (rng.random_range(0..TARGET_COUNT), rng.random_range(0..2));
        let sender = &mut senders[rng.random_range(0..senders.len())];
        let Sector { targets, radars, cycle, registry, .. } = &mut harbour.sector;
        match kind {
            0 => sender.is_on ^= true,
            1 => sender.offset_m[1] = [0.0, 0.0, 150.0, 600.0, 9000.0][rng.random_range(0..5)],
            2 => sender.delay_s = [0.0, 0.0, 40.0][rng.random_range(0..3)],
            3 => targets[target_index].turn_by(rng.random_range(-180.0..180.0)),
            4 | 5 => {
                for radar in &mut radars[radar_index * (kind - 4)..] {
                    let hidden = &mut radar.hidden_targets;
                    _ = hidden.remove(&target_index) || hidden.insert(target_index);
                }
            }
            6 if rng.random_bool(0.2) => radars[radar_index].reboot(),
            6 => radars[radar_index].is_silent = rng.random_bool(0.3),
            7 if target_index > 2 => {
                // Two local tracks exchange their ships.
                targets.swap(target_index, target_index - 1);
                let pair = [target_index, target_index - 1];
                for sender in senders.iter_mut().filter(|s| pair.contains(&s.target_index)) {
                    sender.target_index = pair[usize::from(sender.target_index == pair[0])];
                }
            }
            8 if rng.random_bool(0.5) => {
                let scope = match harbour.picture.scope {
                    Scope::Global if rng.random_bool(0.8) => Scope::Global,
                    _ => Scope::Partial { root: NodeId(0), since: *cycle },
                };
                let base =
                    (scope == Scope::Global || rng.random_bool(0.5)).then_some(&harbour.picture);
                *registry = Registry::new(scope, base, 100);
                if scope != Scope::Global {
                    harbour.picture = Picture::create_empty(*cycle, scope);
                }
            }
            _ => {}
        }
    }
}

fn create_harbour(seed: u64, rng: &mut Pcg64) -> Harbour {
    let create_target = |index| {
        let speed_mps = [45.0, 45.0, 0.0, 0.0, 0.0, 1.0, 2.0, 2.0, 3.0, 3.0][index];
        let position_m = [(); 2].map(|()| rng.random_range(0.0..300.0));
        Target {
            altitude_m: (index < 2).then_some(300.0),
            ..Target::new(position_m, [speed_mps, 0.0])
        }
    };
    Harbour::new(seed, &std::array::from_fn::<_, TARGET_COUNT, _>(create_target), 0)
}

/// Updates `owners`, the address that each ID belongs to, and returns an ID that has left its owner.
/// An aircraft can go on under its address of the other kind.
fn find_passed_id(
    owners: &mut BTreeMap<TrackId, TransponderId>,
    picture: &Picture,
) -> Option<TrackId> {
    let is_same_kind = |a: &TransponderId, b: &TransponderId| discriminant(a) == discriminant(b);
    for ended in &picture.ended {
        if let (EndReason::Merged { into }, Some(owner)) = (ended.reason, owners.remove(&ended.id))
        {
            let other = *owners.entry(into).or_insert(owner);
            if other != owner && is_same_kind(&other, &owner) {
                return Some(ended.id);
            }
        }
    }
    for track in &picture.tracks {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        let keeps_owner = |owner: &TransponderId| {
            transponder.is_some_and(|t| {
                t.list_addresses().all(|id| id == *owner || !is_same_kind(&id, owner))
            })
        };
        if !owners.get(&track.id).is_none_or(keeps_owner) {
            return Some(track.id);
        }
        let owner = transponder.filter(|t| t.status == Confirmed || track.is_self_reported());
        owners.extend(owner.map(|owner| (track.id, owner.id)));
    }
    None
}

/// `run_cycles` checks the ends, and the registry its own invariants.
#[test]
fn no_id_passes_between_two_addresses_of_one_kind() {
    for seed in 0..20 {
        let rng = &mut Pcg64::seed_from_u64(seed);
        let (mut harbour, mut senders) = (create_harbour(seed, rng), create_senders());
        let (mut owners, mut scope) = (BTreeMap::new(), Scope::Global);
        for cycle_index in 0..400 {
            harbour.run_cycles(1);
            if std::mem::replace(&mut scope, harbour.picture.scope) != scope {
                owners.clear();
            }
            let passed_id = find_passed_id(&mut owners, &harbour.picture);
            assert_eq!(passed_id, None, "seed {seed}, cycle {cycle_index}");
            for (sender, index) in senders.iter().zip(0..).filter(|(sender, _)| sender.is_on) {
                if (cycle_index + index) % u32::from(sender.interval_s) == 0 {
                    send_fix(&mut harbour, sender);
                }
            }
            apply_faults(&mut harbour, &mut senders, rng);
        }
    }
}
