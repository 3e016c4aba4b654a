//! Times searches on generated traffic, and leaves the archive and its index in DIRECTORY.
//!
//! `cargo bench -p trackmesh-index -- DIRECTORY HOURS TRACK_COUNT`. An hour of 20,000 tracks takes
//! 300 MB. An existing archive in DIRECTORY is searched as it is.

#[path = "../tests/search/traffic.rs"]
mod traffic;

use std::{
    error::Error,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use trackmesh_archive::{Archive, DiskFileSystem};
use trackmesh_index::ArchiveIndex;
use trackmesh_types::{Circle, Domain, EpochId, GeoPoint, TransponderId, VisitQuery};
use traffic::{FIRST_CYCLE, FIRST_MMSI, Sector, Traffic};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    let [directory, hours, track_count] = &arguments[..] else {
        return Err("expected DIRECTORY HOURS TRACK_COUNT".into());
    };
    let (directory, cycle_count) = (PathBuf::from(directory), hours.parse::<u64>()? * 3600);
    let center = GeoPoint { lat_deg: 63.5, lon_deg: 8.0 };
    let sector = Sector {
        center,
        size_m: [300e3, 150e3],
        target_count: track_count.parse()?,
        change_rate: 1e-4,
    };
    let mut traffic = Traffic::new(sector, 1);
    let open_disk = || Arc::new(DiskFileSystem::new(directory.join("archive")));
    if !directory.join("archive").exists() {
        let mut archive = Archive::create(open_disk())?;
        (0..cycle_count).for_each(|_| _ = traffic.save_picture(&mut archive, 1));
    }
    let (start_time, index_directory) = (Instant::now(), directory.join("search-index"));
    let reader = Archive::open(open_disk())?.create_reader();
    let index = ArchiveIndex::new(reader.clone(), &index_directory, EpochId::RELEASED);
    index.update_files(start_time + Duration::from_secs(86_400))?;
    let files = fs::read_dir(index_directory.join(EpochId::RELEASED.to_string()))?;
    let index_bytes: u64 = files.flatten().flat_map(|it| it.metadata()).map(|it| it.len()).sum();
    let archive_bytes = reader.get_statistics().byte_count;
    println!("indexed {archive_bytes} bytes into {index_bytes} in {:.1?}", start_time.elapsed());
    let start_time = Instant::now();
    index.restore_timeline();
    reader.read_timeline(false)?;
    println!("timeline after a start: {:.2?}", start_time.elapsed());

    let last = FIRST_CYCLE + cycle_count;
    let select_circle = |position_m, radius_m, domain, cycle_count| {
        let circle =
            Some(Circle { center: traffic.get_sector().locate_point(position_m), radius_m });
        VisitQuery { cycles: last - cycle_count..=last, circle, address: None, domain }
    };
    let (open_sea, surface) = ([60e3, 30e3], Some(Domain::Surface));
    let address = Some(TransponderId::Mmsi(FIRST_MMSI + 2));
    let queries = [
        ("vessels, 2 km, open sea, 2 h", select_circle(open_sea, 2e3, surface, 7200)),
        ("all tracks, 2 km, open sea, 2 h", select_circle(open_sea, 2e3, None, 7200)),
        ("vessels, 1 km, lane, 2 h", select_circle([0.0; 2], 1e3, surface, 7200)),
        ("all tracks, 1 km, lane, 2 h", select_circle([0.0; 2], 1e3, None, 7200)),
        ("all tracks, 50 km, 2 h", select_circle([0.0; 2], 50e3, None, 7200)),
        (
            "vessels, 2 km, open sea, whole archive",
            select_circle(open_sea, 2e3, surface, cycle_count),
        ),
        (
            "one MMSI, whole archive",
            VisitQuery { cycles: FIRST_CYCLE..=last, circle: None, address, domain: None },
        ),
    ];
    for (name, query) in queries {
        let measure = |()| {
            let start_time = Instant::now();
            index.find_visits(&query).map(|visits| (visits.len(), start_time.elapsed()))
        };
        println!("{name}: visits and times {:.2?}", [(); 3].map(measure));
    }
    Ok(())
}
