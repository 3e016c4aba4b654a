//! Walks through a run cycle by cycle, and feeds the checks and the figures.

use std::{collections::BTreeMap, io};

use trackmesh_types::{NodeId, Scope};

use crate::{
    afloat::{self, PartialViewChecker},
    figures::{self, QualityMeter, TrackAgeMeter, overview::*},
    history::{History, Step},
    options::VerifyOptions,
    promises::{
        PartitionChecker, Promises, TrackCheckers,
        balance::BalanceChecker,
        coverage, delivery,
        hints::HintCounts,
        kinematics::KinematicsChecker,
        saved_cycles,
        statements::{self, EpochChecker},
    },
    recording::PictureStore,
    report::{CrashReport, CycleReport, Report},
    truth::{Connectivity, Truth, Vantage},
    view::{DeliveredPicture, DeliveryPair, ListingCounts, Matcher, Scene},
};

/// The deliveries of each step, sorted by time. The key is `None` for global pictures, and else
/// the node that served a partial one.
pub type DeliveryIndex<'a> = BTreeMap<Option<NodeId>, BTreeMap<Step, Vec<DeliveryPair<'a>>>>;

pub fn index_deliveries(history: &History) -> DeliveryIndex<'_> {
    let mut index = DeliveryIndex::new();
    for (&client, record) in &history.clients {
        let mut previous = None;
        for current in &record.deliveries {
            let server = (current.scope != Scope::Global).then_some(current.server);
            let pair = DeliveryPair { client, previous: previous.replace(current), current };
            let step = current.start_s as Step;
            let is_time_wrong =
                history.is_time_wrong_at(current.time_s) || history.is_time_wrong(step);
            if current.start_s >= 0.0 && !is_time_wrong {
                index.entry(server).or_default().entry(step).or_default().push(pair);
            }
        }
    }
    for pairs in index.values_mut().flat_map(BTreeMap::values_mut) {
        pairs.sort_by(|a, b| a.current.time_s.total_cmp(&b.current.time_s));
        // `saved_cycles` reports a second picture of one cycle. The other checks use the first.
        let digest = pairs[0].current.digest;
        pairs.retain(|pair| pair.current.digest == digest);
    }
    index
}

/// Loads the picture that `server` gave out for `step`, with its deliveries.
pub fn load_picture<'a>(
    store: &mut PictureStore,
    deliveries: &'a DeliveryIndex<'a>,
    server: Option<NodeId>,
    step: Step,
) -> io::Result<Option<DeliveredPicture<'a>>> {
    let Some(pairs) = deliveries.get(&server).and_then(|steps| steps.get(&step)) else {
        return Ok(None);
    };
    Ok(Some((store.load(pairs[0].current.digest)?, pairs)))
}

pub fn check_run(
    history: &History,
    store: PictureStore,
    options: &VerifyOptions,
) -> io::Result<Report> {
    let deliveries = index_deliveries(history);
    let connectivity = Connectivity::compute(history, history.step_count);
    let mut checker = Checker {
        history,
        connectivity: &connectivity,
        deliveries: &deliveries,
        store,
        promises: Promises::new(options.example_limit),
        matcher: Matcher::default(),
        track_checkers: TrackCheckers::default(),
        partitions: BTreeMap::new(),
        global_kinematics: KinematicsChecker::default(),
        partial_kinematics: KinematicsChecker::default(),
        hint_counts: HintCounts::default(),
        epochs: EpochChecker::default(),
        balance: BalanceChecker::new(history, &connectivity),
        quality: QualityMeter::new(&history.scenario),
        track_age: TrackAgeMeter::default(),
        cycles: Vec::new(),
        saved_track_count: 0,
    };
    let last_step = deliveries.get(&None).and_then(|steps| steps.keys().next_back());
    let received_step_count = last_step.map_or(0, |step| step.saturating_add(1));
    let max_step_count = history.step_count.saturating_add(TrackAgeMeter::TRAILING_CYCLES);
    let mut truth = Truth::new(history);
    let mut partial_views = PartialViewChecker::new(history);
    for step in 0..received_step_count.clamp(history.step_count, max_step_count) {
        let (picture, ()) = rayon::join(
            || load_picture(&mut checker.store, &deliveries, None, step),
            || truth.advance_to(history, step),
        );
        checker.check_global_step(&truth, picture?);
        checker.check_partitions(&truth)?;
        let tally = &mut checker.promises.partial_label;
        partial_views.check_step(&connectivity, &truth, &mut checker.store, tally)?;
    }
    let clock_tolerance_s = options.clock_tolerance_ms / 1e3;
    afloat::check_saved_views(
        history,
        &mut checker.store,
        clock_tolerance_s,
        &mut checker.promises,
    )?;
    statements::check_partial_times(
        history,
        &mut checker.store,
        &mut checker.promises.partial_label,
    )?;
    Ok(checker.build_report(&truth, options))
}

