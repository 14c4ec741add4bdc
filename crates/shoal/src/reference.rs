//! The pages of `docs/reference` follow from the code. `UPDATE_EXPECT=1 cargo test --workspace reference` writes them anew.

use std::collections::BTreeMap;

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
    let mut page = Page::default();
    page.text += "# Commands\n\nGenerated from the code. A flag beats its variable, and that beats the file of `--config`.\n\
                  Every command that talks to a cluster as a client takes these:\n\n";
    page.text.extend(client.get_arguments().chain(cli.get_arguments()).map(item));
    for command in cli.get_subcommands() {
        page.text += &format!("\n## shoal {}\n", command.get_name());
        page.describe("shoal", command, &client);
    }
    expect_file!["../../../docs/reference/commands.md"].assert_eq(&page.text);
}

fn keys<T>(head: &str, keys: &[ConfigKey<T>]) -> String {
    let row = |key: &ConfigKey<T>| format!("| `{}` | {} | {} |\n", key.name, key.default, cell(key.doc));
    let mut rows = Vec::from_iter(keys.iter().map(row));
    rows.sort();
    format!("{head}\n\n| Name | Default | Meaning |\n|---|---|---|\n{}", rows.concat())
}

#[derive(Default)]
struct Page {
    text: String,
    /// The line of each option so far, and the first command that has it.
    first_use: BTreeMap<String, String>,
}

impl Page {
    /// Adds a command and its subcommands. Options that it shares with an earlier command are only named.
    fn describe(&mut self, parent: &str, command: &Command, client: &Command) {
        let name = format!("{parent} {}", command.get_name());
        let is_clients = |it: &Arg| {
            client.get_arguments().any(|shared| shared == it && shared.get_help() == it.get_help())
        };
        let own = Vec::from_iter(command.get_arguments().filter(|it| !it.is_hide_set() && !is_clients(it)));
        let operands =
            String::from_iter(own.iter().filter(|it| it.is_positional()).map(|it| match usage(it) {
                operand if it.is_required_set() => format!(" {operand}"),
                operand => format!(" [{operand}]"),
            }));
        let about = command.get_about().map(ToString::to_string).unwrap_or_default();
        self.text += &format!("\n**`{name}{operands}`**: {about}.\n");

        let mut by_first_use = BTreeMap::<String, Vec<&Arg>>::new();
        for argument in own.into_iter().filter(|it| !it.is_positional() || !meaning(it).is_empty()) {
            let first = self.first_use.entry(item(argument)).or_insert_with(|| name.clone());
            by_first_use.entry(first.clone()).or_default().push(argument);
        }
        let mut list = String::from_iter(by_first_use.remove(&name).into_iter().flatten().map(item));
        for (first, shared) in by_first_use {
            let names = Vec::from_iter(shared.iter().map(|it| format!("`{}`", short_name(it))));
            list += &match shared[..] {
                [single] => item(single),
                _ => format!("- As for `{first}`: {}\n", names.join(", ")),
            };
        }
        if !list.is_empty() {
            self.text += &format!("\n{list}");
        }
        for inner in command.get_subcommands().filter(|it| !it.is_hide_set()) {
            self.describe(&name, inner, client);
        }
    }
}

fn short_name(argument: &Arg) -> String {
    argument.get_long().map_or_else(|| usage(argument), |long| format!("--{long}"))
}

/// As `--rate RATE`, or `TOPIC`.
fn usage(argument: &Arg) -> String {
    let values = argument.get_value_names().filter(|_| argument.get_action().takes_values());
    let values = values.unwrap_or_default().iter().map(ToString::to_string);
    Vec::from_iter(argument.get_long().map(|it| format!("--{it}")).into_iter().chain(values)).join(" ")
}

/// The help, or else the possible values, and then the default.
fn meaning(argument: &Arg) -> String {
    let choices = || Vec::from_iter(argument.get_possible_values().iter().map(|it| it.get_name().to_owned()));
    let mut help = argument.get_help().map_or_else(|| choices().join(", "), ToString::to_string);
    if let Some(default) = argument.get_default_values().first() {
        help += &format!(" [default: {}]", default.display());
    }
    help.replace('\n', " ")
}

fn item(argument: &Arg) -> String {
    let variable = argument.get_env().map(|it| format!(" (`{}`)", it.display())).unwrap_or_default();
    format!("- `{}`{variable}: {}\n", usage(argument), meaning(argument))
}

fn cell(text: &str) -> String {
    text.replace('|', "\\|").replace('\n', " ")
}
