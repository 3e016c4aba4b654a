//! Records the tasks of a root merge, and runs them again without a network, for benchmarks.
//!
//! The encoding follows the internal types, so only the build that wrote a recording can read it.

use std::sync::Arc;

use trackmesh_types::{Cycle, Picture, Scope};

use super::{
    Work,
    job::{Fuser, FuserConfig, Job, Outcome, Task, split_into_steps},
};
use crate::message::Message;

impl Job {
    /// Returns `None` unless the job is of the global scope and restores no picture.
    pub fn encode_tasks(&self) -> Option<Vec<u8>> {
        let config = Some(self.fuser.config).filter(|config| config.scope == Scope::Global)?;
        postcard::to_allocvec(&(config, self.released_cycle, &self.tasks)).ok()
    }
}

pub struct RecordedTask {
    config: FuserConfig,
    released_cycle: Cycle,
    step: Vec<Task>,
}

impl RecordedTask {
    /// Decodes the output of `Job::encode_tasks`.
    pub fn decode_job(bytes: &[u8]) -> postcard::Result<Vec<Self>> {
        let (config, released_cycle, tasks): (_, _, Vec<_>) = postcard::from_bytes(bytes)?;
        Ok(split_into_steps(tasks)
            .into_iter()
            .map(|step| Self { config, released_cycle, step })
            .collect())
    }

    /// Returns the constructor of a task that restores a picture in a merge like that of this task.
    pub fn prepare_restoration(&self) -> impl Fn(Arc<Picture>) -> Self + use<> {
        let Self { config, released_cycle, .. } = *self;
        move |saved| Self { config, released_cycle, step: vec![Task::Restore(saved)] }
    }

    pub fn get_stage_name(&self) -> &'static str {
        self.step[0].get_stage_name()
    }
}

#[derive(Default)]
pub struct Replay {
    fuser: Option<Fuser>,
}

#[derive(Default)]
pub struct ReplayOutput {
    pub picture: Option<Arc<Picture>>,
    /// The encoded replies to radars, concatenated.
    pub reply_bytes: Vec<u8>,
    pub work: Work,
}

impl Replay {
    pub fn run_task(&mut self, recorded: RecordedTask) -> ReplayOutput {
        let fuser = self.fuser.get_or_insert_with(|| Fuser::new(recorded.config));
        let mut output = ReplayOutput::default();
        for outcome in output.work.run_step(fuser, recorded.step, recorded.released_cycle) {
            match outcome {
                Outcome::Picture(picture) => output.picture = Some(picture),
                Outcome::Reply(_, reply) => {
                    output.reply_bytes.extend(Message::SyncReply(reply).encode())
                }
                _ => {}
            }
        }
        output
    }
}
