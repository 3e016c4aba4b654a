//! Decides which node is the sink: the root majority if it is joined to this node, else one
//! elected partition root.
//!
//! Each candidacy carries the last time at which its maker was known to be joined to this node both
//! ways. Relaying never advances that time, so a candidacy whose candidate is cut off expires on
//! all nodes at about the same moment.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Interface, NodeId};
use trackmesh_wire::messages::frame::{Candidacy, CandidacyRecord};

use super::arrival_ages::ArrivalAges;
use crate::{
    peer::Peer,
    time::{MILLISECOND, Micros, encode_age},
};

/// A candidacy is fresh up to this age. A node without a fresh candidacy asks its neighbours for
/// one.
const FRESH_AGE: Micros = 900 * MILLISECOND;
/// Above this age a node starts to elect a successor, so that one is ready at the expiry.
const ELECTION_AGE: Micros = 1400 * MILLISECOND;
const EXPIRY_AGE: Micros = 1800 * MILLISECOND;
/// A new candidacy takes effect when no greater one has appeared for this long.
const SETTLE_TIME: Micros = 250 * MILLISECOND;
/// A candidacy that has stood for this long takes effect at once on a node that learns of it.
const ESTABLISH_TIME: Micros = 1000 * MILLISECOND;
/// The most by which a candidacy ages in one hop, when no beacon is lost.
const AGE_PER_HOP: Micros = 35 * MILLISECOND;
/// The ages above include this many hops.
const INCLUDED_HOP_COUNT: u8 = 6;
/// A hello that waits for the channel can also miss the next hop's turn in its round.
const PATH_DELAY_FACTOR: Micros = 3;
/// The rank of a jammed node. Every other candidacy has a higher one.
const JAMMED_RANK: u32 = 0;
const MAX_CANDIDACIES: usize = 4;
const MAX_USED_SINCE_COUNT: usize = 1024;
const MAX_REPEATED_CYCLES: u64 = (crate::time::clock::MAX_REWIND / crate::time::SECOND) as u64;
/// The least share of frames that a link must deliver each way for a node to join a partition over
/// it, and to stay in it.
const JOIN_SHARE: f32 = 0.55;
const KEEP_SHARE: f32 = 0.45;

#[derive(Clone, Copy)]
struct KnownCandidacy {
    candidacy: Candidacy,
    confirmed_at: Micros,
    learned_at: Micros,
    is_established: bool,
}

impl KnownCandidacy {
    /// A settled candidacy is in effect, and is no longer challenged by rank.
    fn is_settled(&self, now: Micros) -> bool {
        self.is_established || now >= self.learned_at + SETTLE_TIME
    }
}

pub struct Election {
    own_id: NodeId,
    is_replica: bool,
    /// Greatest first. Only the last can be fresh.
    candidacies: SmallVec<[KnownCandidacy; MAX_CANDIDACIES]>,
    own_candidacy: Option<Candidacy>,
    /// Some lie in the future if an unconfirmed clock was ahead.
    used_sinces: BTreeSet<Cycle>,
    /// No candidacy is made before this time, in which a new or resumed node learns the current
    /// one.
    listen_until: Micros,
    /// Spreads the candidacies of radars in time, so that most of them are never made.
    candidacy_delay: Micros,
    /// Added to the age limits on a node that is far from its sink.
    age_allowance: Micros,
    arrival_ages: ArrivalAges,
}

impl Election {
    pub fn new(now: Micros, own_id: NodeId, is_replica: bool, candidacy_delay: Micros) -> Self {
        Self {
            own_id,
            is_replica,
            candidacies: SmallVec::new(),
            own_candidacy: None,
            used_sinces: BTreeSet::new(),
            listen_until: now + ELECTION_AGE + candidacy_delay,
            candidacy_delay,
            age_allowance: 0,
            arrival_ages: ArrivalAges::default(),
        }
    }

    /// `path_delay` is how long hellos may wait for the channel on their way from the sink.
    pub fn set_distance(&mut self, hop_count: u8, path_delay: Micros) {
        self.age_allowance = Micros::from(hop_count.saturating_sub(INCLUDED_HOP_COUNT))
            * AGE_PER_HOP
            + path_delay * PATH_DELAY_FACTOR;
    }

    pub fn postpone_candidacy(&mut self, until: Micros) {
        self.listen_until = self.listen_until.max(until);
    }

    /// Returns the candidacy whose candidate is the sink of this node.
    pub fn get_active_candidacy(&self, now: Micros) -> Option<Candidacy> {
        let known = self.candidacies.iter().find(|known| now < self.get_time(known, EXPIRY_AGE))?;
        known.is_settled(now).then_some(known.candidacy)
    }

    /// Returns whether the active candidacy is so old that its successor is being elected.
    pub fn is_succession_due(&self, now: Micros) -> bool {
        let active = self.candidacies.iter().find(|known| now < self.get_time(known, EXPIRY_AGE));
        active.is_none_or(|known| now >= self.get_time(known, ELECTION_AGE))
    }