struct Checker<'a> {
    history: &'a History,
    connectivity: &'a Connectivity,
    deliveries: &'a DeliveryIndex<'a>,
    store: PictureStore,
    promises: Promises,
    matcher: Matcher,
    track_checkers: TrackCheckers,
    partitions: BTreeMap<NodeId, PartitionChecker>,
    global_kinematics: KinematicsChecker,
    partial_kinematics: KinematicsChecker,
    hint_counts: HintCounts,
    epochs: EpochChecker,
    balance: BalanceChecker,
    quality: QualityMeter,
    track_age: TrackAgeMeter,
    cycles: Vec<CycleReport>,
    saved_track_count: u64,
}

impl Checker<'_> {
    fn check_global_step(&mut self, truth: &Truth, picture: Option<DeliveredPicture>) {
        let history = self.history;
        let radars = self.matcher.get_radars(picture.as_ref());
        let scene = Scene::new(history, self.connectivity, truth, Vantage::Global, radars);
        let is_in_run = scene.step < history.step_count;
        if history.is_time_wrong(scene.step) {
            self.restart_track_checks();
            self.cycles.extend(is_in_run.then(|| describe_cycle(&scene, None)));
            return;
        }
        let matched = self.matcher.match_picture(&scene, picture);
        if is_in_run && !scene.is_warmup() {
            self.track_age.add_scene(&scene);
        }
        if let Some(matched) = &matched {
            self.track_age.add_picture(matched);
            self.saved_track_count += matched.picture.tracks.len() as u64;
        }
        if !is_in_run {
            return;
        }

        let (checkers, promises) = (&mut self.track_checkers, &mut self.promises);
        checkers.stable_ids.observe_scene(&scene);
        checkers.transponders.observe_scene(&scene);
        checkers.self_reports.observe_scene(&scene);
        if let Some(matched) = &matched {
            self.epochs.check_global_picture(history, scene.step, &matched.picture, promises);
            checkers.self_reports.check_ages(matched, &mut promises.no_silent_drop);
            checkers.observation_ages.check_picture(
                matched,
                &checkers.self_reports,
                &mut promises.no_silent_drop,
            );
            checkers.self_reports.check_ghosts(matched, &mut promises.exactly_once);
            rayon::scope(|scope| {
                scope.spawn(|_| {
                    checkers.no_silent_drop.check_picture(matched, &mut promises.no_silent_drop)
                });
                scope.spawn(|_| {
                    let (picture, tally) = ((None, &*matched.picture), &mut promises.true_picture);
                    coverage::check_watching_radars(
                        history,
                        truth,
                        picture,
                        &matched.listings,
                        tally,
                    );
                    checkers.not_watching.check_picture(matched, tally);
                    checkers.transponders.check_picture(matched, tally);
                    checkers.hints.check_picture(matched, &mut self.hint_counts, tally);
                    statements::check_tracks(matched, tally);
                    self.global_kinematics.check_picture(matched, tally);
                });
                checkers.exactly_once.check_picture(matched, &mut promises.exactly_once);
                let changed = checkers.stable_ids.check_picture(matched, &mut promises.stable_ids);
                self.quality.add_picture(matched, &changed);
            });
        }
        let tracks = matched.iter().flat_map(|matched| &matched.picture.tracks);
        let fresh_count =
            tracks.filter(|track| !track.is_stale() && !track.is_self_reported()).count() as u64;
        let is_balance_checked =
            self.balance.check_step(&scene, fresh_count, &mut promises.balance);
        self.cycles
            .push(CycleReport { is_balance_checked, ..describe_cycle(&scene, matched.as_ref()) });
    }

    /// Pictures whose time may be wrong are not judged, so the next one has no predecessor.
    fn restart_track_checks(&mut self) {
        let checkers = &mut self.track_checkers;
        (self.matcher, checkers.exactly_once, checkers.transponders, checkers.self_reports) =
            Default::default();
        checkers.stable_ids.reset_identities();
        self.partitions.clear();
    }

    fn check_partitions(&mut self, truth: &Truth) -> io::Result<()> {
        let (history, connectivity, step) =
            (self.history, self.connectivity, truth.get_frame().step);
        self.partitions.retain(|&server, _| connectivity.is_cut_off(server, step));
        (self.partitions.iter_mut())
            .filter(|(server, _)| !connectivity.is_partition_unchanged(**server, step))
            .for_each(|(_, partition)| partition.restart());
        for &server in self.deliveries.keys().flatten() {
            let picture = load_picture(&mut self.store, self.deliveries, Some(server), step)?;
            if let Some((picture, _)) = picture.as_ref().filter(|_| step < history.step_count) {
                let sources = picture.tracks.iter().flat_map(|track| track.sources.iter());
                let sources = sources.map(|&source| (source, truth.sources.find(source)));
                let listings = ListingCounts::compute(history, truth, sources);
                let tally = &mut self.promises.true_picture;
                coverage::check_watching_radars(
                    history,
                    truth,
                    (Some(server), picture),
                    &listings,
                    tally,
                );
            }
            let is_served = picture.is_some() || self.partitions.contains_key(&server);
            if is_served && connectivity.is_cut_off(server, step) {
                let partition = self.partitions.entry(server).or_default();
                let radars = partition.get_matcher().get_radars(picture.as_ref());
                let scene =
                    Scene::new(history, connectivity, truth, Vantage::Partition(server), radars);
                let is_judged = PartitionChecker::is_judged(connectivity, server, step);
                let (kinematics, promises) = (&mut self.partial_kinematics, &mut self.promises);
                partition.check_step(
                    &scene,
                    picture,
                    is_judged,
                    kinematics,
                    &mut self.hint_counts,
                    promises,
                );
            }
        }
        Ok(())
    }

    fn build_report(mut self, truth: &Truth, options: &VerifyOptions) -> Report {
        let (history, promises) = (self.history, &mut self.promises);
        self.global_kinematics.check_run(history, "global", &mut promises.true_picture);
        self.partial_kinematics.check_run(history, "partial", &mut promises.true_picture);
        self.hint_counts.check_run(history, &mut promises.true_picture);
        saved_cycles::check_run(history, options.clock_tolerance_ms / 1e3, promises);
        let has_due_targets: Vec<_> = self
            .cycles
            .iter()
            .map(|cycle| cycle.due_targets > 0 && !history.is_time_wrong(cycle.step))
            .collect();
        delivery::check_global_timing(history, &has_due_targets, &mut promises.exactly_once);
        delivery::check_partial_service(history, self.connectivity, &mut promises.partial_label);
        afloat::check_service(history, self.connectivity, &has_due_targets, promises);
        self.track_age.finish(history, self.connectivity);

        let is_measured = |step| !history.is_warmup(step) && !history.is_time_wrong(step);
        let measured = || self.cycles.iter().filter(|cycle| is_measured(cycle.step));
        let with_picture =
            || measured().filter_map(|cycle| Some((cycle.root_input, cycle.tracks? as u64)));
        let head_sum = measured().map(|cycle| cycle.heads as u64).sum();
        let head_change_sum = measured().map(|cycle| count_head_changes(history, cycle.step)).sum();
        let has_held = promises.list_tallies().iter().all(|(_, tally)| tally.has_held());
        Report {
            mode: history.manifest.mode,
            channel: history.scenario.radio.channel,
            clustering: history.manifest.clustering,
            seed: history.scenario.seed,
            first_cycle: history.manifest.first_cycle,
            cycle_count: history.step_count,
            passed: has_held && history.crashes.is_empty(),
            skipped_cycle_count: measured().filter(|cycle| cycle.tracks.is_none()).count() as u64,
            longest_gap_ms: find_longest_gap_ms(history, self.connectivity),
            picture_delay_ms: collect_picture_delays(history).compute_percentiles(),
            accuracy_ratio: self.quality.compute_accuracy_ratio(),
            accuracy_honesty: self.quality.compute_accuracy_honesty(),
            freshness: self.track_checkers.no_silent_drop.freshness.get_mean_cosine(),
            heading_bias_rms_error_deg: compute_heading_error_deg(history, truth),
            head_count: figures::compute_ratio(head_sum, measured().count() as u64),
            head_change_share: figures::compute_ratio(head_change_sum, head_sum),
            root_input_per_target: figures::compute_ratio(
                with_picture().map(|(input_count, _)| input_count).sum(),
                with_picture().map(|(_, track_count)| track_count).sum(),
            ),
            violation_share: promises.compute_violation_share(),
            hinted_share: self.hint_counts.compute_hinted_share(),
            hint_recall: self.hint_counts.compute_recall(),
            formation_cycles: self.quality.formation_step,
            resources: history.resources.compute_figures(history, self.saved_track_count),
            siap: self.quality.compute_siap(),
            due_share_by_distance: self.quality.list_distance_bands(),
            track_age_ms: self.track_age.compute_track_age(),
            afloat_age_ms: self.track_age.compute_afloat_age(),
            faults: list_faults(history),
            crashes: history
                .crashes
                .iter()
                .map(|&(node, time_s)| CrashReport { node, time_s })
                .collect(),
            promises: self.promises,
            cycles: self.cycles,
        }
    }
}
