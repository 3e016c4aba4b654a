//! The zones that the tour draws, so that a new user sees alarms and a mask at once.

use std::{path::PathBuf, thread, time::Duration};

use trackmesh_runtime::admin::send_edit;
use trackmesh_types::{AnnotationEdit, Domain, Edit, GeoPoint, ZoneFields, ZoneFilter, ZoneKind};

const MAX_ATTEMPT_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);

fn list_zones() -> [ZoneFields; 2] {
    let build_zone = |name: &str, kind, corners: &[(f64, f64)], filter| {
        let convert = |&(lat_deg, lon_deg)| GeoPoint { lat_deg, lon_deg }.into();
        ZoneFields {
            name: name.into(),
            kind,
            vertices: corners.iter().map(convert).collect(),
            filter,
        }
    };
    let approach = [(43.65, -6.90), (43.75, -6.94), (43.78, -6.76), (43.65, -6.74)];
    let inland = [(43.475, -6.90), (43.535, -6.90), (43.535, -6.49), (43.475, -6.49)];
    let dark_tracks = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
    let surface_tracks = ZoneFilter { domain: Some(Domain::Surface), ..dark_tracks };
    [
        build_zone("Navia approach", ZoneKind::Alarm, &approach, dark_tracks),
        build_zone("Inland clutter", ZoneKind::Mask, &inland, surface_tracks),
    ]
}

/// Saves the zones on another thread, through the replica that runs on `data_directory`.
pub fn start_drawing(data_directory: PathBuf) {
    thread::spawn(move || {
        for (id, fields) in (1..).zip(list_zones().map(Some)) {
            let edit =
                Edit::Annotation(AnnotationEdit::Zone { id, fields, expected_revision: None });
            let is_saved = (0..MAX_ATTEMPT_COUNT).any(|attempt_index| {
                thread::sleep(if attempt_index > 0 { RETRY_DELAY } else { Duration::ZERO });
                matches!(send_edit(&data_directory, edit.clone()), Ok(Ok(_)))
            });
            if !is_saved {
                tracing::warn!("cannot save zone {id} of the tour");
            }
        }
    });
}
