//! Compares searches with a scan of every saved picture.

mod traffic;

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use tempfile::TempDir;
use trackmesh_archive::{Archive, ArchiveError, DiskFileSystem};
use trackmesh_index::{ArchiveIndex, IndexError};
use trackmesh_types::{
    Circle, Cycle, Domain, EpochId, GeoPoint, Picture, Track, TransponderId,
    VISIT_TOLERANCE_CYCLES, VisitQuery,
};
use traffic::{FIRST_CYCLE, FIRST_MMSI, Sector, Traffic};

const NORWAY: GeoPoint = GeoPoint { lat_deg: 63.5, lon_deg: 8.0 };
const TARGET_COUNT: usize = 600;

struct Station {
    directory: TempDir,
    archive: Archive,
    traffic: Traffic,
    pictures: Vec<Picture>,
}

impl Station {
    /// Every 50th picture follows a gap.
    fn create(center: GeoPoint, picture_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let disk = DiskFileSystem::new(directory.path().join("archive"));
        let mut archive = Archive::create(Arc::new(disk)).unwrap();
        let sector = Sector {
            center,
            size_m: [20_000.0; 2],
            target_count: TARGET_COUNT,
            change_rate: 0.004,
        };
        let mut traffic = Traffic::new(sector, 1);
        let pictures = (1..=picture_count)
            .map(|count| {
                traffic.save_picture(&mut archive, if count % 50 == 0 { 4 } else { 1 }).clone()
            })
            .collect();
        Self { directory, archive, traffic, pictures }
    }

    fn restart(self) -> Self {
        drop(self.archive);
        let disk = DiskFileSystem::new(self.directory.path().join("archive"));
        Self { archive: Archive::open(Arc::new(disk)).unwrap(), ..self }
    }

    fn open_index(&self) -> ArchiveIndex {
        let directory = self.directory.path().join("index");
        ArchiveIndex::new(self.archive.create_reader(), &directory, EpochId::RELEASED)
    }

    fn update_files(&self) {
        self.open_index().update_files(Instant::now() + Duration::from_secs(3600)).unwrap();
    }

    fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let list = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            list(self.directory.path().join(directory)).flat_map(list).collect();
        paths.sort();
        paths
    }

    /// Returns the number of visits.
    fn check_query(&self, query: &VisitQuery) -> usize {
        let mut expected = BTreeMap::<_, Vec<(Cycle, &Track)>>::new();
        for picture in self.pictures.iter().filter(|it| query.cycles.contains(&it.cycle)) {
            for track in picture.tracks.iter().filter(|track| is_match(query, track)) {
                let key = (track.id, list_addresses(track));
                expected.entry(key).or_default().push((picture.cycle, track));
            }
        }
        let visits = self.open_index().find_visits(query).unwrap();
        assert!(visits.is_sorted_by_key(|visit| visit.first));
        for visit in &visits {
            let matches = expected.remove(&(visit.track, visit.addresses));
            let matches = matches.unwrap_or_else(|| panic!("{visit:?} does not match {query:?}"));
            let find_track = |cycle| matches.iter().find(|it| it.0 == cycle).map(|it| it.1);
            let tolerance = if query.circle.is_some() { VISIT_TOLERANCE_CYCLES } else { 0 };
            assert!(find_track(visit.first.cycle).is_some(), "{visit:?}");
            assert!(visit.first.cycle <= matches[0].0 + tolerance, "{visit:?}");
            assert!(matches[matches.len() - 1].0 <= visit.last.cycle + tolerance, "{visit:?}");
            assert_eq!(visit.last.time, visit.last.cycle.0 as i64);
            let identity = find_track(visit.last.cycle).unwrap().identity.as_deref().cloned();
            let identity = identity.unwrap_or_default();
            assert_eq!(visit.description, identity.description);
            assert_eq!(visit.statuses, Vec::from_iter(identity.transponder.map(|it| it.status)));
            for (moment, position) in &visit.points {
                assert_eq!(find_track(moment.cycle).unwrap().position, *position);
            }
            assert!(query.circle.is_some() || visit.points.len() >= matches.len() / 60);
        }
        assert!(expected.is_empty(), "{query:?} lacks {:?}", expected.keys());
        visits.len()
    }
}

fn list_addresses(track: &Track) -> [Option<TransponderId>; 2] {
    let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
    [transponder.map(|it| it.id), transponder.and_then(|it| it.other_address)]
}

fn is_match(query: &VisitQuery, track: &Track) -> bool {
    let is_inside = |Circle { center, radius_m }| {
        GeoPoint::from(track.position).to_ecef().distance_m(center.to_ecef()) <= radius_m
    };
    query.domain.is_none_or(|domain| domain == track.domain)
        && query.address.is_none_or(|address| list_addresses(track).contains(&Some(address)))
        && query.circle.is_none_or(is_inside)
}

fn select_whole_sector() -> VisitQuery {
    let circle = Some(Circle { center: NORWAY, radius_m: 50_000.0 });
    VisitQuery { cycles: Cycle(0)..=Cycle(u64::MAX), circle, address: None, domain: None }
}

