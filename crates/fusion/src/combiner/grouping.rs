//! Runs the associator on the new sources of one head, and keeps the assignments with a safe margin.
//!
//! The labelled tracks of the head take part, and cannot move. See journal/grouping-at-heads.md.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId};

use crate::{
    association::{
        associator::{Associator, CONFIRMATION_MARGIN},
        element::{ClutterPrior, Element, compute_radar_mask},
        evidence::Prior,
        group::Group,
        history::History,
    },
    estimate::Measurement,
    model::score::Shares,
};

/// The density of a radar's new sources is taken over at least this width and height.
const MIN_EXTENT_M: f64 = 5000.0;
/// The log odds that a radar detects a target, as at a root merge that has learned nothing yet.
const DETECTION_ODDS: f64 = 2.2;

/// A new source, or the fused sources of one label.
pub struct Item {
    pub radars: SmallVec<[NodeId; 8]>,
    pub measurement: Measurement,
}

/// New sources of one target.
pub struct Proposal {
    /// The index of the labelled track of that target, if the head has one.
    pub track: Option<usize>,
    pub sources: SmallVec<[usize; 12]>,
}

/// Returns the solved problem. Its rows are `sources`, and its first groups are `tracks`.
pub fn assign_sources(sources: &[Item], tracks: &[Item], cycle: Cycle) -> Associator<()> {
    let mut associator = Associator::<()>::new(cycle, Shares::PRIOR);
    associator.elements.reserve_exact(sources.len() + tracks.len());
    associator.rows.reserve_exact(sources.len());
    associator.groups.reserve_exact(tracks.len());
    let densities = compute_densities(sources);
    for source in sources {
        // A head knows neither which radars miss a target, nor their ranges.
        let prior = Prior {
            target_density: densities[&source.radars[0]],
            detection_odds: DETECTION_ODDS,
            radar_position_m: source.measurement.estimate.position_m,
            range_m: f64::INFINITY,
            expected_support: 0.0,
            has_withheld_sources: false,
        };
        let evidence = Some((prior, History::default()));
        associator.add_element(create_element(source, cycle), None, evidence);
    }
    for track in tracks {
        let group = associator.add_group(None);
        associator.add_element(create_element(track, cycle), Some(group), None);
    }
    associator.assign_rows();
    associator
}

/// Returns disjoint groups of `sources`. A source whose assignment is doubtful is in none.
pub fn propose_groups(sources: &[Item], tracks: &[Item], cycle: Cycle) -> Vec<Proposal> {
    let associator = assign_sources(sources, tracks, cycle);
    let is_certain = |&source: &usize| {
        let row = &associator.rows[source];
        row.lasting_margin >= CONFIRMATION_MARGIN && !row.is_misfit()
    };
    let to_proposal = |(index, group): (usize, &Group<()>)| {
        let members = group.elements.iter().copied().filter(|&element| element < sources.len());
        let sources: SmallVec<_> = members.clone().filter(is_certain).collect();
        let track = (index < tracks.len()).then_some(index);
        // The certain minority of a doubtful group is more likely chance than one target.
        let has_majority = track.is_some() || 2 * sources.len() > members.count();
        (has_majority && !sources.is_empty()).then_some(Proposal { track, sources })
    };
    associator.groups.iter().enumerate().filter_map(to_proposal).collect()
}

/// Returns the new sources per m² of each radar, over the rectangle that they span.
fn compute_densities(sources: &[Item]) -> FxHashMap<NodeId, f64> {
    let mut extents = FxHashMap::<NodeId, (f64, [[f64; 2]; 2])>::default();
    for Item { radars, measurement } in sources {
        let position_m = measurement.estimate.position_m;
        let (count, [low_m, high_m]) = extents.entry(radars[0]).or_insert((0.0, [position_m; 2]));
        *count += 1.0;
        *low_m = [0, 1].map(|axis| low_m[axis].min(position_m[axis]));
        *high_m = [0, 1].map(|axis| high_m[axis].max(position_m[axis]));
    }
    let to_density = |(radar, (count, [low_m, high_m])): (NodeId, (f64, [[f64; 2]; 2]))| {
        let [width_m, height_m] = [0, 1].map(|axis| (high_m[axis] - low_m[axis]).max(MIN_EXTENT_M));
        (radar, count / (width_m * height_m))
    };
    extents.into_iter().map(to_density).collect()
}

/// Returns an element with data of `cycle`, of whose past nothing is known.
fn create_element(item: &Item, cycle: Cycle) -> Element {
    Element {
        measurement: item.measurement,
        boundary_data: None,
        radars: item.radars.clone(),
        source_starts: SmallVec::new(),
        radar_mask: compute_radar_mask(&item.radars),
        support: 0.0,
        recent_support: 0.0,
        clutter: ClutterPrior::default(),
        first_cycle: Cycle(0),
        known_since: cycle,
        absent_since: Cycle(0),
        fresh_since: cycle,
        data_cycle: cycle,
        is_coasting: false,
        is_outside_coverage: false,
        is_inside_coverage: false,
        has_ended: false,
        is_domain_uncertain: false,
        is_whole_track: false,
        transponder: None,
        track_id: None,
        constraint: None,
        vacancies: SmallVec::new(),
        is_predecessor: false,
    }
}
