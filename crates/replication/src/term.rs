//! The terms of recoveries, which give each history its identity.
//!
//! Saving can resume without a saved entry only through a recovery. Each one draws a random term,
//! so a term and an index name one entry among all forks and all root tiers.
//!
//! | Bits | Meaning |
//! |---|---|
//! | from 32 | The generation, which each recovery increments |
//! | 31 | The recovery was unanimous |
//! | 30 | The term is random. Earlier releases numbered their terms consecutively |
//! | below 30 | 29 random bits, plus the number of elections since the recovery |

const GENERATION_SHIFT: u32 = 32;
const RANDOM_FLAG: u64 = 1 << 30;

pub fn get_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

pub fn is_random(term: u64) -> bool {
    term & RANDOM_FLAG != 0
}

/// Returns whether a history can fork where its log goes from `previous_term` to `term`.
/// Consecutive terms do not tell a recovery from an election, so each of them can.
pub fn starts_branch(previous_term: u64, term: u64) -> bool {
    if is_random(term) {
        get_generation(term) != get_generation(previous_term)
    } else {
        term != previous_term
    }
}
