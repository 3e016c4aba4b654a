//! The result of a command, which decides the exit status.

/// The result of a command that was able to run.
pub enum Outcome {
    Success,
    /// A promise was broken, or another check failed.
    CheckFailed,
}
