//! The rotating election of LEACH (Heinzelman, Chandrakasan and Balakrishnan, 2000).

use rand::Rng;

/// `1 / P` of the paper: each node is a head once in an epoch of this many rounds.
const EPOCH_ROUNDS: u64 = 20;

#[derive(Debug, Default)]
pub(super) struct Rotation {
    /// The first round of this node. Epochs count from it, as they do from a common start.
    first_round: Option<u64>,
    last_head_epoch: Option<u64>,
}

impl Rotation {
    /// Returns whether this node is a head in `round`.
    pub fn draw(&mut self, round: u64, rng: &mut impl Rng) -> bool {
        let elapsed = round.saturating_sub(*self.first_round.get_or_insert(round));
        let epoch = Some(elapsed / EPOCH_ROUNDS);
        // The threshold P / (1 - P * (r mod 1/P)), multiplied out.
        let threshold = 1.0 / (EPOCH_ROUNDS - elapsed % EPOCH_ROUNDS) as f64;
        let is_head = self.last_head_epoch != epoch && rng.random_bool(threshold);
        if is_head {
            self.last_head_epoch = epoch;
        }
        is_head
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn a_node_is_a_head_exactly_once_in_each_epoch() {
        let mut rng = Pcg64Mcg::seed_from_u64(1);
        let mut rotation = Rotation::default();
        for epoch in 0..50 {
            let rounds = 7 + epoch * EPOCH_ROUNDS..7 + (epoch + 1) * EPOCH_ROUNDS;
            assert_eq!(rounds.filter(|&round| rotation.draw(round, &mut rng)).count(), 1);
        }
    }
}
