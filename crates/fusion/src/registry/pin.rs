//! The link from a track to the transmitter that owns its ID.

use trackmesh_types::{Cycle, TransponderId};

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
