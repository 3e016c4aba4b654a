//! `radars` shows exactly the radars that watch. `kinematics` has the rest of `true_picture`.

use rustc_hash::FxHashSet;
use trackmesh_types::{NodeId, Picture, Source};

use super::{Case, Example, Tally, ViolationKind};
use crate::{
    history::{History, to_index},
    truth::{GRACE_CYCLES, SourceRecord, Truth},
    view::{ListingCounts, MatchedPicture, is_watching},
};

/// A watching radar may lack a tenth of its local tracks, or fewer than this.
const MIN_UNLISTED_COUNT: usize = 3;
const NOT_WATCHING_PICTURE_COUNT: u32 = 4;

/// Checks each radar that `picture` shows as watching. `server` is `None` for a global picture.
pub fn check_watching_radars(
    history: &History,
    truth: &Truth,
    (server, picture): (Option<NodeId>, &Picture),
    listings: &ListingCounts,
    tally: &mut Tally,
) {
    for radar in picture.radars.iter().filter(|radar| is_watching(radar)).map(|radar| radar.id) {
        tally.checked += 1;
        let Some(objection) = find_objection(history, truth, picture, radar, listings) else {
            continue;
        };
        let case = Case::new(ViolationKind::FalseCoverage, truth.get_frame().step, radar.0);
        tally.add_case(case, |case| {
            let message = format!("radar {radar} is shown as watching, but {objection}");
            Example { partition_node: server, ..Example::new(history, case, message) }
        });
    }
}

fn find_objection(
    history: &History,
    truth: &Truth,
    picture: &Picture,
    radar: NodeId,
    listings: &ListingCounts,
) -> Option<String> {
    let step = truth.get_frame().step;
    let Some(sensor) = truth.world.get_sensor(radar) else {
        return Some("the scenario has no such radar".into());
    };
    // An age of 0 means that the radar was heard within the past second.
    if !(step.saturating_sub(1)..=step)
        .any(|step| history.get_timeline(radar).is_ever_running(step))
    {
        return Some("it has not run in this cycle or the last, so its feed gives no data".into());
    }
    // A boot that began after the instant of the picture does not replace the one that was heard.
    let timeline = history.get_timeline(radar);
    let boot = timeline.find_recent_boot(step).or_else(|| timeline.list_fed_boots(step).last())?;
    let first_list_s = sensor.get_config().start_s + sensor.get_profile().latency_s;
    let start_step = truth.sources.get_boot_step(radar, boot)?.max(first_list_s.ceil() as u32);
    let (mut held_count, mut unlisted_count) = (0, 0);
    let mut count_source = |record: SourceRecord, is_listed: bool| {
        if record.first_step + GRACE_CYCLES <= record.last_step || record.first_step <= start_step {
            held_count += 1;
            unlisted_count += usize::from(!is_listed);
        }
    };
    if timeline.list_fed_boots(step).any(|fed_boot| fed_boot == boot) {
        for (observation, &count) in
            sensor.get_observations().iter().zip(listings.get_radar_counts(radar))
        {
            let source = Source { radar, boot, number: sensor.get_number(boot, observation) };
            if let Some(record) = truth.sources.find(source) {
                count_source(record, count > 0);
            }
        }
    } else {
        let sources = picture.tracks.iter().flat_map(|track| track.sources.iter().copied());
        let listed_sources: FxHashSet<_> = sources.filter(|source| source.radar == radar).collect();
        for (source, record) in truth.sources.list_last_sources(radar, boot) {
            count_source(record, listed_sources.contains(&source));
        }
    }
    (unlisted_count >= MIN_UNLISTED_COUNT && 10 * unlisted_count > held_count).then(|| {
        format!("no track lists {unlisted_count} of the {held_count} local tracks that it has held")
    })
}

#[derive(Default)]
pub struct NotWatchingChecker {
    /// By node index: the successive pictures that have not shown the radar as watching.
    streaks: Vec<u32>,
}

impl NotWatchingChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let scene = matched.scene;
        self.streaks.resize(scene.history.list_nodes().count(), 0);
        self.streaks.iter_mut().for_each(|streak| *streak += 1);
        for radar in matched.picture.radars.iter().filter(|radar| is_watching(radar)) {
            self.streaks.get_mut(to_index(radar.id)).map(std::mem::take);
        }
        let radars = scene.history.list_radars();
        for radar in radars.filter(|&radar| scene.is_established(radar) && !scene.is_excused()) {
            tally.checked += 1;
            let streak = self.streaks[to_index(radar)];
            if streak >= NOT_WATCHING_PICTURE_COUNT {
                tally.add_case(Case::new(ViolationKind::NotWatching, scene.step, radar.0), |case| {
                    let entry = matched.picture.radars.iter().find(|entry| entry.id == radar);
                    let state = entry.map_or("it is absent".into(), |entry| {
                        format!("age_cycles {}, feed_ok {}", entry.age_cycles, entry.feed_ok)
                    });
                    let message = format!(
                        "established radar {radar} is not shown as watching in {streak} pictures: {state}"
                    );
                    Example::in_scene(scene, case, message)
                });
            }
        }
    }
}
