//! Checks that a confirmed read is never older than a global picture that a client already had.

use trackmesh_types::{Cycle, Picture, Scope};

#[derive(Default)]
pub(crate) struct ReadProbe {
    /// By request ID, the newest global cycle at any client when the read began.
    minimum_cycles: Vec<Option<Cycle>>,
}

impl ReadProbe {
    pub fn begin_read(&mut self, newest_global_cycle: Option<Cycle>) -> u64 {
        self.minimum_cycles.push(newest_global_cycle);
        self.minimum_cycles.len() as u64 - 1
    }

    /// Returns a description of the violation, if `answer` is one.
    pub fn check_answer(&self, request_id: u64, answer: Option<&Picture>) -> Option<String> {
        let minimum = (*self.minimum_cycles.get(request_id as usize)?)?;
        let cycle = answer.filter(|picture| picture.scope == Scope::Global)?.cycle;
        (cycle < minimum).then(|| format!("confirmed cycle {cycle} after a client had {minimum}"))
    }
}
