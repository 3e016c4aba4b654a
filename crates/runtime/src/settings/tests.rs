use tempfile::TempDir;
use trackmesh_types::{NodeId, Role};

use super::*;
use crate::config::overrides::parse_settings;

const CONFIG: &str = "id = 17\nkey_file = 'key'\ndata_directory = '.'\n\
    radio = { subnet = '198.18.0.0/16', rate_mbit_s = 10 }\n\
    feed = { format = 'NATIVE', listen = '127.0.0.1:7410' }";

fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("radar.toml"), CONFIG).unwrap();
    directory
}

fn start_radar(directory: &TempDir) -> SettingsKeeper {
    let path = directory.path().join("radar.toml");
    SettingsKeeper::open(&path, Config::load(&path, Role::Radar).unwrap())
}

fn create_state(revision: u32, settings: &[(Option<u16>, &str, &str)]) -> FleetState {
    let create_setting = |&(unit, key, value): &(Option<u16>, &str, &str)| Setting {
        unit: unit.map(NodeId),
        key: key.into(),
        value: value.into(),
        revision,
        revert_timeout_s: 60,
        cycle: Default::default(),
    };
    FleetState {
        revision,
        settings: settings.iter().map(create_setting).collect(),
        ..Default::default()
    }
}

/// Runs for 100 s, with the restarts that the keeper requests. Returns their count.
fn run_radar(directory: &TempDir, keeper: &mut SettingsKeeper, state: &FleetState) -> usize {
    let restarts = (0..100).filter(|time_s| {
        let has_contact = keeper.get_config().radio.rate_mbit_s >= 1.0;
        let needs_restart = keeper.has_work(state)
            && keeper.advance(Instant(time_s * 1_000_000), state, has_contact);
        needs_restart.then(|| *keeper = start_radar(directory)).is_some()
    });
    restarts.count()
}

#[test]
fn a_setting_stays_only_if_the_radar_regains_contact() {
    const RATE: &str = "radio.rate_mbit_s";
    let directory = create_directory();
    let mut keeper = start_radar(&directory);
    let all_and_own = [(None, RATE, "4"), (Some(17), RATE, "5"), (Some(18), RATE, "6")];
    for (state, expected) in [
        (create_state(1, &all_and_own), (1, 5.0, SettingsOutcome::Applied)),
        (create_state(2, &[(None, RATE, "0.5")]), (2, 5.0, SettingsOutcome::Reverted)),
        (create_state(2, &[(None, RATE, "0.5")]), (0, 5.0, SettingsOutcome::Reverted)),
        (create_state(3, &[(None, RATE, "5.0")]), (0, 5.0, SettingsOutcome::Applied)),
        (create_state(0, &[]), (0, 5.0, SettingsOutcome::Applied)),
        (create_state(4, &[]), (1, 10.0, SettingsOutcome::Applied)),
    ] {
        let restart_count = run_radar(&directory, &mut keeper, &state);
        for keeper in [&keeper, &start_radar(&directory)] {
            let (rate_mbit_s, report) =
                (keeper.get_config().radio.rate_mbit_s, keeper.get_report());
            assert_eq!((restart_count, rate_mbit_s, report.outcome.clone()), expected, "{state:?}");
        }
    }
}

#[test]
fn a_refused_write_of_a_trial_or_of_its_confirmation_is_repeated() {
    let directory = create_directory();
    let (mut keeper, state) =
        (start_radar(&directory), create_state(1, &[(None, "radio.rate_mbit_s", "5")]));
    // A directory at the temporary path makes each write fail.
    let obstacle = directory.path().join("settings.tmp");
    let mut times = (0..).map(|time_s| Instant(time_s * 1_000_000));
    let mut needs_restart = |keeper: &mut SettingsKeeper| {
        times.by_ref().take(60).any(|now| keeper.advance(now, &state, true))
    };
    for expects_restart in [true, false] {
        fs::create_dir(&obstacle).unwrap();
        assert!(!needs_restart(&mut keeper));
        fs::remove_dir(&obstacle).unwrap();
        assert_eq!(needs_restart(&mut keeper), expects_restart);
        keeper = start_radar(&directory);
    }
    assert_eq!(
        (keeper.get_config().radio.rate_mbit_s, &keeper.get_report().outcome),
        (5.0, &SettingsOutcome::Applied)
    );
}

