//! Walks through a run cycle by cycle, and feeds the checks and the figures.

use std::{collections::BTreeMap, io};

use trackmesh_types::{Cycle, NodeId, Scope};

use crate::{
    VerifyOptions,
    figures::{self, QualityMeter, TrackAgeMeter, overview::*},
    history::{History, Step},
    promises::{
        PartitionChecker, Promises, TrackCheckers, balance::BalanceChecker, delivery, saved_cycles,
    },
    recording::PictureStore,
    report::{CrashReport, CycleReport, Report},
    truth::{Connectivity, Truth, Vantage},
    view::{DeliveredPicture, DeliveryPair, Matcher, Scene},
};

/// The deliveries of each cycle, sorted by time. The key is `None` for global pictures, and else
/// the node that served a partial one.
pub type DeliveryIndex<'a> = BTreeMap<Option<NodeId>, BTreeMap<Cycle, Vec<DeliveryPair<'a>>>>;

pub fn index_deliveries(history: &History) -> DeliveryIndex<'_> {
    let mut index = DeliveryIndex::new();
    for (&client, record) in &history.clients {
        let mut previous = None;
        for current in &record.deliveries {
            let server = (current.scope != Scope::Global).then_some(current.server);
            let pair = DeliveryPair { client, previous: previous.replace(current), current };
            index.entry(server).or_default().entry(current.cycle).or_default().push(pair);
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

/// Loads the picture that `server` gave out for `cycle`, with its deliveries.
pub fn load_picture<'a>(
    store: &mut PictureStore,
    deliveries: &'a DeliveryIndex<'a>,
    server: Option<NodeId>,
    cycle: Cycle,
) -> io::Result<Option<DeliveredPicture<'a>>> {
    let Some(pairs) = deliveries.get(&server).and_then(|cycles| cycles.get(&cycle)) else {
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
        balance: BalanceChecker::new(history, &connectivity),
        quality: QualityMeter::new(&history.scenario),
        track_age: TrackAgeMeter::default(),
        cycles: Vec::new(),
        saved_track_count: 0,
    };
    let last_cycle = deliveries.get(&None).and_then(|cycles| cycles.keys().next_back());
    let received_step_count =
        last_cycle.map_or(0, |&cycle| (history.get_start_s(cycle) + 1.0) as Step);
    let max_step_count = history.step_count.saturating_add(TrackAgeMeter::TRAILING_CYCLES);
    let mut truth = Truth::new(history);
    for step in 0..received_step_count.clamp(history.step_count, max_step_count) {
        let (picture, ()) = rayon::join(
            || load_picture(&mut checker.store, &deliveries, None, history.to_cycle(step)),
            || truth.advance_to(history, step),
        );
        checker.check_global_step(&truth, picture?);
        checker.check_partitions(&truth)?;
    }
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
    balance: BalanceChecker,
    quality: QualityMeter,
    track_age: TrackAgeMeter,
    cycles: Vec<CycleReport>,
    saved_track_count: u64,
}

impl Checker<'_> {
    fn check_global_step(&mut self, truth: &Truth, picture: Option<DeliveredPicture>) {
        let history = self.history;
        let scene = Scene::new(history, self.connectivity, truth, Vantage::Global);
        let matched = self.matcher.match_picture(&scene, picture);
        let is_in_run = scene.step < history.step_count;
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
        if let Some(matched) = &matched {
            rayon::join(
                || checkers.no_silent_drop.check_picture(matched, &mut promises.no_silent_drop),
                || {
                    checkers.exactly_once.check_picture(matched, &mut promises.exactly_once);
                    let changed =
                        checkers.stable_ids.check_picture(matched, &mut promises.stable_ids);
                    self.quality.add_picture(matched, &changed);
                },
            );
        }
        let tracks = matched.iter().flat_map(|matched| &matched.picture.tracks);
        let fresh_count = tracks.filter(|track| !track.is_stale()).count() as u64;
        let is_balance_checked =
            self.balance.check_step(&scene, fresh_count, &mut promises.balance);
        self.cycles
            .push(CycleReport { is_balance_checked, ..describe_cycle(&scene, matched.as_ref()) });
    }

    fn check_partitions(&mut self, truth: &Truth) -> io::Result<()> {
        let (history, connectivity, step) =
            (self.history, self.connectivity, truth.get_frame().step);
        self.partitions.retain(|&server, _| connectivity.is_partition_unchanged(server, step));
        for &server in self.deliveries.keys().flatten() {
            if !connectivity.is_cut_off(server, step) {
                continue;
            }
            let picture = load_picture(
                &mut self.store,
                self.deliveries,
                Some(server),
                history.to_cycle(step),
            )?;
            if picture.is_some() || self.partitions.contains_key(&server) {
                let scene = Scene::new(history, connectivity, truth, Vantage::Partition(server));
                let is_judged = PartitionChecker::is_judged(connectivity, server, step);
                let tally = is_judged.then_some(&mut self.promises.partial_label);
                self.partitions.entry(server).or_default().check_step(&scene, picture, tally);
            }
        }
        Ok(())
    }

    fn build_report(mut self, truth: &Truth, options: &VerifyOptions) -> Report {
        let (history, promises) = (self.history, &mut self.promises);
        saved_cycles::check_run(history, options.clock_tolerance_ms / 1e3, promises);
        let has_due_targets: Vec<_> =
            self.cycles.iter().map(|cycle| cycle.due_targets > 0).collect();
        delivery::check_global_timing(history, &has_due_targets, &mut promises.exactly_once);
        delivery::check_partial_service(history, self.connectivity, &mut promises.partial_label);

        let measured = || self.cycles.iter().filter(|cycle| !history.is_warmup(cycle.step));
        let with_picture =
            || measured().filter_map(|cycle| Some((cycle.root_input, cycle.tracks? as u64)));
        let head_sum = measured().map(|cycle| cycle.heads as u64).sum();
        let head_change_sum = measured().map(|cycle| count_head_changes(history, cycle.step)).sum();
        let has_held = promises.list_tallies().iter().all(|(_, tally)| tally.has_held());
        Report {
            mode: history.manifest.mode,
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
            formation_cycles: self.quality.formation_step,
            resources: history.resources.compute_figures(history, self.saved_track_count),
            siap: self.quality.compute_siap(),
            due_share_by_distance: self.quality.list_distance_bands(),
            track_age_ms: self.track_age.finish(history),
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
