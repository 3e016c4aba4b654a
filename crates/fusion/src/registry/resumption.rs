//! Decides which new tracks continue the IDs of tracks whose data has stopped.
//!
//! It compares whole tracks, after the associator has formed them. A match that is not merged is a
//! hint, and both tracks stay as they are. A merged track names the rivals of its match.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, Source};

use super::{
    carried_tracks::CarriedRival,
    decisions::{Decisions, apply_decisions},
    heading_steps::{estimate_heading_steps, find_unaligned_radar},
    hints::{Evidence, Hint, HintKind},
    problem::{Granularity, Problem, create_whole_element},
    restart_window::RESUMPTION_CYCLES,
    store::Store,
    survey::Survey,
    track::Handle,
    track_table::MIN_PARALLEL_COUNT,
};
use crate::{
    association::{
        assignment::Candidate,
        associator::MAX_CANDIDATE_COUNT,
        common_heading::remove_heading_error,
        element::Element,
        gater::{Gate, GateBatch, Gater},
        odds::compute_pair_odds,
        resumption::{Resumption, score_resumptions},
    },
    estimate::Measurement,
    model::score::{Shares, compute_fit},
};

/// A pair with these log odds is merged at once.
const CERTAIN_ODDS: f64 = 8.0;
/// A pair that has been scored for `MIN_EVIDENCE_CYCLES` further cycles needs these log odds in all.
const MERGE_ODDS: f64 = 1.5;
const MIN_EVIDENCE_CYCLES: u64 = 2;
/// Replaces `MERGE_ODDS` after a long gap, in which any neighbour can have manoeuvred to the prediction.
const LONG_GAP_MERGE_ODDS: f64 = 2.5;
/// A pair with higher log odds is a plausible rival of the best one.
const RIVAL_ODDS: f64 = -MERGE_ODDS;
/// A pair with lower log odds is no hint.
const HINT_ODDS: f64 = -3.0;
/// After a long gap many tracks are in reach, and such a hint lasts for minutes.
const LONG_GAP_HINT_ODDS: f64 = -0.5;
/// An unseen manoeuvre explains any track in reach, so a pair that needs one must also have this share
/// of the probability of all pairs of its claimant.
const MIN_MANOEUVRE_SHARE: f64 = 0.6;
/// A track that has had data for at most this long is compared with the tracks that can have reached
/// it by any manoeuvre. So are only this many in one pass, which bounds its time.
const REACH_SEARCH_CYCLES: u64 = 3;
const MAX_REACH_SEARCH_COUNT: usize = 256;
/// One radar can list a target twice. If so many hold both tracks, the data of the stale one is only late.
const MIN_DISTINCT_COUNT: usize = 3;
/// The score of a pair that is ruled out.
const MIN_SCORE: f64 = -1e3;

/// The match of a claimant, which is a track with new data, and of a track whose data has stopped.
struct Match {
    claimant: Handle,
    predecessor: Handle,
    resumption: Resumption,
}

