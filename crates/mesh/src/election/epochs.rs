//! Which epoch this node follows, and whether another one saves too.
//!
//! A replica follows the epoch that it pins. A radar keeps its epoch while the global candidacy of
//! that stands, and then takes the next that it hears. While two epochs save, their nodes exchange only
//! hellos on the radio, so no report, label or route passes between them.

use trackmesh_types::EpochId;
use trackmesh_wire::messages::frame::{Candidacy, CandidacyRecord, NodeState, RivalRecord};

use super::{elector::Elector, epoch_view::EpochView};
use crate::{
    event::PartEvent,
    routing::discovery::Witness,
    session::arrival::Arrival,
    time::{Micros, NEVER, SECOND, decode_age},
};

/// Beacons travel away from the sink, so news of a rival triggers a hello this often.
const RIVAL_TRIGGER_INTERVAL: Micros = SECOND;

impl Elector<'_> {
    /// Takes the candidacies of a usable peer. Returns whether one of them is news.
    /// `shares_cycles`: the peer numbers its cycles as this node does.
    pub fn confirm_candidacies(
        &mut self,
        state: &NodeState,
        witness: Witness,
        shares_cycles: bool,
    ) -> bool {
        let accepts_epoch = self.accepts_epoch(state.get_epoch());
        let is_usable = |record: &&CandidacyRecord| match record.candidacy {
            Candidacy::Global => accepts_epoch,
            Candidacy::Partial { .. } => shares_cycles,
        };
        let mut has_news = false;
        for record in state.candidacies.iter().filter(is_usable) {
            let confirmed_at = witness.get_confirmation_time(record.age_ms);
            has_news |= self.election.candidacies.confirm(
                self.now,
                record.candidacy,
                confirmed_at,
                record.is_established,
            );
            if record.candidacy == Candidacy::Global {
                self.follow_epoch(state.get_epoch());
            }
        }
        has_news
    }

    /// Returns whether this node may take the global candidacy of `epoch`.
    fn accepts_epoch(&self, epoch: EpochId) -> bool {
        self.election.epochs.epoch == Some(epoch)
            || !(self.is_replica || self.borrow_view().has_global_candidacy())
    }

    /// Follows the confirmation of the global candidacy of `epoch`, which may have expired.
    fn follow_epoch(&mut self, epoch: EpochId) {
        if self.election.epochs.epoch != Some(epoch) && self.borrow_view().has_global_candidacy() {
            tracing::debug!(%epoch, "following an epoch");
            if self.election.epochs.epoch.is_some() {
                self.events.push_back(PartEvent::EpochChanged);
            }
            self.election.epochs =
                EpochView { global_since: self.now, ..EpochView::new(Some(epoch)) };
        }
    }

    /// Call it after each change of the election.
    pub fn update_epoch(&mut self) {
        if self.borrow_view().has_global_candidacy() {
            self.election.epochs.global_since = self.election.epochs.global_since.min(self.now);
        } else if std::mem::replace(&mut self.election.epochs.global_since, NEVER) != NEVER {
            self.election.epochs.rival = None;
            self.peers.values_mut().for_each(|peer| peer.foreign_interface = None);
        }
    }

    /// Takes the newest `state` of a peer.
    pub fn compare_epochs(&mut self, arrival: Arrival, state: &NodeState) {
        let global = state.candidacies.iter().find(|record| record.candidacy == Candidacy::Global);
        let (epoch, rival) = state.epochs.unwrap_or_default();
        let is_other = self.election.epochs.epoch != Some(epoch);
        let foreign = global.filter(|_| is_other && self.borrow_view().has_global_candidacy());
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
        let is_news = confirmed_at > self.election.epochs.global_since
            && self.election.epochs.rival.is_none_or(|(_, known_at)| known_at < confirmed_at);
        if is_news {
            self.election.epochs.rival = Some((epoch, confirmed_at));
            if confirmed_at - self.election.epochs.rival_triggered_at > RIVAL_TRIGGER_INTERVAL {
                self.election.epochs.rival_triggered_at = confirmed_at;
                self.events.push_back(PartEvent::HelloNeeded);
            }
        }
    }
}
