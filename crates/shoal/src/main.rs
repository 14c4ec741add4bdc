//! The `shoal` command: reads the command line, runs one subcommand, and reports a failure in one line.

mod commands;
mod connect;
mod print;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use clap::error::ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand;

/// A replicated, partitioned message log that speaks the Kafka protocol.
#[derive(Parser)]
#[command(name = "shoal", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// Ends a command that has said all there is to say, with this code.
#[derive(Debug, thiserror::Error)]
#[error("exit code {0}")]
struct Exit(u8);

fn main() -> ExitCode {
    match Cli::try_parse().map(|cli| cli.command.run()) {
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
        // Whoever reads our output has seen enough.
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