#[test]
fn a_search_equals_a_scan_also_at_the_antimeridian_and_near_a_pole() {
    let centers = [(63.5, 8.0), (-17.0, 179.99), (0.0, 0.0), (88.0, -40.0)];
    for (seed, (lat_deg, lon_deg)) in centers.into_iter().enumerate() {
        let station = Station::create(GeoPoint { lat_deg, lon_deg }, 330);
        let rng = &mut Pcg64Mcg::seed_from_u64(seed as u64);
        let mut visit_counts = [0; 2];
        for _ in 0..40 {
            let first = FIRST_CYCLE - 100 + rng.random_range(0..400);
            let center = [3000.0, 1500.0].map(|m| rng.random_range(-m..m));
            let circle = Circle {
                center: station.traffic.get_sector().locate_point(center),
                radius_m: 10f64.powf(rng.random_range(1.5..3.8)),
            };
            let (cycles, number) =
                (first..=first + rng.random_range(0..500), rng.random_range(0..600));
            let domain = [None, Some(Domain::Surface), Some(Domain::Air)][rng.random_range(0..3)];
            let mut query = VisitQuery { cycles, circle: Some(circle), address: None, domain };
            visit_counts[0] += station.check_query(&query);
            for address in [TransponderId::Mmsi(FIRST_MMSI + number), TransponderId::Icao(number)] {
                query.address = Some(address);
                station.check_query(&query);
                visit_counts[1] += station.check_query(&VisitQuery {
                    circle: None,
                    domain: None,
                    ..query.clone()
                });
            }
        }
        assert!(visit_counts[0] > 500 && visit_counts[1] > 20, "{visit_counts:?}");
    }
}

#[test]
fn a_vessel_that_is_moored_on_the_edge_of_the_circle_is_decided_by_its_saved_positions() {
    let station = Station::create(NORWAY, 330);
    let moored = station.pictures[0].tracks.iter().skip(1).step_by(10);
    for (index, track) in moored.filter(|track| track.domain == Domain::Surface).enumerate() {
        let mut center = GeoPoint::from(track.position);
        center.lat_deg += 0.005;
        let circle = Some(Circle { center, radius_m: 530.0 + index as f64 });
        station.check_query(&VisitQuery { circle, ..select_whole_sector() });
    }
}

#[test]
fn a_search_states_no_squawk_from_before_its_cycles() {
    let mut station = Station::create(NORWAY, 0);
    let sector = Sector { center: NORWAY, size_m: [1000.0; 2], target_count: 2, change_rate: 0.0 };
    station.traffic = Traffic::new(sector, 1);
    for picture_index in 0..130 {
        station.traffic.set_squawks(if picture_index < 20 { 0o1234 } else { 0o7700 });
        station.traffic.save_picture(&mut station.archive, 1);
    }
    let query = VisitQuery {
        cycles: FIRST_CYCLE + 30..=FIRST_CYCLE + 40,
        address: Some(TransponderId::Mmsi(FIRST_MMSI + 1)),
        ..select_whole_sector()
    };
    let visits = station.open_index().find_visits(&query).unwrap();
    assert_eq!(visits.len(), 1);
    assert_eq!(visits[0].description.squawk, Some(0o7700), "squawk of the searched cycles");
}

#[test]
fn damaged_and_missing_files_are_built_again_and_others_are_removed() {
    let station = Station::create(NORWAY, 200);
    station.update_files();
    let paths = station.list_files("index");
    let read_files = || paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let contents = read_files();
    assert_eq!(paths.len(), 3);
    fs::write(&paths[0], &contents[0][..contents[0].len() / 2]).unwrap();
    fs::remove_file(&paths[1]).unwrap();
    assert!(station.check_query(&select_whole_sector()) > TARGET_COUNT);
    assert_eq!(read_files(), contents);
    fs::write(paths[0].with_file_name("expired.idx"), &contents[0]).unwrap();
    station.update_files();
    assert_eq!(station.list_files("index"), paths);
}

#[test]
fn a_search_fails_if_it_reaches_into_a_gap_of_the_archive() {
    let station = Station::create(NORWAY, 200);
    station.update_files();
    fs::remove_file(&station.list_files("archive/history")[1]).unwrap();
    let station = station.restart();
    let result = station.open_index().find_visits(&select_whole_sector());
    assert!(matches!(result, Err(IndexError::Archive(ArchiveError::MissingCycles { .. }))));
    let cycles = FIRST_CYCLE..=FIRST_CYCLE + 55;
    assert!(station.check_query(&VisitQuery { cycles, ..select_whole_sector() }) > TARGET_COUNT);
}

#[test]
fn the_index_gives_the_timeline_after_a_restart_before_the_segments_are_checked() {
    let directory = tempfile::tempdir().unwrap();
    let disk = DiskFileSystem::new(directory.path().join("archive"));
    let mut archive = Archive::create(Arc::new(disk)).unwrap();
    let sector = Sector { center: NORWAY, size_m: [1000.0; 2], target_count: 2, change_rate: 0.0 };
    let mut traffic = Traffic::new(sector, 1);
    for count in 1..=70 * 60 {
        traffic.save_picture(&mut archive, if count % 500 == 0 { 4 } else { 1 });
    }
    let expected = archive.create_reader().read_timeline(false).unwrap();
    assert_eq!(expected.short_gaps.len(), 8);
    let station = Station { directory, archive, traffic, pictures: Vec::new() };
    station.update_files();
    let station = station.restart();
    let reader = station.archive.create_reader();
    assert!(matches!(reader.read_timeline(false), Err(ArchiveError::Unchecked)));
    station.open_index().restore_timeline();
    assert_eq!(reader.read_timeline(false).unwrap(), expected);
}
