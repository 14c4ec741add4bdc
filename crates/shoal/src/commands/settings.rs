//! `shoal settings`: those of the whole cluster. They take effect at once, on every broker.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use console::style;
use shoal_client::{Client, Scope, Setting};
use shoal_metadata::{tidy_config_name, tidy_config_value};

use crate::print::{self, Table};
use crate::units;

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every setting and what it means (the default)
    List,
    /// Change settings
    Set {
        #[arg(value_name = "NAME=VALUE", required = true, value_parser = assignment)]
        settings: Vec<Assignment>,
    },
    /// Restore defaults
    Unset {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        let changes = match action.unwrap_or(Action::List) {
            Action::List => return format.show(&client.settings(Scope::Cluster).await?, |it| table(it)),
            Action::Set { settings } => Changes::setting(settings)?,
            Action::Unset { names } => Changes::unsetting(names),
        };
        changes.make(&client, Scope::Cluster).await?;
        format.done(changes.describe())
    })
}

pub struct Changes(Vec<(String, Option<String>)>);

impl Changes {
    pub fn setting(settings: Vec<Assignment>) -> Result<Self> {
        Ok(Self(confirmed(settings)?.into_iter().map(|(name, value)| (name, Some(value))).collect()))
    }

    pub fn unsetting(names: Vec<String>) -> Self {
        Self(names.into_iter().map(|name| (tidy_config_name(&name), None)).collect())
    }

    /// As in Kafka, a broker agrees to unset any name at all. So a mistyped one must be caught here.
    pub async fn make(&self, client: &Client, scope: Scope<'_>) -> Result<()> {
        if self.0.iter().any(|(_, value)| value.is_none()) {
            let known = client.settings(scope).await?;
            for (name, _) in &self.0 {
                let exists = known.iter().any(|setting| setting.name == *name);
                ensure!(exists, "there is no setting called {name}, so nothing was changed");
            }
        }
        Ok(client.change_settings(scope, &self.0).await?)
    }

    pub fn describe(&self) -> String {
        let lines = self.0.iter().map(|(name, value)| match value {
            Some(value) => format!("{name} is now {value}."),
            None => format!("{name} has its default again."),
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}

#[derive(Clone)]
pub struct Assignment {
    pub name: String,
    /// As a broker takes it.
    pub value: String,
    /// Why it looks like a slip that would delete records.
    slip: Option<String>,
}

impl Assignment {
    pub fn stored(name: String, value: String) -> Self {
        Self { name, value, slip: None }
    }
}

pub fn assignment(text: &str) -> Result<Assignment, String> {
    let (name, typed) = text.split_once('=').ok_or("write it as NAME=VALUE")?;
    let (name, typed) = (tidy_config_name(name), tidy_config_value(typed));
    Ok(Assignment {
        value: units::plain(&name, &typed)?,
        slip: units::slip_in_retention(&name, &typed),
        name,
    })
}

/// The names and values, once a person has stood by each that looks like a slip. A script says so by a unit.
pub fn confirmed(assignments: Vec<Assignment>) -> Result<Vec<(String, String)>> {
    let confirm = |Assignment { name, value, slip }| {
        if let Some(slip) = slip {
            ensure!(io::stdin().is_terminal(), "nothing was changed: {slip}");
            eprintln!("{slip}.");
            print::confirm(&value)?;
        }
        Ok((name, value))
    };
    assignments.into_iter().map(confirm).collect()
}

pub fn table(settings: &[Setting]) -> Table {
    let mut table = Table::new(&["setting", "value", "meaning"]);
    for Setting { name, value, is_default, meaning, .. } in settings {
        let value = if *is_default { style(value.clone()) } else { style(format!("{value} (set)")).bold() };
        table.styled_row(&[name, &value, &style(meaning).dim()]);
    }
    table
}