/// Merges each of `claimants` with the track that it continues, or gives it hints. Returns those
/// that have hints.
pub fn resume_tracks(
    store: &mut Store,
    survey: &mut Survey,
    claimants: &[Handle],
    cycle: Cycle,
) -> Vec<Handle> {
    let is_claimant = |handle: &Handle| {
        let track = store.tracks.states.get(*handle);
        track.is_some_and(|track| track.data.is_some() && !track.get_live_sources().is_empty())
    };
    let claimants = claimants.par_iter().with_min_len(MIN_PARALLEL_COUNT).copied();
    let mut claimants: Vec<_> = claimants.filter(is_claimant).collect();
    claimants.par_sort_unstable();
    claimants.dedup();
    let mut matches = list_matches(store, survey, &claimants, cycle);
    remove_transmitter_echoes(store, &mut matches, cycle);
    let newcomer_cost = apply_newcomer_cost(store, survey, &mut matches, cycle);
    let is_affected = |handle: &Handle| {
        !store.tracks[*handle].hints.is_empty()
            || matches.binary_search_by_key(handle, |pair| pair.claimant).is_ok()
    };
    let claimants = claimants.into_par_iter().with_min_len(MIN_PARALLEL_COUNT);
    let mut claimants: Vec<_> = claimants.filter(is_affected).collect();
    let odds = compute_match_odds(&matches);
    let contested = list_contested_tracks(store, &matches, &odds, cycle);
    let mut scored = matches.iter().zip(odds).peekable();
    let (mut problem, mut merged) =
        (Problem::new(survey, cycle, Granularity::Tracks), FxHashSet::default());
    for &claimant in &claimants {
        let (mut hints, mut resumed, mut may_merge) = (SmallVec::<[Hint; 4]>::new(), None, false);
        let pairs: SmallVec<[_; 8]> =
            std::iter::from_fn(|| scored.next_if(|(pair, _)| pair.claimant == claimant)).collect();
        // The odds compare a pair with its best rival only.
        let total_weight: f64 = pairs.iter().map(|(_, odds)| libm::exp(odds.min(0.0))).sum();
        for (pair, log_odds) in pairs {
            let share = libm::exp(log_odds.min(0.0)) / total_weight;
            if pair.resumption.has_manoeuvred() && share < MIN_MANOEUVRE_SHARE {
                continue;
            }
            let Some((hint, evidence)) = create_hint(store, pair, log_odds, newcomer_cost, cycle)
            else {
                continue;
            };
            let is_final = is_last_chance(store, pair, &hint, evidence);
            let handles = [pair.predecessor, claimant];
            let is_contested = handles.iter().any(|handle| contested.contains(handle));
            if pair.resumption.can_merge
                && should_merge(store, pair, (&hint, evidence), is_final, is_contested)
                && handles.iter().all(|handle| !merged.contains(handle))
            {
                merged.extend(handles);
                resumed = Some((pair.predecessor, hint.id));
                store.tracks[pair.predecessor].keep_ended_state(cycle);
                problem.add_whole_tracks(store, survey, &handles);
            }
            store.tracks[pair.predecessor].is_superseded |= is_final;
            if evidence.first_cycle == cycle && log_odds > 0.0 && !pair.resumption.has_manoeuvred()
            {
                store.tracks[pair.predecessor].claimed_cycle = cycle;
            }
            may_merge |= !pair.resumption.has_manoeuvred();
            hints.push(hint);
        }
        if let Some((predecessor, id)) = resumed {
            let rivals = hints.iter().filter(|hint| hint.id != id);
            let rivals = rivals.map(|&hint| Hint { kind: HintKind::Rival, ..hint });
            store.tracks[predecessor].hints.replace_hints(rivals, |_| false);
        }
        // Its first picture waits, since a merge before that issues no second ID.
        store.tracks[claimant].is_doubtful |= may_merge;
        record_hints(store, claimant, &hints, cycle);
    }
    let decisions = Decisions::create_merges(store, problem);
    for handle in apply_decisions(store, survey, vec![decisions]).concat() {
        survey.index_track(store, handle);
    }
    claimants
        .retain(|&handle| store.tracks.states.get(handle).is_some_and(|t| !t.hints.is_empty()));
    claimants
}

/// Removes the matches whose claimant is the echo of a transmitter, or fits a carried one better, if the
/// radars held that transmitter beside the predecessor.
fn remove_transmitter_echoes(store: &Store, matches: &mut Vec<Match>, cycle: Cycle) {
    let claimants = matches.chunk_by(|a, b| a.claimant == b.claimant).map(|it| it[0].claimant);
    let rivals = store.carried_tracks.find_rivals(&store.tracks, claimants, cycle);
    matches.retain(|pair| {
        let (claimant, predecessor) =
            (&store.tracks[pair.claimant], &store.tracks[pair.predecessor]);
        let is_better = |rival: &CarriedRival| {
            let [own, other] = [claimant, predecessor].map(|it| Some(it.data?.predict_to(cycle)));
            let fit = own.zip(other).map(|(own, other)| compute_fit(&own, &other, Shares::PRIOR));
            rival.echo_period.excludes_track(predecessor)
                && fit.is_some_and(|fit| fit.log_density < rival.log_density)
        };
        let own_period = claimant.pin.and_then(|pin| pin.echo_period);
        !own_period.is_some_and(|period| period.excludes_track(predecessor))
            && !rivals.get(&pair.claimant).is_some_and(|rivals| rivals.iter().any(is_better))
    });
}

/// Lowers the scores across a long gap by what the share of newcomers has shown, learns that share
/// from the claimants of `cycle`, and returns the cost.
fn apply_newcomer_cost(
    store: &Store,
    survey: &mut Survey,
    matches: &mut [Match],
    cycle: Cycle,
) -> f64 {
    let cost = survey.newcomers.compute_cost();
    for pairs in matches.chunk_by_mut(|a, b| a.claimant == b.claimant) {
        let claimant = &store.tracks[pairs[0].claimant];
        let mut is_sample = false;
        for pair in pairs.iter_mut().filter(|pair| pair.resumption.has_long_gap) {
            pair.resumption.score -= cost;
            is_sample =
                claimant.known_since == cycle && claimant.id.is_none() && claimant.hints.is_empty();
        }
        if is_sample {
            survey.newcomers.count_track(pairs.iter().map(|pair| pair.resumption.score));
        }
    }
    cost
}

