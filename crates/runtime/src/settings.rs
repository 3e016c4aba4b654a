//! Tries the settings from shore on a radar, and keeps them only if it regains the roots with them.
//!
//! The radar restarts to apply them. The start of a trial is stored before it, so that any later
//! start without a confirmation, also after a crash, reverts.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    FleetState, Instant, Setting, SettingsOutcome, SettingsReport, compute_settings_digest,
};

use crate::{boot::replace_file, config::Config, keys::read_text_file};

const FILE_NAME: &str = "settings.json";
/// A trial lasts at least this long, or half of its timeout.
const MIN_TRIAL_DURATION: Duration = Duration::from_secs(10);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REASON_CHARACTERS: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredSettings {
    confirmed: Vec<Setting>,
    trial: Option<Trial>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Trial {
    settings: Vec<Setting>,
    timeout_s: u16,
    is_started: bool,
    /// `FleetState::find_removal_revision` at its start. The digest omits removals.
    #[serde(default)]
    removal_revision: u32,
}

pub struct SettingsKeeper {
    config_path: PathBuf,
    stored: StoredSettings,
    /// What the radar runs with.
    config: Config,
    report: SettingsReport,
    /// The first call of `advance`.
    start_time: Option<Instant>,
    /// The digest of the settings to try next, and when to restart for them.
    planned_restart: Option<(u32, Instant)>,
    /// Set while the disk refuses the settings that `report` names.
    write_retry_time: Option<Instant>,
}

impl SettingsKeeper {
    /// `config` is what the file at `config_path` holds.
    pub fn open(config_path: &Path, config: Config) -> Self {
        let stored = match fs::read(config.data_directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Default::default()),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let stored = stored.inspect_err(|error| tracing::warn!(%error, "cannot read {FILE_NAME}"));
        let mut keeper = Self {
            config_path: config_path.to_owned(),
            stored: stored.unwrap_or_default(),
            config,
            report: SettingsReport::default(),
            start_time: None,
            planned_restart: None,
            write_retry_time: None,
        };
        keeper.start_with(&keeper.stored.confirmed.clone(), SettingsOutcome::Applied);
        let Some(trial) = keeper.stored.trial.clone() else { return keeper };
        let started_trial = Some(Trial { is_started: true, ..trial.clone() });
        if trial.is_started {
            keeper.set_report(&trial.settings, Ok(SettingsOutcome::Reverted));
        } else {
            match keeper.store(keeper.stored.confirmed.clone(), started_trial) {
                Ok(()) => keeper.start_with(&trial.settings, SettingsOutcome::OnTrial),
                Err(error) => {
                    keeper.set_report(&trial.settings, Err(error));
                    keeper.write_retry_time = Some(Instant(0));
                }
            }
        }
        keeper
    }

    fn start_with(&mut self, settings: &[Setting], outcome: SettingsOutcome) {
        if !settings.is_empty() || outcome == SettingsOutcome::OnTrial {
            let result = self.load_config(settings).map(|config| self.config = config);
            self.set_report(settings, result.map(|()| outcome));
        }
    }

    pub fn get_config(&self) -> &Config {
        &self.config
    }

    pub fn get_report(&self) -> &SettingsReport {
        &self.report
    }

    /// Returns false if `advance` has nothing to do.
    pub fn has_work(&self, state: &FleetState) -> bool {
        self.report.outcome == SettingsOutcome::OnTrial
            || self.write_retry_time.is_some()
            || (state.revision > 0 && self.has_untried_change(state))
    }

    fn has_untried_change(&self, state: &FleetState) -> bool {
        let is_removal_repeated =
            |trial: &Trial| trial.removal_revision < state.find_removal_revision(self.config.id);
        compute_settings_digest(state.list_settings(self.config.id)) != self.report.digest
            || self.report.outcome == SettingsOutcome::Reverted
                && self.stored.trial.as_ref().is_some_and(is_removal_repeated)
    }

    /// It can block on the disk. Call it about once a second. `has_contact` means that the roots have saved `get_report`, and
    /// are still reached. Returns whether the radar must restart.
    pub fn advance(&mut self, now: Instant, state: &FleetState, has_contact: bool) -> bool {
        let elapsed = now - *self.start_time.get_or_insert(now);
        let is_on_trial = self.report.outcome == SettingsOutcome::OnTrial;
        if let Some(trial) = self.stored.trial.clone().filter(|_| is_on_trial) {
            let timeout = Duration::from_secs(trial.timeout_s.into());
            if has_contact && elapsed >= MIN_TRIAL_DURATION.min(timeout / 2) {
                self.confirm_settings(now, trial.settings);
                return false;
            }
            return elapsed >= timeout;
        }
        let settings = Vec::from_iter(state.list_settings(self.config.id).cloned());
        let digest = compute_settings_digest(&settings);
        let is_retry_due = self.write_retry_time.is_some_and(|time| now >= time);
        // Revision 0 is a lost state, and says nothing about the settings.
        if state.revision == 0 || !(self.has_untried_change(state) || is_retry_due) {
            return false;
        }
        let newest = settings.iter().chain(&self.stored.confirmed).max_by_key(|it| it.revision);
        let timeout_s = newest.map_or(0, |setting| setting.revert_timeout_s);
        match self.planned_restart.filter(|&(planned_digest, _)| planned_digest == digest) {
            Some((_, time)) if has_contact && now >= time => {
                let removal_revision = state.find_removal_revision(self.config.id);
                let trial = Trial {
                    settings: settings.clone(),
                    timeout_s,
                    is_started: false,
                    removal_revision,
                };
                match self.store(self.stored.confirmed.clone(), Some(trial)) {
                    Ok(()) => return true,
                    Err(error) => {
                        self.set_report(&settings, Err(error));
                        self.write_retry_time = Some(now + WRITE_RETRY_INTERVAL);
                    }
                }
            }
            Some(_) => {}
            None => match self.load_config(&settings) {
                Ok(config) if config == self.config => self.confirm_settings(now, settings),
                Ok(_) => {
                    // Multiples of the golden ratio spread any set of IDs evenly.
                    let share = (f64::from(self.config.id.0) * 0.618_033_988_75).fract();
                    let delay = Duration::from_secs_f64(share * f64::from(timeout_s) / 2.0);
                    self.planned_restart = Some((digest, now + delay));
                }
                Err(error) => self.set_report(&settings, Err(error)),
            },
        }
        false
    }

    /// The radar runs with `settings`.
    fn confirm_settings(&mut self, now: Instant, settings: Vec<Setting>) {
        self.set_report(&settings, Ok(SettingsOutcome::Applied));
        self.planned_restart = None;
        if let Err(error) = self.store(settings, None) {
            tracing::warn!("the settings would not outlast a restart: {error:#}");
            self.write_retry_time = Some(now + WRITE_RETRY_INTERVAL);
        }
    }

    fn set_report(&mut self, settings: &[Setting], result: anyhow::Result<SettingsOutcome>) {
        let outcome = result.unwrap_or_else(|error| {
            SettingsOutcome::Rejected(
                format!("{error:#}").chars().take(MAX_REASON_CHARACTERS).collect(),
            )
        });
        let values = Vec::from_iter(settings.iter().map(|it| format!("{}={}", it.key, it.value)));
        tracing::info!(?values, ?outcome, "settings from shore");
        self.write_retry_time = None;
        self.report = SettingsReport { digest: compute_settings_digest(settings), outcome };
    }

    fn load_config(&self, settings: &[Setting]) -> anyhow::Result<Config> {
        let path = &self.config_path;
        let overrides = settings.iter().map(|setting| (&setting.key[..], &setting.value[..]));
        let mut config = Config::parse_with_overrides(
            &read_text_file(path)?,
            path.parent().unwrap_or(path),
            overrides,
        )?;
        config.epoch_file.clone_from(&self.config.epoch_file);
        Ok(config)
    }

    fn store(&mut self, confirmed: Vec<Setting>, trial: Option<Trial>) -> anyhow::Result<()> {
        let stored = StoredSettings { confirmed, trial };
        replace_file(&self.config.data_directory.join(FILE_NAME), &serde_json::to_vec(&stored)?)
            .map_err(|error| anyhow::anyhow!("cannot write {FILE_NAME}: {error}"))?;
        self.stored = stored;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
