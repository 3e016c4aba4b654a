//! Gives the mark of a target that was lost to the next track with its address or its sources, or to
//! the track that replaces its ID.
//!
//! Two tables have a record for such a mark, whose key is the ID of the ended track:
//!
//! | table | fields |
//! |---|---|
//! | `MarkedAddresses` | each result of `TransponderId::to_code` |
//! | `MarkedSources` | a cycle in which the sources were live, the index in `DOMAINS`, and the radar, the boot and the number of each source |

use std::collections::BTreeMap;

use trackmesh_fusion::find_birth_cycle;
use trackmesh_types::{
    Annotations, Cycle, Domain, EndReason, Mark, NodeId, Picture, Source, StateTableId, Track,
    TrackId, TrackOrigin, TrackReference, TransponderId,
};

use super::marks::merge_mark;

const TABLE_IDS: [StateTableId; 2] = [StateTableId::MarkedAddresses, StateTableId::MarkedSources];
const DOMAINS: [Domain; 3] = [Domain::Unknown, Domain::Surface, Domain::Air];

fn is_lost(mark: &Mark) -> bool {
    matches!(mark.end, Some((EndReason::Lost | EndReason::Expired, _)))
}

fn encode_addresses(addresses: impl Iterator<Item = TransponderId>) -> Vec<i64> {
    addresses.map(|address| address.to_code() as i64).collect()
}

fn encode_sources(cycle: Cycle, domain: Option<Domain>, sources: &[Source]) -> Vec<i64> {
    if sources.is_empty() {
        return Vec::new();
    }
    let domain_index = DOMAINS.iter().position(|&known| Some(known) == domain).unwrap_or(0);
    let sources = sources.iter().flat_map(|s| [s.radar.0.into(), s.boot.into(), s.number.into()]);
    [cycle.0 as i64, domain_index as i64].into_iter().chain(sources).collect()
}

/// Saves the addresses and the sources of the lost marks of `picture`, which follows `previous`.
pub fn record_addresses(previous: &Picture, picture: &mut Picture) {
    let encode_track = |track: &Track| {
        // The radars of a track that has not expired have ended its sources.
        let is_expired = picture.find_end(track.id) == Some(EndReason::Expired);
        let sources = if is_expired { &track.sources[..] } else { &[] };
        let cycle = previous.cycle - u64::from(track.age_cycles).min(previous.cycle.0);
        [
            encode_addresses(track.list_certain_addresses()),
            encode_sources(cycle, Some(track.domain), sources),
        ]
    };
    let tables = [0, 1].map(|index| {
        let saved = previous.root_state.get_table(TABLE_IDS[index]);
        let find_record = |mark: &Mark| {
            let fields = match previous.find_track(mark.track) {
                Some(track) => std::mem::take(&mut encode_track(track)[index]),
                None => saved.find_record(mark.track.0)?.fields.to_vec(),
            };
            (!fields.is_empty()).then_some((mark.track.0, fields))
        };
        let lost_marks = picture.annotations.marks.iter().filter(|mark| is_lost(mark));
        lost_marks.filter_map(|mark| find_record(mark)).collect()
    });
    for (id, table) in TABLE_IDS.into_iter().zip(tables) {
        picture.root_state.set_table(id, table);
    }
}

/// Lets the lost mark of `track`, which no saved picture has shown, return by `reference`.
pub fn record_reference(picture: &mut Picture, track: TrackId, reference: &TrackReference) {
    let records = [
        encode_addresses(reference.address.into_iter()),
        encode_sources(reference.cycle, reference.domain, &reference.sources),
    ];
    for (id, fields) in TABLE_IDS.into_iter().zip(records).filter(|(_, it)| !it.is_empty()) {
        let old = picture.root_state.get_table(id).iter().map(|it| (it.key, it.fields.to_vec()));
        let table = old.chain([(track.0, fields)]).collect();
        picture.root_state.set_table(id, table);
    }
}

