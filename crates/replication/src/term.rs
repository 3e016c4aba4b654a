//! The terms that comparisons of logs and new epochs draw.
//!
//! They are random, so a term and an index name one entry among all epochs and all root tiers.
//!
//! | Bits | Meaning |
//! |---|---|
//! | from 32 | The generation, which each drawn term increments |
//! | 30 | The term is random. Earlier releases numbered their terms consecutively |
//! | below 29 | 28 random bits, plus the number of elections since |

const GENERATION_SHIFT: u32 = 32;
const RANDOM_FLAG: u64 = 1 << 30;
const RANDOM_BIT_COUNT: u32 = 28;

/// The term before the first election of archives that the running processes have created.
pub const INITIAL_TERM: u64 = RANDOM_FLAG;

/// Returns a term of the generation after that of `last_term`, from the high bits of `nonce`.
pub fn draw_recovery_term(last_term: u64, nonce: u64) -> u64 {
    (get_generation(last_term) + 1) << GENERATION_SHIFT
        | RANDOM_FLAG
        | nonce >> (u64::BITS - RANDOM_BIT_COUNT)
}

pub fn get_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

pub fn is_random(term: u64) -> bool {
    term & RANDOM_FLAG != 0
}

/// Returns whether no recovery lies between the terms. Consecutive terms cannot show that.
pub fn is_same_generation(term: u64, later_term: u64) -> bool {
    is_random(term) && get_generation(term) == get_generation(later_term)
}
