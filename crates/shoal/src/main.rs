//! The `shoal` command: reads the command line, runs one subcommand, and reports a failure in one line.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// A replicated, partitioned message log that speaks the Kafka protocol.
#[derive(Parser)]
#[command(name = "shoal", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match Cli::try_parse().map(|cli| cli.command.run()) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
        Err(usage) => usage.exit(),
    }
}
