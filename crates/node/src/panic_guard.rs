//! Lets a driver isolate the panics of work that every replica repeats on the same saved picture.

/// Runs a step, and returns false if it has panicked. The node then discards the state of that step.
pub type PanicGuard<'a> = &'a dyn Fn(&mut dyn FnMut()) -> bool;

/// The `PanicGuard` of a driver that ends at a panic, as the simulator does.
pub fn run_unguarded(step: &mut dyn FnMut()) -> bool {
    step();
    true
}
