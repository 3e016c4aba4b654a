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
//! | 29 | The recovery was forced on a voter, or unanimous after a total restore |
//! | below 29 | 28 random bits, plus the number of elections since the recovery |

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryMode {
    /// Needs every member, and loses nothing.
    Unanimous,
    /// On an operator's command: continues with the reachable members.
    Forced,
}

const GENERATION_SHIFT: u32 = 32;
const UNANIMOUS_FLAG: u64 = 1 << 31;
const RANDOM_FLAG: u64 = 1 << 30;
pub const FORCED_ON_VOTER_FLAG: u64 = 1 << 29;
/// Only for unanimous recoveries, so it shares its bit with `FORCED_ON_VOTER_FLAG`.
pub const TOTAL_RESTORE_FLAG: u64 = 1 << 29;
const RANDOM_BIT_COUNT: u32 = 28;

/// The term before the first election of archives that the running processes have created.
pub const INITIAL_TERM: u64 = RANDOM_FLAG;

/// Returns a term of the generation after that of `last_term`, from the high bits of `nonce`.
pub fn draw_recovery_term(mode: RecoveryMode, last_term: u64, nonce: u64) -> u64 {
    let mode_flag = if mode == RecoveryMode::Unanimous { UNANIMOUS_FLAG } else { 0 };
    (get_generation(last_term) + 1) << GENERATION_SHIFT
        | mode_flag
        | RANDOM_FLAG
        | nonce >> (u64::BITS - RANDOM_BIT_COUNT)
}

pub fn get_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

pub fn is_random(term: u64) -> bool {
    term & RANDOM_FLAG != 0
}

/// Returns whether the generation of `term` began with `root recover`.
pub fn is_forced(term: u64) -> bool {
    get_generation(term) > 0 && term & UNANIMOUS_FLAG == 0
}

/// Returns whether that `root recover` ran on a voter. Unlike the log of a replica that has just
/// started, that of a voter holds every cycle of its history that the station has ever reported.
pub fn is_forced_on_voter(term: u64) -> bool {
    is_forced(term) && is_random(term) && term & FORCED_ON_VOTER_FLAG != 0
}

/// Returns whether the generation of `term` began unanimously on nothing but restored backups.
pub fn is_total_restore(term: u64) -> bool {
    !is_forced(term) && is_random(term) && term & TOTAL_RESTORE_FLAG != 0
}

/// Returns whether no recovery lies between the terms. Consecutive terms cannot show that.
pub fn is_same_generation(term: u64, later_term: u64) -> bool {
    is_random(term) && get_generation(term) == get_generation(later_term)
}
