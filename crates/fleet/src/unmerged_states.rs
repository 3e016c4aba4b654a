//! The states of other histories that a node keeps until the roots have merged them.
//!
//! A node uses one state at a time. After a restore of the roots, the state that it leaves or refuses
//! can be the last copy of a revocation or a setting.

use trackmesh_types::{FleetState, NodeId};
use trackmesh_wire::messages::{WireMessage, fleet::UnmergedState};

use crate::merge::continues_state;

/// Each is from another restore, without any contact with the roots in between.
const MAX_STATE_COUNT: usize = 8;

#[derive(Default)]
pub struct UnmergedStates(Vec<(FleetState, UnmergedState)>);

impl UnmergedStates {
    /// Returns whether `message` is new, and has a change that `current` lacks.
    pub fn insert_state(&mut self, current: &FleetState, message: UnmergedState) -> bool {
        let Ok(state) = FleetState::from_bytes(&message.state) else { return false };
        let mut known_states = self.iterate_states().chain([current]);
        if state.revision == 0 || known_states.any(|known| continues_state(known, &state)) {
            return false;
        }
        drop(known_states);
        self.remove_merged_states(&state);
        let has_room = self.0.len() < MAX_STATE_COUNT;
        self.0.extend(has_room.then_some((state, message)));
        has_room
    }

    pub fn remove_merged_states(&mut self, current: &FleetState) {
        self.0.retain(|(state, _)| !continues_state(current, state));
    }

    pub fn is_revoked(&self, id: NodeId) -> bool {
        self.iterate_states().any(|state| state.revoked.contains(&id))
    }

    pub fn iterate_states(&self) -> impl Iterator<Item = &FleetState> {
        self.0.iter().map(|(state, _)| state)
    }

    pub fn iterate_messages(&self) -> impl Iterator<Item = &UnmergedState> {
        self.0.iter().map(|(_, message)| message)
    }
}
