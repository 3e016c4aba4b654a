use proptest::prelude::*;
use trackmesh_scenario::{Scenario, ScenarioError, TargetState, World};
use trackmesh_types::GeoPoint;

use crate::{ONE_ROOT, assert_near};

const CLEAN_FILE: &str = "\
Name,Time,Lat,Lon
a,2024-01-31 12:00:00,63.000,4.0
a,2024-01-31 12:00:10,63.001,4.0
a,2024-01-31 12:00:20,63.002,4.001
b,2024-01-31 12:00:05,63.1,4.1
b,2024-01-31 12:00:15,63.1,4.1
";

fn load_replay(csv: &[u8], extra_keys: &str) -> Result<Scenario, ScenarioError> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("rows.csv"), csv).unwrap();
    let text = format!(
        "{ONE_ROOT}[[targets]]\ndomain = 'surface'\nmotion = 'replay'\nfile = 'rows.csv'\n\
         columns = {{ id = 'Name', time = 'Time', lat = 'Lat', lon = 'Lon' }}\n{extra_keys}"
    );
    Scenario::parse(&text, &directory.path().join("test.toml"))
}

fn record_states(scenario: &Scenario, step_count: u32) -> Vec<Vec<Option<TargetState>>> {
    let mut world = World::new(scenario);
    let compute_step = |_| {
        world.advance();
        world.get_targets().to_vec()
    };
    (0..step_count).map(compute_step).collect()
}

fn replay_text(csv: &str) -> Vec<Vec<Option<TargetState>>> {
    record_states(&load_replay(csv.as_bytes(), "").unwrap(), 22)
}

#[test]
fn a_path_passes_through_its_rows_and_exists_only_between_them() {
    let states = replay_text(CLEAN_FILE);
    let expected = GeoPoint { lat_deg: 63.001, lon_deg: 4.0 }.to_ecef();
    assert!(states[10][0].unwrap().position.distance_m(expected) < 1e-3);
    assert_near(states[10][0].unwrap().velocity_mps[1], 11.15, 0.01);
    assert_eq!([4, 5, 15, 16].map(|step| states[step][1].is_some()), [false, true, true, false]);
    let shifted = load_replay(CLEAN_FILE.as_bytes(), "offset_s = 10").unwrap();
    assert_eq!(record_states(&shifted, 1)[0], states[10]);
}

#[test]
fn files_as_users_save_them_give_the_same_paths() {
    let (header, rows) = CLEAN_FILE.split_once('\n').unwrap();
    let reversed_rows: Vec<_> = rows.lines().rev().collect();
    for variant in [
        format!("\u{feff}{}", CLEAN_FILE.replace('\n', "\r\n")),
        CLEAN_FILE.replace(',', ";").replace('.', ","),
        CLEAN_FILE.replace(',', " \t"),
        CLEAN_FILE.to_uppercase(),
        CLEAN_FILE.replace("Lat,", "Lat (°),"),
        CLEAN_FILE.replace("2024-01-31", "31 Jan 2024"),
        format!("Export of January\n\n{header}\n,,,\n\n{rows}\n"),
        format!("{header}\n{}", reversed_rows.join("\n")),
        CLEAN_FILE.replace("2024-01-31 ", "2024-01-31T"),
        CLEAN_FILE.replace("2024-01-31", "31.01.2024"),
        CLEAN_FILE.replace("2024-01-31", "31/01/2024"),
        replace_times(|second| format!("1/31/2024 12:00:{second:02} PM")),
        CLEAN_FILE.replace("2024-01-31 12:00:10", "31/1/2024 12:00:10"),
        CLEAN_FILE.replace("2024-01-31 12:00:10", "2024-01-31T14:00:10+02:00"),
        CLEAN_FILE.replace("2024-01-31 12:00:10", "1706702410"),
    ] {
        assert!(replay_text(&variant) == replay_text(CLEAN_FILE), "{variant}");
    }
}

/// Replaces each time of `CLEAN_FILE` by what `format_time` makes of its seconds after noon.
fn replace_times(format_time: impl Fn(f64) -> String) -> String {
    [0, 5, 10, 15, 20].into_iter().fold(CLEAN_FILE.to_owned(), |text, second| {
        text.replace(&format!("2024-01-31 12:00:{second:02}"), &format_time(second.into()))
    })
}

