//! `trackmesh notify`.

use std::{fs, io::ErrorKind, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use trackmesh_archive::replace_file;
use trackmesh_client::{Client, NodeClient, Url, Webhook, is_unencrypted_remote};
use trackmesh_formats::annotations_json::build_notification;
use trackmesh_runtime::keys;
use trackmesh_types::{Cycle, Picture, Scope};

use super::{connection::ConnectionArguments, outcome::Outcome};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The http:// or https:// URL to which each alarm is posted
    #[arg(long, value_name = "URL")]
    to: Url,
    /// A file that holds a bearer token for that URL
    #[arg(long, value_name = "FILE")]
    to_token_file: Option<PathBuf>,
    /// Records what has been delivered. Without this file yet, the open alarms are sent first
    #[arg(long, value_name = "FILE")]
    state_file: PathBuf,
}

/// The last picture whose alarms have been delivered. Each later alarm has an ID above `revision`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    cycle: Cycle,
    revision: u64,
}

struct Notifier {
    archive: NodeClient,
    webhook: Webhook,
    state_file: PathBuf,
    progress: Option<Progress>,
}

/// Repeats `attempt` until it succeeds.
fn retry_forever<T, E: std::fmt::Display>(
    task: &str,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> T {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => {
                print_diagnostic!("warning: cannot {task}: {error:#}; next attempt in {delay:?}")
            }
        }
        thread::sleep(delay);
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

impl Notifier {
    fn deliver_alarms(&mut self, picture: &Picture) -> anyhow::Result<()> {
        let (old, revision) = (self.progress, picture.annotations.revision);
        let alarms = picture.annotations.alarms.iter().filter(|alarm| {
            old.map_or(alarm.acknowledgement_time.is_none(), |old| alarm.id > old.revision)
        });
        for alarm in alarms {
            let (id, document) = (alarm.id.to_string(), build_notification(picture, alarm));
            retry_forever(&format!("deliver alarm {id}"), || {
                self.webhook.post_document(&id, &document)
            });
        }
        self.progress = Some(Progress { cycle: picture.cycle, revision });
        if old.is_none_or(|old| old.revision != revision) {
            replace_file(&self.state_file, &serde_json::to_vec(&self.progress)?)
                .with_context(|| format!("cannot write {}", self.state_file.display()))?;
        }
        Ok(())
    }

    /// Delivers the alarms of the saved pictures before `newest`, since an alarm can leave the list.
    fn deliver_skipped_alarms(&mut self, newest: &Picture) -> anyhow::Result<()> {
        let is_skipped = |old: &Progress| {
            old.revision != newest.annotations.revision && newest.previous_cycle > Some(old.cycle)
        };
        let Some(start) = self.progress.filter(is_skipped) else { return Ok(()) };
        let timeline = retry_forever("list the saved cycles", || {
            self.archive.fetch_approximate_timeline(false)
        });
        if timeline.spans.first().is_some_and(|span| span.first_cycle > start.cycle + 1) {
            print_diagnostic!(
                "warning: the archive starts after cycle {}, so alarms may be missing",
                start.cycle
            );
        }
        for span in timeline.spans {
            let (mut next, end) =
                (span.first_cycle.max(start.cycle + 1), newest.cycle.min(span.last_cycle + 1));
            // The step doubles while the annotations are unchanged, and halves to find a change.
            let mut step = 1;
            while next < end {
                step = end.cycles_since(next).min(step);
                let cycle = next + (step - 1);
                let picture =
                    retry_forever("read a saved picture", || self.archive.fetch_picture(cycle));
                let is_unchanged = |it: &Arc<Picture>| {
                    self.progress.is_some_and(|old| old.revision == it.annotations.revision)
                };
                if picture.as_ref().is_some_and(is_unchanged) {
                    (next, step) = (cycle + 1, 2 * step);
                } else if step > 1 {
                    step /= 2;
                } else {
                    picture.map_or(Ok(()), |picture| self.deliver_alarms(&picture))?;
                    next = cycle + 1;
                }
            }
        }
        Ok(())
    }
}

pub fn run(
    Arguments { connection, to, to_token_file, state_file }: Arguments,
) -> anyhow::Result<Outcome> {
    ensure!(matches!(to.scheme(), "http" | "https"), "--to is no http:// or https:// URL");
    ensure!(
        to_token_file.is_none() || !is_unencrypted_remote(&to),
        "--to-token-file needs an https:// URL in --to, or one on this host"
    );
    let token = to_token_file
        .map(|path| keys::read_text_file(&path).context("cannot read --to-token-file"));
    let progress = match fs::read(&state_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    // An area would crop the alarms too.
    let config = connection.build_config(None)?;
    let mut notifier = Notifier {
        archive: NodeClient::new(&config, REQUEST_TIMEOUT)?,
        webhook: Webhook::new(to, token.transpose()?.map(|text| text.trim().to_owned()))?,
        progress: progress.with_context(|| format!("cannot read {}", state_file.display()))?,
        state_file,
    };
    let client = Client::connect(config)?;
    loop {
        match client.receive_update(REQUEST_TIMEOUT) {
            None => {
                let errors = Vec::from_iter(client.get_errors().into_iter().flatten());
                print_diagnostic!(
                    "warning: no picture for {REQUEST_TIMEOUT:?}: {}",
                    errors.join("; ")
                );
            }
            // The alarms of a partition are not saved, and their IDs are not stable.
            Some(update) if update.picture.scope != Scope::Global => {}
            Some(update) => {
                notifier.deliver_skipped_alarms(&update.picture)?;
                notifier.deliver_alarms(&update.picture)?;
            }
        }
    }
}
