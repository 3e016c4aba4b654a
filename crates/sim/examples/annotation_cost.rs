//! Prints what marks, zones and alarms cost at 20,000 tracks, in processor time and in bytes.

use std::{f64::consts::TAU, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use trackmesh_node::Evaluation;
use trackmesh_types::*;
use trackmesh_wire::{decode_picture, encode_picture, generate_sample_picture};

const TRACK_COUNT: usize = 20_000;
const CYCLE_COUNT: u64 = 200;

/// The name, the counts of marks, zones and vertices, and the radius of a zone in degrees.
type Load = (&'static str, usize, u64, usize, f64);

const ALERT_LOAD: Load = ("6 zones over the sector, one for each trigger", 0, 6, 8, 0.7);
const LOADS: [Load; 5] = [
    ALERT_LOAD,
    ("none", 0, 0, 0, 0.0),
    ("50 marks, 10 zones of 8 vertices", 50, 10, 8, 0.05),
    ("1,000 marks, 64 zones of 100 vertices", 1000, 64, 100, 0.05),
    ("the same, each over half the sector", 1000, 64, 100, 0.7),
];

fn measure_time<T>(times: &mut Vec<Duration>, action: impl FnOnce() -> T) -> T {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start, result) = (read_clock(), action());
    times.push(read_clock() - start);
    result
}

fn add_annotations(picture: &mut Picture, load: Load) {
    let (_, mark_count, zone_count, vertex_count, radius) = load;
    let annotations = &mut picture.annotations;
    for track in picture.tracks.iter().step_by(17).take(mark_count) {
        let (name, note) = (format!("Contact {}", track.id), "n".repeat(60));
        let fields = MarkFields { name, note, watched: true, ..MarkFields::default() };
        let mark =
            Mark { track: track.id, fields, edit_time: 0, has_stale_alarm: false, end: None };
        annotations.marks.insert_record(Arc::new(mark));
    }
    for id in 0..zone_count {
        let spread = 0.7 - radius;
        let [lat, lon] = [id as f64 * 2.4, id as f64].map(|angle| angle.sin() * spread);
        let locate_vertex = |index| {
            let (sine, cosine) = (TAU * index as f64 / vertex_count as f64).sin_cos();
            let lon_deg = 7.0 + 4.0 * lon + 2.5 * radius * cosine;
            GeoPoint { lat_deg: 63.67 + lat + radius * sine, lon_deg }.into()
        };
        let (vertices, filter) =
            ((0..vertex_count).map(locate_vertex).collect(), Default::default());
        let kind = match load == ALERT_LOAD {
            true => ZoneKind::Alert(AlertRule::new(AlertKind::ALL[id as usize])),
            false => ZoneKind::Alarm,
        };
        let fields = ZoneFields { name: format!("Zone {id}"), kind, vertices, filter };
        let revision = annotations.advance_revision(picture.cycle);
        annotations.zones.insert_record(Arc::new(Zone { id, revision, fields, bit_index: None }));
    }
}

fn main() {
    println!("load | evaluation | continuation | encoding | decoding | delta | keyframe | alarms");
    for load in LOADS {
        let mut first = generate_sample_picture(None, Cycle(1_800_000_000), TRACK_COUNT, 1);
        add_annotations(&mut first, load);
        let mut previous = Arc::new(first);
        let (mut times, mut delta_bytes): ([Vec<Duration>; 4], _) = (Default::default(), 0);
        for _ in 0..CYCLE_COUNT {
            let evaluation = Evaluation::new(previous.clone());
            measure_time(&mut times[0], || evaluation.run());
            let mut picture =
                generate_sample_picture(Some(&previous), previous.cycle + 1, TRACK_COUNT, 1);
            measure_time(&mut times[1], || evaluation.continue_annotations(&mut picture));
            let [new, base] = [&picture, &*previous].map(remove_tracks);
            let bytes = measure_time(&mut times[2], || encode_picture(&new, Some(&base)));
            measure_time(&mut times[3], || decode_picture(&bytes, Some(&base))).unwrap();
            (previous, delta_bytes) = (Arc::new(picture), delta_bytes + bytes.len() as u64);
        }
        let [evaluation, continuation, encoding, decoding] = times.map(|mut times| {
            times.sort();
            times[times.len() / 2]
        });
        println!(
            "{} | {evaluation:.1?} | {continuation:.1?} | {encoding:.1?} | {decoding:.1?} | {} B | {} B | {}",
            load.0,
            delta_bytes / CYCLE_COUNT,
            encode_picture(&remove_tracks(&previous), None).len(),
            previous.annotations.alarms.len(),
        );
    }
}

fn remove_tracks(picture: &Picture) -> Picture {
    let annotations = picture.annotations.clone();
    Picture { annotations, ..Picture::create_empty(picture.cycle, picture.scope) }
}