/// Returns the tracks with a plausible rival that the best assignment leaves without a match. A
/// claimant that shares no radar with the matched one may be the same target, and is no rival.
fn list_contested_tracks(
    store: &Store,
    matches: &[Match],
    odds: &[f64],
    cycle: Cycle,
) -> FxHashSet<Handle> {
    let list_pairs = |min_odds: f64| {
        matches.iter().zip(odds).filter(move |(_, odds)| **odds > min_odds).map(|(pair, _)| pair)
    };
    let partners: FxHashMap<_, _> = list_pairs(0.0)
        .flat_map(|pair| [(pair.claimant, pair.predecessor), (pair.predecessor, pair.claimant)])
        .collect();
    let find_contested = |&Match { claimant, predecessor, .. }: &Match| match (
        partners.contains_key(&claimant),
        partners.get(&predecessor),
    ) {
        (_, None) => Some(claimant),
        (false, Some(&other)) => {
            (count_common_radars(store, [claimant, other], cycle) > 0).then_some(predecessor)
        }
        (true, Some(_)) => None,
    };
    list_pairs(RIVAL_ODDS).filter_map(find_contested).collect()
}

/// With `is_final` no further scan can count.
///
/// Unless `is_contested`, every rival of `pair` has a match too, so only the permutation is in doubt.
/// New IDs would then show each of these targets twice for certain. So after a short gap the held
/// tracks take the likeliest permutation and name each other, until their radars return.
fn should_merge(
    store: &Store,
    pair: &Match,
    (hint, evidence): (&Hint, Evidence),
    is_final: bool,
    is_contested: bool,
) -> bool {
    let Resumption { has_long_gap, score, .. } = pair.resumption;
    let min_odds = match store.tracks[pair.predecessor].has_ended {
        _ if has_long_gap => LONG_GAP_MERGE_ODDS,
        false if score >= MERGE_ODDS && !is_contested => 0.0,
        _ => MERGE_ODDS,
    };
    let has_evidence = is_final || evidence.first_cycle + MIN_EVIDENCE_CYCLES <= hint.cycle;
    f64::from(hint.log_odds) >= CERTAIN_ODDS
        || (has_evidence && evidence.compute_total_odds(hint.log_odds) > min_odds)
}

/// Returns whether the predecessor of `pair` has waited for a restart for long enough, and its best
/// claimant has had a second scan or a picture. Keeping both would then only show one target twice.
/// A target that has manoeuvred unseen keeps its hint for the usual time.
fn is_last_chance(store: &Store, pair: &Match, hint: &Hint, evidence: Evidence) -> bool {
    let (predecessor, claimant) = (&store.tracks[pair.predecessor], &store.tracks[pair.claimant]);
    predecessor.has_ended
        && !pair.resumption.has_manoeuvred()
        && predecessor.data.is_some_and(|data| data.cycle + RESUMPTION_CYCLES < hint.cycle)
        && hint.log_odds > 0.0
        && (evidence.first_cycle < hint.cycle || claimant.is_published)
}

/// Returns the matches of `claimants`, in their order.
fn list_matches(store: &Store, survey: &Survey, claimants: &[Handle], cycle: Cycle) -> Vec<Match> {
    let is_new =
        |&&handle: &&Handle| cycle <= store.tracks[handle].fresh_since + REACH_SEARCH_CYCLES;
    let new_claimants: Vec<_> =
        claimants.par_iter().with_min_len(MIN_PARALLEL_COUNT).filter(is_new).collect();
    let period = new_claimants.len().div_ceil(MAX_REACH_SEARCH_COUNT).max(1);
    let searching: FxHashSet<_> =
        new_claimants.into_iter().skip(cycle.0 as usize % period).step_by(period).collect();
    let is_indexed = claimants.len() >= MIN_PARALLEL_COUNT.max(store.tracks.states.len() / 32);
    let index = is_indexed.then(|| index_predecessors(store, survey, cycle));
    let add_predecessors = |claimant: &Handle| {
        let searches_reach = searching.contains(claimant);
        let predecessors =
            list_predecessors(store, survey, index.as_ref(), *claimant, searches_reach, cycle);
        (!predecessors.is_empty()).then_some((*claimant, predecessors))
    };
    let claimants: Vec<_> =
        claimants.par_iter().with_min_len(64).filter_map(add_predecessors).collect();
    let steps_deg = estimate_heading_steps(store, &claimants, cycle);
    let match_claimant = |(claimant, predecessors): &(_, SmallVec<_>)| {
        score_claimant(store, survey, *claimant, predecessors, &steps_deg, cycle)
            .unwrap_or_default()
    };
    claimants.par_iter().with_min_len(16).flat_map_iter(match_claimant).collect()
}