    /// Returns when the active candidacy was last confirmed.
    pub fn get_confirmation_time(&self, now: Micros) -> Option<Micros> {
        let active = self.candidacies.iter().find(|known| now < self.get_time(known, EXPIRY_AGE));
        active.map(|known| known.confirmed_at)
    }

    pub fn get_fresh_candidacy(&self, now: Micros) -> Option<Candidacy> {
        let known = self.candidacies.iter().find(|known| now < self.get_time(known, FRESH_AGE))?;
        Some(known.candidacy)
    }

    /// Returns whether this node lacks a fresh confirmation of its greatest candidacy, or waits for
    /// the end of an election.
    pub fn is_unsettled(&self, now: Micros) -> bool {
        self.candidacies
            .first()
            .is_none_or(|known| now >= self.get_request_time(known) || !known.is_settled(now))
    }

    /// Returns whether to learn from `peer`, whose greatest candidacy is `candidacy`.
    pub fn accepts_link(
        &self,
        now: Micros,
        candidacy: Candidacy,
        interface: Interface,
        peer: &Peer,
    ) -> bool {
        // No packet takes any other backbone link, so its candidacy would be a sink without a route.
        if interface == Interface::Backbone {
            return peer.has_working_backbone(now);
        }
        let is_known = self.candidacies.iter().any(|known| known.candidacy == candidacy);
        // A link that has just become one-way would bring a candidacy that expires at once.
        let is_two_way = peer.is_two_way(now);
        // Two parts of a partition that only poor links join each do better with a root of their own.
        let is_good = candidacy == Candidacy::Global
            || match (is_known, self.get_active_candidacy(now)) {
                (true, _) => peer.get_worse_share() >= KEEP_SHARE,
                (false, None) => peer.get_worse_share() >= JOIN_SHARE,
                // A change of the root changes IDs, so a few lucky beacons must not cause it.
                (false, Some(_)) => peer.get_proven_share() >= JOIN_SHARE,
            };
        is_good && (is_known || is_two_way)
    }

    pub fn get_own_candidacy(&self) -> Option<Candidacy> {
        self.own_candidacy
    }

    /// Returns a `since` that no past or future candidacy of this node has.
    pub fn reserve_since(&mut self, cycle: Cycle) -> Cycle {
        let since = self.get_unused_since(cycle);
        self.used_sinces.insert(since);
        if self.used_sinces.len() > MAX_USED_SINCE_COUNT {
            let has_past_entry = self.used_sinces.first() < Some(&cycle);
            if has_past_entry {
                self.used_sinces.pop_first()
            } else {
                self.used_sinces.pop_last()
            };
        }
        since
    }

    /// Returns the last `since` that this node has used, apart from those of a clock that was ahead.
    pub fn find_last_since(&self, cycle: Cycle) -> Option<Cycle> {
        self.used_sinces.range(..=cycle + MAX_REPEATED_CYCLES + 1).next_back().copied()
    }

    /// Reserves every `since` up to `cycle` that a clock which continues from there can repeat.
    pub fn restore_last_since(&mut self, cycle: Cycle) {
        self.used_sinces.extend((0..=MAX_REPEATED_CYCLES).map(|count| cycle - count));
    }

    fn get_unused_since(&self, mut cycle: Cycle) -> Cycle {
        while self.used_sinces.contains(&cycle) {
            cycle = cycle + 1;
        }
        cycle
    }

    pub fn withdraw_own_candidacy(&mut self) {
        let own_candidacy = self.own_candidacy.take();
        self.candidacies.retain(|known| Some(known.candidacy) != own_candidacy);
    }

    pub fn has_candidacy_of(&self, node: NodeId) -> bool {
        (self.candidacies.iter())
            .any(|known| matches!(known.candidacy, Candidacy::Partial { root, .. } if root == node))
    }

    pub fn make_records(&self, now: Micros) -> SmallVec<[CandidacyRecord; 2]> {
        let make_record = |known: &KnownCandidacy| CandidacyRecord {
            candidacy: known.candidacy,
            age_ms: encode_age(now - known.confirmed_at),
            is_established: known.is_established,
            is_fresh: now < self.get_request_time(known),
        };
        self.candidacies.iter().map(make_record).collect()
    }

    /// Records that the candidate of `candidacy` was joined to this node at `confirmed_at`.
    /// Returns whether that is news.
    pub fn confirm(
        &mut self,
        now: Micros,
        candidacy: Candidacy,
        confirmed_at: Micros,
        is_established: bool,
    ) -> bool {
        let is_own = matches!(candidacy, Candidacy::Partial { root, .. } if root == self.own_id);
        if is_own && self.own_candidacy != Some(candidacy) {
            return false;
        }
        if candidacy == Candidacy::Global {
            self.arrival_ages.record_confirmation(now, confirmed_at);
        }
        match self.candidacies.binary_search_by(|known| candidacy.cmp(&known.candidacy)) {
            Ok(index) => {
                let known = &mut self.candidacies[index];
                if confirmed_at <= known.confirmed_at && (known.is_established || !is_established) {
                    return false;
                }
                known.confirmed_at = known.confirmed_at.max(confirmed_at);
                known.is_established |= is_established;
            }
            Err(index) => {
                let known =
                    KnownCandidacy { candidacy, confirmed_at, learned_at: now, is_established };
                self.candidacies.insert(index, known);
            }
        }
        self.remove_beaten_candidacies(now);
        true
    }

