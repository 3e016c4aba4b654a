//! `trackmesh search`.

use std::{collections::BTreeMap, num::NonZeroUsize, path::PathBuf};

use trackmesh_sim::search::{Failure, search_seeds};

use super::{Outcome, run_arguments::build_default_directory};

const LISTED_SEED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of seeds
    #[arg(long, value_name = "N", default_value_t = 100)]
    count: u64,
    /// The directory for the recordings of failing seeds [default: a new one in runs/]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The number of seeds to run at once [default: the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { seed, count, out, threads } = arguments;
    let output_directory = out.unwrap_or_else(|| build_default_directory("search".as_ref()));
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let mut seeds_by_kind = BTreeMap::<String, Vec<u64>>::new();
    let mut passed_count = 0;
    let seeds = seed..seed.saturating_add(count);
    search_seeds(seeds, thread_count, &output_directory, |seed, failures| {
        passed_count += u64::from(failures.is_empty());
        for Failure { kind, detail } in failures {
            println!("seed {seed}: {kind}: {detail}");
            seeds_by_kind.entry(kind).or_default().push(seed);
        }
    })?;
    for (kind, mut seeds) in seeds_by_kind {
        seeds.sort_unstable();
        let listed = &seeds[..seeds.len().min(LISTED_SEED_COUNT)];
        println!("{kind}: {} seeds, starting with {listed:?}", seeds.len());
    }
    println!("{passed_count} of {count} seeds passed");
    if passed_count == count {
        return Ok(Outcome::Success);
    }
    println!("The recordings of the others are in {}", output_directory.display());
    Ok(Outcome::CheckFailed)
}