/// Few tracks are predecessors, so this index stays in the cache, unlike that of `survey`.
fn index_predecessors(store: &Store, survey: &Survey, cycle: Cycle) -> Gater<()> {
    let tracks = store.tracks.states.par_values().filter(|track| track.is_predecessor(cycle));
    let (mut gater, mut batch) = (Gater::default(), GateBatch::default());
    for gate in tracks.filter_map(|track| survey.create_gate(track)).collect::<Vec<_>>() {
        batch.push_gate(gate, ());
    }
    gater.rebuild(&[&batch]);
    gater
}

/// Returns the predecessors near `claimant`, and those of its hints. `index` only saves time.
fn list_predecessors(
    store: &Store,
    survey: &Survey,
    index: Option<&Gater<()>>,
    claimant: Handle,
    searches_reach: bool,
    cycle: Cycle,
) -> SmallVec<[Handle; 8]> {
    let predict = |handle: Handle| -> Option<Measurement> {
        let track = store.tracks.states.get(handle).filter(|track| track.is_predecessor(cycle))?;
        Some(track.data.filter(|_| handle != claimant)?.predict_to(cycle))
    };
    let track = &store.tracks[claimant];
    let Some(own) = track.data.map(|data| data.predict_to(cycle)) else { return SmallVec::new() };
    let nearest = index.is_none_or(|index| index.has_candidate(&own)).then(|| {
        survey.gater.list_nearest(&own, survey.has_uncertain_domain, MAX_CANDIDATE_COUNT, predict)
    });
    let hinted = track.hints.iter().filter_map(|hint| store.tracks.resolve_label(hint.id));
    let mut handles: SmallVec<[Handle; 8]> = nearest
        .into_iter()
        .flatten()
        .chain(hinted.filter(|&handle| predict(handle).is_some()))
        .collect();
    if searches_reach {
        let mut ranked = Vec::new();
        survey.reach_gater.visit_candidates(&Gate::new(&own, 0.0), |handle| {
            let fit = predict(handle).map(|other| compute_fit(&own, &other, Shares::default()));
            ranked.extend(fit.map(|fit| (fit.log_density, handle)));
        });
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        handles.extend(ranked.iter().take(MAX_CANDIDATE_COUNT).map(|&(_, handle)| handle));
    }
    handles.retain(|&mut handle| {
        count_common_radars(store, [claimant, handle], cycle) < MIN_DISTINCT_COUNT
            && !store.are_distinct([claimant, handle])
    });
    handles.sort_unstable();
    handles.dedup();
    handles
}

/// Returns how many radars that were heard lately have a live source in both tracks.
fn count_common_radars(store: &Store, [first, second]: [Handle; 2], cycle: Cycle) -> usize {
    let radars = store.tracks[first].get_live_sources().iter().map(|source| source.radar);
    radars
        .filter(|&radar| store.tracks[second].find_live_source(radar).is_some())
        .filter(|radar| store.radars[radar].is_active(cycle))
        .count()
}

