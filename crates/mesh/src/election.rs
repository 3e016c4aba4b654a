//! Decides which node is the sink: the root majority if it is joined to this node, else one
//! elected partition root.
//!
//! Each claim carries the last time at which its maker was known to be joined to this node both
//! ways. Relaying never advances that time, so a claim whose maker is cut off expires on all nodes
//! at about the same moment.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Interface, NodeId};

use crate::{
    peer::Peer,
    records::{Claim, ClaimRecord},
    time::{MILLISECOND, Micros, encode_age},
};

/// A claim is fresh up to this age. A node without a fresh claim asks its neighbours for one.
const FRESH_AGE: Micros = 900 * MILLISECOND;
/// Above this age a node starts to elect a successor, so that one is ready at the expiry.
const ELECTION_AGE: Micros = 1400 * MILLISECOND;
const EXPIRY_AGE: Micros = 1800 * MILLISECOND;
/// A new claim takes effect when no greater one has appeared for this long.
const SETTLE_TIME: Micros = 250 * MILLISECOND;
/// A claim that has stood for this long takes effect at once on a node that learns of it.
const ESTABLISH_TIME: Micros = 1000 * MILLISECOND;
/// The most by which a claim ages in one hop, when no beacon is lost.
const AGE_PER_HOP: Micros = 35 * MILLISECOND;
/// The ages above include this many hops.
const INCLUDED_HOP_COUNT: u8 = 6;
/// A hello that waits for the channel can also miss the next hop's turn in its round.
const PATH_DELAY_FACTOR: Micros = 3;
/// The rank of a jammed node. Every other claim has a higher one.
const JAMMED_RANK: u32 = 0;
const MAX_CLAIMS: usize = 4;
/// The least share of frames that a link must deliver each way for a node to join a partition over
/// it, and to stay in it.
const JOIN_SHARE: f32 = 0.55;
const KEEP_SHARE: f32 = 0.45;

#[derive(Clone, Copy)]
struct KnownClaim {
    claim: Claim,
    confirmed_at: Micros,
    learned_at: Micros,
    is_established: bool,
}

impl KnownClaim {
    /// A settled claim is in effect, and is no longer challenged by rank.
    fn is_settled(&self, now: Micros) -> bool {
        self.is_established || now >= self.learned_at + SETTLE_TIME
    }
}

pub struct Election {
    own_id: NodeId,
    is_replica: bool,
    /// Greatest first. Only the last can be fresh.
    claims: SmallVec<[KnownClaim; MAX_CLAIMS]>,
    own_claim: Option<Claim>,
    last_since: Cycle,
    /// No claim is made before this time, in which a new or resumed node learns the current one.
    listen_until: Micros,
    /// Spreads the claims of radars in time, so that most of them are never made.
    claim_delay: Micros,
    /// Added to the age limits on a node that is far from its sink.
    age_allowance: Micros,
}

impl Election {
    pub fn new(now: Micros, own_id: NodeId, is_replica: bool, claim_delay: Micros) -> Self {
        Self {
            own_id,
            is_replica,
            claims: SmallVec::new(),
            own_claim: None,
            last_since: Cycle(0),
            listen_until: now + ELECTION_AGE + claim_delay,
            claim_delay,
            age_allowance: 0,
        }
    }

    /// `path_delay` is how long hellos may wait for the channel on their way from the sink.
    pub fn set_distance(&mut self, hop_count: u8, path_delay: Micros) {
        self.age_allowance = Micros::from(hop_count.saturating_sub(INCLUDED_HOP_COUNT))
            * AGE_PER_HOP
            + path_delay * PATH_DELAY_FACTOR;
    }

    pub fn postpone_claim(&mut self, until: Micros) {
        self.listen_until = self.listen_until.max(until);
    }

    /// Returns the claim whose maker is the sink of this node.
    pub fn get_active_claim(&self, now: Micros) -> Option<Claim> {
        let known = self.claims.iter().find(|known| now < self.get_time(known, EXPIRY_AGE))?;
        known.is_settled(now).then_some(known.claim)
    }

    pub fn get_fresh_claim(&self, now: Micros) -> Option<Claim> {
        let known = self.claims.iter().find(|known| now < self.get_time(known, FRESH_AGE))?;
        Some(known.claim)
    }

    /// Returns whether this node lacks a fresh confirmation of its greatest claim, or waits for
    /// the end of an election.
    pub fn is_unsettled(&self, now: Micros) -> bool {
        self.claims
            .first()
            .is_none_or(|known| now >= self.get_time(known, FRESH_AGE) || !known.is_settled(now))
    }

    /// Returns whether to learn from `peer`, whose greatest claim is `claim`.
    pub fn accepts_link(
        &self,
        now: Micros,
        claim: Claim,
        interface: Interface,
        peer: &Peer,
    ) -> bool {
        let is_known = self.claims.iter().any(|known| known.claim == claim);
        // A link that has just become one-way would bring a claim that expires at once.
        let is_two_way = peer.is_two_way(now);
        // Two parts of a partition that only poor links join each do better with a root of their own.
        let is_good = claim == Claim::Global
            || interface == Interface::Backbone
            || match (is_known, self.get_active_claim(now)) {
                (true, _) => peer.get_worse_share() >= KEEP_SHARE,
                (false, None) => peer.get_worse_share() >= JOIN_SHARE,
                // A change of the root changes IDs, so a few lucky beacons must not cause it.
                (false, Some(_)) => peer.get_proven_share() >= JOIN_SHARE,
            };
        is_good && (is_known || is_two_way)
    }

