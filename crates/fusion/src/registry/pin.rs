//! The link from a track to the transmitter that owns its ID.

use trackmesh_types::{Cycle, TransponderId};

use super::track::TrackState;

slotmap::new_key_type! {
    pub struct TransmitterKey;
}

/// What the association of radar sources needs to know of the transmitter of a track.
#[derive(Clone, Copy, Debug)]
pub struct Pin {
    pub transmitter: TransmitterKey,
    /// The track outlasts its radar sources.
    pub continues_track: bool,
    /// The cycle of the newest fix, if that is trusted.
    pub fix_cycle: Option<Cycle>,
    /// The address, while its fixes agree closely with the radar data of the track.
    pub veto_address: Option<TransponderId>,
    pub echo_period: Option<EchoPeriod>,
}

/// From the first to the last cycle in which radars held the track whose ID a transmitter owns.
#[derive(Clone, Copy, Debug)]
pub struct EchoPeriod {
    pub first_cycle: Cycle,
    pub last_cycle: Cycle,
}

impl EchoPeriod {
    /// A radar that renumbers a target lists it twice for less than this.
    const MIN_COEXISTENCE_CYCLES: u64 = 3;

    /// Returns whether the radars held `track` beside that echo, so that it is another target.
    pub fn excludes_track(self, track: &TrackState) -> bool {
        self.overlaps_data(track, track.data.map_or(Cycle(0), |data| data.cycle))
    }

    /// Like `excludes_track`, for the target that `track` had before its last gap.
    pub fn excludes_resumed_track(self, track: &TrackState) -> bool {
        self.overlaps_data(track, track.absent_since)
    }

    fn overlaps_data(self, track: &TrackState, last_cycle: Cycle) -> bool {
        last_cycle.min(self.last_cycle)
            >= track.known_since.max(self.first_cycle) + Self::MIN_COEXISTENCE_CYCLES
    }
}