fn score_claimant(
    store: &Store,
    survey: &Survey,
    claimant: Handle,
    predecessors: &[Handle],
    heading_steps_deg: &BTreeMap<NodeId, f64>,
    cycle: Cycle,
) -> Option<Vec<Match>> {
    let create_element = |&handle: &Handle| create_whole_element(store, survey, handle, cycle);
    let element = create_element(&claimant)?;
    let elements: Vec<_> = predecessors.iter().map(create_element).collect::<Option<_>>()?;
    let radar_id = store.tracks[claimant].sources[0].radar;
    let radar = store.radars.get(&radar_id)?;
    let prior = survey.compute_prior(radar, &element.measurement.estimate);
    let shares = survey.shares.compute_shares();
    let mut resumptions = score_resumptions(&element, &prior, &elements, cycle, shares);
    let narrow_element = |handle: Handle, element: &Element, step_deg: f64| {
        let (_, error) = find_unaligned_radar(store, handle).filter(|it| it.0 == radar_id)?;
        remove_heading_error(element, error, step_deg)
    };
    let step_deg = heading_steps_deg.get(&radar_id).copied();
    if let Some(own) = narrow_element(claimant, &element, step_deg.unwrap_or(0.0)) {
        let narrow_other =
            |(index, (&handle, other))| Some((index, narrow_element(handle, other, 0.0)?));
        let (indices, others): (Vec<usize>, Vec<_>) =
            predecessors.iter().zip(&elements).enumerate().filter_map(narrow_other).unzip();
        // While the step of the heading is unknown, the score with its error still counts.
        let is_replaced = |it: &&mut Resumption| step_deg.is_some() && indices.contains(&it.index);
        resumptions.iter_mut().filter(is_replaced).for_each(|pair| pair.score = MIN_SCORE);
        for narrowed in score_resumptions(&own, &prior, &others, cycle, shares) {
            let pairs = resumptions.iter_mut().filter(|it| it.index == indices[narrowed.index]);
            pairs.for_each(|pair| pair.score = pair.score.max(narrowed.score));
        }
    }
    let create_match = |resumption: Resumption| Match {
        claimant,
        predecessor: predecessors[resumption.index],
        resumption,
    };
    Some(resumptions.into_iter().map(create_match).collect())
}

fn compute_match_odds(matches: &[Match]) -> Vec<f64> {
    let (mut columns, mut candidates) = (FxHashMap::default(), Vec::with_capacity(matches.len()));
    for (row, matches) in (0..).zip(matches.chunk_by(|a, b| a.claimant == b.claimant)) {
        for Match { predecessor, resumption, .. } in matches {
            let column_count = columns.len() as u32;
            let column = *columns.entry(*predecessor).or_insert(column_count);
            candidates.push(Candidate { row, column, gain: resumption.score });
        }
    }
    compute_pair_odds(columns.len(), &candidates, HINT_ODDS)
}

/// Returns `None` if `pair` is too unlikely for a hint. `newcomer_cost` prevents no hint.
fn create_hint(
    store: &Store,
    pair: &Match,
    log_odds: f64,
    newcomer_cost: f64,
    cycle: Cycle,
) -> Option<(Hint, Evidence)> {
    let (claimant, id) = (&store.tracks[pair.claimant], store.tracks[pair.predecessor].id?);
    tracing::trace!(
        %cycle, scope = %store.scope, claimant = ?(claimant.id, &claimant.sources), %id,
        predecessor = ?store.tracks[pair.predecessor].sources, resumption = ?pair.resumption, log_odds,
        ended = store.tracks[pair.predecessor].has_ended, age = cycle.cycles_since(store.tracks[pair.predecessor].data?.cycle), "resumption"
    );
    let evidence = Evidence::continue_from(claimant.hints.iter().find(|hint| hint.id == id), cycle);
    let Resumption { has_long_gap, score, .. } = pair.resumption;
    let lost_odds = if score < 0.0 { newcomer_cost } else { 0.0 };
    let min_odds = if has_long_gap { LONG_GAP_HINT_ODDS - lost_odds } else { HINT_ODDS };
    let hint = Hint { kind: HintKind::Predecessor(evidence), ..Hint::new(id, log_odds, cycle) };
    (log_odds >= min_odds).then_some((hint, evidence))
}

/// Replaces the hints of `claimant` to predecessors. Its rivals stay until all its radars are heard,
/// and its sources can be tested against their data.
fn record_hints(store: &mut Store, claimant: Handle, hints: &[Hint], cycle: Cycle) {
    if hints.is_empty() && store.tracks[claimant].hints.is_empty() {
        return;
    }
    let mut own = std::mem::take(&mut store.tracks[claimant].hints);
    let is_heard = |&source: &Source| {
        !store.is_outside(source) && store.radars[&source.radar].is_active(cycle)
    };
    let sources = store.tracks[claimant].sources.clone();
    if !sources.iter().all(is_heard) {
        own.renew_rivals(cycle);
    } else if own.iter().any(|hint| matches!(hint.kind, HintKind::Rival)) {
        sources.iter().for_each(|&source| store.reopen_source(source));
    }
    let tracks = &mut store.tracks;
    own.replace_hints(hints.iter().copied(), |hint| {
        let is_scored =
            |other| !matches!(hint.kind, HintKind::Rival) && tracks[other].is_predecessor(cycle);
        let other = tracks.resolve_label(hint.id);
        !hint.is_current(cycle) || other.is_none_or(|other| other == claimant || is_scored(other))
    });
    tracks[claimant].hints = own;
}
