//! Gives the mark of a vessel or an aircraft that was lost to the next track with its address.
//!
//! `StateTableId::MarkedAddresses` has a record for each such mark. Its key is the ID of the ended
//! track, and its fields are the addresses from `encode_address`.

use std::collections::BTreeMap;

use trackmesh_types::{
    Annotations, EndReason, Mark, Picture, StateTableId, Track, TransponderId, TransponderStatus,
};

use super::marks::merge_mark;

const TABLE_ID: StateTableId = StateTableId::MarkedAddresses;

/// Returns the MMSI, or the ICAO address plus 2^32.
fn encode_address(id: TransponderId) -> i64 {
    match id {
        TransponderId::Mmsi(mmsi) => mmsi.into(),
        TransponderId::Icao(address) => i64::from(address) + (1 << 32),
    }
}

/// Omits an address that may be another target's: one that is only probable, or is sent twice.
fn list_certain_addresses(track: &Track) -> impl Iterator<Item = i64> {
    let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
    let certain =
        transponder.filter(|t| t.status != TransponderStatus::Probable && !t.is_duplicate);
    certain.into_iter().flat_map(|transponder| transponder.list_addresses()).map(encode_address)
}

fn is_lost(mark: &Mark) -> bool {
    matches!(mark.end, Some((EndReason::Lost | EndReason::Expired, _)))
}

/// Saves the addresses of the lost marks of `picture`, which follows `previous`.
pub fn record_addresses(previous: &Picture, picture: &mut Picture) {
    let saved = previous.root_state.get_table(TABLE_ID);
    let find_addresses = |mark: &Mark| {
        let addresses = match previous.find_track(mark.track) {
            Some(track) => list_certain_addresses(track).collect(),
            None => saved.find_record(mark.track.0)?.fields.to_vec(),
        };
        (!Vec::is_empty(&addresses)).then_some((mark.track.0, addresses))
    };
    let lost_marks = picture.annotations.marks.iter().filter(|mark| is_lost(mark));
    let table = lost_marks.filter_map(|mark| find_addresses(mark)).collect();
    picture.root_state.set_table(TABLE_ID, table);
}

pub fn move_returned_marks(annotations: &mut Annotations, picture: &Picture) {
    let mut mark_keys: BTreeMap<i64, Vec<u64>> = BTreeMap::new();
    for record in picture.root_state.get_table(TABLE_ID).iter() {
        for &address in record.fields {
            mark_keys.entry(address).or_default().push(record.key);
        }
    }
    if mark_keys.is_empty() {
        return;
    }
    for track in picture.tracks.iter().filter(|track| track.is_transmitting()) {
        let keys = list_certain_addresses(track).filter_map(|address| mark_keys.get(&address));
        for &key in keys.flatten() {
            let mark = annotations.marks.find_record(key).filter(|mark| is_lost(mark)).cloned();
            let Some((mark, (_, sighting))) = mark.and_then(|m| m.end.map(|end| (m, end))) else {
                continue;
            };
            annotations.advance_revision(picture.cycle);
            merge_mark(annotations, &mark, track.id, sighting);
        }
    }
}
