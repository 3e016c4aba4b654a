//! Which epoch this node follows, and whether another one saves too.
//!
//! A replica follows the epoch that it pins. A radar keeps its epoch while the global candidacy of
//! that stands, and then takes the next that it hears. While two epochs save, their nodes exchange only
//! hellos on the radio, so no report, label or route passes between them.

use trackmesh_types::{EpochId, Interface};

use super::{Mesh, receive::Arrival};
use crate::{
    epoch_view::EpochView,
    records::{Candidacy, NodeState, RivalRecord, RouteRole},
    time::{Micros, NEVER, SECOND, decode_age, encode_age},
};

/// Another epoch counts as saving for this long after its last confirmation.
const RIVAL_TIMEOUT: Micros = 4 * SECOND;
/// Beacons travel away from the sink, so news of a rival triggers a hello this often.
const RIVAL_TRIGGER_INTERVAL: Micros = SECOND;

impl Mesh {
    /// On a replica: follows `epoch` in place of the first. Call it before the first frame.
    pub fn pin_epoch(&mut self, epoch: EpochId) {
        self.epochs.epoch = Some(epoch);
    }

    /// Returns the epoch of the present global sink, or of the last one.
    pub fn get_epoch(&self) -> Option<EpochId> {
        self.epochs.epoch
    }

    /// Returns another epoch that a node of the own hears saving.
    pub fn get_rival_epoch(&self) -> Option<EpochId> {
        self.make_rival_record().map(|record| record.epoch)
    }

    pub(super) fn make_rival_record(&self) -> Option<RivalRecord> {
        let (epoch, confirmed_at) = self.epochs.rival?;
        let age = self.now - confirmed_at;
        (age < RIVAL_TIMEOUT).then(|| RivalRecord { epoch, age_ms: encode_age(age) })
    }

    pub(super) fn has_global_candidacy(&self) -> bool {
        self.borrow_locator().get_active_candidacy() == Some(Candidacy::Global)
    }

    /// Returns whether this node may take the global candidacy of `epoch`.
    pub(super) fn accepts_epoch(&self, epoch: EpochId) -> bool {
        self.epochs.epoch == Some(epoch) || !(self.is_replica || self.has_global_candidacy())
    }

    /// Follows the confirmation of the global candidacy of `epoch`, which may have expired.
    pub(super) fn follow_epoch(&mut self, epoch: EpochId) {
        if self.epochs.epoch != Some(epoch) && self.has_global_candidacy() {
            tracing::debug!(%epoch, "following an epoch");
            if self.epochs.epoch.is_some() {
                self.drop_queued_messages();
                // A gateway of the previous epoch would answer with the labels of its partition.
                self.routes
                    .withdraw_anchors(|role| matches!(role, RouteRole::GlobalGateway { .. }));
            }
            self.epochs = EpochView { global_since: self.now, ..EpochView::new(Some(epoch)) };
        }
    }

    /// Drops all queued messages, since their labels are track IDs of the previous epoch.
    fn drop_queued_messages(&mut self) {
        self.packets.values_mut().for_each(|packet| packet.expires_at = self.now);
        self.remove_expired_packets();
        self.outgoing = Default::default();
        self.reassembler = Default::default();
        self.events.clear();
    }

    /// Call it after each change of the election.
    pub(super) fn update_epoch(&mut self) {
        if self.has_global_candidacy() {
            self.epochs.global_since = self.epochs.global_since.min(self.now);
        } else if std::mem::replace(&mut self.epochs.global_since, NEVER) != NEVER {
            self.epochs.rival = None;
            self.peers.values_mut().for_each(|peer| peer.foreign_interface = None);
        }
    }

    /// Takes the newest `state` of a peer.
    pub(super) fn compare_epochs(&mut self, arrival: Arrival, state: &NodeState) {
        let global = state.candidacies.iter().find(|record| record.candidacy == Candidacy::Global);
        let (epoch, rival) = state.epochs.unwrap_or_default();
        let is_other = self.epochs.epoch != Some(epoch);
        let foreign = global.filter(|_| is_other && self.has_global_candidacy());
        let Some(peer) = self.peers.get_mut(&arrival.peer) else { return };
        peer.epoch = Some(epoch);
        peer.foreign_interface = foreign.and(Some(arrival.peer.interface));
        peer.served_candidacy.take_if(|_| is_other && global.is_some());
        let rival = match foreign {
            Some(record) => Some(RivalRecord { epoch, age_ms: record.age_ms }),
            None => rival.filter(|_| !is_other),
        };
        let Some(RivalRecord { epoch, age_ms }) = rival else { return };
        let confirmed_at = arrival.sent_at - decode_age(age_ms);
        // The candidacy of an epoch outlasts its retirement, and can meet that of its successor.
        let is_news = confirmed_at > self.epochs.global_since
            && self.epochs.rival.is_none_or(|(_, known_at)| known_at < confirmed_at);
        if is_news {
            self.epochs.rival = Some((epoch, confirmed_at));
            if confirmed_at - self.epochs.rival_triggered_at > RIVAL_TRIGGER_INTERVAL {
                self.epochs.rival_triggered_at = confirmed_at;
                self.trigger_hello();
            }
        }
    }

    /// Returns false for a packet of another saving epoch, unless replicas exchange it directly.
    pub(super) fn accepts_packet(&self, arrival: Arrival, is_control: bool) -> bool {
        match self.peers.get(&arrival.peer).and_then(|peer| peer.foreign_interface) {
            Some(interface) => interface == Interface::Backbone && is_control,
            None => true,
        }
    }
}