#[test]
fn a_crash_during_a_trial_reverts() {
    let directory = create_directory();
    let (mut keeper, state) =
        (start_radar(&directory), create_state(1, &[(None, "spool_limit_mb", "7")]));
    assert!((0..60).any(|time_s| keeper.advance(Instant(time_s * 1_000_000), &state, true)));
    let limits = [(); 2].map(|()| start_radar(&directory).get_config().get_spool_limit_bytes());
    assert_eq!(limits, [7_000_000, 1_000_000_000]);
}

#[test]
fn a_setting_that_is_invalid_on_this_radar_is_rejected_without_a_restart() {
    let directory = create_directory();
    for (key, value, expected) in [
        ("feed.sensor.range_km", "20", "unknown field `range_km`"),
        ("key_file", "'other'", "cannot be set from shore"),
        ("radio.rate_mbit_s", "-1", "rate_mbit_s"),
    ] {
        let mut keeper = start_radar(&directory);
        assert_eq!(run_radar(&directory, &mut keeper, &create_state(1, &[(None, key, value)])), 0);
        let outcome = &keeper.get_report().outcome;
        assert!(
            matches!(outcome, SettingsOutcome::Rejected(reason) if reason.contains(expected)),
            "{outcome:?}"
        );
    }
}

#[test]
fn assignments_are_read_like_the_cells_of_a_fleet_file() {
    let parse =
        |text: &str| parse_settings(&[text.to_owned()]).map_err(|error| format!("{error:#}"));
    for (text, key, value) in [
        ("Radio.Rate_Mbit_S = 2,5", "radio.rate_mbit_s", "2.5"),
        ("range_km=40", "feed.sensor.range_km", "40.0"),
        ("alignment.offset_m=[30, 0]", "alignment.offset_m", "[30, 0]"),
        ("unit.name=Tern", "unit.name", "\"Tern\""),
    ] {
        assert_eq!(parse(text), Ok(vec![(key.into(), value.into())]));
    }
    for (text, expected) in [
        ("radio.rate_mbit_s", "is not KEY=VALUE"),
        ("radio.port=7500", "cannot be set from shore"),
        ("radio.rate_mbit_s=fast", "invalid type"),
        ("stale_limit_s=3", "stale_limit_s is below 10"),
        ("feed.sensor.rnage_km=3", "unknown field `rnage_km`"),
    ] {
        assert!(parse(text).unwrap_err().contains(expected), "{:?}", parse(text));
    }
}

#[test]
fn a_reverted_removal_is_tried_again_when_it_is_repeated() {
    let directory = create_directory();
    let (mut keeper, state) =
        (start_radar(&directory), create_state(1, &[(None, "spool_limit_mb", "7")]));
    run_radar(&directory, &mut keeper, &state);
    let create_removal = |revision| FleetState {
        removed_settings: create_state(revision, &[(None, "spool_limit_mb", "")]).settings,
        ..create_state(revision, &[])
    };
    assert!((0..60).any(|time_s| keeper.advance(
        Instant(time_s * 1_000_000),
        &create_removal(2),
        true
    )));
    [_, keeper] = [(); 2].map(|()| start_radar(&directory));
    let restart_counts =
        [2, 3].map(|revision| run_radar(&directory, &mut keeper, &create_removal(revision)));
    assert_eq!((restart_counts, &keeper.get_report().outcome), ([0, 1], &SettingsOutcome::Applied));
}
