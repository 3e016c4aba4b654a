//! `trackmesh up`.

use std::{net::SocketAddrV4, path::PathBuf};

use trackmesh_harness::{HostShare, RunOptions, build_tour, parse_host, run_scenario};
use trackmesh_scenario::Scenario;
use trackmesh_types::Cycle;

use super::{outcome::Outcome, output::print_line, run_arguments::RunArguments};
use crate::logging::LogArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// A scenario file, or the name of a shipped scenario [default: `tour`, narrated]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    run: RunArguments,
    /// Run until Ctrl-C, without recording or checking
    #[arg(long, conflicts_with = "duration_s")]
    forever: bool,
    /// Where the replicas keep their archives [default: data in the output directory]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The program that starts a node again after a kill, to rehearse an upgrade
    #[arg(long, value_name = "FILE")]
    restart_program: Option<PathBuf>,
    #[command(flatten)]
    share: Option<ShareArguments>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several hosts")]
#[group(requires_all = ["hosts", "host_index", "start_time", "key_file"])]
struct ShareArguments {
    /// Every host as NAME[:PORT], in the same order on each. A host uses the ports from PORT
    /// (10000) on: one, and three for each of its nodes
    #[arg(long, required = false, value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<SocketAddrV4>,
    /// The index of this host in --hosts, from 0
    #[arg(long, required = false, value_name = "N")]
    host_index: usize,
    /// Run each root alone on one of the first hosts, and the radars and clients on the others
    #[arg(long)]
    root_hosts: bool,
    /// The first cycle, in Unix seconds. Repeat the same command to resume after a power loss
    #[arg(long, required = false, value_name = "UNIX_S")]
    start_time: u32,
    /// The network key, made by `trackmesh keygen` and copied to every host
    #[arg(long, required = false, value_name = "FILE")]
    key_file: PathBuf,
}

pub fn run(arguments: Arguments, log: &LogArguments) -> anyhow::Result<Outcome> {
    let Arguments { scenario: name, run, forever, data, restart_program, share } = arguments;
    let scenario = name.as_ref().map_or_else(build_tour, |name| Ok(Scenario::load(name)?))?;
    if scenario.stress.is_some() {
        print_diagnostic!(
            "warning: [stress] has no effect on real processes; `simulate` applies it"
        );
    }
    let run_directory = run.get_run_directory(name.as_deref().unwrap_or("tour".as_ref()));
    let is_whole_run = share.as_ref().is_none_or(|share| share.hosts.len() == 1);
    let outcome = run_scenario(RunOptions {
        scenario: run.apply_overrides(scenario),
        clustering: run.get_clustering(),
        run_directory: run_directory.clone(),
        data_directory: data,
        is_endless: forever,
        is_tour: name.is_none(),
        log_arguments: log.to_command_line(),
        restart_program,
        share: share.map(|share| HostShare {
            hosts: share.hosts,
            host_index: share.host_index,
            has_root_hosts: share.root_hosts,
            first_cycle: Cycle(share.start_time.into()),
            key_file: share.key_file,
        }),
    })?;
    outcome.host_notices.iter().try_for_each(print_line)?;
    if forever {
        return Ok(Outcome::Success);
    }
    if !is_whole_run {
        print_line("Pass the output directories of all hosts to `trackmesh verify`.")?;
        return Ok(Outcome::Success);
    }
    super::verify::verify_and_print(&[run_directory], &Default::default())
}