    /// Makes or renews the candidacy of this node, if it is the best candidate that it knows of.
    /// `rank` is `None` if this node is jammed. It would then miss most reports, so its candidacy
    /// has the lowest rank meanwhile. The scope stays, so its pictures go on until a successor exists.
    pub fn renew_own_candidacy(&mut self, now: Micros, cycle: Cycle, rank: Option<u32>) {
        let (root, is_replica) = (self.own_id, self.is_replica && rank.is_some());
        let rank = rank.map_or(JAMMED_RANK, |rank| rank.saturating_add(1));
        let create_candidacy = |since| Candidacy::Partial { is_replica, rank, root, since };
        if let Some(old @ Candidacy::Partial { since, .. }) = self.own_candidacy
            && is_jammed(old) != (rank == JAMMED_RANK)
        {
            let new = *self.own_candidacy.insert(create_candidacy(since));
            let entries = self.candidacies.iter_mut().filter(|known| known.candidacy == old);
            entries.for_each(|known| known.candidacy = new);
            self.candidacies.sort_by_key(|known| std::cmp::Reverse(known.candidacy));
        }
        self.remove_beaten_candidacies(now);
        if self.own_candidacy.is_none() && now >= self.listen_until {
            let candidacy = create_candidacy(self.get_unused_since(cycle));
            if self.candidacies.iter().all(|known| self.may_challenge(now, candidacy, known)) {
                self.own_candidacy = Some(candidacy);
                self.reserve_since(cycle);
            }
        }
        if let Some(candidacy) = self.own_candidacy {
            let own = self.candidacies.iter().find(|known| known.candidacy == candidacy);
            let is_established = own.is_some_and(|own| now >= own.learned_at + ESTABLISH_TIME);
            self.confirm(now, candidacy, now, is_established);
        }
    }

    /// Returns the next time at which the passing of time alone changes the election.
    pub fn get_next_deadline(&self, now: Micros) -> Option<Micros> {
        let candidacy_times = self.candidacies.iter().flat_map(|known| {
            let ages = [FRESH_AGE, ELECTION_AGE + self.candidacy_delay, EXPIRY_AGE];
            ages.map(|age| self.get_time(known, age))
                .into_iter()
                .chain([known.learned_at + SETTLE_TIME, self.get_request_time(known)])
        });
        candidacy_times.chain([self.listen_until]).filter(|&time| time > now).min()
    }

    fn may_challenge(&self, now: Micros, candidacy: Candidacy, known: &KnownCandidacy) -> bool {
        let get_class = |candidacy| {
            (
                matches!(candidacy, Candidacy::Partial { is_replica: true, .. }),
                !is_jammed(candidacy),
            )
        };
        let has_higher_class = get_class(candidacy) > get_class(known.candidacy);
        now >= self.get_time(known, ELECTION_AGE + self.candidacy_delay)
            || (candidacy > known.candidacy && (!known.is_settled(now) || has_higher_class))
    }

    fn remove_beaten_candidacies(&mut self, now: Micros) {
        let own_candidacy = self.own_candidacy;
        let mut candidacies = std::mem::take(&mut self.candidacies);
        candidacies.retain(|known| {
            now < self.get_time(known, EXPIRY_AGE) || Some(known.candidacy) == own_candidacy
        });
        self.candidacies = candidacies;
        let fresh_candidacy = self.get_fresh_candidacy(now);
        self.candidacies.retain(|known| Some(known.candidacy) >= fresh_candidacy);
        while self.candidacies.len() > MAX_CANDIDACIES {
            self.candidacies.remove(MAX_CANDIDACIES - 1);
        }
        if own_candidacy < fresh_candidacy {
            self.own_candidacy = None;
        }
    }

    /// Returns when this node asks its neighbours to confirm `known`. The measured ages do not
    /// postpone that, since they would rise with it.
    fn get_request_time(&self, known: &KnownCandidacy) -> Micros {
        known.confirmed_at + FRESH_AGE + self.age_allowance
    }

    /// Returns the time at which `known` reaches `age`, unless it is confirmed again.
    fn get_time(&self, known: &KnownCandidacy, age: Micros) -> Micros {
        let measured_allowance = match known.candidacy {
            Candidacy::Global => self.arrival_ages.compute_allowance(),
            Candidacy::Partial { .. } => 0,
        };
        known.confirmed_at + age + self.age_allowance.max(measured_allowance)
    }
}

fn is_jammed(candidacy: Candidacy) -> bool {
    matches!(candidacy, Candidacy::Partial { rank: JAMMED_RANK, .. })
}
