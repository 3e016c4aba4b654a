//! A radar's claims of labels, until a reply of the root merge has accepted or rejected them.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_types::TrackNumber;

use crate::sync::LabelClaim;

/// A reply to an earlier request than these leaves its claims pending.
const MAX_REQUEST_COUNT: usize = 4;

#[derive(Debug, Default)]
pub struct PendingClaims {
    claims: BTreeMap<TrackNumber, LabelClaim>,
    /// The claims of each unanswered request, by its sequence number.
    requests: VecDeque<(u32, Vec<LabelClaim>)>,
}

impl PendingClaims {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn list_numbers(&self) -> Vec<TrackNumber> {
        self.claims.keys().copied().collect()
    }

    pub fn get_claim(&self, number: TrackNumber) -> Option<LabelClaim> {
        self.claims.get(&number).copied()
    }

    pub fn add_claim(&mut self, claim: LabelClaim) {
        self.claims.entry(claim.number).or_insert(claim);
    }

    pub fn remove_claim(&mut self, number: TrackNumber) {
        self.claims.remove(&number);
    }

    /// Returns the claims of the request with `sequence`.
    pub fn select_claims(&mut self, sequence: u32, max_count: usize) -> Vec<LabelClaim> {
        let claims: Vec<_> = self.claims.values().copied().take(max_count).collect();
        if self.requests.len() == MAX_REQUEST_COUNT {
            self.requests.pop_front();
        }
        self.requests.push_back((sequence, claims.clone()));
        claims
    }

    /// Resolves the claims of the request with `sequence`, and returns the accepted ones.
    pub fn resolve_claims(
        &mut self,
        sequence: u32,
        rejected_numbers: &[TrackNumber],
    ) -> Vec<LabelClaim> {
        self.requests.retain(|request| request.0 >= sequence);
        let request = self.requests.pop_front_if(|request| request.0 == sequence);
        let mut claims = request.map(|(_, claims)| claims).unwrap_or_default();
        // The reply to an earlier request can have resolved a claim.
        claims.retain(|claim| self.claims.get(&claim.number) == Some(claim));
        claims.iter().for_each(|claim| self.remove_claim(claim.number));
        claims.retain(|claim| rejected_numbers.binary_search(&claim.number).is_err());
        claims
    }
}