/// Returns those of `sources` that have been live since `cycle`. A number that its radar has used again
/// names another target.
pub fn list_unchanged_sources(picture: &Picture, sources: &[Source], cycle: Cycle) -> Vec<Source> {
    let is_unchanged = |source: &Source| {
        find_birth_cycle(&picture.root_state, *source).is_some_and(|birth| birth <= cycle)
    };
    sources.iter().copied().filter(is_unchanged).collect()
}

/// Returns the one of `holders` that occurs most often, unless another occurs as often.
pub fn select_main_holder<'a>(holders: impl Iterator<Item = &'a Track>) -> Option<&'a Track> {
    let mut holders: Vec<_> = holders.collect();
    holders.sort_by_key(|track| track.id);
    let mut groups: Vec<_> = holders.chunk_by(|left, right| left.id == right.id).collect();
    groups.sort_by_key(|group| group.len());
    let largest = groups.pop()?;
    groups.last().is_none_or(|next| next.len() < largest.len()).then_some(largest[0])
}

/// Does nothing unless the mark of `id` is that of a lost track.
pub fn move_lost_mark(annotations: &mut Annotations, cycle: Cycle, id: TrackId, into: TrackId) {
    let mark = annotations.marks.find_record(id.0).filter(|mark| is_lost(mark)).cloned();
    if let Some((mark, (_, sighting))) = mark.and_then(|m| m.end.map(|end| (m, end))) {
        annotations.advance_revision(cycle);
        merge_mark(annotations, &mark, into, sighting);
    }
}

pub fn move_returned_marks(annotations: &mut Annotations, picture: &Picture) {
    if !annotations.marks.iter().any(|mark| is_lost(mark)) {
        return;
    }
    let mut mark_keys: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
    for record in picture.root_state.get_table(StateTableId::MarkedAddresses).iter() {
        for &address in record.fields {
            mark_keys.entry(address as u64).or_default().push(record.key);
        }
    }
    for track in &picture.tracks {
        let addresses = track.list_certain_addresses().filter(|_| track.is_transmitting());
        for &key in addresses.filter_map(|address| mark_keys.get(&address.to_code())).flatten() {
            move_lost_mark(annotations, picture.cycle, TrackId(key), track.id);
        }
        if let Some(TrackOrigin::Replaces(id)) = track.origin {
            move_lost_mark(annotations, picture.cycle, id, track.id);
        }
    }
    follow_sources(annotations, picture);
}

fn follow_sources(annotations: &mut Annotations, picture: &Picture) {
    let mut references = Vec::new();
    for record in picture.root_state.get_table(StateTableId::MarkedSources).iter() {
        let decode_source = |fields: &[i64]| {
            let &[radar, boot, number] = fields else { return None };
            Some(Source { radar: NodeId(radar as _), boot: boot as _, number: number as _ })
        };
        let fields = record.fields.get(2..).unwrap_or_default();
        let sources: Vec<_> = fields.chunks(3).filter_map(decode_source).collect();
        let sources = list_unchanged_sources(picture, &sources, Cycle(record.get(0) as u64));
        let domain = DOMAINS.get(record.get(1) as usize).copied().unwrap_or(Domain::Unknown);
        references.extend((!sources.is_empty()).then_some((record.key, domain, sources)));
    }
    if references.is_empty() {
        return;
    }
    let sources = references.iter().flat_map(|(_, _, sources)| sources);
    let mut holders: BTreeMap<_, Option<&Track>> = sources.map(|&source| (source, None)).collect();
    for track in picture.tracks.iter().filter(|track| !track.is_stale()) {
        for source in track.sources.iter() {
            holders.entry(*source).and_modify(|holder| *holder = Some(track));
        }
    }
    let addresses = picture.root_state.get_table(StateTableId::MarkedAddresses);
    for (key, domain, sources) in references {
        let address =
            addresses.find_record(key).and_then(|it| TransponderId::from_code(it.get(0) as u64));
        let holder = select_main_holder(sources.iter().filter_map(|source| holders[source]));
        if let Some(track) = holder.filter(|track| !track.contradicts_target(domain, address)) {
            move_lost_mark(annotations, picture.cycle, TrackId(key), track.id);
        }
    }
}
