//! Corrections by hand on the whole network, while leaders and heads fail.

use std::{cell::RefCell, collections::BTreeMap, path::Path, rc::Rc, sync::Arc};

use rayon::prelude::*;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;

const SCENARIO: &str = "
    duration_s = 90
    clients = 1
    roots = [{ position_km = [0, 0] }, { position_km = [10, 0] }, { position_km = [20, 0] }]
    radars = [{ kind = 'boat', count = 8, area_km = [0, 0, 20, 8], speed_mps = [0, 1], track_break_rate = 0 }]
    targets = [{ domain = 'surface', count = 150, area_km = [0, 0, 20, 8], speed_mps = [1, 3] }]
    faults = [
        { action = 'kill', select = 'root_leader', at_s = 16.03, duration_s = 2, repeat = 8, every_s = 7.11 },
        { action = 'pause', select = 'busiest_head', at_s = 33, duration_s = 2, repeat = 3, every_s = 15 },
    ]";
const UNDO_DELAY_CYCLES: u64 = 30;
const UNDO_REQUEST_FLAG: u64 = 1 << 32;

/// Splits one source from a track in each cycle, and undoes every second split later.
#[derive(Default)]
struct SplittingOfficer {
    saved: BTreeMap<Cycle, Arc<Picture>>,
    /// By the ID of the correction: its track, the source that leaves and one that stays.
    splits: BTreeMap<u64, (TrackId, [Source; 2])>,
    confirmed_cycles: BTreeMap<u64, Cycle>,
}

impl Officer for SplittingOfficer {
    fn handle_picture(&mut self, _: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if picture.scope != Scope::Global
            || self.saved.insert(picture.cycle, picture.clone()).is_some()
        {
            return Vec::new();
        }
        let mut edits = Vec::new();
        let is_unused =
            |track: &&Track| track.sources.len() > 3 && !self.splits.contains_key(&track.id.0);
        if let Some(track) = picture.tracks.iter().find(is_unused).filter(|_| self.saved.len() > 8)
        {
            let (id, sources) = (track.id.0, [track.sources[0], track.sources[1]]);
            self.splits.insert(id, (track.id, sources));
            let request = CorrectionRequest::Split { track: track.id, sources: vec![sources[0]] };
            edits.push((id, Edit::Annotation(AnnotationEdit::Correct { id, request })));
        }
        for correction in picture.annotations.corrections.iter() {
            let id = correction.id;
            if id % 2 == 0 && correction.cycle + UNDO_DELAY_CYCLES == picture.cycle {
                edits.push((
                    id + UNDO_REQUEST_FLAG,
                    Edit::Annotation(AnnotationEdit::UndoCorrection { id }),
                ));
            }
        }
        edits
    }

    fn handle_result(&mut self, request_id: u64, result: EditResult) {
        self.confirmed_cycles.extend(result.ok().map(|cycle| (request_id, cycle)));
    }
}

fn find_holder(picture: &Picture, source: Source) -> Option<TrackId> {
    picture.tracks.iter().find(|track| track.sources.contains(&source)).map(|track| track.id)
}

fn can_merge_again(picture: &Picture, split: &TrackCorrection) -> bool {
    let [kept, moved] = [0, 1].map(|index| picture.find_track(split.parts[index].track).unwrap());
    moved.id == split.parts[1].first_track
        && kept.sources.iter().all(|a| moved.sources.iter().all(|b| a.radar != b.radar))
}

#[test]
fn a_confirmed_split_shows_in_the_next_picture_and_lasts_until_its_undo() {
    let check_seed = |seed| {
        let (mut checked_count, mut undone_count) = (0, 0);
        let mut scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
        scenario.seed = seed;
        let officer = Rc::new(RefCell::new(SplittingOfficer::default()));
        let directory = tempfile::tempdir().unwrap();
        let outcome = simulate_with_officer(
            &scenario,
            Options::default(),
            directory.path(),
            Some(officer.clone()),
            drop,
        );
        assert_eq!(outcome.unwrap().problems, [""; 0]);
        let SplittingOfficer { saved, splits, confirmed_cycles } = officer.take();
        for (id, (track, sources)) in splits {
            let Some(&cycle) = confirmed_cycles.get(&id) else { continue };
            let mut is_undone = false;
            for picture in saved.range(cycle + 1..).map(|(_, picture)| picture) {
                let [Some(moved), Some(kept)] = sources.map(|source| find_holder(picture, source))
                else {
                    break;
                };
                assert_eq!(
                    (kept, moved == track),
                    (track, is_undone),
                    "seed {seed}, cycle {}",
                    picture.cycle
                );
                let record = picture.annotations.corrections.find_record(id);
                assert_eq!(record.is_none(), is_undone);
                // After the picture of the undo, the associator may move the source again.
                if is_undone {
                    undone_count += 1;
                    break;
                }
                if let Some(record) = record.filter(|it| it.state == CorrectionState::Undoing) {
                    if !can_merge_again(picture, record) {
                        break;
                    }
                    is_undone = true;
                }
                checked_count += 1;
            }
        }
        (checked_count, undone_count)
    };
    let (checked_counts, undone_counts): (Vec<u32>, Vec<u32>) =
        (1..=12).into_par_iter().map(check_seed).unzip();
    let [checked_count, undone_count] =
        [checked_counts, undone_counts].map(|counts| counts.iter().sum::<u32>());
    assert!(checked_count > 2000 && undone_count > 15, "{checked_count}, {undone_count}");
}