    pub fn get_own_claim(&self) -> Option<Claim> {
        self.own_claim
    }

    /// Returns a `since` that no past or future claim of this node has.
    pub fn reserve_since(&mut self, cycle: Cycle) -> Cycle {
        self.last_since = self.get_unused_since(cycle);
        self.last_since
    }

    fn get_unused_since(&self, cycle: Cycle) -> Cycle {
        cycle.max(self.last_since + 1)
    }

    pub fn has_claim_of(&self, node: NodeId) -> bool {
        (self.claims.iter())
            .any(|known| matches!(known.claim, Claim::Partial { root, .. } if root == node))
    }

    pub fn make_records(&self, now: Micros) -> SmallVec<[ClaimRecord; 2]> {
        let make_record = |known: &KnownClaim| ClaimRecord {
            claim: known.claim,
            age_ms: encode_age(now - known.confirmed_at),
            is_established: known.is_established,
            is_fresh: now < self.get_time(known, FRESH_AGE),
        };
        self.claims.iter().map(make_record).collect()
    }

    /// Records that the maker of `claim` was joined to this node at `confirmed_at`.
    /// Returns whether that is news.
    pub fn confirm(
        &mut self,
        now: Micros,
        claim: Claim,
        confirmed_at: Micros,
        is_established: bool,
    ) -> bool {
        let is_own = matches!(claim, Claim::Partial { root, .. } if root == self.own_id);
        if is_own && self.own_claim != Some(claim) {
            return false;
        }
        match self.claims.binary_search_by(|known| claim.cmp(&known.claim)) {
            Ok(index) => {
                let known = &mut self.claims[index];
                if confirmed_at <= known.confirmed_at && (known.is_established || !is_established) {
                    return false;
                }
                known.confirmed_at = known.confirmed_at.max(confirmed_at);
                known.is_established |= is_established;
            }
            Err(index) => {
                let known = KnownClaim { claim, confirmed_at, learned_at: now, is_established };
                self.claims.insert(index, known);
            }
        }
        self.remove_beaten_claims(now);
        true
    }

    /// Makes or renews the claim of this node, if it is the best candidate that it knows of.
    /// `rank` is `None` if this node is jammed. It would then miss most reports, so it lets its
    /// claim expire and makes the lowest one.
    pub fn renew_own_claim(&mut self, now: Micros, cycle: Cycle, rank: Option<u32>) {
        if let Some(claim) = self.own_claim.take_if(|own| rank.is_none() && !is_jammed(*own)) {
            self.claims.retain(|known| known.claim != claim);
        }
        self.remove_beaten_claims(now);
        if self.own_claim.is_none() && now >= self.listen_until {
            let since = self.get_unused_since(cycle);
            let is_replica = self.is_replica && rank.is_some();
            let rank = rank.map_or(JAMMED_RANK, |rank| rank.saturating_add(1));
            let claim = Claim::Partial { is_replica, rank, root: self.own_id, since };
            if self.claims.iter().all(|known| self.may_challenge(now, claim, known)) {
                self.own_claim = Some(claim);
                self.last_since = since;
            }
        }
        if let Some(claim) = self.own_claim {
            let own = self.claims.iter().find(|known| known.claim == claim);
            let is_established = own.is_some_and(|own| now >= own.learned_at + ESTABLISH_TIME);
            self.confirm(now, claim, now, is_established);
        }
    }

    /// Returns the next time at which the passing of time alone changes the election.
    pub fn get_next_deadline(&self, now: Micros) -> Option<Micros> {
        let claim_times = self.claims.iter().flat_map(|known| {
            let ages = [FRESH_AGE, ELECTION_AGE + self.claim_delay, EXPIRY_AGE];
            ages.map(|age| self.get_time(known, age))
                .into_iter()
                .chain([known.learned_at + SETTLE_TIME])
        });
        claim_times.chain([self.listen_until]).filter(|&time| time > now).min()
    }

    fn may_challenge(&self, now: Micros, claim: Claim, known: &KnownClaim) -> bool {
        let get_class =
            |claim| (matches!(claim, Claim::Partial { is_replica: true, .. }), !is_jammed(claim));
        let has_higher_class = get_class(claim) > get_class(known.claim);
        now >= self.get_time(known, ELECTION_AGE + self.claim_delay)
            || (claim > known.claim && (!known.is_settled(now) || has_higher_class))
    }

    fn remove_beaten_claims(&mut self, now: Micros) {
        let expired_before = now - EXPIRY_AGE - self.age_allowance;
        let own_claim = self.own_claim;
        self.claims
            .retain(|known| known.confirmed_at > expired_before || Some(known.claim) == own_claim);
        let fresh_claim = self.get_fresh_claim(now);
        self.claims.retain(|known| Some(known.claim) >= fresh_claim);
        while self.claims.len() > MAX_CLAIMS {
            self.claims.remove(MAX_CLAIMS - 1);
        }
        if own_claim < fresh_claim {
            self.own_claim = None;
        }
    }

    /// Returns the time at which `known` reaches `age`, unless it is confirmed again.
    fn get_time(&self, known: &KnownClaim, age: Micros) -> Micros {
        known.confirmed_at + age + self.age_allowance
    }
}

fn is_jammed(claim: Claim) -> bool {
    matches!(claim, Claim::Partial { rank: JAMMED_RANK, .. })
}
