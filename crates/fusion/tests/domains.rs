//! The domain of a track follows from all its sources, and an unknown one prevents no merge.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;
#[path = "domains/shared_site.rs"]
mod shared_site;

use sector::{ListFilter, Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{Domain, LocalPlane, Scope};

const SEEDS: std::ops::Range<u64> = 0..5;

/// Returns the filter of a radar without altitude, which plots slant ranges and states no domain.
fn create_primary_filter() -> ListFilter {
    Box::new(|list| {
        let plane = LocalPlane::new(list.sensor_position);
        for track in &mut list.tracks {
            let offset_m = plane.project(track.position.to_ecef());
            let ground_m = offset_m[0].hypot(offset_m[1]);
            let factor = ground_m.hypot(track.altitude_m.take().unwrap_or(0.0)) / ground_m;
            track.position = plane.unproject(offset_m.map(|m| factor * m)).to_geo_point();
            track.domain = Domain::Unknown;
        }
    })
}

/// Returns a sector of three radars, of which the first `primary_count` state no domain.
fn create_sector(seed: u64, primary_count: usize, target: Target) -> Sector {
    let mut sector = Sector::new(seed, 3, vec![target]);
    sector.radars[..primary_count].iter_mut().for_each(|r| r.filter = create_primary_filter());
    sector
}

fn create_aircraft(speed_mps: f64) -> Target {
    Target { altitude_m: Some(1500.0), ..Target::new([500.0, 3e3], [speed_mps, 0.0]) }
}

/// Returns the domain of the only track in each of the next `cycle_count` pictures.
fn list_domains(sector: &mut Sector, cycle_count: usize) -> Vec<Domain> {
    let pictures: Vec<_> = (0..cycle_count).map(|_| sector.run_cycle()).collect();
    sector.get_pure_ids(&pictures[cycle_count - 1]);
    pictures.iter().filter_map(|picture| Some(picture.tracks.first()?.domain)).collect()
}

#[test]
fn a_slow_aircraft_without_an_altitude_takes_the_domain_that_another_radar_states() {
    for seed in SEEDS {
        let domains = list_domains(&mut create_sector(seed, 2, create_aircraft(30.0)), 12);
        assert!(domains.ends_with(&[Domain::Air; 9]), "seed {seed}: {domains:?}");
    }
}

#[test]
fn a_fast_boat_without_an_altitude_takes_the_domain_that_another_radar_states() {
    for seed in SEEDS {
        let boat = Target::new([500.0, 3e3], [30.0, 0.0]);
        let domains = list_domains(&mut create_sector(seed, 2, boat), 12);
        assert!(domains.ends_with(&[Domain::Surface; 9]), "seed {seed}: {domains:?}");
    }
}

#[test]
fn neither_a_boat_nor_a_slow_aircraft_gets_a_domain_that_no_source_states() {
    for seed in SEEDS {
        for target in [Target::new([500.0, 3e3], [30.0, 0.0]), create_aircraft(30.0)] {
            let domains = list_domains(&mut create_sector(seed, 3, target), 12);
            assert!(domains.iter().all(|&d| d == Domain::Unknown), "seed {seed}: {domains:?}");
        }
    }
}

#[test]
fn a_speed_makes_an_aircraft_only_once_its_displacement_confirms_it() {
    for seed in SEEDS {
        let [aircraft, ship] =
            [create_aircraft(85.0), Target::new([500.0, 3e3], [6.0, 0.0])].map(|target| {
                let mut sector = Sector::new(seed, 1, vec![target]);
                let mut convert_list = create_primary_filter();
                sector.radars[0].filter = Box::new(move |list| {
                    convert_list(list);
                    list.tracks[0].velocity_mps = [85.0, 0.0];
                });
                let mut domains = list_domains(&mut sector, 3);
                sector.radars[0].filter = create_primary_filter();
                domains.extend(list_domains(&mut sector, 12));
                domains
            });
        assert!(ship.iter().all(|&domain| domain == Domain::Unknown), "seed {seed}: {ship:?}");
        assert!(aircraft.ends_with(&[Domain::Air; 5]), "seed {seed}: {aircraft:?}");
    }
}

#[test]
fn an_aircraft_keeps_its_domain_across_a_failover_without_the_radar_that_stated_it() {
    let mut sector = create_sector(0, 2, create_aircraft(30.0));
    sector.run_cycles(10);
    sector.radars[2].hidden_targets.insert(0);
    let saved = sector.run_cycles(15);
    sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
    assert_eq!(list_domains(&mut sector, 5), [Domain::Air; 5]);
}
