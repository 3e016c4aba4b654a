//! The log on standard error, and its options.

use clap::ValueEnum;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt::writer::BoxMakeWriter,
    prelude::*,
};

use crate::log_queue::LogQueue;

#[derive(clap::Args)]
pub struct LogArguments {
    /// The least severe log messages to print: error, warn, info, debug or trace
    /// [default: info, and error in a simulation]
    #[arg(long, global = true, help_heading = "Logging")]
    log_level: Option<LevelFilter>,
    /// Other levels for some modules, such as trackmesh_mesh=debug,trackmesh_node::sink=trace
    #[arg(long, global = true, value_name = "MODULE=LEVEL,...", help_heading = "Logging")]
    log_filter: Option<Targets>,
    /// The format of the log on standard error
    #[arg(long, global = true, default_value = "text", help_heading = "Logging")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogArguments {
    /// Without a `queue`, the thread that logs writes to standard error itself.
    pub fn install_subscriber(&self, default_level: LevelFilter, queue: Option<&LogQueue>) {
        let writer = match queue {
            Some(queue) => BoxMakeWriter::new(queue.get_writer()),
            None => BoxMakeWriter::new(std::io::stderr),
        };
        let level = self.log_level.unwrap_or(default_level);
        let filter = self.log_filter.clone().unwrap_or_default().with_default(level);
        let max_level = filter.iter().map(|(_, level)| level).fold(level, LevelFilter::max);
        let log = tracing_subscriber::fmt()
            .with_writer(writer)
            .with_max_level(max_level)
            .with_target(false)
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => log.finish().with(filter).init(),
            LogFormat::Json => log.json().flatten_event(true).finish().with(filter).init(),
        }
    }

    /// Returns the arguments that give a child process the same log.
    pub fn to_command_line(&self) -> Vec<String> {
        let arguments = [
            self.log_level.map(|level| format!("--log-level={level}")),
            self.log_filter.as_ref().map(|filter| format!("--log-filter={filter}")),
            (self.log_format == LogFormat::Json).then(|| "--log-format=json".to_owned()),
        ];
        arguments.into_iter().flatten().collect()
    }
}