#[test]
fn serial_dates_are_days_and_seconds_of_the_day_stay_seconds() {
    let to_serial = |second: f64| 45_322.5 + second / 86_400.0;
    for variant in [
        replace_times(|second| format!("{:.10}", to_serial(second))),
        replace_times(|second| format!("{}", 45_322.0 + second)),
        replace_times(|second| format!("{}", 45_322.25 + second)),
        replace_times(|second| format!("{second}")),
    ] {
        assert!(replay_text(&variant) == replay_text(CLEAN_FILE), "{variant}");
    }
    for (decimal_count, scale) in [(0, 1.0), (2, 1.0), (4, 1.0), (6, 40_000.0), (10, 40_000.0)] {
        let csv = replace_times(|second| format!("{:.decimal_count$}", to_serial(scale * second)));
        let message = load_replay(csv.as_bytes(), "").unwrap_err().to_string();
        assert!(message.contains("serial dates, too coarse"), "{message}");
    }
}

#[test]
fn the_spellings_of_one_id_give_one_target() {
    for [first, second] in [
        ["a\u{a0}1", "a 1"],
        ["a\u{a0}", "\u{200b}a"],
        ["257\u{a0}000\u{202f}001", "257000001"],
        ["257000001.0", "257000001"],
    ] {
        let csv = CLEAN_FILE.replacen("\na,", &format!("\n{first},"), 1);
        let csv = csv.replace("\na,", &format!("\n{second},"));
        assert!(replay_text(&csv) == replay_text(CLEAN_FILE), "{csv}");
    }
}

#[test]
fn ambiguous_and_bad_rows_are_refused_with_their_line() {
    for (from, to, expected) in [
        ("2024-01-31 12:00:10", "01/02/2024 12:00:10", "rows.csv:3: column `Time` holds"),
        ("2024-01-31 12:00:10", "1706702410000", "convert milliseconds"),
        ("2024-01-31 12:00:10", "45322.500116", "mixes spreadsheet serial dates"),
        ("63.002,", "63.002,\"", "rows.csv:4: the quote that opens field 4 is not closed"),
        ("b,", "2.57E+08,", "rows.csv:5: column `Name` holds \"2.57E+08\": a spreadsheet"),
        ("b,", "b\u{fffd}1,", "it is not UTF-8"),
        ("2024-01-31", "31/01/24", "rows.csv:2: column `Time` holds \"31/01/24"),
        ("63.002", "north", "rows.csv:4: column `Lat` holds \"north\""),
        ("63.002", "63,002", "rows.csv:4: the row has 5 fields"),
        ("Lon", "Longitude", "no header row has all of the columns Name, Time, Lat, Lon"),
    ] {
        let csv = CLEAN_FILE.replace(from, to).replace('\n', "\r\n");
        let message = load_replay(csv.as_bytes(), "").unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn repeated_times_and_impossible_speeds_are_skipped_and_reported() {
    let csv = format!(
        "{CLEAN_FILE}a,2024-01-31 12:00:10,63.001,4.0\na,2024-01-31 12:00:12,10,10\n\
         b,2024-01-31 12:00:01,10,10\nb,2024-01-31 12:00:09,91,181\n"
    );
    assert!(replay_text(&csv) == replay_text(CLEAN_FILE));
    let warnings = load_replay(csv.as_bytes(), "").unwrap().list_warnings();
    assert!(warnings[0].contains("1 rows that repeat a time and 3 rows"), "{warnings:?}");
}

#[test]
fn a_target_is_absent_across_a_gap_of_over_ten_minutes() {
    let csv = "Name,Time,Lat,Lon\na,0,63,4\na,600,63,4\na,1201,63,4\na,1210,63,4";
    let states = record_states(&load_replay(csv.as_bytes(), "").unwrap(), 1205);
    assert_eq!(
        [300, 601, 1200, 1202].map(|step| states[step][0].is_some()),
        [true, false, false, true]
    );
}

#[test]
fn a_saved_scenario_carries_its_replay_file() {
    let scenario = load_replay(CLEAN_FILE.as_bytes(), "").unwrap();
    let directory = tempfile::tempdir().unwrap();
    scenario.save(directory.path()).unwrap();
    let saved = Scenario::load_saved(directory.path()).unwrap();
    assert_eq!(record_states(&saved, 22), record_states(&scenario, 22));
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn mutated_files_give_an_error_or_finite_paths(
        edits in prop::collection::vec((0..CLEAN_FILE.len(), any::<u8>()), 1..3),
    ) {
        let mut bytes = CLEAN_FILE.as_bytes().to_vec();
        edits.into_iter().for_each(|(index, byte)| bytes[index] = byte);
        if let Ok(scenario) = load_replay(&bytes, "") {
            for state in record_states(&scenario, 22).iter().flatten().flatten() {
                prop_assert!(state.position.to_geo_point().is_valid());
            }
        }
    }
}
