//! The pages of `docs/reference` follow from the code. `UPDATE_EXPECT=1 cargo test --workspace reference` writes them anew.

use clap::{Arg, Args, Command, CommandFactory};
use expect_test::expect_file;
use shoal_metadata::{ConfigKey, Settings, TopicConfig};

use crate::{Cli, connect};

#[test]
fn the_reference_lists_every_setting() {
    let head = "# Cluster settings\n\nGenerated from the code. Change one with `shoal settings set NAME=VALUE`, and it holds at \
                once on every broker.\nA broker's own settings are the flags of [`shoal broker`](commands.md#shoal-broker).";
    expect_file!["../../../docs/reference/settings.md"].assert_eq(&keys(head, Settings::KEYS));
}

#[test]
fn the_reference_lists_every_topic_config() {
    let head = "# Topic configs\n\nGenerated from the code. Change one with `shoal topic set TOPIC NAME=VALUE`.\n\
                [Configs](configs.md) says how they differ from Kafka's, and how to give all topics a default.";
    expect_file!["../../../docs/reference/topic-configs.md"].assert_eq(&keys(head, TopicConfig::KEYS));
}

#[test]
fn the_reference_lists_every_command() {
    let (cli, client) = (Cli::command(), connect::Connect::augment_args(Command::new("")));
    let mut page = format!(
        "# Commands\n\nGenerated from the code. A flag beats its variable, and that beats the file of `--config`.\n\
         Every command that talks to a cluster as a client takes these:\n\n{}",
        flags(client.get_arguments().chain(cli.get_arguments()))
    );
    for command in cli.get_subcommands() {
        describe("shoal", command, &client, &mut page);
    }
    expect_file!["../../../docs/reference/commands.md"].assert_eq(&page);
}

fn keys<T>(head: &str, keys: &[ConfigKey<T>]) -> String {
    let row = |key: &ConfigKey<T>| format!("| `{}` | {} | {} |\n", key.name, key.default, cell(key.doc));
    let mut rows = Vec::from_iter(keys.iter().map(row));
    rows.sort();
    format!("{head}\n\n| Name | Default | Meaning |\n|---|---|---|\n{}", rows.concat())
}

fn describe(parent: &str, command: &Command, client: &Command, page: &mut String) {
    let name = format!("{parent} {}", command.get_name());
    let about = command.get_about().map(ToString::to_string).unwrap_or_default();
    *page += &format!("\n## {name}\n\n{about}.\n");
    let is_shared =
        |it: &Arg| client.get_arguments().any(|shared| shared == it && shared.get_help() == it.get_help());
    let own = Vec::from_iter(command.get_arguments().filter(|it| !it.is_hide_set() && !is_shared(it)));
    if !own.is_empty() {
        *page += &format!("\n{}", flags(own.into_iter()));
    }
    for inner in command.get_subcommands().filter(|it| !it.is_hide_set()) {
        describe(&name, inner, client, page);
    }
}

fn flags<'a>(arguments: impl Iterator<Item = &'a Arg>) -> String {
    let row = |argument: &Arg| {
        let value = argument.get_value_names().filter(|_| argument.get_action().takes_values());
        let value = value.unwrap_or_default().iter().map(ToString::to_string);
        let words = Vec::from_iter(argument.get_long().map(|it| format!("--{it}")).into_iter().chain(value));
        let mut help = argument.get_help().map(ToString::to_string).unwrap_or_default();
        if let Some(default) = argument.get_default_values().first() {
            help += &format!(" [default: {}]", default.display());
        }
        let variable = argument.get_env().map(|it| format!("`{}`", it.display())).unwrap_or_default();
        format!("| `{}` | {} | {variable} |\n", cell(&words.join(" ")), cell(&help))
    };
    format!("| Argument | Meaning | Variable |\n|---|---|---|\n{}", String::from_iter(arguments.map(row)))
}

fn cell(text: &str) -> String {
    text.replace('|', "\\|").replace('\n', " ")
}
