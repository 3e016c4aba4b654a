//! One run of the HEED election (Younis and Fahmy, 2004).

use rand::Rng;
use trackmesh_types::NodeId;
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

/// `Cprob` of the paper.
pub(super) const START_PROBABILITY: f64 = 0.05;
/// `pmin` of the paper. It bounds a run to 15 iterations.
const MIN_PROBABILITY: f64 = 1e-4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Announcement {
    pub cost: i64,
    pub is_final: bool,
}

impl_wire_form!(struct Announcement => wire::Announcement { cost, is_final });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Head,
    Member,
}

#[derive(Debug)]
pub(super) struct Election {
    id: NodeId,
    cost: i64,
    probability: f64,
    announcement: Option<Announcement>,
    is_iterating: bool,
}

impl Election {
    pub fn new(id: NodeId, probability: f64, cost: i64) -> Self {
        let probability = probability.clamp(MIN_PROBABILITY, 1.0);
        Self { id, cost, probability, announcement: None, is_iterating: true }
    }

    pub fn get_announcement(&self) -> Option<Announcement> {
        self.announcement
    }

    /// Runs one iteration on the announcements of the neighbours. Returns the outcome at the end.
    pub fn run_iteration(
        &mut self,
        heard: &[(NodeId, Announcement)],
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        if !self.is_iterating {
            let is_final = self.announcement.is_some_and(|own| own.is_final);
            let is_covered = heard.iter().any(|(_, announcement)| announcement.is_final);
            return Some(if is_final || !is_covered { Outcome::Head } else { Outcome::Member });
        }
        let is_final = self.probability >= 1.0;
        let cheapest = heard.iter().map(|(id, announcement)| (announcement.cost, *id)).min();
        let announces = match cheapest {
            Some(other) => self.announcement.is_some() && (self.cost, self.id) < other,
            None => self.announcement.is_some() || rng.random_bool(self.probability),
        };
        if announces {
            self.announcement = Some(Announcement { cost: self.cost, is_final });
        }
        self.is_iterating = !is_final;
        self.probability = (self.probability * 2.0).min(1.0);
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;

    use super::*;

    fn run_to_end(probability: f64, heard: &[(NodeId, Announcement)]) -> (Outcome, usize) {
        let mut election = Election::new(NodeId(1), probability, 5);
        let mut rng = Pcg64Mcg::seed_from_u64(1);
        let mut outcomes = (0..).map(|count| (election.run_iteration(heard, &mut rng), count));
        outcomes.find_map(|(outcome, count)| Some((outcome?, count))).unwrap()
    }

    #[test]
    fn an_uncovered_node_becomes_a_head_after_the_iteration_counts_of_the_paper() {
        assert_eq!(run_to_end(START_PROBABILITY, &[]), (Outcome::Head, 6));
        assert_eq!(run_to_end(0.0, &[]), (Outcome::Head, 15));
    }

    #[test]
    fn only_a_final_head_covers_a_node() {
        let announce = |is_final| [(NodeId(2), Announcement { cost: 1, is_final })];
        assert_eq!(run_to_end(START_PROBABILITY, &announce(true)).0, Outcome::Member);
        assert_eq!(run_to_end(START_PROBABILITY, &announce(false)).0, Outcome::Head);
    }
}
