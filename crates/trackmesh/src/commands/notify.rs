//! `trackmesh notify`.

use std::{
    collections::BTreeSet,
    fs,
    io::ErrorKind,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use trackmesh_archive::replace_file;
use trackmesh_client::{Client, ClientError, NodeClient, Url, Webhook, is_unencrypted_remote};
use trackmesh_formats::annotations_json::build_notification;
use trackmesh_runtime::keys;
use trackmesh_types::{Alarm, Cycle, EpochId, Picture, Scope, TrackId};

use super::{connection::ConnectionArguments, outcome::Outcome};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// New alarms wait this long for a read of the archive, which can fail for good.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);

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

/// The last picture whose alarms have been delivered. Each later alarm of its epoch has an ID above
/// `revision`.
#[derive(Clone, Serialize, Deserialize)]
struct Progress {
    cycle: Cycle,
    revision: u64,
    /// `None` from an earlier release, which lists no alarms either.
    epoch: Option<EpochId>,
    /// The ID and the track of each alarm in that picture. Two epochs can issue one ID.
    #[serde(default)]
    alarms: BTreeSet<(u64, TrackId)>,
}

impl Progress {
    fn from_picture(Picture { cycle, epoch, annotations, .. }: &Picture) -> Self {
        let alarms = annotations.alarms.iter().map(|alarm| (alarm.id, alarm.track)).collect();
        Self { cycle: *cycle, revision: annotations.revision, epoch: Some(*epoch), alarms }
    }

    fn has_delivered(&self, epoch: EpochId, alarm: &Alarm) -> bool {
        match self.epoch.is_none_or(|own| own == epoch) {
            true => alarm.id <= self.revision,
            false => self.alarms.contains(&(alarm.id, alarm.track)),
        }
    }
}

struct Notifier {
    archive: NodeClient,
    webhook: Webhook,
    state_file: PathBuf,
    progress: Option<Progress>,
    /// The last write of `state_file` has failed.
    is_state_file_outdated: bool,
}

/// Repeats `attempt` until it succeeds, or fails with an error that satisfies `is_final`.
fn retry_until<T, E: std::fmt::Display>(
    task: &str,
    is_final: impl Fn(&E) -> bool,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        match attempt() {
            Err(error) if !is_final(&error) => {
                print_diagnostic!("warning: cannot {task}: {error:#}; next attempt in {delay:?}")
            }
            result => return result,
        }
        thread::sleep(delay);
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// Fails at once if no node has an archive, and otherwise after `ARCHIVE_TIMEOUT`.
fn read_archive<T>(
    task: &str,
    attempt: impl FnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    let is_final =
        |error: &_| matches!(error, ClientError::NotReplica) || Instant::now() >= deadline;
    retry_until(task, is_final, attempt)
}

impl Notifier {
    fn deliver_alarms(&mut self, picture: &Picture) -> anyhow::Result<()> {
        let old = self.progress.as_ref();
        let alarms = picture.annotations.alarms.iter().filter(|alarm| {
            old.map_or(alarm.acknowledgement_time.is_none(), |old| {
                !old.has_delivered(picture.epoch, alarm)
            })
        });
        for alarm in alarms {
            let (id, document) = (alarm.id.to_string(), build_notification(picture, alarm));
            retry_until(
                &format!("deliver alarm {id}"),
                |_| false,
                || self.webhook.post_document(&id, &document),
            )
            .map_err(anyhow::Error::msg)?;
        }
        let progress = Progress::from_picture(picture);
        let is_changed =
            old.is_none_or(|old| (old.epoch, old.revision) != (progress.epoch, progress.revision));
        if is_changed || self.is_state_file_outdated {
            let result = replace_file(&self.state_file, &serde_json::to_vec(&progress)?);
            self.is_state_file_outdated = result.is_err();
            if let (Err(error), true) = (result, is_changed) {
                print_diagnostic!(
                    "warning: cannot write {}, so a restart would repeat alarms: {error}",
                    self.state_file.display()
                );
            }
        }
        self.progress = Some(progress);
        Ok(())
    }

    /// Delivers the alarms of the saved pictures before `newest`, since an alarm can leave the list.
    fn deliver_skipped_alarms(&mut self, newest: &Picture) -> anyhow::Result<()> {
        let is_skipped = |old: &Progress| {
            old.revision != newest.annotations.revision && newest.previous_cycle > Some(old.cycle)
        };
        let Some(start) = self.progress.clone().filter(is_skipped) else { return Ok(()) };
        let timeline = read_archive("list the saved cycles", || {
            self.archive.fetch_approximate_timeline(false)
        })?;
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
                    read_archive("read a saved picture", || self.archive.fetch_picture(cycle))?;
                let is_unchanged = |it: &Arc<Picture>| {
                    self.progress
                        .as_ref()
                        .is_some_and(|old| old.revision == it.annotations.revision)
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
    ensure!(
        std::path::absolute(&state_file)?.parent().is_some_and(|directory| directory.is_dir()),
        "the directory of --state-file {} does not exist",
        state_file.display()
    );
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
        is_state_file_outdated: false,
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
            // The alarms of a partition have no stable IDs. They are saved after its upload.
            Some(update) if update.picture.scope != Scope::Global => {}
            Some(update) => {
                if let Err(error) = notifier.deliver_skipped_alarms(&update.picture) {
                    print_diagnostic!(
                        "warning: cannot read the cycles before {} from the archive of a root, so \
                         alarms that have left the list since the last delivery are not sent: {:#}",
                        update.picture.cycle,
                        error.downcast::<ClientError>()?
                    );
                }
                notifier.deliver_alarms(&update.picture)?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_client::ClientConfig;
    use trackmesh_types::AlarmCause;

    use super::*;

    fn build_alarm(id: u64, track: u64) -> Alarm {
        Alarm {
            id,
            cause: AlarmCause::Stale,
            track: TrackId(track),
            time: 0,
            sighting: Default::default(),
            overflow_count: 0,
            acknowledgement_time: None,
        }
    }

    #[test]
    fn an_alarm_of_another_epoch_is_new_unless_the_last_picture_listed_it() {
        let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
        picture.annotations.revision = 9;
        picture.annotations.alarms.insert_record(build_alarm(5, 1));
        let (progress, other_epoch) =
            (Progress::from_picture(&picture), "000000010000abcd".parse().unwrap());
        let alarms = [(5, 1), (5, 2), (7, 1), (10, 1)].map(|(id, track)| build_alarm(id, track));
        let list_delivered = |epoch| alarms.map(|alarm| progress.has_delivered(epoch, &alarm));
        assert_eq!(list_delivered(picture.epoch), [true, true, true, false]);
        assert_eq!(list_delivered(other_epoch), [true, false, false, false]);
    }

    #[test]
    fn a_state_file_that_cannot_be_written_stops_no_delivery_and_is_written_later() {
        let (directory, url) = (tempfile::tempdir().unwrap(), "http://127.0.0.1:1/");
        let config = ClientConfig { base_urls: vec![url.into()], ..Default::default() };
        let mut notifier = Notifier {
            archive: NodeClient::new(&config, REQUEST_TIMEOUT).unwrap(),
            webhook: Webhook::new(url.parse().unwrap(), None).unwrap(),
            state_file: directory.path().join("state.json"),
            progress: None,
            is_state_file_outdated: false,
        };
        let picture = Picture::create_empty(Cycle(100), Scope::Global);
        fs::create_dir(&notifier.state_file).unwrap();
        notifier.deliver_alarms(&picture).unwrap();
        fs::remove_dir(&notifier.state_file).unwrap();
        notifier.deliver_alarms(&picture).unwrap();
        assert!(notifier.state_file.is_file());
    }
}
