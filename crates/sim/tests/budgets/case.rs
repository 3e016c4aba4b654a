//! A scenario with its budget, and the file that stores both.

use std::{
    fmt::Write,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{budget::Budget, check_seed, measurement::Measurement},
};

const TEST_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");
const AUDIT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/audit/scenarios");
/// Every scenario file in these directories of `TEST_DIRECTORY` needs a budget.
const TEST_GROUPS: [&str; 2] = ["known_issues", "regressions"];
const OTHER_GROUPS: [&str; 3] = ["generated", "shipped", "audit"];
const LIMITS_HEADER: &str = "[limits]\n";

#[derive(Deserialize)]
struct BudgetFile {
    first_seed: u64,
    /// The number of seeds that every check runs.
    initial_seed_count: usize,
    /// Replaces the duration of the scenario.
    duration_s: Option<u32>,
    #[serde(flatten)]
    budget: Budget,
}

pub struct Case {
    /// `GROUP/SCENARIO`
    pub name: String,
    pub first_seed: u64,
    pub initial_seed_count: usize,
    pub budget: Budget,
    /// `None` generates a scenario from each seed.
    scenario: Option<Scenario>,
}

fn get_budget_path(name: &str) -> PathBuf {
    format!("{TEST_DIRECTORY}/budgets/{name}.toml").into()
}

/// Returns `group/STEM` for each TOML file in `directory/group`.
fn list_names(directory: &Path, group: &str) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in directory.join(group).read_dir()? {
        let file_name = entry?.file_name().to_string_lossy().into_owned();
        names.extend(file_name.strip_suffix(".toml").map(|stem| format!("{group}/{stem}")));
    }
    names.sort();
    Ok(names)
}

pub fn load_cases() -> anyhow::Result<Vec<Case>> {
    let (test_directory, mut cases) = (Path::new(TEST_DIRECTORY), Vec::new());
    for group in OTHER_GROUPS.into_iter().chain(TEST_GROUPS) {
        for name in list_names(&test_directory.join("budgets"), group)? {
            cases.push(Case::load(&name).with_context(|| format!("cannot load {name}"))?);
        }
    }
    for group in TEST_GROUPS {
        for path in list_names(test_directory, group)?.iter().map(|name| get_budget_path(name)) {
            ensure!(path.exists(), "{} is missing (docs/simulator.md)", path.display());
        }
    }
    Ok(cases)
}

impl Case {
    fn load(name: &str) -> anyhow::Result<Self> {
        let file: BudgetFile = toml::from_str(&fs::read_to_string(get_budget_path(name))?)?;
        let scenario_path = match name.split_once('/') {
            Some(("generated", _)) => None,
            Some(("shipped", stem)) => Some(stem.to_owned()),
            Some(("audit", stem)) => Some(format!("{AUDIT_DIRECTORY}/{stem}.toml")),
            _ => Some(format!("{TEST_DIRECTORY}/{name}.toml")),
        };
        let scenario = scenario_path.map(Scenario::load).transpose()?.map(|scenario| Scenario {
            duration_s: file.duration_s.unwrap_or(scenario.duration_s),
            ..scenario
        });
        let BudgetFile { first_seed, initial_seed_count, budget, .. } = file;
        Ok(Self { name: name.to_owned(), first_seed, initial_seed_count, budget, scenario })
    }

    pub fn measure_seed(&self, seed_index: usize) -> anyhow::Result<Measurement> {
        let (seed, directory) = (self.first_seed + seed_index as u64, tempfile::tempdir()?);
        let result =
            check_seed(self.scenario.as_ref(), seed, Options::default(), directory.path())?;
        Ok(Measurement::from_result(&result, Options::default()))
    }

    /// Replaces the table of limits, which is the last in the file.
    pub fn save_limits(&self, budget: &Budget) -> anyhow::Result<()> {
        let path = get_budget_path(&self.name);
        let old_text = fs::read_to_string(&path)?;
        let (settings, _) = old_text.split_once(LIMITS_HEADER).context("no [limits] table")?;
        let mut text = format!("{settings}{LIMITS_HEADER}");
        for (metric, limits) in &budget.limits {
            writeln!(text, "{metric:?} = {}", toml::Value::try_from(limits)?)?;
        }
        Ok(fs::write(path, text)?)
    }
}
