//! The `shoal` command: reads the command line, runs one subcommand, and reports a failure in one line.

mod client_properties;
mod commands;
mod config_file;
mod connect;
mod kafka_flags;
mod logging;
mod print;
#[cfg(test)]
mod reference;
mod units;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::error::ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand;
use clap::{CommandFactory, Parser};
use mimalloc::MiMalloc;
use shoal_base::Versions;
use shoal_server::Recycling;

/// A fifth of a broker's CPU went to the system's allocator: see journal/allocator.md.
#[global_allocator]
static ALLOCATOR: Recycling<MiMalloc> = Recycling(MiMalloc);

/// A replicated, partitioned message log that speaks the Kafka protocol.
#[derive(Parser)]
#[command(name = "shoal", version = version())]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// Read SHOAL_NAME=value settings from this file; flags and the environment come first
    #[arg(long, global = true, env = "SHOAL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Ends a command that has said all there is to say, with this code.
#[derive(Debug, thiserror::Error)]
#[error("exit code {0}")]
struct Exit(u8);

fn version() -> &'static str {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("BUILT_FROM"));
    format!("{release} ({commit}), for cluster version {}", Versions::SUPPORTED).leak()
}

/// A static glibc would load the machine's own modules for looking up names, which may not fit it.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
fn use_only_built_in_resolvers() {
    use std::ffi::{c_char, c_int};
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    // SAFETY: both are C strings, which it only reads.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}

/// Editors and shells of Windows put it at the start of a text.
const BYTE_ORDER_MARK: &str = "\u{feff}";

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    use_only_built_in_resolvers();
    let arguments = kafka_flags::translate(std::env::args_os());
    // SAFETY: no other thread has been started.
    if let Err(error) = unsafe {
        config_file::load(&Cli::command(), &arguments).and_then(|()| client_properties::load(&arguments))
    } {
        return report(&error);
    }
    match Cli::try_parse_from(arguments).map(|cli| cli.command.run()) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => report(&error),
        Err(help) if !help.use_stderr() || help.kind() == DisplayHelpOnMissingArgumentOrSubcommand => {
            help.exit()
        }
        Err(mistake) => {
            eprintln!("{}", in_one_sentence(&mistake));
            ExitCode::from(2)
        }
    }
}

fn report(error: &anyhow::Error) -> ExitCode {
    match (error.downcast_ref(), error.downcast_ref().map(io::Error::kind)) {
        (Some(&Exit(code)), _) => code.into(),
        // Whoever reads a stream of records or events has seen enough.
        (_, Some(io::ErrorKind::BrokenPipe)) => ExitCode::SUCCESS,
        _ => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// The parser's complaint and its tips, without the usage that it would print after them.
fn in_one_sentence(mistake: &clap::Error) -> String {
    let text = mistake.to_string();
    let paragraphs =
        text.split("\n\n").map(|paragraph| paragraph.split_whitespace().collect::<Vec<_>>().join(" "));
    let said: Vec<_> = paragraphs.filter(|it| it.starts_with("error: ") || it.starts_with("tip: ")).collect();
    format!("{}; add --help to see the choices", said.join("; ").replace("tip: ", ""))
}
