//! What the next root merge needs to know of the identities in a picture.

use trackmesh_types::{Picture, SavedStatements, SavedTransponder, StatementPeriod, Table};

use super::statements::Statements;

/// The emitter that a track shows, and the periods of its shown callsign and squawk.
pub type ShownEmitter = (SavedTransponder, [Option<StatementPeriod>; 2]);

/// Of several `emitters` of one track, the last one counts.
pub fn save_identities(
    picture: &mut Picture,
    mut emitters: Vec<ShownEmitter>,
    statements: &Statements,
) {
    emitters.sort_by_key(|(saved, _)| saved.track);
    let mut emitters = emitters.into_iter().peekable();
    let (mut transponders, mut records) = (Vec::new(), Vec::new());
    for track in &picture.tracks {
        let emitter = std::iter::from_fn(|| emitters.next_if(|e| e.0.track == track.id)).last();
        let Some(identity) = &track.identity else { continue };
        transponders.extend(emitter.map(|(saved, _)| saved));
        let transponder_periods = emitter.map_or([None; 2], |(_, periods)| periods);
        let radar_periods = (statements.find_description(track.id))
            .map_or([None; 2], |stated| stated.list_shown_periods(&identity.description));
        if [transponder_periods, radar_periods] != [[None; 2]; 2] {
            records.push(SavedStatements { track: track.id, transponder_periods, radar_periods });
        }
    }
    picture.control_state.transponders = Table::from_sorted(transponders).unwrap_or_default();
    picture.control_state.statements = Table::from_sorted(records).unwrap_or_default();
}
