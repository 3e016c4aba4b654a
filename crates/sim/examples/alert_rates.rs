//! Prints the alarms that the default alerts raise in a scenario, with one zone of each kind over
//! all of its tracks.
//!
//! Usage: alert_rates SCENARIO_FILE

use std::{cell::RefCell, collections::BTreeMap, error::Error, path::PathBuf, rc::Rc, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;

const ZONE_HALF_SIDE_DEG: f64 = 3.0;

#[derive(Default)]
struct RecordingOfficer {
    has_drawn_zones: bool,
    alarms: BTreeMap<u64, Alarm>,
}

impl Officer for RecordingOfficer {
    fn handle_picture(&mut self, _: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        self.alarms.extend(picture.annotations.alarms.iter().map(|alarm| (alarm.id, *alarm)));
        let track = picture.tracks.first().filter(|_| picture.scope == Scope::Global);
        let Some(track) = track.filter(|_| !std::mem::replace(&mut self.has_drawn_zones, true))
        else {
            return Vec::new();
        };
        let GeoPoint { lat_deg, lon_deg } = track.position.into();
        let vertices = [[-1.0, -1.0], [-1.0, 1.0], [1.0, 1.0], [1.0, -1.0]].map(|signs| {
            let [north_deg, east_deg] = signs.map(|sign| sign * ZONE_HALF_SIDE_DEG);
            GeoPoint { lat_deg: lat_deg + north_deg, lon_deg: lon_deg + east_deg }.into()
        });
        let build_edit = |(id, kind): (u64, AlertKind)| {
            let (name, kind) = (kind.get_name().into(), ZoneKind::Alert(AlertRule::new(kind)));
            let fields =
                ZoneFields { name, kind, vertices: vertices.into(), filter: Default::default() };
            (
                id,
                Edit::Annotation(AnnotationEdit::Zone {
                    id,
                    fields: Some(fields),
                    expected_revision: None,
                }),
            )
        };
        (1..)
            .zip(AlertKind::ALL)
            .filter(|it| it.1 != AlertKind::WatchList)
            .map(build_edit)
            .collect()
    }

    fn handle_result(&mut self, _: u64, result: EditResult) {
        result.expect("a zone is saved");
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = PathBuf::from(std::env::args().nth(1).ok_or("usage: alert_rates SCENARIO_FILE")?);
    let scenario = Scenario::parse(&std::fs::read_to_string(&path)?, &path)?;
    let (officer, directory) =
        (Rc::new(RefCell::new(RecordingOfficer::default())), tempfile::tempdir()?);
    simulate_with_officer(
        &scenario,
        Options::default(),
        directory.path(),
        Some(officer.clone()),
        drop,
    )?;
    let mut counts = BTreeMap::new();
    for Alarm { cause, track, time, sighting, overflow_count, .. } in
        officer.take().alarms.into_values()
    {
        let (GeoPoint { lat_deg, lon_deg }, speed_cm_s) =
            (sighting.position.into(), sighting.speed_cm_s);
        println!("{time} track {track} at {lat_deg} {lon_deg}, {speed_cm_s} cm/s: {cause:?}");
        *counts.entry(cause.get_name()).or_insert(0) += 1 + overflow_count;
    }
    println!("in {} s: {counts:?}", scenario.duration_s);
    Ok(())
}
